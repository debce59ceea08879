# Three kinds of edge list loaded in the wrong direction

An independent model tester of the clients and connectors saw each load without a warning. They have no script.

| File | Cause | Now | Test |
|---|---|---|---|
| Gephi, with an unquoted separator in a label before `Type` | `Undirected` had shifted to another column | A row is refused if its field count differs from the header's and another field has the opposite type | `shifted_edge_type_is_refused` |
| KONECT, with `%sym` or `%bip` | The marker had to be a word of its own | Read as with the space | `both_directions_are_read_wherever_the_file_declares_them`, `bipartite_declaration_without_a_space_is_refused` |
| `# target source` above another comment | Only the last comment was checked | Every comment before the data is checked, and the file is refused unless options select the columns | `reversed_header_in_any_leading_comment_is_refused` |

**Cost:** some files that loaded are now refused.

## Misspelled, shifted and unnamed types

Independent model testers of that fix found three more files that loaded as directed. Any value other than `Undirected` counted as directed, a row of full length was
not examined, and only a plain header could name the column. The rules are now in `gyre-tools/src/input/edge_type.rs`.

| File | Now | Test |
|---|---|---|
| A shifted type in a row that omits its last field | Only a row of full length with a valid type skips the search for the opposite type | `shifted_type_in_a_row_of_full_length_is_refused` |
| `Undirectd`, `Mutual` | If the first rows have a direction in the column, every other value is refused. Otherwise the column may name relations, so only near misses and synonyms are. | `misspelled_edge_type_is_refused` |
| A commented, misspelled or missing header | A comment that names the id columns names the type too, and a column of directions needs no name | `edge_type_is_read_without_a_plain_header` |

Refusing every unknown value was rejected, because Neo4j's `:TYPE` holds names such as `FOLLOWS`. So a column that has only words of another language is ignored like any other column.

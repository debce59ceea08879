# Three kinds of edge list loaded in the wrong direction

An independent model tester of the clients and connectors saw each load without a warning. They have no script.

| File | Cause | Now | Test |
|---|---|---|---|
| Gephi, with an unquoted separator in a label before `Type` | `Undirected` had shifted to another column | A row is refused if its field count differs from the header's and another field has the opposite type | `shifted_edge_type_is_refused` |
| KONECT, with `%sym` or `%bip` | The marker had to be a word of its own | Read as with the space | `both_directions_are_read_wherever_the_file_declares_them`, `bipartite_declaration_without_a_space_is_refused` |
| `# target source` above another comment | Only the last comment was checked | Every comment before the data is checked, and the file is refused unless options select the columns | `reversed_header_in_any_leading_comment_is_refused` |

**Cost:** some files that loaded are now refused.

# Edge types were inferred from values

An independent model tester found regressions of the [search for an unnamed type column](edge-list-direction.md).

| File | Symptom | Test |
|---|---|---|
| `3 4 # not undirected`, or such words under the header `note` | The edge from 4 to 3 was added | `comments_and_notes_add_no_edges` |
| Neo4j's `:TYPE` with `ACTED_IN`, `DIRECTED` and `REDIRECTED` | Refused | `relation_named_directed_is_not_an_edge_type` |
| A mostly empty column `Edge Type` | `Undirected` loaded as directed | `mostly_empty_column_of_edge_types_is_read` |
| `Undirectd` without a header | Reported to load as directed | `edge_type_outside_a_type_column_is_refused` |

The cause was that the first rows' values chose the column. Now only a header does, so values can cause a refusal but never an edge. In a row without a type,
any field that resembles `Undirected` is refused, unless it is in a comment or in a column of text that has a header. The type of a row with another separator than
the file's was ignored too (`edge_type_is_read_in_a_row_with_another_separator`).

A second tester found `undirected-beyond-header`: ids and weights counted as text, and every field beyond the header as its continuation, so `Undirected` there was ignored.
Now only words after a column of text continue it, in a file that whitespace separates (`edge_type_beyond_the_header_is_refused`).

**Cost:** directions under a missing or misspelled header are refused instead of read. Each row that has a letter is split once more.

A further tester found two more silent cases: `Undirected` after a column of dates, and a second type column that contradicts the first. Both are refused now.
Tests: `edge_type_beyond_the_header_is_refused` and `contradicting_type_columns_are_refused`.
At first any field with a leading digit counted as a date, and a tester saw labels such as `1st degree` refused. A date now needs four digits.

That rule missed `Undirected` after `9:30`, and refused `mutual` beside `friends since 2019`. One guess had served two questions. Now a date has no more letters than digits, and
a word beyond the header continues a text only as part of a phrase: `undirected` after `not`, or a synonym after a word without digits.
Tests: `edge_type_after_a_short_time_is_refused`, `edge_type_after_a_column_of_text_is_refused` and `comments_and_notes_add_no_edges`.
A valid `Type` still decides over a column with another header, as the manual now says.
A tester of that rule found that `January 2019` counted as text, so the name of a month makes a date too.

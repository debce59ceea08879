# Edge lists were misread with exit status 0

**Found by** two independent model testers of the clients, and one of users' reports.

**Reproductions:** `clients/load-grouped-digits-wrong-edges`, `clients/load-stray-quote-skips-detection`, `reports/rows-with-other-separator-skipped`,
`clients/load-cr-rows-quoted-lf-refused`.

The tests are in `gyre-tools/src/input/tests/misreadings.rs`. All six failed before.

| How it showed | Cause | Fix |
|---|---|---|
| A line inside a quoted field became an edge, or a valid file was refused | Blocks were cut by the parity of all quotes, a second rule beside that of the row splitter | Blocks end where the row splitter ends a row. An open quote makes the reader look ahead up to 16 MiB. |
| After a stray quote or long comments, Gephi's `Type` was ignored and no ambiguity was checked | The first block had no data row, and the provisional layout was kept | The first block grows until it has data rows |
| `1,234,567<TAB>2,345,678` became 1 → 234 | The first separator that gave valid ids won | A separator under which the ids are grouped numbers goes first, so the row is an error |
| `1|2` was skipped as a title | Any row without a known separator could be a title | A row that starts with two ids is data, unless it is a date |
| An empty id in the first row of a TSV shifted the columns | Runs of whitespace were tried after the tab had failed | The tab stays if a row with as many tabs has both ids |
| A shifted row was accepted when columns were selected by name | Any selection turned the shape check off | Only indexes do |
| One direction was missing after a comment before `% sym`, or with a short first row | Only the first line could declare; a longer header counted as a title | All leading comments are read, and a row may omit its last fields |

**Cost:** a file with quotes is split into rows once more, on the reading thread. Block boundaries can differ for a file with stray quotes or very long comments, which then counts as a new load.

## After an independent test of the fix

- The first version also moved the block boundary before an unterminated last row, so repeating a finished load saved the file again. A test pins the boundaries.
- It judged grouped digits by the first row alone. That refused valid files, and missed decimal suffixes, Indian grouping, `, ` and `|`. The whole sample decides.
- It refused titles such as `2023-2024` above a header. Without a known header they are still refused, as possible edges.
- A second test found that aligned columns, or a row with one id, disabled the check of grouped digits. A third found the same for digits grouped by spaces.

A tab-aligned file in which another row has as many tabs and both ids stays refused, because it equals a file with an empty field.

## Rounded ids, Pajek and pandas

| How it showed | Fix | Test |
|---|---|---|
| Ids that a spreadsheet had rounded loaded with a warning, which merged accounts (J12) | The file is refused, unless `--accept-round-ids` is passed. Each column of each block is checked too, with a stricter threshold. | `ids_that_a_spreadsheet_has_rounded_are_refused` |
| A Pajek file was refused without the cause | Its first keyword is recognized | `error_for_a_pajek_file_names_the_format` |
| pandas' header `,0,1` gave an unclear error, and became the edge 0 → 1 with columns 2 and 3 selected | It is a header if the next row has an index | `column_numbers_of_pandas_are_a_header` |

**Cost:** a file whose long ids really all end in zeros needs the option. Parsing keeps a block's ids for one more pass, which was not measured.

## Open

**A headerless adjacency list of equal degrees, or a first column of arbitrary keys,** has the same bytes as an edge list with weights or times, which the contract
requires to load without options. No reader can refuse one and accept the other. It has a test that is expected to fail.

## A header in a comment, or with another width

An independent model tester found that `user_id,follower_id`, which is refused as a header, loaded every edge reversed if it was a comment, or if a trailing separator gave it or the rows another width.
Only a title with the rows' field count was judged by its names. Above a table without a header, every line that lists the names of ids now is. Such a line still selects nothing, because it may be prose.
A first row after a re-encoded byte order mark, which was dropped as a title, is refused too. So is a deletion mark in such a line, which a second tester found.

Tests: `ambiguous_header_is_refused_in_a_comment_or_with_another_width`, `deletion_mark_in_an_unused_header_is_refused` and `first_row_after_a_reencoded_byte_order_mark_is_no_title`.

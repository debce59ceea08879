# Three kinds of table with spaces loaded wrong edges

**Found by** an independent model tester of the clients and connectors.

| File | Cause | Now | Test |
|---|---|---|---|
| A missing id, as in `5  2020` under `source target year` | A short row was taken to omit its last field | It is refused if it has surplus spaces before its last id, and a later column may hold numbers | `missing_id_between_spaces_is_refused` |
| `id source target` above a row of dashes | Only the last skipped row could be the header | An underline of each field is skipped. Another row between the header and the data causes a refusal. | `header_above_another_row_is_read_or_refused` |
| `# followee follower` above three columns | Only a comment with as many fields as the rows was checked | Adjacent names are checked too | `commented_header_of_another_length_is_checked` |

**Cost:** an aligned table with a missing number in its last column is refused too, unless indexes select the columns.

**Found by an independent model tester of this fix.** Its first version preferred any skipped row that named the columns, so the title `Follows from 2020 to 2024` selected wrong ones.
Now an earlier row can only cause a refusal (`titles_and_prose_select_no_columns`). A comment's names may follow a label or surround an arrow, and all sampled rows show whether a column holds numbers.
A second tester found that symbols in a comment, non-breaking spaces and an underlined title could then shift the columns. Those further readings now only cause refusals too
(`header_with_a_second_reading_is_refused`).

**Open.** A note with spaces can make up for a missing id, and that row equals a valid one with a surplus space. The expected failure is `missing_id_before_a_note_with_spaces_is_refused`.
A commented header with other words between or around its names cannot be told from prose.
The expected failure for that is `commented_header_that_resembles_prose_is_refused`. A third tester found more headers that are still ignored: with non-breaking spaces in a comment, with unknown names above
another row, or above another row and a first row with `NULL`. Each wider rule that was tried refused valid titles.

# Three kinds of table with spaces loaded wrong edges

**Found by** an independent model tester of the clients and connectors.

| File | Cause | Now | Test |
|---|---|---|---|
| A missing id, as in `5  2020` under `source target year` | A short row was taken to omit its last field | It is refused if it has surplus spaces before its last id, and a later column may hold numbers | `missing_id_between_spaces_is_refused` |
| `id source target` above a row of dashes | Only the last skipped row could be the header | A row that names the columns is preferred, and an underline comes last | `header_applies_across_an_underline_or_a_row_of_types` |
| `# followee follower` above three columns | Only a comment with as many fields as the rows was checked | Adjacent names are checked too | `commented_header_of_another_length_is_checked` |

**Cost:** an aligned table with a missing number in its last column is refused too, unless indexes select the columns.

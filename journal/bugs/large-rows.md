# Large rows could not be listed, and a cursor could abort all nodes

**Found by** independent model testers of users' jobs and of results.

**Reproductions:** `jobs/cursor-overflows-stack`, `jobs/page-cursor-too-long`, `jobs/large-changes-unreadable`, `results/seed-list-exceeds-message`.
The last two had begun to pass when the limit of a message rose to 192 MiB, but their cause remained.

The tests are in `gyre-job/tests/large_rows.rs` and `gyre-social/tests/job/query_costs.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An invalid `after` overflowed every worker's stack | postcard does not limit the nesting of a recursive type | A client's cursor is decoded from an input that ends once the stack has grown by 256 KiB | `cursor_of_a_recursive_type_cannot_overflow_the_stack` |
| The server refused its own cursor with 414 | The cursor was the whole row | Above 2 KiB it is the row's hash and index, which the row's worker resolves | `pages_are_bounded_in_bytes_and_their_short_cursors_omit_no_row` |
| Pages and changes exceeded a message | They were bounded in rows | They end by bytes. A reply says whether more rows follow, because a short one had meant the last. | That test, and `chunks_of_changes_are_bounded_in_bytes_and_omit_no_row` |
| The seeds exceeded a message | They were one reply | They are read in pages. The initial changes read only those without edges. | `seeds_are_listed_in_pages_also_after_their_removal` |

A cache of cursors was rejected: the next request may reach another node.

## Cost

- A page that ends on a large row takes two more queries. They count the rows of its key, or those of its worker if the key exceeds 2 KiB too.
- Such a cursor gets 400 in an epoch that lacks its row near that index. The manual has always required the same epoch.
- An estimate, and the values of a key in an event, end at 4 MiB. A row above 64 MiB gets 400.

# Readers exhausted a node's memory

**Found by** an independent model tester of overload, and by a design review.

**Reproductions:** `stress/canceled-downloads-exhaust-memory`, `stress/account-events-exhaust-memory`, `stress/change-subscribers-exhaust-memory`,
`stress/large-changes-exhaust-memory`, `stress/producer-listing-exhausts-memory`, and the known issue J29.

Limits counted requests, rows or estimates instead of bytes, and a permit ended with its connection instead of its work.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Canceled downloads aborted all nodes in 5 s | Their reads stayed queued in the Log services | A read of the log runs in a task that owns one of the node's permits. A canceled download keeps its own permit for its last chunk. | `reads_of_canceled_scans_count_until_they_end`, `canceled_download_keeps_its_permit_until_its_read_has_ended` |
| Paused searches for an account aborted a node | They read 64 batches ahead per partition | Both kinds of download share `LogScan`, which reads ahead by bytes. A batch above 1 MiB is dropped, and read again under a reservation when it is next. | `paused_scans_hold_a_page_per_partition_and_share_the_memory_for_large_batches` |
| 600 subscribers copied 3.6 MB each at once | An event was estimated from the previous one | `build_reply` charges each part as it arrives. If the reservation cannot grow at once, the attempt is dropped and repeated under a larger one. | `subscribers_whose_event_is_unexpectedly_large_take_bounded_memory`, `replies_that_exceed_their_estimate_stay_within_the_limit` |
| Large rows of a user's job exceeded the budget | Rows counted as 256 bytes | The same, and pages end by bytes ([large-rows.md](large-rows.md)) | The second of those |
| Downloads of a large epoch's changes stopped the input | Each held all moves | The first page bounds their number, and the download reserves that before it reads on | `moves_count_once_until_their_last_download_ends` |
| Listings of producers stopped the input | 256 KB were reserved for 1.3 MB per partition | A listing takes a permit for log reads, reads 8 partitions at a time, and charges its real size | `listings_of_producers_with_long_cursors_take_bounded_memory` |

Reading the code found three more, which have no test of their own. Shared reads of changes were unlimited in number, and their cache was trimmed only
when a read began. An export that was canceled while it reserved its copy kept the slot until it expired.

## Rejected designs

- **Waiting for more memory while holding some.** Two readers would wait for each other. So a reply starts again, and a scan holds one large batch.
- **Running every handler to its end.** A long poll would keep its slot long after its client had left.

## Cost

- A download reads each batch above 1 MiB twice.
- Downloads of large pieces take turns, and one that has not read for 1 s is reset while another waits. For moves, this caused
  [two regressions](large-downloads-block-each-other.md).
- A batch's size is unknown before its first read, so each of a node's 2 to 16 concurrent reads can briefly take a whole batch.

J29's expected failure, `slow_readers_of_large_rows_stay_within_the_reply_budget`, passed all of its 100 rounds after the fix, in 224 s on an overloaded machine. The rounds only served to make the
failure certain, so the ordinary test has five.

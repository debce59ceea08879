# Downloads of a large epoch's changes blocked and reset each other

**Found by** an independent model tester of [the limit on readers' memory](readers-exhaust-memory.md), which caused it.

**Reproductions:** `large-epoch-stops-kafka-sinks` and `slow-download-blocks-readers`. In both, one epoch moves 600,000 accounts.

**How it showed.** Two Kafka sinks with slow brokers made the node reset each other's download until one exited. One client that read
at 200 kB/s made a subscriber of the same node fail after 81 s.

**Cause.** Each download reserved its own copy of the moves, and only one copy fitted. The others waited, and meanwhile the node reset
any holder that had not read for 1 s. A download cannot resume, so the reset client became the next waiter.

**Fix.** Downloads of the same epoch and generation share one copy and one reservation, so they neither wait nor reset each other.
The renames are sent in chunks, so that no download copies them all. A holder of moves is reset after 30 s without reading, not 1 s.

**Rejected.** Reading the moves a second time instead of holding them: a slow download would fail once the epoch has left the undo logs.

**Cost.** A paused download of moves delays other large downloads by up to 30 s.

**Tests:** `paused_downloads_of_large_changes_survive_one_that_reads`, `moves_count_once_until_their_last_download_ends` and
`holder_of_moves_is_evicted_only_after_a_long_stall`. The first replaces a test that expected the reset. `assert_changes` also
compares the rows from shared moves with the reference.

## Later

If the moves of *different* epochs did not fit together, their downloads still took turns at their clients' speed. Now a slow one [continues from the disk](../holding-epochs.md#the-spool),
and `slow_download_does_not_delay_that_of_another_large_epoch` passes.

## Large batches of events

Downloads of events with batches above 1 MiB took turns within one share, 1/32 of the memory limit, even on an empty node. A batch now borrows spare memory if the share is taken, as a request's body does.
The 16 downloads of a node bound that at 256 MiB. Test: `large_batches_wait_for_each_other_only_beyond_the_spare_memory`.

Without spare memory they still take turns: `slow_scan_of_a_large_batch_delays_no_other_without_spare_memory` is expected to fail. Two remedies were rejected by reasoning:

- **The spool** would write up to 50 times a batch's bytes as JSON, and fails a download when other writers need the space. A backup of a filling node would then fail instead of waiting.
- **Dropping the batch for a waiter** means reading 16 MiB again for each part that the slow client takes.

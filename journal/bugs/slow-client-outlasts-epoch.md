# A slow client's export was cut off

**Found by** an independent model tester of clients: `clients/export-of-latest-fails-on-slow-link`.

**Cause.** The node read the workers at the client's speed, and they dropped the epoch after 36 s. Changes were cut off likewise.

**Fix.** The node [reads ahead into temporary files](../holding-epochs.md#the-spool).

**Tests.** `paused_download_outlasts_its_epoch`, and those of `gyre-http/src/spool.rs`. The test of a truncated download now runs on a disk without spare space.

**The wait for a shared read** could still take a large epoch out of the recent ones, and its changes then got 202. f8a2199b streams those of the 64 oldest at once.
`large_changes_of_an_epoch_that_expires_during_the_request_need_no_replay` completes an epoch during the first read. It got 202 in 5 of 5 runs without the fix, and passed 30 of 30 with it, on two busy cores.

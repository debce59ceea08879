# A slow client's export was cut off

**Found by** an independent model tester of clients: `clients/export-of-latest-fails-on-slow-link`.

**Cause.** The node read the workers at the client's speed, and they dropped the epoch after 36 s. Changes were cut off likewise.

**Fix.** The node [reads ahead into temporary files](../holding-epochs.md#the-spool).

**Tests.** `paused_download_outlasts_its_epoch`, and those of `gyre-http/src/spool.rs`. The test of a truncated download now runs on a disk without spare space.

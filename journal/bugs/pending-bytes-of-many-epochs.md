# `max_pending_bytes` did not apply to many small epochs

**Found by** an independent model tester of the core. With `interval_ms = 0`, a client that sent small whole epochs faster than they completed got no 429
at 5.9 times the limit.

**Cause.** A partition kept the sizes of its last 256 non-empty epochs and dropped older ones. Requested seals ignore `max_epochs_in_flight`, so any number can be
incomplete. The memory budget uses the same count.

**Fix.** A full table merges two old entries instead of dropping one (`gyre-log/src/partition/epoch_sizes.rs`). The count is exact for 128 pending epochs, and never too low
beyond that. The format is unchanged.

**Test:** `pending_bytes_include_any_number_of_epochs`, which failed at 257 epochs.

**Cost:** with more than 128 non-empty epochs pending, 429 can come early. For equal epochs the test bounds the excess at a quarter.

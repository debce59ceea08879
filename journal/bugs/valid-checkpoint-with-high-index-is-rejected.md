# A restore rejected a valid checkpoint, and accepted a malformed one

**Found** by an independent model tester, in release 0.4.0.

**How it showed.** One topic outlived a burst of 30 million. Once merges had shrunk the checkpoint, every restore failed with "a malformed record needs an array of 30000000 elements", and the job stopped.
The same limit let [a malformed block number](malformed-record-allocates.md) allocate 3 GB for a graph of one edge.

**Cause.** The limit on a restore's arrays followed from the checkpoint's size, which says nothing about its highest index.

**Fix.** The check that limits an array in a restore also runs whenever one grows, and the worker saves the largest size in a table of its own. A restore allows eight times that, and at least 16 MiB.
The widest arrays of a restore have 16 bytes per account, against 8 while running. The number of accounts in each table would be exact, but needs a new format for each, and would not cover a user's `LargeArray`.

**Tests:** `restore_accepts_exactly_the_indexes_that_suit_the_former_arrays`, and `block_number_within_the_allocation_limit_is_rejected`, which was expected to fail.

**Cost.** One record in each checkpoint after such a growth. `CheckpointReader::count_bytes` is removed. A checkpoint of release 0.4.0 lacks the record and has no limit, until the worker's next one.
A malformed record can still take eight times the worker's largest array.

**The first fix rejected other valid checkpoints,** as an independent model tester found: after 300 epochs of changing communities, one restart stopped the job. The restore indexes the history of all recent epochs in one array, which no running worker has.
The limit now covers only growth to a length while records are read, and neither appended elements nor `finish_restore`. `restore_accepts_exactly_the_indexes_that_suit_the_former_arrays` has both cases.

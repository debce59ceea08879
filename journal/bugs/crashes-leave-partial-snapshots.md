# Each crash left another partial snapshot in the log

**Found by** an independent model tester of the known issues. **Reproduction:** `known/j22b-crashes-leave-partial-snapshots`.

**Symptom.** Six single crashes during a snapshot of 27 MiB added 110 MiB to the log.

**Cause.** Every attempt had its own snapshot id, and appended all parts again.

**Fix.** Attempts with the same number and builds of hosts share an id. A part's number selects its partition, whose replicated state holds the hash and the position of each saved
part. A repeated part gets its first receipt. A differing one fails the snapshot, so two contents are never mixed.

**Test.** `snapshot_part_is_saved_once_across_attempts_nodes_and_restarts`, which failed without the fix.

**Cost.** A partition's state has an optional suffix of about 25 bytes per MiB of its last four snapshots. One partial snapshot can remain for each number of hosts.

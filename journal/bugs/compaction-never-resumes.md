# Checkpoints were never merged again after a shortage of space

**Found by** an independent model tester of recovery. **Reproduction:** `recovery/compaction-never-resumes`.

Another file took some space for a minute. The checkpoints then grew from 8 to 123 MiB, and input stayed refused.

**Cause:** a merge required space for the sum of its inputs beyond `min_free_disk_bytes`. Each delta raised that demand and lowered the free space.
The reproduction had begun to pass while this rule was still in place.

**Fix:** a merge starts if its longest input fits, and may use half of `min_free_disk_bytes`. One that runs out of space is dropped without delaying
deltas, and is repeated once a quarter more space is usable.

**Test:** `merge_needs_space_only_for_its_output_and_is_not_repeated_without_more`, which failed without the fix.

**Cost:** on a nearly full disk, input and the parts of a snapshot can be refused while a merge runs.

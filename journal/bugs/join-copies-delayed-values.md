# A join in a loop copied a value for each delayed match

**Found by** an independent model tester of the clients and connectors. **Reproduction:** `join-copies-delayed-values`.

**Symptom.** 40,000 records met one value of 40 KB that existed from iteration 1 on. The epoch needed 1,754 MiB instead of 90 MiB, and stalled under a limit of 1 GiB.

**Cause.** [The fix for nonexistent pairs](join-emits-nonexistent-pair.md) delays matches instead of the closure's output, and cloned the key and both values for each.

**Fix.** A run clones each key and value that owns heap memory once, and its matches share that copy.

**Test.** `delayed_matches_share_one_copy_of_a_value` counted 5,001 clones before.

**Cost.** A lookup by address for each such key and value. A delayed match still hashes its whole values when it is due.

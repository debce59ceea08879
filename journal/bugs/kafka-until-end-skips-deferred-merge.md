# A later `--until-end` run skipped the deferred merge

An independent model tester of the Kafka fixes found `until-end-skips-deferred-merge`: unfollows applied before their follows, and the bridge exited with 0.

**Cause.** Only a copier without a merger began the deferred merge. `--until-end` has one that ignores keys, to track the end offsets.
By the code, a first run's merger had the same gap for records after its final end offsets.

**Fix.** Every keyed record that the merger does not order begins the deferred merge. Test: `later_until_end_run_begins_the_deferred_merge`.

**Cost.** An `--until-end` run that begins that merge waits for one seal.

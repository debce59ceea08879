# A rebuild on builds with different snapshot rules never ended

It was a known issue without a script.

**Symptom and cause.** A replica that did not fit on the nodes of one build ran on all. Workers with different windows compacted different epochs and waited for each other, so queries got 202 and the queue was blocked.

**Fix.** Each worker reports the start of its window, and a difference fails the rebuild with its cause. That also covers the verification of a snapshot.
In the first epochs of a cluster, a worker can fail earlier, with "invalid batch".

**Test.** `rebuild_on_hosts_with_different_snapshot_rules_fails_with_the_cause`, which timed out before. It varies the rule within one build id, and does not limit memory.

**Cost.** One field in a report, within the unreleased wire version.

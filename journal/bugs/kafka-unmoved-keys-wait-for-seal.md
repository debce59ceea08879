# A first run waited for a seal although no key had moved

An independent model tester of the Kafka fixes found `unmoved-keys-wait-for-seal`, a regression from [the fix of key order](kafka-key-order.md).
With hourly epochs the bridge saved nothing after its backlog, and with `interval_ms = 0` it sealed the user's epoch.

**Cause.** The end of a merge and the start of a deferred one each discarded the keys' partitions, so each needed a barrier.

**Fix.** An unsharded bridge keeps its merger until the merge's last epoch is sealed, and a deferred merge continues with that merger. The merge cursor's
optional field `last_merged_epoch` makes a restarted bridge wait for that epoch before its first keyed record. Leaving the merge pending was rejected,
because every later `--until-end` run would wait for a seal. Tests: `running_bridge_seals_only_for_a_key_that_has_moved`,
`first_until_end_run_does_not_seal_for_unmoved_keys`.

**Open.** A restart loses the keys' partitions. In the merge's last epoch, or with a deferred merge, it still costs one seal.
`restarted_bridge_does_not_seal_for_unmoved_keys` is the expected failure.

So does a first key after a backlog without keys (`first_key_after_a_backlog_without_keys_does_not_seal`, expected to fail). Keeping the merger would slow a topic without keys for good.
Omitting the barrier could reorder a key if a second bridge of that name has begun the same merge.

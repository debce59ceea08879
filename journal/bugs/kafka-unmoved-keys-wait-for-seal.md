# A first run waited for a seal although no key had moved

An independent model tester of the Kafka fixes found `unmoved-keys-wait-for-seal`, a regression from [the fix of key order](kafka-key-order.md).
With hourly epochs the bridge saved nothing after its backlog, and with `interval_ms = 0` it sealed the user's epoch.

**Cause.** The end of a merge and the start of a deferred one each discarded the keys' partitions, so each needed a barrier.

**Fix.** An unsharded bridge keeps its merger until the merge's last epoch is sealed, and a deferred merge continues with that merger. The merge cursor's
optional field `last_merged_epoch` makes a restarted bridge wait for that epoch before its first keyed record. Leaving the merge pending was rejected,
because every later `--until-end` run would wait for a seal. Tests: `running_bridge_seals_only_for_a_key_that_has_moved`,
`first_until_end_run_does_not_seal_for_unmoved_keys`.

## A restart

A restart lost the keys' partitions, so each one during a merge waited for a seal, or sealed the user's epoch.

| Option | Verdict |
|---|---|
| Wait only for the epoch of the last saved batch | A producer's status has no epoch, and a restart within that epoch still waits |
| Keep `unproven_record` until the seal | Its keys would count as unproven, so a proven move would stop the bridge |
| Read the keys since the last barrier again | Without moved keys there is none, so it reads the whole topic |
| Save where each epoch began, and read the keys of the unsealed ones again | Chosen |

If epochs are manual or longer than a second, each cursor has two `epoch_bounds`: an earlier position, and the latest epoch that a record before it can have. Such a bound stays true whoever writes later.
A restarted merge reads the keys from the last bound in a sealed epoch (`unsealed_keys.rs`). It passes a barrier before one of them in another partition, and before a partitioner that misplaces one replaces the merge.

Wherever those keys are in doubt it still begins with the barrier: with `--skip-deleted`, after retention has deleted one, at any error of that read, for a cursor of an earlier release, and after a growth under a partitioner.
Shorter epochs always do, because the wait is shorter than the read.

**Cost.** A restart reads up to two epochs' records again, and keeps their keys until its first barrier. That was not timed. The field is optional, so no format version changed.

**Tests.** `restarted_bridge_does_not_seal_for_unmoved_keys` was an expected failure. `restarted_bridge_seals_only_if_a_key_of_the_open_epoch_has_moved`,
`restarted_bridge_seals_if_kafka_has_deleted_keys_of_the_open_epoch` and `partitioner_waits_for_the_seal_of_a_misplaced_key_of_an_earlier_run` cover the barriers that remain.

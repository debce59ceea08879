# A new replica never caught up

**Found by** independent model testers of the log and of overload. Redundancy did not return, and drains did not finish.

## Large batches

**Covers** `log/log-copy-never-catches-up`. A new entry raises the copy's rate by moving the next send time into the past. The burst limit
clamped that time to 50 ms ago, which discarded most of a large entry's credit. Each new batch released exactly one old one.

The credit of new entries is exempt from the burst limit, up to 64 MiB. Test: `copy_finishes_while_large_commands_arrive`.

## A full producer table

**Covers** `log/producer-table-blocks-new-replica` and `stress/producer-table-exceeds-message`. A partition's state travels in one message,
to a new replica and to a backup. Within the documented limits it has up to 135 MiB, and the transport dropped messages above 64 MiB.

The limit is 192 MiB. A lower limit on producers would have repaired no stored table. `full_table_stays_within_its_declared_size` bounds the
table, and `record_holds_a_partition_state_with_a_full_producer_table` ties that bound to the transport.

**Cost.** A peer can make a decoder hold three times as much. Such a message delays the others of its lane while it is sent.

## A constant lag

**Found by** a model's review, as K39. A learner that had the whole log, but always trailed by over an election timeout, was never promoted. Beside a dead voter, the next failure then stopped a group that had two intact logs.

**Cause.** One threshold decided both whether a replica is healthy and whether its copy has ended.

**Fix.** A learner also counts as copied once it has trailed by at most ten election timeouts for as long, and no paced append waits for it. It then replaces only a voter that is not caught up, or becomes a third one,
and the caught-up voters must be a quorum without it. So no commit waits for it, and `redundancy` stays `degraded`. No safety rule depends on a learner's lag.

**Tests.** `lagging_learner_replaces_a_failed_voter` fails without the fix. `lagging_learner_does_not_replace_a_healthy_voter` covers the other half: a drain still waits, on purpose, because it would trade a healthy replica for a lagging one.

# `webhook-sink` exited with 410 on an idle cluster

**Found by** an independent model tester.

**How it showed.** Once `oldest_epoch` had reached the latest epoch, a new sink exited with "not retained". So did a restarted one that had received every epoch.

**Cause.** The default first epoch was the latest, whose changes need its pruned predecessor. The position after an epoch without changes was saved only when a later epoch arrived.

**Fix.** In that case the default is the next epoch, also for `kafka-sink`. The position is saved by a timer and at every exit.

**Undone.** `/v1/subscribe?changes=true` got the same default at first. Another model tester showed that `watch --changes` then skipped epochs if it reconnected before its first event, because it did not know the chosen epoch. That route reports the pruned epoch again; pass `from_epoch`, [as the clients now do](alerts-stop-silently.md).

**Tests:** `new_sink_starts_after_a_latest_epoch_whose_predecessor_is_pruned` and `webhook_sink_saves_the_position_after_epochs_without_changes`. No test covers the Kafka sink's call or the save at an exit.

**Limit.** A prune between a new sink's choice of its first epoch and its request still ends it.

# One fault rolled all workers back

**Found by** an independent model tester. **Covers** `recovery/broken-link-rolls-back-all-workers`, `scale/slow-copy-is-dropped-before-its-successor-runs`, `leads/crash-beside-corrupt-run-rolls-back-all-workers`,
`scale/restart-replays-more-than-max-checkpoint-interval` and `scale/zero-max-checkpoint-interval-is-refused`.

**How it showed.** In a busy cluster with two copies, every worker restored and replayed up to two minutes after one cut link, or one crash beside a slow machine or a corrupt run.
The manual's remedy, `max_checkpoint_interval=0s`, stopped the node.

**Causes.**

1. While checkpoints were skipped, senders released batches that the committed checkpoint needed. A worker without a running copy could then only be restored together with all others.
2. The planners removed running instances, each for its own reason. A lagging copy was dropped as soon as its node was slow, although its successor needed 110 s on 15 machines.
   At a cut link, one planner blamed the end that lagged, and another marked the other end down.

**Fix.**

1. [Skipping is gone](../end-of-checkpoint-skipping.md), and with it the rollback.
2. `placement/removals.rs` runs after all planners that place workers, and before the holders are derived from their result. It takes back the removal of a worker's last instance that can continue, and of a
   copy on a slow node that its successor has not overtaken. A copy that has retired no epoch for 5 s, or whose batches fit on no disk, may still go.
3. That check cannot overrule the marking of a node as down, since one end of a cut link has to go. So a tie between the ends now spares the one with a worker's only healthy copy.

The tests of the check showed another removal. Every commit stopped a successor that had not
reached it, so a move could not end if the restore and the replay took longer than a checkpoint interval. Skipping had hidden that in busy clusters.

**The simulator's check** had three exceptions for these rollbacks. All are deleted: a running primary on a node without a fault is never restored.

**Tests.** `loss_of_both_copies_rolls_no_other_worker_back` in the simulator, the controller's `tests/removals.rs`, and `checkpoint_schedule_of_release_0_4_is_ignored`.

**Runs.** 700 new seeds passed the strict check. Three of the scripts waited for skipped checkpoints, and pass with a pause in place of that wait. With epochs throttled to about 5 s on an overloaded machine,
the committed checkpoint was up to 18, 26 and 17 s of input behind in three runs, and epochs completed 8, 10 and 4 s after a restart of all nodes. The second run exceeds the script's limit of 26 s; it was six epochs behind.

**Cost.** That of the [checkpoints](../end-of-checkpoint-skipping.md#cost). Senders retain the batches of a lagging copy during its successor's transfer, and a third instance runs until it has overtaken that copy.

**Later runs.** With a pause of 15 s in place of the wait for skipped checkpoints, the scripts for the broken link, the slow copy, the corrupt run and
`recovery/lost-copy-is-never-replaced-after-timer-stops` each passed once more after the speed work. The one for the corrupt run found no incomplete run, and flipped a bit in the newest run instead.
Every planner that places an active worker runs before `check_removals`. A candidate's planners have no such check; a removal there delays only the candidate.

# A crash beside a corrupt twin recomputes the state

**Found by** the simulator: `--seed 71027`, and `--deploy` seeds 61000297, 61000803 and 61000875. Any change of the schedule moves the failure to other seeds.

**Cause.** With two copies, one node has a corrupt checkpoint that no scrub has found, and its twin's node crashes. The survivor commits a checkpoint alone, and
the fetch of a successor then finds the corruption. No holder is left, so all workers recompute their state from the log. No result was wrong.

**Fix.** A commit now waits for the second holder for `max_repair_delay`, so the senders keep the batches after the checkpoint that the crashed node has. The successor's fetch verifies
the survivor's runs meanwhile. The test is `copy_that_returns_repairs_the_corrupt_checkpoint_of_its_twin`. Two alternatives were not built. A scrub before a commit with one holder reads
gigabytes beside the log at every failure. A whole checkpoint from the running instance needs a second way to write in every operator, users' too.

**A crashed node that stays down** needs that second alternative, which came after 0.4.0: the instance writes a [full checkpoint](../full-checkpoints.md), and the controller waits for it.
The test is `recovery_of_a_copy_is_confined_if_its_twin_has_a_corrupt_checkpoint`.

**The simulator's check changed.** Between skipped checkpoints the senders have released their batches, so a worker that loses both copies, one to the crash and one to a corrupt run or spill file, needs a rollback
of all workers. The checker now accepts a rollback if two nodes are faulty and some worker has no other instance that could continue. It still rejects a recomputation, and now also does so in runs with zones.
That exception [ended](all-workers-roll-back.md) with the skipping.

## Whether an intact copy existed

In four further seeds, the view that declared the twin down also committed the survivor's checkpoint.

| Seed | Committed epoch | Newest on the crashed node | Why the recovery could not be confined |
|---|---|---|---|
| 81000119 | 158 | 156 | No intact copy, and the commit had released the batches between |
| 81000347 | 91 | 80 for worker 0 | The same |
| 81001177 | 83 | 80 | The same |
| 81000131 | 66 | 66 | The copy was intact, but saved 16 ms before the crash, and its node was still down. The leader had no report of it. |

Waiting for any down node would help only the last, and would leave the others without a checkpoint for up to two minutes.

**Fixed:** the controller also ignored a copy that had been reported, once its node was no longer a holder. If no holder is left, every member whose last report has the checkpoint now becomes one.
The test is `lost_checkpoint_is_fetched_from_a_node_that_is_no_longer_its_holder`. **Cost:** if that member is down, the recomputation waits for up to 120 s, as for any down holder. `--deploy --seed 97000037` now passes; none of the four seeds above does.

## A wiped only holder

`--deploy --seed 97000059` has no corruption. Two copies took over while only the faster one had the committed checkpoint, 6 ms after that one's disk was wiped. The slower one had restored epoch 79 of 100, and did not
save a checkpoint within the two seconds before the recomputation. A takeover that waits for two holders of every worker at once may never come; that was not tried.
**Fixed** after 0.4.0: while a worker has an instance that can continue, the recomputation waits for two minutes plus the time of a transfer. The test is `lagging_copy_continues_when_the_only_holder_loses_its_disk`.

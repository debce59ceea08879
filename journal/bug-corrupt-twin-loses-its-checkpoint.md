# A crash beside a corrupt twin recomputes the state (open)

**Found by** the simulator: `--seed 71027`, and `--deploy` seeds 61000297, 61000803 and 61000875. Any change of the schedule moves the failure to other seeds.

**Cause.** With two copies, one node has a corrupt checkpoint that no scrub has found, and its twin's node crashes. The survivor commits a checkpoint alone, and
the fetch of a successor then finds the corruption. No holder is left, so all workers recompute their state from the log. No result was wrong.

**State.** These are two faults at once, for which the manual does not promise a confined recovery. The simulator's check is stricter, and was left so. Waiting for the crashed
node cannot help, because the senders have released the batches after its checkpoint. A fix needs a whole checkpoint from the running instance, or a scrub before
each commit with one holder; neither was tried. The expected failure is `recovery_of_a_copy_is_confined_if_its_twin_has_a_corrupt_checkpoint`.

# Rebuilds are slow with a tiny `part_bytes` (open)

**Found by** the simulator: `--seed 220017 --profile overlapping --deploy` waited 90 s for an answer from a pin. Any change of the schedule may
move the failure to another seed.

## Cause

Nothing was deadlocked. The pin's rebuild waited 41 s for another, and had passed epoch 140 of 198 at the limit. The seed sets `part_bytes`, a
parameter for tests, to 8 instead of 2 MiB. That has two costs:

- One epoch had collected about 6,000 events in a partition during a long outage. It took over 2,600 rounds and about 30 s.
- Since steps are bounded by `part_bytes`, each nonempty epoch is a step, and steps do not overlap. The other epochs took about 15 s. The steps of
  0.2.0 had 64 epochs, whatever their size.

## State

`rebuild_of_one_epoch_per_step_finishes_within_the_timeout` is the expected failure. Its rebuild takes 15.8 s of virtual time, 9.8 s with segments
forced to 2 MiB, and 1.2 s with the default `part_bytes`. A minimum segment size was rejected: it would change nothing at the default, and would
only take short segments out of the simulator's workload. Overlapping the steps is the fix that remains to be tried.

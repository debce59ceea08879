# Rebuilds were slow with a tiny `part_bytes`

**Found by** the simulator: `--seed 220017 --profile overlapping --deploy` waited 90 s for an answer from a pin. Any change of the schedule may
move the failure to another seed.

## Cause

Nothing was deadlocked. The pin's rebuild waited 41 s for another, and had passed epoch 140 of 198 at the limit. The seed sets `part_bytes`, a
parameter for tests, to 8 instead of 2 MiB. That has two costs:

- One epoch had collected about 6,000 events in a partition during a long outage. It took over 2,600 rounds and about 30 s.
- Since steps are bounded by `part_bytes`, each nonempty epoch is a step, and steps do not overlap. The other epochs took about 15 s. The steps of
  0.2.0 had 64 epochs, whatever their size.

## Fix

`rebuild_of_one_epoch_per_step_finishes_within_the_timeout` allows 10 s of virtual time. A minimum segment size was rejected: it would only take short segments out of the simulator's workload.

| Change, in addition to those above it | Seconds |
|---|---|
| None | 15.8 |
| Up to four steps overlap if they skip no epoch | 10.0 |
| Any number, since the feed's credit bounds their bytes | 9.9 |
| After a segment of one epoch, the next seven are steps without an agreement | 8.5 |

The default `part_bytes` takes 1.0 s.

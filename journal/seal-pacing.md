# Spacing the seals in front of a pipeline

## Problem

On 200 one-core machines with eight worker groups, one pause of the producers raised freshness from 0.9 s to 12 s for good, with idle cores. An independent model tester reproduced it on one machine.

An epoch runs on one group at a time, and no later one overtakes it. Its latency is therefore the sum over the groups, about `G × u × x` for `x` seconds of input and `G` groups that are each busy for the fraction `u`.
The timer waited whenever 16 epochs were incomplete. Behind a large epoch it sealed 15 small ones, and then held the next open until the large one had completed. With `G × u > 1`, each large epoch created a larger one.

## Options

I compared the rules in a model of the pipeline, with a cost per epoch and per event and 16 epochs in flight. The producers pause for 4 or 5 s. Each cell is the highest freshness, and the time until the usual one, in seconds. The runs end after 120 s.

| Rule | 8 groups, `u` = 0.3 | 8 groups, `u` = 0.5 | 13 groups, `u` = 0.5 |
|---|---|---|---|
| Wait for a completion (0.4.0) | 114; never | 131; never | 179; never |
| The same without the rule for spikes | 89; never | 97; never | 273; never |
| Space seals by latency / `G`, with at most 16 incomplete (the tester's experiment) | 4.2; 9.4 | 7.4; 16 | 132; never |
| The same, with spacing that grows as the 16 run out | 4.5; 8.3 | 7.9; 15 | 24; 64 |
| Space by excess latency / 2`G`, with at most 16 × `G` incomplete | 4.0; 6.9 | 5.1; 11 | 7.2; 16 |
| **Space by excess latency / (`G` + 1), with at most 16 × `G` incomplete** | 4.0; 7.8 | 5.1; 12 | 7.2; 17 |

**Wrong guess:** that spacing alone would do. While the oldest epoch ages, spaced seals still add up to more than 16, and the first wait creates the large epoch again. The limit on incomplete epochs had to stop being the
workers' limit on epochs in flight. Workers take 16 at a time from the log anyway, as they do after requested seals.

The divisor `G` + 1 won where an epoch has a high fixed cost: at 150 ms per group, the usual freshness is 2.4 s, against 3.8 s with 2`G`.

**One group keeps the former rule.** In the model, spacing lowered freshness from 0.88 to 0.69 s where rounds mostly wait for the network, and raised it from 0.89 to 1.01 s where the fixed cost dominates.
`slow_epochs_become_longer_instead_of_queueing` measured 1.42 s instead of at most 0.9 s with it. The first figure is a lead for the work on freshness.

## Test

`backlog_drains_in_every_pipeline` in `gyre-input` runs the real Log service in front of that model. With the former timer, freshness rose from 0.66 s to 38 s. It has not run on separate machines.

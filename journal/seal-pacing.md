# Spacing the seals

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

**One group at first kept the former rule.** In the model, spacing lowered freshness from 0.88 to 0.69 s where rounds mostly wait for the network, and raised it from 0.89 to 1.01 s where the fixed cost dominates.
`slow_epochs_become_longer_instead_of_queueing` measured 1.42 s instead of at most 0.9 s with it. The first figure is a lead for the work on freshness.

## Test

`backlog_drains_in_every_pipeline` in `gyre-input` runs the real Log service in front of that model. With the former timer, freshness rose from 0.66 s to 38 s. It has not run on separate machines.

## One rule for all layouts

On 15 machines with one group, twice the rate gave 3.9 s at the median and 6.9 s at p99, with a third of the cores idle. The former rule held an epoch open until the oldest had completed, so only one large epoch
was ever in flight. That epoch computes, sends and waits in turn. It is the same fault as above: the processors and the network of one group are two stages of a pipeline.

`experiments/seal-pacing/model.py` models every round on seven machines of different speeds, each with a processor and a link. I set its costs once, from the measured shares of the processors and links. With the rule of 0.4.0 it then
gave 0.71 / 1.03 s and epochs of 184 ms, against a measured 0.77 / 1.16 s and 170 ms; at twice the rate, 4.4 / 7.5 s against 3.9 / 6.9 s. At three times it is too optimistic, with 4.3 million events/s against 3.1.

Cells are the model's freshness p50 / p99 in seconds, and the time between seals in milliseconds, from one seed. `L` is the latency.

| Time between seals | 15 machines | Twice the rate | 8 groups, twice the rate | One machine | Twice the rate |
|---|---|---|---|---|---|
| Wait for a completion (0.4.0) | 0.71 / 1.03; 184 | 4.38 / 7.53; 609 | 1.52 / 20.7; 183 | 0.45 / 0.70; 104 | 1.00 / 1.42; 321 |
| `L / (G + 1)` | 0.86 / 1.15; 343 | 1.93 / 2.56; 729 | 2.58 / 3.13; 265 | **0.32 / 0.52; 106** | **0.86 / 1.37; 337** |
| `(L - 350 ms) / (G + 1)` | 0.63 / 0.88; 123 | 1.69 / 2.15; 515 | 1.95 / 2.35; 172 | 0.51 / 0.71; 102 | 1.21 / 1.58; 329 |
| `(L - 350 ms) / (2G + 1)` | **0.62 / 0.85; 104** | **1.74 / 2.26; 383** | **1.46 / 1.70; 100** | 0.59 / 0.84; 105 | 1.61 / 2.03; 345 |
| `(L - 350 ms) / (3G + 1)` | 0.63 / 0.85; 101 | 2.03 / 2.43; 355 | 1.46 / 1.70; 100 | 0.71 / 0.94; 103 | 1.94 / 2.41; 333 |

The bold cells are one rule: an epoch for each resource and one that waits, after the time that packets spend in flight. One machine has no such time, and no network within a group.
After a pause or a stall of 4 s, all three layouts are back within 3 to 6 s.

On 15 machines, twice the rate then had 1.16 / 1.83 s at one of four clients, with other improvements since 0.4.0. Sealing the omitted epochs, below, made no difference there.

**Wrong guess:** that the links between groups on one machine need no epochs of their own. Thirteen throttled groups ran with `G + 1` and 2`G` epochs side by side, once. Five seconds after a pause, the median freshness was 6.9 and 4.9 s, and
45 s later 1.7 and 0.8 s, from 0.5 s before. Both then rose to 12 and 8 s, while the load average rose from 49 to 77 and the last group was about 80% busy. So that reproduction failed with both.

**Cost.** If the epochs of several machines cannot overlap at all, three are queued instead of two. With a fixed cost of 400 ms per epoch, the latency is then about 1.6 s instead of 0.8 s, and it oscillates by a third or more,
because the timer learns of each epoch three epochs late. The sealer cannot tell that case from waiting for the network; the workers' busy time could, but misses every other bottleneck. I did not build that.

**The rule for spikes is gone,** which held an epoch open behind a large one. So is the exception that sealed on time while fast completions had just stopped: the age of the oldest epoch now always counts.
On one throttled worker at about five times its capacity, two runs each, that exception raised the greatest freshness from 4.9 and 5.2 s to 6.3 s twice. The machine's load average was 90.

**Not needed:** more than 16 epochs in flight, since the rule keeps three to seven with input. The feed's 4 MiB per partition are two seconds of input at twice the rate. I did not measure whether they or the batches' credit limit the overlap.

## Keeping the window's length

A window counts epochs, so longer ones stretch it, and its memory. The timer now seals the omitted epochs together with the long one. They are empty, so they skip rank's rounds.

That would ruin a job whose empty epochs are expensive, so the timer measures by how much each delays the next, and spends at most a quarter of the time on them. They also count as in flight, so they may fill only 12 of the 16 places.
The window therefore keeps its length up to a latency of about 1.2 s, and `capacity_issues` reports any greater stretch.

One throttled worker, a window of 10 s, one run each side by side at a load average of 90:

| Offered events/s | Omitted epochs | The window's greatest span | Mean epoch | Accepted events/s, from six sampled seconds |
|---|---|---|---|---|
| 70,000 | Dropped | 64 s | 671 ms | 37,000 |
| 70,000 | Sealed | 14 s | 130 ms | 45,000 |
| 250,000 | Dropped | | 1,087 ms | 50,000 |
| 250,000 | Sealed | | 227 ms | 45,000 |

The difference in throughput is within the noise. As a side effect, the number of incomplete epochs again grows with the latency, which the controller and the copy budget take as their measure of a backlog.

# Bounding the backlog in time

## Problem

At three times the rate on 15 machines, accepted events waited for 28 s. The only limit was 64 MiB per partition, which is a minute of the standard load. A smaller one would refuse input in every failover.

## Options

The figures are from `experiments/seal-pacing/model.py`, at three times the rate: freshness p50 / p99 in seconds, and million events accepted per second. The second layout carries more than 3 million.

| Rule | 15 machines | 8 groups |
|---|---|---|
| Bytes only, with [spaced seals](seal-pacing.md) | 6.3 / 7.9 after 70 s; 4.5 | 5.8 / 6.5; 4.5 |
| A window: at most the bytes that complete in 2.3 s | 2.11 / 2.65; 2.95 | 3.24 / 3.76; 1.63 |
| A rate: the throughput, corrected toward that backlog within 1 s | 2.01 / 2.52; 2.91 | 2.39 / 2.83; 2.11 |
| The same within 2 s | 2.05 / 2.65; 2.92 | 2.26 / 2.67; 2.57 |
| **The same within 4 s** | 2.09 / 2.73; 3.05 | 2.31 / 3.02; 3.02 |

The rows between the first and the last were variants of the model that I did not keep; `is_paced=False` is the nearest to the second.

**Wrong guess:** that a window would do, as in TCP. Each completion frees its bytes at once, the producers fill them at three times the rate, and that makes the next large epoch. It is the convoy of `seal-pacing.md` again, and it halved a pipeline's throughput.

## When the limit starts

The age of the oldest batch shows an overload late: at five times the capacity, an age of 2 s is 10 s of work. The expected wait, which is the pending bytes over the throughput, is far too high while a pipeline fills. The limit starts when their
geometric mean exceeds 2.3 s, and never below an age of 1.2 s. With 2.55 s, a load of 1.5 times the capacity peaked at 3.4 s in the test, instead of 2.96.

## What is never refused

A failover, one slow epoch and a pause of the producers all look like an overload for some seconds, but need no refusal. What differs is the input's rate. So each replica remembers the highest rate that it has carried without an overload,
and starts to refuse only above 1.2 times that, or at `max_pending_bytes`. It forgets 1% per second, but only while epochs complete. Followers measure it too, because a new leader starts in a stall.

| In the model, million events refused | A stall of 4 s on 15 machines | On 8 groups | A pause of 4 s on 8 groups |
|---|---|---|---|
| Without the carried rate | 4.7 | 4.8 | 2.6 |
| **With it** | 0 | 0 | 0 |

Less than 1 MiB per partition is never limited, because the latency of a slow job would otherwise take its throughput to zero.

An age of 0.9 s instead of 1.2 as the least for a refusal gave the throttled worker below 4.2 and 4.8 s, against 4.5 s beside them. It made the model's 8 groups refuse in every stall, so I dropped it.

## The first version on 15 machines

`aa14549e`, 2 billion edges, one run each.

| Load | Result | Cause | Change |
|---|---|---|---|
| Twice the rate for 117 s | 1.16 / 1.83 s at one of four clients; 0.4% refused, all in seconds 5 and 6 | A short stall before the rate counted as carried | It is averaged over 3 s instead of 10 |
| Three times for 40 s, 13 s later | No refusal until second 9, at a median of 4.4 s | The idle time passed for a pause of the producers | The average over 10 s counts only below an age of 2.3 s |
| The same | The median took until second 25 to fall to 3 s | 1.2 times the carried rate was nearly the capacity | During refusals only the carried rate itself is guaranteed |
| The same | p99 of 7 to 14 s | A few of the benchmark's producers were behind their schedule, by 3 s before the first refusal | They shed all overdue events at a 429 |
| The same | 2.6 million events/s accepted, although 3.0 had been carried | Not measured. The workers were as busy as before, and a refused batch crosses the network too. | None |

## A mild overload

On quiet machines, three times the rate was nearly the capacity. It ran at 2.2 s for 12 s, so it counted as carried. When the wait then rose to 4.5 s, only 0.3% was refused.
Above an age of 1.2 s, the carried rate now rises no faster than the input's average over 10 s. In `mild_overload_is_bounded_in_time_too`, that lowers the longest wait from 3.09 to 2.39 s, and refuses 8% of the added load instead of none.

## Costs

- **Peak throughput falls,** because large epochs cost less per event. One throttled worker with 5 million edges accepted about 47,000 events/s instead of about 100,000, in one run each at a load average of 90. A backfill should raise `max_pending_time`.
- **The start of a steep overload exceeds the bound.** At five times the capacity, an event waited for up to 4.5 to 5.7 s, against 12.7 s throughout before. A load just below the capacity that then rises keeps its carried rate for some seconds, with a p99 of up to 3.5 s in the model.
- One epoch that is slow by itself, such as a change of the seed scale, still delays all input behind it.

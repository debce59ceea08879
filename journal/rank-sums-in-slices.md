# Rank sums and provisional results outside the critical path

## The problem

A round ends when its slowest worker has run all operators, and a running operator blocks the other epochs in flight.
The delay of those grows with the square of a run's length. The first trace at the full size (600 ms epochs) had two long runs:

- `rank.sum` decoded, summed, applied and packed all changes of an epoch after its last iteration: 27 ms at the median, and up to 78.
- One provisional subscriber stalled all workers for 35 to 70 ms, once or twice a second.

## Measuring latency on a busy machine

`benchmark --hop-latency-us` runs the workers in virtual time. A worker's clock advances by its processor time, and a batch takes a fixed time.

```sh
benchmark --grid 3 --edges 75000000 --events-per-epoch 16000 --epochs 900 --report-interval 300 --window-epochs 280 \
  --hop-latency-us 2500 --epoch-interval-us 50000 --operators --provisional
```

A worker then has the events of the full load and a third of its state. The interval is halved because this machine's cores are about twice as fast.
34 hops take 85 ms. Builds had thin LTO and ran side by side, once each, at a load average of 35 to 110. Operators that a change did not touch
differed by up to 10% within a pair, and single stalls of the virtual machine set the p99, so only medians are given. The model has no bandwidth limit, and few epochs in flight.

## Rank sums

| Option | Verdict |
|---|---|
| An eager `rank.sum` | Each early run would wait for the previous epoch's last one, so epochs would not overlap. |
| Only add the lists to the sums early | Leaves the ranks, the digest and the packing, over half of the run. |
| The digest from each message, and the ranks after the summary | Reads an id per message instead of per account, and needs a bound for the top list. Readers still see a half-applied epoch. |
| **Apply the first five sixths of the iterations while idle, and pack after the summary** | Built. |

Readers and checkpoints subtract the early changes. A worker that is never idle does everything in one run as before, at no extra cost.

| Commit | Median latency, ms | The final run, ms | ns per event |
|---|---|---|---|
| Before | 115.2 | 3.0 | 547 |
| Applied from three quarters on, merged without branches | 113.1, beside 121.8 | 0.8 | 967, beside 612 |
| From five sixths on, merged with a branch | 108.2 | 0.55 | 804 |

**It costs processor time:** about 250 ns per event, 8% of the operators' time, all of it while the worker would otherwise wait.
Accounts of the last iterations are visited twice, and the changes are copied and merged. I had expected a fifth of that.
Reusing the buffer of the early changes, which I suspected of page faults, made no measurable difference.

## Provisional results

A query follows a sample of accounts through all changes in flight. Any account with one large gain joined the sample, and each new sample read all changes again.
At the full size nearly every query had such an account. Now:

1. The sample is drawn again only if an account outside it could enter a top list: with eight times its large gains and an eighth of its rank.
2. For 16 epochs after a query, the worker reads new changes while it is idle.
3. A query that has read 256 KiB is unfinished and continues later. After 16 of those it reads the rest, so that an overloaded worker answers.

With the first two, a query took 0.08 ms instead of 1.06, and the median latency was 103.7 ms beside 104.2. That benchmark has two epochs in flight, so reading them again cost little.
The total stayed about 160 ns per event, because each change is still decoded once. The third was not measured by itself.
Answering from the lists read so far was rejected: a single query would get no estimate.

## Background operators

`OperatorBuilder::run_in_background` defers an operator's complete run by one round, and calls it in the idle time of that round's exchange.
Topic totals, authors, counts, the community store and the gathered contraction use it. Together they were 3.3 ms of an epoch's own path, and the median fell from 103.9 to 101.1 ms.

- **Always deferring** would lengthen epochs without graph changes, and layouts whose base group does not run rank. So an operator is deferred only while a bounded loop on its worker
  has more iterations left than the rounds that follow the operator.
- **The core stages** cannot use it: eight more rounds would outlast rank.
- **The in-lists** are edited in the same run as the out-lists, although rank does not need them. That is 0.45 ms. Splitting it needs a change record and a checkpoint that two operators share, and was not built.
- The runs are not sliced, so each still blocks other epochs for up to 1 ms here.

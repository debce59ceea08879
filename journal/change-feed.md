# The change feed

## Problem

A ring of 500 bots was in a complete epoch after 129 ms, but a subscriber saw only summaries, and the example detector exported
every edge. A subscriber with `accounts=` that was 380 epochs behind started one rebuild per epoch, and fell further behind.
A fix could add at most 5% to the job's p99.

## Where the changes come from

Only the last option was built.

| Option | Verdict |
|---|---|
| Compute and store every epoch's changes | Every job pays, read or not. Rank changes outnumber the events, and a threshold would have to be chosen in advance. |
| Compare two exports | The cost follows the graph, not the rows. |
| Derive them on request from the undo logs | Chosen. The logs exist for queries of the last 300 epochs. Any node gives the same rows, so resuming needs no state. |

The accounts that keep their internal group in a split are in no undo log, so they are searched for. The first search used
their new community. If that was the largest one, which has no index of members, it visited every account. Now it uses the previous
community in that case. That change was not timed alone.

An older epoch comes from a replay: one rebuild that then runs forward, 48 epochs ahead of its readers.

## Measurements

One release build, 3 nodes of 2 workers, 20 million edges, 15,000 events/s, data in memory. Other work kept the 32 cores at a
load average of 70 to 320, so the latencies mostly measure the scheduler.

**Effect on the job.** Three subscribers, one per node, with `--min-rank-change 100`. Alternating 25 s runs on one cluster gave these p99s:

| Subscribers | p99, ms | Median |
|---|---|---|
| None | 170, 183, 430, 590, 187, 179, 173, 162 | 181 |
| Without ranks | 204, 174, 381, 326, 173, 175, 156, 167 | 175 |
| With ranks | 197, 473, 180, 295, 171, 175, 163, 176 | 178 |

Three clusters then ran at the same time for 60 s, the first two swapping roles, while the load average rose from 140 to 320:

| Cluster | p99, ms | Worker's busy time, s | Its query time, s |
|---|---|---|---|
| No subscriber | 157, 180, 272, 217, 245, 234 | 2.4 to 3.4 | 0.15 to 0.18 |
| Three, with ranks | 161, 191, 236, 291, 213, 260 | 2.4 to 3.5 | 0.35 to 0.37 |
| `bot-ring`, one of `suspects` | 170, 190, 272, 281, 434, 373 | 3.3 to 4.6 | 0.16 to 0.19 |

The noise exceeds 5%, so the limit is not established. The time is stable: a subscribing node costs each worker 0.1 ms per epoch. The
rule is dearer than the feed, about 40% more busy time, and its p99 was 8% and 6% higher in the two quietest runs. It evaluates every
account whose rank changed, after rank has finished, so it is on each epoch's critical path.

The changes arrived 3 to 7 ms after the epoch's first announcement at p50, and 15 to 48 ms at p99.

**Alerts.** The cluster started with a `min_degree` that no account reaches, and `deploy --job` switched the rule on under load, in 71 s.
Three runs of 30 rings of 500 bots, from sending a ring until a subscriber on another node had all of it: p50 130, 124 and 121 ms,
p90 169, 230 and 152 ms, maximum 190, 577 and 168 ms.

**Catching up** from 6,000 epochs behind, under the load, where real time is 10 epochs/s:

| Reader, one run each | Wait for the first epoch | Epochs/s |
|---|---|---|
| `changes=true` | 100 s | 26 |
| `accounts=` | 57 s | 33 |
| `gyre kafka-sink` to librdkafka's mock, from 10,000 behind | 54 s | 30; the load ended after 3,200 epochs |

With their default niceness of 10, the replay's threads got 6% of a core each on this machine, so these runs raised them to -5. Before
that, a subscriber of `bot-ring` that was 380 epochs behind had not caught up after 100 s: a job with its own results replays its whole
window first. The replay took about 25 ms of CPU time per epoch, and its three threads were idle for three quarters of the time. With two
replays at that priority, the job's own p99 over the ten minutes was 1.3 s. It was not measured at the default priority.

At `c088271`, with [rebuilds as deployments](rebuilds-as-deployments.md), an idle machine and the default priority, two readers caught up together
at 199 epochs/s after 13 s. The job's p99 went from 131 to 137 ms. The machine's load and the code both changed, so the gain is not attributed.

## Not built

- A reader that was behind requested one epoch at a time. [That failed on 400 machines](readers-at-scale.md), and was changed.
- The alerts were not timed after an [upgrade](upgrades.md) from the built-in job, which came later.
- `bot-ring` does not read `social.communities()`. A join with it would hold a second copy of every membership.
- The sink has not run against Apache Kafka, which was not available. Its crash test uses a fake broker with transactions and fencing.

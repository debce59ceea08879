# Copying a checkpoint faster than its deltas accrue

## Problem

`redundancy` was `full` 270 s after a machine's loss at the full load; 180 s is required. The twin is the only source. It stores 5.3 GB of checkpoints, and saves another 20 MB/s
(both measured on 15 machines). A transfer at the rate R therefore takes 5.3 GB / (R - 20 MB/s). These causes were found in the code, and their rates are counts:

| Cause | Rate per machine | Change |
|---|---|---|
| 6 ms of the rate were outstanding, or 96 KiB per worker. A round trip between loaded machines takes about 20 ms. | 19 MB/s, so it gained nothing until the doubling after 180 s | 40 ms are outstanding (1de1c67c) |
| Each of some hundred runs ended with a round trip, a verification and two syncs | About a fifth less | Reads continue into the next runs (1de1c67c) |
| Logs took half of the [budget](copy-budget.md) | 34 MB/s | Checkpoints get all of it, and logs a quarter besides (cd5a6747) |
| The rate fell from a backlog of 6 epochs, which a healthy cluster has | Down to a quarter | It falls from 10 (cd5a6747) |
| Three quarters of a delta are masses and rank history, which expire within two minutes | | Expired tables are omitted (92bff03d) |

## Omitting expired tables

| Option | Verdict |
|---|---|
| Copy one checkpoint, and replay the rest from batches | By a count, the replay of 140 s at 2.5 times the input's rate takes longer than the deltas |
| Let the source merge its runs meanwhile | It writes and reads every byte once more, on the machine that each epoch waits for |
| Trim for the newest checkpoint | It would save another 15 s of deltas on average, but the copy is useless if that checkpoint is never committed |
| **The source serves each run as a merge would trim it for the committed checkpoint** | Chosen. Tables are contiguous, so it skips ranges of the file and appends a new directory. |

The receiver stores ordinary trimmed runs. It replaces the unread end of its transfer with each later offer, so a table that expires during the transfer is omitted too.
After an interruption it keeps a run that is trimmed for any checkpoint of the offered path.

## Measured

| Case | Before | After |
|---|---|---|
| The pacer alone: 500 MB at 16 MB/s, in virtual time | 50 s with a round trip of 10 ms | 31 s with 25 ms |
| Two stores in virtual time, at 125% of the deltas' rate | 200 s, counted | 11 s; 13 s with two interruptions |
| Five processes, 8 MiB/s: the window, the pipelining and the budget | 52 s | 58 s |
| The same at 5 MB/s: omitting tables, with [half as many rewrites](rewriting-masses.md) and rank's smaller lists | 118 s | 67 s |

The last two rows are the time from freezing a node until `full`, with 36 million edges, 54,000 events/s and data in tmpfs. Each is one pair of simultaneous runs, and was not verified against the reference.
Loopback has no round trip to hide, so there those changes only delay the logs.

## At full size

One run on 21 quiet machines lost one during a snapshot. Freshness had a p99 of 0.5 to 1.9 s meanwhile.

| Stage | Ends after | Waits for |
|---|---|---|
| The repair delay | 30 s | A return of the node, which would save all copying |
| 7.2 GB of checkpoints from the twin, without expired tables | 122 to 127 s | The rate of 67 MB/s |
| The log replicas, beside that | 121 s | |
| The restore and the replay | 152 s | The workers |

That leaves 28 s, so the transfer needs three quarters of its rate on average. It had a quarter at a backlog of 20 epochs, which noisy machines reach with one copy missing.
Checkpoints now keep the whole rate up to 20 epochs. **That was not timed,** and may raise the freshness of such a cluster during a repair; the window of 40 ms still slows a saturated source.

Fetching during the repair delay would save 30 s. It was not built, because every restart of a machine would then cost its twin 2 GB.

## What remains

The twin's link carries 100 MB/s in both directions together, of which the job uses half. So 180 s is marginal on slow machines, and 60 s needs a second source.

## Replicas that left slow machines

With 10% to 38% of their time stolen, three machines lost their log replicas, and the copies slowed further disks. One streak of slow syncs started the timer, and a sync above 40 ms every two seconds kept it running.
A replica now leaves only while its disk is slow and the job has no backlog (ccab6c2e). Only the controller's model has tested that.

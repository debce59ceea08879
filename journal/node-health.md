# One health state per node, and repair that waits

## Problem

On 60 rented machines, 0.3.0 marked a node slow ten times in 380 s, and `redundancy` was `full` in 11% of the samples. Three causes can be read from the code:

- "Epochs are late" meant two incomplete epochs, which always holds at a freshness of 0.4 s. So any node that was busier than the median for 3 s lost its workers, although its twins hid it.
- The old copy stopped as soon as its successor had the files. The restore and the catch-up ran with one copy.
- A node that was down lost its copies at once, and its logs after 5 s. A zone's outage therefore copied a third of the cluster.

Four detectors also kept their own timers and backoffs.

## The tracker

Detectors report the presence or absence of a signal. One state machine keeps the evidence, the quarantine and its doubling, and a table has each signal's times.
The controller's tests passed unchanged after that step. The counts of abandoned restores and moves stayed where they were: they belong to a worker, not to a node.

## When to copy

| Option | Verdict |
|---|---|
| A fixed delay | A small cluster would stay degraded for 30 s to save a copy of 0.1 s |
| No repair while a zone is down | A zone that is lost for good would need an operator |
| **Wait for as long as the copy would take** | At most twice the best time, whatever the outage's length |

The delay of one node is capped at 30 s, so that a lost machine is replaced within three minutes. The mean size per node stands for the logs too, whose sizes the nodes do not report.
The first version never replaced a node that failed every 25 s, so a relapse now gets no delay.

The test of a short outage found one more copy. The twins exchange the name `primary` in an outage, and a log replica then followed that name to the other node. Either twin now counts as the reader.

The tests of the replacement itself set the delay to zero. One of them moved a slow copy that kept up, and now also gives the job a backlog.

## Moves

`WorkerPlacement::successor` is a third instance that nobody reads. The planner derives it again in each step, so no state has to be undone when the reason for a move ends.

At first nobody subscribed to it either. It then lacked the digests that its replay waits for, and a drain ended only if a restore happened to land within two epochs of the latest. Simulator seed 61000025 found that.

## A cut between two zones

Evicting one end at a time multiplied the timeout by eight after the third. Now all ends in one zone are marked together, if every broken link joins the same two zones and no single node explains them.
If the leader is in one of the two, its own probes already find the other.

## New addresses

A connection works in both directions, so a moved node reaches the leader without anyone knowing its address, and its report updates the view. Learning addresses in the handshake was not needed.
The handshake only refuses a node that is still connected from another address, because `--address` makes it easy to start a copy of a data directory.

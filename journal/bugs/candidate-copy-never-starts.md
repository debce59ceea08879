# A candidate's second copy never started on slow disks

**Found by** the simulator: `--deploy --seed 5200057` waited 90 s for the end of a deployment whose first copies had caught up.

## Cause

A copy starts only from the committed checkpoint. Its twin committed further checkpoints alone, faster than the copy's node fetched them. So the
worker never became redundant, which a takeover requires.

## Fix

A candidate commits no checkpoint alone while another holder is up and runs no instance. Its senders retain batches during that transfer, as they
do with one copy.

The checkpoint interval also grew only from syncs of 80 ms on, although shorter ones saturate a node with many workers. With syncs of 60 ms and the
default interval, the takeover came 66 s after a node failure, against 30 s with 120 ms, and the redundancy did not return within 90 s. The interval now
also grows whenever the disk cannot sustain the default of 3 s. Recoveries on such disks replay more.

## Tests

In `primaries_answer_queries_after_a_takeover_on_slow_disks`, no takeover came within 90 s without the first fix. It was an expected failure only because its
final audit queried the stopped machine. `redundancy_returns_after_a_deployment_on_moderately_slow_disks` fails without the second. Seed 5200057
also needs the [longer epochs](candidate-neither-catches-up-nor-aborts.md).

## Syncs of 200 ms

About half of the schedules of `redundancy_returns_after_a_deployment_on_very_slow_disks` still stalled. The race with the commits was only part of it.

| Change, cumulative | Failed seeds |
|---|---|
| A commit [waits](corrupt-twin-loses-its-checkpoint.md) for the second holder for up to 30 s | 5 of 16 |
| A node syncs the finished runs of all its workers concurrently | 1 of 40 |
| A candidate's commit waits for up to 5 s | 0 of 64 |

With 13 workers per node, one poll of the store was 26 syncs in a row, in which it answered no read. The last failure was a candidate that had committed on one node, just ahead of its twin's save, and then lost that node.

The simulator counts concurrent syncs as one. That holds for a disk with a long latency, and not for one that limits its operations, so the longer checkpoint interval stays. No real slow disk was measured.

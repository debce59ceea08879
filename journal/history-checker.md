# An independent history checker

A model that had written none of the product wrote `gyre-checker` from the promises and the API page alone.

## Problem

The simulator had passed thousands of seeds, but its oracle was written beside the services, and it has no real
socket, disk, clock or processor contention. Nobody had looked at what a client sees on separate machines.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to find a batch in a log of 300 million events | Its first event is a message with a unique topic | Looking only at the receipt's position cannot find a duplicate, or a refused batch that was saved |
| How to check results beside the standard load | `event_count` of every epoch, the recorder's own 128 accounts at every queried epoch by a 20-line search, and the whole reference at a few epochs | The reference at every epoch costs many seconds each at 150 million edges. The digests cover all state, so a corruption that persists shows at the next sample. |
| How to check that `latest` is linearizable | A register that only grows needs no search: compare each reply with the highest epoch seen before its request | A general linearizability search is exponential and adds nothing here |
| When to inject the next fault | As soon as three status replies in a row say `full` | A fixed interval either wastes time or leaves the fault model |
| Client | Plain HTTP | `gyre-client` retries and fails over, which would hide the very replies that the rules are about |

## Planted bugs on real processes

| Bug | Scenario | Result |
|---|---|---|
| `OldDiskVotes` | Three nodes; one restarts from an old image together with a node that was down | Caught: acknowledged batches missing, summaries changed, and other rules |
| `CompleteEarly` | The metadata followers die, then the leader dies and loses its disk | Caught: `LatestIsLinearizable`, 3 replies |
| `AcknowledgeBeforeSync` | Three separate machines lose power at once (run once by hand; a test on one machine cannot drop the page cache) | Caught: `CompleteEpochIsClosed`, `LatestIsLinearizable`, `SummaryIsStable` and three more. The correct build on the same machines passed. |
| `SkipReplay` | All nodes crash and restart | Caught only as a stall (`AcknowledgedCompletes`): nodes exit after the replay, so no wrong summary reached a client |

Wrong guesses:

- I expected `CompleteEarly` to show without a fault, as a stale `latest` right after an announcement, or after
  five crashes of all nodes. It showed in neither: the leader answers reads from the same early state, and its own
  log keeps the entry. The leader has to lose the entry.
- I expected `SkipReplay` to give a wrong summary. Twice it stopped the cluster instead, and the first time the
  checker had no log to check and so no verdict. The recorder now writes the stall into the history.
- Four busy loops did not make a one-core machine five times slower: freshness did not move. The kernel's
  `sched_autogroup_enabled` was 1, which probably made them share one half. Stopping the process for 16 ms of every 20 ms works.
- My first recovery time took the stalest batch *sent* before the next fault, which that next fault had delayed.
  It reported 37 s for a 16 s recovery. It now takes the stalest batch *completed* by then, and prints `-` if
  the recovery overlaps the next fault.
- The first rule for confined recovery raised two false alarms in run 1. It remembered that a node had once run a
  worker, so it called it a rollback when a failed node's worker later returned there. The nodes' logs show both
  workers being placed there by a failover seconds earlier. The rule now asks where the worker ran before the fault,
  and has a test for each direction. Another model reviewed that change and found it weaker in one case, a second
  restore of a worker that had just moved, and closed it (b68d08c). All three histories pass the final rule.

## Runs on 32 machines

32 one-core virtual machines (30 workers, 2 spares, TLS, default settings) whose traffic passes through tunnels on
the same core, and one 8-core machine for `gyre bench` (150 million edges, 112,500 events/s,
`--failover-timeout 1s`) and the recorder. Freshness is that of the recorder's batches. Without faults its p99 is
1.0 to 1.2 s on these machines, so "back under 1 s" has little margin. Most faults followed at once on
`redundancy: full`, before freshness had recovered. Only the isolated ones give a reliable recovery time. A few faults hit a
node that had no worker at the time. Each configuration ran once.

### Run 1, at c5c6c44

101 faults in 22 minutes, 8,616 epochs, 151 million acknowledged events, a full trending window from the sixth
minute. **No violation** in 225,820 acknowledged batches, 8,688 refused ones, 14,704 repeated receipts, 44,618
reads checked for linearizability, 27,956 account rows and 4 whole summaries. Healthy workers restored 0 bytes.

| Fault | Count | Longest gap, s | Back under 1 s when isolated, s |
|---|---|---|---|
| Kill, 4 of the metadata leader | 19 | 9.9 | 15.5 |
| Power loss | 14 | 6.1 | 17.1 |
| Destroyed and replaced | 1 | 3.7 | 11.8 |
| Wiped disk, 2 of the leader | 7 | 10.9 | |
| Old disk | 4 | 7.8 | |
| Pause of 3 to 6 s, 2 of the leader | 9 | 6.2 | 13.4 |
| Pause of 0.5 to 1.3 s | 15 | 5.7 | |
| Two-way partition | 3 | 4.3 | |
| One-way partition, 1 of the leader | 4 | 5.0 | 13.8 |
| One cut link | 3 | 7.3 | |
| Clock jump of 5 s to a day | 19 | 0.9 | |
| Five times slower | 1 | 0.7 | 20.4 |
| Busy loops, without effect | 1 | 0.4 | |
| Power loss of all 32 | 1 | 16.4 | 35.6 |

The run missed the timing targets: 17 of the 100 single faults had a gap over 5 s. Freshness p99 was 1.04 s during
checkpoints and 1.00 s outside (+4%). What the logs showed:

- The gap was mostly the restore: 3 to 4 s for 105 to 140 MB on a checkpoint holder that also ran its own worker,
  against 1.6 s on an idle spare. The holder then ran two workers on one core for 3 to 6 s.
- A node that paused for just over a second lost its worker although it was back before the restore had ended.
- Log replicas were copied in the middle of the catch-up.
- In the two gaps of about 10 s, the metadata leader had failed and the restore began 5 s or more after the placement.
- After a wiped node rejoins under a new id, its peers log hundreds of handshake warnings about the old id.

### Run 2, at 92b69fe: failing over straight to a spare

This build also kept smaller checkpoints, let a returning node take its worker back, and delayed the copying of log
replicas. It was ended after 38 faults, to make room for the final code. **No violation** in 90,286 acknowledged
batches, 4,556 epochs and 2 whole summaries. Three gaps were over 5 s: 6.3 and 6.0 s for wiped disks, and 5.7 s for
a destroyed machine.

### Run 3, at 0905cf6: restoring on the holder, which serves the checkpoint afterwards

Runs 2 and 3 start with the same 29 faults, so they compare the two policies, although other commits lie between
them too. Restoring on the holder won, and stays.

| Gap / back under 1 s, in seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Kill | 3.5 / 15.5 | 3.5 / 10.1 | 1.6 / 5.8 |
| Power loss of node 0 | 4.6 / 17.1 | 4.1 / 10.8 | 2.3 / 6.3 |
| One-way partition | 5.0 / 13.8 | 4.5 / 10.2 | 2.7 / 10.6 |
| Pause of the metadata leader | 3.9 / 13.4 | 3.3 / 14.9 | 3.6 / 10.7 |
| Five times slower | 0.7 / 20.4 | 0.5 / 20.9 | 0.4 / 15.3 |
| Longest gap in the 29 common faults | | 6.3 | 4.4 |
| Freshness p99 during / outside checkpoints | 1.04 / 1.00 | 1.03 / 1.12 | 1.21 / 1.22 |

Run 1 had a full trending window for most of these rows and the others had not, except for the slow machine, so its
checkpoints were larger. The medians during checkpoints were 17 to 30% higher than outside.

All of run 3: 100 faults in 14 minutes, each after `redundancy: full`, with 6,596 epochs and 97 million acknowledged
events. **No violation** in 145,405 acknowledged batches, 5,546 refused ones, 9,525 repeated receipts, 30,554 reads
checked for linearizability, 18,713 account rows and 2 whole summaries. Healthy workers restored 0 bytes.

| Fault | Count | Longest gap, s | Longest time back under 1 s, s |
|---|---|---|---|
| Kill, 3 of the metadata leader | 16 | 4.0 | 11.0 |
| Power loss | 11 | 6.7 | 10.0 |
| Destroyed and replaced | 1 | 0.5 | 6.2 |
| Wiped disk, 2 of the leader | 5 | 4.9 | Not measured |
| Old disk | 4 | 3.9 | 13.4 |
| Pause of 2 to 6 s, 3 of the leader | 11 | 3.9 | 13.8 |
| Pause of 0.6 to 1.3 s | 21 | 3.9 | 7.4 |
| Two-way partition | 2 | 4.4 | 11.5 |
| One-way partition | 3 | 3.6 | 15.2 |
| One cut link | 2 | 4.2 | 6.3 |
| Clock jump of 5 s to a day | 23 | 0.6 | 6.8 |
| Five times slower | 1 | 0.4 | 15.3 |

The last column omits the 49 faults whose recovery overlapped the next fault, and can include the end of the
previous fault's recovery. A gap counts for the fault after which it began, so the destroyed machine's
0.5 s may understate its effect.

Two of the 100 gaps miss the 5 s target, both after a power loss: 6.2 and 6.7 s. Each came while the previous
fault's worker was still moving to a spare. `redundancy` is `full` by then, but no checkpoint commits during a move,
so the recovery started from the same checkpoint as the previous one, after a restore of 3.0 and 4.3 s. Letting
checkpoints commit during a move, or reporting `full` only after it, is the next thing to try. One recovery, after a
one-way partition, took 15.2 s against the target of 15 s. Two nodes were marked `slow` without an injected slowdown.

## Directed faults on release 0.1.0

| Fault | What it reports on release 0.1.0 |
|---|---|
| Both holders of a checkpoint start 170 s late on a pruned cluster; needs `--include-ignored` | `AcknowledgedCompletes` |
| One bit of `cluster.seed` flips | `AcknowledgedCompletes`, `HealthyNodeKeepsRunning` |
| A wiped node returns with a former `max_age` and token | `PruningIsRequested`, `RevokedTokenIsRefused` |
| The only initial member of a grown cluster is wiped | `AcknowledgedIsSaved`, `LatestIsLinearizable` and others |
| One clock is 30 days behind, then ahead | `SealTimeIsTrue` |

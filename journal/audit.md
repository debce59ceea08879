# Independent audits of the promises

Two models that wrote none of the code checked it in turn, and a third [repeated the checks](#the-repetition-on-the-final-code) on the final code.
The second audit comes first here, because it has the whole list.

## What is promised

The checks are:

- **Checker:** `gyre-checker record --extended` with `gyre bench` as load, under [the faults below](#faults).
- **API:** a script of 1,102 checks against a three-node TLS cluster, written from the manual.
- **Probes:** the fault script asked for `/readyz` and the status during faults, and waited for `full` after each.

| Source | Promise | Check | Verdict |
|---|---|---|---|
| Promise 1 | Acknowledged input survives one failure at a time, and a power loss of all machines | Checker | Holds |
| Promise 2 | A complete epoch has all its input, and equals the reference | Checker: every `event_count`, 10 or 20 whole epochs per run. API: the worked example. | Holds |
| Promise 3 | Epochs are announced in order, without gaps, and never change | Checker | Holds |
| Promise 4 | Estimates carry their epoch and iteration | Checker | Holds |
| Promise 5 | Accepted input completes, and refused input is absent | Checker | Holds on the server. **Fixed** in the Rust client (5). |
| Promise 6 | Only a failed machine's workers restore | Checker | **Fixed** under heavy packet loss (8) |
| Events | Ids of 64 bits in both forms; ignored fields, BOM and CRLF; limits of topics and batches; a 400 names the line | API, on both sides of each limit | Holds |
| Producers | Atomic batches, their order, 64 repeatable receipts, three kinds of 409, cursors, `@N` | Checker. API, also after a restart and on new nodes. | Holds |
| Sealing | A seal separates the batches before and after it; `?epoch=N` is safe to retry; `seal_epoch` | Checker, API | Holds |
| Reads | `latest` never goes back; 503 or `allow_stale` without a quorum | Checker, whose clients reached both sides of each partition. API. | Holds |
| | Accounts, communities, topics, members, neighbors, seeds, pages and exports are exact | Checker | Holds |
| | Look-ups by time, and series; `sealed_at` never decreases | Checker, API | Holds |
| | `GET /v1/events` returns the saved events of sealed epochs | Reading the code; API | **Fixed** (2, 3, 7) |
| Subscriptions | They resume on any node; the id is the epoch; added rows equal queries | Checker, API | Holds |
| Errors | Documented codes, `Retry-After`, 408, 413, 431 | Checker, API | Holds |
| Status | It answers without a quorum; `/readyz` stays 200 in a stall | Probes, API | Holds |
| | `blocked_on` names the cause | Faults held for 30 s | **Fixed** (6) |
| History | The last 300 epochs answer at once, and older ones equally after a rebuild | Checker, API | Holds |
| | Pins survive pruning, restarts and new nodes; only pruned epochs get 410 | API | Holds |
| | Nothing is deleted before `max_age`; a clock jump is harmless | One node's clock a year ahead | **Fixed** (1) |
| Access | TLS; a token on every route of `/openapi.json`; three scopes; origins; revoking a token; private files | API | Holds |
| Fault tolerance | The cluster returns to `full` by itself, and completes epochs during a lasting partition of one node or link | Probes | Holds |
| Runbook | Restart, join after a lost disk, `remove` without a quorum, adding a spare, drain and remove | API, checker | Holds |
| | A rolling restart with `gyre drain` | Checker, API | **Fixed** (4) |
| Commands | `send` and `load` save a file once; an invalid file saves nothing; changed settings are refused; control characters are escaped; exit codes | API | Holds |
| Jobs, memory | A user job is exact; input is refused before memory runs out; the producer table | [The first audit](#the-first-audit) | Not repeated |
| Other pages | Kafka exactly once, archiving, the Python client, the dashboard, the error bound of rank, the limits on connections and downloads, all performance figures | Only the project's own tests and benchmarks | Not audited |

## What the checker had missed

- No account of the recorder was a seed or had a follower from outside, so the rank rule compared 0 with 0. Only the
  planted-bug suite added a seed. The recorder now changes seeds, and every queried rank is computed.
- A 500, or a 202 for a recent epoch, was no violation. Event ids were not read.
- It sent no seal, cursor, list, export or query of an old epoch.

None of the new rules found a violation. Findings 1, 2, 3, 5 and 7 came from reading the code, and 4, 6 and 8 from
the smallest cluster, longer faults and packet loss.

## Faults

All clusters used TLS. On one shared machine, with a load average of 40 to 210, each node had its own network namespace and
tmpfs. The 14 kinds of faults were a kill, a pause, a drain and restart, a kill of all nodes; a node cut off in either or both
directions, one broken link, a split into halves, 5% to 30% packet loss; and a full, wiped, old or corrupt disk. Each followed
the previous one as soon as `redundancy` was `full`. The graph had 200,000 edges and got 2,000 events/s.

On 13 one-core machines, three clusters with 0.3 to 2 million edges ran side by side. The faults were 5 power losses of one machine and 4 of
all, 7 partitions of which 5 were one-way, 3 full and 3 slow disks, 2 lossy links and a clock jump. The checker made 3.4 million checks there, on
131,578 acknowledged batches. The longest gap in completions after a fault of one machine was 5.1 s, with a full disk.

| Commit | Machines | Clusters (compute + storage nodes) | Faults | Checker's violations |
|---|---|---|---|---|
| b487a52 with the first fixes | 13 | 4 + 9; 5 mixed; 3 | 25 | 0 |
| b487a52 to 521b808 | 1 | 3; 4 with `max_age`; 5 mixed; 6 with hot standby; 4 + 4; 4 + 9 | 244 | 0 |
| 034b821 | 1 | The same without hot standby | 244 | 1 (finding 8) |
| 9688071 | 1 | The same, with the same seeds | 266 | 0 |

With `max_age`, the script copied the log before it was pruned, and removed the 410 replies and the failed final reread from the history.

## Findings

Each fix but the seventh has a regression test.

1. **One wrong clock deleted all history.** With `retention.max_age`, the coordinator subtracted the age from its own
   wall clock. A year ahead, it pruned up to the latest epoch within 6 s. It now takes the second highest clock of the
   metadata replicas. The latest `sealed_at` would not do as the second opinion, because on a small cluster one node writes
   it and coordinates. A monotonic clock would miss a machine that boots with the wrong time.
2. **A download of events ended with partial epochs.** With `to_epoch` beyond the sealed epochs, each partition ended at
   whichever epoch it had sealed when its last page was read. The range now ends at the last epoch that all have sealed.
3. **A deposed leader truncated a read of the log.** It answered from its own state, with 0 of the 2 batches of a sealed epoch and
   no error. A read beyond its seals now confirms the leadership first. Other reads cost nothing more.
4. **`gyre drain` never returned on three nodes,** the default, because the replicas have nowhere to go. Such a node is now
   `drained` once it has no worker, checkpoint or leadership.
5. **The Rust client reported `refused` after `outcome_unknown`,** if its retries ended with that reply. It handled only 429.
6. **A full disk looked like a missing log leader.** A worker with two unsaved checkpoints takes no input, so the status showed
   `waiting_for_input`. It now has an explanation.
7. A range of events that began at a pinned epoch included the pruned epochs after it. It now gets 410.
8. **Packet loss on one node got a healthy node marked `down`,** and its workers restored. Loss stalls one TCP connection at a
   time, which looks like one broken link, and the higher id lost the tie. The end with more recently broken links now loses it.
   That did not help if the lossy node led the metadata group: 4 of 32 faults on random nodes still hit a healthy one, all
   of them faults of the leader. There were three more causes.

   | Cause | Fix |
   |---|---|
   | The leader won every tie, whatever its history | The history counts first. The leader probes four other nodes while a probe fails, which builds that history, and its successor breaks a tie against it. |
   | It took 2 s without reports for a failure, with no witness | After a recent stall of another of its links, it waits 8 s |
   | The status showed such a node as `down` before any verdict | It needs a witness, refused connections or 8 s |

   Each fault was 30% loss for 11 s on the leader of five nodes, with a load average of 100 to 210. No other rule failed.

   | Version | Faults | Faults that got a healthy node marked `down` |
   |---|---|---|
   | Before | 53 | 17 |
   | The first two fixes | 60 | 0, but the status showed one as `down` 6 times |
   | All three | 61 | 0 |

   A node that another node also misses, or that refuses connections, is marked as soon as before. The verdict is still a
   heuristic: if only one link of the lossy node has stalled, nothing tells its ends apart. Resigning after every few late links was
   rejected without a trial, because some link is often late in a large cluster.

**Left as they are.**

- After a clock of partition 0's leader has been ahead, `sealed_at` stands still until real time catches up. The
  contract forbids lowering it, and the manual now names the consequences.
- The workers of a node with a full disk move only as stragglers, after a gap of 3 to 9 s. A second full disk within the first one's two
  minutes as `slow` stalls completion on a cluster of under 20 nodes. `redundancy` could stay `full` meanwhile. It is now `degraded`
  once a worker has waited 0.5 s for its checkpoints to be saved.
- A simulator seed had a different schedule if the process id was below 16,384. Node reports carry the real id as a varint, and a
  packet's length affects its delay. The simulator now passes a fixed id.

**Simulator seed 5016** failed at f66bf79 under such an id: the hot standby of worker 0 never caught up, and no checkpoint was committed.
When a neighbor's primary and copy swap roles, a copy stops listing the former primary as a source. That publisher keeps the
subscription, but the copy dropped its fragmented batches. After a failover back to it, the publisher counted them as sent and
repeated nothing. The subscriber now assembles fragments from any sender, and a unit test covers that.

The seed passes with the reported id fixed at 1,000. That alone proves little, because the fix changes the schedule before the swap.

## The repetition on the final code

| Commit | Machines | Clusters (compute + storage nodes) | Faults | Checker's violations |
|---|---|---|---|---|
| f66bf79 | 1 | 3; 4 with `max_age`; 5 mixed; 4 + 4; 4 + 9; each with two new seeds | 499 | 0 |
| fe66b6b | 13 | 4 + 9; 5 mixed; 3 | 14 | 0 |

The 1,102 API checks and the clock check passed twice at f66bf79. The longest local gap was 10.6 s, with a full disk.
[Performance](performance-0.1.0.md#on-13-machines) has the gaps on separate machines, where the checker made 1.17 million checks.
Time allowed only the first 14 of the earlier 25 faults there, which leaves out the clock jump and the reordered packets.

Reading the latest changes found two defects that cost time, and no wrong answer. Both fixes have a regression test.

9. **Workers that shared a core starved all other threads.** The watchdog judged each worker by its own CPU time. One that waited
   for the core looked idle, so two busy workers took turns at real-time priority. A node with more workers than cores now uses
   none (8e1f89d). With two workers on one core, through a load of 40 million edges and a restart, a normal thread waited for up to 949 ms
   before the fix and 16 ms after it, in one run each. No node was marked `down`.
10. **A move to a machine with much steal time stopped the running primary.** The steal-time planner ran later in the same step,
    took the new copy's node for a compute node, and made it the primary before it had any state. It now skips such a step (fed8809).

Reading found nothing in the pause after a hop, the query relay, the early restore of a standby, or the incremental compaction of lists.
No audited cluster is large enough to relay queries, and none had steal time injected.

**The archive's crash test had become weaker.** 884d25f replaced a wrong limit on the size of local segments with a wait for uploads, so
the test no longer checked that a killed node deletes its segments. It now also waits until the three replicas keep three segments
with events, and passed 3 of 3 runs. A first attempt kept the old limit and sent more input to close the last segment. It timed out in 3 of 5 runs:
segments were being deleted, but the new input kept about three on each replica.

**Left as they are.**

- Only the metadata leader remembers the last move for steal time. After a change of leader, two such moves came 85 s apart, not ten minutes.
- `gyre init` panics if its standard output is a closed pipe, after it has written the bundle.

## The first audit

Dedicated roles, warm standby, `seal_epoch`, distributed rebuilds, the memory guard, producer expiry, batched idle
seals, mirrored hubs and user jobs all arrived within two hours. They were checked together, on real processes on one
shared machine with a load average of 50 to 80.

| Promise | Check |
|---|---|
| Acknowledged input is saved once, refused input never; retries repeat the receipt | `gyre-checker` |
| Complete epochs are exact, ordered and permanent; `latest` never goes back; estimates are labeled | `gyre-checker`, with the reference at 20 epochs per run |
| Healthy workers restore nothing | `gyre-checker` |
| The cluster returns to `full` by itself | Awaited after every fault, for at most 75 s |
| An old epoch answers as it did when it was recent; only pruned, unpinned epochs get 410 | Live answers were saved every 2 s and requested again, through faults, prunes, snapshots and an unpin |
| A `seal_epoch` batch lands in its epoch, once | Four producers with epochs in flight, concurrent duplicates and timeouts down to 10 ms; every `event_count`, and the reference at three epochs |
| A hub survives a restore | An account with 12,000 followees in each checker run. With `seal_epoch`, its degree crossed 8,192 every 150 epochs. |
| A user job is exact, also when replayed | `shortest-paths` against a breadth-first search, 72 whole results |
| A full producer table refuses new names and keeps the old | 20,100 names on one partition; 500 receipts and cursors read back after the faults |
| Idle seals keep order and times | One batch every 6 to 8 s; `sealed_at`, `?at=` and `gyre verify` |
| Input is refused before memory runs out | A flood of follows under a limit of 381 MiB |

The faults were a kill with a late or an immediate restart, a pause of 1 to 7 s, a kill during a drain, a wiped disk,
a disk image that was about 7 s old, and a kill of all nodes. Each followed the previous one as soon as `redundancy`
was `full`. The checker needs the whole log, so it covers the first three quarters of its runs, and pruning the rest.

| Commit | Client | Clusters (compute + storage nodes) | Faults | Violations |
|---|---|---|---|---|
| 02e8083 | Checker, 300,000 edges, 3,000 events/s | 5 mixed; 6 + 4; 4 + 10; 6 + 4 with hot standby; 4 + 10 with 8 million edges | 174 | 0 |
| 02e8083 | `seal_epoch` | 4 mixed; 6 + 4; 4 + 10 with a checkpoint every 300 ms | 88 | 0 |
| 02e8083 | User job; producers and idle seals | 4 + 4 | 48 | 0 |
| f6cb272 | Checker | 5 mixed; 6 + 4; 8 + 4; 4 + 10 | 153 | 0 |
| f6cb272 | `seal_epoch` | 6 + 4 | 29 | 0 |

The checker made 1.49 million checks on 70,620 acknowledged batches. The longest gap in completions was 6.9 s.

Not covered: power loss, network partitions, TLS, Kafka, archiving, and the expiry of a producer, which takes an hour.

### The fault: a restart defeated the memory guard

Three nodes had refused input for 30 s at 681,000 follows, and epochs kept completing. After one restart of all nodes
they accepted 249,000 more within three seconds, reached the pause level, and stalled until an operator would add
memory. Even an unfollow was refused.

The controller derived the refusal and the pending-input budget from resident memory, and a worker that is still
restoring has almost none. The job's own refusal had the same gap, because a restoring worker reports none. Now all three
only tighten while any worker is down or behind.

| Follows accepted, one run each | Before the restart | After one | After five | Completion |
|---|---|---|---|---|
| 02e8083 | 681,000 | 930,000 | 1,323,000 | Stalled from the first restart on |
| With the fix | 678,000 | 714,000 | 759,000 | Continued, and `gyre verify` passed |

The remaining increase is real room: restored state was about 35 MiB smaller than state that grew in place.

**Still open.** On 4 + 4 nodes that were filled to the refusal level, the seventh fault moved a worker to a storage node.
That node reached 357 MiB where the other three used about 285, and paused, with the reason in `blocked_on`. The manual
names this case, a failover onto a node without room. The guard does not count what a backup node holds besides the
worker. The guess that the standby's free pages make the difference is untested.

### Wrong guesses

- A resent `seal_epoch` batch waits twice at its leader, so I expected one copy to be refused while the other is saved.
  The router takes only the answer to the latest attempt, and that copy expires last.
- One run ended because a paused node died of SIGHUP, in the second in which the launching shell exited. No code in Gyre
  sends that signal. The same seed passed in a session of its own.

### Review of a test change

8a16475 replaced `run_actions(1)` with `run_single_step()` in `provisional_results_converge_by_iteration`. The test is at
least as strict. Its input, seed and assertions are unchanged, and it now observes the state after every step, where
one action could run many. It loses the bursts of one worker, which the other property tests keep. It passes with
each of the seeds 1 to 200, so it does not depend on a lucky schedule.

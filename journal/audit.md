# An independent check of the promises under faults

Dedicated roles, warm standby, `seal_epoch`, distributed rebuilds, the memory guard, producer expiry, batched idle
seals, mirrored hubs and user jobs all arrived within two hours. A model that wrote none of that code checked them
together, on real processes on one shared machine with a load average of 50 to 80.

## What is promised, and what checked it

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

## The fault: a restart defeated the memory guard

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

## Wrong guesses

- A resent `seal_epoch` batch waits twice at its leader, so I expected one copy to be refused while the other is saved.
  The router takes only the answer to the latest attempt, and that copy expires last.
- One run ended because a paused node died of SIGHUP, in the second in which the launching shell exited. No code in Gyre
  sends that signal. The same seed passed in a session of its own.

## Review of a test change

8a16475 replaced `run_actions(1)` with `run_single_step()` in `provisional_results_converge_by_iteration`. The test is at
least as strict. Its input, seed and assertions are unchanged, and it now observes the state after every step, where
one action could run many. It loses the bursts of one worker, which the other property tests keep. It passes with
each of the seeds 1 to 200, so it does not depend on a lucky schedule.

# The whole-cluster simulator

## Problem

The promises have to hold under faults that a real cluster produces a few times an hour, and the
services were written at the same time by different authors, each against their own mocks. The bugs
to expect were between services and in rare orders of events, and those cannot be debugged unless
they can be replayed.

## Design

| Decision | Alternative (not built) | Reason |
|---|---|---|
| Services are sans-I/O, and a small seeded scheduler drives them | `turmoil` or `madsim` under async code | No patched runtime is needed for determinism. The cost is that threads and TCP are not simulated |
| Clients and the operator are async functions on a local executor | State machines | A fault reads as a script: stop, wait for progress, restart |
| An iteration executes at once, and its outputs leave after its simulated duration | Zero-time steps | A crash can then fall between an fsync and its acknowledgement |
| Each reading of the clock advances it | A frozen clock | The worker measures its own busy time; a slow machine must be visible to it |
| The two ends of a connection learn of its end separately, up to 7 s apart | Dropping single messages | It is what TCP does, and the protocols rely on "lost only with a notice" |
| Every message between nodes is encoded and decoded | Moving values | It tests the wire encoding of every message that occurs |

## Catching the planted bugs

| Bug | With random faults and client-visible checks only | What was added |
|---|---|---|
| Skipped replay | Caught by the third seed | |
| Acknowledging before fsync | Not tried | A sample of receipts is looked up in the synced part of the disks; caught within 2.5 s of virtual time, with no fault |
| Early completion | **Not caught** in a run of 280 s. A new leader commits the same summary again, so the window is tiny | The same lookup for summaries; caught within 7 s of virtual time |
| An old disk votes | Caught by the second seed, then **not caught** in a run of several minutes after the fault mix changed | A scripted fault that builds the stale quorum: one replica lags, one is rolled back, the third is cut off |

The first catch of the old disk was luck. Random overlap rarely builds a state that needs three
specific faults on three specific machines.

## What it found

The first 600 seeds had no wrong answer, and neither has any later one. All findings are stalls.

| Finding | Frequency | Cause |
|---|---|---|
| Completions stop while one link is cut | 1 in 600 seeds | A node that was declared down kept leading a partition, because its only hand-over target was across the cut |
| A drain never ends | 1 in 600 | The only other candidate for a replica was marked slow |
| A founder never joins its groups | About half of all seeds, for 14 minutes on main | A regression: a peer's first, blank answer was kept, so the third founder counted a blank quorum. The fixed seeds had not been run before it landed |
| The metadata group never recovers, even after `gyre remove` | 7 in about 400 overlapping seeds | A restarted replica applied removals only from a confirmed view, which needs a quorum, and ignored the override because it does not probe removed nodes |

## Mistakes in the checks

- A failure soon after a corrupt disk lost both copies of a checkpoint. Undetected corruption is a
  failure that has not been healed, so the sequential profile now waits for two scrub intervals.
- With large batches, 14 of 401 seeds reported divergent batches. The check compared fragments, and
  where a batch is split depends on what is sent with it. It now compares whole batches.
- A removed node exits by design, and that was reported as a crash.
- When a replica restarts before it has learned of a removal, the documented remedy is to repeat the
  removal, and the simulated operator did not. Adding that did not end the stalls, which exposed the
  last finding above. The repetition has since been reverted.

## Independent check of those four changes

A model that had written neither the changes nor the services checked each one.

| Change | Was the old check wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| Waiting for a scrub | Yes. Silent corruption and the loss of the other copy are two failures at once, and two copies cannot survive that | No. Corruption existed only in the sequential profile, so no other fault ever met an unrepaired disk | The wait stays. Corruption is also a fault of the overlapping profile, where answers and liveness are checked but confinement is not |
| Comparing whole batches | Yes. `split_into_messages` cuts a batch wherever the message is full | Almost. Overlapping fragments were accepted, and a gap was noticed only if the batch was sent again | Each fragment must start where the previous one ended, and the hop is part of the hash |
| A removed node may exit | Yes. The exit is documented | No. It reused the flag for disk faults, which excuses every error | Only the removal error is accepted, and only from a node whose removal was requested |
| Repeating `gyre remove` | **No.** The command had succeeded, and the stall was a bug in the system | No. It could hide that bug's return | Reverted. With the restarted replica fixed, no repetition is needed |

With these checks, `--profile overlapping --seed 50000 --count 250` had 5,569 faults and no violation.
The stall had appeared in 7 of about 400 such seeds.

One limit remains. `redundancy` is `full` while corruption is undetected, and the default scrub interval
is 10 minutes, against 2 or 5 s in the simulator. A failure of the other holder in that time makes every
worker replay the input log.

The same check covered a change to an end-to-end test.
`node_without_a_quorum_refuses_latest_but_stays_ready` got 404 instead of 503 once, and now waits until
`SIGSTOP` has stopped every thread of both peers. Its assertions are unchanged, and the old test was wrong.
A 404 needs a read that a quorum confirms after the request has arrived, with no lease, so a peer was still
running. The answer was also true, because nobody had sealed that epoch.

Two more changed tests were checked:

| Change | Verdict |
|---|---|
| The recovery tests no longer poll a stopped service | Correct. Neither the node nor the simulator does, and no assertion changed |
| `gyre-checker` judges a restore by where the worker ran before the fault | The old rule missed a worker's departure. The new one accepted a second restore of a worker that had just moved, which is now a violation again |

## A slow disk that outlasted its fault

Fresh seeds then passed 500 of 500 at 180c2ec and 399 of 400 at 27fa5fe. In seed 7200388 a node stayed
`down` after all faults had ended. An iteration's duration is fixed when it starts, and one with three
fsyncs had drawn a rare long delay on a disk 300 times slower: 250 s, beginning 2 s before the fault was
undone. The node really was unresponsive, so `down` was right and the fault injection was wrong. Undoing
the fault now ends the iterations in progress within 30 s. No check or timeout changed. The seed now passes, but
it takes another course after an earlier slow disk, so that is no replay. The diagnosis rests on the
iteration's logged duration.

## Coverage

The first workload had batches of ten events and runs of about 200 epochs. It never filled a log page
or a flow control window, and recent history never expired. With batches of up to 3 MiB, 20 ms
epochs, pruning and idle periods, 144 seeds executed 94.7% of the 10,734 lines of `gyre-log` and
`gyre-cluster` outside the runtime and the transport. Half of the missed lines are in the code for
credentials, configuration and the data directory, which the simulator does not use.

## Gaps in completions

From `--seed 3000 --count 1500 --gaps`: 16,663 faults and no violation. These are virtual times
with tiny state and epochs of 100 to 400 ms, so they show detection and protocol delays, not the time
to restore.

| Single fault | Count | p50 | p90 | Maximum |
|---|---|---|---|---|
| Crash | 157 | 0.4 s | 0.6 s | 0.9 s |
| Power loss | 73 | 1.1 s | 1.5 s | 2.0 s |
| Pause | 135 | 1.2 s | 1.5 s | 2.2 s |
| Two-way partition | 80 | 1.1 s | 1.6 s | 2.7 s |
| One cut link | 81 | 0.4 s | 2.6 s | 2.9 s |
| Empty disk | 163 | 1.1 s | 1.6 s | 2.5 s |
| Drain and join | 115 | 0.3 s | 0.5 s | 0.5 s |

Before the hand-over was fixed, a cut link had a p90 of 5.8 s when it did not stall.

A seed costs about 1.2 s of CPU on average, and a 25-node seed up to 36 s on a loaded machine. The
profile is flat: allocation and the dataflow's progress tracking lead with a few percent each.

## Model checking

The progress model runs the real `Worker`, which cannot be cloned, so a state is its history of
actions and is identified by what each worker has received. That keeps the space small (656 to 9,942
states per configuration), and it avoids checking a transcription instead of the code. The price is
that two histories with the same deliveries are merged, which assumes what the model checks on every
transition: that a worker's output does not depend on their order.

The restart model puts the real `Rejoin` into an abstract Raft group. With an explicit disk image in
the state it did not finish in 100 s. Rolling back to any prefix of the current log, with no vote,
takes 1,461,066 states and 34 s of CPU. That leaves out an old disk with entries that have since been
overwritten, which the simulator's old-disk fault can produce. Neither model found a bug. Waiting for
only one other member fails in eight steps: a leader is rolled back, asks the member that never heard
of its term, and is elected in that term again.

## Seeds after the speed work

The check of confined recovery has none of its three former exceptions. The cells are the numbers of new seeds. Row n starts at the column's seed plus 10,000 n.

| Options | `3e177327`, from 120000000 | `7ba0ecc3`, from 121000000 | `5f307fed`, from 122000000 |
|---|---|---|---|
| None | 600 | 120 | 90 |
| `--deploy` | 300, **one failed** | 60 | 45 |
| `--zones` | 250 | 50 | 37 |
| `--limits` | 250 | 50 | 37 |
| `--views` | 150 | 30 | 22 |
| `--investigate` | 150 | 30 | 22 |
| The last three together | 150 | 30 | 22 |
| All five | 150 | Not finished | 22 |

No seed lost data, answered wrongly or restored a healthy worker.

In `--deploy --seed 120020164`, a deployment exceeded the 90 s for liveness. That [is fixed](bugs/tiny-window-serializes-catch-up.md).

Seed 104550168, the unexplained loss of history in 0.4.0, was a real bug and [is fixed](bugs/clock-jumps.md).

## Seeds before release 0.5.0

None of 765 new seeds failed. Row n, counted from 0, starts at 130000000 plus 10,000 n, and the second column continues the first. Each seed ran in a process of its own, on a development build.

| Options | `b28b7af9` | `364b9d37` |
|---|---|---|
| None | 85 | 69 |
| `--deploy` | 85 | 68 |
| `--zones` | 43 | 34 |
| `--limits` | 42 | 35 |
| `--views` | 42 | 34 |
| `--investigate` | 42 | 34 |
| The last three together | 42 | 34 |
| All five | 42 | 34 |

The later changes to snapshots and erasures, `27fb20f2` and `c84be6db`, are in neither column.

On `23ae92c1`, 609 further seeds from 131000000 ran with each single option and with none. [One failed](bugs/zone-fails-during-metadata-move.md), without a loss.

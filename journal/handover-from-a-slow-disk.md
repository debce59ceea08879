# The handover from a leader with a slow disk

`slow_disk_of_a_log_leader_delays_announcements_only_until_the_handover` gives a log leader with syncs of 450 ms three seconds to hand over. Its seed 3 took 3.5 s, and had been left out.
On `259b4a04` that seed passed, but only because its schedule had changed: seeds 40, 42 and 48 of the first 60 failed in the same way.

## Where the time goes

The Log thread reads no message during a sync, so each step costs a whole one.

| Step | Syncs |
|---|---|
| The disk counts as slow | 2 or 3 |
| The controller's decision arrives during the next sync | 1 |
| The leader sends its last entries, syncs them, and only then reads the successor's acknowledgement and tells it to campaign | 1 |

## Options

The times are from the slowdown until the successor leads, in the simulator, with two handovers per seed.

| Change | Median | Longest | Seeds that fail |
|---|---|---|---|
| None | 2.25 s | 3.44 s | 3 of 60 |
| Report a change of the disk's speed in the poll that measures it | 2.26 s | 3.23 s | 3 of 120 |
| **Postpone the leader's sync until the successor has acknowledged, for at most one tick** | 1.76 s | 3.32 s | 2 of 120 |

The first guess was wrong. A report does not wait for another sync, because a poll with output postpones its sync.

The chosen change is safe because a leader's own sync only adds its vote to a quorum, and the successor has synced those entries. It can delay the node's other groups by one tick per handover, if the successor is silent.
`handover_does_not_wait_for_a_sync_of_the_leader` and `handover_to_a_silent_node_postpones_syncs_for_one_tick` cover both. The simulator's test gained seeds 3 and 40.

## What remains

In seeds 62 and 75, a follower happens to have one sync of over 40 ms. The controller then waits two seconds for that disk to count as fast again, on purpose: disks that slow down together must move nothing.

With the discarded change, seed 18 marked a healthy worker's node `slow` three seconds after the handover. That was not diagnosed, and none of the other 299 runs showed it.

Later commits changed those schedules. At `d602c014`, only seed 148 of the first 160 fails, with a gap of 413 ms. It is now an expected failure; I did not confirm that its cause is the same.

## One slow sync of a follower

A later schedule moved that case to seed 11: a follower had one sync of 66 ms, and the handover took 3.5 s. A single slow sync now counts only until four fast ones have followed it, and seed 11 passes.
Disks that slow down together have no such fast syncs, and a second slow one within two seconds restores the full wait. Seeds 100 to 340 pass with and without the change, so the remaining rate is unknown.

## The strict limit again

After the speed work (`3e177327`), seeds 0 to 209 had 420 handovers, and none was late. In 52 of those seeds an outlier sync extended the test's three seconds. All 52 also pass without
that extension, so it is deleted, and the test runs seeds 0 to 5 besides its two former regressions.

Seed 175 still has a gap of 401 ms, but seven seconds after its handover, which took 2.15 s. The expected failure searched for any such gap, so it would have passed for that reason alone, and is deleted.

The wait for a follower with two slow syncs remains, on purpose. A learner that always lags [now replaces a failed voter](bugs/new-replica-never-catches-up.md#a-constant-lag).

## The gap of seed 175

**Wrong guess:** one of the simulator's 40-fold delays. A trace at `3e177327` shows no step of over 60 ms on any healthy node.

The gap is an idle cluster's run of seals: epochs 207 to 210 are empty, and are sealed together after 400 ms. The last batch was in epoch 194. It had entered through the slow node, whose Log thread then took 1.1 s to pass its receipt on.
The timer becomes idle 50 epochs after the last batch that it knows of, which was in epoch 157. The new leader of partition 1 reports a batch only 38 epochs after that, so it would have reported the one of epoch 195.

No input waited during the gap, so nothing was changed.

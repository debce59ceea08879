# Slow disks on every node

Eight end-to-end tests failed once on a shared machine with a load average of up to 250 and a slow disk, and passed
when repeated. To reproduce that, a preloaded library delayed each fsync by a random 0.5 to 1.5 times a mean, with the
data in tmpfs. All numbers are single runs at a load average of 25 to 110.

## Faults of the product

| Fault | Evidence | Change |
|---|---|---|
| Checkpoint transfers never finished | At 500 ms, the committed checkpoint stayed at epoch 30 for 70 s. A store sends its messages after the syncs of a poll, so every reply missed the 2 s timeout. | The timeout doubles after each interruption, up to 32 s. Commits then advanced, slowly. |
| Each replica in turn handed the metadata group over, every two minutes | At 150 ms, two handovers in 5 s. Each pauses announcements and resets the controller's timers. | The successor is told the latency, and hands over only at twice that, until its commits have been fast. |
| The status was `unknown` during every handover | A node without a path to the leader answered at once. | It waits for up to two failure timeouts, less the time for which it has had no path. |
| A restore started again | A merge removed a run between the store's reply and the worker's open. | The session pins the runs that it was given. |

Comparing the replicas' sync times would avoid the first handover too, but not those that a slow network or a common
overload causes. An election that no handover caused still permits one more handover.

## One slow log leader

On 400 machines, one log leader's disk was limited to 20 operations a second for 30 s. It kept leading, acknowledgements took up to 1.3 s and
freshness was 1.5 to 3.3 s. The straggler signs come from workers, which a storage node lacks, and the reports had no sync times.

Each node now reports its disk as fast, degraded or slow, and the controller names another preferred leader if one replica is
slow and the others are fast. Marking the node `slow` instead would also move its workers, for at least two minutes. The commit
latency, which the metadata group uses, cannot tell the leader's disk from its followers'. Disks that slow down together are
all degraded before one is slow, so nothing moves.

Simulated with 32 nodes, six seeds and two faults each; syncs vary from 0.3 to 1.7 times the mean. The gaps are the longest between
announcements, from 3 s after the fault began. Slow then meant 200 ms, and fast 100 ms.

| Mean sync | `failure_timeout` | Gap before | Gap after | New preferred leader after |
|---|---|---|---|---|
| 450 ms | 3 s | 714 to 1,206 ms | 122 to 164 ms | 1.2 to 2.2 s |
| 450 ms | 1 s | 120 to 172 ms | 118 to 168 ms | 1.3 to 2.7 s |
| 300 ms | 1 s | 123 to 362 ms | 117 to 159 ms | 1.1 to 2.7 s; over 3 s in 3 of 12 |
| 200 ms | 1 s | 334 to 800 ms | 140 to 567 ms | 1.1 to 2.6 s; over 3 s in 7 of 12 |

The first version of the test passed without the change, presumably because syncs beyond the 400 ms election timeout already
cause an election. The test therefore triples the timeout.

## Faults of the tests

The export test required 900 epochs within 60 s. The recovery test required that one status request reach the leader.
The backup test compared the `sealed_at` of an epoch that the backup held as incomplete.

## What remains

The interval now [grows with the sync time](bugs/bad-disk.md). This section describes the state before that.

Checkpoints are requested at a fixed interval, and each costs two syncs per worker and holder on the node's one store
thread. A copy or a candidate must save them faster than they are requested, so it needs spare capacity there.

| Mean fsync | `checkpoint_interval` | Rolling drain of three nodes | Changes of layout | Deployment from a snapshot |
|---|---|---|---|---|
| 100 ms | 3 s | Passes | Passes | Passes |
| 250 ms | 3 s | Times out | A query after the takeover gets 503 | Times out |
| 250 ms | 12 s | Passes | Passes | Passes |

Two remedies were considered and not built. Requesting several runs at once helps only runs as small as those of the tests.
Lengthening the interval while commits lag settles at the rate of the slowest holder, which leaves a new copy no spare capacity either.
Skipping the checkpoints before the committed one during a replay, or syncing on another thread, looks more promising.

### On real machines

**Wrong guess:** that 20 operations a second meant 450 ms per sync. On that file system it should be 100 to 150 ms, and on 40 machines the first
thresholds never fired. They are now 80 and 40 ms. One run each, at 45,000 events/s:

| Thresholds | Graph | Node avoided after | The median second's p99, in each 5 s of the fault | Longest gap after the first 5 s |
|---|---|---|---|---|
| 200 and 100 ms | Started empty | Never | 844 to 1,360 ms | 507 ms |
| 80 and 40 ms | 60 million edges | About 1 s | 684 to 1,036 ms, against 190 ms before | 121 ms |

The gaps are gone, but about 1% of the acknowledgements in that run still took 400 ms or more. I suspect the batches that clients send to the slow node, whose
log thread is also syncing as a follower. That was not isolated.

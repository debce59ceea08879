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

## Faults of the tests

The export test required 900 epochs within 60 s. The recovery test required that one status request reach the leader.
The backup test compared the `sealed_at` of an epoch that the backup held as incomplete.

## What remains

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

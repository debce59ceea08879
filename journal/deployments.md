# Deployments

## The problem

In release 0.1.0, another worker count or setting needed a new, empty cluster. Narrow worker groups make that worse,
because a fixed group runs out of memory as the graph grows. The new layout must run beside the old one, and everything
below the view assumed that there is one: addresses, stores, reports and every planner.

## Partitions

Producers hash to partitions, so their count stays. Two operators took the sender for the partition: `graph.decode`, and
users' `upsert`, which orders by sender.

| Option | Verdict |
|---|---|
| Carry the partition in every record | Costs bytes per event, and cannot fix a user's own operators |
| **Give each worker an ascending range of partitions** | Chosen. The order by sender then is the order of the log, for every operator. |

A worker without a partition follows the seals of its predecessor's and drops the batches, which repeats that read. Starting
its epoch at a neighbor's first batch would save it, but adds a hop to every epoch. Neither alternative was built.

## Two deployments in one view

| Option | Verdict |
|---|---|
| Stop, then recompute in the new layout | The gap is a whole cold load |
| Move state between layouts by key | Handles encode the worker count, and it cannot change settings |
| A list of deployments in the view, known to every service and planner | Changes nearly every line that reads `view.workers` |
| **Projections** | Chosen |

A worker's address is (generation, index). The view keeps the other deployment's generation, placements and checkpoint in one
field, and a projection swaps them with its own. Workers and stores run on a projection. The controller runs its ordinary
placement and checkpoint planners on one, so a candidate has failover, copies and checkpoints without code of its own.
The takeover is the same swap, committed.

## The takeover

With the same job, both deployments compute the same summaries, so either may complete an epoch and there is no gap to manage.
With another job, three rules make the boundary exact:

- The leader takes the first epoch that it has not proposed, and from then on proposes only offers of the new version.
- The candidate's worker 0 keeps each output until it is compared, and offers the rest when it becomes active.
- A node adopts a summary only after the views before it. It used to publish completions first, and to accept summaries
  after a lost update. Either would have let former workers answer a new epoch.

A difference that first appears after the takeover is no longer an abort: it stops a node that sees both summaries, like any
nondeterminism.

The former workers stay for a while. Without them, `latest` would need a rebuild until the next epoch is complete.

## Memory

Reports reach the controller too late to stop a load before its node refuses input. So a candidate on a shared node pauses
itself at 90% of that threshold, and the controller aborts it there. That alone failed its test: four new workers
overshot from 184 to 209 of 256 MiB, and input was refused in the same view. So a shared node now starts no refusal until 3 s
after the second deployment has left.

## Users' snapshots

Checkpoints cannot serve, because they depend on the layout and the parameters. A job declares instead which events
assign or remove a key, and its window. That reuses the built-in job's folding, parts and verification. The classifier
is a function pointer, so it cannot capture a parameter, and a snapshot stays valid for every job version.

## What the tests found

- The status still expected the first deployment's copies, so redundancy never became full after `--copies 1` (simulator).
- A replica of a user's job covered 300 further epochs, beyond the end of its job version (the test of a job that panics).
- A bound of 4 epochs on the candidate's lag was never met with epochs of 20 ms, so it is also 400 ms (simulator).
- On 150 simulated nodes, completions paused for 370 ms after a takeover, when the old and the new worker 0 changed their parents
  in the tree. With each attached to the leader throughout, the gap is 163 ms.

## Measurements

One run on one busy 32-core machine (load average 82), in a development build: 4 million edges, 3,000 events a second,
a window of 100 epochs, and `gyre deploy --group base=5` from 4 nodes onto 5 spares.

| Measure | Value |
|---|---|
| Request to takeover | 36.5 s, of which 12 s for the snapshot |
| Longest gap in completions | 226 ms |
| Freshness p99 per reporting interval | 163 to 268 ms before, 213 to 270 ms during |
| Refused events, failed queries | 0 of 330,000, 0 of 2,200 |

In the simulator, the longest gap across six takeovers is 127 ms of virtual time, with epochs of 100 ms. Seeds 0 to 199
pass with `--deploy`, under 2,151 faults.

## Not built

- **Another binary** came later, as [upgrades](upgrades.md).
- **Rebuilds** became [deployments](rebuilds-as-deployments.md) later too.
- **A faster catch-up** came with [passes](catching-up-in-passes.md).

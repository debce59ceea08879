# One lifecycle for rebuilds, deployments and recomputations

## Problem

All three run a version of the job from a snapshot, and compare summaries. Two worker drivers each derived the resumed epoch, resumed the job and compared outputs, and the view and the
server had two more copies of the first rule. The pruner was a Tokio task in a crate that the simulator does not link, and simulated nodes measured no memory.

## `ReplayPlan`

| Option | Outcome |
|---|---|
| Store a plan with each deployment | Rejected for now. The window is a property of the executable, and an accepted build can change it. A recomputation's start follows the retention. |
| Derive it from the view and the job's window | Chosen. No stored format changes. |

`plan_replay` and `plan_rebuild` produce it, and `gyre-execution/src/replay.rs` carries it out for both drivers. `Coalescer` and the window filter became one `InputRewriter`, which an instance gets
when it starts. One seed that was compared before and after gave the same report, to the millisecond. The first use of the single rule was the [switch of the rank scale](proportional-scale.md#switching).

## The pruner

| Option | Outcome |
|---|---|
| A planner inside the controller | Rejected. It needs the job's executable and pages of the log, and the controller sees only reports. |
| The asynchronous code, generic over a trait for I/O | Rejected. It is shorter, but would be the only protocol logic that is not a state machine. |
| A state machine beside the controller, which returns one action at a time | Chosen. The server and the simulator each have a driver of about 60 lines. |

The decision is evaluated again after each reply, and stops at the first fact that it lacks. So it still reads from top to bottom, and only the waits are stages.

The real pruner runs only with `--limits`. The other seeds keep the simulator's own snapshot writer: removing its random draws would change every schedule, and it sends commands that a pruner would not.
Two small tasks remain in the server: the deletion of summaries, and the estimate of the next snapshot.

## The memory model

Counting real allocations per node would not be deterministic, and messages are freed by another node than the one that allocated them. So a node's usage is its share of each generation's state, and a
fault raises it. That reaches admission, the failover reserve, and the budgets of rebuilds and candidates. It does not reach the pause at 93%, which the allocator triggers.

Its first test found a bug. If no node had a budget and all ran workers, a rebuild got no hosts. It then failed with "no node that is up runs that binary", which counts as transient, so the pruner retried
every few seconds and reported `running` forever. It now fails for lack of memory, and says so.

## What remains

Neither part is started.

**One driver.** `RebuildWorker` and `WorkerService` still differ in input, failure and queries.

1. Make `RebuildInput` a third `InputRewriter`. It needs a feed without partitions, and a last epoch.
2. Replace `Instance::is_rebuild` by a `Durability` that holds the store client, the digests and the batch retention, and that a rebuild lacks.
3. Give the service a role with two methods: what a failure does (restore, or report and stop), and what it reports. `PartWriter`, the pacer and the memory budget belong to the rebuild's role.
4. Let `Recomputation` gate a rebuild's input too. With `first_offered_epoch` at its maximum, it already offers nothing.

**One map.** `BTreeMap<DeploymentId, Deployment>` is keyed by the generation, and an entry has a role, placements, a checkpoint and a start.

1. Pass `&Deployment` to the planners and workers in place of a projected view. This touches about 50 files but no format, and deletes `project_other` and `is_projection`.
2. Move the inline fields, `rollout.other` and the rebuilds' attempts into the map. `ViewDelta` needs a delta per entry, or each checkpoint would send all placements.
3. The first deployment is `None` today, and its layout is in `ClusterConfig`. The conversion of released views therefore needs that configuration.

# Checking worker groups

## Problem

A job is written and tested on one group, and deployed on several. Anything that only a split layout checks or changes
would first appear on a large cluster. A review of the first version of links found these differences:

| On one group | On several | Now |
|---|---|---|
| A link may depend on a later link | Every worker panics at its start | Rejected in every layout |
| `Route::nested` and `Route::first` accept any record | A panic outside an operator stops the node | The job fails in every layout, and the node stays up |
| `BoundedLoop::enter` passes each record once | Once per group | Only at iteration 0 |
| `notify_at`, an unbounded feedback, or a record without a trigger works in a bounded loop | No group receives the records | The job fails in every layout |
| Records may bypass the bounded loop, or be aggregated after it | They are duplicated, or aggregated in parts | That layout is refused |
| A region's first link may be `Route::first` | Nothing starts the epoch on its other workers | That layout is refused |

## Options

- **Build a second graph on a split layout to check it.** That calls the job's `build` twice for every worker.
- **Keep a vertex for a link within a group (chosen).** The same check then runs in every layout, and the vertex can
  verify the route. It costs one stateless run per link and timestamp with records; this was not measured.
- **Let only the first group run what is outside a bounded loop.** Rank needs its edges on every group, so a region
  would need two kinds of stream. Refusing the layout is simpler, and the job still runs on one group of that region.

## What the tests found

The generated dataflows in `tests/schedules/groups.rs` passed 1,000 cases without a deadlock or a differing batch. In
two thirds of them, some workers get only the link batch at `get_link_position`. The model check requires progress under
the same restriction; its runs with links have 778 to 1,247 states.

The one deadlock that they reported was a fault of the harness: a step that only starts to wait for a link returns
`false`, but changes the position. A driver must read the position after that step, as the real one does.

| Planted fault | Found by |
|---|---|
| `get_link_position` ignores the batches of later links | The first generated case |
| A worker waits for a link while its group awaits it | The first generated case |
| A round ignores its limit of link bytes | No generated case, since results stay right. It now has its own test. |

The review also found that a worker never released the link inboxes of retired epochs.

The simulator found wrong ranks, in 2 of 500 runs. Both had a single group, and reported `rank.sum` as nondeterministic.
After a restore, the array of ranks ended at the last nonzero one, so later blocks were never rewritten while the history
that corrects them expired. A second restore read the stale blocks. The first guess, that a store mixed the checkpoints
of two copies, was wrong. After the fix 400 seeds passed, with 4,433 faults and 94,765 epochs.

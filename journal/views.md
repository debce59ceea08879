# Views

## Problem

A view is the components of the subgraph that a condition induces, exact in every epoch. Eight views may add 20% to the freshness p99, a new one must answer within 3 s
at 100 million accounts, and a job without views must cost what it did.

All times below are processor time on a shared machine with a load average of 100 to 370. Its wall times are useless, so **freshness with views is not measured.**

## Components: one owner per view

| Option | Verdict |
|---|---|
| A second instance of the communities' contraction per view | Not built: several rounds per level, and 16 copies of its state and operators |
| Label propagation in a loop | Not built: a chain of 500,000 members needs as many rounds |
| **Send the members' lists to one worker, which searches the touched components** | Two more rounds. `max_degree_sum` bounds the work. |

The first round sums the degrees, so that no list is sent if the view overflows. It shares the round of the rank summary. The second sends the lists, and the third the totals.

A view that alternates around its limit must not rebuild. The first plan was hysteresis: keep it up to twice the limit. One celebrity that enters and leaves the condition defeats
any factor. Instead, an overflowing view's owner only loses the members that change, and gets the missing ones when the overflow ends. It never exceeds the limit, and a lasting overflow costs it nothing.

A group is stored under its member with the least secret hash, not under its name. Otherwise a smallest id that enters and leaves would rewrite every member's label in each epoch of the history.

## Without views

No operator sends a record. The store runs in every epoch, so that its history expires and no deleted id stays in a checkpoint. It has no exchange downstream, and its pointstamp follows the rank summary's.
`deleted_view_costs_no_round_and_leaves_no_account_in_the_checkpoints` compares the rounds.

Over 200 small random epochs on three layouts, a build with these operators and one without sent the same rounds, batches and bytes of records. The bytes of pointstamps rose by 0.5% to 1.6%,
which is under 0.15 bytes per batch; the cause was not traced. Each summary has one more byte.

## Evaluation

Nearly all of the cost is the accounts whose rank changes. With 40 million edges, 2 workers, 3,000 events per epoch and eight views, two of which overflow, in ns per event.
Each row ran beside the one before it, once:

| Change | `views.matches` | The row before, in that run |
|---|---|---|
| Chunks of 256 accounts, in the narrowest of `i32`, `i64` and `i128` that cannot overflow | 2,440 | |
| AVX2 on fixed-length arrays | 2,160 | 2,440 |
| Degrees below 255 beside the mask: one cache line instead of three, for 2 more bytes per account | 2,030 | 2,160 |
| The changed ranks without the change feed's paging | 1,480 | 1,890 |

All other operators took 5,000 ns, so eight views add 30% to the operators' time, and 0.25 bytes per edge. The other view operators took under 50 ns, and bytes sent rose by under 2%.
The wrong guess was that the degrees' cache misses dominate: `perf annotate` blamed them, but removing them gained 6%.

The floor is one decode and one cache line per changed rank, about a third of this. The next step is a rank interval per account within which no condition changes, from interval arithmetic.

A definition of those eight views scanned a million accounts per worker in 41 ms. That extrapolates to 0.26 s for 100 million on 16 workers; it was not run.

## Definitions

Each change appends the whole catalog, with a version. The greatest version wins, so snapshots, merged segments and deferred batches need no order. The plan had one record per view.

`GET /v1/views` and the limit of 16 must see epochs that are not sealed. The catalog is therefore also the cursor of one producer, whose sequence is a compare-and-swap. Its name is empty,
which no request can express. Backups and pruning already keep producers.

## Topics

Trending keeps only the newest window, and frees the ids of expired topics. Keeping 364 more epochs while a view exists would cost 12% of the window's memory, and a second expiry in three operators.
Instead, a query walks the members' mentions in the present window, and reads the epochs that have expired since from the log. For the latest epoch those are the few in flight.

## Memory

The first version accepted any view. A chain of 500,000 accounts stopped nodes of 600 MiB for good, because the deletion could only follow that epoch.
Each member was two entries of a B-tree, of its undo log and of a checkpoint. The store now keeps all three, and an epoch's assignments, in LZ4 pages of 16 to 31 entries.

Growth of the peak resident memory in MiB, on one worker with random ids, in one run of a development build each:

| Members | Groups | First epoch, B-tree | Pages | After a replacement, B-tree | Pages |
|---|---|---|---|---|---|
| 32,768, with 2^20 edge ends | 1 | 40 | 38 | 52 | 57 |
| 524,289 | 1 | 431 | 274 | 521 | 281 |
| 1,048,576 | 524,288 | 1,376 | 779 | 1,508 | 779 |
| 524,288, replaced by others | 524,288 | 969 | 523 | 1,655 | 835 |

The first epochs took about the same processor time, and the replacements up to twice as much. Small epochs were not measured. The reserve follows the last row.
That is still far from the 12 bytes per member that the result needs; by its sizes, most of the rest is the owner's hash tables, at half load.

The first remedy compared that worst case, for the present graph, with the spare memory at `PUT`. A view that was defined on a smaller graph could still exhaust a node.

| Option | Verdict |
|---|---|
| The cluster lowers `max_degree_sum` through the log | Rejected: readers would get an overflow that their definition does not allow |
| Reserve the worst case of `max_degree_sum` at `PUT` | Rejected: 16 default views would need 28 GB beside a graph of ten edges |
| **The owner reports the worst case for the present graph, and input stops before that no longer fits** | No result changes. The reserve follows the worker through failovers and restores. |

The controller also limits the pending events to a quarter of what the remaining memory allows at two new accounts each, because one epoch can both add accounts and make them match.
A deletion of a view is exempt from that limit, which can be 0.
The reserve covers one such epoch. Many that are already accepted each add their history, as those of rank and communities do.

## Parser

`sqlparser` was not used. Rejecting all of SQL but eleven operators, with positions, is about as long as the precedence climbing, and it would be a dependency of every client.

# Deleting an account

## Problem

Every other graph event names its edge, so both of its workers apply it without knowing anything else. `delete_account` names neither its edges nor their workers, and it
must keep its position among events that other workers read. Epochs without a deletion must cost what they did.

## Options

Only the last was built. The others fail by a count.

| Option | Verdict |
|---|---|
| Broadcast the account, and let each worker search its lists | Reads all 2 billion edges for one deletion |
| Make `graph.edit` a loop that feeds its removals back | Its pointstamp reaches an exchange in every epoch, so every epoch takes one more round |
| Give each event a sequence number, to order it against a deletion of the same reader | A third more bytes in the sorter for every event |
| **An operator between `graph.resolve` and `graph.edit` that has input only with a deletion** | No pointstamp and no round otherwise: the benchmark still has 34 rounds per epoch |

Three observations made it small:

- A reader has its whole epoch before it decodes any of it, and a batch's header says whether it has a deletion. So it drops its own cancelled events, and a deletion
  precedes what is left of its section and reader. The sorter's existing attributes then order everything.
- The stored edges must be read after the previous epoch's edit, although that operator is downstream. The serial schedule already expresses this: `graph.edit` is declared
  a reader of `graph.delete`.
- The edge digest counts events where they are decoded. A removal that no event has counted is sent as a cancelled follow.

`social.follows()` derived its set from the raw events, and would have missed deletions. It now reads the store's changes, and keeps no copy of the edges. Its former operators
remain as the placeholder from which a job's identity is computed.

Kafka orders only a partition, so a deletion follows the earlier events of all keys only if it is written to every partition. A barrier across partitions by timestamp was not built:
without `LogAppendTime` it proves nothing, and with `--shard` no bridge sees all partitions.

## Cost

`benchmark --edges 200000000 --grid 12 --epochs 3 --report-interval 1 --operators --deleted-followers 5000000`, on 32 cores with a load average of 60, so only processor time counts:

| Operator | Processor time on all workers |
|---|---|
| `rank.propagate` and `rank.sum` | 28.3 s |
| The communities' cores and their store | 13.3 s |
| `graph.edit`, of which 0.5 s is on the account's worker | 2.3 s |
| `graph.delete` and the digest | 0.2 s |
| All, in 83 rounds | 44 s |

The guess was that the graph store would dominate. It has 6%. Each follower loses an out-edge, which changes its shares in all 30 iterations, and each had the account as its core.
The profile is flat: no function has over 9%. Five million unfollows would cost the same.

Two seconds therefore need at least 22 busy cores per copy. On 12 workers of that shared machine, with 125 million edges and 94,000 events/s, the deletion's epoch completed after 5.0 and 6.9 s.
That misses the target. A shadow cannot hide rank's part as it does for a seed, unless it learns to prepare edge changes.

A second profile, with 2.5 million followers among 60 million edges on 6 workers, had rank at 61% and the cores at 28%. The largest functions were `apply_edits` at 12% and `apply_sums` at 10%.
The followers are most of the accounts, so the epoch recomputes rank and replaces the core's root. No local change removes more than a tenth, where the target needs two thirds, so none was made.

## Admission

A deletion needs about 70 bytes per edge, and 330 per account that loses its last one, but was charged as one event.

| Option | Verdict |
|---|---|
| Less memory per edge | Any constant leaves a degree that does not fit |
| A `MemoryReserve` for the largest account | Refuses all input earlier, for an event that may never come |
| Ask each node for its spare memory, as a view's definition does | Concurrent deletions through different nodes each see all of it |
| **Read the degrees, and charge them to the budget of pending input** | The log refuses after it has looked for a duplicate, and the arbiter of large batches adds up concurrent deletions |

The charge is not saved, so no stored format changed. It assumes that every neighbor loses its last edge and that one node owns all deleted accounts, so it is several times too high for a typical hub.
The view has no budget while `max_pending_bytes` is the tighter limit, and a deletion is then not charged. Publishing the budget always would close that gap, at the cost of more views in every cluster.

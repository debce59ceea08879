# The cluster's time

## Problem

In release 0.1.0 the leader of partition 0 wrote `sealed_at` from its own wall clock. `max_age` asked two clocks for the
present, but compared it with that one clock's past. With `max_age = "7d"` and the leader 30 days behind, a directed test got
410 for an epoch that was 65 s old. A jump forward froze `sealed_at`, which may not decrease. The simulator had clock jumps,
but no `max_age`, which lived in the HTTP server, and no rule that compared any time with the true one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Stamp a summary when it commits | `sealed_at` would hide every backlog, and the freshness metrics would read 0 |
| Send an agreed time to partition 0's leader | Needs a path down the tree, and the time still travels through a worker that must own partition 0 |
| Measure age in epochs | Wrong with seals on request |
| The metadata replicas note when they hear of a seal, and the leader converts that instant with the median of their clocks | Chosen. It costs one local message per seal on three nodes, and six exchanges per second. |

A reading of a peer is an interval as wide as its round trip. Its midpoint would let a slow reply push `sealed_at` into the
future, so that `?at=now` missed the latest epoch. The local clock is clamped to the interval instead, and synchronized clocks
give exactly the local time.

Two clocks that disagree cannot tell which is wrong, and completion must not wait for a third. The time then continues on the
monotonic clock, and the record is marked unconfirmed. Pruning stops only at a confirmed record, whose time also bounds all
earlier ones. Records of 0.1.0 decode as unconfirmed, so the migration needs no other code. Its price is that nothing expires
for one `max_age` after the upgrade: a stored time that is too early cannot be told from a right one.

`max_age` moved to the metadata leader, which reads the limit from the view that it changes.

**A wrong guess.** The first version skipped replicas that the view marks down, and used the local clock if none was left. A
restarted leader had a quorum with two such replicas, and stamped a time 60 s ahead. One of 1,000 seeds found it.

A partition's seal record still has its leader's time, because removing it would change three stored formats.

## Would the tests have found the known faults?

| Fault | Simulator | History checker, on the 0.1.0 binary |
|---|---|---|
| Checkpoints deleted in a long outage | 4 of 400 seeds stall before the fix | Permanent stall |
| Corrupt `cluster.seed` | It reads no configuration file | Permanent stall, not the wrong count of the directed test |
| Stale `max_age` | Planted bug `TrustLocalSettings` | Unrequested pruning |
| Revoked token | It has no HTTP server | 68 of 267 requests answered |
| A wiped founder forms a second cluster | Not added | 34 of 820 acknowledged batches lost |
| Wrong clock | Planted bug `TrustLocalClock` | 291 of 440 times wrong |
| `full` too early | 1 of 100 sequential seeds before the fix | Nothing in 12 wipes, so the scenario was dropped |

Rolling wipes alone lost nothing in 400 seeds. The simulator found the early `full` only when it compared the status with the
stores' own reports, on a cluster with one worker. On real processes the long outage does harm only if neither holder is a
metadata replica.

Once the faults were fixed, the new tests found two more. A starting node answered a write with 503 `unavailable` instead of
`refused`. And 2 of 1,300 seeds, both with a long outage and over 600 epochs, had a restored `rank.sum` that diverged.

# Sealing all partitions together

## Problem

An epoch starts to compute when its last partition has sealed it, and its oldest event has waited since
the first partition opened it. Any skew between partitions is therefore added to freshness, and skew
that accumulates makes freshness drift.

## Options

| Option | Skew | Other costs |
|---|---|---|
| A timer per leader | Unbounded: timers drift, and each leader holds epochs open on its own | None |
| Timers, and sealing as soon as a Raft neighbor has (the starting design) | One message delay per hop of the replica graph, whose diameter grows with the cluster | None |
| Wall-clock boundaries | The clock error; a jump stalls or floods the cluster | None |
| **One timer at partition 0, announced through at most one relay** | Two message delays | One packet per node and epoch, and about √n for the root and each relay |

Only the last was built. A single timer looks like a single point of failure, but no epoch completes
without partition 0 anyway. It also puts admission control, `sealed_at` and the choice of checkpoint
epochs in one place. The neighbor rule survives as the fallback: every message between Log services
carries the last sealed epoch, which covers a dead relay or a cut link.

Seals are announced when proposed, not when committed, which takes one commit off the path. A deposed
leader could then run ahead of its successor, so it may have only two seals uncommitted. The
consequence is that partition 0 is not always the furthest, and a requested seal has to ask all
partitions for their open epoch.

## Result

With 25 nodes in virtual time and 1 to 2 ms links, 100 epochs took 10 s to within 10 ms, and the last
worker had the 100th epoch within 15 ms of the timer. On real sockets and disks (eight nodes, a counting
job, one million events a second in 400 batches, three runs on a busy machine), the time from sending a
batch to the completion of its epoch had a p99 of 111 to 118 ms, of which 100 ms is the epoch itself.

## A refusal must be final

A 429 promises that nothing was saved. But the node that forwards a batch retries by itself, and a
first attempt that is still in the network could be saved after the second was refused. Answering
`outcome_unknown` after every retry would be correct but useless under overload. Instead each attempt
names the leader's term and is valid only in it, a node's terms never decrease, and only the answer to
the latest attempt counts. A leader serves only once its own term has a committed entry, so its refusal
settles all earlier attempts.

## A batch that seals its epoch

A client that defines the epochs itself had to wait for the receipts of an epoch, then for a seal of three
phases, before it could send the next: 6 to 9 ms per epoch, with the workers a third idle.

| Option | Serial steps per epoch | Why not |
|---|---|---|
| Batches name their earliest epoch, and the seal stays a request | A client round trip and a commit | Still nine requests per epoch on eight partitions |
| Each producer seals only its own partition, like a timely input | None | Partitions would drift, and every rule that relies on them sealing together would need an exception |
| One batch with its seal, announced when proposed, like the timer's | One message | A failover could lose batch N while N + 1 is saved |
| **One batch with its seal, announced when committed** | None within a partition; one commit at a change of partition | Chosen |

The batch waits at the leader and not at the node that received it, because only leaders are sure to hear of
every seal. One worker decodes a whole epoch, so `gyre bench` changes the partition every four epochs.

On a busy machine, one run each at 40 million edges and 3,000 events per epoch, the closed loop went from 100,000 to
225,000 events/s, together with the new wire format of rank. The log's CPU time per epoch fell from 6.9 to 2.7 ms.
The median latency times the rate then gave 16 epochs in flight instead of 8, so the workers had become the limit.

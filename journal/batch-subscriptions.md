# Delivering batches: subscriptions, credit and the shared tick

All figures are from one shared 32-core virtual machine over loopback, with a load average of 37 to
90 from other work.

## Problem

A batch must reach every instance of its receiver, including one that starts later from an old
checkpoint. Memory must stay bounded although a replay can ask for over a gigabyte, flow control must
not deadlock a loop, and a packet costs 150 µs on the target machines, so the steady state can afford
no acknowledgements.

## One idempotent message

The first design had subscription ids, sequence numbers, a confirmation, a credit message, a reset
and an error for released batches. Two facts removed all of them:

- Any batch from any instance is valid at any time, so nothing has to be rejected as stale.
- A sender learns of every loss, through a disconnect notice. It then forgets the subscription.

What remains is `Subscribe { session, position }`. It starts a subscription, grants credit to an
existing one, and is repeated as a probe after 200 ms without progress. A subscriber that needs
released batches is by definition behind the committed checkpoint, which its own view tells it.

## Credit

| Option | Result on paper |
|---|---|
| A window of epochs | Unbounded, because a bulk load is one epoch: one of 3 workers sent 463 MB for 15 million edges |
| A window of bytes | Deadlocks when younger epochs fill it while the oldest still needs a batch |
| Bytes, with the oldest epoch's next two rounds exempt | Safe, but the oldest epoch's position acknowledges nothing of younger epochs, so a busy pipeline would keep asking for credit |
| **The same, and a neighbor's batch acknowledges that epoch's earlier rounds** | Chosen: instances that keep pace send no credit at all |

Transfers above 256 KiB are split and use the bulk lane. Otherwise 19 neighbors with 4 MiB each would
put 0.9 s of data ahead of the heartbeats on an 87 MB/s link, against a failure timeout of 1 s.

Under the standard load with 5 million edges per worker, a worker sends 0.87 MB/s and retained
2.2 MB when sampled, so only loads spill. The service's own `poll` and `handle_message` took 0.4% of a node's
profile samples, and no function of theirs appeared above 0.3%. At 40 million edges in a closed
loop, ordered maps here and in the dataflow's inbox together took 6.9%; they have not been replaced.

## The shared tick

Batches of younger epochs wait for the oldest epoch's batch to the same neighbor. Waiting also aligns
them: after one round, all epochs in flight are at the same hop. No timer is involved, and the
cluster's oldest epoch never waits, so the rule cannot deadlock.

To make epochs overlap on loopback, 16 nodes were pinned to 4 cores with 10 ms epochs, 1 million
edges and 2,000 events/s, for 12 s per run, alternating. Writes include the log's and the control
plane's.

| `shared_tick` | Writes per epoch and node | Freshness p50, ms | Freshness p99, ms |
|---|---|---|---|
| on | 25.5, 24.0, 24.0 | 438, 553, 586 | 737, 979, 918 |
| off | 29.9, 28.8, 24.7 | 524, 680, 614 | 823, 1,004, 868 |

It saved 3% to 17% of the writes, less than expected. A saturated node batches by itself, because
several epochs' batches arrive before its worker is scheduled. The case that the rule is meant for,
idle processors and slow links, cannot be produced on loopback.

On 32 one-core machines with 150 million edges, one 20 s run each gave a freshness of 477 ms (p50)
and 819 ms (p99) with the shared tick, and 684 and 1,090 ms without. It is on by default.

## When the batches do not fit on the disk

A cold load retains about 180 bytes per edge, over twenty times its checkpoint. Eight workers with
19 million edges each needed 29 GB on a 24 GB disk. The first version kept the excess in memory, on
the wrong assumption that a full disk soon stops the input; a bulk load is one epoch that has
already been taken.

| Option | Assessment |
|---|---|
| Never retain epoch 0 | Gives up confined recovery for loads that do fit |
| Discard, and let the controller restart every worker on a failure | Needs a new kind of generation that keeps checkpoints, and depends on a report arriving in time |
| **Discard, and restart oneself when asked for a discarded batch** | Chosen: purely local, and only the workers that discarded restart |

Stopping the spill at a threshold is not enough. The batches can leave too little room for the very
checkpoint that would release them, so the store tells the node's workers when it is out of space.
Discarding ends with the epoch in which it began; otherwise no commit would ever catch up with it.

A profile of 8 workers at 40 million edges put 5% of all processor time in removing spill files, on
the workers' threads, right after the load. The cost is in freeing cached pages at the last close,
so a worker now unlinks the file and the store's thread closes it. Its own gain was not measured.

## Hot standby

A primary subscribes to both instances of each neighbor and takes the first batch to arrive. A copy
subscribes only to primaries. That triples the batches instead of quadrupling them, and a caught-up
copy masks a failed or slow primary before the controller has noticed. It also compares the two
instances continuously, which is how nondeterminism gets reported.

Four workers and a spare, 10 million edges, 7,500 events/s; one worker's node was killed or frozen
under load. Two runs per cell, alternating; resources are totals over the five nodes.

| | Without | With hot standby |
|---|---|---|
| Longest gap after `SIGKILL` | 673, 407 ms | 249, 148 ms |
| Longest gap after `SIGSTOP` | 1,502, 1,339 ms | 1,101, 1,067 ms |
| Cores | 1.11 to 1.29 | 1.43 to 1.64 |
| Resident memory | 743 to 755 MB | 1,144 to 1,174 MB |
| Network | 4.5 MB/s | 4.9 to 5.0 MB/s |

The network barely changes, because a copy writes its own checkpoints and none are transferred.

The guess that hot standby removes the gap was wrong for a silent failure. The gap stays just above
the failure timeout, which fits the frozen node also leading a log partition: no epoch is sealed
there until another replica is elected. Standby saves only the restore and replay, about 0.3 s, for
55% more memory and about 30% more processor time, so it is off by default. It pays for a large state:
`checkpoint-store.md` has a gap of 8.4 s at 7.5 GB.

Without it, killing a node with 5 million edges per worker gave a gap of 687 ms, of which loading
63 MB of checkpoint took 265 ms.

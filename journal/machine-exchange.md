# The machine as the unit of communication

## Problem

In a profile of release 0.3.0, transport, wakeups and rounds took 9 of 23 µs per event. Each copy of a worker received from both
copies of each sender, so a payload crossed the network four times. Every batch woke its receiver, and a worker that still had
work wrote to the sockets without waiting for the other workers of its node.

The floor for six nodes of two workers, with two copies and 340 rounds a second, is one write per pair of nodes within a copy and one wakeup
per worker: 4,080 of each per second.

## Options for two copies

| Option | Assessment |
|---|---|
| Both copies send everything | Rank alone would take 300 bytes per event, which is the whole budget |
| The second copy sends a hash per batch | Halves the bytes, but no packet or wakeup. Not built. |
| Follow whichever copy is ahead | Both copies would come to depend on the same machines, which would send twice as much. Not built. |
| **One source, and the other on demand** | Chosen. While the roles lie on different machines, a failure stops only one of two dataflows. |

The other copy is added at a disconnect, after a stall, or when a receiver waits for one node for a quarter of the time. It is dropped once the
preferred copy delivers a quarter of its batches in time. A busy key makes both copies late, so a substitution without gain doubles a backoff.
A lagging sender omits the rounds that its receiver has passed. The copies compare one digest per epoch, which also covers large batches; those were never compared before.

**The cost:** a hop waits for the slowest machine of one copy, not for the faster of each pair. On 400 one-core machines, a fixed pairing [cost 65 ms](worker-groups.md).

## Measurements

All are from a shared 32-core virtual machine at a load average of 8 to 40, on loopback.

One source, one wakeup per hop and shared writes were built together, and not timed apart. Six nodes, two copies, 10 million edges and
60,000 events/s; two pairs of simultaneous 10 s runs. Bytes and packets include the log and the clients.

| | Before | After |
|---|---|---|
| Workers, ms/s | 1,360; 1,347 | 1,140; 1,162 |
| Network threads, ms/s | 431; 445 | 283; 278 |
| Wakeups of workers per second | 8,552; 8,593 | 5,240; 5,234 |
| Packets per second | 19,655; 20,176 | 10,493; 10,625 |
| MB/s | 24.3; 25.0 | 15.8; 15.9 |
| Freshness p99, ms | 139; 136 | 140; 136 |

An earlier pair at 150,000 events/s ran two minutes apart, and had a p99 of 142 ms before and 578 ms after. The machine's load had risen, which
may or may not explain it. Later runs of one build had a p99 from 0.4 to 13 s as that load changed, so the pair shows nothing.

To test a slow copy directly, one of six nodes was stopped for 30 of every 50 ms, at 5 million edges and 30,000 events/s. Each case ran twice, beside the others, and equals the reference.
If the other copy had waited for that node, each of the 34 rounds would have been exposed to its pauses.

| Slow node | Freshness p50, ms | p99, ms |
|---|---|---|
| None | 81; 79 | 135; 135 |
| One with second copies | 79; 93 | 134; 156 |
| One with primaries | 98; 104 | 172; 182 |

The rise is about one pause, and the node also holds log replicas.

One node of 8 workers, 5 million edges and 375-event epochs in a closed loop, one pair each:

| Change | Workers' processor time |
|---|---|
| One wakeup per hop: 37% fewer wakeups | -10%, in consecutive runs |
| Credit released in passes, tables indexed by worker, inline fragments, a search without branches | -7%, in simultaneous runs |

A round still costs such a worker about 55 µs, of which the job's own functions take a quarter.

With 28 workers per copy, a worker sends and receives 945 batches per epoch, and 56 of them took about 4 cores at 15,000 events/s. The profile was flat, and mostly cache misses in tables
per neighbor. Retained batches and digests are now indexed by epoch first, searches start at the newest entry, and a round visits only channels with records. In one simultaneous pair on an overloaded
machine, the runtime's own functions fell from 26.6% to 23.9% of the samples, and the total did not change. I had expected a third. A 4×7 grid took about half the workers' time at that
rate, but also ran fewer epochs. One message per node for all of its workers is the next step.

At 562,500 events/s on six nodes, before those changes, an event took 12.7 µs: workers 10.2, HTTP 0.8, log 0.8, network 0.7 and control 0.1. Rank had 48% of the samples, and
the kernel 12%. JSON took only 0.1 µs; the rest of HTTP and the log is a cost per request and per wakeup. Bodies up to 512 KiB now avoid the blocking pool, which was not timed alone.
Fat link-time optimization with one code unit saved 12% in one pair and cost 11% in another, both too noisy to count.

## On fifteen virtual machines

A bare barrier among seven took 3 to 11 ms, and a round 12 to 25 ms. A halted virtual core took milliseconds to wake. The changes below were not timed apart.

| Change | Reason |
|---|---|
| A `SCHED_IDLE` poller per core, for 50 ms after a computation | Spinning in the workers would starve the tunnel while they have real-time priority, and would not help the other threads |
| A poll ends when it has batches to send | They waited for the next operator run of another epoch |
| A sender on the same node is never slow, and stalls only after 500 ms | A group within one node always waits for that node alone, so it would fetch its twin's messages over the network |
| Two epochs per group stay in flight | With `n` in flight and a critical path of `c` seconds per second of input, latency is `F / (1 - c / n)`. Two more for the network made a single overloaded group's latency 1.6 s instead of under 0.9 s in a test, so they were dropped. |
| Queries go first to the copy that last won a hedge | The faster copy completes the epoch, and the median query waited 211 ms for the late hedge |

## Decided by a count

- **Flat grids.** A hop within a node decodes and encodes every record again, and no longer saves a write. It did combine records before they left the node.
- **Separate writes per epoch, with few peers.** If all epochs in flight share each write, nothing computes during a transfer. An epoch then takes
  `L / (1 - W / 100 ms)`, where `L` is the latency of its hops and `W` its computation plus transfers. For six four-core machines I estimate `L` = 100 ms
  and `W` = 50 + 30 ms: 500 ms, against about 250 ms with separate writes, which cost half a core. The kernel here cannot delay packets, so this is unmeasured.
  `max_pipelined_peers=0` restores the shared tick.
- **Workers that poll the sockets** would save about 3% of the six nodes' samples, and need another reader during long computations. Not built.
- **Local batches stay encoded,** because a receiver that moves needs the retained bytes. They are passed by reference.

## Faults that the new timing exposed

After two failures of a checkpoint, a worker was limited by the progress of its second instance. If the first had run further, a complete epoch stayed unreadable.

The new timing made an injected sync failure stop a process seconds later. The operator took an isolated zone with one stopped process for a stopped zone, and
waited for a status that listed the isolated processes as up. It now tests the zone's own machines.

# Dedicated compute and storage nodes

## Problem

An epoch takes 35 rounds, and each waits for the slowest of all workers. A round took 28 ms on 100 one-core
machines whose workers were idle most of the time, while about 130 cores suffice for the full load. On one
core, the log's fsyncs, the incoming checkpoint copies and HTTP all interrupt the worker, and one
interrupted machine delays everyone. So 400 machines should not mean 400 workers.
`coordination.md` has the measurements on real machines.

## Who holds what

| Option | For | Against |
|---|---|---|
| Everything spread evenly over the storage nodes | Simplest | A checkpoint's writes delay a seal, and the latest seal starts the epoch. A node that takes a worker over must then give up logs of 100 MB or more each. |
| **Separate nodes for metadata, logs and checkpoint copies** | Neither problem | Needs 1.5 storage nodes per compute node |

The second is used when there are enough nodes, and the first otherwise. They were not compared on real machines.

Roles are not stored. A node is a compute node while the view places a worker on it, so a failover changes a role
without a second decision, and the same cost function then moves everything else away. The layout is derived
from the number of founders without workers, which kept the stored configuration as it was.

On real processes (4 compute and 13 storage nodes on 8 shared cores, 20 million edges, 60,000 events/s, one run, before
warm standby existed):

| Fault | Placement decided | Restore began | Worker caught up |
|---|---|---|---|
| SIGKILL | 0.14 s | 2 ms later | 0.79 s |
| Stopped for 40 ms of every 50 | 4.2 s | 2 ms later | 5.2 s |

On 32 machines with mixed roles, holders had begun to restore 0.6 to 1 s after the decision. I did not find that
delay on one machine. The suspect is the store's low-priority thread behind the holder's own worker, which a
storage node does not have.

## Choosing the fastest machines

A bare exchange took 430 ms per epoch on the faster half of a set of real machines and 580 ms on the slower half,
and the ranking by the 90th percentile of a fixed computation was stable for minutes.

- **Measure on compute nodes too?** No. With 132 nodes, a 2 ms sample per second would delay nearly every round.
  They measure only until they get input, and are judged by busy time per byte sent afterwards.
- **Choose among all nodes?** Only among those without a log, so that a choice copies nothing and the URLs that
  clients use never become compute nodes. That is the best half of 264 instead of the best third of 400.
- **When?** Before epoch 0 is sealed, a swap is free, so a margin of 10% suffices. Later it costs a restore and a new
  second copy, so it took a factor of 1.6 for 30 s. That rule is deleted. With 484 million edges on 48 machines it moved two rank workers
  whose nodes were half idle. Each move took 85 to 95 s, displaced four or five log replicas, and raised the greatest freshness from 0.7 to
  2 or 3 s. It also compared groups that run different iterations.

The price is that the holders of the second copies are the slower half, so a failover tends to land on a slow
machine. That made an old rule wrong: a worker that also straggled on its next machine was declared a heavy key. It
now is only if that machine is not known to be slow.

The gain of the choice on the whole product has not been measured separately.

## Rehearsals

The simulator counts messages, sent and received, per second on the busiest node. Steady state, ten epochs a second:

| Nodes, workers | Control | Log | Control bytes | Control during the 30 s start | Gap after a power loss |
|---|---|---|---|---|---|
| 100, 30 | 326 | 194 | 96 kB | 185 | 1.1 s |
| 400, 132 | 311 | 237 | 139 kB | 596 | 1.2 s |
| 1,000, 324 | 286 | 281 | 145 kB | 846 | 1.4 s |
| 400, 252, whose logs and copies share nodes | 284 | 349 | 152 kB | 479 | 1.5 s |
| 1,000, 648, the same, with query relays | 281 | 444 | 202 kB | 619 | 1.6 s |

The log's figure grows with the square root of the number of log nodes, because seals are announced in two hops.

**The simulator missed the worst problem,** because a handshake costs it nothing. With 400 real processes on 24 busy
cores, the cluster had no metadata leader after 12 s. Every node without a path probed all three replicas after 2 s,
or after 200 ms if its parent was slow to connect. The replicas spent their time on TLS handshakes that timed out
and were repeated. The simulator did show the cause, as 1,633 messages a second on one replica at 1,000 nodes, which
I had read as harmless. Nodes now wait for their ancestors and take turns, which halved that figure.

That did not make 400 processes on one shared machine start promptly. In three more starts, at a load average over
200, a lasting leader took 15 to 26 s. In the last, with the final rates, the first election took 3 s and the replicas'
network threads used under a tenth of a core each, but the leader lost its quorum again. I attribute that to the
scheduler, since threads waited for a core about 20 times as long as they ran, and could not test it on a quiet machine.

## More workers than cores

Eight processes on eight cores of a busy machine, 5 million edges, 3,750 events/s, 15 s, one run each. Every run's last
epoch equals the reference, and no node was marked down or slow.

| Workers | Freshness p50 | p99 |
|---|---|---|
| 8 | 84 ms | 139 ms |
| 64 | 270 ms | 420 ms |
| 256 | 3.9 s | 5.1 s |

At 256 the cores cannot carry ten epochs a second, so epochs become longer, and no input is refused.

On about 24 contended cores, 320 workers in 40 processes and 132 workers in 400 processes also loaded, lost a process and
matched the reference. So did 1,000 workers in 40 processes, but that run collapsed for over a minute, with 101 changes of
a node's state. `failure-handling.md` has the cause. After the fix, the same run had one change, for the killed process.

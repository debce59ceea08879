# Crate boundaries

## Problem

At `775b187`, `gyre-cluster` had 37,372 lines, a quarter of the code, and five jobs. Its modules imported each other in
cycles, such as `control` and `input`, and `checkpoint` and `execution`. An edit anywhere rebuilt all of its unit tests.

A list of every import between the modules showed that almost all were message types or the cluster view. There were three
exceptions: workers use the checkpoint client, `control` asks which nodes relay a seal, and its importer opened the data directory.

## Options

| Option | Result |
|---|---|
| Each service's crate owns its messages | Not built. `Message` is a closed enum and the services send to each other, so this needs a generic `Outbox` or type erasure, which would touch every service and the wire format. |
| One crate with all messages and the view, and a crate per service | Chosen (`46dbb8a`). It moves files and changes imports. |

| Crate | Lines, with tests | Depends on |
|---|---|---|
| `gyre-service` | 5,378 | |
| `gyre-transport` | 2,236 | `service` |
| `gyre-input` | 4,461 | `service` |
| `gyre-control` | 13,047 | `service` |
| `gyre-checkpoint` | 3,869 | `service` |
| `gyre-execution` | 4,604 | `service`, `checkpoint` |
| `gyre-cluster` | 3,841 | All of these |

The sum is 64 lines more than before. These builds used the `dev` profile and alternated, on 32 cores with a load average
of 78 to 241. So the wall times are noisy, and the load favors a build with more processes.

| Seconds | Before | After |
|---|---|---|
| Change a constant of the controller and build its unit tests: wall | 11.8, 10.8, 9.8 | 5.5, 5.7, 6.2 |
| The same: user CPU | 14.6, 14.7, 15.4 | 8.6, 8.7, 8.5 |
| Build these crates without an incremental cache: wall | 71, 53, 68 | 27, 38, 33 |
| The same: user CPU | 158, 157, 171 | 152, 152, 157 |

The split has two costs. A service's peer messages are now public, so only review keeps other services from using them.
And the targets of log records changed; `GYRE_LOG` translates the module paths that release 0.1.0 documented.

## Shared code and libraries (`15848ac`)

The expectation was that this would remove much code. It removed 70 lines, after adding two tests of the output.

| Change | Finding |
|---|---|
| One harness for the tests of services | The clock, the context, the cluster and the mailbox are shared. The three network models stay: one delays and holds messages, one drops them, and one permutes queues. A single model would change the schedule of every seeded fault test. |
| `EpochMap` replaces `EpochLog` | The stored records are the same. Expiring only on insertion would have been simpler, but an operator without input would then keep its history, even while a memory shortage blocks that input. So the graph and rank also expire when an epoch retires. |
| `prometheus` for the registry | The server lost its conversion. Counters are gauges until export, because some copy a total that is kept elsewhere. |
| `hdrhistogram` | The adapter for the report's buckets is as long as the code that it replaced. A latency of 0 now counts as 1 µs. The buckets are dense in memory: an estimated 30 KB per second of a run. |
| `fixedbitset` | No measurable difference; see below. |

The bitmap was timed alone with skewed indexes, under load. Each figure is the best of 200 passes, and the ranges cover three alternating runs.

| Bits, insertions | Insert and remove, ns: own | `fixedbitset` | Drain, µs: own | `fixedbitset` |
|---|---|---|---|---|
| 1 million, 20,000 | 2.26 to 2.73 | 2.28 to 2.33 | 22 to 32 | 17 to 23 |
| 1 million, 500,000 | 5.31 to 6.53 | 5.49 to 5.67 | 351 to 433 | 367 to 373 |
| 8 million, 100,000 | 2.73 to 2.80 | 2.68 to 2.70 | 728 to 744 | 716 to 722 |

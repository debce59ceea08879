# Readers, descriptors, stuck threads and resource limits

Five ways were reported in which something outside the job stopped a node or the cluster. All figures are single runs on
a shared 32-core machine with a load average of about 80, so only the memory figures are precise.

## Replies

400 clients requested a series of 2.5 MB and read nothing, on a node with a limit of 1 GiB.

| | Peak before | Peak after |
|---|---|---|
| Release 0.1.0 | 142 MiB | 479 MiB, without the kernel's socket buffers |
| With the reply budget | 127 MiB | 193 MiB |

| Option | Outcome |
|---|---|
| Stream the series | Not built. It fixes one route, and pages, subscriptions and later routes stay unbounded. |
| Limit concurrent requests | Not built. A long poll or a query of a failed worker holds a slot and no memory. |
| Only close connections above a limit | Not built. A burst of clients that do read would be reset too, and all replies would still be built at once. |
| Reserve an estimate, count every unsent chunk, reset stalled clients above the limit | Chosen |

Chunks are counted where they enter the connection, so no route can forget to. Reservations are explicit, and follow
the wait for the epoch. Estimates below 64 KiB skip the queue, so point queries and plain subscribers never wait behind
bulk readers. The rows of a user's job are estimated at 256 bytes; larger ones overshoot until their clients stall.

The first regression test passed on 0.1.0, because its replies fitted in the kernel's send buffers. That memory is not
in the resident size. `TCP_NOTSENT_LOWAT` now limits it to 64 KiB per socket, and the test uses a series of over 6 MiB,
with which 0.1.0 refuses writes.

## Descriptors

A lower connection limit alone keeps the node alive, but idle connections then lock everyone out. A new connection
therefore evicts the one that has waited longest for its client. Subscribers are never idle, so reads get only two thirds
of the connections. The peer port had the same fault, with 2,048 pending handshakes.

## Stuck workers

The reported worker was blocked in a log write. One thread now writes standard error from a bounded queue. Panic messages
and the final error use it too, or a failed node would never exit.

| Detector | Outcome |
|---|---|
| No report for some time | Rejected. One step of a load or a restore has no upper bound. |
| Work pending, and no processor time for ten samples | Chosen. It misses a thread that spins, which in a deterministic job would spin on the next node too. |

Exiting was rejected as the remedy: an operator that always blocks would take down three nodes. The node becomes `slow`
instead, once per worker and epoch, and `/healthz` fails so that a supervisor can restart it.

The first version waited for the copy to catch up, as in any move. Copies read from primaries, so the copies of two stuck
neighbors would never do so. A stuck primary is now replaced at once.

## Full disks

A full disk was only recognized as a straggler, and a small cluster allows one. That limit guards against a wrong inference
from timings, whereas a full disk is a fact that the node can report. Moving workers as soon as `min_free_disk_bytes` is
reached was rejected: disks fill at the same rate, so all workers would end up on the last node. The report starts when
checkpoint writes fail, and ends at `min_free_disk_bytes`.

## Resource limits

`RLIMIT_DATA` and `RLIMIT_AS` count mappings. One node with four workers loaded 10 million edges and ran for 15 s:

| mimalloc | Address space at start | Peak | Data / resident at the end | Mappings | Processor time |
|---|---|---|---|---|---|
| Defaults | 1,927 MiB | 3,457 MiB | 2,212 / 603 MiB | 251 | 18.9 s |
| No arenas | 151 MiB | 1,689 MiB | 837 / 334 MiB | 4,566 | 23.4 s |
| Arenas of 32 MiB for blocks up to 1 MiB | 199 MiB | 1,599 MiB | 668 / 428 MiB | 477 | 22.9 s |

With the defaults the mapped size says nothing about the room that is left. The third row is used, and only under such a
limit. Without arenas a large node would reach `vm.max_map_count`.

Counting each unmapped byte as one available byte prevented the abort, but admitted input that did not fit, and completion
stalled. It now counts as half a byte.

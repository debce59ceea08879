# Starting clusters

## Default number of workers

I assumed that one worker per core was the natural default, and started with up to four per node. Three nodes on a shared
32-core machine (load average 21 to 31), 10 million edges, TLS, 15 s of load, one run each:

| Workers | Cores at 7,500 events/s | p99 freshness, ms | Cores at 60,000 events/s | p99 freshness, ms | Resident MB at 7,500 |
|---|---|---|---|---|---|
| 3 | 1.02 | 140 | 1.86 | 159 | 591 |
| 6 | 1.71 | 132 | 2.38 | 148 | 736 |
| 12 | 2.92 | 330 | 3.75 | 811 | 966 |
| 24 | 5.69 | 1,442 | 5.55 | 1,712 | 1,418 |

Each worker costs about 0.22 cores at the lower rate whatever its share of the work, and a round waits for the unluckiest
thread on a busy machine. The default is now at most eight workers per machine. A quiet machine with a heavy load will want
more, and that case was not measured.

## Allocator

The same setup with six workers, alternating runs, load average 33 to 67:

| | Initial load, CPU s | Stream, cores | Resident MB afterwards | Peak MB |
|---|---|---|---|---|
| mimalloc | 20.8, 18.9, 19.6 | 1.64, 1.47, 1.84 | 717, 717, 715 | 1,148, 1,129, 1,153 |
| glibc | 22.4, 20.4, 20.3 | 1.83, 1.76, 1.43 | 985, 1,080, 1,029 | 1,075, 1,097, 1,066 |

Processor time is equal within the noise. mimalloc holds 30% less memory after the load and has a 6% higher peak. It was kept
for the memory.

## The bundle

Writing a ready data directory per node is simplest, but each holds the list of all founders, so 1,000 nodes would need about
150 MB (estimated), and each machine a different copy. The bundle has one shared file and one small key file per node, and a
node creates its directory at its first start. The same command line then serves for every restart.

That also lets a wiped founder return under its old id. It is safe for the same reason as an old disk: a restarted replica
waits for both other members. An end-to-end test covers it.

## A wiped node after a restart of the whole cluster

The first end-to-end run hung here. The two intact replicas waited for the wiped third, and the third's join needed their
quorum. The joining process has already bound the old member's ports, which proves that it is not running, so it now removes
that member first if there is no quorum. Removal is the one operation that works without one.

## An interrupted initial load

`gyre up --edges` could resume through producer cursors. But the usual cause of a failed load is a bad row, and after the
correction a resumed load would mix two versions of the file. It starts anew instead. The partial data is moved aside and not
deleted, because someone could have started those nodes by hand and had input acknowledged.

## Stopping

A node exits on SIGTERM without any shutdown protocol, so the crash path is the only path. The nodes of `gyre up` stop at the
end of their standard input, a pipe from the parent, which also works when the parent is killed and on every Unix.

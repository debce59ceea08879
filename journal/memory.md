# A node's memory beyond the job's state

## Problem

On real machines a node with 5 million edges was resident at 332 MB, or 66 bytes per edge, while the
job alone measured about 35. The suspects were the log's cache, retained batches, the checkpoint
store and the allocator.

## Measurements

Three nodes with one worker and 5 million edges each, on one shared virtual machine with a load
average of 30 to 110. Each row is one run: the mean resident size 3 s after the load and after 12 s
of the standard load, and the three nodes' page faults in each phase.

| mimalloc configuration | After the load, MiB | Under load, MiB | Faults: load | Faults: 12 s |
|---|---|---|---|---|
| Default | 359 | 273 | 120,000 | 4,500 |
| Purge at once | 183 | 188 | 4,483,000 | 91,800 |
| Purge after 10 ms | 354 | 262 | 106,000 | 2,600 |
| Purge after 100 ms | 340 | 267 | 120,000 | 2,700 |
| Purge ranges from 64 KiB instead of 2 MiB | 348 | 225 | 103,000 | 7,800 |
| The same, after 100 ms | 352 | 224 | 116,000 | 15,200 |
| No huge pages, after 100 ms | 312 | 196 | 575,000 | 25,300 |
| **Ranges from 64 KiB, and a forced collection every 2 s** (two runs) | 204, 203 | 217, 216 | 242,000, 237,000 | 18,500, 14,900 |

The second row settles the question: the excess is free memory, and no cache. It is not the fix,
because it raised the load's system time from 5 s to 27 s.

The guess that a short delay would give most of that gain was wrong, for two reasons that the rows
separate. With transparent huge pages mimalloc purges only whole 2 MiB ranges, so fragments stay
(50 MiB under load). It also looks for expired ranges only while memory is being freed, so a node
that goes idle after a load keeps the rest (145 MiB).

## First choice

A node lowered the minimum range and forced a collection every two seconds. That gave 45 bytes per
edge with a nearly empty trending window, 19 MB of mapped executable included, for about 350 more
page faults per second and node. Turning huge pages off saves another 20 MiB, but that run's user
time was 20% to 30% higher. The peak during the load, 400 to 500 MiB, barely changed.

## Page faults on real machines

That choice was measured on one machine, where a fault is cheap. On one of 121 one-core virtual machines, touching
200 MB took 20 to 25 ms per huge page, against 3.5 to 5 ms per 2 MB in small pages. The guest reports free huge pages to
its host after 2 s, and the host takes them away. A worker there took 0.8 huge and 1,100 small faults a second, so the
cluster as a whole had about a hundred 20 ms stalls a second, and every round waits for all of them.

`crates/gyre/src/allocator.rs` now purges only after bulk work, after growth by an eighth, every two minutes and near the limit,
and disables huge-page faults while epochs complete. Afterwards a worker took 0.2 faults per poll, about 140 a second
(at half the edges). The change went out together with the postponed tick, so its own gain in freshness is not known.

It has a cost. A graph that grows slowly by streaming lives in small pages, which cost 20% to 30% more user time in the
table above. And the first version made things worse in one place: moving the neighbor array took 250 to 320 ms in small pages,
until long-lived arrays were made to grow without copying.

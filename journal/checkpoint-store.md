# The checkpoint store

All figures are from one shared 32-core virtual machine whose load average was 18 to 90 during the
runs, so timings vary by a factor of up to two. Byte counts are exact.

## Problem

A 5-second gap leaves no time to move a worker's state over an 87 MB/s link, so a second copy must
already be on the machine that takes over, and at most a few seconds old. The planning figure was
500,000 small changed records every 3 s over 12 million live ones, on one core that also runs the
job. The store never serves a point lookup: it is written often and read once, in key order.

## Options

| Option | Why not |
|---|---|
| A full snapshot each time | 134 MB per 3 s at the planning figure, half of the link |
| An unsorted change log, with an occasional snapshot from the worker | The snapshot runs on the worker's thread, and every operator needs a second code path |
| An embedded key-value store (fjall, redb) | Their own threads and files bypass the simulator's disk, and we would pay for a write-ahead log, a memory table and lookups that we do not use |
| Sorted runs, and copying the merged runs too | Under the standard load, merges wrote 255 MB for 112 MB of deltas, so the link would carry 3.3 times the bytes |
| **Sorted runs, merged by each holder on its own** | Chosen. It costs a second merge, about 0.5% of a core |

Only the last was built; the others were rejected on these estimates.

## Runs are edges of a graph

The first sketch had a manifest per worker. It had to describe several uncommitted checkpoints, a
merge in progress, a download in progress and a fork, and be replaced atomically after each.

Forks were the surprise. Batches are deterministic, but checkpoints are not: an operator may
compact its state whenever an epoch retires. If instance A deletes a key in its first delta and
instance B in its second, then B's first delta followed by A's second keeps that key forever. So a
checkpoint is named by its epoch and a hash of its deltas.

With such names a run is an edge from one checkpoint to another, and its file name can say so. The
manifest disappears. Every operation creates or deletes one file, a crash needs no recovery logic,
and a merge is just a shortcut edge. Replication, re-replication, fetching for a restore and repair
become one protocol: list the path, and read the edges after the last common vertex.

Garbage collection keeps everything from the committed epoch on, whatever the view says about
holders. A stale view has an older committed epoch, so it can only keep too much. The alternative,
deleting when the view drops the node as a holder, needs view versions in every message.

## Cost per record

`cargo run --release -p gyre-checkpoint --features testing --example run_speed` uses 12 million
records with random 8-byte keys and 3-byte values in 32 tables, and deltas of 500,000. Ranges are
over all runs of the current code, fsync included.

| Operation | ns per record |
|---|---|
| Sort and save a delta | 63 to 141 |
| Sort and save all 12 million | 234 to 283 |
| Read one run | 17 to 20 |
| Read a base and 8 deltas | 36 to 50 |
| Merge 4 deltas | 75 to 83 |
| Merge everything | 60 to 72 |

A key's first 16 bytes live in a `u128`, so decoding a prefix-compressed key is one load, one shift
and two masks, and most comparisons are one integer comparison. The sort key packs 12 key bytes and
the entry's offset into another `u128`. Both were there from the start, so their own gain is unknown.

**A change that gained nothing.** A profile put 37% of the benchmark in postcard's varint decoder,
which reads the lengths of a delta's entries. Replacing it with a length byte left the benchmark's
user time unchanged: 5.35 to 5.87 s before, 5.57 to 6.25 s after, alternating three times. The
decoder was only the first instruction to touch each entry in sorted order, so the samples were
cache misses. Prefetching would be the fix.

**The wrong guess was the workload.** The graph and rank operators checkpoint blocks and change logs,
not one record per account. With 5 million edges per worker under the standard load (3 workers,
40 s), a delta is 2.9 MB and a checkpoint 40 to 66 MB. The store's thread, which also holds a second
worker's copy, used 0.50 s of processor time in those 40 s, and 2.5% of the node's samples in a
second run. Per-record work does not show in that profile, so the prefetch was not written.

## 7.5 GB per node

`examples/large_state`, two workers and a spare in one process, on one disk, with 2 MB/s of changes
per worker. The last worker's node is stopped and its disk deleted. Every epoch's output was verified
in each of these runs.

| State per worker | Built and on two disks | Load from the local disk | Longest gap | Next checkpoint committed |
|---|---|---|---|---|
| 0.5 GB | 7.6 s | 0.5 s | 0.68 s | 5.0 s |
| 2 GB | 22.5 s | 2.2 to 2.3 s | 2.9 s | 13.6 s |
| 3 GB | 30.1 s | 2.8 s | 3.6 s | 19.4 s |
| 7.5 GB | 151 s | 6.0 to 7.0 s | 8.4 s | 28.8 s |

In the 7.5 GB run the controller had moved worker 0 to the spare before the failure; that run kept
no log, so the reason is unknown.

A checkpoint was 6.0 to 6.3 MB at every size, and the longest gap between completions without a
failure was 113 to 164 ms with 100 ms epochs. Loading runs at about 1.1 GB/s. The files may have been
in the page cache, so a slower disk would be the limit. Above roughly 4 GB per worker the 5-second
target needs hot standby or more workers per machine, which restore in parallel. On an 87 MB/s
link, the second copy of 7.5 GB would take 86 s to rebuild.

## What the large runs found

- **Downloads started again from byte 0** after two seconds of silence. This was found by reading
  the code after the 151 s run, and it is not known whether it happened there. A run's id determines
  its bytes, so a download now continues, even from the other holder.
- **The store filled the disk and stopped the node.** A second 7.5 GB run had only 29 GB of the
  31 GB it needed. The store handled `ENOSPC` as designed and retried, but it had used the last byte,
  so the input log's next write failed and two nodes exited. Refusing input at `min_free_disk_bytes`
  had protected nothing, because checkpoints grow without input. Checkpoints and spill files now
  leave a quarter of that amount free, and a file is started only if all of it fits.

## The merge threshold is part of the recovery time

All runs were first merged when the deltas reached 75% of the base, chosen for little rewriting. On
32 one-core machines the same worker's checkpoint then measured 90 to 140 MB, and each megabyte that
a spare fetches takes over 20 ms. The threshold is now 30%, which by calculation caps that
checkpoint near 105 MB and rewrites about twice as many bytes per changed byte. The figures above
were measured at 75%. It has since become 50%; see [the cost of a checkpoint](checkpoint-cost.md).

## Where a restore spends its time

Of 0.8 s of processor time for 70 MB, reading and merging the runs took under 0.03 s. The rest was
flat: the kernel zeroing new pages 0.16 s, neighbor lists 0.10 s, the authors' groups 0.08 s, masses
0.06 s, and growing arrays 0.07 s. Four changes were made together, so their separate gains are
unknown: a varint decoder without a branch on the length, growing the masses once per block, doubling
the neighbor array instead of growing it by an eighth, and looking up groups in batches.

| Per worker, 74 MB, alternating | Before | After |
|---|---|---|
| Processor time except zeroing, ms | 548, 595, 625 | 516, 548, 487 |
| Zeroing pages, ms | 494, 128, 606 | 499, 660, 114 |

The gain is about 12%. The first wall-clock runs showed a factor of three, which was an artifact:
the cost of touching a page for the first time varies fivefold from run to run on this virtual
machine. An idle spare could touch its memory in advance; that was not tried.

## Not done

- A merge rewrites tables that only one run has. Copying their blocks would skip the decoding.
- A table is sorted in one slice, with 16 bytes of memory per entry.
- A delta is whole in memory before it is saved, which doubles the memory after a bulk load of a job
  whose checkpoint is as large as its state.

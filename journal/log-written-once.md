# Writing the log once

## Problem

Every record went to the write-ahead log and again to a segment: 135 bytes per event on the device, against a floor of 3 × 20.5 and a goal of 100 for the
whole system.

## Options

An append with its sync took 180 to 215 µs of CPU on ext4 without a journal, and an overwrite 80 to 85 µs, from 4 to 200 KB. A byte that is written once must be
appended, so small commits are cheaper if they are written twice.

| Option | Syncs per commit of n replicas | Verdict |
|---|---|---|
| Keep the write-ahead log's files, and let segments point into them | 1 append | Not built. Idle nodes would append too, a moved replica leaves garbage, and repair could not rewrite in place. |
| Segments are the log, and recovery scans their ends | n appends | Not built. It saves 85 µs and a sector per commit over the next, about 0.04 µs per event at the full load. Two files would decide what is durable, and each would have to tell torn writes from corruption. |
| **Large appends go to the segment, and the write-ahead log refers to them** | n appends and 1 overwrite; small ones 1 overwrite | Chosen |

Blocks shrank from 512 to 32 KiB. Their ends still depend only on the entries, which repair needs, while the time of the write is free. A segment of an earlier
release that has been extended has both sizes, so its repair does not reproduce the later offsets.

## Result

Bytes that the log threads submitted to the device, by `block:block_bio_queue`, in 10 s. Old and new ran side by side on a busy machine.

| Load | Before | After |
|---|---|---|
| 562,500 events/s in 38 KB batches, six nodes; two runs | 134, 135 | 85, 81 |
| 93,750 events/s in 6 KB batches, three nodes; two runs | 210, 193 | 180, 193 |

The remaining 20 bytes are sectors: the reference, and the rewritten end of the segment. They fall with the batch size. The log threads' CPU time did not change
at the first load, 0.72 µs per event, although it includes the gain of [group commit](input-fixed-costs.md).

**Cost.** Damage to a block of the last 32 MiB, found at a restart, now rolls the replica back like a corrupt write-ahead log.

**Mistakes.** A pending block could start a segment, which made the previous one look deletable after the next checkpoint, for ever; a random schedule hung in that
loop. The test of unknown versions showed that recovery had always extended the last segment without reading its header.

## A denser encoding

Not built. Ids are 9.6 of the 20.5 bytes, and a batch rarely repeats one. Shorter length fields would save about 1.6 bytes. [Compression](log-compression.md) with
zstd 1 saves 5 bytes per copy. Done once by the receiving node, that is 15 bytes of disk and 10 of network per event, for about 0.18 µs. It is the next step if disks bind.

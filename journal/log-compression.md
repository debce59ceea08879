# Compressing the log, and forecasting disk space

## Problem

The log keeps three copies of every event, which is terabytes a day at the full load. Blocks of small entries already use
LZ4. Would a codec pay for the others?

## Measurement

One node received one of 64 producers of the full standard stream:
`gyre bench --edges 2B --shard 0/64 --producers 64 --duration 40s --binary`. Its 937,500 events left 19,050,538 bytes of
segments and less than one unflushed block, so an event takes 20.3 to 20.9 bytes per copy, and a block of 512 KiB holds about 25,500.

The segments were compressed in such blocks with liblz4 1.9.4 and libzstd 1.5.4. The times are thread CPU time, the range of three
passes, on an AMD EPYC with about three runnable threads per core.

| Codec | Size | Bytes per event, three copies | ms to compress a block | ns per event and copy | ms to decompress |
|---|---|---|---|---|---|
| None | 100% | 62 | | | |
| LZ4 | 85% | 52 | 1.5-1.7 | 63 | 0.2 |
| zstd -1 | 82% | 50 | 2.1 | 83 | 0.4 |
| zstd 1 | 76% | 47 | 2.9-3.0 | 115 | 0.8 |
| zstd 3 | 70% | 43 | 6.4-6.5 | 250 | 0.9 |
| zstd 9 | 68% | 42 | 20-22 | 830 | 1.2-1.3 |
| zstd 19 | 66% | 41 | 155-178 | 6,500 | 0.9-1.1 |

An id has 30 random bits besides the account's number, and a block sees few of 100 million accounts twice.

## Decision

Not built. The average cost would be small: a node with three of 64 partitions would spend 0.8% of its core on zstd 1.
But it comes as a pause of 3 ms on the thread that acknowledges, and all replicas close a block at the same entry, so the
quorum does not hide it. By that estimate nearly 1% of the batches would wait, which is where the p99 of 20 ms lies; this was not run.

Rewriting closed segments on a background thread avoids the pause, but adds a third write of every byte to the disk whose syncs set
that latency, and a second writer beside repair and pruning. Either way a disk would last 1.3 to 1.4 times as long, so a
cluster that needs `retention.max_age` or an archive would still need it. Archived objects and backups use LZ4, off this path.

## Forecast

`gyre init` knows neither the disks nor the rate, so it states the lifetime of 100 GB at three rates. `gyre status` fits a line to
each node's free space over the last hour. The log's own write rate would be steadier, but it ignores pruning, archiving,
checkpoints and other users of the disk, and so would predict the end of a cluster that is in balance.

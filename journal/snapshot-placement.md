# Where a snapshot runs, and how fast

## Problem

A snapshot took [392 and 470 s](time-table-0.5.0.md#snapshots-restarts-and-repairs) on 21 machines, where 300 s are allowed. The nodes' logs of the second run show why:

| Phase | Seconds | Cause |
|---|---|---|
| Shuffle | 174 | Seven machines led four partitions each, and sent 2.5 GB at 30% of their rate. The next snapshot's shuffle took 39 s. |
| Write | 107 to 173 | The count for four leaders is 108 s at half of the rate, and 180 s at 30%. The rate fell from 8 incomplete epochs, and 6 or 7 are normal. |
| Check | 10 to 44, and 122 for two shards | Both were on one machine, beside a shard that took 44 s, and computed for under 10 s. Their time fits reads from a remote leader, which were paced as four times as expensive. |

On quiet machines, the same build took 315 s: 129, 101 and 83, again with two slow checks.

**Wrong guess:** that the last machine was slow. The spares ran no shard, although each held the third replica of four partitions.

## Changes

All gains are counts. None was timed by itself.

| Change | Gain at the full load |
|---|---|
| A shard runs on a replica with under half of the busiest node's workers, if its runs fit on that disk | No busy machine reads, shuffles, sorts or checks. Each is spared 5 GB on its link, 3 GB of temporary files and about 400 s of thread time. |
| A merge reads sealed epochs from its local follower. Only the first page and the count of parts come from the leader. | Without it, the first change would pull the whole log over the leaders' links. A leader's move no longer slows a shard: 122 s become 14. |
| A node without workers gives its whole rate | The first shuffle takes 55 s instead of 174 |
| The controller sets the pace, and slows a merge only beyond twice the backlog before it, plus 3 epochs | The write takes 82 s instead of up to 173, or 122 s if seven machines lead everything |
| A merge also slows down while a lost worker's checkpoints are copied | The twin receives 10 MB/s less beside the transfer |

**Cost.** A spare's parts take one more hop to their leader, so a busy machine's link carries 4 GB in the write instead of 3. A change of the pace is a view, at most one in 2 s.

## Measured on one machine

Nine processes, of which three are spares, with 12 partitions, two copies, 10 million edges and `rebuild_bytes_per_second` of 2.4 MB, under a light stream. The rate limit decides these times, so they confirm the counts
and say nothing about freshness. A shard has a hundredth of its full size, and its load is fully sorted. The builds ran side by side.

| Build | Most partitions that one node leads | Shuffle; write; check, s | The whole prune |
|---|---|---|---|
| Before | 4; 4 | 11; 20; 4.2, and 13; 22; 4.2 | 36; 40 |
| After | 4; 4 | 7; 24; 2.2, twice | 36; 36 |
| After | 2 | 7; 17; 2.3 | 28 |

So where one machine leads four partitions, the further hop costs nearly what the other phases gain. The backoff and the remote check, which were most of the excess at full size, did not occur here.

## Not built

| Option | Objection |
|---|---|
| Let the spares lead during the write | Busy machines would only receive, 2 GB each. But every receipt and seal would cross a link that sends 80 MB/s. |
| No limit at all between spares | `rebuild_bytes_per_second` in both directions is already about their link, which also carries probes and often the metadata group |
| Each node compares with its own usual backlog | A spare has no worker that measures one, and its parts load the others |

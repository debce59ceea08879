# The speed of a snapshot

## Problem

The first snapshot of the standard load took 1,070 s on 15 four-core machines, with its 8 threads 15% busy: about 145 s to read, 225 to sort, 240 to write and 420 to check. Input stopped meanwhile.
Each worker had one remote read, one section per peer and one append in flight. A finished part was also noticed only at the next timer. Any host's failure discarded all runs.

## The limit

These are counts for 2 billion edges: a load of 20 GB, a snapshot of 14 GB, 28 partitions, and 14 machines with two leaders each. A machine's link carries 100 MB/s for both directions together, of which the job takes about half.

| Phase | Bytes on a machine's link, 0.4.0's design on 14 hosts | Now | At the whole link | At 48 MiB/s, the default for both directions | Other bounds |
|---|---|---|---|---|---|
| Read | 2.7 GB | 0 | | | 1.4 GB of local reads at 48 MiB/s: 28 s, beside the shuffle. Later snapshots read 3 GB. |
| Shuffle of the first snapshot | 3.2 GB | 3.2 GB | 32 s | 63 s | 0.2 µs per edge for this and the next row: 14 s per thread |
| Shuffle of a later one | 2.9 GB | 0.9 GB | 9 s | 18 s | The 3 GB of reads: 60 s |
| Write | 6 GB | 4 GB | 40 s | 79 s | |
| Check | 7 to 8 GB | 0 | | | 1.2 GB of local reads: 24 s |
| **First; later** | **20 GB** | **7.2; 4.9 GB** | **72; 49 s** | **166; 163 s** | |

So the share of the link decides the time, and bytes were the thing to cut. With four leaders on each of seven machines, those carry nearly twice as much.

## Changes

**One worker per partition, on its leader.** Its reads are local, and the indexes of its parts are multiples of the partition count, so all go to that partition and need no forwarding. The format is unchanged.
The next merge then finds each shard's parts on its own host. The number of shards no longer depends on which nodes are up, which was the reason for the power of two.
Reading a follower's replica instead would spread the shuffle, but the leader reads each page too, and the parts take one more hop.

**Numbered streams.** The payloads of a partition have the same numbers for every reader. A receiver asks any worker for its shard from some number on, so no sender holds state that matters, and sessions are gone.
A pass over the log is just a request for another shard. Eight sections per stream are in flight, and 2 MiB of parts per worker.

| After the loss of a worker | Verdict |
|---|---|
| Start again, and skip the finished shards | All shards finish at about the same time, so it saves almost nothing |
| Rewind the readers, and omit what a receiver has | A node that restarts every few seconds stops all shards |
| **A second sweep for the new worker, at a lower priority** | The others keep their runs and finish. The log is read locally once more, and one shard is sent. |
| Runs that survive a restart | Not built. It would need syncs and a manifest, and does not help a lost machine. |

The view records each finished share. A worker stays on a host that has restarted once, and leaves after two restarts in ten minutes.

**Small, paced pieces.** A section is closed at 64 kB, and a part has 2^15 edges, or 230 kB instead of 900. A node sends half of `rebuild_bytes_per_second`, 30% at a backlog of epochs, and all of it while no event is pending
or a disk has less than a quarter of its share of a snapshot left for input. A part is charged with its replication.

**The check hashes the stored parts,** and compares the sum with the digests in the summary of the snapshot's last epoch. It shares no code with the merger, and no later event can hide a wrong edge, so it is stricter than the second merge.
It and every merge also compare the parts of all partitions with `part_count`.

| Source of the expected digest | Verdict |
|---|---|
| The writer merges the window too, and reports the difference | The writer would vouch for itself |
| Digests of sparse epochs in the view | A snapshot could end only at those |
| **Keep the summaries of the window before the first stored epoch** | About 1 MB. No client can read them. |

An erasure and a full metadata disk delete those summaries. The second merge therefore remains for the next snapshot, and for the first one after an upgrade.
**Wrong guess:** that the pruner alone could delete them. A disk that is too full for a snapshot then kept them, and `summaries_leave_space_for_the_prune_that_deletes_them` failed.

**The pruner counts the expired input of 16 partitions at once.** At one page per round trip of 25 to 60 ms, it counted 17 to 40 MB/s, while 33 MB/s expire. That is a count; it was not seen in a run.

**Parts count against the disk reserve.** Input leaves what is still to be written, and a whole share minus the local segments that the commit deletes. Crediting the parts without that second term would leave a node whose partitions
have little input without space for any later snapshot.

## Measured

Six node processes with 30 million edges and 2,000 events/s, `rebuild_bytes_per_second` of 48 MiB, and a proxy that delays each direction by 10 ms. The machine's load average was about 100 on 32 cores, so the times are noisy; the bytes are not.
The runs alternated, and include the check. The changes were not timed separately.

| | First snapshot, seconds | Second, seconds | Bytes between nodes, first | Second |
|---|---|---|---|---|
| Before | 107, 49 | 58, 58 | 1,137, 1,076 MB | 1,205, 1,206 MB |
| Now | 17, 13 | 20, 37 | 533, 529 MB | 384, 396 MB |

Without the proxy, the first snapshot took 15 s before and 11 s now. With a node killed in its shuffle, it took 15 s and 548 MB instead of 538.

## On 15 machines

One run of the first commit, with 2 billion edges under the standard load. Seven machines led four partitions each. The snapshot had 13.8 GB.

| Phase | Seconds | The count for these leaders | Freshness p99 of single seconds; 0.6 s without a snapshot |
|---|---|---|---|
| Shuffle | 115 | 130 at half of the rate | 1.3 to 2.4 s |
| Write | 62 to 83 | 120 at half of the rate, 60 at all of it | 0.6 to 1.0 s |
| Check | 42, of which 1.8 busy | 41 at the limit on reads | No input came |
| **All** | **242** | | |

The disks were full by the end, and refused input, so the later phases may have had less load. Every phase ran at its pace. Three changes followed, after which a snapshot under an unbroken load took [392 and 470 s](time-table-0.5.0.md#snapshots-restarts-and-repairs):

- Leaders are spread over all machines, which by the count halves each phase.
- Local reads have four times the link's share: 96 MiB/s beside input, and 192 without. That halves the reads in the first table.
- A snapshot slows down beyond 7 incomplete epochs, and no longer beyond a repair's 10. Whether the shuffle hurt freshness through the link, the reads on the log's thread or the runs' writes is not known.

[A later change](snapshot-placement.md) has moved the shards to idle replicas, and replaced that pacing.

## What remains

- A worker that starts again repeats its whole share, and paces the parts that the log already has. If every node restarts more often than a share takes, no snapshot finishes, and `snapshot_failure` does not say so.
- A snapshot of a user's job, a cut link between two hosts, and a corrupt run still start the attempt again.
- The events of a later snapshot are read together with the previous parts between them, so those are read twice.
- The runs are freed only at the end of the write, because each temporary file holds blocks of several runs.
- Old epochs and candidates read through the Log service's feeds, which are unchanged. They compare each partition's parts with its leader's count, but not their sum with `part_count`.

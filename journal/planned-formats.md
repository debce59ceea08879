# What later features will store

## Problem

Snapshots by merging, `delete_account` and views all need new stored data. Deciding it now lets the containers change once. Only the digests of the
edges and the seeds are built; the rest of this entry is a plan.

## Digests beside a summary

A summary's payload ends with a map from `StateDigest` to `u64`. Two payloads agree if the digests that both have are equal, so the epochs of earlier
releases, which have none, still compare. `ViewDefinitions` and `ViewResults` will be further variants. A deployment with other settings compares all digests today, and must then skip `ViewResults`.

A field of the metadata's summary record was the alternative. It would have had to pass through offers, the feed, backups and imports, and through the
references of idle epochs. The payload already does, and the control plane need not know what a job digests.

    edges = sum of mix(mix(target) + (mix(source) >> 32))
    seeds = sum of mix(account)

No worker stores both ids of an edge: a list holds the other account's handle.

| Option | Verdict |
|---|---|
| Sum the events where they are decoded | Wrong: a repeated follow changes nothing |
| Sum ids weighted by degrees | Free, but blind to two edges that swap their targets |
| Carry the other id through `graph.decode` and the sorter | Not built: a load would buffer it for every edge |
| **Send each effective change to its target's worker, with 32 bits of the source's hash** | Misses a wrong source once in 2^32 |

The cost, in `gyre-social`'s `benchmark` with 20 million edges, 4 workers and 15,000 events per epoch, per worker:

| | Without | With |
|---|---|---|
| Bytes sent per epoch | 152.4 kB | 156.0 kB |
| Processor time per epoch, median and range of 7 alternating runs | 16.3 ms (15.1-16.9) | 16.8 ms (14.6-17.2) |
| Time for 200 epochs, on a busy machine | 4.6 s (3.8-6.3) | 4.7 s (4.2-6.5) |
| Rounds per epoch, and in the load | 34, 89 | 34, 92 |
| Bytes sent in the load | 96 MB | 119 MB |
| Peak memory of the whole process, 3 runs | 1.66-1.68 GB | 1.71-1.79 GB |

The load's bytes matter most, because its batches are retained until the first checkpoint. A load from a sorted file could take the digest from that file.

Two tests noticed the new schedule:

- `last_estimate_lists_the_top_accounts_after_their_ranks_fall` sampled after a random number of steps, and saw the last iteration only by luck. It now observes every step.
- On an intermediate commit, simulator seed 15 crashed a node beside its twin's unscrubbed corrupt checkpoint, and all workers restarted. That is the
  [known issue](bugs/corrupt-twin-loses-its-checkpoint.md). The seed passes again only because other changes moved its schedule.

## `delete_account`

It is a graph event, so that it keeps its position among the edge events: the kind of `remove_seed`, with the value 1 in the three bits that hold an edge's target width.

Those bits look free, but every release ignores them in a seed event, and a client's own encoder may have set them. A saved `remove_seed` would then
become a deletion. So they count only if the top bit of the batch's version byte is set, which every release refuses. A writer sets it only in a batch
with a deletion. All other batches keep their bytes, and so the hashes by which a retry is recognized.

## A view's definition

It is a batch of a new `BatchKind`, which reaches the job as a new `InputKind`. The log's record needs no change. Its `event_count` is 0, and its payload is a
tagged value: the name, and the definition or none for a deletion. The condition is stored as text. All of them go to partition 0, which orders them.

`GET /v1/events` passes only `BatchKind::Events`. The coalescer, the window filter and the compaction must keep such a batch, and a snapshot carries the definitions in force.

## `rank.scale`

It is a key of the stored job file and of the job's identity, and needs no format.

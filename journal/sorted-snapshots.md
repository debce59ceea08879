# Sorted loads and merged snapshots

## Problem

An initial load took 17.7 bytes per edge on each connection and replica. A snapshot held the graph in hash sets, and its check ran the job again, so pruning failed once a node was a third full.

## The format

A sorted batch is a second encoding of an event batch, so workers, `verify`, backups and the archive read it unchanged. It has no checksum of its own, because each of its containers has one.

Ids of the standard load have 57 random bits, and an account has 20 edges, so a list of that length needs 7.0 bytes per edge. These are bytes per edge for runs of the 2 billion edges, which are generated unsorted:

| Edges in a run | 2^15 | 2^20 | 2^23 | **2^25** | 2^26 | 2^27 | All of a fifteenth of the sources |
|---|---|---|---|---|---|---|---|
| **By source** | 12.6 | 11.8 | 11.0 | **10.1** | 9.5 | 8.8 | 6.84 |
| By target | 12.3 | 11.2 | 10.2 | 9.3 | 8.8 | 8.3 | |

Encoding took 16 to 43 ns per edge and decoding 8 to 24, on a busy machine. The order by source wins because `graph.decode` omits a repeated source. A run of 2^25 needs about 1.5 GB in the client.

A dictionary of ids would reach 3.3 bytes by my count, but only if it covers the whole graph, which no worker may hold. A full sort in the client needs as much temporary disk as the load.

## A load stays in Raft entries

Three replicas must receive the bytes either way. Each of 15 machines receives 4.0 GB and up to 1.3 GB that it forwards, which is 53 s at 100 MB/s instead of 94 s. Files beside the log
would save the write-ahead log's copy, but no network bytes. One node still keeps 20 GB.

## The merge

| Option | Verdict |
|---|---|
| An external sort inside `CompactedJob` | The feed and the exchange each hold a whole epoch, and the previous snapshot is one |
| No files, and a pass over the log per range of keys | About ten passes to stay within 5% of the memory |
| **Read pages, shuffle them with their positions, and sort on disk** | One pass, and one temporary copy |

A removal is kept until every reader has passed its position. All runs are merged whenever they have doubled, so they follow the size of the graph and not that of the log.

The summary of a snapshot's own epoch is already pruned. So the check is a second merge, of the new snapshot with the log through the first stored epoch, whose output is only hashed. That doubles the work,
and needs no further code or retention. An extension keeps the rebuild, which also tests its declared window.

**Wrong guess.** I lowered the disk reserve to the size of a sorted snapshot, and `input_leaves_space_for_the_snapshot_that_replaces_it` failed. The reserve now also covers the parts' copy in the write-ahead log.

## What remains

- **Snapshots are still in the log.** With a long `max_age`, each stays for that time, live feeds read and skip its parts, and the reserve and its known issue remain. The plan is a second Raft group per
  partition with the same placement, whose log starts at the committed snapshot. That reuses segments, labels, scrubbing and repair. It needs a way to create a group in an existing cluster that an empty disk
  cannot repeat, a report that counts a move only when both groups have finished it, and a section in backups.
- The previous snapshot is shuffled and sorted again, although it is already sorted. A partition takes one part per 200 ms.
- Rebuilds and deployments still receive a snapshot as one epoch.

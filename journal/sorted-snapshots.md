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

**Deletions and views.** A `delete_account` goes to every shard. A change has the position of its batch and the number of deletions before it, and the merge drops it if a deletion of either
account follows. A compaction then forgets the deletions behind its frontier. The newest catalog of views is the last part of shard 0.

## Snapshots stay in the log

The plan was a second Raft group per partition, whose log starts at the committed snapshot. It needs a way to create a group that an empty disk cannot repeat, moves that wait for both groups,
and a section in backups and in the archive. I counted first what it would save. S is the snapshot, R the retained input, and I the expired input that triggers the next snapshot. All are per replica.

| Design | Peak | Standard load, `max_age` of an hour: S = 14 GB, R = 120 GB | Of a day: R = 2,660 GB | Snapshot bytes per byte of input, at an hour |
|---|---|---|---|---|
| In the log, I = S/2, as before | R + I + 2S + RS/I | 395 GB | 8,015 GB | 2 |
| Separate files, I = S/2 | R + I + 2S | 155 GB | 2,695 GB | 2 |
| Separate files, I = √(RS) | The same | 189 GB | 2,881 GB | 0.34 |
| **In the log, I = √(RS)** | R + 2√(RS) + 2S | 230 GB | 3,074 GB | 0.34 |

The old rule tripled the log, which nobody had seen because no run had a long `max_age`. Separate files with that rule would write a snapshot without a pause, and triple the log's disk and network bytes.
At an equal rate of writing they save 18% at an hour and 6% at a day, and nothing before the first prune. So I changed only the rule. The pruner takes R/I from the numbers of epochs, and needs no count of retained bytes.
A manual prune keeps I = S/2, since its operator sets the pace.

It is not as good in one respect: a deleted account's id stays in the parts of earlier snapshots until their epochs are pruned.

**A load and ten minutes.** With 50 million edges on six nodes and two copies, the disks peaked at the end of the load, with 19 bytes per edge of log, 22 of retained batches and 13 of checkpoints.
The stream then added 62 bytes per event to the log and 39 to the checkpoints. For 2 billion edges the load's log has 30 bytes per edge, so each of 15 machines should peak at 8.7 GB in the load and
reach 11.8 GB after ten minutes. Its reserve is a further 3.3 GB of free space. A fully sorted load outside the log would save 1.3 GB. These figures are extrapolated.

## A full disk beside full memory

The runs need one more copy of the snapshot, on disk or in memory.

| Option | Verdict |
|---|---|
| Add the runs to the reserve | One node with 2 billion edges would reserve about 38 GB instead of 17 |
| Merge the previous snapshot in place | It does not help the first snapshot, or other numbers of hosts |
| **Leave the reserve alone, use memory, and then 4, 16 or 64 passes** | Each pass reads the whole input, but only a cluster that is short of both pays that |

A merge whose runs are on disk no longer has a memory budget. The measured growth included that of the live job, so a worker that moved in could fail a snapshot for ten minutes.
One node with 20 million edges, a disk that refused input, and 70 MB of memory for about 150 MB of runs was freed in 31 s.

## Cost

| Run | Extra resident memory | Time |
|---|---|---|
| 24 million edges, four nodes of 370 MB, buffers of 8 MiB; two snapshots | 12.5% and 9.6% | 25 and 27 s |
| The same, with buffers of 1/512 of the memory limit, here 3.9 MB | 6.8% and 4.7% | 25 and 34 s |
| 100 million edges, one node of 1.6 GB, 8 MiB | 3.6%, which is 57 MB | 105 s, of which 60 s at the rate limit of the parts |

The last took 0.4 µs of processor time per edge for both merges, and 7.4 bytes per edge of temporary files for a snapshot of 5.9. A snapshot of the standard load once per √(RS) then costs about 0.4 µs per event at an
hour, besides reading the expired input. Hashing the parts would take about 20 ns per edge, so the check is ten times its floor.

In the first run with faults, a node that had just returned had the most free memory and got the whole merge. At the full load that would be 20 GB of files on one disk, so hosts now count equally.
Their number is a power of two, because an attempt on another number writes other parts and leaves the earlier ones in the log.

## The hour under faults

`benchmarks/long_operation.py` ran on four nodes with limits of 640 MB, on a shared machine whose load average was 60 to 280, so its latencies say little. Its last epoch equals the reference,
14 snapshots were committed, and the log stayed between 55 and 144 bytes per edge from minute 3 on. **It missed its target:** a quarter of the events were refused, the graph grew from 16 to only 28 million edges,
and p99 was 25 s. After a failure, the lost copy started on a node that already had a worker and then refused input for the whole cluster. Such a copy now waits.

A second run had that fix, and `--edges 10000000 --rate 48000 --minutes 35 --memory-limit-mb 490`. The graph doubled under 34 faults, the fullest node ended at 71%, and the last epoch equals the reference.
Memory fell from 105 to 63 bytes per edge, and disk use stayed between 156 and 226. Five snapshots without a fault took 1.2% to 4.3% more memory, and up to 11.6% on one node. **It missed too:** 1.1% of the events
were refused, and seven minutes had a p99 above 1 s, at most 7.6 s. p99 was 1.6 s during snapshots and 0.59 s without; in a run without faults it was 223 and 216 ms.

One cause of the refusals was a new metadata leader, which had no reports of memory and started the waiting copy. That is fixed, and so is the move of a slow copy, but no run has either fix.
Nodes with one worker also passed the threshold briefly, because of [checkpoints and restores](memory-limit.md#short-rises).

| Later runs | Refused | Minutes above 1 s | Notes |
|---|---|---|---|
| 16 million edges, 490 MB, 12 minutes | 2.4% | 6, up to 4.9 s | Slow seconds followed a refusal, or overlapped a run of 1,000 nodes. `nice` had no effect, because the scheduler groups each session. |
| The same with the first rule for short rises, 450 MB, 9 minutes | 0.24% | 2, up to 1.5 s | One followed a refusal. In the other, builds raised the machine's I/O pressure to 30%, so later runs keep their data in memory. |
| The final rule, 10 million edges, 50,000 events/s, 460 MB, 34 minutes, 33 faults | 0 | 1, at 1.07 s | At most 290 ms for 30 minutes. From minute 31 a job of 19 cores shared the machine, and a second cluster slowed down at the same time. |
| The final rule, no faults, 16 million edges, `--mix 45/5/50`, 600 MB, 15 minutes | 0 | 0 | The graph doubled with a longest gap of 191 ms. |

Each equals the reference. Without faults, the four snapshots took 2.3%, 9.1%, 4.7% and 6.7% more memory. A periodic checkpoint alone raised the fullest node by 12% to 22%, and the second and the fourth
snapshot seem to overlap one. The median memory stayed at 60% of the limit while the graph doubled, because a node returns free pages only from that level.

Five `add_seed` requests on 32 million edges at 48,000 events/s caused gaps of 235 to 304 ms, against 131 ms without them.

### The full hour

The graph grew from 16 to 33 million edges through 59 faults, and the fullest node ended at a peak of 70%. Nothing was refused, and the last epoch equals the reference. p99 was 451 ms. The worst minutes had 1,130 and 974 ms,
while a benchmark with 16 workers ran on the same machine; the next had 647 ms. The manual has the other figures. The run of 34 minutes had a p99 of 418 ms, 1,073 ms in its worst minute, and no refusal.

## What remains

[A later change](snapshot-speed.md) has replaced the restart and the second merge.

- **A snapshot starts over if a host fails,** or freezes for longer than the failure timeout. By my count, one fault a minute makes a write at the standard load take about 14 minutes instead of 4.
- **Summaries are not archived.** They take 67 to 108 GB a year on each of three nodes: the metadata segments grew by 214 bytes per epoch, views included, over 3,657 epochs with 32 million edges,
  and [an earlier sample](tagged-encoding.md#smaller-summaries) had 344. `max_age` prunes them, and backups hold them. They could be a further chain of objects whose head is in the view, but the Control service would have to wait for the store
  in its reads by epoch and by time, and in those for `max_age`.
- The previous snapshot is shuffled and sorted again, although it is already sorted. If the summary of the snapshot's own epoch were kept until the commit, the check could hash the parts without a sort.
- Rebuilds and deployments still receive a snapshot as one epoch.

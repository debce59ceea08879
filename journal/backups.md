# Backups

## Problem

The only backup was a copy of the data directories. Five copies of a pruned three-node cluster at 60,000 events/s,
started with the build before this change:

| Copy | Outcome |
|---|---|
| `cp -r` of a few megabytes, twice | Ran |
| `log` and `metadata` 14 s newer than the checkpoints | Recomputed its state and ran |
| `log` 14 s newer than the rest | `replaying` without progress: the workers needed epoch 141, which the log had pruned |
| `metadata` 14 s newer than the rest | `input_lost`, but `gyre up` kept running |

So a quick trial suggests that copying works, and a copy of real size fails.

## What to copy

| Option | Verdict |
|---|---|
| Hard links of each node's files at a checkpoint | Restores fastest, but only on the same layout and node ids, and stores the log three times |
| Events through the public API, sent again | Loses offsets, receipts and `sealed_at`, and needs one request per seal |
| One copy of each partition's records, and the summaries | **Chosen.** It does not depend on the job or the layout |

The producers' table was the difficult part. It cannot be derived from a pruned log. It cannot be rolled back to an earlier
epoch either, because a batch overwrites the cursor. Cutting at a future seal would need the backup to seal, which changes the
epochs of a job with `interval_ms = 0`, and would wait forever on a stalled cluster. So each partition's state is captured
first. The highest open epoch among the captures stays open, and a partition that was captured earlier is advanced to it with
the records that are copied anyway.

A pin would protect a backup from pruning, but it makes the cluster rebuild that epoch in memory, and a killed command would
leave it behind. Instead all partitions are read at once from their oldest record, and a 410 restarts the backup.

## How to restore

Importing through Raft would need a mode in which the leaders accept foreign offsets and the controller waits. Instead each
founder writes its replicas before it starts, all with the same indexes. That is parallel, and the cluster then takes a path
that the simulator already covers: the loss of all checkpoints. A founder that imports again later is a member with an old disk.

A pruned log must not start at Raft's initial position. A member with an empty disk would match there, and apply the records
to an empty state. It starts one index later, so such a member receives the state.

The partition count and the hash seed stay, because receipts, event order and each producer's partition depend on them.

## Measurement

One run of a development build on one shared machine: three nodes with 10 million edges, 30,000 events/s, a window of 50 epochs and
`max_age = "5s"`, so that it pruned throughout. Three backups of 105 to 181 MiB took 0.8 to 1.0 s each, and no event was refused.
The last was restored from six workers in one group onto ten nodes with `base=2` and `rank=1x2`, which completed a new epoch after 8 s.

## Not done

Backups are not incremental, and a restore replays the whole retained log.

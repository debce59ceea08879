# Recovery without a checkpoint

## The problem

Release 0.1.0 answered a lost checkpoint by deleting all others and replaying from epoch 0, which a pruned log no longer
has. To reproduce it, run 7 nodes under `--demo` with `max_age = "10s"` and `window_epochs = 50` until input is deleted,
stop them, and start the two holders of one checkpoint 170 s after the rest. One run each, on one busy machine:

| Build | After the holders return |
|---|---|
| 0.1.0 | Still `replaying` after 40 s. Every node has deleted its checkpoints, the two holders included. |
| This design | Restores the former checkpoints. The next 100 epochs of 100 ms are complete after 10.3 s. |
| This design, on the data that 0.1.0 left | Starts from the snapshot. The same takes 16.7 s from the start of the processes. |

A change of the operators' state format needs the same path, so it is also the migration.

## Starting from the snapshot

The snapshot has the edges and seeds before epoch S, and S is at most the start of the window of V, the first epoch with
a stored summary. Each partition's parts are therefore fed as epoch S - 1, and the log follows unchanged. That restores the
window with its epochs, with no change to trending. `units_per_seed` is the only state that depends on deleted history.

| Option for `units_per_seed` | Verdict |
|---|---|
| Store it in the snapshot | The snapshots of 0.1.0 lack it, and the summary of S - 1 is deleted |
| An input record with the value of V | Every decoder must skip it, the value must travel to workers without a partition, and a change at V costs a second full rank computation |
| **A variant of the job that pins V's value through V** | Chosen. It is one method, `Job::resume_from_snapshot`, and rebuilds of old epochs use it too |

The first two were rejected by reasoning, not built. The choice has four consequences:

- Results before V are inexact. They are pruned, and workers refuse them even to a node with a stale view.
- A restored worker runs the ordinary job, so no checkpoint is taken before V, and one is forced at V. Until then the
  batches of up to a whole window are retained, or discarded if the disk is short.
- (S, V) determines every batch. Instead of storing it in the view, the controller refuses commands that would change
  it while no checkpoint is committed.
- **Generations are no longer interchangeable.** Every replay from epoch 0 assigned the same handles, so neither batches nor
  queries named their generation. A start from a snapshot assigns others. Batches, queries and page cursors now carry it.

## Detecting another format

Recording the format in the view needs a rule for who changes it and when. Instead the format versions are part of the name
of the checkpoint directory. A new build reports no checkpoint, and the existing rule for a lost one does the rest. No build
can load foreign state, whatever its view says.

## Each deletion

The rule: nothing is deleted until its replacement is durable and usable.

| Deleted | When | Finding |
|---|---|---|
| Checkpoints of a former generation | Once a checkpoint at least as recent is committed, or any if the disk is full | **Was: at once.** The controller now also returns to them. Generations are numbered by view version, so a return never causes a number to be reused. |
| Archived objects | Before both the snapshot and the committed checkpoint | **Was: before the snapshot alone**, so a restore could miss input |
| Log segments | The same, after the write-ahead log has recorded it | Sound |
| A former snapshot | With its segments, once a rebuild has verified the next one | Was replaced even without a checkpoint; now postponed |
| Summaries | When pruned | V's is now needed; postponed likewise |
| Runs of a former holder, merged runs | Once no path to the committed checkpoint or a later one uses them | Sound |
| A log replica | Once the group has removed it, or its successor has caught up | Sound |
| Retained and spilled batches | At a committed checkpoint, a restart or a full disk | Sound: they are regenerated from the checkpoint |

## Pruning on a nearly full disk

Snapshot parts are appended like input, so the refusal that advised pruning also stopped it, and the writer retried
silently. Parts may now use half of `min_free_disk_bytes`, which leaves a quarter for checkpoints and a quarter for the logs.
A larger snapshot still cannot be written. `gyre prune` then fails with that cause.

## Limits

Recomputation was not timed on a large graph. A worker holds its partition's parts in memory at once, as it does epoch 0,
but they lie only in the partitions that the snapshot's hosts wrote to, so that load can be uneven.

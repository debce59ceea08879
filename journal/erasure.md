# Erasing a deleted account

## Problem

After a deletion and a prune, the account's id was still in `log/`, `metadata/` and `checkpoints/`:

| File | Why it keeps the id |
|---|---|
| Log and metadata segments | They are deleted whole, and the last one never |
| Write-ahead logs | A rotation overwrites only the start of a file, and its checkpoint has the unflushed entries |
| The first retained summary | It can be a delta of a pruned one. An idle cluster referred to that base forever. |
| Checkpoint runs | A block or a log record is rewritten only when enough else changes, and a worker without input releases no index |
| The committed snapshot | A new one must be worth its bytes |
| An earlier snapshot | Its parts lie in the epoch in which they were written, which may be retained |
| An archived object | It is deleted whole, and its hash names its successor |

## Decisions

- **Checkpoints: deploy the same layout again** (0.4.0). Workers that start from the snapshot never see the account, whatever their operators keep. That needs a second state,
  so [full checkpoints](erasure-without-deployment.md) have replaced it. What this entry says about the deployment describes 0.4.0.
- **Segments: close, copy, rename.** Zeroing pruned blocks in place shares sectors with retained ones, and a torn write could destroy those. The open segment's length is in the
  write-ahead log, so it is closed first.
- **Write-ahead logs: two rotations that are padded with zeros.** Truncating would give up the space that lets a full disk keep voting.
- **Summaries** refer to different content at most 128 epochs back. The bound of an erasure is that much earlier than the window alone would give.
- **Archived objects: overwrite under the same name.** The name has the directory's hash, and successors name it, so a new object would need a second chain. The pruned pages become zeros, and the retained
  commands of the last one follow the object as a frame. Storing them in that page's own range was rejected, because a suffix can compress worse than the whole. Cached directories stay valid.
  The leader also discards the records that it has collected for the next object. This overwrote the only copy, [lost input](bugs/erasure-destroys-archived-input.md), and was [replaced](archive-replacements.md).
- **Nodes keep no state about it,** so its driver polls, and a restart repeats a node's part. A request joins a running one with a later epoch, because two drivers would otherwise restart each other.

With 20 million edges on three nodes, a window of 100 epochs and 15,000 events/s, the command took 44 s on an overloaded machine, about half of it for the snapshot. No event was refused.

## The schedule

At first an erasure ran only on request, which broke the promise of a stated time. The pruner now takes the command's steps, each derived from the view, so a new pruner continues them.

| Finding the deletions | Verdict |
|---|---|
| Commit a note before each deletion is appended | Input would need the metadata group, and the epoch is unknown before the append |
| Count them in the summary | It changes a stored format |
| Scan the pruned input | A cluster without deletions would read that input once more. It was [added](bugs/erasure-reports-false-success.md) after 0.4.0. |
| **Test the header's flag in the two existing reads** | The pruner counts input that is not worth a snapshot, and a snapshot's merge reads all other. The commit of the snapshot records its deletions. |

The view keeps only the first and the last epoch. A manual prune by fewer than 128 epochs can therefore start an attempt that erases nothing.

The deployment is the dangerous step. A candidate has no memory budget, lowers `max_pending_bytes` as it grows, and competes for cores. So it starts only if 1.5 times the active workers' memory fits below 60% of each host's limit, which is checked
again at the placement. It is aborted at half of `max_pending_bytes`, at any refusal, on a nearly full disk, and when a node fails under a single copy. An operator's request replaces it, also under the same number. The interval is a day, because five slow minutes
are 0.35% of that, and every six hours would be 1.4%, which moves p99.

With 12 million edges on three nodes, a `max_age` of 20 s and 9,000 events/s, the fullest node rose from 218 to 371 MiB, which is 0.7 times its memory and not 1.5. The deployment took 87 s, and no event was refused. That is one run of a test build at a load
average of 200 to 285, so its latencies say nothing, and the factor stays. **The price:** the standard cluster uses 36% of its memory, where the limit is 24%, so it reports an overdue erasure until it gets spares or `--erase`.

## Earlier snapshots

A snapshot that is written at epoch p replaces the input before p − R, where R is `max_age`. It must hold every account that was deleted since, and it lies in epoch p. So an account outlives its pruning by up to R, and with regular deletions no schedule of snapshots avoids that.

| Option | Verdict |
|---|---|
| Overwrite the parts in retained segments | Not built. Backups, rebuilds, repairs and the recognition of saved parts assume that a retained entry never changes. It would scan 120 GB per hour of R. An archived object names each page's hash and has room for one replacement, so it needs a new format. |
| Encrypt the parts, and forget the key | A new format, and the key would lie in retained entries of the metadata log |
| Store snapshots outside the log | The real fix, and a [redesign](sorted-snapshots.md#snapshots-stay-in-the-log) |
| **Wait until those epochs are pruned, and erase again** | No new mechanism. The stated time includes R twice: for the snapshot of the previous erasure, and for this one's. |

The view records the last epoch of the snapshots that the first pass has found. Asking the log again would always find a later one. The command waits in the same way, and ignores earlier snapshots if no deletion is pending.

**A false success.** A partition remembered four snapshots, and each deployment writes one. The fourth identical command therefore reported success while the account was in the log. A partition now keeps the first and the last epoch of 32, and merges the older ones.

## Not solved

- `--erase` is not immediate while retained epochs hold an earlier snapshot, and fails if nothing will prune them. A test is expected to fail for that. It also counts a snapshot that is later than all pending deletions unless the view names it, because a part does not name its `next_epoch`.
- The bound is `window_epochs` + 128. For a window above 600 epochs, that exceeds the goal of max(`window_epochs`, 728) by up to 128.

## Tests

The end-to-end test decompresses each frame, decodes sorted batches, and searches for the id as text, as a varint, in both byte orders and at every bit offset. It first has to find the id in
all three directories, and afterwards a retained account. The storage test loses power at a random write of an erasure, and half of the random Raft schedules erase after each prune.
The automatic erasure is tested with the same search: under `max_age`, with the metadata leader and the pruner killed once its deployment has started, and while it is overdue. The [later tests](erasure-without-deployment.md#tests) include the simulator.

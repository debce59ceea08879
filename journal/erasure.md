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

- **Checkpoints: deploy the same layout again.** Workers that start from the snapshot never see the account, whatever their operators keep. Rewriting in place needs no second state,
  but it needs a signal that both copies and all holders obey, and every table would have to prove that it keeps no stale id. It was not built.
- **Segments: close, copy, rename.** Zeroing pruned blocks in place shares sectors with retained ones, and a torn write could destroy those. The open segment's length is in the
  write-ahead log, so it is closed first.
- **Write-ahead logs: two rotations that are padded with zeros.** Truncating would give up the space that lets a full disk keep voting.
- **Summaries** refer to different content at most 128 epochs back. The bound of an erasure is that much earlier than the window alone would give.
- **Archived objects: overwrite under the same name.** The name has the directory's hash, and successors name it, so a new object would need a second chain. The pruned pages become zeros, and the retained
  commands of the last one follow the object as a frame. Storing them in that page's own range was rejected, because a suffix can compress worse than the whole. Cached directories stay valid.
  The leader also discards the records that it has collected for the next object. This overwrites the only copy, so plain pruning does not do it.
- **Only on request.** An automatic erasure would start a deployment that nobody has asked for. Nodes keep no state about it, so the command polls, and a restart repeats a node's part.

With 20 million edges on three nodes, a window of 100 epochs and 15,000 events/s, the command took 44 s on an overloaded machine, about half of it for the snapshot. No event was refused.

## Not solved

Earlier snapshots in retained epochs stay until they are pruned. The command detects that and fails. With `max_age`, the retained epochs nearly always hold
an earlier snapshot. Storing snapshots outside the log would remove that case.

## Tests

The end-to-end test decompresses each frame, decodes sorted batches, and searches for the id as text, as a varint, in both byte orders and at every bit offset. It first has to find the id in
all three directories, and afterwards a retained account. The storage test loses power at a random write of an erasure, and half of the random Raft schedules erase after each prune.

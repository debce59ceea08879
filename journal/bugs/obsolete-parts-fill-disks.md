# Three snapshots at once filled the disks

**Found by** the 45-minute run at full size, which refused input for 30 s in its third snapshot.

**How it showed.** A zone's log had 32 GB of input, 14 GB of obsolete parts and 14 GB of the current snapshot. The pruner stayed idle, because a new snapshot "may be larger" than the expired input.

**Causes.** Parts lie in the epochs in which they were written, so they expire R + W after their snapshot's start, where R is the retained input and W that during the write.
The [rule](../sorted-snapshots.md#snapshots-stay-in-the-log) started the next snapshot after √(RS), slightly earlier, so those parts stayed for another period. And the count of what a snapshot frees omitted all parts.

| Start after, with R = 11.8, S = 14 and W = 4 GB | Input per period | Snapshots at the peak | The log's peak, counted |
|---|---|---|---|
| √(RS), as before | 12.9 GB | 3 | 71 GB |
| (R + W) / 2 | 7.9 GB | 3 | 66 GB |
| **R + W** | 15.8 GB | 2 | 60 GB |

**Fix.** With `max_age`, a due snapshot waits until the current one's parts expire, if that takes under S/2 of input and every disk has the space. If a disk has less than half of its share of S left,
a snapshot starts as soon as the expired input and parts exceed its size by an eighth. Parts count only then, because an idle cluster would otherwise replace its snapshot forever.

**Tests:** `snapshot_waits_for_the_parts_of_the_last_one_only_if_they_expire_soon` and `nearly_full_disk_starts_a_snapshot_once_obsolete_parts_make_it_free_space`.

**Cost.** Pruned input stays up to S/2 longer. A snapshot that a full disk or an erasure forces can still leave obsolete parts for one period.

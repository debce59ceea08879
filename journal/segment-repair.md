# Repairing a segment into a new file

**Problem.** Up to 0.4.0 a repair rewrote its segment in place, from the first retained entry on, with entries from other members only. That was harmless if it reproduced the file byte for byte.
After a prune it moved every block, which broke the chain of descriptors to the intact blocks behind the write position. A member also refused a whole fetch of 1 MiB if any block in it was unreadable.
Replicas with different damage in one segment could therefore destroy or withhold the only intact copy of an entry.

| Option | Verdict |
|---|---|
| In place, keeping the pruned entries so that no block moves | Peers no longer have those entries |
| In place, only the damaged block | Needs the former block boundaries, which an erasure or a damaged descriptor loses |
| **A new file, then a rename** | Chosen. Trimming for an erasure already worked that way, so both share one routine. |

The copy takes every entry that is readable and has the right term from the damaged file, and fetches only the others. A fetch returns the readable prefix.
In `replicas_with_different_damage_in_one_segment_repair_each_other`, each of three blocks is intact on one node only, and all three nodes recover.
The code that preserved old headers and block sizes for byte-equal rewrites is gone.

**Costs.** A repair needs free space for one segment, and starts over after a restart. One window remains: after a crash between the rename of the *last* segment and the next checkpoint, recovery applies the former length.
If the new file is longer, or shorter by less than a sector, that damages its last block, which is fetched again.

**Audit of the log's other rewrites.** A rotation of the write-ahead log overwrites only the older file. Recovery cuts only what no durable record refers to. The last sector is restored from a copy that is no longer read from the disk.
A sole voter whose write-ahead log is corrupt, in a cluster with other members, still replaces it with an empty replica; its segments stay. That was not changed.

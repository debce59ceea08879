# An erasure made nearly full disks refuse input repeatedly

**Found** in the [long run](../long-run.md). The third cause appeared only after the first two were fixed.

| Cause | Fix | Test, which failed without it |
|---|---|---|
| Every erasure forced a snapshot, even if the committed one followed all due deletions | It is forced only for a recorded deletion that the committed one does not follow by 128 epochs. `--erase` first waits for the scan, unless that fails. | `erasure_writes_no_snapshot_if_the_last_one_follows_the_deletion`, `attempt_forces_no_snapshot_if_the_committed_one_follows_the_deletion` |
| A needed one became the third in the log | With `max_age`, it waits for the regular one, unless every disk has three snapshots and a period's input left | `forced_snapshot_waits_for_the_regular_one_unless_an_extra_one_fits` |
| The second set of checkpoints counted as their peak, for which input leaves space for 5 to 10 minutes | The bytes that an erasure stores twice raise no peak | `workers_of_a_node_write_their_full_checkpoints_in_turn` |

The wait ends when the current snapshot's parts expire, for which the erasure would have to wait anyway. It can add up to a `max_age` to the removal of an earlier snapshot, and after an hour it is reported as overdue.
What the members must remove before a success is unchanged. A snapshot that is being written no longer counts as an earlier one if it covers the deletions.

**Wrong guess:** that no pending deletion means no snapshot. Release 0.4.0 could record an erasure although an earlier snapshot held the account, and the upgrade's `--erase` must remove those parts.
So pruned parts still force one: `erasure_removes_pruned_parts_of_an_earlier_snapshot_without_a_pending_deletion`.

## Measured

Three node processes had a tmpfs of 630 MiB each, 8 million edges, 45,000 events/s of the mix 10/10/80, a window of 30 s and a `max_age` of 12 s. Each run took seven minutes, with `gyre prune --erase` after about three.
Cells are the attempts that got 503, per run. The machine's load average was 80 to 160, and the fixed builds were less optimized.

| | Before | With the first two fixes | With all three |
|---|---|---|---|
| No erasure | 0, 0 | 0 | Not run |
| One deletion, which the committed snapshot follows | 0, 166 | 140, 125 | 0 |
| A deletion every 5 s, so a snapshot is needed | 247, 98 | 0, 0 | 0 |
| The same, erased automatically | 0, but often overdue | 0, and never overdue | Not run |

With one deletion, the command took 47 and 67 s before, and 12 to 14 s afterwards. The reserve for checkpoints had been about 50 MiB before an erasure. 100 s after it, it was 139 MiB without the third fix, and 87 MiB with it.
On 605 MiB, which is too little even without an erasure (116 attempts), the former build refused 781 and 738, and that with two fixes 174 and 160.

None of this has run at full size.

# Input was deleted for a snapshot that did not replace it

Independent model testers of backups and of the operator's tools found these; `../upgrades.md` recorded J9.

| Reproduction | How it showed | Cause | Fix |
|---|---|---|---|
| `backup/snapshot-id-reused-after-restore` | A follow disappeared after a prune | The id was the view's version, which a restore resets. New parts were dropped as duplicates of old ones. | The id is a hash of the cluster's id, the generation and `next_epoch` |
| `former-binary-snapshot-commits-after-upgrade` | The input of a new result was deleted | A snapshot did not record its binary | The id's low 16 bits hold the binary's index. The leader commits only the active binary's snapshot, and none during an upgrade. |
| `prune-fails-for-good-after-upgrade` | Every later prune failed | The pruner kept the former binary's snapshot | It writes another |
| `prune-after-upgrade-destroys-pinned-epoch` | 500 for a pinned epoch | The new binary's snapshot dropped events of the former one | A job with its own events writes no snapshot while an epoch of another binary is pinned, or is retained and some member runs that binary |
| `verification-blocks-rebuilds-after-upgrade` | Rebuilds stayed queued | A verification waited for an open epoch in the only slot | It starts once that epoch is complete |
| `known/j09-upgrade-lacks-dropped-events` | An upgraded job lacked rows | The routine `--yes` also accepted pruned input | The upgrade is refused without `--accept-snapshot` |

For J9, deleted events cannot be recovered, and Gyre cannot compare two classifiers. A sample of dropped events was rejected, because it misses the rare
kinds. So the operator has to declare that the snapshot suffices, as `--accept-build` declares that two builds agree.

A count of a snapshot's parts was not added. The reused id had equal counts, and no other cause of a missing part is known.

## Tests

The unit tests of `gyre-service/src/control/retention.rs`, and `gyre-job-tests/tests/cluster/pruned_input.rs`.

## Cost

No format changes, and committed snapshots keep their ids. One that 0.2.0 had not committed is written again. Upgrades of a pruned job with its own events
need the new option, and its log is freed later while the former binary runs.

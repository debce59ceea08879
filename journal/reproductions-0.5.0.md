# The reproductions of 0.4.0's bugs

All 99 ran on `81bb9e42`, 18 at a time, beside other tests. **91 pass unchanged.** The 46 of the first section of the known bugs ran twice more, and their seven variants three times, with the same exceptions.

| Scripts | Outcome | Cause |
|---|---|---|
| `revoked-token-reads-from-removed-node`, also with `--old-disk` | Fails | Open: the cut-off node still serves its status |
| `backlog-stretches-trending-window` | Fails beside the others; passed alone on `3e177327` | Open above a latency of about 1.2 s, which `capacity_issues` [reports](seal-pacing.md#keeping-the-windows-length) |
| `kafka-key-moves-after-seven-minutes` | Error in 3 of 3; `--running` passes | The bridge stops and names the key that has moved, as intended. The script does not expect an exit. |
| `backup-after-scale-switch-never-restores` | Error in the set-up | Its prune [now waits](bugs/prune-during-scale-switch.md). A copy that continues passes. |
| `broken-link-rolls-back-all-workers`, `lost-copy-is-never-replaced-after-timer-stops`, `crash-beside-corrupt-run-rolls-back-all-workers`, `slow-copy-is-dropped-before-its-successor-runs` | Error in the set-up | They wait for skipped checkpoints, which no longer exist. Copies without that wait each passed once. |

The reproductions of earlier releases have not run on this code.

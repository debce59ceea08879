# The reproductions of 0.4.0's bugs

All 99 ran on `c3e60582`, beside other tests at a load average of 70 to 110, and **90 passed unchanged.** Two more passed on `23ae92c1`, the last change to the product, once the machine was quieter, which makes **92.** The nine of `limits` passed there again.
On `81bb9e42`, the 46 of the first section of the known bugs ran three times, with their seven variants. `revoked-token-reads-from-removed-node` failed then, and passes now, also with `--old-disk`.

| Scripts | Outcome | Cause |
|---|---|---|
| `overload-queues-input-for-many-seconds` | Failed twice beside other tests | A known issue: the first seconds of a steep overload |
| `one-burst-leaves-lasting-backlog` | An error and a failure beside other tests; passed at the third attempt | Its throttled nodes were saturated: the freshness before the burst was 2.6 to 4.6 s |
| `backlog-stretches-trending-window` | Failed twice beside other tests; passed at the third attempt | Open above a latency of about 1.2 s, which `capacity_issues` [reports](seal-pacing.md#keeping-the-windows-length) |
| `kafka-key-moves-after-seven-minutes` | Error in 3 of 3; `--running` passes | The bridge stops and names the key that has moved, as intended. The script does not expect an exit. |
| `backup-after-scale-switch-never-restores` | Error in the set-up | Its prune [now waits](bugs/prune-during-scale-switch.md). A copy that continues passes. |
| `broken-link-rolls-back-all-workers`, `lost-copy-is-never-replaced-after-timer-stops`, `crash-beside-corrupt-run-rolls-back-all-workers`, `slow-copy-is-dropped-before-its-successor-runs` | Error in the set-up | They wait for skipped checkpoints, which no longer exist. Copies without that wait each passed once. |

## Earlier releases

All 216 ran on `790d0a07`, five at a time, at a load average of 100 to 145 on 32 cores. **181 pass unchanged,** 30 pass once adapted, and five cannot pass. None showed a regression.
`enter-at-counter-overflow`, a known issue of 0.4.0, now passes.

25 of the 30 need the [same adaptations as for 0.4.0](reproductions-0.4.0.md#reproductions), and each copy passed once. That of `kafka-merge-end-reorders-key` also had to wait for a partition's first cursor.
The copy of `http10-truncated-download` no longer reaches a failure: the node spools the download, which arrives whole.

The other five passed on 0.4.0, some only on a quieter machine or with a larger log. None reached its final assertion unchanged.

| Script | Why its set-up fails | The copy that passes |
|---|---|---|
| `seal-epoch-timeout-during-initial-load` | It downloads the events of an open epoch, which gets 404 since 4cc8076e | Seals that epoch first |
| `archive-error-ends-recomputation` | The recomputation ended within 2 s, without an early checkpoint. Probably the snapshot is now committed before the script's first outage. | Prunes during that outage, and starts the second one at the recomputation's first checkpoint. It is weaker: no snapshot is committed ahead of the workers, which `unreachable_archive_does_not_make_an_epoch_count_as_pruned` covers. |
| `leaderless-voter-is-drained` | The replica is copied within its pause of 4 s, even with 1,500 MB | Pauses for 0.3 s |
| `deployment-memory-grows-with-epochs` | 86,693 of 100,000 epochs completed in 180 s | Waits twice as long, at a lower load |
| `producer-table-exceeds-message` | The producers took over 150 s | Waits 500 s, at a lower load |

The five that cannot pass did not on 0.4.0 either:

| Script | Cause |
|---|---|
| `j20` | The known issue of a [restart beside a down member](bugs/restart-beside-down-member.md) |
| `restarted-survivor-cannot-remove-peer` | Its token needs a quorum. [A test](reproductions-0.4.0.md#the-replacing-tests) uses a new local one. |
| `j33`, `one-wrong-endpoint-removes-input`, `upgrade-resumes-pinned-units` | The cluster refuses their set-up: a seal without a quorum, an upload to another store, and an unpinning |

All 216 ran again on `c5e4b77b`, with the adapted copies in place of their scripts: **211 pass,** all but those five.
On `c3e60582`, 210 did. `log-copy-never-catches-up` lacked the input rate for its set-up, and passed on `23ae92c1`.

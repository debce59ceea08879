# Times and ranges selected the wrong epochs

**Found by** independent model testers of the request record, backups and users' reports.

**Reproductions:** `reports/series-omits-epochs-at-lower-bound`, `record/pinned-epoch-by-time-is-410`, `backup/pinned-epoch-by-time-is-pruned`.

| Symptom | Cause | Fix |
|---|---|---|
| `/v1/epochs?from=T&to=T` returned one of the four epochs sealed at T. A bound between two seals returned an earlier epoch. | Both bounds took the last epoch sealed by T. | The lower bound is the successor of the last epoch sealed before T. |
| A pinned epoch got 410 by its time. | The search started at `oldest_epoch`. | It covers all stored summaries, and then checks that its result is retained. |
| `/v1/events?to_epoch=PRUNED` and `/v1/epochs?to=PRUNED` were an empty 200. | The default start, `oldest_epoch`, followed the end. | The default start is at most the end. |

**Tests:** `series_omits_the_epoch_sealed_before_its_lower_bound` and `times_and_ranges_tell_pinned_epochs_from_pruned_ones`.

**Cost:** a series from a time no longer starts with the epoch that was current at that time; `?at=` returns that one.

## A series through a pinned epoch omitted the earlier pins

An independent model tester of that fix found it. Without `from`, a range through a pin before `oldest_epoch` started at that pin. It now starts at the first pin. A series skips the pruned
epochs in between, and a download of events gets 410 for them. The test is `series_through_a_pinned_epoch_includes_the_earlier_pins`.

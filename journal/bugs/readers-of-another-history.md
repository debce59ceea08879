# Readers continued in another history

An independent model tester found both scripts, and noted the `Idempotency-Key` as a lead.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restarted `webhook-sink` skipped the epochs since a restore (`clients/webhook-sink-continues-on-restored-cluster`) | The default file's name hashes the history, so the sink found none and started at `latest`. A rotated secret in the URL or another selection did the same. | A sink without its default file stops if the directory has any other | `webhook_sink_without_its_default_position_file_does_not_start_beside_another` |
| One Python client read a snapshot of one history and the changes of another (`leads/python-subscription-continues-snapshot-of-other-history`) | Each call had its own pin; `get_changes` had none | One pin per `Client`. Producers' replies set it too, so a receipt belongs to it. | `test_readers_fail_in_another_history_but_not_after_a_restart` |
| A repeated `Idempotency-Key` could have another body (by reading; not reproduced) | The feed defines no order of rows | The sink sorts them, with renames and removals first | `body_does_not_depend_on_the_order_of_rows_and_starts_with_renames` |

**Rejected.** A default name without the history: it needs a migration of the existing files, and still misses a changed URL. A Python client that adopts the new history after one error:
with threads, one caller would get the error and another the mixture.

**Cost.** A second sink in one directory needs `--position-file`. A Python program needs a new `Client` after a restore; its writes and `get_status` continue.

**A second attempt.** An event's id names a complete epoch, and the subscription reads the latest one from a quorum anyway. A higher id therefore proves another history, and gets 409 instead of
waiting for that epoch (`event_id_of_an_incomplete_epoch_is_from_another_cluster`). That covers the usual case, a subscriber that reconnects as soon as a younger cluster listens. With `allow_stale` nothing is proven.
A cookie with the history id was not built: browsers share it between tabs and ports, so one tab's new subscription would vouch for another's old one.

**Open.** A new cluster accepts another new cluster's bare `Last-Event-ID` once it has completed that epoch. The contract makes the id the epoch, and a bare number holds nothing to check
(`event_id_of_another_new_cluster_is_refused` is expected to fail). Clusters from one bundle that 0.1.0 or 0.2.0 restored share a history id: all of its nodes must import
the same state, and drawing an id [has failed before](imports-of-earlier-releases.md). That was not attempted again.

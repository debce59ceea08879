# Readers got another rule, table or range

An independent model tester found all four. The first three ended with exit status 0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An export after `view apply` listed the accounts of the former rule (`user/query-after-view-apply-uses-former-rule`) | The command returned at its receipt | `apply` and `drop` print the receipt, and wait for its epoch if a timer seals | `view_commands_return_once_the_latest_epoch_reflects_them` |
| After an upgrade, `export --table NAME` wrote a result instead of the view (`user/upgrade-hides-view-from-export`) | Only a view's definition compared the names | A deployment compares them too, and a definition also checks the pending job. The export refuses a name that is both, which a race or 0.4.0 can leave. | `upgrade_is_refused_while_a_view_has_the_name_of_its_result` |
| `GET /v1/events` ended normally without the acknowledged events of an unsealed `to_epoch` | The bound was lowered silently | 404 `epoch_not_complete` | `download_has_only_whole_epochs_and_is_refused_for_an_unsealed_one` |
| Python's `iter_events(account=)` never finished in a long log | The node was silent between matches, and the client took that for a failure | The client asks for `heartbeats`, which are empty lines | `heartbeats_fill_the_gaps_between_chunks`, `test_account_search_skips_heartbeats` |

**Rejected.** Sealing in `view apply` without a timer: it would take an epoch from a user who numbers them. Naming the covered range in a header: readers that ignore it
still skip an epoch. Heartbeats for every reader: an empty line breaks those that parse each line.

**Cost.** The view commands take one epoch longer, and wait for a stalled job, although their change is saved. A large `to_epoch` no longer means "all sealed epochs".

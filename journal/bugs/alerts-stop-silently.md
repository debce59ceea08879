# Alerts stopped, or skipped epochs

Independent model testers found all but the last row, which came from reading the code. [Long-running clients](../long-running-clients.md) has the design.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Rust subscription skipped epochs if it reconnected before its first event | Each node chose the default start | The client fixes it before it connects | `subscription_keeps_its_default_start_if_it_reconnects_before_an_event` |
| `subscribe_changes()` and `watch --changes` failed on an idle, pruned cluster | The latest epoch's changes need its predecessor | Both clients then start at the next | `test_subscription_starts_after_the_only_retained_epoch` |
| The webhook sink could not resume at `oldest_epoch` | The same | It posts a reset and all rows | `webhook_sink_resumes_at_the_oldest_epoch_but_skips_no_pruned_one` |
| `clients/webhook-sink-hangs-after-node-replacement` | One discovery, at the start | Both clients follow the membership | `commands_continue_after_all_their_nodes_are_replaced`, `test_subscription_continues_on_a_member_that_was_not_given` |
| `reports/webhook-sink-repeats-large-epoch-forever` | One request per epoch, within 30 s | Parts, and a growing timeout | `webhook_sink_divides_an_epoch_until_the_receiver_accepts_its_parts` |
| `user/webhook-outage-ends-alerts` | The sink did not read while it retried | A spool, also in `kafka-sink` | `webhook_sink_keeps_the_epochs_of_an_outage_across_a_restart`, `sink_catches_up_after_an_outage_although_no_rebuild_fits` |
| `user/guide-gives-no-alert-for-existing-groups` | Only changes were posted | The first request has the groups | `new_webhook_sink_posts_the_groups_that_exist` |
| `record/cut-off-node-keeps-lagging-subscriber` | The comment `rebuilding` needed no quorum | Every comment follows a quorum read | `node_without_a_quorum_sends_no_comment_about_a_queued_rebuild` |
| A Rust subscription reconnected forever, without a message, after each transient `error` event | Each accepted connection restarted the retry timeout | Only an event or a comment does, as in Python | `subscription_reports_an_error_event_that_recurs_without_a_heartbeat` |

Python already fixed its start at the call. The dashboard promises no continuity: it starts at the present, and marks a gap at each reconnection.

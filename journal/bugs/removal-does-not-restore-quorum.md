# A removal did not restore the quorum

**Found by** an independent model tester of the log. Each case left a group without a leader for good, with all data intact.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `log/remove-does-not-end-rejoin-wait` | The lost member had answered before it failed, and its uncommitted entries stayed the floor | A removed member's answer keeps its term and its committed position, but sets no floor | `removal_ends_the_wait_for_the_uncommitted_entries_of_a_member_that_has_answered`; the model's property "a leader can be elected after any removal" |
| `log/acknowledged-removal-is-forgotten` | Neither the commit index nor the view file recorded the removal | The view file is rewritten when the removed nodes change | `removal_survives_a_power_loss_right_after_its_reply` |
| `log/restarted-survivor-cannot-remove-peer` | The token of a removal had to be confirmed by a peer, and none was left | The operator authorizes the removal with a new token in the survivor's `--admin-token-file` | `restarted_survivor_of_two_members_accepts_only_a_new_local_token` |

The first script removes a node beside restarted ones without `--accept-data-loss`, which must be refused, so its test replaces it.

The first fix of the last case let the survivor accept its stored tokens. It was undone, because an old disk can hold a revoked token, and the
survivor of two commits the removal alone (`restarted_survivor_does_not_confirm_its_own_settings`). The script sends a stored token without
`--accept-data-loss`, which must be refused, so the test in the table replaces it. A token in `--admin-token-file` counts only while the node's
settings have neither adopted nor overridden that option. A disk from before its adoption cannot know of its revocation, so the manual says to
drop the option after use.

**Elsewhere.** Two old disks and one long-removed member could revive a group that had moved to other nodes, because the removed member was the
only one to know. A replica that exempts a voter therefore also waits for the nodes of the current placement
(`old_disks_do_not_revive_a_group_whose_third_member_is_removed`).

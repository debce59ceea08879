# A removal did not restore the quorum

**Found by** an independent model tester of the log. Each case left a group without a leader for good, with all data intact.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `log/remove-does-not-end-rejoin-wait` | The lost member had answered before it failed, and its uncommitted entries stayed the floor | A removed member's answer keeps its term and its committed position, but sets no floor | `removal_ends_the_wait_for_the_uncommitted_entries_of_a_member_that_has_answered`; the model's property "a leader can be elected after any removal" |
| `log/acknowledged-removal-is-forgotten` | Neither the commit index nor the view file recorded the removal | The view file is rewritten when the removed nodes change | `removal_survives_a_power_loss_right_after_its_reply` |
| `log/restarted-survivor-cannot-remove-peer` | The token of a removal had to be confirmed by a peer, and none was left | With two members, the stored tokens suffice after 5 s | `restarted_survivor_of_two_members_can_check_the_token_of_a_removal` |

The last fix has a price. If one of two members runs on an old disk while the other is down, an admin token that was revoked after that disk's
time can read `/v1/cluster`, and remove the other with `--accept-data-loss`. The survivor cannot know of the revocation, and the alternative is a
cluster that no command repairs.

**Elsewhere.** Two old disks and one long-removed member could revive a group that had moved to other nodes, because the removed member was the
only one to know. A replica that exempts a voter therefore also waits for the nodes of the current placement
(`old_disks_do_not_revive_a_group_whose_third_member_is_removed`).

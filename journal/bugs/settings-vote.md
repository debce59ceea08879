# Settings were decided by whichever nodes were live

**Found by** independent model testers of deployments, of backups, of the operator's tools and of leads from a design review.

| Reproduction | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `deploy/upgrade-takes-minority-settings`, `leads/upgrade-restores-revoked-token` | After a stepwise shutdown of 0.1.0, two of five nodes set `max_age` or restored a revoked token | The first vote took a majority of the live nodes | It takes a majority of the members | `first_settings_need_a_majority_of_the_members` |
| `deploy/restart-undoes-setting` | A restart of the one node without an option pruned the history | An option was unanimous once that node was down | An option needs every member | `option_takes_effect_once_every_member_has_it` |
| The same, and `leads/pending-max-age-undoes-command` | Options without effect undid a later `gyre settings set` | They stayed votes after the command | The leader commits each pending option, and a command overrides those of its key | `command_overrides_the_options_that_are_pending`, `overridden_option_counts_again_once_every_member_has_run_without_it` |
| `deploy/stale-node-binds-build-to-former-binary` | `--accept-build` on a node that had missed an upgrade joined the retired binary, and epochs stopped | The node chose the binary from its `view` file | It compares its job with a confirmed view, and the leader accepts only the active binary | `node_that_missed_an_upgrade_declares_its_build_for_the_active_binary` |
| `reports/zero-max-age-deletes-history` | `max_age` 0, which elsewhere means no limit, pruned everything | No lower bound | The command, `--job` and a new cluster refuse 0. Stored job files still open. | `job_file_with_a_max_age_of_zero_is_refused`, `settings_change_without_a_restart_and_survive_one` |
| `backup/restored-origin-returns` | A removed origin returned with the next `--allow-origin` | A backup's origins were added to the option at every start | They are part of the first value only | `origins_of_a_backup_are_only_the_first_value` |
| A model tester of the operator's tools | A restore with unchanged command lines pruned by a `max_age` that had been unset | In the first vote, an option preceded the backup's value | A value of `--job` that differs from the backup's starts out overridden, unless it prunes less | `restore_keeps_the_settings_that_were_unset` |
| The same tester | A restored cluster sealed no epoch | An unset interval was read as undecided, which means 0 | A backup's settings are final | The same |

## Decisions

- **The record is by value, not by node.** A record per node would add 1,000 keys during a rolling restart, and a replaced machine with the same command line would
  count as a new vote. The leader deletes a record once it has heard from every member that it lacks the option, so each node repeats its proposal once a minute while there is a record.
- **Pending options are committed when they appear,** not collected at the command. A new leader has no proposals yet, and a node that is down sends none.
- **Writing the command's value to `agreed_values`** was rejected without a trial: every unchanged option would then differ from it and revert the command.
- **`--admin-token-file` still needs only the live nodes,** and at least two of three or more. Removing a lost member takes an admin token, so requiring that member
  would lock the operator out for good.

`option_takes_effect_once_every_live_node_has_it` asserted the faulty rule, and was replaced.

## Cost

An option has no effect while a member is down; `gyre settings set` works, and so does removing the member. A cluster of 0.1.0 starts only with a majority of its members. The
records are further keys of `agreed_values`, so no stored format changed.

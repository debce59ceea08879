# Requests for old epochs and for pruning did not end

Independent testers of backups, deployments and users' jobs found these.

| Reproduction | How it showed | Cause | Fix |
|---|---|---|---|
| `backup/prune-never-returns-with-max-age` | `gyre prune` ran for good | It waited for an attempt with no snapshot due, and `max_age` kept making one due | An attempt that commits all it can is `idle`. The command asks about its own epoch, with `GET /v1/prune?before_epoch=N`. |
| `deploy/absent-binary-rebuilds-forever` | 202 for good | A down member counted as running the former binary | Only live members count, so the reply is 409. If no node can host the rebuild for another reason, it is 503 with the cause. |
| `jobs/mixed-snapshot-builds` | 202 during a rolling restart that adds `enable_snapshots` | Each worker took the snapshot rule from its own executable, so their graphs differed | A replica runs on the nodes of one build |
| `backup/pin-repeats-error-for-ten-minutes` | A pinned epoch repeated 500 for ten minutes | The stored failure also spaced the automatic attempts | It expires after a minute. The leader keeps the time of the next automatic attempt apart. |

Snapshots still use the nodes of all builds. One then fails while a host has no snapshot rule, and that build could not start from a pruned log.

A replica that does not fit on one build's nodes is tried on all, so that a cluster of two processor architectures keeps its capacity. If the rules
differ too, that attempt [fails](mixed-snapshot-rules-hang-rebuild.md). Live workers that recompute their state on builds with different rules were not examined.

## Tests

`prune_returns_while_max_age_keeps_further_snapshots_due`, `epoch_whose_binary_is_only_on_a_down_member_gets_409`,
`replica_runs_on_one_of_the_equivalent_builds_unless_it_needs_the_memory` and `failure_of_a_pin_expires_for_queries_before_it_is_rebuilt_without_one`.

## Cost

An epoch of a former binary gets 409, which clients do not repeat, also while the last node of that binary only restarts. No format changes.

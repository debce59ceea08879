# `gyre prune` repeated an old failure

**Found by** independent model testers.

| Symptom | Cause | Fix |
|---|---|---|
| The command failed for ten minutes after the cause had gone | Only a new job version ended the pruner's pause, and the view repeated the failed rebuild for a minute | `POST /v1/prune` ends the pause. An attempt ignores the pruner's rebuilds up to the last failed one. |
| It took 62 s after an upgrade from 0.2.0, and now 2 s | The view held an uncommitted snapshot whose id names no job version, and returned it to each request | The same rule ignores that rebuild |

A snapshot that has failed its verification is verified again instead of copied, unless the nodes' builds have changed. No test covers that exception.

**Tests.** `prune_succeeds_once_the_cause_of_a_failed_snapshot_has_gone`, which failed without the fix, and `attempt_reuses_neither_a_failure_nor_a_snapshot_of_another_job_version`.

**Cost.** Each prune can start a rebuild that fails again, and its reply waits up to 1 s for an unreachable pruner. `max_age` alone keeps the pause.

# A failed snapshot was silent, and input was refused after it

**Reproduction:** `max-age-frees-nothing-without-warning`.

## Reporting

Only `GET /v1/prune` and one node's log showed that a snapshot lacked memory. Every node now asks the pruner every two seconds, and reports the answer in its
status and metrics. Asking within a status request would make it wait for a paused pruner. The view forgets a rebuild's outcome after a minute.
The snapshot still needs that memory.

**Test:** `every_node_reports_a_failed_snapshot_until_one_succeeds`.

## Free memory counted as used

A node returned free pages every 120 s, or from 60% of its limit, but the failover reserve refuses input from about 40%.
An [earlier fix](retired-workers-memory-refuses-input.md) covered only workers that leave, and excluded rebuilds. After a snapshot, nodes of 0.3.0 stayed at 42% for
two minutes, and then fell to 34%.

A node now purges for as long as the reserve refuses input, whatever has freed the pages. From 40% on it also purges after a rebuild.

Three nodes without a spare held 8 million edges, were restarted with a lower limit, and failed a snapshot at a small `max_rebuild_bytes`. One run each:

| Limit | Last refusal after the failure, 0.3.0 | Now |
|---|---|---|
| 405 MiB | 109 s | 2.5 s |
| 420 MiB | 109 s | 2.1 s |

Blaming the snapshot alone was a wrong guess. Three of these four runs refused input before it, and without any snapshot the use also falls from 47% to 40%, about when the load's epoch
expires. The purge during a refusal then ended it by itself, while 0.3.0 still refused at the end of the run, at least 15 s later. The purge after a rebuild was not measured alone.
No lasting refusal appeared with a spare, or when the rebuild passed 60%.

**Tests:** `node_purges_while_the_failover_reserve_refuses_input` and `memory_of_a_rebuild_is_purged_if_it_could_use_up_the_failover_reserve`.

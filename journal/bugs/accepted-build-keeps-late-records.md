# A deleted record stayed in the results after an upgrade from 0.2.0

**Found by** an independent model tester of the clients and connectors. **Reproduction:** `upgrade-keeps-deleted-rows`.

**Cause.** Since [the fix of `iterate_times`](iterate-times-limit.md), `enter_at` drops updates beyond the last iteration, including the retraction of a record that a checkpoint
of 0.2.0 holds. The graph was unchanged, so the node offered `--accept-build`. After that, the changelog's remedy, `deploy --upgrade`, had nothing to deploy.

**Fix.** Inside `iterate_times`, the operator stores a marker in its first checkpoint. If it is restored without one, a late update stops the job with the remedy: another version and `--upgrade`.

**A failed attempt.** Another name for the operator changed the graph's hash and forced the upgrade. A second tester found that backups of 0.2.0 could then not be restored,
and earlier epochs not be read, even if no record was late.

**Tests.** `late_retraction_stops_a_worker_with_a_checkpoint_of_release_0_2`, `late_records_are_dropped_after_a_restore`, and
`limited_loop_with_enter_at_has_the_graph_of_release_0_2`, whose hash comes from that release's code.

**Cost.** That operator runs in every epoch. A job with state of 0.2.0 also stops at its first late record if it had none before.

# A deleted record stayed in the results after an upgrade from 0.2.0

**Found by** an independent model tester of the clients and connectors. **Reproduction:** `upgrade-keeps-deleted-rows`.

**Cause.** Since [the fix of `iterate_times`](bug-iterate-times-limit.md), `enter_at` drops updates beyond the last iteration, including the retraction of a record that a checkpoint
of 0.2.0 holds. The graph was unchanged, so the node offered `--accept-build`. After that, the changelog's remedy, `deploy --upgrade`, had nothing to deploy.

**Fix.** Inside `iterate_times`, the operator has another name. The graph's hash then differs, so only `--upgrade` starts the new build, and that recomputes the state.

**Test.** `only_a_limited_loop_with_enter_at_has_another_graph_than_in_release_0_2`. Its hashes come from that release's code, and both were equal before the fix.

**Cost.** Every job with `enter_at` inside `iterate_times` needs `--upgrade`, even if no record was late.

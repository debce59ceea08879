# `iterate_times` returned records of later iterations

**Found by** an independent model tester of users' jobs. **Reproduction:** `jobs/iterate-times-enter-at`. A record that entered at iteration 50 appeared in the
result of two applications.

**Cause.** Only the feedback of the loop's own variable was limited. `enter_at` and a further `new_variable` in the body both reached later iterations, and `leave` passes all.

**Fix.** The limit belongs to the loop. Every variable applies it, and `enter_at` drops a record that would enter later. A filter before `leave` would have been simpler, but
changes the operator graph of every job with `iterate_times`, so each would need an upgrade.

**Tests:** `record_that_enters_after_the_last_application_is_absent` and `further_variable_stops_with_the_last_application`. Both failed before.

**Cost:** a job with a further variable inside `iterate_times` has another operator graph, and needs `--upgrade`.

# A node was "drained" while a candidate ran on it

**Found** by an independent model tester of the operator's tools.

**How it showed.** `gyre drain` said that a spare could be stopped while a deployment caught up on it. The takeover then made its workers the active ones, and stopping it paused completion for up to 11 s.

**Cause.** `Controller::is_drained` tested only the active deployment's placements.

**Fix.** It tests those of both deployments.

**Test:** `node_is_not_drained_while_it_has_a_worker_of_the_candidate`, in `gyre-control`.

# A misleading explanation, an early clock, and two late or stale replies

Model testers saw these without writing scripts.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `blocked_on` explained a user's slow loop as "recomputing all ranks" | Any operator's explanation replaced the name of the loop for the whole epoch | The loop is always named, and the explanation follows as a fact of the epoch | `slow_loop_is_named_beside_the_explanation_of_another_operator` |
| With a clock before 1970, HTTP requests panicked | `hyper` formats the date on each thread's first connection, even if the header is off | The node refuses to start, and names the clock | `node_refuses_to_start_with_a_clock_before_1970` |

## Open

**A cut-off node answers for a pruned epoch,** with that epoch's true results. It cannot tell a prune from an outage, so the only fix is a quorum for every read of a numbered epoch. That was rejected,
because no result could then be read during an outage. `cut_off_node_does_not_answer_for_a_pruned_epoch` is an expected failure.

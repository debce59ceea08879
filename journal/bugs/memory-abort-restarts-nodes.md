# The abort of a deployment restarted nodes

**Found by** an independent tester of deployments. **Reproduction:** `deploy/memory-abort-restarts-nodes`. **Partly open.**

**How it showed.** With 20 million follows of 1,000 edges in the log, each deployment was aborted for memory, and two or three nodes restarted their processes.

**Causes.**

1. The candidate applied its whole backlog in one epoch. The [bound on a recomputation's memory](recomputation-exhausts-memory.md) has removed this: the reproduction's deployments now take over.
2. A thread that waits inside an allocation cannot be ended, because an allocator must not unwind. When its worker is removed, the node restarts to free the memory. This remains.

A candidate on a shared node pauses between steps at 72% of the limit, and an allocation waits at 96%. So the second cause needs a single step that takes about a quarter of the limit, such as a large table that doubles.
No data is lost, but the active workers of those nodes are restored, and several nodes can restart at once.

**Considered.** Returning a null pointer aborts the process. Letting the allocation proceed exceeds the limit. Leaving the thread blocked keeps up to 96% of the limit in use, so the node would refuse input or have to restart later.
A candidate in a process of its own could be killed, but needs another transport between a node's services.

**Test, expected to fail:** `abort_of_a_candidate_that_waits_inside_an_allocation_restarts_no_node`.

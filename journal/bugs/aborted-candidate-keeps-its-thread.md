# The thread of an aborted candidate harmed its node

This is K51, from the known issues of 0.3.0.

**Symptom.** A candidate that waited inside an allocation restarted its node at the abort. A hung one made its node read `slow` for good, and `blocked_on` blamed the active worker with its index.

**Cause.** Nothing can interrupt the job's code, and an allocator must not unwind. The watchdog and the allocator treated such a thread like that of a worker which may return.

| Option | Verdict |
|---|---|
| End the thread with a signal or `pthread_exit` | Not built. It frees no memory, and may leave a lock held. |
| Restart the node for a hung thread too | Not built. A deterministic candidate hangs on all of its nodes, which would restart together. |
| Let the allocation pass the limit | Not built. The kernel would kill the node. |
| Abandon the thread once its generation has ended | Chosen (`abandoned_workers.rs`) |

An abandoned thread is not reported as stuck, and its allocation no longer counts against the input. A waiting one still restarts the node if that has grown by an eighth of its limit since the thread's start, or later reaches the refusal threshold.

**Tests.** `hung_candidate_leaves_its_node_healthy_after_the_abort`, and `abort_of_a_candidate_that_waits_inside_an_allocation_restarts_no_node`.
The latter waited for the thread's end, which only a restart could bring. It now waits for the node's decision, and also requires that input is accepted and computed.

**Before the abort.** An independent model tester saw a hung candidate make four of five nodes `slow`, which moved all active workers to the fifth. The watchdog reported a stuck worker's index without its generation.
It now reports only the active generation's, and `catch_up_timeout` ends the deployment. Test: `hung_candidate_is_not_taken_for_an_active_worker`.

**Open.** The thread and its memory remain (`abort_ends_the_thread_of_a_hung_candidate`, expected to fail). Freeing them takes a process per job.

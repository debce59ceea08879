# A stack overflow or an abort in a job ended one node after another

It remained from [the fix for panics](job-errors-end-nodes.md), which independent testers of users' jobs had found. It has no script.

**Cause.** Neither unwinds, so the process ended. The worker's next host repeated it, until no quorum was left.

**Fix.** Two thread-local cells name the worker and the phase whose code a thread runs. A handler of `SIGSEGV` and `SIGABRT` reads them, and another thread replaces the
process, with the crash in its environment. The new process retries, and treats a second such crash like a second panic: the node's workers of that generation stop before the epoch, or a candidate fails.
A crash in a query is not recorded, so a reader cannot stop the job. One outside a worker, or after a failed allocation, still ends the node, because another node need not repeat it.

**Rejected.** Parking the crashed thread would avoid the restart, but it can hold a lock of the allocator, and its memory would never be freed. A file instead of the environment
would fail on a full disk, and outlast a corrected binary. A count of failovers in the controller cannot tell a crash from two failed machines.

**Tests.** `stack_overflow_stops_the_job_and_ends_no_node` and `abort_stops_the_job_and_ends_no_node` failed without the handler.
`stack_overflow_of_a_candidate_aborts_only_its_deployment` covers a candidate.

**Cost.** Two thread-local writes per run of an operator; not measured. The worker may fail over during the restart, so a node can restart several times: a tester saw five restarts with four workers.

**A regression.** At first, one crash stopped the job, so a transient fault needed an operator. An independent model tester of this fix found that with `single-crash-stops-job`.
Test: `job_continues_after_a_crash_that_does_not_repeat`.

## Exits, the job's own threads and JSON conversions

The same tester found that these still ended one node after another. Restarting after every crash was rejected: it would not stop the job, and would turn a node's own faults into endless restarts.

- **`exit`** raises no signal, but runs the `atexit` handlers on the calling thread. One of them now does what the signal handler does. `SIGILL` and `SIGFPE` are handled too; `SIGBUS` is not, because a failing disk under the overflow raises it.
- **A thread of the job** inherits no thread-local cell, but it inherits the signal mask. The runtime's threads block `SIGWINCH`, and the workers, `main` and the first run of the build function do not (`job_threads.rs`).
  After such a crash, that signal asks each worker for its phase, and those that run the job's code are the suspects. A thread's name is inherited too, but any pool replaces it.
- **A conversion** on an HTTP thread has a phase of its own, with the hash of the event's line. The new process refuses that line with 400. Without that, the producer's retries would restart the node without end.

A crash that stops no worker left no trace in the status, so each node now has `last_job_crash`.

**Tests.** `exit_in_an_operator_ends_no_node`, `abort_in_a_thread_of_the_job_ends_no_node` and `crash_in_a_json_conversion_ends_no_node` were expected failures.
They and `exit_in_a_thread_pool_of_the_job_ends_no_node` now also require the status or the refusal, and later results.

**Cost.** One hash per line of a user's events; not measured.

## Deployments

An independent tester of that fix found these.

- **A crash in a candidate's unjoined thread stopped the active job.** All workers were idle, so each generation got the crash, and two crashes stopped both.
  A crash without an epoch now counts only for the newest generation that it has not stopped yet. If the active job is the cause, the deployment is aborted first, which costs two more restarts.
  Tests: `crash_in_a_detached_thread_of_a_candidate_aborts_only_its_deployment` and `crashes_without_an_epoch_stop_the_candidate_before_the_active_job`.
- **Two such crashes stopped the job even if they were weeks apart.** A single one is now forgotten once a process has run for an hour. The cost is that a crash which always takes longer restarts the node each time.
  Test: `only_a_single_crash_without_an_epoch_expires`.
- **One `deploy --job` ended every node if the build function exited or overflowed its stack for the new parameters.** The check ran on an HTTP thread outside any phase, and the command retried on each node.
  It now has a phase with the hash of the job file, which the new process refuses with 400. Each node that the command reaches still restarts once; in one run, all three did so within 70 ms.
  Tests: `exit_in_the_build_function_refuses_the_deployment` and `stack_overflow_in_the_build_function_refuses_the_deployment`.

## The threads of requests, and of a candidate beside a busy job

**A thread that a JSON conversion or a deployment's check spawned ended its node,** and a retry ended the next one. It inherited the HTTP thread's mask, and so counted as the runtime's.
Unblocking the marker there would have attributed the crash to the workers, so a client could have stopped the job.

The mask of a second signal, `SIGURG`, now marks the threads that the job's code spawns for a client (`spawn_scope.rs`). Their crash restarts the node, and its suspects are only the requests that are running the job's code.
A valid event may be among those, so an event is refused after it has been a suspect twice. A job file is refused at once. A crash in a query's conversion is not remembered.

**A candidate's thread that crashed twice during one epoch of the active job stopped that job.** An independent model tester showed it under load. A worker in an epoch outranked an idle one of any generation.
Phases now rank the workers of one generation only. If several generations remain, the newest running one gets the crash, without an epoch. If the active job is the cause, that costs the deployment and two more restarts.
A generation in the signal mask would be exact for a thread of its own, but wrong for a pool that the active job has started and the candidate uses, so it was not built.

**Tests.** `crash_in_a_thread_of_a_json_conversion_ends_no_node` was an expected failure. `crash_in_a_thread_of_the_build_function_refuses_the_deployment` and
`crashes_of_a_candidates_thread_do_not_stop_the_epoch_of_the_active_job` are new.

**A regression.** The first version also erased the active job's epoch beside a stopped candidate, so its complete epochs became unreadable. An independent model tester found that.
Test: `crash_of_the_active_job_keeps_its_epoch_beside_a_stopped_candidate`.
That tester's script also showed that a pin's idle rebuild got the active job's crashes, so the pinned epoch got 500. A worker in an epoch outranks an idle rebuild again (`idle_rebuild_is_no_suspect_while_the_active_worker_computes`).

**Cost.** Four system calls and two locks per batch of a user's events; not measured.

## Open

Each node learns of a crash only by repeating it. A crash in a query is never remembered.
`_exit` runs no handler: `immediate_exit_in_an_operator_ends_no_node` is expected to fail. Defining that symbol in the executable was rejected by reasoning: it would also run in forked children, and miss the system call itself.
With several busy workers on a node, a thread's crash can be attributed to a neighboring epoch.
A pool's threads keep the origin of the code that started it: a conversion's crash in a pool of `main` counts for the workers, and an operator's crash in a pool that a conversion has started is not counted.

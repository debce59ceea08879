# A spinning worker was not moved

**Found by** the developers; a known issue since 0.2.0.

**How it showed.** With one copy, a worker whose step loops without end on one node stopped all epochs until that node was restarted.

**Cause.** The watchdog counts processor time as progress, because one step of a load has no upper bound. The node alone cannot tell the two apart.

**Fix.** The controller can: a bulk change delays several nodes. If only one node has a step that does not return, for 30 s plus the time to copy that worker's checkpoint, the node becomes `slow`.
That happens once per worker and complete epoch, as for a blocked thread, and neither before the first checkpoint nor while the node overflows its memory.

**Rejected:** a timeout in the watchdog. It would fail `/healthz` during a long load, and mark all of its nodes at once.

**Tests.** `worker_whose_step_does_not_return_is_replaced_once` and `long_steps_on_several_nodes_move_nothing`.

**Cost.** A legitimate step of that length on a single node is repeated once. The abandoned thread keeps its core and memory until its node restarts, and `/healthz` does not show it;
`thread_that_spins_without_progress_is_stuck` stays an expected failure for that.

**Run.** On three real processes, with an operator that spins on the first node to process an event, the epoch completed after 30.8 s with the right result. That is too long for a regular test.

## The node was readmitted beside that thread

**Found by** an independent model tester. After its quarantine, the node got the worker back, whose new thread waited for the former one without end. A failover onto it stalled all epochs for 40 s, although `redundancy` had been `full`.

**Fix.** A `slow` node also reports a worker as stuck if its thread still runs ten samples after its removal. The quarantine then lasts until that thread ends.
Other nodes do not report it, because a removal during a long restore would then move their remaining workers.

**Tests.** `running_thread_of_a_removed_worker_is_overdue_until_it_ends` covers the watchdog's half. The whole case takes three minutes, and ran once on four real processes:
the node was still `slow` after 160 s, and the failover took 0.2 s. In the control, whose spin ends, the node was readmitted after two minutes.

# A query of a restoring worker waited ten seconds, not four

The worker's thread loads its checkpoint in one call, so it cannot expire queries meanwhile.

| Option | Outcome |
|---|---|
| A timeout of four seconds in the gateway | Rejected. It would also fail the queries of a worker in a long step. |
| That timeout, only while the status shows a restore (94bf381f) | Undone. A model tester saw queries that had been answered after a restore of seven seconds get 503 instead, and no sooner. The status needs a metadata leader and a report. |
| Loading on another thread | Not tried. The memory guard and the crash handler belong to the worker's thread, and the simulator has only one. |
| **A timer on the worker's own node** | Chosen. That node knows of the restore without any request. |

The router records each query for a worker without an instance, and a thread refuses it four seconds later. The worker gets the query too, and the first reply counts.
Other queries cost one atomic load.

**Tests:** `query_of_a_restoring_worker_fails_within_four_seconds`, which now measures the latency over HTTP and not only the message, and `query_is_answered_after_a_short_restore`.

**Cost.** A plain HTTP client must retry if a restore takes four to ten seconds.

**Later.** A query that was already queued when its worker discarded its instance had no timer. Now every query is recorded, at the cost of one lock, and refused if its worker is restoring at its arrival or its deadline.
Only `query_is_refused_if_its_worker_restores_at_its_arrival_or_its_deadline` covers that; no test produces the race on real processes.

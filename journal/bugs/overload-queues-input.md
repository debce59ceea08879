# Accepted input waited for many seconds

**Found** by an independent model tester, on 15 machines and then on one.

**How it showed.** Beyond the capacity, accepted events waited for up to 28 s. `gyre bench` also reported "0 refused" while every batch got 503.

**Cause and fix.** Pending input was limited only in bytes. It is now [limited in time](../pending-time.md). The benchmark's client retried a 503 silently, and now counts it.

**Tests:** `overload_is_bounded_in_time_and_keeps_the_workers_busy` and `usual_input_is_not_refused_in_a_stall_or_after_a_pause` in `gyre-input`; `retried_refusals_are_counted` in `gyre-client`.

**Cost.** A lower peak throughput, unless `max_pending_time` is raised.

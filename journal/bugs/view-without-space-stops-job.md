# A view without space to overflow stopped the job

**Found by** the expected failure that [the overflow](../memory-overflow.md) left. Release 0.4.0 refused such a view, so this was a regression.

**How it showed.** On a node with `max_overflow_bytes=0`, under `RLIMIT_AS` or with a full disk, one event made a view's accounts match, and its worker waited for memory for good. A deletion of the view lies in a later epoch.

**Cause.** The check at `PUT` was deleted together with the reserve for views.

**Fix.** `PUT` gets 507 unless each node with the view's owner has space for all of its views: its memory up to 85% of the limit, and what its overflow may still take. No input is refused for a view, so the
bound is that of `max_degree_sum` on any graph, and not that of the present one. A replacement that does not raise the bound is always accepted.

**Test:** `view_without_space_to_overflow_is_refused_and_a_smaller_one_refuses_no_input`, in `gyre`'s end-to-end tests.

**Cost.** A default view needs 1.3 GB of free memory and disk, even beside ten edges, where 0.4.0 accepted it. `topics_of_a_group_are_counted_only_if_they_fit` had to set `max_degree_sum` for that reason.
A new view gets 503 while no node with its owner answers.

## What remains

The check holds nothing back. If the graph, the log or other files use up that space later, or the owner moves to a smaller node, the view can still stop the job. `view_that_has_lost_its_space_to_overflow_does_not_stop_the_job` is expected to fail.

Counting only the memory above the threshold of 80% would make the check independent of the graph's growth. A node without an overflow would then need over 25 GB for one default view, and its disk could still fill.

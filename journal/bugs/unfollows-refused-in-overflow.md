# Unfollows were refused from 85% of the memory limit

**Found by** an independent model tester of the core.

**How it showed.** After an overflow, a batch of only unfollows got 503 for as long as it was tried, although the manual and the error name removals as a remedy.

**Cause.** The budget of pending input is the memory that is left below 85%. It covers removals, because their history takes memory first. The overflow counts as used, so the budget was 0.

**Fix.** While a shortage refuses all other input, a node that can overflow has a budget of a 64th of its limit. A node that cannot still refuses removals from 85%, since they could stop its workers.

**Test:** `removals_keep_a_budget_while_a_full_node_can_overflow`, in `gyre-control`.

**A regression.** An independent model tester stopped the job with unfollows and a `max_overflow_bytes` of 15 MB: they were admitted until the overflow was nearly full, and their history first grows the state by 45%.
They now need overflow space of half the limit. The test's third case failed without that.

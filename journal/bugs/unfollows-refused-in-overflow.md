# Unfollows were refused from 85% of the memory limit

**Found by** an independent model tester of the core.

**How it showed.** After an overflow, a batch of only unfollows got 503 for as long as it was tried, although the manual and the error name removals as a remedy.

**Cause.** The budget of pending input is the memory that is left below 85%. It covers removals, because their history takes memory first. The overflow counts as used, so the budget was 0.

**A fix was undone.** `8f1326a2` gave removals a budget of a 64th of the limit while the node could overflow. It caused two worse bugs:

- An independent model tester stopped the job with unfollows and a `max_overflow_bytes` of 15 MB. `c3e60582` then required overflow space of half the limit.
- Unfollows of unknown accounts take memory too, and were never refused. `accepted_stream_of_new_accounts_fits_in_memory` did not end, and its node had reached 795 MiB with a limit of 340.

Removing accounts does not return their memory either, so the fix did not end such a refusal. The manual now states the 85%.

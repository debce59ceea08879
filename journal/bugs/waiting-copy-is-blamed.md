# Slow copies held a healthy one back, and the healthy node was blamed

**Found by** an independent model tester, first on 15 machines. **Covers** `scale/slow-copies-drag-healthy-copies-behind`.

**How it showed.** Several hosts of copies were slightly too slow. Every copy fell behind, and the healthy host with the lowest id was marked `slow`, which used up the limit of slow nodes.

**Causes.** Copies read from each other, and switched to a sender's primary only after waiting for that one node. And every lagging copy had the same score.

**Fix.** A copy that is eight epochs behind the complete one, and idle for a quarter of the time, substitutes all of its remote senders. Among lagging copies, only those that need at least 70% of the
processor time of the busiest are blamed. A single lagging copy is blamed as before, because its disk or its link may be the cause.

**Tests.** `receiver_that_lags_while_it_is_idle_substitutes_its_senders` and `lagging_copy_that_only_waits_is_not_blamed`.

The script did not confirm the fix: in two runs on an overloaded machine, no copy fell behind.

**Cost.** Primaries send their batches twice to each such copy, until its preferred senders keep pace. The effect on freshness was not measured.

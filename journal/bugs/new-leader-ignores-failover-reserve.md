# A new metadata leader admitted a candidate that used the failover reserve

**Found by** a review of the admission. The candidate took over, and input could then be refused.

**Cause.** Only the leader that had placed the candidate knew the nodes' memory without it. A new leader also passed the check while a host had not reported to it.

**Fix.** The view stores that baseline until the takeover or the abort. A new leader waits up to 30 s for every host's report. A baseline in each node's report was rejected,
because a restart would lose it.

**Tests,** on the controller's model: `new_leader_aborts_a_candidate_that_would_use_the_failover_reserve` and `new_leader_waits_for_the_memory_report_of_every_host`.

**Cost.** The encoding of a view's deployments has a further variant, with about 6 bytes per node while a candidate runs. Earlier views decode as before.

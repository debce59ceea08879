# A takeover could use the failover reserve

**Found by** a review of `reserve_failover_memory`. A candidate took over if its nodes were below 72% of their limits, although input is refused from about 40%.

**Cause.** Only the active deployment was checked for the reserve.

**Fix.** The leader records each node's memory when it places the candidate. On a shared node, the growth since then stands for the candidate. A takeover
waits while that estimate would refuse input, and the deployment is aborted after 30 s. The check is omitted if the active job had failed, was not
running or already lacked the reserve, because the deployment may be the remedy. It is also omitted while a member is down or has another binary.

**Test:** `candidate_that_would_use_the_failover_reserve_is_aborted`, which failed without the fix. It uses the controller's model, not real processes.

**Cost.** Growth of the active workers during the deployment counts against the candidate.

**Open.** A new metadata leader has no record, and omits the check. Storing it would change the view's format. The expected failure is
`new_leader_aborts_a_candidate_that_would_use_the_failover_reserve`.

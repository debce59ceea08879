# A candidate committed its first checkpoint on one node

**Found by** seed 5 of `redundancy_returns_after_a_deployment_on_very_slow_disks`, after a change of timing.

**How it showed.** No takeover came within 90 s after a node's loss. That node was the only holder of two workers' committed checkpoints.

**Cause.** A candidate's commit [waits 5 s](candidate-copy-never-starts.md#syncs-of-200-ms) for the twin, which can save later than that with syncs of 200 ms.

**Fix.** Its first commit waits for `max_repair_delay`. A takeover needs a second holder once anyway. Later commits still wait 5 s, so a node's loss just after one can delay a deployment by two minutes.

**Test.** That test, in the schedules that reach the case.

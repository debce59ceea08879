# An emptied slow disk counted as fast

**Found by** an independent model tester of [the fix for lagging replicas](lagging-replicas-stay-on-slow-disk.md).

**Symptom.** A worker and a replica returned to a node with syncs of 600 ms, 4 s after its quarantine, until it was a straggler again.

**Cause.** Only the log's syncs were timed, and a node without replicas has none. Rebalancing also ignored the speed of disks.

**Fix.** A slow disk stays slow while the syncs of the existing disk probe are. A probe alone never makes a disk slow. Rebalancing skips a node whose disk
is slower than the others', and a new metadata leader avoids an emptied one too.

**Tests.** `emptied_node_gets_no_work_until_its_disk_is_fast`, which failed without the fix, and `idle_disk_stays_slow_until_a_sync_is_fast`, which was an expected
failure and now has probes. On five real nodes, the node stayed empty for the 220 s of the fault, and had a worker 2 s and a replica 62 s after it.

**Cost.** No further I/O. A failover or a drain may still choose the node, and a restarted node counts as fast until its log has synced. The simulator runs no probe.

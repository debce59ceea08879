# Zone spread as an invariant

## The problem

With 12 nodes in three zones, one restart of a zone left all three replicas of every Raft group in it, and `redundancy` read `full`. Deleting that zone then lost an
acknowledged batch. With 96 nodes, one node ended with a replica of every partition. There were four causes:

1. The controller ranked "runs no worker" above "is in another zone". A failover turns storage nodes into compute nodes, and the failed nodes return empty. So the
   restarted zone had all storage nodes, and attracted all replicas.
2. Nothing gave the other zones their storage nodes back.
3. Nothing balanced replica counts.
4. The status ignored zones, and the simulator had none.

## Decisions

**One rule,** in `controller/zones.rs`: nodes are spread if each has its own zone, or they cover all available zones.

**Repair while a zone is down.** Two replicas in two zones would keep every commit in both, but the next failure of any of their machines stops the group, and so does a mere
restart. A machine fails far more often than a second zone, so the third replica is restored. If the zone returns before that copy is a voter, the replacement is cancelled.

**`full` with two available zones.** The alternative was `degraded` until a third zone exists. That would hide, for a whole outage, whether the next machine may fail, and
`full` would mean different things in a cluster that has lost a zone and one that never had it. So `capacity_issues` names the missing zone.

**Unequal zones.** Replicas are always spread, because acknowledged input depends on it. Copies are not: with zones of 10, 1 and 1 nodes, two nodes would run a copy of every worker.
A node takes at most one instance more than an equal share. If every node outside a zone is at that limit, and that zone has at most half of the nodes, some worker has both copies outside
it and rebalancing moves one in. So the limit binds only where one zone has most nodes, and the status then stays `degraded`.

**Nodes without a zone** count as one zone, as before. In a cluster with zones, that made a forgotten `--zone` a fourth zone that does not exist, so such a join is refused.
Counting these nodes as members of every zone was rejected: a node that has already joined could then hold nothing.

**Roles.** Each plan chooses the set of compute nodes anew: the fullest ones, exchanged between zones while that evens out their fractions. Moving single workers toward the emptier zone
would split nodes with several workers. If the twin of a surplus instance is in the zone with the free slot, a third worker moves first.

**Replica counts** are balanced only down to the initial maximum. Equal counts would fill the nodes that the initial placement keeps empty for failovers, and move replicas in a cluster without a fault.

## What the tests found

**A move had a moment without zone tolerance.** A replacement passed through four voters, of which two always share one of three zones. The loss of that zone left two of four, and no removal
could restore a majority. The window is about one tick, so it looked negligible, but 1 of the first 600 simulator seeds hit it. Removing the old voter first is no better, because both remaining ones are then needed.
A forced removal of two of four voters would have needed an operator. The step is now a joint configuration, in which the two unchanged voters are a quorum. Its two nodes are stored
after the learners, so older files are read unchanged. The model check of the restart rule does not cover joint configurations; 1,500 random schedules of the real groups do.

**A zone's loss looked like an overload.** Its nodes are marked down in different planning steps, and the third decision extends all timeouts eightfold. In a paused zone of four, the last node was marked
down after 7.7 s, and no epoch completed for 7.8 s. Failures within one zone no longer count as a series, or as a mass failure.

**`full` came before the witnesses.** With zones of 2, 2 and 1 nodes and one node down, three of four witnesses must store a change. Seed 5131 lost a zone 7 ms after that node's return,
and the metadata group could not replace its replica. The status now waits until a returned node is a witness again. While the node is still down, the job survives that loss, but the repair waits for the zone's return or removal.

**The checker attributed the gap of 7.8 s to the previous fault,** because the gap began with the last announcement before the pause. It now uses the gap's end.

**The known crash beside a corrupt checkpoint** ended 2 of 400 seeds with zones and 2 of 250 without, after all other faults had healed, and one of the fixed seeds. Runs with zones and two copies keep
that final fault, but do not require its recovery to be confined.

## Results

All runs shared a 32-core machine with other work.

| Check | Release 0.3.0 | Now |
|---|---|---|
| Zones of each group, 30 s after zone a of 12 nodes has returned | a, a, a | a, b, c |
| Most of 16 partitions on one of 96 nodes, 40 s after a zone has returned | All | 2, as at the start |

A cluster that 0.3.0 had gathered in one zone was `degraded` for 12 s after the upgrade, and then kept its input through the deletion of that zone.
Against 0.3.0, `gyre-checker run --faults kill --duration 70s` reports 339 violations in 558 checks of the zone rule.

Two runs of five minutes had no violation, and `gyre verify` matched:

| Nodes, copies | Edges, events/s | Faults | Freshness p99 | Longest gap |
|---|---|---|---|---|
| 12, one | 2 million, 5,000 | 14 | 1.7 s | 2.8 s |
| 15, two | 5 million, 15,000 | 15 | 1.2 s | 1.2 s |

With one copy, a silent zone still costs twice the gap of a silent node, because its nodes are marked down one after another: from 1.4 to 2.9 s after one cut, and from 0.9 to 2.1 s after another.
The likely reason is that a node is suspected only once a neighbor waits for it. Probing the whole zone at the first suspicion was not tried.

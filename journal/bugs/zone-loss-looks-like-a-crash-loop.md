# The loss of a zone looked like a crash loop

`gyre-simulator --zones --seed 71531001` cuts off five of nine nodes, among them the metadata leader, at 3.6 s. The new leader has no reports, and nothing waits on the idle nodes,
so it notices their failure only later. It moved worker 0 from node 0 to node 7 at 5.0 s, and to node 8 at 5.9 s. Both were already cut off. At 6.9 s three nodes had
failed under the worker, so it was confined to them, and no epoch completed while the zone was away. A rack without zone labels can do the same.

| Option | Verdict |
|---|---|
| Count the nodes of one zone once | Not built. It misses racks, and a real crash loop could take down a whole zone. |
| Count a node only if it has reported the instance | Not built. A worker that crashes its node between two reports would never be confined. |
| Count the target of a failover once it has reported anything | Fails `worker_that_crashes_its_nodes_before_they_report_takes_down_only_three`, for that reason. |
| Also probe the target, and count it once it has answered | Chosen. A pong takes one round trip, and a restore several. No format changes. |

The seed now completes 283 epochs instead of 9. Without the fix, `failovers_to_nodes_that_have_already_failed_are_no_crash_loop` fails.
A deployment's candidate uses the same rule, but has no test of it.

Two limits remain. The unconfirmed targets are in the leader's memory, so each election can count one such node per worker.
And a node that its worker crashes before the leader's first connection to it succeeds is not counted, so a real loop can take more than three.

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

One limit remains. The unconfirmed targets are in the leader's memory, so each election can count one such node per worker.

## A loop that outran the leader's connection

A node that its worker crashed before the leader's first connection to it was not counted, so a real loop could take any number of nodes (K54, from reading the code).
A failover to a node without a copy now waits until the leader is connected to it. After `failure_timeout` it turns to the next best node, or proceeds if there is none.
The target stays fixed meanwhile, because a slow handshake makes it a suspect, and the worker would go to a node without its checkpoint.

Counting every target, and requiring a pong only before the third, was not built: a zone's loss and one more failure would then confine the worker.

**Test.** `worker_that_crashes_its_nodes_before_the_leader_connects_takes_down_only_three`.

**Cost.** Such a failover takes a handshake and up to a quarter of `heartbeat_interval` longer; not measured. A promotion of a copy does not wait.

# A deployment with two copies was never placed

**Found by** the simulator: `--deploy` seed 82000262 stayed in `Placing` for 90 s.

**Cause.** The placement needed `copy_count` nodes in the state `Up`, and had no timeout. One of two nodes was marked slow after the request. A quarantine lasts
2 to 60 minutes, and starts again under each new leader. After a drain or a removal, the wait had no end.

**Fix.** Slow nodes that are not impaired make up the missing hosts. If the nodes do not suffice even with those that are down, `catch_up_timeout` aborts the deployment.

**Tests:** `candidate_is_placed_on_a_slow_node_if_the_others_do_not_suffice`, `deployment_without_enough_nodes_for_its_copies_is_aborted`, and that seed.

**Cost.** Such a deployment starts with its second copies on a slow node.

# Witnesses of the metadata group's placement

## Problem

A restarted replica waits for all members that it knows of. If the group has moved, and those members have all missed or forgotten
that, they elect a leader and acknowledge input that is then lost. That takes two bad disks and a replica that was replaced while it was cut off
([the first report](bugs/old-disk-undoes-a-replica-move.md)). Only three disks were consulted, so release 0.3.0 guessed: beside an empty disk it waited for
every node id that anyone had heard of. The guess missed two old disks, and caused three stalls.

## Options

| Option | Outcome |
|---|---|
| A removed replica keeps its last membership | Useless: that disk is one of the bad ones |
| Every restart waits for all nodes | Safe, but one dead node of 1,000 stops the cluster |
| W of all N members sync each join, removal and move, and a restart reads R, with W + R ≥ N + 3 | The starting design. It was rejected by reasoning: R grows with a zone's size, to about 340 of 1,000 nodes. Of five nodes, two that fail one after the other block the move, and also the removals that would end that. |
| **The view names at most nine witnesses and their W, and the leader replaces those that fail** | Chosen |

With named witnesses, a join or a removal needs no quorum of its own. Only two things wait for one: a change of the voters, and the next change of witnesses.
The record is a field of the view, and a witness stores it in its `view` file, so there is no new file. Dropping a down witness is what ends the
stalls: a restart does not wait for a node that was down before. W never drops below three for that, so dropping witnesses costs no safety.

## The model

`rejoin_model/moves.rs` runs the real `Rejoin` and `Witnesses`. Each write reaches any set of nodes, a disk returns to any earlier step or is emptied, and a
replica hears from any set of nodes. It does not model the messages. The counts in this table precede [joint configurations and removals](#further-checks).

| Rule | Script | Bad disks | Result |
|---|---|---|---|
| 0.3.0 | 5 nodes, two moves | 1 | Safe in 173,955 states |
| 0.3.0 | The same | 2 | The reported loss, in 5 steps |
| Witnesses | The same | 2 | Safe in 3,805,510 states |
| Witnesses | 4 witnesses become 3 and then 4 again; one move | 2 | Safe in 821,888 states |
| Witnesses | 6 nodes, W = 4; one move; 2 witnesses dropped | 2 | Safe in 6,145,672 states. The test omits the last step, to save a minute. |
| Witnesses | 3 witnesses, W = 2; a move to a node that joins | 1; 2 | Safe; unsafe |
| One witness less than W | 5 nodes | 2 | Unsafe |
| The read is not repeated with newer witnesses | As in row 4 | 2 | Unsafe |

The first version reported a loss for every rule, even without a bad disk. It let a deleted replica keep voting.

## Findings

- **Log partitions had the same bug.** A replica waited for the placed nodes only if a voter was blank or removed, so two old disks beside a lagging one revived a
  partition although their view named the successors (`two_old_disks_beside_a_lagging_member_do_not_undo_a_move` fails on 0.3.0). Now every starting voter waits for its placement and those nodes,
  which replaces four special cases. The cost is that a restarted log replica does not vote without a metadata quorum.
- **An empty disk must read too.** In the model's last row it forms a quorum with the lagging replica. It may not adopt a history without a leader, so it keeps the witnesses'
  views in memory only. Those also give it settings, against which it can check another node's removal. That was the obstacle in [the first stall](bugs/removal-misses-empty-disk.md).
- **The witnesses of a very old disk can be just itself,** in a cluster that grew from one node. So a member's answer to a probe counts only after it has reported its view.
- **A zone of empty disks is more than two bad disks.** Counting each empty answer would let it fill the read quorum, and counting none would make five nodes wait for all beside one empty
  disk. Together they count as one.
- **A proposed set of witnesses cannot be withdrawn,** because readers already rely on it. One that includes a dead node could block all moves, so the leader first checks that both write quorums answer.
- **A join at a witness's address** shows that its disk is empty, and counts as that answer. A removal shows nothing, and still needs `--accept-data-loss`.

## Costs and limits

- A start without a leader needs up to six nodes instead of three, and all nodes in a cluster of four, or of five in three zones. It waits if one fails during the outage.
  No rule avoids that: the reachable disks are then the same as in the loss.
- If more than N − W witnesses fail at once, such as two of five without zones, the group keeps its voters until one returns or is removed. Epochs still complete.
- W is two if only two nodes remain without one node or the largest zone. Such a cluster must be able to replace its third node, so it tolerates one bad disk. Two also lose its log without any move.
- A removed witness counts as having synced, or a removal could not end that wait. If it runs again, it counts as a bad disk.
- If every reachable disk is from before a join, nothing waits for that node. Its id is reused [unless it has made contact](bugs/pending-removal-of-an-unused-id.md).
- Earlier releases waited for no witness. Their views imply witnesses, which have a move if they were connected at any time since. Beside an empty disk, all of those must answer.
- W stays three while nodes are down. With zones of 2, 2 and 1, a down node and then a lost zone block the move until a witness returns or is removed.

## A second attempt for three nodes

This time the fix was allowed to cost availability. No rule was kept.

| Rule | Outcome |
|---|---|
| Three confirmations for every change, in a cluster of three too | Built. The move of the expected failure no longer happens, and neither does that of `old_disk_waits_for_a_successor_that_it_does_not_know_of`. The other 36 tests of moves, witnesses and formation pass. |
| Wait for an operator at each restart of a majority | Not built. It ends unattended restarts after a power failure, and the operator cannot recognize an old image either. |
| Acknowledge nothing while one of three replicas is down | Not built. It is the only safe rule, and gives up the tolerance of one fault. |

The first rule saves nothing. Without the move, the same two disks are the only ones that hold the later epochs, and their images lose them just the same:
`two_old_disks_beside_a_lagging_replica_keep_a_complete_epoch_without_a_move` is an expected failure with either rule. The three reachable disks then equal those after a power failure at the time of the images.
So the move is not the cause. All three replicas are faulty, and refusing the move only keeps the cluster longer on two of them.

## Checks

Release 0.3.0 moved a group of five real processes, and then only the former replicas started, two of them on images from before the move. With 0.3.0 they had a quorum after 15 s. With the witnesses they had none,
and redundancy became full once the other two started. Each ran once.

Of 220 new simulator seeds, 40 of them with zones, one failed. In `--zones --seed 71531001` the metadata group left the lost zone, but the rule against crash loops [kept a worker there](bugs/zone-loss-looks-like-a-crash-loop.md).

## Tests that changed

- `restart_or_empty_disk_alone_does_not_wait_for_nodes_without_a_replica` restarted three of five nodes right after the other two had failed. Those are the disks of the loss, so that
  start must wait. `group_moves_and_restarts_while_nodes_fail_one_after_another` replaces that half, and the other keeps its assertions.
- `removal_ends_the_wait_for_a_node_that_only_its_ping_has_shown` needed the wait for an unknown id. Its successor asserts that there is none.
- Two expected failures remain: `two_bad_disks_of_three_nodes_wait_for_successors_that_joined_later`, and `removal_of_a_node_that_only_its_ping_has_shown_retires_its_id`.
  W = 3 would refuse the first one's move, but three nodes could then not replace a lost zone's node without its removal.

One mistake reached the main branch: to let a later view correct an address that an empty disk had taken from another history, views overrode all addresses. The stored clusters,
whose configuration has other ports than their views, then never connected. Initial members now keep their configured addresses.

## Two failures at once among five nodes

No fix was found, and none was built. After two failures, at most three witnesses can store a move. A restart must then read all five, or two old disks could hide it, whereas today it can do without one node.
That would trade a stall after two simultaneous failures, during which epochs complete, for one after a power failure that a single node does not survive. With zones of 2, 2 and 1, only two nodes are left,
which cannot hold three confirmations at all. The expected failure is `group_moves_after_two_of_five_nodes_have_failed_at_once`.

The model now confirms both halves, in `three_of_five_witnesses_suffice_only_if_every_restart_needs_all_five`:

| Rule after the nodes 2 and 4 have failed | Result with two bad disks |
|---|---|
| The three survivors store the move | Unsafe in 5 steps: node 0 is emptied, node 1 is rolled back, and they form a quorum with node 2 while node 3 is unreachable |
| They first become the only witnesses | Unsafe in 6 steps, in the same way |
| W is three from the start | Safe in 211,984 states, but every restart without a leader needs all five |

No rule can have both. The four disks that answer in the first row equal those of a cluster that never moved, in which the restart must proceed without node 3.
The same two disks also lose what the blocked group commits. But that group reports `degraded`, whereas the moved one would report `full` without the guarantee. So the stall stays.

## Further checks

The model's moves now pass through the real joint configuration, in which two voters are a quorum; they had needed three of four. A script can also remove a node, which counts as having stored every record, and is lost to those who know of that.
The earlier results hold: two moves are safe in 4,425,388 states, and the move off a removed voter in 43,337.

`gyre-log` cannot call `choose_witnesses`, so `witnesses_of_any_small_cluster_are_stable_safe_and_survive_a_failure` enumerates its inputs instead: up to six nodes in all combinations of four states, and up to twelve that are up,
without zones and in three. The choice must be a fixed point, include the replicas, have a W of three unless a failure leaves fewer nodes, and survive any node or zone if all are up. It found nothing.

Not modeled: two removals, a removed node that runs again, learners, and the declaration of a loss without a leader. A few scripts stand for all sequences of witnesses.

## Two failures in turn among four nodes

An independent model tester killed one of four nodes, waited for `full`, killed a second, and restarted the first. The group was not repaired until the second was removed. The first failure leaves three witnesses with a W of three, which no later set can replace without all of them.

| Rule | Outcome |
|---|---|
| The two remaining witnesses and the returned node suffice | Unsafe in 6 steps with two bad disks (`two_of_three_witnesses_and_a_former_one_do_not_suffice`) |
| The down node stays as a fourth witness | Safe, but a restart reads all four. A power failure would then stop a cluster that has been `full` on three nodes for any time. |

It is the choice of the five nodes again, and has the same answer: epochs continue in this stall, and would not in the other. Removing the first node avoids both, with the weaker guarantee of three nodes.
The expected failure is `group_moves_to_a_node_that_returns_after_a_second_of_four_has_failed`.

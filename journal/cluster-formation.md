# Telling a returning node from its former self

Three faults had one cause: a node id was taken to stand for the data that the node once held.

## `redundancy` was `full` too early

A node restarted with an empty disk reported its new pid at once. The partitions' leaders' last reports and the view's
list of checkpoint holders still described its predecessor. The test `next_disk_may_be_lost_as_soon_as_redundancy_is_full`
found `full` beside an empty log in one of three runs of 0.1.0, with up to six wipes per run.

| Option | Outcome |
|---|---|
| Distrust a new process for a fixed time | A late report defeats any constant |
| Let the node report whether its own replicas are rejoining | A replica that it has not created yet is not rejoining |
| **A follower's Raft responses carry its incarnation, and the status compares that with the node's own report** | Chosen. It costs up to 11 bytes per response. |

Incarnations are random, so a delayed report of the previous process cannot be recognized by order. Ignoring a replaced
incarnation permanently would hide the running one if the reports arrive swapped. It is ignored for one failure timeout.

## A founder formed a second cluster

The [restart rule](raft-restart.md) treats an empty disk as a disk from the cluster's creation, and asks the members named on it.
It assumes that one of them remembers more. That fails if the disk names nobody else, or only other blank founders.

A founder with an empty disk, an unchanged command line and no incoming packet is in exactly the state of its first start.
Only an input that differs between the two can separate them.

| Option | Outcome |
|---|---|
| A one-time command that creates the cluster | The only complete answer. Every deployment that follows the manual of 0.1.0 would stop forming. |
| A bundle that expires | Depends on a clock, and misses a wipe soon after the creation |
| Mark the bundle as used at the first start | Also blocks starting over with the same hosts, which the manual offers |
| **The members contact the founders, which wait three seconds** | Chosen. It needs one member that can reach the founder. |
| **The founder records joins in the bundle** | Chosen. It needs a writable bundle that survives the disk, and no network. |

Both chosen guards fail only if the founder loses its data directory and its record and is also unreachable. The second
cluster then stops at the first contact. In 0.1.0 a ping could carry a view from one history into the other, so pings now name their history. A fork
from an old disk shares the history id; it is recognized by a peer whose id the sole voter never assigned, and gets a
new history id on disk, so that a restart cannot merge its log into the real one.

The remaining case cannot be closed with unchanged commands, by the argument above. `--existing-cluster` supplies the differing
input for those who add it: a node with an empty disk then waits for a member however long it takes. It suits a read-only bundle.

Log partitions need no delay. They form only once the metadata group has confirmed where they are placed.

A wrong guess: the first rule refused every uncorroborated replica that its placement excludes. Seed 19 of the Raft schedules then
stalled, with a sole voter that restarted while it was being moved away. Only a blank replica is refused now.

## The permission became a request

The guards above, and 0.3.0's `activation` file that named its own inode and birth time, all guessed from files. A block-level image keeps both values,
and a copy from 0.2.0 has no such file. `open/01-sole-member-image` showed a cut-off node acknowledging a batch that was then lost, in both variants.
So the option that the first table rejected for compatibility was the right one. It replaces that file, the growth records and the three-second delay.

| Question | Options | Choice |
|---|---|---|
| Who tells the three replicas? | One node relays the request; the client sends one to each | The client. An activated process that is cut off would keep relaying to later processes of its peers, unless the relay named their incarnations too. |
| How does the request reach the Control service? | A control message; shared state | Shared state. Control requests are forwarded to the parent, and each 503 reads the state to name its cause. |
| May a sole member restart unattended? | Never; if it cannot have grown | A cluster of one host refuses joins, so no other node can have a newer log. `allows-joins` is a file, but it only takes a permission away, and it is synced before the first entry. |
| And the only node of `gyre up`? | Wait for a request; look at the sibling directories | Waiting was built first. It broke `gyre node --data-dir DIR/node-0`, which the contract promises and three tests use. Now nodes join that cluster only inside `DIR`, and neither `up` nor the node proceeds while one directory is from before another's join. |

Members still ping the replaced founders. That is now only how a wiped founder finds them, and it makes a late, mistaken activation harmless.

Two scripts ask for what the contract refuses. `open/01` joins a cluster of one host after a plain `gyre activate`; it needs `--allow-joins`, and
`image_from_before_a_join_acknowledges_nothing_until_it_has_rejoined` replaces it. `known/j01` runs with `GYRE_BOOTSTRAP=true` at the reinstallation too, which is a
request to found a cluster, and only the inode rule could tell it from the first start. It needs that variable at the first start only, and
`sole_initial_member_waits_for_the_joined_nodes_if_all_of_them_are_down` replaces it.

## Two nodes could not replace a disk

Removing one of two voters needs both. Giving the empty disk its former id would cover a replaced disk but not a lost machine. Changing
the survivor's membership outside the log would make a replay disagree with it. The survivor instead appends the removal
and commits it alone, which loses nothing, because a quorum of two included it.

# A restart with two metadata replicas at new addresses never ended

**Found by** an independent model tester: `log/two-address-changes-deadlock-restart`.

**Symptom.** Seven nodes restarted with intact disks, two of them at another `--address`. Both were connected to the five others, but the cluster never had a quorum.

**Cause.** A new address spread only through a committed view. That needs a leader, a restarted replica first needs the answers of both others, and the two dialed each other's former address.

**Fix.** The handshake carries the sender's address. Both ends of a new connection then name their connected peers whose address differs from the view's, so whichever of the two reaches a common peer later
learns of the other. Attempts alternate between such a hint and the known address, and a view with another address drops the hint. A wrong hint costs one attempt, since the handshake verifies the node id.

| Option | Verdict |
|---|---|
| Addresses in the pongs to a node without a leader | It repeats them several times a second, and needs a path from the Control service to the transport |
| Ask all peers after a failed attempt | With a zone down, every node would keep asking |
| Addresses inside the handshake | It must fit one socket write, which limits their number |
| One record after the handshake | Chosen. It is not sent once the view has the addresses. |

**Tests.** `moved_nodes_find_each_other_through_a_common_peer`, and `cluster_restarts_with_two_metadata_replicas_at_new_addresses` on real processes.

**Cost.** One byte per packet, for the kind of record.

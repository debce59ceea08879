# A removal does not reach a metadata replica with an empty disk

**Found by** the developers, on real processes.

**Symptom.** One metadata replica is lost, and a second starts on an empty disk while the group has no leader. `gyre remove --accept-data-loss` through the third had not returned after 45 s.
It returns if the same command runs against the emptied node at the same time. That node knows only the initial members, so it [needs the id](awaited-node-outside-the-view.md) of a node that has joined.

**Cause.** A node without a history id drops `DeclareLost` from a node that has one (`NodeHistory::accepts_message`), and it learns the id only from a leader.

**Not attempted.** Accepting that message would end the stall. But the emptied node has no settings against which to check the declaration, so a cut-off replica
that has missed a revocation could use it to form a quorum for a revoked token.

**Test.** The expected failure is `removal_through_the_intact_replica_reaches_an_empty_disk`.

This describes release 0.3.0. [Witnesses](../metadata-witnesses.md) have since replaced that rule.

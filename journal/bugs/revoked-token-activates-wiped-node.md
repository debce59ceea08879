# A revoked token of the bundle activates a wiped node

**Open.** An independent model tester suspected it, and the test confirms it.

**How it shows.** A node with an empty disk that reaches no member answers 200 to `POST /v1/activation` with the bundle's admin token, after the cluster has revoked that token.

**Cause.** Such a node [equals a new one](../cluster-formation.md), and a new one has only the tokens of its bundle. The revocation is stored only on the disks that it has lost or cannot reach,
so no check on the node can tell the two apart. A [second cluster](second-activation.md) starts only if every founding node is in that state.

**Possible remedy.** A separate credential for activations, which no client holds. That is a new feature, and was not built.

**Test:** `wiped_node_refuses_an_activation_to_a_revoked_token_of_its_bundle`, an expected failure.

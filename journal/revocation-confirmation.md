# A revocation waits for every member

`gyre token revoke` succeeded, and 15 s later the token read the status and stale results of a cut-off node (`open/13-revoked-token`). Those reads need no quorum, on purpose.

| Option | |
|---|---|
| Confirm every read with a quorum, or let a node's tokens expire | Operators lose the status during the outage for which they need it |
| Refuse to revoke while a member is unreachable | A leaked token keeps writing |
| Commit at once, and succeed only when every member has confirmed it | Chosen |

The node that takes the request calls all members at once. Each answers from its `view` file, because a node with a full disk applies a view that it has not stored, and would
accept the token after a restart. The clients do not retry `revocation_incomplete`, so the operator sees the members' ids at once. A repeated request checks the members
again, also before a 404.

`known/j17-revoked-token-is-accepted` expects the command to succeed beside a cut-off node, and passes once it ignores the exit status.
`node_that_missed_a_revocation_refuses_the_token` covers its paused variant. That test, `isolated_node_refuses_its_status_to_a_revoked_token` and
`node_with_an_old_or_empty_disk_adopts_the_retention_and_the_tokens` now require the error.

## Only recovery tokens need no quorum

A member that returns to an older disk image, or a removed node that runs cut off, keeps its old tokens. So a revoked token still read their status
(`0.4.0/leads/revoked-token-reads-from-removed-node`). Such a node cannot tell its state from an outage, so whatever works in an outage works there too.
The only choice is which credentials those are.

| Option | |
|---|---|
| Accept stored tokens for a bounded time after the last quorum | A restart from an old disk has no such time, and an outage outlasts it |
| Give every token a reduced status | The revoked token still gets an answer |
| Accept every admin token | A former operator's token is the likeliest to be revoked |
| Accept only `--admin-token-file`, or the node's key | No existing cluster could diagnose an outage without a restart, which the runbook forbids, or without a new kind of credential |
| Accept the bundle's admin token and `--admin-token-file` | Chosen. A join needs the former already. |

Every other token now takes a quorum read for `/v1/status`, `/metrics`, `/v1/cluster`, `/v1/job`, `/v1/deployments` and `/v1/pins`, as for results. A recovery token that
the node knows to be revoked is refused as before. Two exceptions remain for other tokens:

- `/v1/activation` and `/v1/membership-fence` answer any stored token, so that a sole member can be activated and the API can remove a node. They hold a phase, the founders' addresses and opaque ids.
- A node without any settings shows its status to each token of its bundle, because the dashboard of a new cluster names the activation.

**Cost.** Without a quorum, Prometheus and the dashboard get 503 with a read token. `GyreNoQuorum` fires on the missing series, and `GyreNodeDown` fires for each such node.
The operator needs a recovery token for `/metrics`, `gyre status` and `gyre remove`.
A client with another token no longer learns the members from a cut-off node, so it needs a second URL to start then. A Kafka bridge that starts in an outage waits for the quorum
(`bridge_that_starts_without_a_quorum_waits_for_it`).

**A regression.** An independent model tester showed that a cluster which had revoked the bundle's admin token could neither read a status nor remove a lost node without a restart.
A node whose settings have no recovery token left now takes every admin token for one; `--admin-token-file` ends that. Removing without the status was rejected, because the command
checks the id against it. The command also reported a dead node's refused connection instead of the 503 that names the token, so a read now ends with another node's 503.
Tests: `other_admin_tokens_restore_a_quorum_once_that_of_the_bundle_is_revoked` and `read_reports_an_unavailable_node_instead_of_a_dead_one`.

**Left.** A revoked recovery token is still accepted by a node that missed the revocation, which no check on that node can change.
`removed_node_refuses_its_status_to_the_revoked_admin_token_of_its_bundle` is the expected failure.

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

A member that later returns to an older disk image, or a removed node that still runs cut off, keeps its old tokens until it reaches the cluster.

`known/j17-revoked-token-is-accepted` expects the command to succeed beside a cut-off node, and passes once it ignores the exit status.
`node_that_missed_a_revocation_refuses_the_token` covers its paused variant. That test, `isolated_node_refuses_its_status_to_a_revoked_token` and
`node_with_an_old_or_empty_disk_adopts_the_retention_and_the_tokens` now require the error.

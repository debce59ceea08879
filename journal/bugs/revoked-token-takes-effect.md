# A revoked token took effect

**Found by** independent model testers of the known issues and of overload.

**Reproductions:** `known/j17-revoked-token-is-accepted`, `stress/revoked-token-reads-later-data`.

## How it showed

Ten seconds after its revocation, an admin token saved a batch and registered a new admin token through a node that had been paused or cut off. A read token that
waited for a future epoch got an export with a message from after its revocation.

## Cause

A node checked a token once, on arrival, against its own view, however old. The request then waited for the network, its body or an epoch.

## Fix

A quorum read that starts after the request's arrival now confirms the token, and the origin of a foreign page (`gyre-server/src/access/`).

| Request | Confirmed |
|---|---|
| A change | After its body, and after a wait for an epoch or for seeds. Its handler is never canceled, so a refusal still means no effect. |
| A change of settings or tokens | Also against the version of the settings that the command replaces, so no token is created after its creator's revocation |
| A removal or a join, which may restore the quorum | Between the leader's ticket and its redemption. Before that, a replica ignores a declaration of loss that older settings than its own have admitted. |
| A read | While its handler runs. The node's view is checked again before the reply and each chunk, and ends a wait. |
| The status, and `allow_stale=true` | Only by the node's view. A node adopts a view before later epochs, so their results stay hidden. |

**Rejected:** a lease of a few seconds, for which the revocation would wait. It saves the quorum read, but fails when a frozen machine's clock stops, and a retried revocation
that finds the token gone would have to wait too.

## Tests

`access/revocation.rs` of the end-to-end tests, and `removal_that_outdated_settings_admitted_ends_no_wait`.

The set-up of `known/j33-recent-epoch-unavailable-without-quorum` seals without a metadata quorum, which a cluster with tokens now refuses.
`node_without_a_metadata_quorum_refuses_writes_and_answers_stale_reads` has the same cluster and fault, and asserts the refusal and the stale read. That bug's cause in the workers is
unchanged, and a cluster without tokens still accepts such seals.

The first version answered a producer's deletion with `unavailable`, which `record/refused-producer-deletion-takes-effect` caught. Every write to the log gets `refused`.

## Cost and limits

With tokens, a write takes one more quorum read, which concurrent requests share. Its latency was not measured. Without a metadata quorum, writes get 503, and so do reads without
`allow_stale=true`. `DeclareLost` has a new field; no stored format changed.

A request that was whole and confirmed before the revocation may still finish after it.

## A removed node, or one with an old disk

An independent model tester found that such a node, cut off, still showed its status to a token after a successful revocation (`0.4.0/leads/revoked-token-reads-from-removed-node`).
Stale results, the status, the metrics and the configuration now need the quorum read too, [except for a recovery token](../revocation-confirmation.md#only-recovery-tokens-need-no-quorum).

`removed_node_refuses_its_status_to_a_revoked_token` and `member_that_has_missed_a_revocation_refuses_its_status_to_that_token` were expected failures.
`isolated_node_on_an_old_disk_shows_nothing_to_a_revoked_token` covers the old disk.

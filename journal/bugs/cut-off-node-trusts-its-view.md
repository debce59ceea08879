# A cut-off node trusted its view

Two known issues, and `leads/revoked-token-reads-from-removed-node` of an independent model tester.

**Symptom.** After a successful revocation, a removed node that ran cut off served its summaries, rows and exports to the token. A cut-off node answered for a pruned epoch.

**Cause.** `allow_stale` skipped the confirmation of the token, and a read by epoch number that of the retention. Both relied on a view of any age.

**Fix.** A read of results is confirmed by a quorum read that starts after its arrival. `allow_stale` waives that only in a cluster without tokens.
Cheap queries of a recent epoch run during the confirmation, as those of `latest` do.

| Option, by reasoning alone | Verdict |
|---|---|
| A short lease on the view, which revocations and prunes wait out | It ends stale reads a few seconds into an outage, so it preserves little. It adds renewals from every node, a wait in each command and in automatic pruning, and a bound on clock rates. |
| A long lease | A revocation after a removal would take as long, and each restart would forget when the removal happened |
| Proof by contact with most members | The removed nodes can be most of them, since three replicas decide |
| A quorum per read | Chosen. It needs no clock, and clusters with tokens already paid for it without `allow_stale`. |

**Cost.** Without a metadata quorum, a cluster with tokens serves no results, and one without tokens only with `allow_stale`. Other reads by number take one more round trip before they start. That was not timed.

**Tests.** `cut_off_node_does_not_answer_for_a_pruned_epoch`, which was an expected failure, and `node_without_a_metadata_quorum_shows_a_token_only_its_status`.

**Open.** The status, the metrics and the configuration still answer without a quorum, so such a node shows them to a revoked token, and the script still fails on `/v1/status`.
A node that reaches no peer has the same disk and the same messages whether its peers have crashed, or have removed it and revoked the token. It must answer in the first case: the last metadata replica's
metrics raise `GyreNoQuorum`, and the runbook starts with its status. `removed_node_refuses_its_status_to_a_revoked_token` is expected to fail.

A second look found no remedy that keeps the status during an outage. The node has never heard of the revocation, so all that it shows of the cluster dates from a time when the token could read it; only its own process's metrics are newer.
`isolated_node_on_an_old_disk_shows_no_result_to_a_revoked_token` covers the script's `--old-disk`.

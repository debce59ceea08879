# A missing series silenced an alert

**Found by** an independent model tester of monitoring. **Covers** `outside/no-alert-after-restart-without-quorum`.

Three nodes stopped and two returned, without a quorum. No critical alert fired, because a node without a view exports no cluster metrics, and a comparison
with a missing series is never true. The same held while all nodes were down, and for `GyreCheckpointOld` before the first checkpoint.

`GyreNoQuorum` now also fires if a job has targets but no `gyre_cluster_has_quorum`, and `GyreCheckpointOld` unless a recent checkpoint is reported.
`GyreResultsStale` is unchanged: a cluster that awaits its initial load has no freshness either, and is not an emergency.

The test is "missing series raise the alerts that their values would" in `deploy/alerts_test.yml`.

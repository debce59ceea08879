# Replayed state answered queries before its comparison

Covers `backup/restore-skips-summary-comparison`, the second defect of `deploy/upgrade-halves-pinned-units`, and J11.
Independent model testers of backups and deployments found the first two; `../job-api.md` recorded the third.

## How it showed

A cluster that was restored with a differing build answered a complete epoch with other rows, and then nodes exited. After a lost checkpoint,
worker 0 stopped at a difference, but the other workers kept answering that epoch.

## Cause

- Worker 0 compared summaries only if `generation > 0`. A restored cluster, and any cluster after a restart of all nodes, can have generation 0.
- The other workers answered an epoch as soon as they had retired it.
- A restored worker ran all epochs in flight at once, also before its receivers' digests had arrived. Its differing state could reach a new epoch,
  and a query, before the difference was found.

## Fix

- Worker 0 compares in every generation.
- Each new instance of the base group asks worker 0 for its first uncompared epoch, and answers only earlier ones (`comparison_gate.rs`). It stops
  asking once no stored summary remains, so ordinary queries gain no hop. A check in the HTTP server was rejected: its cache could only be per
  generation, and a restart of all nodes keeps the generation.
- A restored instance answers no replayed epoch, and starts no epoch that a receiver may still use, until the digests of all receivers have
  confirmed every earlier epoch (`replay_check.rs`). The epochs that some receiver has finished still overlap.

## What remains of J11

Gyre can compare two runs only by what they send. If a nondeterministic operator stores a differing value and sends nothing that depends on it
until a later epoch, no other machine has any record of the first run's value, and the later epoch has only one run. Detecting that takes a hash of
all state in every epoch, and the runtime lets instances hold equivalent state in different records. So no complete fix exists within this design.
Also, if a worker and the neighbor that relays its records are restored together, the neighbor finds the difference, and the worker may answer meanwhile.

## Tests

`gyre-execution/tests/recovery/comparisons.rs`, and `nondeterminism_is_reported_when_the_whole_cluster_restarts`, which expects a stopped worker
instead of a stopped node.

## Cost

Two messages. A restored worker 0 makes one metadata read before it replays. A restored worker runs the few epochs that were in flight at its failure one
at a time, and answers queries only after worker 0 and its receivers have answered it. Neither delay was measured on real machines.

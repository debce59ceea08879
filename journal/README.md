# Journal

Each entry records one design decision, with its alternatives and measurements, as of the time when it was written. [The manual](../README.md#manual) describes the current product.
Bugs have [their own index](bugs/README.md).

## State and measurements

- [What the redesign for cost still lacks](redesign-state.md)
- [The full load on 15 machines](fifteen-machines.md)
- [Runs at the full load](full-load-runs.md)
- [The baseline](baseline.md)
- [The cost of 0.4.0 on one machine](cost-of-0.4.0.md)
- [The comparison with differential dataflow](peer-comparison.md)
- [The cost of the correctness fixes](cost-of-correctness-fixes.md)
- [Scenarios at the full size: a faster forest, and frequent authors](worst-day-scenarios.md)
- [Performance of release 0.1.0](performance-0.1.0.md)
- [The independent test of release 0.4.0](independent-test-0.4.0.md)
- [The reproductions and new simulator seeds for 0.4.0](reproductions-0.4.0.md)
- [Release 0.2.0 on one-core machines](performance-0.2.0.md)
- [Measuring freshness, and verifying without the log](bench-and-verification.md)
- [A stateless generator of distinct edges](workload-generator.md)
- [A sparse load that stays the same while it turns over](graph-shapes.md)
- [A reference for 20 billion edges](reference-memory.md)
- [Where the time goes at full size](time-table-0.5.0.md)
- [Forty-five minutes at full size](long-run.md)
- [Freshness after a machine returns](return-of-a-machine.md)
- [Figures that were last measured for release 0.4.0](performance-0.4.0.md)

## Dataflow runtime

- [Progress tracking: sealed rounds that carry a frontier](progress-tracking.md)
- [Worker groups](worker-groups.md)
- [The cost of a round on real machines](coordination.md)
- [A worker's time per round](worker-time.md)
- [Allocations and bookkeeping in a round](round-overhead.md)
- [The machine as the unit of communication](machine-exchange.md)
- [Delivering batches: subscriptions, credit and the shared tick](batch-subscriptions.md)
- [Bytes and CPU time of a round](wire-format.md)
- [The transport and the node's threads](transport.md)
- [Bursts and overload](bursts.md)
- [Readers and epochs share a worker](query-scheduling.md)
- [When an idle core polls, and who writes a round](idle-polling.md)

## Graph and rank

- [The graph store: handles instead of ids](graph-store.md)
- [Packed neighbor lists, and a load in bounded memory](packed-lists.md)
- [The cold load](cold-load.md)
- [The cost of a load, and the serial work of communities](load-on-separate-machines.md)
- [The definition of rank](rank-definition.md)
- [Rank: one cache miss per message](rank.md)
- [Tuning rank with edges at the target's worker](rank-groups-kernel.md)
- [Where rank's edges live](rank-on-out-lists.md)
- [Rank's codec, its pipeline and its scale](rank-codec-and-pipeline.md)
- [Rank sums: in the base group, or partial sums in the rank groups](rank-sums.md)
- [The choice between a dense and a sparse rank iteration cannot change a batch](rank-iteration-choice.md)
- [Preparing a rescale in the background](background-rescale.md)
- [The proportional scale of rank](proportional-scale.md)
- [Rank's instructions and cache misses per message](rank-instructions.md)
- [Rank sums and provisional results outside the critical path](rank-sums-in-slices.md)
- [The rounds outside rank's iterations](first-iteration.md)

## Communities and trending

- [Connected components: cores in front of a contraction](communities.md)
- [Communities: a forest on one worker, and no group of their own](community-forest.md)
- [Communities: a contraction only while the forest would be too large](community-contraction.md)
- [Communities: one contraction in packed tables](community-tables.md)
- [Trending without a hot key or a mass move](trending.md)
- [Topic ids and a packed window for trending](trending-topic-ids.md)

## Views, queries and deletion

- [Views](views.md)
- [Rank from any seeds, and paths](traversal-queries.md)
- [Deleting an account](account-deletion.md)
- [Erasing a deleted account](erasure.md)
- [Point queries at the full load](point-queries.md)
- [Readers on 400 machines](readers-at-scale.md)
- [The change feed](change-feed.md)
- [Exporting tables](table-exports.md)

## Input log

- [Storage of the input log](log-storage.md)
- [Writing the log once](log-written-once.md)
- [Compressing the log, and forecasting disk space](log-compression.md)
- [Event encoding and parsing](event-encoding.md)
- [The fixed cost of a batch](input-fixed-costs.md)
- [Sealing all partitions together](epoch-sealing.md)
- [Bounding the producer table without duplicates](producers.md)
- [Producer generations, and the cursor in a batch's identity](producer-generations.md)
- [Restarting a Raft replica whose disk may be old](raft-restart.md)
- [Replacing a leader in half a second](leader-failover.md)
- [Archiving the log to object storage](archiving.md)
- [Backups](backups.md)
- [Spacing the seals in front of a pipeline](seal-pacing.md)
- [Repairing a segment into a new file](segment-repair.md)
- [The path before and after the rounds](commit-path.md)
- [Bounding the backlog in time](pending-time.md)

## Checkpoints and recovery

- [The checkpoint store](checkpoint-store.md)
- [Checkpointing an epoch while later epochs run](selective-checkpoints.md)
- [What a checkpoint costs a worker](checkpoint-cost.md)
- [Saving the checkpoints of many workers](concurrent-saves.md)
- [Expiring runs and skipped checkpoints](checkpoint-skipping.md)
- [Restoring redundancy without loading the survivors](checkpoint-mirrors.md)
- [Controlling two copies of every worker](two-copies.md)
- [A warm standby that restores only on suspicion](warm-standby.md)
- [The speed of a new copy](copy-budget.md)
- [Recovery without a checkpoint](recomputation.md)
- [Slow disks on every node](slow-disks.md)
- [The handover from a leader with a slow disk](handover-from-a-slow-disk.md)
- [The end of checkpoint skipping](end-of-checkpoint-skipping.md)
- [Full checkpoints](full-checkpoints.md)
- [Copying a checkpoint faster than its deltas accrue](repair-transfers.md)
- [What checkpoints cost without skipping](rewriting-masses.md)

## Control plane

- [The control plane: a pull-based tree and level-triggered reports](control-plane.md)
- [Failure detection, failover and stragglers](failure-handling.md)
- [One health state per node, and repair that waits](node-health.md)
- [Zone spread as an invariant](zone-spread.md)
- [Dedicated compute and storage nodes](dedicated-roles.md)
- [Taking queries off the metadata leader](leader-load.md)
- [Many idle nodes](idle-nodes.md)
- [Telling a returning node from its former self](cluster-formation.md)
- [Witnesses of the metadata group's placement](metadata-witnesses.md)
- [Settings in the metadata group](cluster-settings.md)
- [The cluster's time](cluster-time.md)
- [Commands that need a fence](required-fences.md)
- [A second measure of age](running-time.md)

## History and deployments

- [Old epochs, pins and pruning](history.md)
- [Deployments](deployments.md)
- [Rebuilds as deployments](rebuilds-as-deployments.md)
- [One lifecycle for rebuilds, deployments and recomputations](one-lifecycle.md)
- [Catching up in passes](catching-up-in-passes.md)
- [Sorted loads and merged snapshots](sorted-snapshots.md)
- [What a deployment may assume about a job's snapshots](snapshot-declarations.md)
- [Replacing the job's binary](upgrades.md)
- [Epochs of a replaced extension](replaced-extensions.md)
- [Erasing archived records without overwriting](archive-replacements.md)
- [An erasure without a second state](erasure-without-deployment.md)
- [The speed of a snapshot](snapshot-speed.md)
- [Where a snapshot runs, and how fast](snapshot-placement.md)
- [Requests that outlast their epochs](holding-epochs.md)

## Memory and limits

- [A node's memory beyond the job's state](memory.md)
- [Refusing input near the memory limit](memory-limit.md)
- [Bounding what accepted input can cost](input-bounds.md)
- [Readers, descriptors, stuck threads and resource limits](environment-limits.md)
- [One disk budget per node](disk-budget.md)
- [Memory beyond the limit comes from the disk](memory-overflow.md)
- [A request fails before its node does](request-memory.md)

## Users' jobs

- [The job API](job-api.md)
- [Collections: work at later iterations, free of timing](collections.md)
- [Collections against differential dataflow](collections-speed.md)
- [One round-trip check for all records](record-round-trips.md)
- [Account ids and seed events that misled their readers](account-ids-in-jobs.md)

## API, clients and commands

- [The HTTP API](http-api.md)
- [Readers that check no header and no row count](plain-http-readers.md)
- [How clients leave a failed zone](client-failover.md)
- [Python client](python-client.md)
- [Dashboard](dashboard.md)
- [Starting clusters](command-line.md)
- [Nodes under supervisors and in containers](supervisors-and-containers.md)
- [Input files as people save them](input-files.md)
- [Values never select columns](edge-list-rule.md)
- [Loading Parquet and part files](loading-tables.md)
- [Access control and request limits](access-control.md)
- [Rotating certificates](certificate-rotation.md)
- [A revocation waits for every member](revocation-confirmation.md)
- [Every part of an input is loaded, provably no edge, or refused](accounting-for-input.md)
- [Long-running clients](long-running-clients.md)

## Kafka

- [The Kafka source](kafka.md)
- [The end of a Kafka topic, and the order of a key](kafka-order.md)
- [The bridge continues only with proof](kafka-proofs.md)
- [Partitions that producers know before the bridge does](kafka-hidden-partitions.md)
- [Metadata requests of a slow topic](kafka-metadata-requests.md)
- [What proves the order of a Kafka key](kafka-key-proofs.md)

## Formats and code layout

- [A tagged encoding for the metadata](tagged-encoding.md)
- [What later features will store](planned-formats.md)
- [Owners for the files of 0.1.0 and 0.2.0](file-owners.md)
- [Stored clusters](stored-clusters.md)
- [Crate boundaries](crate-boundaries.md)

## Testing and audits

- [The whole-cluster simulator](simulator.md)
- [An independent history checker](history-checker.md)
- [Checking worker groups](checking-worker-groups.md)
- [Fuzzing](fuzzing.md)
- [Spawning processes in tests](test-process-forks.md)
- [Tests that fail only under load](tests-under-load.md)
- [Independent audits of the promises](audit.md)
- [Reading the code against Raft, the file system and server-sent events](audit-protocols.md)
- [Audit on real machines](audit-machines.md)
- [Audit of worker groups, deployments and restores](audit-groups.md)
- [Audit of the Kafka source, the archive and history](audit-integrations.md)
- [Independent tests of the fixes after 0.3.0](audit-after-0.3.0.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [Conflicts between the manual, the contract and the code](manual-conflicts.md)
- [Review of the tests that changed after 0.4.0](review-of-speed-tests.md)
- [The tests that release 0.4.0 had weakened, or lacked](strict-tests.md)
- [The reproductions of 0.4.0's bugs](reproductions-0.5.0.md)

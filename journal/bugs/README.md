# Bugs

Each entry records a bug, its cause and its fix. The [README](../../README.md#known-issues) and [Known issues](../../docs/known-issues.md) list those that are open.

## Access control

- [Every local user could read a data directory](data-directory-is-world-readable.md)
- [A new token got 401 from another node](new-token-gets-401.md)
- [The same-origin check ignored the scheme](origin-check-ignores-scheme.md)
- [A removed origin kept its access](removed-origin-keeps-access.md)
- [A revoked token took effect](revoked-token-takes-effect.md)
- [A revoked token of the bundle activates a wiped node](revoked-token-activates-wiped-node.md)

## Archive and backups

- [An error of the archive ended a worker's input for good](archive-error-ends-feed.md)
- [Two failures of the archive were misreported](archive-failures-misreported.md)
- [The archive was split between two stores](archive-split-between-stores.md)
- [A verified backup was overwritten](backup-attempts-share-keys.md)
- [A backup failed although the log was readable](backup-fails-on-healthy-log.md)
- [A backup continued in another history](backup-mixes-histories.md)
- [A job with a further variable in `iterate_times` could not restore a backup of 0.2.0](backup-with-other-operators.md)
- [A copy of the bucket split the archive](copy-of-bucket-splits-archive.md)
- [The import of a backup exceeds a small memory limit](import-exceeds-memory-limit.md)
- [Imports of release 0.2.0 and of the current code disagreed](imports-of-earlier-releases.md)
- [A late upload was missing from the copy of a moved archive](late-upload-misses-copy-of-archive.md)
- [A long listing of the archive never ended](long-archive-listing-never-ends.md)
- [A lost archived object blocks snapshots and uploads (open)](lost-archived-object.md)
- [Two nodes of five split the archive](minority-splits-archive.md)
- [A node with the former endpoint split a moved archive](moved-archive-splits-on-stale-endpoint.md)
- [Backups and the archive assumed more than S3 clients promise](object-store-assumptions.md)
- [Pruning deleted the archived input of another cluster](pruning-deletes-another-clusters-objects.md)
- [A restored backup did not fit on disks of the original size](restore-expands-summaries.md)
- [After a restore, pruning ignores the running build's snapshots](restore-forgets-accepted-window.md)
- [A restore into a used data directory did nothing](restore-ignored-in-used-directory.md)
- [A restored archived object was reported as missing once more](restored-object-is-still-missing.md)
- [An erasure destroyed archived input, or left the account in the archive](erasure-destroys-archived-input.md)
- [The archive was no longer pruned, or reported a false loss](marker-fakes-a-copy.md)
- [An outdated copy of the bucket became the archive](outdated-copy-gets-archive-id.md)
- [Two more rewrites trusted an unverified read](rewrites-of-unverified-bytes.md)
- [A member's new address stopped all deletions in the archive](address-change-stops-archive-deletion.md)
- [A restored member with an empty disk needed the backup](restored-member-needs-backup.md)
- [The upgrade steps from 0.4.0 had gaps](upgrade-steps-of-0.5.0.md)

## Clients, commands and input files

- [The Rust client rounded 128-bit integers in changes](changes-round-large-integers.md)
- [The dashboard was empty behind nginx](dashboard-behind-proxy.md)
- [The dashboard omitted entries silently](dashboard-omissions.md)
- [The dashboard opened what the user had not selected, and lost the causes of delays](dashboard-selection-and-status.md)
- [The dashboard showed values under the wrong labels](dashboard-values.md)
- [Three kinds of edge list loaded in the wrong direction](edge-list-direction.md)
- [Edge types were inferred from values](edge-type-inferred-from-values.md)
- [`gyre export --output /dev/fd/1` replaced the file behind the descriptor](export-to-descriptor.md)
- [`gyre load` failed while the cluster started](load-fails-while-cluster-starts.md)
- [Edge lists were misread with exit status 0](misread-edge-lists.md)
- [Names and keys were altered on their way](names-and-keys-altered.md)
- [`inf` in a parameter ended `up` with a panic](non-finite-parameter.md)
- [An offline `verify` reported differences in correct epochs](offline-verify-false-alarms.md)
- [The Python client lost its queue in two kinds of exit](python-exit-handlers.md)
- [The Python client lost events across a fork, an interrupt or an exit](python-forks-and-interrupts.md)
- [Python's `get_values` found nothing for a UUID](python-key-gets-quotes.md)
- [`query --provisional` printed an estimate without a label](query-omits-provisional-label.md)
- [`gyre up` was ready before a failure was survivable](ready-before-replicas-take-part.md)
- [`gyre send` saved a part of a file with a line near 16 MiB](send-long-line-saves-part.md)
- [`gyre send` dropped valid lines of a pipe, and could not resume it](send-position.md)
- [A repeated `send --wait` did not wait](send-skips-wait-on-resume.md)
- [The Rust client panicked on a subscription that starts with a byte order mark](subscription-byte-order-mark.md)
- [Three kinds of table with spaces loaded wrong edges](tables-with-spaces-misread.md)
- [`gyre up` waited forever after most nodes had failed to start](up-waits-without-quorum.md)
- [`verify` reported more than it had checked](verify-overstates-its-check.md)
- [Files loaded wrong edges with exit status 0](files-load-wrongly.md)
- [Users' text ran in terminals and spreadsheets, and exports leaked](output-injection.md)
- [A restored node refused the job file of a deployed version](restored-node-refuses-deployed-job-file.md)
- [`direction=incoming` loaded from the source to the target](reverse-direction-loads-as-relation.md)
- [Unused Parquet text took 2 GB, and valid tables were refused](unused-parquet-text-fills-memory.md)
- [A file of deletions loaded as follows](removal-loads-as-follow.md)
- [The remedy for a reverse direction reversed the other rows](mixed-direction-remedy.md)
- [A link to a part file lost the part's partition directories](file-link-drops-partition.md)
- [Parquet text under the name of a type column filled the memory](parquet-event-column-memory.md)
- [`webhook-sink` exited with 410 on an idle cluster](webhook-stops-on-idle-cluster.md)
- [`gyre init` checked the retention for an empty graph](init-retention-ignores-edges.md)
- [Partition directories `x=out` and `x=in` both loaded as follows](partition-values-are-not-types.md)
- [Alerts stopped, or skipped epochs](alerts-stop-silently.md)
- [Commands misreported their outcome](commands-misreport-their-outcome.md)
- [Bugs in the fixes for long-running clients](sink-trusts-its-spool.md)
- [Deleted rows loaded as edges](deleted-rows-load-as-edges.md)
- [Uncommitted parts, attributes and a rewritten file loaded with status 0](uncommitted-parts-load.md)
- [A corrupt Parquet page ended a load with a panic](corrupt-parquet-page-panics.md)
- [`gyre load` does not fail over from a single cut-off URL (open)](load-stays-on-cut-off-node.md)

## Deployments and builds

- [`--accept-build` accepted a build with other parameters](accept-build-ignores-deployed-parameters.md)
- [A deleted record stayed in the results after an upgrade from 0.2.0](accepted-build-keeps-late-records.md)
- [Two accepted builds run a deployment with different defaults](accepted-builds-mix-defaults.md)
- [`deploy --cancel` did not stop a delayed first deployment](cancel-leaves-fence.md)
- [A candidate's second copy never started on slow disks](candidate-copy-never-starts.md)
- [A candidate as fast as its input stayed pending](candidate-neither-catches-up-nor-aborts.md)
- [A tiny window serialized a candidate's epochs](tiny-window-serializes-catch-up.md)
- [Recent epochs were unreadable after a takeover](candidate-outruns-recent-epochs.md)
- [`deploy` reported another deployment as its own](deploy-reports-other-deployment.md)
- [A deployment with two copies was never placed](deployment-is-never-placed.md)
- [A retried deployment was rejected after its takeover](deployment-retry-rejected.md)
- [A deployment never took over while no epoch was sealed](deployment-waits.md)
- [A job file over 1 MiB cannot be deployed (open)](large-job-file-cannot-be-deployed.md)
- [The abort of a deployment restarted nodes](memory-abort-restarts-nodes.md)
- [A new metadata leader admitted a candidate that used the failover reserve](new-leader-ignores-failover-reserve.md)
- [Input was refused after a deployment, for memory that was free](retired-workers-memory-refuses-input.md)
- [A short `catch_up_timeout` aborted a healthy candidate after a restart](short-catch-up-timeout-aborts-recovery.md)
- [A retention shorter than an extension's window refused every change of the job](short-retention-refuses-deployments.md)
- [An event of a staged binary stopped the active job](staged-event-type.md)
- [A stalled candidate was never aborted](stalled-candidate-is-never-aborted.md)
- [A candidate took over before it was compared](takeover-before-comparison.md)
- [A takeover could use the failover reserve](takeover-uses-the-failover-reserve.md)
- [A changed build continued on the former state](unidentified-builds.md)
- [A deployment ignored a parameter's unserialized field](unserialized-parameter-is-not-deployed.md)
- [`up --upgrade` canceled any deployment](up-upgrade-cancels-deployment.md)
- [A candidate committed its first checkpoint on one node](candidate-commits-on-one-node.md)
- [The thread of an aborted candidate harmed its node](aborted-candidate-keeps-its-thread.md)

## Disks, checkpoints and recovery

- [A restore or a merge opened every run at once](all-runs-opened-at-once.md)
- [One bad disk stopped the job while its node stayed `up`](bad-disk.md)
- [Checkpoints were never merged again after a shortage of space](compaction-never-resumes.md)
- [A corrupt spill file ended a second node](corrupt-spill-file-ends-node.md)
- [New copies never caught up in two simulations](copy-never-catches-up.md)
- [A crash beside a corrupt twin recomputes the state (fixed for a node that returns)](corrupt-twin-loses-its-checkpoint.md)
- [A power loss could destroy synced entries](destroyed-sector.md)
- [A subscription's digests could exceed a message](digests-exceed-a-message.md)
- [An emptied slow disk counted as fast](emptied-slow-disk-counts-as-fast.md)
- [A first start on a full disk could not be repeated](first-start-on-full-disk.md)
- [A former generation kept the space that a recomputation needed](former-generation-fills-disk.md)
- [A full disk stopped its node](full-disk-stops-node.md)
- [Lagging replicas never leave a slow disk whose node has no worker](lagging-replicas-stay-on-slow-disk.md)
- [A malformed checkpoint record could request any amount of memory](malformed-record-allocates.md)
- [A merge made expired records live again](merge-revives-expired-records.md)
- [A resumed generation waited for released batches](resumed-generation-lacks-batches.md)
- [A backlog of requested seals got few checkpoints](seal-backlog-lacks-checkpoints.md)
- [Healthy workers rolled back on short disks](short-disks-roll-back-healthy-workers.md)
- [The pause for unspilled batches stopped the job](short-disks-stop-job.md)
- [Four slow or nearly full disks that still held the job back](slow-and-short-disks.md)
- [Summaries filled the disks of the metadata group](summaries-fill-disks.md)
- [Replayed state answered queries before its comparison](uncompared-state-answers.md)
- [One fault rolled all workers back](all-workers-roll-back.md)
- [No checkpoint was committed, and a lost copy never returned](checkpoints-stop.md)
- [The cluster filled its own disks, and then stopped](cluster-fills-its-own-disks.md)
- [A relay of the control tree got a worker, and doubled the leader's messages](fast-relay-gets-a-worker.md)
- [`redundancy` is `full` when it is not](full-redundancy-beside-known-damage.md)
- [`gyre init` accepted a retention that could not fit](init-accepts-retention-that-cannot-fit.md)
- [An unreadable sector or a damaged owner file ends every start](small-damage-prevents-start.md)
- [A spare was never freed, and never became a regular member](spare-is-never-freed.md)
- [A former generation was resumed from a checkpoint that nobody had compared](uncompared-checkpoint-is-resumed.md)
- [Slow copies held a healthy one back, and the healthy node was blamed](waiting-copy-is-blamed.md)
- [Placement misjudged nearly full disks](placement-misjudges-nearly-full-disks.md)
- [A removed learner created and deleted its replica 45 times](removed-learner-is-recreated.md)
- [The warning before a loss ignored checkpoints](loss-warning-ignores-checkpoints.md)
- [A full checkpoint that did not fit was never tried again](full-checkpoint-is-not-retried.md)
- [A spinning worker was not moved](spinning-worker-is-not-moved.md)
- [A move between healthy disks read as `degraded`](optional-move-reads-as-degraded.md)
- [A deployment discarded a snapshot on full disks](deployment-discards-snapshot-on-full-disks.md)
- [Input was refused for seconds at a snapshot's commit](brief-refusal-at-a-snapshots-commit.md)
- [One of three nodes stores every worker's checkpoints (open)](uneven-checkpoint-copies.md)

## History, snapshots and pruning

- [The changes of an epoch listed the whole graph during a prune](changes-during-prune.md)
- [Each crash left another partial snapshot in the log](crashes-leave-partial-snapshots.md)
- [Requests for old epochs and for pruning did not end](endless-history-requests.md)
- [A failed snapshot was silent, and input was refused after it](failed-snapshot-is-silent.md)
- [A full rebuild queue could give 503](full-rebuild-queue-status.md)
- [Two snapshot declarations were silently ignored](ignored-snapshot-declarations.md)
- [A rebuild on builds with different snapshot rules never ended](mixed-snapshot-rules-hang-rebuild.md)
- [A prune could not free a disk that input had filled](prune-cannot-free-full-disk.md)
- [`gyre prune` reports the outcome of an earlier prune](prune-ends-on-a-stale-view.md)
- [A prune during a recomputation stopped a restarted worker](prune-moves-resumed-epoch.md)
- [`gyre prune` repeated an old failure](prune-repeats-old-failure.md)
- [`gyre prune` never returned while no epoch completed](prune-waits-for-stopped-job.md)
- [Rescales in the pruned part of a window of ranks gave wrong results](pruned-rescales.md)
- [Rebuilds are slow with a tiny `part_bytes` (open)](rebuild-steps-do-not-overlap.md)
- [A recomputation after the deployment of a longer window exhausted the memory](recomputation-after-longer-window.md)
- [Recomputations and rebuilds needed more memory than the running cluster](recomputation-exhausts-memory.md)
- [A replay of a long history took cubic time](replay-time-is-cubic.md)
- [Recomputations used a wrong `units_per_seed`](resumed-units.md)
- [Small prunes consumed the snapshot reserve](small-prunes-consume-snapshot-reserve.md)
- [A snapshot merged distinct keys, and split equal ones](snapshot-keys-collide.md)
- [An accepted snapshot gave a new job its events in the wrong order](snapshot-keys-merged.md)
- [A deployment used pruned history that did not suffice for it](snapshot-of-another-job-version.md)
- [Pruning ignored the snapshot declaration of an accepted build](snapshots-ignored-after-deploy.md)
- [A stalled snapshot blocked all rebuilds](stalled-snapshot-blocks-rebuilds.md)
- [Times and ranges selected the wrong epochs](times-select-wrong-epochs.md)
- [A restart with `--upgrade` deleted the summaries of a window](upgrade-deletes-window-summaries.md)
- [Input was deleted for a snapshot that did not replace it](wrong-snapshot.md)
- [An erasure reported success while the account remained, or never ended](erasure-reports-false-success.md)
- [A restored cluster pruned by a job file that the original had ignored](job-file-shortens-restored-max-age.md)
- [A node that kept restarting prevented every snapshot](restarts-prevent-snapshots.md)
- [A snapshot made the erasure count as overdue](deletion-scan-overtaken-by-snapshot.md)
- [A pause or a restart made a replica forget the confirmed time](pause-forgets-confirmed-time.md)
- [After a purge, a snapshot filled the disk for good](reserve-ignores-earlier-graph.md)
- [Three snapshots at once filled the disks](obsolete-parts-fill-disks.md)
- [An upgrade during a snapshot failed it, and blamed the job](upgrade-during-snapshot.md)
- [The edge digest did not cover the stored lists](edge-digest-ignores-pairing.md)
- [A prune during a switch of `rank.scale` left no epoch to resume from](prune-during-scale-switch.md)
- [Queries by time selected wrong epochs while `sealed_at` was frozen](frozen-time-selects-wrong-epochs.md)
- [An erasure made nearly full disks refuse input repeatedly](erasure-refuses-input.md)
- [An erasure could not fit at full size](erasure-never-fits-at-full-size.md)
- [A rebuild showed no progress, failed late, and waited for snapshots](rebuild-looks-hung.md)
- [A rebuild needed over twice the job's memory, and failed late](rebuild-runs-window-before-graph.md)

## Input and sealing

- [The confirmation of tokens reordered pending batches](confirmation-reorders-batches.md)
- [Two writers of one producer both got a receipt for one batch](equal-batches-of-two-writers.md)
- [Deleting a producer broke exactly-once](producer-deletion.md)
- [`seal_epoch` replied before the seal, and a stale timer sealed](seal-epoch.md)
- [`blocked_on` was empty while a partition had no quorum](stalled-partition-is-not-named.md)
- [One burst left a backlog that never drained](burst-leaves-lasting-backlog.md)
- [The loss of a whole partition goes unnoticed in epoch 0](lost-partition-in-epoch-0.md)
- [A replica serves entries that Raft has discarded](replica-serves-discarded-entries.md)
- [Accepted input waited for many seconds](overload-queues-input.md)
- [A backlog stretched the trending window](backlog-stretches-window.md)
- [A producer stayed on a slow node](producer-stays-on-slow-node.md)

## Kafka

- [A running Kafka bridge continued on a restored cluster](kafka-bridge-continues-on-restored-cluster.md)
- [The Kafka bridge waited for a timer that had been switched off](kafka-bridge-keeps-stale-interval.md)
- [A deleted topic crashed the bridge of a user's binary](kafka-crash-in-job-binaries.md)
- [A moved key was reordered outside a merge](kafka-key-order.md)
- [A Kafka connector stopped although nothing was wrong](kafka-needless-exits.md)
- [The end of a replica was taken for the end of its partition](kafka-replica-end.md)
- [The sink exited after a broker outage of 70 s](kafka-sink-exits-after-broker-outage.md)
- [The sink's retries fenced its successor, repeated epochs, or entered another history](kafka-sink-retries.md)
- [The bridge missed some truncations and compactions](kafka-undetected-loss.md)
- [A first run waited for a seal although no key had moved](kafka-unmoved-keys-wait-for-seal.md)
- [`--until-end` reordered a key that moved between two brokers' replies](kafka-until-end-reorders-key.md)
- [An interrupted `--until-end` exited with status 0](kafka-until-end-signal.md)
- [A later `--until-end` run skipped the deferred merge](kafka-until-end-skips-deferred-merge.md)
- [The Kafka sink hung after a short broker restart](sink-loses-its-brokers.md)
- [The Kafka bridge took timestamps and a duration for proof of a key's order](kafka-timestamps-order-keys.md)
- [The Kafka key proofs missed one reorder and stopped twice without need](kafka-key-proof-gaps.md)
- [Two growths of a topic within one backlog stop the Kafka bridge (open)](kafka-two-growths-stop-bridge.md)
- [The Kafka sink stopped after a timeout](kafka-sink-stops-after-expiry.md)

## Membership and the metadata group

- [A zone's failure during a move stops the metadata group (open)](zone-fails-during-metadata-move.md)
- [An awaited node outside the view could be neither seen nor removed](awaited-node-outside-the-view.md)
- [A sole member's copy from before its upgrade starts alone](copy-from-before-upgrade.md)
- [A command ran late, twice, or on a stale view](delayed-commands.md)
- [A delayed report ended a drain](delayed-report-ends-drain.md)
- [Two differing summaries ended each metadata leader in turn](differing-summary-ends-nodes.md)
- [Drain and remove trusted the planned placement](drain-and-remove-trust-the-placement.md)
- [A drained node was reported as draining again](drained-state-flickers.md)
- [A failed removal declared its node lost for good](failed-removal-declares-node-lost.md)
- [The first node of a grown cluster refused to repair its write-ahead log](grown-founder-wal.md)
- [A restore over the existing files kept the activation](in-place-restore-keeps-activation.md)
- [A join just after a cluster's restart asked for `--accept-data-loss`](join-after-restart-asks-for-data-loss.md)
- [Files and messages of another history were trusted](mixed-histories.md)
- [A new replica never caught up](new-replica-never-catches-up.md)
- [An old disk undid a replica's move, and lost input](old-disk-undoes-a-replica-move.md)
- [A mistyped removal removed the node that joined next](pending-removal-of-an-unused-id.md)
- [A replica's wait for its placement was not named](placement-wait-is-not-named.md)
- [A removal did not restore the quorum](removal-does-not-restore-quorum.md)
- [A safe removal asked for `--accept-data-loss`](removal-during-move-asks-for-data-loss.md)
- [A removal does not reach a metadata replica with an empty disk](removal-misses-empty-disk.md)
- [A confirmed removal did not restore the metadata quorum](removal-misses-former-voter.md)
- [A restart beside a down member stalls its groups](restart-beside-down-member.md)
- [A node with an empty or old disk formed a second cluster](second-cluster.md)
- [Settings were decided by whichever nodes were live](settings-vote.md)
- [A node that restarted itself could lose a SIGTERM](stop-signal-lost-at-restart.md)
- [A member did not return at a new address](member-at-a-new-address.md)
- [A node exited while its address was unassigned](unassigned-address.md)
- [A misleading explanation, an early clock, and two late or stale replies](unclear-delays-and-early-clock.md)
- [The `view` file was trusted more than the log](view-file-is-trusted.md)
- [The loss of a zone looked like a crash loop](zone-loss-looks-like-a-crash-loop.md)
- [A node was "drained" while a candidate ran on it](candidate-on-drained-node.md)
- [One clock deleted history, froze `sealed_at`, or stopped checkpoints](clock-jumps.md)
- [Late or foreign requests undid acknowledged ones](late-and-foreign-requests.md)
- [An activation founded a second cluster](second-activation.md)
- [A restart with two metadata replicas at new addresses never ended](moved-replicas-never-meet.md)
- [Retried handshakes kept an overloaded start from ending](handshake-retries-overload-a-start.md)

## Memory and size limits

- [Adding nodes did not end a refusal for memory](added-nodes-do-not-end-refusal.md)
- [A stream of new accounts stopped the job before input was refused](doubling-tables-stop-job.md)
- [A full cluster reported full redundancy, and stalled after one crash](failover-on-full-cluster.md)
- [Repeated unfollows of absent edges stalled an empty graph](idle-accounts-fill-memory.md)
- [The admission of an initial load refused saved batches and loads that fit](initial-load-admission.md)
- [A batch of over 256 MiB stopped the job for good](large-batch-stalls-cluster.md)
- [A cluster of release 0.1.0 stopped at a large summary](large-summary-stops-job.md)
- [Under a resource limit, input stayed refused after a peak](memory-limit-never-recovers.md)
- [`max_pending_bytes` did not apply to many small epochs](pending-bytes-of-many-epochs.md)
- [Readers exhausted a node's memory](readers-exhaust-memory.md)
- [An accepted initial load can exceed the memory](sparse-initial-load.md)
- [A deployment of two copies waited for epoch 0](two-copies-wait-for-the-initial-load.md)
- [Accepted input stopped the job for memory](accepted-input-stops-job-for-memory.md)
- [A view without space to overflow stopped the job](view-without-space-stops-job.md)
- [A corrupt page of the overflow gives wrong results (open)](corrupt-overflow-gives-wrong-results.md)
- [Unfollows were refused from 85% of the memory limit](unfollows-refused-in-overflow.md)
- [The memory of removed accounts is not returned (open)](removed-accounts-keep-memory.md)
- [An epoch whose changes did not fit in memory ended the sinks](large-epoch-ends-sinks.md)
- [A batch above the whole memory budget was refused for ever](batch-above-memory-budget-is-never-admitted.md)
- [Expired history kept input refused](history-never-expires-without-input.md)
- [A restore needed more memory than the running worker](restore-exceeds-running-worker.md)
- [A lost copy of a small worker was never replaced](small-worker-makes-nodes-seem-full.md)
- [The checkpoint after an overflow got the nodes killed](checkpoint-after-overflow-kills-nodes.md)
- [A read could exceed a node's memory limit, or end it](requests-exceed-memory-limit.md)
- [A restore rejected a valid checkpoint, and accepted a malformed one](valid-checkpoint-with-high-index-is-rejected.md)
- [A node's resident memory could pass its limit](resident-memory-exceeds-limit.md)
- [A checkpoint or a repair refused input from 60% of the memory limit](short-rise-refuses-input.md)
- [A refusal for memory could outlast its cause](refusal-outlasts-its-cause.md)

## Reads and monitoring

- [A hedged or timed-out export held a copy's slot](export-holds-copy-slot.md)
- [Exports and the log could not be read without a metadata quorum](export-needs-metadata-quorum.md)
- [A failed download looked complete](failed-download-looks-complete.md)
- [Downloads of a large epoch's changes blocked and reset each other](large-downloads-block-each-other.md)
- [A missing series silenced an alert](missing-series-silence-alerts.md)
- [A panic in an HTTP handler closed the connection without a reply](panic-in-http-handler.md)
- [A query of a restoring worker waited ten seconds, not four](query-outlasts-a-restore.md)
- [A node over its disk quota alternated between `up` and `slow`](quota-alternates-node-state.md)
- [Readers continued into a restored cluster](readers-continue-after-restore.md)
- [Reads of a recent epoch outlasted it](slow-reads-of-recent-epochs.md)
- [A series of summaries stalled the cluster](summary-series-stalls-cluster.md)
- [Waiting requests took all connections](waiting-requests-take-all-connections.md)
- [The latest epoch was unreadable after many seals without a quorum](workers-outrun-announcements.md)
- [Provisional results named complete epochs and removed seeds](wrong-provisional-results.md)
- [A cut-off node trusted its view](cut-off-node-trusts-its-view.md)
- [Provisional values were impossible](impossible-provisional-values.md)
- [Readers got another rule, table or range](readers-get-another-rule-or-range.md)
- [Readers continued in another history](readers-of-another-history.md)
- [Pages of a view at a recent epoch outlasted it](old-view-pages-are-short.md)
- [A rank query in a dense ring exceeded its work limit](rank-query-counts-all-ties.md)
- [A slow client's export was cut off](slow-client-outlasts-epoch.md)
- [The query of a recent group needed the archive](group-query-needs-archive.md)
- [The dashboard showed another epoch's groups, and lost definitions](dashboard-views-mislead.md)
- [A stopping node could answer a subscriber with 500](stopping-node-answers-500.md)

## Tests

- [A simulated removal stalled, and its remedy hid needless refusals](simulated-removal-stall.md)
- [A test of the takeover passed only for some schedules](slow-copy-test-depends-on-its-seed.md)
- [A test of rebuilds killed a spare that was no host](test-kills-spare-outside-replica.md)
- [Two end-to-end tests were weakened after they failed](weakened-export-and-recovery-tests.md)

## Users' jobs and collections

- [A loop whose records enter near `u32::MAX` never finishes](enter-at-counter-overflow.md)
- [An exchange reset a field with `#[serde(skip)]`](exchange-resets-skipped-field.md)
- [A job with a `HashSet` parameter could not start](hash-set-parameter.md)
- [`iterate_times` returned records of later iterations](iterate-times-limit.md)
- [A stack overflow or an abort in a job ended one node after another](job-crash-ends-nodes.md)
- [A build function that never returned froze the API of every node](hung-build-function-freezes-api.md)
- [An error of a job or a candidate ended its node, and spread by failover](job-errors-end-nodes.md)
- [A join in a loop copied a value for each delayed match](join-copies-delayed-values.md)
- [A join passed pairs that never exist to closures](join-emits-nonexistent-pair.md)
- [Large rows could not be listed, and a cursor could abort all nodes](large-rows.md)
- [A loop that joined records of another group never finished](loop-stalls-with-rank-group.md)
- [Two values above a limit got no error](oversized-values.md)
- [A key's values ended at 1,000 without a sign](values-of-a-key-are-cut.md)
- [A window's checkpoint could be written but not restored](window-state-not-restorable.md)

# Audit of worker groups, deployments and restores

Random faults missed every loss of release 0.1.0, so this audit directed its faults. Its author wrote none of the audited code.
All runs used real processes of a development build, on one 32-core machine at a load average of 40 to 190.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| Promises 1 and 5 | An acknowledged batch is saved once, in order; a refused one is not | The checker's input rules |
| 2 | A complete result equals the reference, with its epoch's job version | `SummaryIsExact`, `AccountIsExact`, `QueryIsExact` |
| 3 | Epochs are announced without gaps and never change; `latest` is never stale | `AnnouncementOrder`, `SummaryIsStable`, `LatestIsLinearizable` |
| 4 | Provisional results are labeled | `ProvisionalIsLabeled` |
| 6 | Only a failed machine's workers are restored | `HealthyWorkerRestoresNothing` |
| 7 | Nothing accepted stops the cluster | `AcknowledgedCompletes`, and the reproductions below |
| 8 | One node's files or clock cause no wrong result and no deletion | All rules, `SealTimeIsTrue`, `PruningIsRequested` |
| History | Every retained or pinned epoch answers every query | Exports and changes against a model |
| Change feed | An export plus the changes equals every later epoch, across failovers and deployments | Digests of a copy, after each epoch |
| Deployments | A failure delays or aborts one; `/v1/job?epoch=N` has that epoch's settings | Directed cases |
| Backups | Epochs, pins, receipts and cursors survive a restore onto any layout | Directed cases, the model |
| Status | `full` means that the next failure is survivable; `blocked_on` names the origin | The next fault followed `full` at once |

The checker knew neither the change feed nor job versions, and now has both.

## Directed cases

Most ran on 12 nodes with `base=2`, `rank=2x2`, `communities=1` and two copies, under the extended recorder and `gyre bench`.

| Case | Outcome |
|---|---|
| Both copies of the forest, a rank and a base worker lost with their checkpoints: at once, pruned or not, and 0.3 to 5 s apart | No violation |
| Both forest copies down for 125 s on a pruned cluster, then a full restart | No violation |
| Disk images from before a prune and a deployment, on four nodes in turn; old checkpoints on both copies | No violation |
| A flipped bit in every run of both copies | No violation |
| 30 rounds of reverted, deleted, truncated or overwritten files on one of three nodes, each followed by another node's crash | No violation |
| Checkpoints, Raft logs or the `view` file of another worker or cluster | **Findings 1 to 3** |
| The leader's wall clock at -30, +30 and +400 days, with deployments; all its clocks at 0.2 and 5 times the speed | No violation |
| Eight leader failovers, by crashes and by pauses of up to 6.5 s | No violation |
| Deployments with a full restart, a leader crash or lost checkpoints in each phase; pruned or not, with and without a new job; then the loss of all checkpoints | No violation |
| The leader or both copies of a worker paused across a takeover | **Findings 5 to 7** |
| Wiped nodes after a deployment, then 7 of 12 drained and removed | No violation |
| Full disks on three nodes during a load of 3 million edges | Matches the reference |
| Full disks on one, two or all of eight nodes during deployments, with a crash | **Finding 8** |
| A backup during a leader crash, restored onto 7 and then 3 nodes; 64 retries, the cursor, a pin, and the feed from the oldest epoch | All equal |
| A prepared rescale at 2.1 million edges, with lost rank workers, a deployment and restarts | Matches the reference |

In the last round, on the code with rebuilds as deployments, 11 histories had no violation. They held 23,188 acknowledged
batches, 6,156 epochs, 18,944 checked answers, 27,222 checks of `latest` and 429 summaries compared with the reference.
After the change to the pace of repairs, the cases with both copies, clock speeds and full disks ran once more, with only finding 8.

## Sequences of operations

A throwaway script drew 25 operations per seed on five nodes: epochs, deployments, upgrades to another binary, cancels, prunes, pins,
restores, restarts and lost checkpoints. After each, it compared the exports and changes of the epochs at every boundary with
its own implementation of the results. 37 runs passed, with 5,942 compared epochs. One failed, which was finding 4. Three ended because the
script drew an invalid layout.

## Findings

| | Fault | Resolution |
|---|---|---|
| 1 | One node with the `metadata` directory of another cluster won the election. The checker counted a changed summary, 136 stale answers to `latest` and 1,847 batches in epochs that had been called complete. With a foreign `log`, the node panicked. | Both directories name their owner, and a node refuses another's. |
| 2 | A worker restored another worker's checkpoint from its directory. The job then stopped, or a node exited. | A run's header names its cluster, generation and worker. Another's counts as corrupt, and is fetched again. |
| 3 | A node adopted the `view` file of another cluster, tokens included, and kept it because its version was higher. | The file names its cluster. |
| 4 | After `deploy --job`, a replaced worker whose node had lost its checkpoint never returned. The former job's recent epochs were unanswerable until 30 s after the next seal, so indefinitely with `interval_ms = 0`. | The replaced workers stop once one has been unable to answer for 5 s, and rebuilds take over. |
| 5 | A node that had missed a takeover answered `/v1/job?epoch=N` with the former settings. | It asks the metadata group unless it knows that N is complete. |
| 6 | A replay whose partition had no leader showed only `replaying`. | It shows `waiting_for_input`. |
| 7 | A leader that resumes from a pause can send one stale status with `has_quorum` true: once in six pauses, with `degraded`. | Documented, not changed. |
| 8 | With full disks, `HealthyWorkerRestoresNothing` failed 4 times in 4 runs. The logs of two were examined. In one, a healthy worker restarted to regenerate discarded batches. In the other, the candidate's worker moved to the node of the active worker with the same index. | Not changed. The manual has the first as an exception to promise 6. The second is a false alarm, because the metric does not name the deployment. |

Findings 1 to 3 are one kind: a file with a valid checksum in the wrong directory, as after mounting the wrong volume. Files that
release 0.1.0 wrote have no owner, and are trusted. Single files moved between two `log` directories are still not detected, and neither
is another cluster's `server.json`.

Two nodes ended by SIGHUP in one round. Both were paused when the shell that had started them exited, and neither case repeated in the foreground.

## Reported faults of release 0.1.0 that have no test at full size

| Reproduction | Outcome |
|---|---|
| 992,000 topics of 256 bytes, 16 moves | Completes and matches the reference; peak 945 MiB |
| 320,000 messages of 64 topics, one follow | The same; 424 MiB |
| Four isolated hubs of 66,000 followers on 20 million edges | The same; the peak stays at the load's 735 MiB |
| A binary batch of 16.7 MB with a chain of 2.38 million edges, under 1.5 GiB | Refused; half of it completes at 895 MiB |
| Names with IPv4 and IPv6 addresses, one of which resolves 5 s late | The cluster forms |
| 1.5 million pairs and their first checkpoint | The longest gap in completions is 0.47 s |
| The 15 ambiguous files | 11 are refused with their cause, and 4 have certain columns and load |

## Not covered

Partitions, reordering, power loss and real machines; archives and Kafka under these faults; jobs with their own events.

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

## Repetition after the last fixes

A second auditor, who wrote none of the code, repeated the audit on `f8bb7ad`, for the commits after `f85f116`. The nodes were
processes of a development build, which shared 12 cores at a load average of 17 to 50. Each case ran once, with worker groups and two copies.

Seven histories held 24,260 acknowledged batches, 17,417 epochs, 20,599 checked answers, 40,078 checks of `latest` and 272 summaries compared
with the reference. A separate subscriber of the change feed matched the digests of 6,526 epochs, across three resets. **No batch was lost and no answer
was wrong.** All seven clusters were pruned continuously.

| Change | Case | Outcome |
|---|---|---|
| Snapshot recovery | Both copies of the forest, a rank and a base worker lost with their checkpoints; in four other histories, all checkpoints of all nodes | No violation |
| Passes | 13 deployments, 5 with another job, each followed by a full restart, a leader crash or lost checkpoints | 11 took over. Two aborted, as documented, when all checkpoints were deleted. **Finding 10** |
| Contraction | 170,000 accounts in chains and pairs, with cuts, bridges, and 110,000 edges removed and restored; lost base and forest workers; a deployment that ungroups the forest | No violation |
| Forecast | 2.02 to 2.12 million edges at 200 per epoch, across a rescale, with lost rank workers, a deployment, a restart and the loss of all checkpoints | No violation |
| Return delay | 22 nodes; six pauses of 2 to 4 s, on nodes 0 to 3 and the leader; then a leader crash | No violation |
| Export copies | Ten exports of 2.2 million accounts or 4.4 million edges, read 7 s late during edits, a crash of either copy, a pause or a deployment | Eight were exact. After one crash, both ended without the final chunk, as documented. |
| Skipped batches | A load of 3 million edges with 3 MB free on three nodes, then a crash | Matches the reference |
| Admission | `gyre load --initial --generate 40M` until it is refused, then `--finish`; one copy | **Finding 9** |

On 30,000 edges a candidate rarely needs a second pass: the first three deployments had none, and pauses of its nodes caused one in two of five. With
500,000 more accounts and epochs of 15 ms, all five had one. So seven faults came after the start of a second pass.

The first run of the forecast case reported `PruningIsRequested` 361 times, because the script called `gyre prune`, of which the recorder knows nothing. No other
rule failed. It ran again with the recorder's own pruning, and only that run is counted.

### Findings

| | Fault | Resolution |
|---|---|---|
| 9 | Any second group lowered the base group's charge from 100 to 60 bytes per pending event. With only `communities=1`, the base workers still hold rank, so an admitted load never completed. That broke promise 7. | The lower charge needs more than one worker outside the base group (`066e25e`). |
| 10 | `HealthyWorkerRestoresNothing` failed 6 times in one history. The logs show that all six were the candidate's restores at the start of a pass, on nodes with the active worker of the same index. | A false alarm of the kind in finding 8, which passes make likelier. Documented, not changed. |

With `base=3` and `memory_limit_bytes` of 600 MiB:

| Other groups | Admitted events | Epoch 0 | Highest peak of a node |
|---|---|---|---|
| None | 12.1 million | Completes | 592 MiB |
| `communities=1` | 20.8 million | Still waited for memory after 60 s | At least 582 MiB |
| `communities=1`, with the fix | 12.2 million | Completes | 569 MiB |
| `rank=1x3` | 19.7 million | Completes | 557 MiB |
| `rank=1x3`, `communities=1` | 21.7 million | Completes | 630 MiB |

So a load that is admitted to the limit has no slack. The last row exceeds the limit by 5%, within the 10% that the manual says to leave. A job's own
groups also get the lower charge, however little they hold; that was not measured.

### The upgrade from 0.1.0

The stored social cluster, with its archive on a local mock of S3, was upgraded as it is, and again after a build of `dd07f3a` had run it and accepted batches.

| Step of `CHANGELOG.md` | Observation |
|---|---|
| 1 | 0.1.0 pruned it. It refuses the upgraded directory and names both format versions, and it runs the copy with the same replies. |
| 2 | Each of the three keys is refused by name. |
| 3 and 4 | Redundancy was `full` after 4 s, with the same settings. All 23 and 25 replies were equal, and retries got the receipts of 0.1.0. |
| 5 | With `max_age = "20s"`, the stored epochs stayed for 20 s after the upgrade, and were then pruned. |
| 6 | Both prefixes were deleted, and the other producers stayed. |
| 7 | One group and one copy; `--copies 2` and `--group` took over. After a crash of each node and the loss of all checkpoints, only `/v1/job` differed, once the script had changed `interval_ms`. |

`gyre status` shows 0.1.0 for both binaries until a release sets the version.

### Not covered

Partitions, power loss and real machines; the systemd step and tokens in the upgrade; the Kafka sink. The cases were sized to reach the contraction, a shadow, skipped
batches and a returning relay, but nothing outside a node shows that they did. The logs do show the passes and the export copies.

## Review of prepared seeds, split iterations and mirrors

A third reviewer, who wrote none of the code, read the commits after `e0d0d78`, and ran development builds at a load average of 25 to 100.
**No result was wrong, no batch was lost, and no restored worker sent other bytes.**

| Case | Outcome |
|---|---|
| The simulator, patched to send hints before seed events: 400 seeds, and 15 minutes of others with deployments | One false alarm, below |
| Further random schedules with restores: 1,000 of the whole job, and 120 with hints near rescales | Exact, with equal batches |
| Six processes with two copies: three concurrent seed batches from two nodes, six times, with four crashes and a deployment; then pruning, a backup and its restore | 24 epochs match the reference, the exports are equal, and `/v1/events` has no hint |
| Three loads of 12 million edges on 13 processes, each with one paused base or rank node | Complete in 7 to 13 s, and match the reference |
| A copy killed together with a pause, and then a crash, of its mirror | `full` after 7.0 and 5.7 s; matches the reference |

| | Fault | Resolution |
|---|---|---|
| 11 | `rank.allocate` ran only at the end of an epoch, so its input held all encoded edges of a load on every rank worker. | It runs eagerly. The benchmark's peak for 40 million edges and eight rank groups fell from 5.21 GB in two runs to 4.68 and 4.77 GB. |
| 12 | Log copies shared 20 MiB/s per node, or 5 MiB/s while commits were late. Logs that grew faster were never repaired. | New entries come on top of the rate. |
| 13 | Admission no longer counted batches without events, which in a job with its own events could hold 16 MiB of blank lines. | Those are not saved. |
| 14 | A test of hubs failed since packets have columns. It allowed the bytes of another epoch as slack, and those fell from 412 to 331 kB. | The slack is 399 kB, of which 372 are used. The fault that it guards against takes 5.9 MB. |

In the false alarm, clients sealed 318 epochs while the metadata group had no quorum. The workers had then dropped an epoch that the checker still expected,
because it counts from the last announcement. A node answers 503 in that case. The checker was not changed.

Hints were not run with Kafka or with a job that extends the social job.

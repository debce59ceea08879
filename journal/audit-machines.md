# Audit on real machines

The earlier audits ran on one machine, so none had power loss, partitions or a real clock jump. This one's author wrote none of the audited code.

It used 21 one-core virtual machines with TLS, dedicated roles, `base=3`, `rank=2x2` and two copies, and a window of 100 epochs. A 4-core client ran
`gyre-checker record --extended` against all nodes, beside `gyre bench`. Power loss dropped unsynced writes to the data directory. Any fsync
there saves all creates and renames, so a missing sync of a directory would not have shown. Each run was made once.

## The promises

| Source | Promise | Checked by |
|---|---|---|
| Promises 1 and 5 | An acknowledged batch is synced and saved once, in order; a refused one is absent; a retry repeats its receipt | The input rules, after power loss of all nodes |
| 2 | A complete result equals the reference, with its epoch's job version | 20 whole summaries in each run but D, and every query, export and change |
| 3 | Epochs are announced without gaps and never change; `latest` is never stale | A subscriber on every node; the client reached both sides of each partition |
| 4 | Provisional results are labeled | `ProvisionalIsLabeled` |
| 6 | Only a failed machine's workers are restored | `HealthyWorkerRestoresNothing`, `HealthyNodeKeepsRunning` |
| 7 | Nothing accepted stops the cluster | `AcknowledgedCompletes` |
| 8 | One node's files or clock cause no wrong result and no deletion | All rules; `SealTimeIsTrue` and `PruningIsRequested` with `max_age = "150s"` |
| Fault tolerance | Any fault of one machine, and power loss of all, is survived. Beyond that the cluster stops rather than errs. | The cases below |
| History | Pruning frees the log | `first_log_epoch`, and the size of the log. **Finding 1** |
| Deployments | A failure delays one | Two deployments under faults |
| Backups | A backup survives a failed node, and restores onto another layout | Replies before the backup against the restored cluster |
| Access | A revoked token stays revoked | `RevokedTokenIsRefused`, after power loss and with disks from before the revocation |
| Runbook | `gyre remove` ends the wait for a lost replica without a quorum | Done once, with success |

## The runs

| Run | Edges, events/s | Faults | Batches | Epochs | Violations |
|---|---|---|---|---|---|
| A | 2M, 4,000 | Power loss of both copies of a worker, of a log leader, and twice of all nodes, once with slow disks. One-way and two-way partitions of single nodes, and into halves. 20% reordering and duplication; 5% loss; a disk of 20 operations a second. The leader's clock at +30 and -30 days; restarts at +4,000 and -4,000 days. Old disks on the metadata leader and a log leader. A pause of the leader. | 17,969 | 4,861 | None |
| B | 8M, 6,000 | Continuous pruning. A new layout during a leader crash, power loss of all nodes, and old disks on both copies of a worker. A new job during a one-way partition. An old disk, an old log and an empty disk on leaders. Both copies down for 135 s, both wiped, and old checkpoints on all nodes. | 10,451 | 2,824 | 22, see below |
| C | 8M, 6,000 | The pruning node crashes every 12 s | 6,764 | 1,767 | None |
| D | 30,000, 4,000 | Partitions among the replicas only, and from compute to storage nodes. Then two of three replicas of the log, and of the metadata, return with disks from before they were members. | 4,781 | 1,149 | 1, see below |
| E | 2M, 4,000 | With the fix of finding 1. Power loss of all nodes: twice during the load, directly after revoking a token, and six times within a minute, with slow disks, loss and continuous pruning. The partitions of run D. An old disk on one follower of the log, and of the metadata. | 13,808 | 3,555 | None |

**No checked batch was lost and no answer was wrong.** In run A the longest gap in completions after a fault of one machine was 1.0 s. It was 3.0 s after power loss
of both copies and 3.7 s after that of all nodes, each with 2 s until the restart.

- **Run B.** Two violations were the script's: it had not listed the two nodes as faulty for their whole outage. Twenty were `HealthyWorkerRestoresNothing`, in the periods in which a checkpoint had lost
  all its holders. All workers then recompute, as the internals say; the table of promises now names that exception too.
- **Run D** went beyond the fault model. The groups stopped, as documented, so `AcknowledgedCompletes` failed, and only the rules without the log could be checked. The third replica was
  intact, but the manual's only remedy is a backup. `blocked_on` stayed empty; `redundancy_issues` named the partitions without a leader.
- **Run E** was also to deploy one copy and then inject four more faults. Its schedule was canceled from outside before that, so no run had one copy.
- **Restore.** A backup of run B's cluster, with three nodes lost, was restored onto six machines with another layout. They lost power during the import and again during the replay. The export, the
  saved events, the job, 20 summaries and three producers all matched, and new epochs completed. An earlier backup continued through a log leader's crash, and failed with an error once the cluster had no quorum.

## Findings

| | Fault | Resolution |
|---|---|---|
| 1 | While nodes kept failing, no snapshot was committed, and every attempt stayed in the log. Run B's backup had 976 MiB, for about 180 MB of input. One node suffices: a rebuild was placed on it again as soon as it had returned. If it was the pruning node, each restart also requested a snapshot of a later epoch, and ignored the finished ones. | A rebuild omits nodes that have returned within an hour, up to a third of them, unless it then lacks memory. The pruning node continues the snapshots that the view lists. |
| 2 | `HealthyWorkerRestoresNothing` reported a candidate's restores. The checker also read only the last series of a worker that had been in several groups, which could hide a restore. | The counters of restores have the label `deployment`. The checker sums the series of the active one. Run B's deployments raised no alarm. |

Finding 1 with 12M edges, where the first metadata replica crashes every 33 s, about 150 s after the first crash:

| | Snapshots requested | Committed | Log per storage node |
|---|---|---|---|
| Before | 4 or more | None | 433 to 684 MB |
| After, measured at 130 s | Not counted | After 46 s | 100 to 155 MB |

The two changes were not measured separately, and these two histories were not checked. A crash every 12 s did not reproduce it (run C), probably because a node that fails that often is readmitted late.

Left alone:

- Faults on different nodes, more often than a snapshot takes, still add one partial snapshot each until one is committed. A pruning node that restarts also measures the pruned input again.
- While all workers replay, the slower copy of a worker restarts from each new checkpoint, 13 times in 7 s in run B. Its twin was not stopped by that.
- Until the first snapshot is committed, a lost checkpoint is recomputed from epoch 0, one epoch at a time, although those epochs are pruned: about 70 a second in run B.

## Mistakes of the scripts

An old disk was copied into place without a sync, so a later power loss emptied `node.json` on three nodes. They refused to start and named the file. Before run D, all
disks were wiped within a second while some old processes still ran. The new cluster had the same id, and sealed 2,096 empty epochs to match an old log leader.

## Not covered

Archives, Kafka, jobs with their own events, full disks, zones, joins and drains; more than 12M edges. The rule for healthy workers ignores second copies.

# The reproductions and new simulator seeds for 0.4.0

## Reproductions

None showed a new loss or wrong answer. All 216 ran on `259b4a04`, at a load average of up to 250 on 32 cores. The scripts' own jobs were built from a tree that also had the
[discarded change to the disk's reports](handover-from-a-slow-disk.md#options).

| Scripts | Passed unchanged | Passed once adapted | The others |
|---|---|---|---|
| Open bugs of 0.3.0 | 18 of 22 | 4 | |
| Earlier bugs | 167 of 194 | 21 | 6 |

Five of the 167 first exceeded a timeout in their set-up, and passed on a less busy machine: `archive-error-ends-recomputation`, `recomputation-time-is-cubic`, `summary-series-stalls-cluster`,
`producer-table-exceeds-message` and, at the third attempt, `deployment-memory-grows-with-epochs`.

After the changes to handovers and to the saving of checkpoints, 135 of them ran again with the `gyre` binary of `b146a4e4`, adapted where needed. They cover the log, recovery, backups, deployments and results, but not Kafka.
134 passed. The copy in `leaderless-voter-is-drained` ends before its fault on an idle machine, with either binary; it passes with `--megabytes=1500`. None ran on `bca21887`, which adds automatic erasure.

| Scripts | Adaptation |
|---|---|
| The two for zones | `GYRE_BOOTSTRAP=true` |
| `j01` | That variable only at the first start. With it at the reinstallation too, the script founds a second cluster and reports a loss. |
| `open/01`, `j02b` | `gyre activate --allow-joins`, and an activation of the fork |
| `open/03`, `remove-does-not-end-rejoin-wait` | A removal with `--accept-data-loss` |
| Nine for the Kafka bridge | `--assume no-recreation,ordered-timestamps`, and `no-compaction` beside a transaction |
| Two `deposed-leader-acknowledges-*`, `j17` | A generation, a fence, and a revocation that may report a missing member |
| Two for HTTP/1.0 | `end_line=true` |
| `loop-stalls-with-rank-group`, `absent-binary-rebuilds-forever` | Ids as strings, and a query of a named result |
| `former-generation-blocks-recomputation` | Its event precedes the filling of the disks |
| `drain-of-full-disk-never-finishes` | It does not wait for an unhealthy replica |

## The replacing tests

A model read each of the 13 scripts that [the independent test](independent-test-0.4.0.md#reproductions) left beside its test. The last six do not pass as scripts.

| Script | What its test lacked | Now |
|---|---|---|
| `j02b` | Peers that keep running, the producers, the end of the log, and the restored node as the leader | All added, with `fork_of_a_restored_sole_member_never_replaces_the_log_of_running_nodes` |
| Two for HTTP/1.0 | A real download that fails midway | `download_whose_epoch_expires_ends_with_an_error_and_without_its_end_marker` |
| `former-generation-blocks-recomputation` | Real processes and a controller | `recomputation_completes_on_disks_with_space_for_one_generation_of_checkpoints`, which times out without the fix |
| `remove-does-not-end-rejoin-wait` | Real processes, and input afterwards | `removal_ends_the_wait_for_a_lost_member_that_has_answered` |
| `absent-binary-rebuilds-forever`, `drain-of-full-disk-never-finishes` | Nothing | |
| `restarted-survivor-cannot-remove-peer` | Input after the removal | Added to `restarted_survivor_of_two_members_accepts_only_a_new_local_token` |
| `upgrade-resumes-pinned-units` | The case `must stay pinned` has one deployment instead of two | The right test already existed: `job_with_snapshots_never_adopts_the_units_of_a_version_that_pinned_them` |
| `j33`, `one-wrong-endpoint-removes-input` | Nothing | |
| `j20`, `enter-at-counter-overflow` | Nothing; both have expected failures | |

The new and changed tests passed 10 of 10 runs, eight at a time. Only the one for the recomputation was also run against its bug.

## Simulator

Blocks of ten seeds take these options in turn: none, `--deploy`, `--zones`, `--limits`, `--views --investigate`, `--views --limits --investigate`, `--zones --deploy` and `--limits --deploy`.

| Build | First seed | Seeds | Failures |
|---|---|---|---|
| `3c7597fa` | 104300000 | 650 | None |
| `bca21887` | 104550000 | 2,000 | Two, both of the simulator's checks |

**Seed 104550168** reports lost history, on both builds, but the simulator's check is at fault. On its only node, one sync takes 13 s between the proposal of a seal and its commit. The cluster counts `max_age`, 15 s, from `sealed_at`,
which is the proposal. The check counts from the commit, and sees a prune after 3 s. It is unchanged. That diagnosis [was wrong](bugs/clock-jumps.md): the check was right.

**Seed 104551577**, with `--views --limits --investigate`, reports an unconfined recovery. A worker has lost one copy to a crash and the other to a corrupt run, so the rollback is the documented one.
The check still counted a third copy that had moved away. It no longer does, and the seed passes; the other seeds did not run again.

## Duplicated code

A search of `crates/` for runs of six equal or similar lines found 319 pairs. The largest in the product are signatures of trait methods, attributes of routes, frozen legacy formats, and the separate types of the API and the wire.
Two in test code were merged: the requests of the simulator's deployment tests, and the defaults in `build_cluster`. Three small ones remain in the product: the five fields that `WorkerReport` and
`InstanceReport` share, `checkpoint` and `restore` of `GroupMap` and `RootTable`, and the two sends in `merge/shuffle.rs`.

# Review of the changed tests

An independent model reviewer read the lines that were removed or changed in tests, in the simulator and in the history checker from f57edf5 to 046f7e9e,
including tests that were added and then changed in that range. Most changes follow a new signature, or a deliberate change of behavior with an equally strict assertion.

## Restored

Each passed 10 of 10 runs at a load average of about 180 on 32 cores.

| Test | What it had lost |
| --- | --- |
| `latest_epoch_stays_readable_after_many_seals_without_a_quorum` | 42603389 cut its observation from 120 s to 20 s. |
| `graph_that_fits_no_single_node_is_rebuilt_pruned_and_survives_a_failure` | 1d7d4a3b no longer required status 202 after the loss of a host. |
| `deployment_whose_threads_exceed_the_data_limit_is_aborted` | 91da3a39 replaced the limit of 512 MiB with 2,200 MiB. Both are now tested. |
| `node_without_a_metadata_quorum_refuses_writes_and_answers_stale_reads` | 914318bd dropped the plain `gyre query --allow-stale`. |

The simulator's `finish_deployments` again repeats a layout that was aborted as too slow, which faa48207 had dropped. The 28 fixed seeds pass.

## Less strict, and kept

- `slow_readers_of_large_rows_stay_within_the_reply_budget` has 5 rounds instead of 100, which were attempts to provoke an expected failure. With 100 it passed 4 of 4 runs, of over 3 minutes each.
- The tests of resource limits limit every node instead of one.
- `corrupt_only_copy_stops_the_node` corrupts offset 4,116 instead of 300, because frames now start at multiples of 4 KiB.
- d8a819da deleted the witness of a replica's disk, and with it the assertion that a node resumes beside a down member. That is a known issue.

## Tests that were weakened before f57edf5

- The tests of layouts (fd27c41, a075ec8), of exports and recovery (c8560ed) and of the archive (ec54a0e) have their former limits and load. The cluster itself now lengthens epochs for a slow candidate, to at most 800 ms.
- The simulator no longer excuses a final deployment that does not take over, and its fixed seeds include 92000058 and 92000168.
- It checks confined recovery with short disks and with unscrubbed corruption.
- 1d05e703 restored the seed that ffb06c4 had dropped, and narrowed the range that f1bf6d5 had widened.

## Changes after 0710a8fc

Independent model testers read every changed test through 002515f4. This one is less strict than it appears, and is kept:

| Test | Limit |
|---|---|
| `detects_early_completion` | It no longer covers a metadata election with all other nodes down, which [now waits](bugs/old-disk-undoes-a-replica-move.md) |

## Restored after 0.3.0

| Test | Change | Evidence that it can fail, or pass |
|---|---|---|
| `accepted_stream_of_new_accounts_fits_in_memory` | It requires 75 batches; 85 fit | Without shards, it peaks at 352 of 340 MiB |
| `query_of_a_restoring_worker_fails_within_four_seconds` | [Fixed](bugs/query-outlasts-a-restore.md) | Without the timer, the query takes 10.0 s |
| Seed 5200017 | Two scripts, for a candidate that gains slowly and one that barely gains | The first fails if a catch-up may not outlast the timeout, and the second if any gain counts |
| Nine tests with `NO_RESERVE_OPTION` | Each runs with the defaults too, where a failover must succeed | Without the reserve's refusal, that failover stalls |
| `initial_load_of_pairs_completes_or_is_refused` | An expected failure | A dense graph passes the same check |
| `small_epoch_of_a_growing_chain_fits_in_the_margin_of_a_small_node` | An expected failure without its final panic. The chain is twice as long, with steps of 37, 38, 65 and 109 MiB against a margin of 20. | A star passes the same check. Pairs do not, with 59 MiB. |
| `redundancy_returns_after_a_deployment_on_very_slow_disks` | An expected failure without its final panic, over 16 seeds | 4 of 8 seeds passed |

The defaults showed two faults. `capacity_issues` stayed empty while the reserve refused input; it now warns from 85%. And two of four hostile episodes took 120 s each,
which ended once free pages were returned during a refusal.

## Changes from 9e84a846 to ff948633

A model reviewer that wrote none of these changes read the removed and altered lines.

| Tests | Verdict |
|---|---|
| Archive and backups | No assertion was lost, but a failed listing started over, which no test covered. [Fixed](bugs/object-store-assumptions.md). |
| Kafka with `--assume` | As strict: the workloads and the expected records are the same, and each assumption has a test of its refusal. Nothing detects a running recreation without topic ids any more, and such brokers are refused instead. The fake broker now defaults to `LogAppendTime`, unlike Kafka; outside `key_order`, the bridge's tests passed with `CreateTime` too. |
| Edge lists | Stricter, and ragged rows are refused on purpose. One test had come to accept any error, and checks the cause again. Eight dropped files are back, as exact or refused. One refusal is gone: if every row has the label `#`, the type after it is a comment. |
| Rank | Exactness and repeated batches are checked under both scales. The forecast's tests went with it, so a stepwise cluster recomputes each doubling in one epoch until it is switched. |
| Activation, producers, fences, revocation | As strict or stricter. The deleted tests of activation files have counterparts without files. Two writers with equal bytes, an exact clone and a restart beside a down member are assumptions now. |
| Snapshots of jobs | As strict. The tests that gained `--accept-snapshot` check the same rows. |
| Metadata witnesses | Less available on purpose: five nodes no longer restart beside two that went down with them. The expected failure for a forgotten node's reused id was deleted without a fix, and is back. |
| Simulator and checker | Without zones they only gained rules, and the former seeds draw the same scenarios. A gap is now reported under the fault in which it ends; no assertion reads it. |
| Simulator with zones | a38fdde6 removed the final corruption from runs with two copies, after a fixed seed had failed on that known issue. The fault is back, and only its confinement is unchecked. Remove that exception with the issue. |

## Changes from 5d871382 to b30c79ac

Another model reviewer read these, and three earlier changes of the previous reviewer. It ran none of them.

| Tests | Verdict |
|---|---|
| File owners | Stricter, with a power loss at each step. A foreign file that is present before the migration is an assumption now. |
| Witnesses, joint configuration | As strict, apart from the restart above. The new trace follows the rule that a joint configuration ends with its removal. |
| `rank_scale.rs` | The built-in job accepts seed events during a switch on purpose, and a new test checks their effect. For an extension, the event's epoch is checked, but no longer status 503. |
| Kafka | A silent broker is now covered. The deleted expected failure's own case, a partition that every broker hides, still reorders the key; the bridge then stops. It is an assumption now. |
| Workload shapes | `check_edge_events` no longer runs for every shape, so it misses `hot-lists`. |
| `listing_that_outlasts_the_timeout_is_continued` | Stricter: the same timing, with unsorted pages and more growth. |
| `initial_load_of_a_chain_completes_or_is_refused` | Stricter: it requires 50,000 saved edges and their exact count. It still does not run with the defaults. |
| The limit on descriptors | As strict, and now with the default settings. |

New seeds found one stall that is not diagnosed: `--limits --seed 73400185` never ends the drain of one of four nodes with two copies.

## Changes from 71174560 to 8394b4b7

A model tester that wrote none of these changes compared every test function of the two commits, and read the changes to the simulator and the fixtures.

| Tests | Verdict |
|---|---|
| `largest_operands_do_not_overflow` | It allowed an error of 1. **Restored:** it compares with the formula in `u128`. |
| `mentions_of_a_dominant_author_are_stored_on_all_workers` | Its range allowed one worker eight times another's bytes. **Restored** to a third more, over a baseline. |
| Checkpoint space | **Restored** for keyed state: 1.5 times the state plus three deltas, and the limit on runs for that size. Expiring tables reach 1.65 in exchange for a third of the former bound on copying; their bound is now 1.7 instead of 2. |
| The limits after a failed checkpoint or a crash (7d4ec71b, 955437f5) | They had no test of their own, and now have two. |
| Dense and sparse iterations of rank | Their bytes now differ by design, and the choice depends only on the input. `rescales.rs` and `random_streams.rs` check both for exact results and repeated batches. Differences of `i64::MIN` are tested only in single arrays. |
| Rank's edge index, toggles and a load's change list; the forest's multiset; reserved vertices; mirrors; skipped batches | Deleted with their subjects. Successors have tests in the controller and in `recovery/main.rs`, but none on real processes. |
| The restore of trending's window | Only the job's tests with failures cover it now. None of them merges runs, so none showed the expired records that a merge revived. |
| Controller, `copies.rs` | It runs without the repair delay, and a slow copy needs a backlog. Both are deliberate, and `repair_delays.rs` has the defaults. |
| Communities | Renamed, with the same bounds, and half of the streams are split into rounds. The order of group changes is no longer asserted, and no document promises one. |
| `known_issues.rs` | Stricter: two expected failures are ordinary tests. |
| `zone_faults.rs`, `lost_disks.rs`, the dashboard's deployment | Each corrects a precondition or a race of the test, and keeps its assertions. |
| `world/routing.rs` | It wakes a service by the real runtime's rule, so a missed wakeup now shows as a stall. |

## Changes after 8394b4b7

| Tests | Verdict |
|---|---|
| A log leader's slow disk | Less strict, and kept. Every sync takes 450 ms instead of 450 times a random time, so a leader whose single sync outlasts the 3 s of the handover is no longer measured. |
| `takeover_does_not_wait_for_a_slow_copy` | It forces the lag by a pause, and asserts the same. It no longer runs with coalesced segments. |
| A full memory and snapshots | The failure now needs 94% instead of 82%, because a merge works below that. A new test covers full disks and memory. |
| Pacing, admission, the planner, the allocator's purges | The expected numbers follow deliberate changes. The test of growth in place went with that mechanism. |
| `slack_never_moves_a_mass_out_of_its_cell` | It omits a difference of 0, which now takes the slow path. |
| `epoch_that_does_not_fit_completes_once_a_node_is_added` | It lowers the limit after the load, which admission would now refuse. The assertions are the same. |
| `graph_that_fits_no_single_node_is_rebuilt_pruned_and_survives_a_failure` | Its graph is larger, because the former one now fits a node. The assertions are the same. |
| The loss of both copies, slow disks after a deployment, a load of pairs | Stricter: the first checks confined recovery, and the others are no longer expected failures. |
| The simulator accepts a rollback of all workers | Less strict, and kept. It needs two faulty nodes and a worker without an instance that can continue, which the manual states. A zone's loss is several nodes, so the rule would also excuse a healthy twin that is behind the released batches. Requiring a fault of each copy's node would close that. |
| The search for synced copies skips summaries over 16 KiB | Less strict, and kept. Those take the path that writes an entry once, which only `power_loss_keeps_the_log_of_the_last_or_the_interrupted_sync` and the power losses now check. Decoding the blocks would restore the rule. |
| Scenarios with epochs of 20 ms have a window of at least 4 KiB | A failing scenario was changed, [for a counted reason](bugs/copy-never-catches-up.md). Only tests use so small a window, and the longer epochs keep it. |
| `blocked_on` explains a wait for memory from 85% instead of 80% | The message was false below 85%, where no worker waits. The tests that read it still fail at any real wait, and still require the epoch to complete. |

## Restored for 0.4.0

| Test | Now |
|---|---|
| `manual_lists_the_version_of_every_format` | It covers the catalog of views, and fails for any row without a version |
| `takeover_does_not_wait_for_a_slow_copy` | It also runs with a backlog, and asserts that the candidate coalesces it |
| A rollback of all workers | Each copy of one worker must be on a faulty node |
| The search for synced copies | It decompresses blocks, and skips no summary |
| A log leader's slow disk | Its syncs are random again, with two seeds. The 3 s of the handover exclude a sync of over twice the mean, and no gap in them may exceed `failure_timeout`. With the plain 3 s, seeds 3 and 11 of 16 failed. Seed 3 is back in the test, after [a fix](handover-from-a-slow-disk.md). |
| Epochs of 20 ms | They draw a window of 256 bytes again, after [a fix](bugs/copy-never-catches-up.md) |
| `view_that_was_defined_on_an_empty_graph_does_not_stop_the_job` | With 256 MiB, it requires the acceptance of 50,000 accounts, a refusal for the view before 140,000, and their acceptance without the view. A second test requires all 400,000 with 1,280 MiB. Both check the peak when all accounts match. |
| A rollback of all workers | Less strict in one case. After [another change](handover-from-a-slow-disk.md), seed 101 with views lost one copy to a crash and the other to a corrupt run, and the controller placed a replacement 0.2 s before the rollback. That had nothing to restore, but counted as a healthy copy. It now counts once it runs. |

## The last changes before 790d0a07

A model reviewer that wrote none of these changes read them.

| Tests | Verdict |
|---|---|
| `stack_overflow_of_a_candidate_aborts_only_its_deployment` (36ea5829) | As strict: its body moved into a function. The faulty job only gained modes. |
| `crash_in_a_detached_thread_of_a_candidate_aborts_only_its_deployment` (36ea5829) | Weak from the start: it accepted any error with "abort", and never required a crash. **Repaired** by 17907863: each such test waits for a restart. |
| `crash_in_a_thread_of_a_json_conversion_ends_no_node` (36ea5829) | As an expected failure, it would have accepted any 400. Since 17907863 it is an ordinary test of the message, the status and a later result. |
| `sink_catches_up_after_an_outage_although_no_rebuild_fits` (27653f87, 790d0a07) | As strict: the second commit undoes the first, and two edges make the rebuild exceed its limit. It still requires 507, every epoch and the same changes. It passed 10 of 10 runs. |
| `topics_of_a_group_are_counted_only_if_they_fit` (790d0a07) | Less strict: its wait removed the reads beside the input's buffers, which had taken the node to 80%. **Partly restored:** one read precedes the wait, and must be refused within the node's limit. It passed 10 of 10 runs. The bound of 80% applies only after the wait, because a request gets its fixed share on a node of any fullness. Without the wait, six runs began at 58% to 76%, and peaked at 61% to 75%. |
| `restore_accepts_exactly_the_indexes_that_suit_the_former_arrays` (9a72b071) | Stricter: both former cases remain, and it adds one in which only appended elements and `finish_restore` exceed the limit. |
| `snapshot_of_the_pruner_precedes_queued_rebuilds` (76125f40) | It requires `Running` again. The order of the generations replaces the queued second rebuild, which now runs beside the merge on purpose. |

`trusting_a_jump_of_the_monotonic_clock_falsifies_sealed_at` searches 200 seeds for one that catches its injected bug. After the last fixes of 0.5.0 had changed the schedules, none of the seeds 0 to 199 did, but 250 and 1186 do.
Its search now starts at 250, with the same assertions. Nobody else has reviewed that change.

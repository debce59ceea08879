# Review of the tests that changed after 0.4.0

A model that did not write the changes compared each modified or deleted test with its predecessor. It only read the code, and ran nothing.

## From 4455cabe to be1c9b21

| Test | As strict? | What is no longer checked, and the effect on the product |
|---|---|---|
| `slow_epochs_become_longer_instead_of_queueing` | **No** | Its limits on three nodes rose from 900, 900 and 2,100 ms to 1,200, 1,700 and 3,500 ms. The former limits now apply to one node. **The product is worse:** epochs that cannot overlap have up to twice the latency ([recorded](seal-pacing.md)). |
| `burst_stays_in_one_epoch…`, now `burst_takes_few_epochs…` | **No** | It had three nodes and megabytes of input, and required one epoch. It has one node and tiny batches, and allows eight. The rule for spikes was removed, so a burst takes more epochs. `backlog_drains_in_every_pipeline` checks the recovery. |
| `pacing::repair_slows_down…`, now `repair_keeps_its_rate…` | **No** | The window was exactly 2 chunks (96 KiB), and may now be 14 (672 KiB). Repair is faster, but the twin's batches can queue behind seven times as many bytes. The durations are still exact. |
| `copy_budget.rs`, two tests | As exact, for another policy | Logs beside checkpoints get a quarter of the rate instead of half, the total is 125%, and throttling starts above 10 epochs instead of 6. **Log repair is slower** ([recorded](repair-transfers.md)). |
| `history_is_readable_from_any_node…` | **No** | It also sends `PruneSummaries`. After `PruneBefore` alone, the control service now returns pruned summaries. HTTP still gives 410, which end-to-end tests check. |
| `window_with_rescales_before_the_first_summary_is_refused` | Yes, for the refusal | It first runs an erasure. It does not check the same upgrade after a prune alone, which now keeps summaries. |
| `misreadings.rs`, `ambiguity.rs` | Yes for refusals, **no** for acceptance | Unknown relations, such as `indirect`, `BOTHERS` or `F`, no longer load without an option ([recorded](bugs/removal-loads-as-follow.md)). Every refused file is still refused. |
| `partitions.rs`, `parquet_files.rs` | Yes | The messages differ, and cases were added. |
| `catalog::incomplete_and_trimmed…` | Yes | One expected value changed by design. Two new assertions limit the reuse of a trimmed run. |
| `snapshot_is_merged_in_passes…` | Yes | The assertions are equal. The rate fell from 20,000 to 5,000 bytes/s, and the commit gives no reason. |
| `snapshots_survive_faults_while_runs_are_on_disk`, `snapshot_without_its_parts…` | Yes | The first forces the check that merges. The second covers both kinds of check. |
| The erasure simulation | Yes | The seeds and faults are equal. Its new condition, a result from every partition, is also the product's. |
| `backlog_drains_in_every_pipeline`, `snapshot_keeps_its_id…`, `round_count_follows…`, `replicas_agree_and_converge`, idle polling | Yes | They keep their bounds or have exact values, and have more cases. Polling now requires stolen time, by design. |
| Tests in `replication.rs`, `clocks.rs`, `reader.rs`, `saved_parts.rs`, `change_sums.rs`, `masses.rs`, `narrow_array.rs`, `share.rs`, `provisional.rs`, `window.rs` and `folding`; save delays | Yes | They follow changed interfaces and constants. |

## From 48707f17 to 4455cabe

| Tests | As strict? | What is no longer checked, and the effect on the product |
|---|---|---|
| `memory_budget.rs`: `compactly_encoded_events…` | **No** | It checked the exact boundary of 200 and 201 events. It now checks only that 100 events fill a partition's budget, so a wrong charge per event can pass. |
| `memory_budget.rs`: two tests of implied events, one an expected failure; `controller/tests/memory.rs`: the job's reserve | Deleted with their feature | Admission no longer charges for deletions or views, and accepts a batch above the whole budget. Workers [overflow to the disk](memory-overflow.md) instead, which end-to-end tests check. |
| `gyre-archive`: `pruning_deletes_own_branches_and_spares_other_histories`, and its equivalent for erasure | **No** | The other history had no archive id, and now has one. These tests no longer check that foreign objects without an id are kept. The code still keeps them. |
| `gyre-archive`: `next_id_goes_only_to_a_store…` | Narrower | It checks `check_location`, and no longer that `store_id` refuses. `binding.rs` calls them in that order. |
| `gyre-archive`: the others | Yes | The erasure tests moved, and have more cases. |
| `repair_delays.rs`: four tests of checkpoint skipping | Deleted with their feature | No guarantee is lost. Disk writes rose from 120 to 274 bytes per event, and processor time by 13% ([recorded](end-of-checkpoint-skipping.md)). |
| `controller/tests/erasures.rs`: four tests of automatic deployments | Deleted with their feature | An erasure no longer deploys. The other tests keep their assertions. |
| `compound_faults.rs`, `checker/mod.rs` | Stricter | The exemption for the loss of both copies and one expected failure are gone. |

## Suspected wrong answers

Neither was reproduced. Both are gaps in the fix for [removals that load as follows](bugs/removal-loads-as-follow.md), and not regressions.

| Location | Case |
|---|---|
| `gyre-tools/src/input/table.rs:243` | A partition directory is a type column only by its key, and never by its values. `status=follow/` beside `status=user_unfollowed/`, or `x=out/` beside `x=in/`, loads every row as a follow. The same values in a file's column are refused. |
| `gyre-tools/src/input/edge_type.rs:31` | `r`, Debezium's code for a read, counts as an addition in every event column. A file with only `action=r`, meaning remove, loads as follows. |

No loss of data was found in the diffs of early commits, checkpoint transfers, snapshot merges, summary retention and sinks. The product code of rank and trending was not reviewed.

## Since the review

The former limits of `slow_epochs…` on three nodes are a test again, which is expected to fail, and a known issue. The other weakened tests remain as listed.

## The later fixes

Four independent model testers read the tests that the later fixes had changed. They ran none against the former code.

| Test | Verdict |
|---|---|
| `snapshot_of_the_pruner_precedes_queued_rebuilds` | Had lost its assertion of `Running`, which is restored |
| The overflow's unit test | Stricter, but no longer checks the copied bytes |
| `download_whose_epoch_expires_ends_with_an_error_and_without_its_end_marker` | The same assertions, but it depends on the disk's free space staying within 30% |
| `sink_continues_after_its_transaction_has_expired` | Stricter assertions, in a scenario in which the timeout really elapses |
| `abort_of_a_candidate_that_waits_inside_an_allocation_restarts_no_node` | No longer requires the thread to end, which another expected failure covers |
| `history_is_readable_from_any_node_after_power_loss_and_pruning` | No longer covers a `sealed_at` in the future |
| The slow-disk test | Stricter. Its ignored expected failure is gone, although one seed has an unexplained gap of 401 ms. |
| The others | As strict as before |

**Not reviewed:** the test of full nodes failed on its fourth rule, which is an [open bug](bugs/refusal-outlasts-its-cause.md). Its ordinary form now accepts a lasting refusal by a state of 60% instead of 70%, and the strict form is ignored, because it fails only in some runs.
Two new tests failed only on a quiet machine, and got another set-up with the same assertions. The test of the Kafka sink's outage now starts with two edges, because the rebuild of an empty graph ended before its memory was measured;
my first guess, a replay from an old checkpoint, was wrong. `topics_of_a_group_are_counted_only_if_they_fit` now waits until its input's buffers are freed. They had left the node at up to 74% of its limit, and the reads then took it to 80%.

# The independent test of release 0.4.0

A tester who wrote none of the code ran real node processes, each in its own network namespace, recorded the clients, and compared the record with a model of its own. This entry is compiled from its logs.

## Histories

About 35 runs of 1 to 14 minutes used builds up to `3e775852`. They covered pruning, restores, deployments, erasure, views, deletions and an upgrade from 0.3.0, under kills, pauses, cuts and damaged files.
None showed a loss or a wrong answer. Five ended early, because the harness sent a request that the manual refuses.

A developer ran that harness twice more on the release's code, with 12 nodes in three zones, views, deletions and queries. Zones were killed, paused, cut off and restarted, and one zone's disks were deleted.
The checker found no violation in 13,880 batches and 2,219 reads. The first run also pruned, and in the second `gyre verify` matched.

The tester then ran it twice on `f6345c3d`, with 12 nodes, TLS and the same faults. One run added pruning, large changes of the graph, the loss of both copies and a restart of all nodes; in the other `gyre verify` matched.
It found no violation in 21,543 batches and 3,181 reads. The model checks every epoch's counts, and all results of every hundredth. Three random sequences of operations on five nodes passed too, one with an upgrade from 0.3.0.

## One find

A `delete_account` of an account with 2 million followers that have no other edge stopped three nodes at 55% of a limit of 178 MiB. Admission charges the batch's 40 bytes, but the epoch needs about
70 bytes per removed edge, and 330 per account that loses its last one. With more memory it completes and equals the reference. It is a known issue with an expected failure; a fix would charge the account's degree.

## Reproductions

They ran on `d4a79aee`, apart from the adapted ones, and not on later commits.

| Scripts | Passed unchanged | The others |
|---|---|---|
| Open bugs of 0.3.0 | 18 of 22 | The two for zones need `GYRE_BOOTSTRAP=true`. [The audit](audit-after-0.3.0.md#reproductions) explains `01` and `03`. |
| Earlier bugs | 166 of 194 | Fifteen pass once they follow the current interface; nine of them need Kafka's `--assume`. |

`01` passes with `gyre activate --allow-joins`. In `03` the node refuses the foreign log, and all events are intact once it is removed with `--accept-data-loss`.

Of the remaining 13, `enter-at-counter-overflow` is a known issue. Three wait for a member that is down: [`j20`](bugs/restart-beside-down-member.md), and [two that tests replace](bugs/removal-does-not-restore-quorum.md).
The other nine have these counterparts, which were found by name and not compared line by line:

| Script | Why it does not pass | Test |
|---|---|---|
| `absent-binary-rebuilds-forever` | Built-in results now get an answer | `epoch_whose_binary_is_only_on_a_down_member_has_only_built_in_results` |
| `upgrade-resumes-pinned-units` | The upgrade is refused | The case `must stay pinned` in `end_to_end/deploy.rs` |
| `j02b` | The fork waits for an activation | `restored_sole_member_needs_activation_and_its_fork_never_replaces_the_log` |
| `j33` | A seal without a quorum gets 503 | `latest_epoch_stays_readable_after_many_seals_without_a_quorum` |
| Two for HTTP/1.0 | The download gets 505 | `download_over_http_1_0_needs_an_end_marker` |
| `one-wrong-endpoint-removes-input` | Nothing is uploaded | `leader_with_the_endpoint_of_another_store_uploads_nothing` |
| `former-generation-blocks-recomputation` | Input is refused for disk space | `former_generation_makes_space_for_the_first_new_checkpoint` |
| `drain-of-full-disk-never-finishes` | No replica runs out of space | `node_whose_replicas_are_out_of_space_is_drained` |

## Changed tests from `d4a79aee` to `f6345c3d`

| Test | Verdict |
|---|---|
| A log leader's slow disk | Stricter than before, but it omits seed 3, which fails, and its 3 s exclude unusually long syncs |
| `view_that_was_defined_on_an_empty_graph_does_not_stop_the_job` | No longer an expected failure. It accepts a refusal from 40,000 accounts on, where it sent 400,000. |
| Three tests of the archive's listing | They no longer passed through the filter for pruned objects. That is restored. |
| The others | As strict or stricter. The test of the idle pollers was replaced with its subject. |

## Simulator

| Build | New seeds | Failures |
|---|---|---|
| `d4a79aee` | 900 | One stall, in which a lost copy was never replaced; fixed in `3e775852` |
| Near `7f9915af` | 735 | None |
| The release's code, in five modes | 400 | None |

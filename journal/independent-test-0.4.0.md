# The independent test of release 0.4.0

Two testers who wrote none of the code ran real node processes, each in its own network namespace, recorded the clients, and compared the record with a separate model. The second reviewed and extended the first one's harness.
The model checks every epoch's counts, and all results and reads of every 20th to 250th epoch.

## Histories before the admission was reverted

All runs of this section preceded `259b4a04`, and none ran the released code.

About 35 runs of 1 to 14 minutes used builds up to `3e775852`. They covered pruning, restores, deployments, erasure, views, deletions and an upgrade from 0.3.0, under kills, pauses, cuts and damaged files.
None showed a loss or a wrong answer. Five ended early, because the harness sent a request that the manual refuses.

A developer ran that harness twice more, on a build before `c7925963` whose commit was not recorded, with 12 nodes in three zones, views, deletions and queries. Zones were killed, paused, cut off and restarted, and one zone's disks were deleted.
The checker found no violation in 13,880 batches and 2,219 reads. The first run also pruned, and in the second `gyre verify` matched.

The first tester then ran it twice on `f6345c3d`, with 12 nodes, TLS and the same faults. One run added pruning, large changes of the graph, the loss of both copies and a restart of all nodes; in the other `gyre verify` matched.
It found no violation in 21,543 batches and 3,181 reads. Three random sequences of operations on five nodes passed too, one with an upgrade from 0.3.0.

## Histories after it

`bca21887` is the release candidate. The machine's load average was 50 to 325, so these runs say nothing about latency. None showed a loss or a wrong answer.

| Commit | Runs | What they covered | Batches | Reads |
|---|---|---|---|---|
| `259b4a04` | 5, on 4 to 6 nodes | Incomplete checkpoints, overlapping faults, the loss of both copies, swaps of primaries, table exports, erasures beside power losses, an archive, a restore | 36,627 | 7,843 |
| `3c7597fa` | 1, on 4 nodes | Concurrent saves and drains, beside power losses that drop unsynced writes | 9,055 | 1,531 |
| `d214389b` | 3, on 4 to 6 nodes | Automatic erasure beside faults, deployments, `max_age` and an archive | 36,531 | 8,029 |
| **`bca21887`** | 1, on 12 nodes in three zones | Nodes and zones killed, paused and cut off, one zone's disks deleted, the loss of both copies. `gyre verify` matched at three epochs, and the log equals the record. | 11,778 | 2,677 |
| **`bca21887`** | 4, on the same layout | `max_age` or a prune with deletions; in three, automatic erasure beside a zone's loss; in one, also a zone's disks deleted and a restart of all nodes | 54,613 | 10,317 |

- One automatic erasure on `bca21887` took longer than the harness's 150 s, with a `max_age` of 35 s, and had finished by the next check. Two further runs took 85 and 106 s.
  The probable cause: the log keeps its input until a complete checkpoint, which a busy cluster with two copies commits only every `max_checkpoint_interval`. In a run for that purpose, the erasure waited 86 s for one.
  The manual's list of the work omits this wait.
- Two other runs reported a violation that was the harness's. One searched the object store's own volume file, and now reads the objects. The other erased while a node was down, which the manual refuses.
- After an erasure, the harness searches for the id and a topic in uncompressed bytes only. Before each, it found the topic in files, unless the automatic erasure had already run.
- On `259b4a04`, six exports that outlasted their epoch, four of them across a crash, equal those of a rebuild. An initial load in three shards, with killed nodes and loaders, equals its input.
- Random sequences of operations passed four times on `f6345c3d` and twice on `d214389b`, once with an upgrade from 0.3.0.
- Not run: over 15,100 epochs in one history, and any graph of over 16 million edges.

## Finds

Four of the five are small events that need much memory. Searching for such events found more than injecting faults did.

| Commit | Find | Cause | State |
|---|---|---|---|
| Before `f6345c3d` | One `delete_account` with 2 million followers stopped three nodes at 55% of their limit | Admission charged only the batch's bytes | `266bdc32` refuses it, which the same script confirms |
| `259b4a04` | The fourth identical `gyre prune --erase` reported success while the id was in the log of every node | Each erasure's deployment writes a snapshot, and a partition remembered only four | Fixed in `beb6fb53`; seven repetitions now fail correctly |
| `259b4a04` | The first `add_seed`, or one follow by an isolated seed, stopped both copies at 65% to 70% of the limit | Rank allocates its masses when they first reach the accounts, and reserves nothing | Open, with an expected failure |
| `259b4a04` | One follow that moved 1 or 200 authors with 1 to 7 million distinct topics stopped both copies at 60% to 70% | Each moved count takes two entries of `unsaved_counts` until the next checkpoint | Open, with an expected failure |
| `266bdc32` | 100 deletions of 20,000 edges each stopped three nodes at 65% of about 205 MiB | Batches with `seal_epoch` reserve nothing. With the timer, an allocation of 16 to 23 MiB no longer fitted after 35 deletions. | Open; only the first cause has an expected failure |

A rescale and the deletion of a core's root completed, with a rise of at most a quarter.

## The revert of the laxer admission

`259b4a04` restores the memory monitor and `MemoryUsage` byte for byte, and the four unit tests that it deletes tested only the reverted rule. No stored format has the removed field.
It removed a trigger of the lasting refusal, and not its cause, which `122b5002` [then found](memory-limit.md#a-refusal-that-outlasted-its-flood).

## Changed tests from `259b4a04` to `bca21887`

| Commit | Test | Verdict |
|---|---|---|
| `3c7597fa` | The simulator's check of rollbacks | Less strict: it accepts one while a replacement is placed but has not run. That is the documented loss of both copies. |
| `bca21887` | The erasure tests with manual seals | Less strict: they pause for three times each epoch's duration. They no longer test a candidate beside continuous seals. |
| `122b5002` | `epoch_that_does_not_fit_completes_once_a_node_is_added` | As strict. Its load doubled, because the former one now fits. |
| | The others | As strict or stricter |

## Reproductions

They ran on `d4a79aee`, apart from the adapted ones. [A later run](reproductions-0.4.0.md) also compared the replacing tests.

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
| An unrecorded commit before `c7925963`, in five modes | 400 | None |

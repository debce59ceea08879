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
- The tests of memory limits and hostile traffic disable `reserve_failover_memory`. That preserves their load, but they no longer run with the defaults. The tests of resource limits limit every node instead of one.
- `corrupt_only_copy_stops_the_node` corrupts offset 4,116 instead of 300, because frames now start at multiples of 4 KiB.
- d8a819da deleted the witness of a replica's disk, and with it the assertion that a node resumes beside a down member. That is a known issue.

## Tests that were weakened before f57edf5

- The tests of layouts (fd27c41, a075ec8), of exports and recovery (c8560ed) and of the archive (ec54a0e) have their former limits and load. The cluster itself now lengthens epochs for a slow candidate, to at most 800 ms.
- The simulator no longer excuses a final deployment that does not take over, and its fixed seeds include 92000058 and 92000168.
- It checks confined recovery with short disks and with unscrubbed corruption.
- 1d05e703 restored the seed that ffb06c4 had dropped, and narrowed the range that f1bf6d5 had widened.

## Changes after 0710a8fc

Independent model testers read every changed test through 002515f4. These are less strict than they appear, and are kept:

| Test | Limit |
|---|---|
| `detects_early_completion` | It no longer covers a metadata election with all other nodes down, which [now waits](bug-old-disk-undoes-a-replica-move.md) |
| `accepted_stream_of_new_accounts_fits_in_memory` | It requires only one accepted batch |
| `small_epoch_of_a_growing_chain_fits_in_the_margin_of_a_small_node` | As the expected failure of a race, it cannot show a fix |
| Seed 5200017 | It is strict again, but passes because its schedule has changed |

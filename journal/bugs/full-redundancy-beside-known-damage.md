# `redundancy` is `full` when it is not

**Found by** an independent model tester, with three scripts against 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three nodes lost their older segments in turn, each after `full`, and most input was gone | A replica under repair counted as healthy | A replica is *damaged* from its first failed read until one pass has verified all its segments. Each checkpoint stores that, and each response reports it. A damaged voter is not healthy and holds no log for `gyre remove`, and a damaged learner is not promoted. | `damaged_replica_is_not_healthy_until_all_its_segments_are_intact`, `status_names_a_damaged_replica` |
| At 1 MB/s of input, corruption stayed for good | The scrub read 0.5 MiB/s, its pass ended at the receding end of the log, and a restart began again | A pass ends where the log ended at its start, and resumes from the last checkpoint. Its rate is 0.5 MiB/s, plus the rate of appends, plus the log's size per hour. | `scrub_returns_to_the_first_segment_of_a_growing_log`, `scrub_resumes_after_a_restart` |
| A member that moved to another zone kept its former one | `--zone` was read only at a join | The node refuses to start, and names the procedure | `member_does_not_start_with_another_zone` |

A damaged replica still votes and may lead: making it resign would stop a group whose members all have some damage.
Committing a new zone with the address was rejected, because it would leave replicas unspread from the moment of the move.

**Cost.** The scrub runs on the log's thread, in steps of 512 KiB as before, but in up to every tick instead of every twentieth: at most 10 MB/s per node. A damaged replica reads 2 MiB per tick, so by arithmetic `full`
returns 25 s later per GB of that replica. The effect on latency was not measured. If an entry is unreadable on all replicas, `full` returns only once it is pruned.

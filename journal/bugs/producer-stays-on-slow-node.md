# A producer stayed on a slow node

**Found** in the comparison with 0.4.0 on 15 machines. At twice the rate, p99 was up to 10.7 s beside a median of 1.5 s.

**Cause.** Leaders leave a slow machine, but their producers kept sending to it, and its HTTP threads waited for a core. A producer of `gyre bench` also had at most 20,000 events in flight, which are 187 ms at that rate. A tenth of the receipts took 170 ms or more, so a late producer hardly caught up.

**Fix.** A receipt names the leader in `Gyre-Leader`, and the Rust producer moves there, at most every 10 s in case it cannot reach it. A late producer of `gyre bench` sends up to 80,000 events. The Python producer does not move; its rate is far lower.

**Test.** `producer_moves_to_the_leader_of_its_partition`. [The long run](../long-run.md) has the figures.

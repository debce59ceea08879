# A zone's failure during a move stops the metadata group (open)

**Found by** the simulator, with `--zones --seed 131020073`, after the last change to the product.

**How it showed.** A zone had been down, so two metadata replicas shared another one. One of them was moving back. That other zone crashed 2 ms after the group had entered the joint configuration, which still needs two of the three former voters.
No epoch completed while the zone was down, and nothing was lost.

**Cause.** The simulator injects a zone's fault only after a status with `full` redundancy. So the status probably counts the desired replicas' zones before the group has left the former ones. That was not confirmed in the code.

**No fix was tried.** The move took 50 ms.

**Test.** `zone_may_fail_at_the_end_of_a_move_that_spreads_the_metadata_group` is expected to fail. It depends on that seed's schedule.

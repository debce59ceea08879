# A confirmed removal did not restore the metadata quorum

**Found by** the simulator: `--deploy --seed 5200084` waited 90 s for a removal.

## Cause

The view listed the metadata replicas 7, 3 and 6, while the voters were still 0, 6 and 7. Node 6 was lost, and nodes 0 and 7 restarted, so both
waited for it. `gyre remove --accept-data-loss` declared the loss only to the view's replicas, and node 0 waited for ever.

## Fix

The declaration goes to every member, and one without a replica ignores it. That costs messages only while a removal waits for a leader.

## Test

`confirmed_removal_reaches_a_voter_that_the_view_has_replaced` stalls without the fix.

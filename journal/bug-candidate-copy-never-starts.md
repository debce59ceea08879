# A candidate's second copy never started on slow disks

**Found by** the simulator: `--deploy --seed 5200057` waited 90 s for the end of a deployment whose first copies had caught up.

## Cause

A copy starts only from the committed checkpoint. Its twin committed further checkpoints alone, faster than the copy's node fetched them. So the
worker never became redundant, which a takeover requires.

## Fix

A candidate commits no checkpoint alone while another holder is up and runs no instance. Its senders retain batches during that transfer, as they
do with one copy.

## Test

The expected failure below first requires a takeover. That came 57 s after the node failure, and not within 90 s without the fix. Seed 5200057
also needs the [longer epochs](bug-candidate-neither-catches-up-nor-aborts.md).

## Open

After that takeover the disks are still saturated. Epochs complete, but some workers have one running copy, and a query to the primaries got no
answer for 90 s. The likely cause is the same race in the active deployment, whose commits must not wait. The expected failure is
`primaries_answer_queries_after_a_takeover_on_slow_disks`.

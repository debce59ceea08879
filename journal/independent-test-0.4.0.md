# The independent test of release 0.4.0

A tester who wrote none of the code ran real node processes, each in its own network namespace, recorded the clients, and compared the record with a model of its own. This entry is compiled from its logs.

## Histories

About 35 runs of 1 to 14 minutes used builds up to `3e775852`. They covered pruning, restores, deployments, erasure, views, deletions and an upgrade from 0.3.0, under kills, pauses, cuts and damaged files.
None showed a loss or a wrong answer. Five ended early, because the harness sent a request that the manual refuses.

A developer ran that harness twice more on the release's code, with 12 nodes in three zones, views, deletions and queries. Zones were killed, paused, cut off and restarted, and one zone's disks were deleted.
The checker found no violation in 13,880 batches and 2,219 reads. The first run also pruned, and in the second `gyre verify` matched.

## One find

A `delete_account` of an account with 2 million followers that have no other edge stopped three nodes at 55% of a limit of 178 MiB. Admission charges the batch's 40 bytes, but the epoch needs about
70 bytes per removed edge, and 330 per account that loses its last one. With more memory it completes and equals the reference. It is a known issue with an expected failure; a fix would charge the account's degree.

## Reproductions

They ran on `d4a79aee`, apart from the adapted ones, and not on later commits.

| Scripts | Passed unchanged | The others |
|---|---|---|
| Open bugs of 0.3.0 | 18 of 22 | The two for zones need `GYRE_BOOTSTRAP=true`. [The audit](audit-after-0.3.0.md#reproductions) explains `01` and `03`. |
| Earlier bugs | 166 of 194 | Eleven pass once their set-up follows the current interface. |

Of the remaining 17, twelve fail in their set-up, and five fail their check. Those are `enter-at-counter-overflow`, a known issue; `absent-binary-rebuilds-forever`, which expects a refusal and gets an answer;
and three in which a cluster waits for a member that is down: [`j20`](bugs/restart-beside-down-member.md), and [two that tests replace](bugs/removal-does-not-restore-quorum.md). Earlier runs also had such set-up failures; those twelve were not examined again.

## Simulator

| Build | New seeds | Failures |
|---|---|---|
| `d4a79aee` | 900 | One stall, in which a lost copy was never replaced; fixed in `3e775852` |
| Near `7f9915af` | 735 | None |
| The release's code, in five modes | 400 | None |

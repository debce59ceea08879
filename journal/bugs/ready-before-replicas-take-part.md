# `gyre up` was ready before a failure was survivable

**Found by** repeated runs of the test suite on an overloaded machine, in `results_are_exact_in_every_epoch_while_a_node_is_killed` (1 of 14 runs).

Of four nodes, one started late. The others had formed its groups without it, so its blank replicas had to hear from both again before they took part.
`gyre up` printed "Ready", the test killed one of those two, and four partitions had no quorum until that node returned. Nothing was lost, but the manual
invites exactly this kill.

Earlier failures of this kind were answered by making single tests wait for full redundancy. Now the first run of `gyre up` waits for it, for up to 10 s,
before it reports that it is ready. The test is unchanged. No test forces the late start, so only that race shows the bug.
Right after "Ready", the status of 3 to 8 nodes was `degraded` in 10 of 10 starts before, and `full` in 10 of 10 after. A start takes about 0.5 s longer.

The first form of this fix waited before the directory was marked as loaded. An independent model tester finished a `gyre load --initial` during that wait and restarted `gyre up --await-load`,
which moved the acknowledged input to `unfinished-*` (4 of 4 runs). Without files of its own, `--await-load` now marks the directory at once, and the wait follows the mark.
The test is `load_that_finishes_while_gyre_up_starts_survives_a_restart`.
A second tester found that the early mark also kept a cluster whose peer ports were occupied, and with it the port. The first run now binds those ports before it starts a node
(`first_run_with_an_occupied_peer_port_does_not_fix_the_port`).

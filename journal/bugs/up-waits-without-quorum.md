# `gyre up` waited forever after most nodes had failed to start

Found by a model's reading of the code. A restart failed only once every node had exited. But a node checks `--accept-build` only with a quorum, so the last
one can wait for those that have already refused it (1 of 4 runs), as it does after any other error of theirs. `up` now fails once the nodes that exit with an error before it
is ready leave the metadata group without a quorum. Killed nodes, and exits while it awaits a load, are only reported.
Test: `up_fails_once_the_nodes_that_cannot_start_leave_no_quorum`. Cost: to repair such a cluster, its survivors must be started with `gyre node`.

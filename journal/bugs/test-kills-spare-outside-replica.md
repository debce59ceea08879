# A test of rebuilds killed a spare that was no host

**Found by** repeated runs of the end-to-end tests on an overloaded machine.

**Symptom.** `graph_that_fits_no_single_node_is_rebuilt_pruned_and_survives_a_failure` timed out in 1 of 9 runs while it waited for a lost replica.

**Cause.** The test killed a fixed spare. A rebuild avoids nodes that are slow or have just returned from a failure, so that spare need not be a host,
and the replica then rightly survives. Pausing that spare for 8 s before the rebuild made the test time out.

**Fix.** The test finds the hosts by their threads, requires at least two, kills one, and waits until every worker of that replica has ended.
With the same pause it passes. The product is unchanged.

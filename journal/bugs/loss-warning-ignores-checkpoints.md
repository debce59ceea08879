# The warning before a loss ignored checkpoints

**Found by** a model's review of the disk budget.

**How it showed.** `capacity_issues` was empty while the other disks had space for a node's log replicas, but not also for its checkpoints. Those are about 7 of its 20 GB at the full load, and their copies would have made those disks refuse input.

**Fix.** The same trial placement now includes the checkpoints of each worker that the node holds.

**Test:** `loss_is_announced_if_its_replicas_fit_but_its_checkpoints_do_not`.

# `gyre init` accepted a retention that could not fit

**Found by** an independent model tester.

**How it showed.** With `--host-disk 24` it accepted `max_age = "30d"` at 1.5 million events per second. Even two minutes filled the disks of 15 machines.

**Cause.** It budgeted only the initial load.

**Fix.** It [estimates the peak](../disk-budget.md#planning) of the fullest host after the loss of another, refuses a `max_age` that exceeds `--host-disk`, and prints the longest that fits.

**Tests:** those in `init/retention.rs`, and `init_refuses_a_retention_that_does_not_fit`.

**Cost.** It cannot know of an archive, so a cluster with one sets its long `max_age` after `archive_url`.

# Two end-to-end tests were weakened after they failed

**Finder:** an independent model reviewer of the history.

**Symptom and cause:** c8560ed let the test of a large export wait for each 50 of its 900 epochs separately, which requires a 30 times lower epoch rate.
It also let the test of a killed node skip statuses without a quorum. The failures that led to it were not recorded.

**Fix:** both have their former form: one wait of 60 s for 900 epochs, and the first status after the failover must read `degraded`. No product change was needed.

**Tests:** with a load average of 40 to 90 on 32 cores, `exports::large_export_starts_at_once_and_outlasts_its_epoch_without_a_rebuild` passed 10 of 10 runs,
in about 24 s each, and `recovery::killed_node_is_reported_and_returns_first_with_its_disk_then_wiped` passed 22 of 22.

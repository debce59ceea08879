# A short `catch_up_timeout` aborted a healthy candidate after a restart

**Found by** an independent tester, on real processes with a timeout of 8 s. The reason of that abort was not recorded, and 10 further deployments with a restart
on real processes and 108 simulated ones did not repeat it. With that timeout, 1 of 60 `--deploy` seeds did: 98000056 had "committed no checkpoint" during two restarts beside a slow disk.

**Cause** in that seed. The timeout also covered the recovery. Failure detection, elections, a repeated checkpoint offer and the next checkpoint take seconds, whatever the setting is.

**Fix.** Once a member has restarted or stopped reporting, or the metadata leader has changed, the candidate's timeout is at least 30 s. Starting the timeout
again at each restart was rejected, because a node in a crash loop would keep a hung candidate for ever.

**Test:** `short_timeout_is_extended_after_the_restart_of_a_node`, on the controller's model.

**Cost.** After an outage, a stalled candidate is aborted later than a short setting says. The default is not affected.

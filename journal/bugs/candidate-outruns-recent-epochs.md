# Recent epochs were unreadable after a takeover

**Found by** a search for the cause of simulator seed 7100124, in which a recent epoch was not retained after a long outage. That seed no longer failed
when the search began, so it is not certain that it had this cause.

**Cause.** Candidates were exempt from the bound on the workers' lead. While no epoch could complete, requested seals let one run so far ahead that it had
expired the latest complete epoch at its takeover.

**Fix.** The bound of 64 epochs applies to every deployment. To replace a failed job, a candidate needs only the first incomplete epoch.

**Test:** `latest_epoch_stays_readable_after_a_takeover_with_a_long_backlog`, which failed without the fix.

**Cost.** A backlog of over 64 requested seals is computed after the takeover, so a failure in it stops the new job instead of aborting the deployment.

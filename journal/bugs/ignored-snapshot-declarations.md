# Two snapshot declarations were silently ignored

**Found by** two independent model testers, by reading.

**Cause.** An extension's snapshot holds edges and seeds, whatever function it passes to `job.enable_snapshots`. And a second call replaced the first. A deployment then starts from
a snapshot that lacks events which the job has declared to matter.

**Fix.** `check_snapshot_declaration` refuses both for a new cluster or job version. Stored clusters and backups still open, so `gyre restore` skips the checks for new jobs.

**Cost.** An extension whose function matched the built-in rule must call `social.enable_snapshots` before its next change.

**Tests:** `extension_with_a_snapshot_function_of_its_own_is_refused`, whose deployment succeeded without the fix, and `second_snapshot_declaration_must_cover_the_first`.

An independent model tester of this fix found that `--accept-build` skipped the check (`build_with_conflicting_declarations_is_not_accepted`).

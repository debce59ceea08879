# A restored cluster pruned by a job file that the original had ignored

An independent model tester found it. The original's `--job` had a short `max_age`, which `gyre settings set` had replaced. The restored cluster first started without that option, as `gyre up --restore` must,
and later with it. The value counted as a new option, and the history was pruned.

A node marked such values as overridden, but the leader read that mark only for the first settings. The node now omits them from its proposal at every start, and warns. That deletes the mark from the protocol.
Copying the original's agreed values into the backup would be more exact, but would not help existing backups.

Test: `job_file_at_a_later_start_does_not_shorten_the_restored_max_age`. Cost: in a restored cluster, only `gyre settings` can change `epochs.interval_ms` or shorten `max_age` below the backup's.

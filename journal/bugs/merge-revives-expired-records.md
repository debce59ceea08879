# A merge made expired records live again

**Found by** the simulator: at `d959f748`, `--zones --seed 34000010` could not restore `trending.totals`, because a log record named a topic that the dictionary lacked.

**Cause.** The store, and not the interning. A merge that trims a run drops an expired table's deletions too, which is safe while the deleted records lie in runs that
are expired themselves. A later merge applies no expiry if the catalog has a branch. It could then join such an earlier run with the trimmed one. The output ends at a live epoch and has
the records without their deletions. Every table that expires was exposed: the mentions, the rank history and the logs of arrays. Those would have given wrong results instead of an error.

**Fix.** A merge always applies the expiry that its inputs have applied. The seed then passes at that commit. `expired_records_stay_deleted_after_any_merges` runs random
merges with and without trimming, and failed after 119 cases. No release has expiring runs.

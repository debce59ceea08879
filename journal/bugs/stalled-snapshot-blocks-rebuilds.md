# A stalled snapshot blocked all rebuilds

Found by an independent model tester of backups: `backup/stalled-snapshot-blocks-rebuilds`.

**Symptom and cause.** After a prune with a nearly full disk, queries of old epochs stayed `queued`. The snapshot repeated its refused append, and only the oldest pending rebuild could start.

**Fix.** A stalled snapshot blocks only other snapshots. It keeps its attempt, because a new one would append the saved parts again.

**Test.** `stalled_snapshot_keeps_its_attempt_and_does_not_block_the_queue`.

**Cost.** A snapshot can resume while another rebuild runs. The memory of later rebuilds counts against its budget, so it can fail and start over.

# A verified backup was overwritten

Found by an independent model tester of backups. Reproductions: `backup/late-put-corrupts-verified-backup`, `backup/concurrent-backups-overwrite`.

**Symptom.** `gyre backup` printed `Verified`, and `--verify` failed seconds later. Either the store applied a PUT of an abandoned attempt late, or a second
command had started at the same moment.

**Cause.** All attempts and commands wrote the same keys, and the reservation was a read followed by a plain write.

**Fix.** Each attempt writes below its own random id. The two shared files, `started` and `manifest`, are created conditionally and read back, which also makes
a retry after a lost reply safe. The reservation is retried like every other request. An abandoned attempt's files are deleted if the credentials permit it.

A store that ignores the condition, and a file system without hard links, leave a window of one request in which both commands write a manifest. Either
manifest describes a complete backup.

**Tests.** `late_writes_of_another_attempt_leave_a_backup_valid`, `exactly_one_of_concurrent_creations_succeeds`.

**Cost.** The backup format has version 2. Version 1 is still read.

# A restore into a used data directory did nothing

Found by an independent model tester of backups. Reproduction: `backup/up-restore-ignored`.

**Symptom.** `gyre up --restore` printed `Ready` and served the cluster that the directory already held. `gyre node --bundle` did the same with a restored bundle.

**Cause.** Both skip the import for an existing directory, so that the same command line can restart the restored cluster, and neither checked that it was that cluster.

**Fix.** `up.json` records the backup's id and location. A restart must name a backup with that id, or the same location if the backup is unreadable.
`gyre node` compares the cluster id of a restored bundle with the directory's.

**Test.** `restore_into_the_directory_of_another_cluster_is_refused`.

**Cost.** A cluster that `gyre up` of 0.2.0 restored has no such record, and must be restarted without `--restore`. The error says so.

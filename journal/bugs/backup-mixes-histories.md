# A backup continued in another history

**Found by** an independent model tester of the operator's tools.

**Symptom.** `gyre up --restore` replaced the cluster while `gyre backup` retried a request. The backup was reported as verified, with 3 of 13 MiB of acknowledged input.

**Cause.** Each command had to [pin its history](readers-continue-after-restore.md) itself, and this one did not.

**Fix.** `ConnectionArgs::connect` and `connect_to_cluster` return pinned clients, which also covers `deploy`, `prune`, `drain` and `remove`.

**Test:** `backup_fails_if_a_restore_replaces_the_cluster`.

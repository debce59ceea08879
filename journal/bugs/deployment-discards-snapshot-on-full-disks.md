# A deployment discarded a snapshot on full disks

**Found by** an independent model tester, with `gyre prune` and then `gyre deploy --job` on disks that refused input.

**How it showed.** The deployment succeeded. Every later prune failed for lack of space, and input was refused for good.

**Cause.** Another version of the job discards an uncommitted snapshot. Its parts stay in the log, where they have taken the reserve for one snapshot.

**Fix.** Such a deployment gets 503 while a snapshot is uncommitted and a disk has no space for a second one.
Keeping the snapshot for the built-in job was rejected, because a longer window invalidates it too.

**Test:** `job_change_discards_a_snapshot_only_if_another_one_fits`, which failed without the fix.

**Cost.** On nearly full disks, a change of the job waits for the snapshot.

**Open.** An [upgrade of Gyre](upgrade-during-snapshot.md) also starts a snapshot over, with the same effect, which that tester showed from 0.4.0. The new release cannot delete the old parts from retained epochs, nor continue them.
The changelog's steps therefore wait for the snapshot.
A merge that is repeated in more passes also gets another id, so its earlier parts may have the same effect. That is read from the code, and was not reproduced.

## A snapshot that waits for a seal

Another independent model tester passed the check with manual epochs. The view forgot a written snapshot after a minute, although the pruner still waited for its last epoch.
That minute now starts when the epoch is complete. Keeping it only until then failed: a deployment's retry came between that epoch and the request for the verification.

**Test:** `written_snapshot_stays_in_the_view_until_its_parts_are_complete`, which failed without the fix.

**A regression.** A third independent model tester pruned on short disks after a job had failed. The parts never completed, so the corrective deployment got 503 without end.
The minute now also runs while sealed epochs are incomplete, so that deployment waits for at most that long. The test's third case failed without it.

# An accepted snapshot gave a new job its events in the wrong order

**Found by** an independent model tester of deployments. **Reproduction:** `accepted-snapshot-reorders-events`.

**Symptom.** "The last page of each user" replaced "the last page of each user and device" with `--accept-snapshot`, and half of the users had their earlier page.

**Cause.** A snapshot has one event per key of its writer, without epochs or an order. The new job had one key for several of them.

**Fix.** A job can start from a snapshot only if it calls `enable_snapshots`, which declares that it depends on neither the epochs nor the order of its own keys.
So the lost order matters only if two events of the snapshot have the same key in the new job, unless both remove it. `SnapshotCheckedJob` exchanges a 128-bit hash
of each key and fails at such a pair, which aborts the deployment. It runs in the candidate, and in the rebuild that compacts the input for it, because that would merge
the pair before the candidate saw it.

**Tests.** `accepted_snapshot_is_refused_if_the_new_job_merges_its_keys` replaces an expected failure. `snapshot_of_a_deployment_does_not_merge_the_keys_of_an_accepted_one`
failed while only the candidate checked. `accepted_snapshot_is_deployed_if_its_keys_stay_distinct` is the control.

**Cost.** A deployment of a job with its own events parses its snapshot twice, and exchanges about 20 bytes per key. No format changes. The check also refuses a pair that a
later event has overwritten.

**Open.** A false declaration about dropped events cannot be detected. The histories "tablet, then laptop" and "only laptop" have the same snapshot by user, and other results by
device. So a check must refuse both, which is the default, or accept both, which is `--accept-snapshot`. `accepted_snapshot_is_refused_if_the_new_job_needs_a_dropped_event` is
expected to fail.

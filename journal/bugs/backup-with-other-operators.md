# A job with a further variable in `iterate_times` could not restore a backup of 0.2.0

**Found by** a model's review of [the fix of that loop](iterate-times-limit.md). A job built from release 0.2.0 confirmed it: `up --restore` of the same source
ended with "operator_graph is 5994e2821e9b5dbc, but the cluster was created with 3d45f3f63ef08562".

**Cause.** The fix gave each further variable a `limit` operator. A restore compared the hash of the operators, although a backup has no checkpoints that depend on them.

**Fix.** If 0.1.0 or 0.2.0 has created the original cluster, a restore replaces that hash in every version of the active binary whose other identity is equal. The bundle
holds the new identities, so all members import the same view. The recomputation compares every summary, as before. Removing the operator again was rejected: `--accept-build` would then
continue from wrong state, and backups with the operator would be refused instead.

**Tests.** `tests/backups/0.2.0.tar.xz` of `gyre-job-tests` has four backups of `limited-loop`, written by release 0.2.0. `backup_of_release_0_2_is_restored_with_other_operators` restores three, and
`backup_with_results_beyond_the_iteration_limit_continues_after_an_upgrade` the fourth.

**Cost.** For such a backup, a user's own change of the operators is noticed only by its results, like a change inside a closure. `server.json` has the optional field `pending_import.job_identities`.

## What remains

An epoch whose announced result has records beyond the limit, from a variable or from `enter_at`, is wrong, and only the bug could compute it again. The restored job stops there with the difference.
An upgrade then continues with all input and all summaries, and needs no binary of 0.2.0.

By their code, the other fixes of the collections change no graph: the antijoin keeps its operators, and the check of exchanged records is a combiner. The join's fix changes no sum.
A job with a compared `#[serde(skip)]` field stops in a restore as it does anywhere.

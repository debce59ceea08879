# A restored node refused the job file of a deployed version

An independent model tester found it. If the backup had a deployed job version, the first start with that version's `--job` failed: `trending.top_k is 5, but the cluster was created with 10`.
That also prevented a restore with a longer `max_age`.

The check read the deployed versions from the stored view, which a node first writes when it runs. The import now records them in `server.json`, in the write that marks it as complete, so they survive `--prepare` and a crash.

Test: `first_start_after_a_restore_accepts_the_job_file_of_a_deployed_version`. Cost: the configuration format is version 4, with one more optional field.

# A job file over 1 MiB cannot be deployed (open)

**Found by** an independent model tester. `gyre up` accepts such a file, but `gyre deploy --job` got 413 with the advice to split the body.

**Cause.** A deployment is a JSON body, and those are limited to 1 MiB.

**State.** The command now names the limit and a remedy. Raising the limit was rejected: each view that changes a candidate, as each of its checkpoints does, writes every
job version's file and identity to the metadata log. A fix must first store those once, which changes a stored format. Refusing the file in `up` would break working clusters.
The expected failure is `job_file_that_up_accepts_can_be_deployed`.

# A job file over 1 MiB cannot be deployed (open)

**Found by** an independent model tester. `gyre up` accepts such a file, but `gyre deploy --job` got 413 with the advice to split the body.

**Cause.** A deployment is a JSON body, and those are limited to 1 MiB.

**State.** The command names the limit and a remedy. The expected failure is `job_file_that_up_accepts_can_be_deployed`.

## Attempts

Both were built, and that test's deployment succeeded with the first. Each view that changes a candidate writes every job version's file and identity to the metadata log, so the second omits the unchanged ones
([the patch](../../experiments/job-versions/README.md)). The table shows the third deployment of an empty cluster of three nodes. Each row is one run of a development build, at a load average of 130 to 180, so only large factors count.

| Job file | Attempt | Deployment, s | Longest gap between epochs, s | A node's disk, MiB | Its memory, MiB |
|---|---|---|---|---|---|
| 0.01 MiB | A higher limit | 2.0 | 0.4 | 2 | 95 |
| 0.9 MiB | | 1.5 | 0.4 | 121 | 256 |
| 4 MiB | | 14 | 4.8 | 529 | 848 |
| 16 MiB | | 59 | 10.8 | 4,929 | 2,852 |
| 0.9 MiB | Also omit unchanged jobs | 1.8 | 0.4 | 28 | 191 |
| 4 MiB | | 1.9 | 0.6 | 121 | 481 |

A higher limit alone turns a refusal into stalls and gigabytes of metadata. The second attempt makes 4 MiB cost the disk what 1 MiB does now, but was not adopted:

- It changes the metadata log's format, and only moves the limit. `up` has none.
- The view still holds every version twice, and none is ever dropped. By calculation, 40 such deployments exceed the 320 MiB of a message, against 160 now.

A fix must keep job files outside the view, by their hash. Refusing the file in `up` would forbid clusters that work, and never deploy.

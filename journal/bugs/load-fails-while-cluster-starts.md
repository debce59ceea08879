# `gyre load` failed while the cluster started

**Found by** the developers, in an earlier round. **Covers** the first half of J30.

The client treats a refused connection as permanent until some node has answered, so that a mistyped address fails at once. That suits queries, but
`gyre load` and `gyre send` usually run in scripts beside a starting cluster. Both now print the error and retry for `--retry-timeout`. The cost is that a
wrong address takes that long to fail them.

The test is `send_and_load_wait_for_a_starting_cluster`. It replaces an expected failure that only timed the error.

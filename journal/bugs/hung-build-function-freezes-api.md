# A build function that never returned froze the API of every node

**Found by** an independent model tester of users' jobs.

**How it showed.** A parameter of `deploy --job` made the build function loop, while a client read a named result. All three nodes then answered no request, not even `/healthz`, until they were restarted.

**Cause.** The check of a deployment ran the build function under the lock of the node's cache of jobs. Each read of a result took that lock on a thread of the HTTP runtime, until none was left. The command's retries reached each node.

**Fix.** Each job file has a lock of its own. A retry of the deployment waits a second for it, and then gets 503 with the cause. The cache now evicts the least recently used job, so failed deployments do not displace the active one.

**Test:** `build_function_that_never_returns_blocks_only_its_deployment`.

**Open.** The thread remains until the node restarts, like [a hung candidate's](aborted-candidate-keeps-its-thread.md).
A slow build function of a deployed version delays its first readers on each node, and they hold threads of the HTTP runtime meanwhile.

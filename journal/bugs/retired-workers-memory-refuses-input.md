# Input was refused after a deployment, for memory that was free

**Found by** an independent model tester of deployments. Three nodes at 120 MiB of 340 MiB stayed at up to 190 MiB after the former workers had stopped, and
batches got 503 for about 90 s.

**Cause.** A node returned free pages every 120 s, or from 60% of its limit. The failover reserve refuses input from about 40%.

**Fix.** A node also returns them during the 5 s after any worker has left it.

**Test:** `memory_of_a_retired_worker_is_purged`.

**Cost.** The remaining workers touch new pages after a move or a retirement. That was not measured.

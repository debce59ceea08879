# A cluster of release 0.1.0 stopped at a large summary

**Found by** the work on [input bounds](../input-bounds.md) (J28). Release 0.1.0 accepted a `top_k` of up to 1,000, and such a cluster keeps it. With 500 communities of 500 long topics,
the summary had 72 MB, and worker 0 stopped before that epoch.

**Cause.** A summary had to fit in 60 MiB, which was derived from the length of a message. The largest one that the setting allows has about 265 MB.

**Fix.** A message may have 320 MiB, and a [link's queue](large-batch-stalls-cluster.md) may exceed its limit while it drains. Above 60 MiB, a summary may have a 24th of the node's
memory limit, up to 272 MiB. A fixed limit of 272 MiB would have let a job's error exhaust the memory of small nodes, where it now still stops only the job, with an error that names both remedies.

**Tests:** `cluster_with_a_large_top_k_completes_its_largest_summary`, which was an expected failure, and `summary_limit_follows_the_memory_limit`.

**Cost.** One run each, of a development build with three nodes on a busy machine:

| `top_k` | First epoch | Each of six further epochs | Highest peak of a node |
|---|---|---|---|
| 500 | 1.3 s | 0.2 to 0.7 s | 1.0 GiB |
| 1,000 | 12 s | 2 to 5 s | 4.7 GiB |

At 1,000, the leaders of the Raft groups changed several times. A lower `top_k` remains advisable.

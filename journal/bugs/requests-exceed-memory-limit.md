# A read could exceed a node's memory limit, or end it

**Found** by an independent model tester, in release 0.4.0.

**How it showed.** One `rank` query took a node of 256 MiB to 141% of its limit. Four queries for the topics of a group aborted two of three nodes under `RLIMIT_DATA`. Millions of seeds and 24 bodies to validate did the same.
With the overflow the nodes survived, but only by writing the requests to the disk.

**Cause.** The budget of replies capped each reservation at its own size, so its sole holder was granted anything. Tallies bypassed it, and bodies had a fixed 256 MiB whatever the limit.

**Fix.** [One budget for requests](../request-memory.md).

**Tests:** `limits::large_reads`, on a node without an overflow, and `holder_of_the_whole_share_gets_no_more_than_the_spare_memory`.

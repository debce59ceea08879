# A node over its disk quota alternated between `up` and `slow`

**Found** during [the fixes for short disks](slow-and-short-disks.md).

**Cause.** The free space of a file system does not show a quota, and a node without work writes no checkpoint. So its store stopped reporting a full disk.

**Fix.** A full store stays full until it can write a probe of 4 MiB, which it tries every second.

**Test.** `disk_without_work_stays_full_while_its_quota_is_exceeded` failed without the fix. It replaces the expected failure `node_stays_slow_while_its_disk_quota_is_exceeded`, whose
model of a node had the former behavior built in. No real quota was tested.

**What remains.** A node whose quota has room for the probe, but not for its checkpoints, is tried again after each quarantine, like one whose disk is too small.

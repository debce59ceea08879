# The checkpoint after an overflow got the nodes killed

**Found** by an independent model tester, in real control groups. It was a regression of [the overflow](../memory-overflow.md), and was never released.

**How it showed.** An epoch completed on the disk, and the kernel killed all four nodes during its checkpoint, also after each restart.

**Cause.** Only workers overflowed. They held 88% of the limit, and could now produce a delta of any size, which the Store's thread encoded and sorted in memory.

**Fix.** On every other thread, a block of 16 KiB or more overflows from 91% of the limit. Those threads never wait, and their small blocks stay in memory, so that a heartbeat does not wait for the disk.

**Test:** `follows_that_move_many_topics_complete` now has more topics, and waits for the checkpoint. Under a limit of 256 MiB it peaked at 274 and 314 MiB before, and at 243 to 248 MiB in three runs afterwards.
The tester's script then had no kill in two runs, of which one reached the next committed checkpoint. A third failed in its set-up.

# A corrupt spill file ended a second node

**Found by** the simulator, once it crashed a machine beside unscrubbed corruption. It was not shown on real processes.

**Cause.** Spill files are never scrubbed, and are mostly read after a neighbor's failure. A failed read was fatal, so a second node exited at that moment.

**Fix.** Only the worker that owns the file restarts, and regenerates its batches from the committed checkpoint.

**Test:** `recovery_is_confined_with_unscrubbed_corruption`, in `gyre-simulator`, which failed without the fix. **Cost:** none.

# A full checkpoint that did not fit was never tried again

**Found by** the developers, by reading.

**How it showed.** A worker's only live holder has a corrupt run while its node is near 80% of its memory. The instance declines the [full checkpoint](../full-checkpoints.md), and no checkpoint is committed
even after the memory is free again. Two minutes later, all workers recompute their state.

**Cause.** The store reports the loss once per session, and the instance ignored its own refusal. An erasure's request was already repeated after each delta.

**Fix.** The instance keeps the request, and checks its memory again after each saved delta.

**Test.** `full_checkpoint_that_did_not_fit_is_written_once_memory_is_free`, in the simulator.

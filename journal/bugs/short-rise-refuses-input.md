# A checkpoint or a repair refused input from 60% of the memory limit

**Found** in the [long run](../memory-limit.md#short-rises), which refused 2.4% of its events.

**Cause.** A rise that ends by itself counted twice: as resident memory, and as growth that would continue.

**Fix.** The rule that took that run to no refusals is back. It had been reverted for a failure of `hostile_traffic_completes_within_the_memory_limit` whose [cause was another](../memory-limit.md#a-refusal-that-outlasted-its-flood).
It refuses a flood at 90% instead of 80%, so it applies only where the node can overflow. The long run was not repeated.

**Tests:** `buffers_of_a_checkpoint_cause_no_refusal` and `restore_causes_no_refusal_unless_its_result_does`.

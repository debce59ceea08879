# A batch above the whole memory budget was refused for ever

Independent model testers found it twice: `gyre load` beside views, and the Kafka bridge at a burst of deletions. The 503 looked transient, so clients repeated the same batch without end.

**Cause.** The admission refused any batch above the budget of all partitions. Removing the charges for views and deletions ended both cases, but a shrinking budget still passes below any batch size.

**Fix.** Such a batch now reserves the whole budget: the arbiter grants it while it has granted no other, and workers overflow to the disk if it does not fit. Only a budget of 0 refuses.
Splitting in the clients was rejected, since a batch is atomic and every client would need it. Waiting until nothing is pending was rejected, since steady small batches would starve it.

**Cost.** Pending input can exceed the budget by one batch.

**Tests** in `input_log/memory_budget.rs`: `batch_is_refused_only_while_the_budget_is_exhausted`, and the last round of `concurrent_large_batches_share_one_budget`.

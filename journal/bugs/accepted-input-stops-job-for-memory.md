# Accepted input stopped the job for memory

**Found** by independent model testers, who searched for small events that need much memory.

**How it showed.** From about 60% of the memory limit, no epoch completed after the first seed, a follow that moved millions of topics, several deletions, a new view beside pending input, or the expiry of a burst of messages.
Beside a view, the reserve for it refused input after a query of an old epoch, and never admitted a full batch of `gyre load`. The charge for deletions stopped a partition of the Kafka bridge.

**Cause.** A worker waited for memory that only later epochs free, and admission tried to predict each case.

**Fix.** Workers [overflow to the disk](../memory-overflow.md). The reserves are deleted.

**Tests:** `memory_overflow.rs`, which holds two former expected failures, `epoch_that_does_not_fit_completes_on_the_disk`, `deletion_of_a_hub_completes`, and the last tests of `views.rs`, in `gyre`'s end-to-end tests.
Those of the wait now set `max_overflow_bytes=0`.

**Cost.** A view or a deletion that does not fit is accepted and slow, instead of refused. `PUT /v1/views/{name}` answers 507 only if [the disk lacks the space too](view-without-space-stops-job.md).

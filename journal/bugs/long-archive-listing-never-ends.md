# A long listing of the archive never ended

Found by a model's audit of the integrations ([audit-integrations.md](../audit-integrations.md)). It has no reproduction script.

**Symptom and cause.** A node's first read of a partition, and every prune, lists all of its objects. With about 1.2 million, that exceeds a task's 120 s, and each retry started over.

**Fix.** The listed names survive the task, and the next one continues at the [page token](object-store-assumptions.md). Names after the former head are listed again, since they can still gain predecessors.

**Test.** `listing_that_outlasts_the_timeout_is_continued`, on a throttled store in memory. No real store of that size was used.

**Left as it is.** A partition whose newest object is missing uploads nothing. The archive id would make it safe for the location, but the failure is the only alert about an
incomplete copy after a move, at a time when the former bucket still has the object. And no snapshot can follow a lost object, because it would silently lack that input.

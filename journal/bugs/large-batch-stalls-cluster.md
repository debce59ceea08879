# A batch of over 256 MiB stopped the job for good

**Found by** an independent model tester of jobs. **Reproductions:** `jobs/large-batch-stalls-cluster` (one message to 1.2 million followers in a join) and
`jobs/large-batch-built-in-job` (one epoch of 580 MB). The epoch never completed, and the nodes closed their connection five times a second.

**Cause.** Credit is per batch, so a worker queues all fragments of one at once. The transport closed a connection as soon as its queue passed 256 MiB, and the
receiver then asked for the same batch again. Several workers' batches, or two long messages of any other service, could pass the limit together. The limit of 1 GiB
of unread messages per service had the same flaw, for a receiver that was still computing.

**Fix.** A queue may pass 256 MiB, and its connection is closed only if it has not become shorter after 10 s. That still bounds senders that outpace the link.
Batches do not count towards a mailbox's limit, because only the receiver's own credit lets them in.

Credit per fragment was rejected without being built: a receiver grants credit when its position advances, and it would not help the other services.

**Tests:** `burst_above_the_queue_limit_is_delivered` and `long_queue_fails_only_if_it_does_not_shrink` in `gyre-transport`, and
`only_batches_may_exceed_the_limit_of_a_mailbox` in `gyre-cluster`.

**Cost.** A queue holds a second copy of a batch while it is sent. One operator can still send at most 4 GiB to one worker in a round; beyond that the job stops with an explanation.
`operator_can_send_4_gib_to_one_worker_in_one_round` is the expected failure. No fix was tried: a wider section length is not enough, because a spilled batch's frame has a 32-bit length too.

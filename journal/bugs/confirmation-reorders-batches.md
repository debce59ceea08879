# The confirmation of tokens reordered pending batches

**Found by** an independent model tester of the fixes. Eight anonymous batches that reached one node 60 ms apart, while the metadata leader was paused, all got 200 with
offsets in another order. No release had this.

**Cause.** Every write waits for a quorum to confirm its token, and the handlers resumed in any order.

**Fix.** A write queues on a fair lock while its confirmation runs, and releases it once its batch is submitted (`gyre-server/src/routes/submission_order.rs`).

**Test:** `submissions_start_in_order_if_confirmations_end_in_reverse`, which fails without the lock.

**Cost:** one lock per write; not measured.

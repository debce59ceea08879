# Two differing summaries ended each metadata leader in turn

**Found by** an independent tester of leads from a reading of the code. **Reproduction:** `leads/differing-summary-ends-nodes`.

**How it showed.** With two copies of a nondeterministic worker 0, the leader exited, then its successor, while both copies kept running.

**Cause.** `Offers::add_summary` returned a fatal error on whichever node received both offers, and offers are repeated to each new leader.

**Fix.** An offer names its node. A node forwards the first offer of an epoch and keeps the others. Once the epoch is announced, it compares them all with the committed
summary, and sends `SummaryDiffers` to an active instance whose offer differs. That worker stops as `nondeterministic`.

**Rejected.** Stopping the instance of the second offer at once: after a change of leader, the second can be the one that is committed.

**Cost.** A field in a message of the unreleased wire version. As before, an offer is compared only while some node on its path caches the committed summary.

**Tests:** `summary_that_differs_from_the_committed_one_stops_its_worker_and_no_node` in `gyre-control`, and
`worker_whose_offer_differs_from_the_committed_summary_answers_no_queries` in `gyre-execution`.

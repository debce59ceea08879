# A loop that joined records of another group never finished

**Found by** an independent tester of users' jobs. **Reproduction:** `jobs/loop-stalls-with-rank-group`.

**How it showed.** A loop joined its own `min` with `social.select_accounts`. With a rank group, the workers exchanged empty rounds at iteration 1 forever.

**Cause.** A worker does not wait for a link while the frontier has other work that needs a round. That work was the `min` at iteration 1. It may not run before the join, which reads its index, has finished
iteration 0, and the join needed the link. This dependency is no edge of the graph.

**Fix.** `select_link_receiver` ignores the serial pointstamps that an open link holds back, directly or through one another. The choice still depends only on the epoch's pointstamps. Such a link cannot depend on
the loop, because every `enter` precedes the first `leave`.

**Rejected.** Refusing the layout would exclude a valid job from the default layout of large clusters.

**Cost.** One comparison per awaited pointstamp at the end of a round with an open link, and a search only if that is serial.

**Test:** `loop_whose_arrangement_is_joined_with_records_of_another_group_finishes`.

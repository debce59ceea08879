# The admission of an initial load refused saved batches and loads that fit

**Found by** an independent tester of the fix for [sparse initial loads](sparse-initial-load.md), 2db5aab2. No release has the bug.
That commit estimated the memory of epoch 0 from sampled degrees, which the node of worker 0 kept in memory.

| Symptom | Cause |
|---|---|
| After node 0 crashed, the retry of a saved batch got 503 `refused` instead of its receipt | The check preceded the log's duplicate check, and the samples were lost with the node |
| Adding larger nodes did not end the refusal, and the status did not name it | The controller never learned of the shortage, so no worker moved |
| Three nodes of 512 MiB refused short chains around a hub at 540,000 edges, although 1.6 million peak at 347 MiB | Degrees do not determine the cost of the contraction |
| With a larger node 0, the accepted pairs exhausted the other nodes | Only the node of worker 0 was checked |

**Fix.** The commit is undone. The third cause is in the estimate itself, which also nearly doubled the time to save a load. The former bug is the milder one:
the status explains the wait, no answer is wrong, and the epoch completes once nodes or memory are added.

**Tests,** in `memory`, for the first three rows: `retry_of_a_saved_initial_batch_returns_its_receipt_after_a_failover`,
`epoch_that_does_not_fit_completes_once_a_node_is_added`, which loads under its limit again, and `initial_load_of_short_chains_that_fits_is_accepted`.

**Cost.** An accepted load of pairs or chains can wait for memory again. `known_issues::initial_load_of_pairs_completes_or_is_refused` and
`known/j19a-initial-load-of-pairs-never-completes` are expected failures. No stored format changes.

# Provisional results named complete epochs and removed seeds

**Found by** independent model testers of the request record and of the results.

**Reproductions:** `record/provisional-for-complete-epoch`, `results/provisional-ranks-keep-removed-seeds`.

## Estimates of complete epochs

With `latest` at 54, `/v1/provisional` listed epochs from 32. A restored worker has complete epochs in flight, and only the subscription filtered them.

The three provisional routes now read `latest` from a quorum after sampling, and drop the entries through it. A key of a named result gets its values at that epoch
instead. The accounts in a subscriber's event are filtered by the node's announcements. The test is `replayed_epochs_have_no_estimates`.

**Cost:** one quorum read per request, and 503 without a quorum.

## Removed seeds at the top

With one seed replaced per epoch, an estimate listed up to ten removed seeds of rank 1. An epoch's sample kept every large gain, but a loss only for the
candidates of the last finished epoch, so a gain outlived the loss that followed it.

The sample now only chooses accounts, over all epochs in flight, and each chosen account gets every change. Keeping large losses too would have been cheaper, but
still drops small losses, and the earlier changes of an account that becomes a candidate.

The label was the highest iteration that any rank group had reported. With eight groups, the first report is of iteration 23 and holds three iterations, so the estimate
still showed the previous epoch's seed. The label is now the last iteration through which every group has reported. The test of both is
`estimates_hold_only_the_seed_of_their_epoch`.

**Cost:** each query scans the changes in flight, where it used to read each change once. That was not measured; provisional queries keep their share of 1/20 of a
worker's time. With several rank groups, estimates start later and have lower labels. A large iteration counts as reported from its start, so a label can be one iteration ahead.

## Empty top ranks after most seeds were removed

An independent model tester of that fix found it. An estimate listed only sampled accounts at or above the previous epoch's candidate threshold, and in such an epoch all ranks fall below it.

A worker whose sample yields fewer than `top_k` accounts now sums the changes in flight for all of its accounts, as the finished top list does in the same case. Listing the sample's accounts below the threshold
was rejected, because an account outside it can precede them. The test is `last_estimate_lists_the_top_accounts_after_their_ranks_fall`, which had been expected to fail.

**Cost:** such a query takes one more pass over the changes in flight, and one over the worker's accounts per epoch, with 8 bytes for each. That was not measured.

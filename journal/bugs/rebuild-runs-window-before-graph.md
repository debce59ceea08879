# A rebuild needed over twice the job's memory, and failed late

**Found by** the [second long run](../long-run.md): a query of an old epoch got 507 after 14 minutes, halfway through the window.

## Cause

A rebuild of the built-in job compacted the graph events through the requested epoch, and passed them to the job in that epoch. So it ran the whole window of messages without a graph. Every author was then a community of its own,
with counts, a list of topics and their history. Its memory grew with each epoch, and peaked at the very end, when the graph arrived and all counts moved.

**Wrong guess:** that the [lower bound](../holding-epochs.md#507-before-any-work) was too low. A bound from the active workers' sizes would have admitted this rebuild too.

## Fix

The compacted graph precedes the window, as it always did for other jobs. The window's graph events move to the starts of their segments, with the function that a candidate uses.

Three workers on three spares, 20 million edges, and a window of 1,000 epochs with about 4.5 million events. One run each, at a load average above 100; the second has less optimization. Memory is the sum of the hosts' anonymous pages above an idle node.

| | Active workers, MiB | Rebuild's peak, MiB | When | Ready, MiB | Seconds |
|---|---|---|---|---|---|
| Before, release build | 680 | 1,570 | In the last epoch | 1,340 | 153 |
| After, test build | 710 | 590 | In the first 6 s, while epoch 0 is compacted | 470 | 79 |

The peak of this load now comes first, so a rebuild that cannot fit fails before its window. **It has not run at full size.**

**Test:** `rebuild_of_a_window_full_of_messages_needs_no_more_memory_than_the_job`, in `gyre`'s end-to-end tests.

**Cost.** Rank runs up to twice per segment of the window instead of once in all, which is slower for a window with many follows and few messages. That was not measured. A graph that shrinks within the window needs the memory of its former size.

## What remains

- The 507 comes at once only below the lower bound, which is a quarter of this peak. Otherwise it comes when the memory is full, and the attempt on the spares still precedes the one on all nodes.
  `rebuild_whose_window_exceeds_the_budget_is_refused_before_it_reads_input` is expected to fail.
- The active workers' size is no lower bound: it is above the peak here, and an old epoch can be far smaller. Scaling it needs the size of that epoch's window, which no summary has.
- The compaction holds all events of one epoch, including a snapshot's, in an uncompressed form before it sorts them. That is the peak.
- Hosts get equal shares, so the smallest one bounds the whole.

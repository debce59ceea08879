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

The peak of this load now comes first, so a rebuild that cannot fit fails before its window.

**Test:** `rebuild_of_a_window_full_of_messages_needs_no_more_memory_than_the_job`, in `gyre`'s end-to-end tests.

## Cost

Rank and communities run up to twice per segment of the window instead of once in all. A graph that shrinks within the window needs the memory of its former size.
An independent model tester rebuilt a window with 4 million follows in 40 epochs, on one node with two workers. One run each, side by side at a load average of about 70.

| The window has | Live, s | Rebuild before, s | After, s | Growth before, MiB | After, MiB |
|---|---|---|---|---|---|
| The follows | 32 | 6.9 | 21.4 | 41 | 92 |
| Also 3.8 million unfollows | 70 | 10.1 | 60.8 | 76 | 105 |

Both builds could reuse about 160 MiB of free pages, so the memory rose by nearer 30%. With a `max_rebuild_bytes` of 75 or 110 MB, the first window now gets 507 after 20 to 26 s; it was answered in 6 to 7 s.

## At full size

**No old epoch has answered with 2 billion edges** in 28 partitions. The first attempt had seven hosts. Its `step_count` stayed 0 for 190 s while it read its input, and it ran out of memory on two hosts, which peaked at 9.2 GB; four others had about 2.4 GB.
The second attempt, on all 21 machines, had replayed the graph up to the window's first epoch after 9.5 minutes, when the run ended.

**The progress does not move (open).** `step_count` and `replayed_bytes` count what has reached the worker. The Log service's `PartitionFeed` buffers a whole epoch or snapshot of a partition before it delivers any of it, at `rebuild_bytes_per_second`.
`step_count_grows_while_a_rebuild_reads_a_large_epoch` is expected to fail.

**The uneven memory is not explained.** By reading, each host has one worker with four partitions, loads and snapshots are spread evenly over the partitions, and events are exchanged by a hash of their source.
Seven local nodes rebuilt 30 million edges in seven partitions, once from epoch 0 and once from a snapshot. Both times `step_count` stayed 0 until a partition was read. Every host grew by about its 26 MB of input meanwhile,
and then by over 100 MiB during the compaction. At full size, 2.4 GB is about a host's share of the input, and 9.2 GB about that share in its uncompressed form. So the four hosts had probably not begun to compact, but the rounds should keep all hosts together.
The local ratio suggests that all seven would have needed 9 GB or more.

## What remains

- The 507 comes at once only below the lower bound, which is a quarter of this peak. Otherwise it comes when the memory is full, and the attempt on the spares still precedes the one on all nodes.
  `rebuild_whose_window_exceeds_the_budget_is_refused_before_it_reads_input` is expected to fail.
- The active workers' size is no lower bound: it is above the peak here, and an old epoch can be far smaller. Scaling it needs the size of that epoch's window, which no summary has.
- The compaction holds all events of one epoch, including a snapshot's, in an uncompressed form before it sorts them. That is the peak.
- Hosts get equal shares, so the smallest one bounds the whole.

# Collections: work at later iterations, free of timing

## The problem

Inside a loop, a collection at (epoch e, iteration i) is the sum of its updates at all (e' ≤ e, i' ≤ i). A change at
(e, 2) can therefore force work at (e, 9), only because an earlier epoch left that key an entry at iteration 9: an
account gets a shorter path, and the old distance has to be retracted where it used to appear.

The runtime lets epochs overlap. At (e, 2) an operator may or may not have run (e − 1, 9). If it looks for later
entries then, what it finds depends on timing, and so do the capabilities in its batch. That breaks the one
property on which recovery rests. Two more rules stood in the way: a run may modify only its own iteration's state,
and at (e, 9) the state of iteration 2 may already hold epoch e + 1.

## Options

Only the third was built. The costs of the others are by reasoning, not measured.

| Option | Rounds per epoch | Work per changed key | State |
|---|---|---|---|
| 1. Keep the loop alive through every iteration at which any worker has history, agreed by `all_reduce` | The loop's full depth, however small the change | One probe per later iteration | One table per iteration, entries stamped with epochs |
| 2. Each epoch publishes its later entries to the epochs behind it, which wait for that | Those with work | Its own entries | Entries stamped with epochs |
| 3. Serial schedule: epoch e enters an operator when e − 1 has left it | Those with work | Its own entries | One table, no epochs, updated in place |

Option 1 keeps the overlap, as rank does with its 30 fixed iterations. But depth here is set by the data. In the test
`rounds_follow_the_change_and_not_the_depth_of_the_loop`, a path of 500 edges takes 500 rounds to load, and one more edge
then takes under 8; option 1 would take 500 again. With nested loops it pays the product of the depths, and `enter_at`,
which spreads labels over 16,000 mostly empty iterations, would be useless.

Option 2 fails on inspection. Epoch e cannot leave iteration i until it knows that it has no work at any later one, and it
knows that only when e − 1 has finished. It could run ahead and wait at the end, but the capabilities in each batch must
not depend on what it has heard so far, so it would have to hold one for the next iteration throughout. That is option 1.

Option 3 gives up the overlap within one operator, and gains simple, compact state. It needed about 60 lines in the
runtime: `run_serially`, `read_state`, and one checkpoint stage per operator.

**What it costs.** A loop's epoch rate is at most 1 / (rounds with work × round time). That is nothing on one machine,
where a round takes tens of microseconds. At the 7 ms per round measured on 121 machines, a loop with work in more than 14 rounds
cannot sustain ten epochs a second. Collections were not run at that size. If it matters, the next step is to merge
the epochs of a backlog into one pass.

## Shared indexes

With entries summed in place, a reader cannot tell its own timestamp's updates from later ones. Rather than version the
entries, the owner waits: it runs at t only when no reader can still run before t, in lexicographic order. In a loop those
readers precede it anyway, so this adds no round. A join then computes δA ⋈ B + (A − δA) ⋈ δB with the two batches that it
has just received.

One graph would deadlock: a collection that leaves a loop and enters the same loop again, to be joined there with an
index that fed it. `enter` after `leave` therefore panics when the graph is built.

## When a reduction runs again

At each evaluation at t, the key is scheduled for the minimal times among t ⊔ h, over the entries h that are not yet in
effect. To see that this suffices, take any time s, and the last evaluation t ≤ s in lexicographic order. An entry at
h ≤ s with h ≰ t either existed at t, and then scheduled an evaluation in (t, s], or came later and caused one. Both
contradict the choice of t, so input and output at s equal those at t.

The argument only needs the entries that the function read. Values are therefore a lazy iterator, and `min` ignores the history
of everything above the minimum. This also removes the need for a hierarchy of partial minima on large keys.

## Reuse with the built-in results

| Piece | Shared? |
|---|---|
| Prefetching | Yes: moved from `gyre-social` to `gyre-dataflow` |
| One checkpointed record per epoch | Yes: `EpochMap` holds both `window` and the undo log `History`, which communities, trending and named results use |
| Trending's window | No. It packs mentions into bytes and links each author's, so that a change of community can move them. `window` followed by a `join` would store each mention twice, unpacked, and index it |
| Rank's and trending's top-k | No. They keep only the leaders in order and scan dense state when those run out. `top_k` keeps every record sorted, so every changed rank would cost an exchange and two ordered updates |
| Rank's and communities' loops | No. They depend on overlapping epochs |

The three refusals are by reasoning about the layouts. The peer comparison in `peer-comparison.md` measures the
nearest thing: the same results on generic incremental operators.

## Testing

A generator builds random programs with up to three nested loops from all keyed operators, with negative
multiplicities and bodies that neither converge nor are monotone. An interpreter of 150 lines evaluates each from scratch. Every
program runs under two schedules, one with worker failures, and the hashes of all batches must be equal. A run of 1,500
programs found nothing. Removing the call of `read_state`, so that an index may run ahead of its readers, fails three of the tests.

One bug was outside the crate. `TestJob` called a loop endless once a counter passed 10,000, and `enter_at` jumps to 16,384 for a
64-bit label. The examples' tests missed it because they had raised that limit. It now counts rounds, as the cluster does.

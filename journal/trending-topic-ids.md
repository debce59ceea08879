# Topic ids and a packed window for trending

## The problem

A profile of release 0.3.0 (125M edges, six workers, a full window) gave trending 1,318 ns per event and 6.7 bytes per
edge. Each mention carried its topic's bytes through two exchanges, the window and an unprefetched hash map, and again
when it expired.

## Options

Only the last was built. The others are counts for the standard load, with 15M mentions per worker.

| Who assigns ids | Memory beyond the window | Traffic per mention |
|---|---|---|
| Nobody | 6 more bytes in each mention | 31 B |
| The author's worker | Each worker holds 85% of all topics: 1.7 B per mention, or 3.6 at 125M edges | 31 B |
| The topic's owner, which forwards the mention | Each topic once | About 30 B: the author is sent twice |
| The topic's owner, which replies to the reader | Each topic once | About 16 B, and two more rounds |

## The design

- A reader sends each distinct topic of an epoch, with its count, to its owner, and gets an id back. These two rounds
  overlap those of communities: a standard epoch has 34 rounds as before. An epoch with only messages has two more.
- The owner logs these counts per epoch, so it knows each topic's total and frees an id with its last mention. The
  default group's count is the total minus the other groups. Its mentions cause no count change and no checkpointed count.
- The dictionary can be epochs ahead of the counts, so it keeps a freed id's topic until that epoch is retired. Freeing
  by the counts' reference counts was rejected, because ids would then depend on how epochs overlap.
- A mention stores its topic and the distance to its author's previous mention, and outside the default group its group.
  Expiry looks up no author; a sweep removes the expired ones. A checkpoint holds the received packets.
- The other groups share one B-tree, so a community with one topic costs one entry, and no table of counts doubles.

## What failed

At first the totals reached `counts` in an epoch's second round. `counts` runs eagerly, so that round waited for the end
of the previous epoch, and epochs no longer overlapped. Processor time did not show it. The simulator's rebuild tests did:
with a network delay of 10 ms, they completed 3 to 6 epochs a second instead of 10. The totals now wait for the authors.

## Results

`benchmark --operators --grid 6`, 9,375 events per epoch, a full window. Each column is one run on an overloaded machine,
and the changes were not timed separately. Cells are ns per event and heap bytes per edge.

| Operator | Before, 30M edges, 720 epochs | After, the same | After, 125M edges, 3,000 epochs |
|---|---|---|---|
| `mentions`, `resolve` | 37; 0 | 135; 0.03 | 113; 0.01 |
| `totals` | | 216; 1.16 | 151; 0.54 |
| `authors` | 331; 6.73 | 275; 2.36 | 258; 2.17 |
| `counts` | 704; 2.32 | 315; 0.22 | 291; 0.10 |
| `lists` | 66; 0.37 | 72; 0.37 | 74; 0.14 |
| Sum | 1,138; 9.4 | 1,013; 4.1 | 887; 3.0 |

At 30M edges the whole job sent 11.7 bytes per event less and checkpointed 18.3 less. Three changes followed together:
a stored digest hash per topic, one batch of lookups per epoch, and half as many leaders. With them, in one simultaneous
run each, all equal to the reference (the later build also has other changes to rank and the runtime):

| Load | Before | After |
|---|---|---|
| Standard, 30M edges | 1,007; 9.4 | 769; 4.3 |
| `dominant-author`, 5M edges | 745; 22.1 | 481; 9.8 |
| Sparse, 1M edges, 80% messages | 7,627; 254 | 10,378; 201 |

**The sparse shape with many messages is 36% slower.** All its counts are outside the default group.

## What remains

The time is 44 times the floor of 20 ns. The guess that the default group's hash map was nearly all of `counts` was
wrong: with an array, 291 ns remain. The likely causes, not yet separated, are the B-trees and lists of small communities
and the ordered leaders. In `authors`, `list_groups` does not prefetch the directory. Indexing authors by handle would
save about 0.7 bytes per edge, for a second cache miss per mention.

## Moves with a full window

With a full window, most of `authors` and `counts` is the mentions of authors whose small community merges, splits or changes its name.
A benchmark with a short window hides that. Cells are ns per event on 24M edges and three workers, with 16,000 events per epoch and a window of 550 epochs,
which is twice the standard number of mentions per account. Each pair ran side by side once, and untouched operators differed by 2 to 10%.

| Change | Operator | Before | After |
|---|---|---|---|
| 32 authors follow their lists together with prefetches, and a segment caches its column headers | `authors` | 206 | 103 |
| The topics of count changes are prefetched | `counts` | 220 | 203 |

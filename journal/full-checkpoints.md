# Full checkpoints

## Problem

If a run is corrupt on a worker's only live holder, the running instance has the only copy of the state. Its deltas no longer add up to a checkpoint, so all workers
[recomputed everything](bugs/corrupt-twin-loses-its-checkpoint.md) from the log.

## Options

| Option | Verdict |
|---|---|
| A third holder | Half as many disk bytes again, for every cluster |
| A deployment of the same layout beside the running one | Results continue, but it needs the memory of a second state, and replays the whole log |
| A second method of every operator | About 35 operators and 25 parts of them, and users' own. One that forgets a table gives wrong results after a restore. |
| **A flag on the table, which its container reads** | Eleven containers and the single records. Chosen. |

## Design

`Worker::request_full_checkpoint` makes the next checkpoint visit every stage that has records. A container asks `TableDelta::start_rewrite`, and then puts all of its records besides its usual changes.
The delta has no `previous_epoch`, and the store saves it as a run without a parent. Nothing else in the store is new: a merged run has no parent either.

- **It cannot be silently partial.** The worker knows which tables it has written or restored. If the writer of one has not called `start_rewrite`, the delta stays an ordinary one, and the log names the table.
  So an operator that writes its records itself keeps working, and its cluster falls back to the recomputation.
- **It is spread.** Arrays are rewritten over up to eight checkpoints, as after a load. Keyed tables are written at once, so the instance declines if the size of its runs does not fit below 80% of the memory limit.
- **The window of trending** keeps no author per mention, only links between an author's mentions. The rewrite passes each author down its list, at 8 bytes per mention for that time.

The store asks for it when it lacks the committed checkpoint, its instance's runs are broken, and no other live node holds the checkpoint.

## Tests

`TestCluster::set_full_checkpoint_interval` requests full checkpoints at arbitrary points of the schedule, and panics at a table that prevents one. The random tests of the social job, its views and seed changes,
the collections, named results and the example jobs use it. They restore workers from those checkpoints, and compare every batch with the original and every result with the reference.

## Not done

- It needs a further checkpoint epoch. A cluster that seals only on request and gets none recomputes its state after two minutes.
- Its time and memory were not measured at full size.

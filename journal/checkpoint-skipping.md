# Expiring runs and skipped checkpoints

The skipping was [deleted](end-of-checkpoint-skipping.md) after release 0.4.0. Expiring runs remain.

## Problem

Checkpoints cost 3.2 µs and 490 to 900 disk bytes per event, against a budget of 0.5 µs and 130 bytes for two copies. A delta had 157 bytes per event:
masses 50, rank history 44, graph 20, mentions 20, topics 12 and others 12. Merges wrote up to twice that again.

## Options, counted at the standard load

The state's checkpoint is about 26 GB per copy, and batches are 70 to 120 bytes per event and copy. These rows are estimates.

| Option | Disk bytes per event, two copies | Verdict |
|---|---|---|
| No merges and nothing derivable, every 3 s | 170 to 190 | The entropy of the mass and rank changes alone is about 55 bytes per copy, and encoding 70 changes per event exceeds the processor budget |
| A longer interval alone | Over 250 | The retained batches, which go to disk, are as large as the deltas |
| A whole snapshot every 300 s, without retained batches | 116 | The only surviving copy would have to encode gigabytes just after a failure |
| Skip quickly changing tables, and keep the merges | About 240 | Each merge of everything rewrites the edges |
| **Skip those tables, release batches early, and expire the rest** | About 125 at 120 s, and 80 at 300 s | Chosen |

One file per table was not built. It multiplies the syncs, and users' operators can put and delete any key, so merges have to stay. A merge that skips
expired tables gives the same result with one file per checkpoint.

## Measured

Four nodes with two copies on a shared machine, 30 million edges, 135,000 events/s and a window of 500 epochs. One verified run each, over 130 s. Bytes are the
stores' counters. Both runs have the operators of 0.3.0, in which only the masses skip, and the window and the rank history declare no expiry.

| Per event | Before | After |
|---|---|---|
| Saved bytes, which skipping reduces | 243 | 159 |
| Merged bytes | 265 | 63 |
| Processor time of the stores | 2.16 µs | 0.78 µs |
| Peak of all checkpoint files | 4.2 GiB | 4.8 GiB |

The peak rose because only the committed checkpoint's runs are merged. Once the rank history skipped too, a run saved 111 and merged 58 bytes per event, in 0.73 µs, with a peak of 3.6 GiB.

With 20 million edges, a node was paused for 20 s during the skipping. `redundancy` was `full` after 14 s, and the longest gap was 172 ms. With 30 million edges on an overloaded
machine, where freshness p99 was over 2 s even without a fault, it was not `full` within 60 s. That run kept no log, so the overload is only the likely cause.

## The merge policy

A model of a worker with 2 MiB per delta that live for 280 deltas, 1 MiB that live for 100, and a small keyed table:

| Limit of runs; share merged at the limit | Merged per saved byte | Peak space per live byte |
|---|---|---|
| 256; a quarter | 0.55 | 1.55 |
| 256; a sixteenth | 0.56 | 1.37 |
| **512; a sixteenth** | 0.05 | 1.46, and 1.65 over twice as many deltas |

**Wrong guess:** that the limit hardly mattered. A run should live until its longest-lived table expires. A steeper cost for copying live bytes gained nothing, and raised the space.

## Trimmed runs

A merge that drops what a later checkpoint has expired is valid only for that checkpoint's descendants. Twins can expire differently, so the file's name has that checkpoint's id,
and nothing is trimmed while the catalog has a branch. A restore checks the dropped epochs against its own expiry once more.

## Costs

- After the loss of both copies of a worker, or a restart of all nodes, every worker replays up to about 130 s of input. At 2.5 times the input's rate that would take about 90 s, after the restore. It was not measured.
- A copy that restarts waits for three checkpoints, about 10 s, before it can restore.
- A crash beside a corrupt uncommitted run on the twin now rolls all workers back (`--deploy --seed 33000033` showed it).
- The logs of the last three checkpoints of each period are written in full, and the batches of that time can spill.

## Not done

- A load still retains all of its batches: 26 bytes per edge for two copies of one group in the runs above. Discarding them needs positions from standby subscribers, which send none.
- A run is still copied twice in memory when it is saved, and once when it is restored.
- Two changes did not end the stall on very slow disks, and were dropped: a commit that trails by three checkpoints while a successor fetches,
  and a lagging copy that omits the checkpoints before the committed one once two are unsaved. [Concurrent syncs](bugs/candidate-copy-never-starts.md#syncs-of-200-ms) did.

# An erasure without a second state

## Problem

Release 0.4.0 [erased checkpoints](erasure.md) by deploying the same layout again. That started only below 24% memory use, and the standard cluster uses 36%, so its erasure stayed overdue for good.
Without a seal timer the candidate might never catch up. And the success was inferred from the view, [wrongly](bugs/erasure-reports-false-success.md) after a recomputation.

## Options

| Option | Verdict |
|---|---|
| Recompute from the snapshot without a candidate | No epoch completes meanwhile |
| Replace one copy of one worker at a time | A worker that starts from the snapshot assigns other indexes, so its batches differ from its twin's |
| Merge each worker's runs | The store cannot see into a block or a change log, which keep old ids |
| **A [full checkpoint](full-checkpoints.md) of the running workers, once they have dropped the account** | Chosen |

How does the erasure know that a node has nothing earlier?

| Option | Verdict |
|---|---|
| Each instance reports its full checkpoint | It forgets that at a restart, and says nothing about holders, former generations or partial downloads |
| Look for a run without a parent | A merged run has none either |
| **Name the origin in every file** | A delta inherits it, a merge and a download keep it, and the check is a listing of the directories |

## Design

The view has `full_checkpoint_epoch`. A store whose session has reached it with runs of an earlier origin asks its instance for a full checkpoint, after every delta, so restarts, moves and
recomputations need no special case. The usual garbage collection removes the earlier runs. Each member then lists and syncs its directories of runs and spill files. A spill file is closed after 512 epochs,
because a slow trickle would otherwise keep its first batches for hours.

The epoch follows the last covered deletion by max(364, `window_epochs`) + 364 + 64. An account keeps its index for 728 epochs, a list of topics stays in the history for 364 after its messages have left the window,
and operators without input run every 64. The histories of the cores and the views now also expire at a checkpoint. The covered deletions are the same as before, so an erasure can wait for up to about 660
further epochs with a short window, and 300 with the default.

Deleted: the check of capacity, the five aborts, the numbered attempts, and the replacement of an automatic deployment by an operator's. A deployment that 0.4.0 has started continues as an ordinary one.

With 9 million edges on three nodes whose limit was three times their use, and about 3,400 events/s, the fullest node rose from 33% to 41% for the snapshot and 42% for the checkpoints.
The erasure took 44 s, most of it waiting for epochs, and no batch was refused. That is one run of a test build on an overloaded machine.

## Tests

- `gyre-social/tests/job/erasure.rs` searches every table of a full checkpoint at exactly that distance, for hubs and leaves, the smallest and the largest id, with and without later input and restores.
- `gyre-simulator/src/pruners/erasure_tests.rs` runs the server's plan and target against the Control, Log and Store services, with crashes, power losses, spilled batches and the loss of all checkpoints.
  It searches the synced contents of all disks at the moment when the success is recorded.
  A second test adds an archive whose store corrupts or delays a request about every 100 ms, and searches its objects too. With the planted bug `OverwriteArchivedObject`, the eleventh seed fails,
  because its erasure never ends. That search takes two minutes, so CI leaves that bug to the log's own simulation in `gyre-input/tests/input_log/archive_erasure.rs`.
- The end-to-end tests seal continuously again.
- Two clusters of 0.4.0 were killed during and just after their automatic deployment. Both finished the erasure after the upgrade. That is not a test of the project.

## Not solved

- An instance declines while the size of the node's runs does not fit below 80% of its memory limit. [One worker writes at a time](bugs/erasure-never-fits-at-full-size.md).
- Time and memory were not measured at full size.
- The search is by patterns, so it cannot see an id that a column stores as the difference to a similar one. That is why the tests use the smallest and the largest id.

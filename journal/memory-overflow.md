# Memory beyond the limit comes from the disk

## Problem

Admission predicts memory from the bytes of the input. A first seed, a follow that moves many topics, a deletion, a view, the expiry of the window and a restore need memory in proportion to the state instead.
The worker then waited for memory that only later epochs would free, so the job stopped for good, from about 60% of the limit. Each earlier fix reserved the worst case of one such event, and the reserves refused input for each other.

## Options

| Option | Verdict |
|---|---|
| One more reserve for each case | It was built for views and deletions. It refused input at 10% to 47% of the memory, missed five other cases, and a user's job gives no bound. |
| Bounded steps | They limit what a step needs beyond the state, and not the state. Used for restores, below. |
| Drop history or copies | Not built. Epochs in flight read the history, and a thread inside an allocation can drop nothing. |
| **A second heap in a file** | The only one that is independent of the data structures |

[An earlier entry](memory-limit.md#bounding-the-overshoot) rejected the last as a stall at the disk's speed, without a test.

## Design

- A guarded thread already counts its allocations and measures the process now and then. From 88% of the limit, it takes them from a mimalloc heap in a shared mapping of an unnamed file. The path below that level gains
  one comparison of the size, and one test in `realloc`.
- The arena's commit callback calls `fallocate`, so a full disk fails an allocation instead of raising `SIGBUS`. A purge punches a hole. The worker waits as before if the disk is full too.
- A `LargeArray` that may not grow its mapping moves to that heap, and back at a later resize. So does any block that is reallocated. Other blocks stay in the file until they are freed.
- The live blocks of the overflow count as used memory, so input stays refused, and the rebalancer moves the worker if a larger node exists.
- The kernel reclaims the file's pages by itself under a real limit. For `memory_limit_bytes`, which it does not know, a thread unmaps them at 92%. So do [the workers and the store themselves](bugs/resident-memory-exceeds-limit.md).

The reserve for views and the charge for deletions are deleted. The arbiter of large batches stays: it limits the input's rate, and predicts nothing.

## Results

Test builds under a limit of 256 MiB, at a load average of 55 to 80, one run each. The machine had free memory, so unmapped pages stayed in its cache. **Under a real limit it is far slower.** In control groups on a busy disk, an independent model tester saw a view's epoch unfinished after 125 s and 9 GB of writes, and nodes marked as down.

| Case | Before | With the overflow | Highest `VmHWM` |
|---|---|---|---|
| The first seed, with 300,000 accounts and 200 iterations | Stops | 14 s | 237 MiB |
| Follows that move 960,000 topic counts | Stops | 2.8 s | 238 MiB |
| A load of 2.2 million pairs on three nodes, twice what fits | Stops until a node is added | Completes | 238 MiB |
| A view that matches 400,000 accounts at once | Input is refused from 140,000 accounts | Completes | 238 MiB |

**Wrong guess:** that the kernel, which maps 16 cached pages per fault, would outrun the polling thread.

## Restores and expiry

| Change | Before | After |
|---|---|---|
| The lists of trending share their long topics in a restore | 50 MB for a worker that takes 6.8 MB with short topics | Within a tenth of that |
| The graph applies its change logs in steps of a sixteenth of its edges | 2.9 MB beyond the restored graph of a million edges | 1.7 MB |
| Three operators with undo logs run every 64 epochs without input | 2.2 MB of checkpoint remain, of which the next event frees 1.7 | Within a tenth of what remains then |

Running them in every epoch would add rounds to each idle epoch.

## The seeded test

`full_nodes` loads one of six shapes, sets the limit so that the restored state takes 50% to 79% of it, and applies seeds, renames, messages, unfollows, a deletion, a view, queries, a crash and a restart in a random order.
The view took nodes to 185% with the overflow, and the deletion of a hub to 116%. Restores peaked at most 5% above the running size. It found two bugs:

- The resident memory [passed the limit](bugs/resident-memory-exceeds-limit.md) by up to 9%.
- The fixed 16 MiB for the moves of collected changes helped to take a node of 135 MB from 77% to 100%. That share now follows the limit.

Of seeds 0 to 11, seed 8 failed, in its one run. After its topics had expired, a node with a limit of 104 MB kept 83 MB for 1,500 epochs, and refused input; restored, it had 72 MB.
[Later measurements](bugs/refusal-outlasts-its-cause.md) found large live blocks, and sparse pages of the overflow, which no longer count.

## Attempts at what remains

Neither was built or measured.

**A view without space on the disk.** Its epoch is sealed, and its result is a function of the log, so no node may drop it, and the deletion lies in a later epoch. Refusing input in advance is the reserve that this design deleted:
a match took about 370 bytes, twice its account, so every node with a view would stop at a third of its memory. Smaller tables would move the limit, and not remove it. A fix needs a command that ends a view retroactively from an incomplete epoch, on all copies.

**Minutes for one epoch under a real limit.** The file's cache then has about a tenth of the memory, and holds the newest blocks, which are the busiest, while cold state keeps its anonymous pages. Each eviction of a dirty page is a write.
The kernel could choose among all pages if the whole heap were in the file, but it would then write back every changed page below the limit too. Swap space gives that choice without this cost.

## What remains

- A restore still peaks at over 110% in one test: `contract nodes` decodes a large record whole (123%), and `graph.edit` saves the expiry of its history only in its next run.
- Other threads overflow only with [blocks of 16 KiB or more](bugs/checkpoint-after-overflow-kills-nodes.md). Requests [fail instead](request-memory.md).
- A view is [refused without space on the disk](bugs/view-without-space-stops-job.md), but stops the job if that space is lost later.
- A copy-on-write file system can need new blocks for a page that has some. On a full disk, that ends the node with `SIGBUS`.

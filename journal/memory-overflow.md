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
- The overflow counts as used memory, so input stays refused, and the rebalancer moves the worker if a larger node exists.
- The kernel reclaims the file's pages by itself under a real limit. For `memory_limit_bytes`, which it does not know, a thread unmaps them at 92%. So does [each thread that fills the file](bugs/resident-memory-exceeds-limit.md).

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

## What remains

- A restore still peaks at over 110% in one test: `contract nodes` decodes a large record whole (123%), and `graph.edit` saves the expiry of its history only in its next run.
- Other threads overflow only with [blocks of 16 KiB or more](bugs/checkpoint-after-overflow-kills-nodes.md). Requests [fail instead](request-memory.md).
- Without space on the disk, a view that the reserve refused now stops the job. `view_without_space_to_overflow_does_not_stop_the_job` is expected to fail.
- A copy-on-write file system can need new blocks for a page that has some. On a full disk, that ends the node with `SIGBUS`.

# Saving the checkpoints of many workers

## Problem

One node with 16 workers had a freshness p99 of [36 to 48 s](cost-of-0.4.0.md#one-node) after a load of 2 billion edges, and used 7 of its 32 cores.

With 600 million edges, I sampled the status and each thread's processor time. In the long stalls the workers used 0.1 cores together, and `blocked_on` read `waiting_for_input`,
"its checkpoints are not saved yet". A worker takes no input at two unsaved checkpoints, and one thread saved those of all 16.

**Wrong guess:** that this thread was limited by encoding. It used 0.3 to 0.9 cores during the stalls, and waited for its own syncs for the rest: a run is synced every 2 MiB, one file after another.
On the shared machine, one `dd bs=2M oflag=dsync` wrote 106 MB/s, and 16 at once 630 MB/s. The [earlier attempt](fifteen-machines.md) parallelized only the encoding, which may be why it showed no clear gain.

The roofline: the deltas have about 100 bytes per event here, or 150 MB/s, and the first eight checkpoints after the load add the whole state. The disk sets the limit, since 16 threads encode that in a fraction of the interval.

## Options

| Option | Verdict |
|---|---|
| **Each poll runs up to 2 MiB of every worker's save on a thread of its own** | Chosen. The store remains one state machine, which the simulator runs unchanged, and a hung disk still blocks the thread that the watchdog observes. |
| A thread that saves a whole delta while the store continues | Not built. Transfers and merges would not wait for a slice, but it needs cancellation and a second path for the simulator. |
| **Buffer up to 16 checkpoints while the node uses less than half of its memory** | Chosen. It needs no message, and the limit of two only existed to bound memory. |
| A worker skips a checkpoint while its store is busy | Not built. Workers that skip different epochs commit none, and twins' runs would differ. |
| The log's leader postpones the next checkpoint until all are saved | Not built, since it needs a new field in the view. It is the only option that also reduces the work, and that helps a node without spare memory. |

Two things followed from the short-lived threads. The working memory for sums moved from a thread-local variable to a shared list, so its pages are touched once.
The watchdog counts the store as running while one of those threads is, because a long sort would otherwise look like a hung disk.

## Measured

Old and new alternated on a fresh VM with 32 AMD EPYC cores and 128 GB, as one node with 16 workers at 1.5 million events/s, directly after the load. Nothing was refused.
I did not measure the two changes separately.

600 million edges for 60 s, not verified:

| Build | p50; p99, ms | The same in seconds 30 to 60 | Longest gap, ms | Samples of 15 that waited for saves | Peak resident GB |
|---|---|---|---|---|---|
| Old | 2,555; 14,811 | 1,556; 5,308 | 11,399 | 7 | 16.0 |
| New | 174; 2,113 | 159; 401 | 675 | 0 | 13.9 |
| Old | 354; 5,931 | 179; 1,081 | 5,029 | 3 | 15.1 |
| New | 185; 3,194 | 157; 296 | 1,000 | 0 | 13.9 |
| Old | 1,638; 6,029 | 1,212; 3,096 | 4,979 | 5 | 15.3 |
| New | 176; 1,310 | 158; 299 | 587 | 0 | 13.8 |

2 billion edges for 150 s, with seed 70621 and 77 GB of free disk. The old build is `c9703b49`. The new one is `a6603a3b`, and its runs equal the reference. "Wait" is the time that the cores waited for the host's.

| Build | Load, s | p50; p99 in seconds 0 to 60, s | In seconds 60 to 150, s | Commits then | Refused, million | Peak resident GB | Wait, s |
|---|---|---|---|---|---|---|---|
| Old | 320 | 23.2; 42.2 | 4.9; 17.3 | 15 | 24.5 | 58.7 | 93 |
| New | 214 | 7.1; 23.1 | 0.26; 0.68 | 31 | 0 | 53.4 | 60 |
| Old | 208 | 23.7; 43.5 | 6.4; 16.9 | 13 | 26.3 | 59.0 | 3 |
| New | 204 | 6.0; 24.0 | 0.23; 0.86 | 30 | 0 | 53.1 | 9 |
| Old | 218 | 26.3; 43.5 | 5.2; 24.8 | 16 | 26.4 | 58.6 | 3 |
| New | 218 | 13.2; 29.4 | 0.54; 1.71 | 31 | 5.2 | 53.0 | 16 |

The old build never caught up. No sample of the new one waited for saves. The disk carried up to 1 GB/s after the load, and later the store used 0.3 cores for 180 MB/s of deltas and 40 MB/s of merges.

## What remains

- **Input stalls from about second 9 until the first commit.** Epochs then complete on time but nearly empty, and the backlog takes another 30 s. The load's batches still fill 36 GB of disk and about 22 GB of memory,
  and the load's 56 GB and the checkpoint's 16 GB nearly fill the disk. A refusal for disk space is therefore the likely cause, but I did not record the error, and the benchmark counts only status 429 as refused.
  A larger disk would decide it. Discarding the load's batches would remove it.
- **The workers are 70% to 90% busy** afterwards, so 16 of them leave little slack, and half of the cores are idle. I did not try 24.
- **With 600 million edges, epochs took 1 to 3 s** for a few seconds before the first commit, while sealing was slow and no worker waited for saves. The log's syncs may queue behind the checkpoints'.
- The sparse load and the gaps on four-core machines were not measured again. A rank worker copies its due blocks at two bytes per mass on its own thread, which may cause those gaps.

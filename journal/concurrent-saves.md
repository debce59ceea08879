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

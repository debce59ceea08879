# Measuring freshness, and verifying without the log

## Problem

A benchmark figure counts only if the digests match. At full load the log of a five-minute run holds
2.45 billion events on 400 machines, and the checker is one machine, perhaps after the cluster is gone.

## Receipts

| Option | Size for 400 producers and 3,000 epochs |
|---|---|
| Copy the log | Over 30 GB (computed) |
| One receipt per batch | 6 million receipts, 18 MB or more (computed) |
| **Events per producer and epoch** | 148 kB for 40 producers with simulated counts, so about 1.5 MB |

The last works because of two properties that were designed for it. No edge has events from two
producers, so offsets do not matter. And a producer's accepted events are always a prefix of its stream.

The second took a decision about 429. Retrying the batch turns a 25-fold spike into a backlog that
lasts minutes, so "fresh again within 10 s" would measure the client. Dropping it leaves holes, which
need recording and turn later unfollows into no-ops. The sender instead gives up the batch's scheduled
times and keeps its events for the next ones.

A 429 is not proof that nothing was saved if an earlier attempt of that batch timed out. The client
tracks this, and then retries until it has a receipt.

The producer's cursor holds the next index. Without it, a second run on a cluster would replay follows
that are already present and report a much better figure.

## Freshness

A single subscriber shares a node with some producers, which the definition forbids. Each shard has two,
and a producer is timed against the one on another node. The completion gap uses the earlier of the two,
so that a subscriber's own failover does not appear as a stall of the cluster.

Sending 600,000 events/s for 4 s, pinned to one core, took 1.04 s of CPU as JSON and 1.09 s as binary
batches, or about 2.3 million events per CPU-second (single runs, loaded machine). Binary was expected to
be cheaper, but its path allocates each topic. It saves the nodes' parsing, not the sender's time.

## The reference

`units_per_seed` depends on the edge count of every earlier epoch, so the reference cannot just sort all
events once. It keeps sorted edges in 256 shards with a small ordered map of changes each, and merges
them only for a requested epoch.

Rank pulls over follower lists. Pushing would skip accounts without mass, about half of the edge visits
by estimate, but needs an atomic add per edge, which stalls on every cache miss. It was not built.

8 threads, release build, single runs on a shared 32-core machine with a load average near 60:

| Input | Wall | CPU | Peak memory |
|---|---|---|---|
| 40 million edges from a 1.6 GB text file, epoch 0 | 8.6 s | 26 s | 1.4 GB |
| 200 million generated edges and 45 million events, epoch 3,000 | 101 s | 285 s | 8.0 GB |

Ten times the second row is the full load: 80 GB, and 90 s of 32 cores plus the serial application of
the events. That size has not been run.

## File readers

Trying each separator until the selected columns parse handles decimal commas and names with spaces
without a dialect guess. A check with 149 rewritten sample files found two silent misreads in the first
version, both from skipping rows:

- `#N/A` and other spreadsheet errors at the start of a row were taken for comments.
- `n/a` below the header of a seeds file was taken for another title row.

Both are errors now, and any other skipped row causes a warning.

# Readers and epochs share a worker

## Problem

A worker answered each query on arrival, before it ran the dataflow, and a page of members, communities or trending
lists scanned the worker's whole state. With `gyre bench --bulk-readers 64`, epochs all but stopped: freshness p99 rose
from 0.24 s to 42 s, and the workers ran the dataflow for 0.1 s and queries for 29 s.

All runs: 20 million edges, 15,000 events/s, three nodes with one worker each, 25 s, the development profile, on one
32-core machine that other work was loading. The trending window was nearly empty.

## Design

- **A token bucket per class of query**, charged with the thread's CPU time. Wall-clock time would turn one preemption
  into a long pause for queries. The job's handler classifies a request, because only it knows that the same lookup is
  cheap for a new epoch and expensive for an old one.
- **Short requests instead of resumable handlers.** A worker answers a prefix and returns a cursor, and the reader asks
  again. Workers keep no state per reader, so either copy can answer any request.
- **Pages stay ordered by id**, so that a cursor survives the move from the workers to a rebuilt epoch. A cursor of local
  indexes would have needed no memory, but would expire after 30 s. The order is a list of 4-byte indexes in blocks.
  Labels, communities (by power of two of their size) and trending lists have a B-tree of the keys of all retained
  epochs; each candidate is checked against the requested epoch.
- **Exports take a lease.** With a bounded share, enough concurrent exports would all outlast their epochs. The cluster
  admits n of them only if n times each one's estimated duration fits in its epoch's remaining time.

## Attempts

| Version | Load average | Freshness p99 without readers, ms | With 64 readers | Queries per worker, s |
|---|---|---|---|---|
| Unscheduled scans | 100 | 245 | 41,943 | 28.9 (wall clock) |
| Unscheduled scans | 30 | 133 | 36,176 | 33.0 (wall clock) |
| Shares and indexes; bulk reads run whenever the worker waits | 85 to 100 | 224, 487 | 1,368, 1,212, 356 | 5.0 to 6.0 |
| Bulk reads also yield while an epoch exchanges batches; cheaper rows | 85 to 100 | 219, 253, 465 | 1,376, 582, 461 | 2.7 to 3.7 |
| A refused export asks for `latest` again | 30 to 50 | 127, 125, 136 | 132, 143, 148 | 5.3 to 5.8 |

The load fell before the last row, so the table does not separate the gain of that change from the quieter machine.
In that row, point query p99 was 2 to 10 ms without the readers and 7 to 10 ms with them. Each run served 15,000 to
21,000 pages and 16 to 18 exports, and no read failed.
The unscheduled figures are lower bounds, because those runs ended with incomplete events.

With 1,200 readers at a load average of 19, p99 was 125 ms and queries took 6.1 s per worker. Of 14 sampled pages, 8 got
429. The clients retried, 40 exports finished, and no read failed.

## Wrong guesses

- A worker that waits for a hop is not idle. The batch usually arrives before a slice ends, and every hop waits for the
  slowest worker.
- The indexes alone did not make a row cheap. A profile showed 17% of the worker's time in hash lookups of ids whose
  index the caller already had, and 9% in serializing replies byte by byte, outside the budget.
- The client resolved `latest` before an export. While it retried after 429, that epoch aged until it needed a rebuild.

## Remaining costs

- A rank at an old epoch undoes every later epoch, so it costs in proportion to its age.
- A page of the largest community skips the worker's other accounts, in slices.
- A provisional top list still reads each pending rank change once, but a filter spares most of them the hash lookup.
- The node that serves a request formats the reply without a budget.

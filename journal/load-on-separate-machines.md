# The cost of a load, and the serial work of communities

## Problem

On 15 machines, 2 billion edges peaked at 21 resident bytes per edge, but retained 33 bytes of batches per edge. Over half of the load went to the rounds
that resolve ids, with about 5 GB per node on a network of 100 MB/s. In the stream, worker 0 spent 20% of the time in the gathered contraction while all others waited.

Local figures are from one run each, on a shared machine at a load average of 30 to 300.

## Each change

| Change | Before | After | Method |
|---|---|---|---|
| The cores' support as sorted lists | 22.4 B spilled per edge | 16.7 | Two nodes of four workers, 120M edges |
| A purge after each growth by an eighth, in a load too | Peak 32.8 B per edge | 31.4 | The same run, so not separated |
| One bit for a repeated handle; decoding and sorting while the worker waits | | | Not measured; the overlap needs a real network |
| A first checkpoint of at least 2 instead of 16 MiB per table | Sparse peak 349 B per account | 275 | 20M accounts, on six and then three workers |
| A fixed limit for gathering | 53 ns per event on worker 0 | 10 | 30M edges, with the limit scaled by 1/65; the same rounds |
| Interpolation and prefetching in the communities' tables | 99 µs per sparse event | 91 | 6M accounts, simultaneous runs |
| A bounded table of an epoch's distinct topics | | | Not measured; a trace showed four dependent misses per mention in long epochs |

With these changes and one partition per worker, the 15 machines took 55 s for the upload and 170 s for epoch 0, at a peak of 23.5 bytes per edge and 13.9 GB of disk, and kept up with the stream.

The gathered share had grown with the graph, up to 1/1,024 of all degrees. Memory allowed that, but its processor time grows with the event rate.

## Not built

Counts for 28 workers, per edge and hop. The former exchange took 15.5 bytes.

| Option | Bytes | Objection |
|---|---|---|
| Sorted, distinct target ids in each packet | About 2 fewer | The sort runs on the few workers that read the log, and costs about the time that it saves |
| Sources looked up first, edges to their targets' workers, and from there to their sources' | About 11 | Three rounds, and a second protocol beside the stream's |
| Resolving while epoch 0 is open | The same, but during the upload | Workers get whole epochs, and a round would wait for the slowest producer |

The last row is the largest remaining gain.

## Wrong guesses

- The B-tree and the binary search were 35% of the sparse profile, so a flat index was expected to save a third. It saved 8%, all in the result store. The rest was not profiled again.
- Huge pages for the whole heap, with purges of whole huge pages only, saved 6% of the user time in a stream and cost 9% more memory. On separate machines their first touch stalls a round, so the
  policy stays. Arrays from 2 MiB have an aligned mapping instead.
- Prefetching the degrees in `list_groups` changed `trending.authors` from 185 to 180 ns per event, which is noise. It was dropped.

## Open

- A sparse load of 20M accounts peaks at 278 resident bytes per account, against a target of 250, and takes 214 after 1,000 epochs. The excess ends when the first checkpoint is committed, and continual
  purges do not lower it, so it is probably that checkpoint's buffers. Rank holds 77 of the 194 live bytes, nearly all zero masses.
- In those 1,000 epochs the stored checkpoints grew from 82 to 94 bytes per account. No run was long enough to show that they level off.
- Graph edits (230 ns per event), cores (240) and trending (630) have flat profiles, and are as slow as before.

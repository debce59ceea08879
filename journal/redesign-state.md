# What the redesign for cost still lacks

## Leads

- Trending takes 10 µs per event on the sparse load with 80% messages.
- A load on a single node retains its batches, 11 bytes per edge. Discarding them needs a restart of all workers when one retries, and another estimate in the disk admission.
- Rebuilds and deployments still have [two drivers and three places in the view](one-lifecycle.md#what-remains).
- A round among seven machines waits 10 ms for its last packet. Only fewer rounds between machines would reach a p99 of 0.5 s: a rank group of one machine needs half of today's replica.
- [The runs on separate machines](fifteen-machines.md#what-the-faults-showed) list what failures still cost, and the single thread that encodes a large node's checkpoints.
- `max_pipelined_peers` has no comparison on separate machines.

# What the redesign for cost still lacks

## Leads

- Trending takes 10 µs per event on the sparse load with 80% messages.
- A load on a single node retains its batches, 11 bytes per edge. Discarding them needs a restart of all workers when one retries, and another estimate in the disk admission.
- Rebuilds and deployments still have [two drivers and three places in the view](one-lifecycle.md#what-remains).
- The simulator's checker excuses a rollback when two faulty nodes take both copies of a worker. It should require a fault on each copy's node.
- Without an A/B on separate machines: `max_pipelined_peers`, and the polling threads in the product.

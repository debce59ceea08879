# What the redesign for cost still lacks

## Leads

- Trending takes 10 µs per event on the sparse load with 80% messages.
- A load on a single node retains its batches, 11 bytes per edge. Discarding them needs a restart of all workers when one retries, and another estimate in the disk admission.

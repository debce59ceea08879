# What the redesign for cost still lacks

## Open failures without a test

- In `--deploy --seed 33000068`, the copies never catch up with epochs of 20 ms.

## Leads

- Rank is 3% to 10% slower than in 0.3.0. With a mapping threshold of 5 MiB in `LargeArray`, one run was as fast.
- `MAX_BYTES_PER_INPUT_BYTE` still assumes the former communities, and by a count refuses a threefold burst at the full load.
- Trending takes 10 µs per event on the sparse load with 80% messages.

# What the redesign for cost still lacks

## Open failures without a test

- In `--deploy --seed 33000068`, the copies never catch up with epochs of 20 ms.

## Leads

- Trending takes 10 µs per event on the sparse load with 80% messages.

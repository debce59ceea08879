# What the redesign for cost still lacks

## Simulator tests that depend on the schedule

Each of these failed on an intermediate commit, and passes now without a fix:

- Seed 17, and seed 7 with limits: the [crash beside a corrupt checkpoint](bug-corrupt-twin-loses-its-checkpoint.md).
- `takeover_does_not_wait_for_a_slow_copy`: the copy lagged too little for the test's precondition.
- Zone seed 9 drew no zone fault, and the test of a log leader's slow disk once had a gap of 1.33 s.

## Open failures without a test

- In `--deploy --seed 33000068`, the copies never catch up with epochs of 20 ms.

## Leads

- Rank is 3% to 10% slower than in 0.3.0. With a mapping threshold of 5 MiB in `LargeArray`, one run was as fast.
- `MAX_BYTES_PER_INPUT_BYTE` still assumes the former communities, and by a count refuses a threefold burst at the full load.
- Trending takes 10 µs per event on the sparse load with 80% messages.
- Log copies and checkpoint transfers do not share one budget.

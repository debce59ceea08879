# One round-trip check for all records

**Problem.** A plain stream's `exchange`, `broadcast`, `gather` or link silently reset a field with `#[serde(skip)]`. Only the collections checked their records, because a `Message` had no comparison.

`Message` now requires `PartialEq`. The two functions that encode records, for channels and for links, decode each one again and compare it. A relay repeats that only if it combines records.
A record that differs from itself, as with a NaN, only has to decode. The collections' own check is deleted.

The check must not run on the built-in job's records.

| Way to exempt them | Outcome |
|---|---|
| A constant of `Message` | The blanket implementation for serde types cannot be overridden per type |
| Check a sample of each batch | A single record with a skipped value is missed |
| A flag around the built-in job's construction | A user's records of `AccountId`s would still be checked |
| **By type name, once per channel:** standard types, and the crates that declare their types lossless | Chosen. An unrecognized name costs time, not correctness. A test asserts that the built-in job has no checked channel. |

## Cost for the built-in job

One branch per batch remains. These are release builds of `gyre-social`'s `benchmark`, with `--edges 400000 --epochs 40 --events-per-epoch 10000`. Cachegrind counted the instructions of the whole process, in three runs each.

| Layout | Before, millions | After, millions |
|---|---|---|
| `--grid 1` | 8,130; 8,131; 8,136 | 8,118; 8,118; 8,122 |
| `--grid 2,2 --rank-groups 2,1` | 10,463; 10,466; 10,472 | 10,462; 10,479; 10,497 |

The means differ by -0.16% and +0.12%. Times could not resolve that on a machine whose load was twice its cores. With 2 million edges and two workers, alternating runs took 22.7, 17.7, 22.8 and 19.4 ms
of processor time per epoch before, and 20.5, 22.3, 25.5 and 20.7 ms after. The cost for a user's own types on a plain stream was not measured.

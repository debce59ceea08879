# Fuzzing

## Problem

The decoders had property tests that flip bytes. Behind a checksum those test only the checksum, and the write-ahead log and
segments had none at all.

## Choice

libFuzzer with coverage feedback, with checksums disabled under `cfg(fuzzing)`. Recomputing checksums in the harness would
need a second parser per format. One binary serves all decoders, because each instrumented link takes about a minute. CI
only lints it, since the instrumented build takes over four minutes.

## Results

| Run | Finding |
|---|---|
| 40 s per decoder | The write-ahead log panicked on an append to a group without an open record, after 7,135 inputs. The line after it could underflow. Both are errors now. |
| 300 s per decoder, 63 million inputs in all | None |

The fewest inputs went to `worker-batch` (1.8 million), which builds two workers for each. The social job's own record
and table encodings have no libFuzzer target.

A later run without coverage feedback changed one place in them at a time, behind the checksums. None of 2,887 changed batches ended the process; 64 panicked in a worker, which
reported an error. Of 1,062 changed checkpoint records, two ended the process with an allocation of 2 GB or more. A restore now [limits its arrays](bugs/malformed-record-allocates.md).

## View conditions, input files and the social job's checkpoints

Each ran on one core of a busy machine.

| Decoder | Inputs | Finding |
|---|---|---|
| `view-condition` | 1.1 million | None |
| `edge-list` | 137,000 | None |
| `parquet` | Over 460,000 | [A panic of the library](bugs/corrupt-parquet-page-panics.md) |
| `social-checkpoint` | About 9,000 | No abort, hang or large allocation |

Random bytes are no Parquet file and no checkpoint. So the former starts from 30 small files in the common encodings, and the input of the latter is a list of edits to the records of valid checkpoints.

Within seconds, an edited record caused an index out of bounds in the communities' slots, and another an overflow of a block number in the masses. A worker catches a panic in a restore and rejects the checkpoint, so that target now
tolerates them. A release build wraps the overflow, which is no worse than another wrong block number behind a valid checksum.

`social-checkpoint` runs only 20 to 40 inputs a second, because each needs a new worker, whose progress tracking is instrumented too. It needs hours, and has had minutes.

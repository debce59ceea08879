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

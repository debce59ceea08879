# A tiny window serialized a candidate's epochs

**Found by** the simulator. In `--deploy --seed 120020164`, a candidate started 685 epochs behind, computed 9 to 10 a second while 3 completed, and was 120 behind after the 90 s for liveness.

The seed no longer has that schedule. It passes at `790d0a07`, and also at `3e177327`, for which the failure was recorded, so that run must have used another tree. A script with the seed's settings and that backlog shows similar rates.

## Cause

The seed draws a `part_bytes` of 40, a `batch_window_bytes` of 256, four epochs in flight, and requested seals, which no deployment throttles. The table has the virtual seconds until the takeover, in one run each.

| `part_bytes` | `batch_window_bytes` | `base=6 communities=1x1 rank=3x4` | `base=6 communities=1x1` |
|---|---|---|---|
| 40 | 256 | 160 | 222 |
| Default | 256 | 36 | |
| 40 | 1,024 | 41 | 48 |
| 40 | 4,096 | 33 | |
| 40 | 1 MiB | 32 | 41 |

A batch counts as 64 bytes more than its payload, so the window could not hold two rounds of four epochs. Only the oldest epoch [has credit of its own](copy-never-catches-up.md), so the epochs hardly overlapped, and each cost the latency of its many rounds.

**Wrong guess:** that frequent checkpoints end the segments of a pass. A checkpoint waits for a segment's end. The segments are short because one batch exceeds that `part_bytes`.

## Fix

The window has at least 256 bytes per epoch in flight, which is 1,024 here. The default of 4 MiB is unaffected, so only a cluster with such a setting gains.

Credit of its own for every epoch was rejected: a batch of any size may use the last byte of credit, so sixteen large ones could exceed a full window. A minimum segment size would only take short segments out of the simulator's workload.

**Test.** `candidate_catches_up_through_a_tiny_window` exceeds the unchanged 90 s without the fix.

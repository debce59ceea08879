# New copies never caught up in two simulations

**Found by** the simulator: `--limits --seed 73400185` at `46feda75` never ended a drain, and in `--deploy --seed 33000068` at `d959f748` the copies never caught up.

**Cause.** Both seeds draw epochs of 20 ms, 12 iterations, a network delay of 1 ms and a `batch_window_bytes` of 256. A copy that trails has credit for only two batches, so
its rounds wait for round trips, and an epoch takes it about as long as the interval. **Wrong guess:** that the first was short of memory.

The drain of that scenario, with one setting changed at a time:

| `batch_window_bytes` | `max_epochs_in_flight` | Duration |
|---|---|---|
| 256 | 4 | Over 90 s; 21 s with another seed |
| 256 | 16 | 77 s |
| 4,096 | 4 | 1.2 s |
| 1 MiB | 4 | 1.8 s; 1.1 s |
| 1 MiB | 2 | 1.4 s |

The second seed was not replayed at its commit; it has the same settings.

**Fix.** The subscriber's oldest epoch has 4 KiB of credit, however small or full the window is, so a small epoch needs one round trip. Later epochs still exhaust a window of 256 bytes, which
the simulator draws again at 20 ms. The first seed stalls without the fix and is a test. At first only the scenarios had been changed. Longer epochs while a copy trails
were rejected, because one slow machine would then cost every reader freshness.

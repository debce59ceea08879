# A second measure of age

## Problem

The [median of three wall clocks](cluster-time.md) is no protection if there is one machine or one time server. A clock that jumps by a month then prunes all history, and
leaves `sealed_at`, which may not decrease, a month ahead. See [the bugs](bugs/clock-jumps.md).

## Options

Only the chosen ones were built.

| For pruning | Verdict |
|---|---|
| Let the cutoff advance at most twice as fast as the monotonic clock | After an outage of a month, nothing is pruned for two weeks, and the disks fill. A first `max_age` on an old cluster would be as slow. |
| Use the least offset seen during the last `max_age` | Right while the process runs, but a restart during the error forgets it |
| **Store a running time in each summary, and require the age on both** | Chosen. It survives restarts and leader changes, and needs no migration: an old record's running time is its `sealed_at`. |

The running time advances by at most 5 s per poll, and a new process continues from the last summary. So it can only be late. The price is that an outage does not count, and neither does idle time between
the last summary and a restart of all replicas. A cluster that runs for an hour a day keeps 24 times the history by the calendar, and the same number of epochs as one that runs all day.

An epoch whose `sealed_at` is in the future expires by the running time alone. That also resumes pruning in a cluster whose time 0.4.0 has frozen.

| For `sealed_at` | Verdict |
|---|---|
| Let it decrease after an unconfirmed value | Breaks a promise, and the search by time |
| Delay a step of the median | A leader whose machine was frozen would see its peers step, and one faulty clock would date epochs early |
| **Each replica delays a forward step of its own wall clock,** for the step's length and at most 15 minutes, unless the peers show the same time | Chosen |
| Also delay a step between two processes | It equals an outage. Every morning's start would date epochs in the previous evening. |

A suspended machine would look like a step, so the monotonic clock is now `CLOCK_BOOTTIME`. A virtual machine whose host was suspended still does: alone, it dates epochs early for up to 15 minutes.

# Forty-five minutes at full size

## Questions that one machine cannot answer

1. Do the 21 machines that `gyre init` asks for carry the full load for 45 minutes with `max_age=2m` and 24 GB disks, with one lost during a snapshot? Disks, packets and uneven machines decide that.
2. Do an old epoch's query, a deletion and an erasure work meanwhile?
3. Is the long tail at twice the rate gone once producers follow their leaders? It arose from single slow machines.

The machines are those of [the table](time-table-0.5.0.md), but their hosts were much quieter: the same code had half the freshness. All runs here took about 270 core-hours.

## Two runs

Both had 14 machines with workers, seven spares and four clients. An account was added and deleted in the first minutes, and a machine with workers was destroyed during the second snapshot.
**Neither met the target, because both refused input.**

| | First, `3e177327` | Second, `d8b1e167` |
|---|---|---|
| Snapshots with their checks, s | 314, 289 with the loss, 248, 186, 226 | 169, 215 with the loss, 192, 156, 135 |
| Freshness p50 / p99 in the 17 minutes before the loss | 0.38 / 1.16 s | 0.30 / 0.66 s |
| The same in the 3 minutes after it | 0.54 / 1.93 s | 0.65 / 2.23 s |
| The loss is repaired after | 152 s, but `redundancy` stayed `degraded` | 158 s |
| The lost machine's workers went to | Three spares | One |
| The first refusal | Minute 26, for 30 s | Minute 20: 47 attempts in one second, which were retried |
| Further refusals | From minute 39 | From minute 33, three minutes into the erasure |
| Events shed in all | 2.0% | 1.0% |
| Freshness p50 / p99 in all | 0.54 / 38 s | 0.38 / 8.5 s, and 0.34 / 1.83 s before the erasure |
| `gyre prune --erase` | Failed: no space for the full checkpoints | Erased all live members in 340 s, and rightly failed for the lost one |
| A pinned epoch, 400 before the latest | Not ready after 3.5 minutes, when I removed the pin | **507 after 14 minutes** |
| The last epoch equals the reference | Yes | Yes |

`gyre verify` also reports the epochs of the extra account, whose event counts differ by exactly its events.

### What the first run showed

| Find | Change |
|---|---|
| Shards ran on busy machines, and mostly waited | [They run on the spares](snapshot-placement.md) |
| The log held three snapshots, and the pruner waited while disks filled | [It holds two](bugs/obsolete-parts-fill-disks.md) |
| An erasure needed a second set of checkpoints | [One worker at a time](bugs/erasure-never-fits-at-full-size.md) |
| Moves between healthy disks read as `degraded` | [They do not](bugs/optional-move-reads-as-degraded.md) |

My pin also delayed the third snapshot by about two minutes.

### What stands in the way

The erasure's part has [a fix](bugs/erasure-refuses-input.md) that has run only on one machine, because no budget was left for a third run.

- **24 GB leave no room for a third snapshot.** A zone stores 28 MB/s of input and 14 to 15 GB per snapshot, and a machine's checkpoints grow from 6.6 to 8.6 GB in 25 minutes, because the graph gains 150,000 edges a second.
  With two snapshots in the log, the fullest disk had 1.1 and 2.7 GB left at the peaks after the loss.
- **An erasure forces a snapshot at once.** Its parts stay in the log for a window and `max_age`, beside two others. The disks then stayed short, so three more snapshots followed early, and each freed little.
  The deleted account had left the log before, so that snapshot was not needed for it. It is [no longer forced](bugs/erasure-refuses-input.md), which has not run at this size; snapshots outside the log would end the kind.
- **An old epoch takes longer than `max_age` to rebuild,** so it needs a pin, and a pin holds the log. In the second run the rebuild started over after 3.5 minutes, because a spare with 8.9 GB for it was too small.
  The retry replayed the window at under five epochs a second on the idle cluster, and failed halfway on a machine that had workers and 3.7 GB for it. It [ran the window before the graph](bugs/rebuild-runs-window-before-graph.md). The fix has not run at this size.
- The refusal at minute 20 has [two fixes](bugs/brief-refusal-at-a-snapshots-commit.md), which have not run at this size.
- No cluster runs this load indefinitely, because its graph grows by a quarter per hour. The mix 10/10/80 would not, and was not run.

## Overload

Fifteen machines alternated, with a new seed and load per run. All use the same client, with batches of up to 80,000 events. Cells are p50 / p99 in seconds.

| Build | Full rate | Twice | Three times | Million events/s accepted then | Equals the reference |
|---|---|---|---|---|---|
| `3e177327` with [producers that follow](bugs/producer-stays-on-slow-node.md) | 0.30 / 0.55 | 0.81 / 1.21 | 2.5 / 4.5 | 4.5 | Yes |
| 0.4.0 | 0.59 / 1.01 | 0.91 / 1.51 | 2.9 / 4.6 | 4.5 | Not checked |
| The first build again | 0.29 / 0.59 | 0.96 / 1.97 | 2.5 / 8.0 | 4.5 | Yes |
| 0.4.0 | 0.56 / 0.74 | 1.13 / 2.52 | 3.2 / 5.6 | 4.5 | Not checked |
| `d8b1e167`, with the [stricter limit](pending-time.md#a-mild-overload) | 0.40 / 0.62 | 0.89 / 1.32; 0.83 / 1.38 | 1.9 / 3.4 | 3.8 | Yes |
| The same run, with all leaders beside the primaries | 0.37 / 0.73 | 0.87 / 1.43; 1.29 / 2.33 | 2.1 / 3.3 | 3.2 | Yes |
| 0.4.0 | 0.61 / 1.22 | 1.11 / 2.01 | 3.4 / 5.5 | 4.5 | Not checked |

- **The former client** had 0.96 / 2.38 and 0.81 / 1.79 at twice the rate, in the first and third run. So following the leader and larger batches gained in one pair and not in the other. They were not separated.
- **Leaders on both copies stay.** A switch moved them once a minute within one run. Spread leaders were no worse at any rate, and accepted a fifth more at three times.
- **The single sync stays,** without a measured gain. An independent model tester's 196 power losses on ext4 found no loss.
- **The 3 s at three times the rate are missed.** The limit aims at 2.3 s, and the excess is probably the start of the overload. In the third run, a producer whose receipts took over a second fell 9 s behind; such a node's HTTP threads wait behind its workers.

## Cost on one machine

Three alternating, verified runs of 60 s. 0.4.0 took 10.60, 10.43 and 10.29 µs per event, and `eac83f50` 11.35, 11.00 and 11.25: **8% more at the median.** Resident bytes per edge were 56 and 62, disk bytes per event 119 and 259, and p99 197 and 188 ms.

Before the release, 0.4.0 took 9.61, 10.13 and 10.22 µs, and `c3e60582` 12.11, 11.12 and 10.99: **9.8% more at the median.** The slowest run's cores waited 8 s for their host, and the others' at most 2.
Later commits change only the controller's rules for full memory and full disks.

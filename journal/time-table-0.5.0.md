# Where the time goes at full size

## Questions that one machine cannot answer

1. A bare round among seven machines takes 5 ms although the fastest packet takes 0.7, and a round of the job takes 18. What delays the last packet: the host, halted or polling cores, real-time workers, or other traffic? Seven machines without the job [answer that](idle-polling.md).
2. When does each machine finish each round at the full load, and what does the critical path wait for? That needs the 15 machines and four clients.
3. Does a backlog drain on the manual's 200 one-core machines, and what is their freshness? Processes on one machine have neither their packets' cost nor their uneven speeds.
4. How long do a snapshot, a repair and a restart of all nodes take at the full load?
5. How do 0.4.0 and the new build compare on the same machines? Two clusters of 15 alternate in opposite orders. Beside them, 21 machines run with `max_age=2m`.

The machines are virtual, and their packets cross a single-threaded tunnel on their own cores. Other tenants took a median of 2% to 8% of their time, and up to 60% of single ones. None was replaced. The runs took about 370 core-hours.

To repeat a table, start the nodes with `--trace-pipe`, and pass the traces to `benchmarks/analyze_trace.py`. It follows the last batch of each hop backward from the announcement.

## The two tables

Both have 2 billion edges and 1.5 million events/s on 15 four-core machines, but not the same ones. **The first is no baseline:** its build, `4455cabe` with the trace, lacked link-time optimization, and its 3 s hold three epochs. The second has 33 epochs of `7f1396a1`.

| Milliseconds per epoch | Before the work | After it | Its slowest tenth | The limit, and how it is counted |
|---|---|---|---|---|
| Half the length of an epoch | 298 | 51 | | 50 |
| From the seal to the input | 46 | 51 | 36 | 10: two hops |
| From a socket write to the arrival | 471 | 340 | 407 | 170: 34 bare rounds of 18 kB per pair took a median of 158 to 180 on four sets of seven of the compared machines |
| The epoch's own operators and codecs | 311 | 33 | | 35 |
| Operators of other epochs | 105 | 72 | | 0 |
| The rest of the polls, with queries | 173 | 45 | 64 | 0 |
| Waking the worker | 42 | 33 | 29 | 0 |
| From a batch's creation to its write, and other writes | 52 | 32 | 30 | 0 |
| Committing and announcing the summary | 11 | 16 | 15 | 5 |
| **From the seal to the announcement** | **1,217** | **630** | **701** | **220** |
| **Freshness, p50 and p99** | **1,483; 2,081** over 9 s | **684; 991** over 90 s | | **270; 430** |
| A point query, p50 and p99 | 30; 239 | 20; 78 | | |

So the job takes 2.5 and 2.3 times the limit. The limit of p99 is the one that was counted for 0.4.0: the slowest of 60 bare trials here took 590 to 660 ms in all four sets at once, which may be one pause of the hosts, and would double it.

| After the work, ms from the seal | Half of the machines have sent it | Six of seven | The last | Mean work of a worker | Greatest |
|---|---|---|---|---|---|
| Round 0, the input | 33 | 46 | 61 | 0.7 | 1.9 |
| Round 2, the graph's edits | 92 | 95 | 104 | 2.4 | 5.8 |
| Round 6, among rank's largest | 177 | 180 | 186 | 1.5 | 3.9 |
| Round 20 | 422 | 425 | 431 | 0.5 | 1.2 |
| Round 31, rank's last | 584 | 587 | 590 | 0.3 | 0.7 |
| Round 33, the summary | 614 | 616 | 619 | 0.0 | 0.1 |

| Percent of a machine's cores, over 85 s | Workers | Network thread | HTTP | Log and checkpoints | Tunnel, kernel and the sampler | Stolen | Waiting for the disk | Idle |
|---|---|---|---|---|---|---|---|---|
| The median machine | 41 | 4.2 | 2.8 | 6.3 | 11 | 5 | 1.5 | 27 |
| The busiest | 46 | 4.2 | 3.5 | 6.8 | 11 | 9 | 1.3 | 17 |
| The median at twice the rate | 42 | 3.1 | 3.3 | 7.1 | 11 | 4 | 1.4 | 26 |

A machine sent 29 MB/s in 2,700 writes/s, and wrote 32 MB/s. **The last machines are slower ones:** two of 14 held a third of the path, and their workers were 55% busy with the same work that took others 35%.

The first table led to four changes. Epochs had grown to 600 ms, so [seals are spaced](seal-pacing.md) instead of held. One provisional subscriber [stopped all workers](rank-sums-in-slices.md) for 35 to 70 ms.
Polling [stopped each machine](idle-polling.md) for a tenth of the time. And [rank](rank-instructions.md) was half of the workers' time.

## Against 0.4.0

Each run has a new seed and its own load. It sends the full rate for 90 s, twice that for 40 s and three times for 30 s, with default settings. The window was up to 30% full in the first part. Cells are p50 / p99 in seconds.

| Machines, in the order of the runs | Build | Full rate | Twice | Three times | Million events/s accepted then | Equals the reference |
|---|---|---|---|---|---|---|
| A | `7f1396a1` | 0.68 / 0.99 | 1.5 / 10.7 | 2.8 / 14.3 | 3.4 | Yes |
| A | 0.4.0 | 0.77 / 1.19 | 2.3 / 5.8 | 6.8 / 15.1 | 4.2 | Yes |
| A | `fee04bed` | 0.66 / 1.12 | 1.5 / 3.5, with 1.1% refused | 3.1 / 9.8 | 3.2 | Yes |
| B | 0.4.0 | 0.71 / 1.02 | 2.2 / 4.3 | 5.6 / 8.8 | 4.4 | Not checked |
| B | `fee04bed` | 0.74 / 1.17 | 1.6 / 9.1 | 2.3 / 15.0, with 3% unfinished after 8 s | 3.4 | Yes |
| B | 0.4.0 | 0.70 / 1.03 | 1.5 / 2.2 | 5.6 / 12.1 | 4.4 | Not checked |

**At the full rate there is no gain beyond the noise, and at twice the rate p99 is worse.** The new builds do more: they seal every 100 ms, and write every checkpoint, where 0.4.0 lengthens its epochs and skips most checkpoints. The medians under overload are lower.
An earlier run on each cluster is left out, because a mistake in my script started only one client.

The long tails under overload are mostly producers that fall behind their schedule: at twice the rate, one of four clients had a p99 of 2.1 s while another had 11. A producer of `gyre bench` has one batch of at most 20,000 events in flight, so it needs receipts within 187 ms.
The slowest node's HTTP threads waited for a core all of the time, behind real-time workers, and a producer stays on its node when the leader moves.

**An earlier build did better,** on other machines: `aa14549e` with the new polling had 1.2 s, and a p99 of 1.4 to 2.6 s per period, over 117 s at twice the rate. It lacked [leaders on both copies and the single sync](commit-path.md), so only one copy's machines took input, and the log wrote less.
I switched those two off and on twice in one cluster. After its restart every variant refused 3% to 35% at twice the rate, and the first even 28% at the full rate, so the trial decides nothing. They remain suspects, and have no measured gain.

## What stands in the way

- **A round takes 13 ms even with 0.3 ms of work and 100 kB,** against 5 ms on idle machines. The tunnel runs for a fifth of the time and waits for a core for two fifths. Every [priority](idle-polling.md) that shortened that wait delayed the workers by more.
  Only less work per machine helps both.
- **Over half of the workers' time is a cost per epoch.** They are as busy at twice the rate, with fewer epochs, as at the full rate. With epochs of 200 ms rank sent 123 bytes per event, and with 600 ms 86.
  An epoch has 33 rounds of 27 batches per worker, and a quarter of the polls' time is outside operators. One batch per pair of nodes is not built; only their writes are shared.
- **Rank on two or three machines was not run.** A bare round among three took 1.2 ms against 3.1 among seven. But by a count, each would send and receive 33 MB/s for rank alone, and the best bare round with computation gained only a fifth.
- **The machines.** The same build and settings gave a median of 0.31 s and, a minute later, 0.69 s, with 500 million edges.

## 200 one-core machines

One run of 240 s of `5b7248a9` with the new polling, straight after a load of 68 and 241 s. The window was up to 80% full. Nothing was refused, and the last epoch equals the reference.

| Seconds | p50 / p99, s |
|---|---|
| 0 to 84 | 0.72 / 1.25 |
| The producers pause from 90 to 94 | Up to 6.6, and as usual from second 100 |
| 100 to 240, with a rank machine killed at 135 | 0.55 / 0.94 |

Release 0.4.0 stayed at 11 to 18 s in both cases, on other machines. On the critical path, 297 of 482 ms were between a write and its arrival, and 77 before the write. A pause on 15 machines ended as usual after 9 s.

## Snapshots, restarts and repairs

| Snapshot of 13.7 GB under the full load | Shuffle; write; check, s | All | Meanwhile |
|---|---|---|---|
| 15 machines, `aa14549e` | 115; 83; 42 | 242 | The disks filled, and no input came in the last third |
| 21 machines, `7f1396a1` | 181; 151; 59 | 392 | Over 20 log replicas and four workers moved. Nothing was refused in the sampled seconds. |
| 21 machines, `fee04bed` | 174; 173; 123 | 470 | Nothing was refused in 930 s. Freshness was 1.13 / 2.29 s, against 0.60 / 1.82 before. The last epoch equals the reference. |

**The 300 s are missed,** although 0.4.0 took 1,070. A shard computed for under half of the shuffle and the write. The rest is its pacing, which slows down beyond 7 incomplete epochs, and the snapshot itself causes that many. In the last run, seven machines ran all shards, and one slow machine took 80 s longer to check than any other.
The seven spares ran none.

One run of `5b7248a9` on 15 machines had these, and was not verified:

| Fault | Result |
|---|---|
| The first 35 s after the load | p99 of 1.2 to 2.6 s per second, and some 429s. The limit in time was changed since, and replicas now move before the load. |
| All nodes are killed and restarted | The first new epoch after about 31 s, and the usual freshness after 45 s. Input was refused for 15 s. |
| A machine is lost | The log was repaired after 67 s, but the workers' copies were not after 208 s, when the run ended. Repairs have [omitted expired tables](repair-transfers.md) since. |

## Cost on one machine

Three alternating, verified runs of 60 s each, on an idle machine. 0.4.0 took 10.2 µs per event (10.2 to 10.5), and `7f1396a1` 11.3 (11.0 to 12.1): **11% more, where 10% are allowed.**
Disk bytes per event were 120 and 259, resident bytes per edge 57 and 61, and p99 195 and 197 ms.

# Figures that were last measured for release 0.4.0

Their builds skipped checkpoints. [Performance](../docs/performance.md) has the current figures, and defines the terms.

## Cost on one machine

Six nodes with two workers each and two copies run 125 million edges at 562,500 events/s, on 32 virtual AMD EPYC cores without TLS, with a full window of 500 epochs.
Both versions have `rank.units_per_seed = 8388608`. Cells are the median and range of three alternating, verified runs, for both copies together.

| Version | Seconds; commits of checkpoints | CPU per event, µs | Resident bytes per edge | Disk bytes per event | Network bytes per event | Freshness p99, ms | Load, s |
|---|---|---|---|---|---|---|---|
| Release 0.3.0 | 40; 14 | 17.0 (14.9–17.3) | 121 (120–121) | 620 (611–641) | 338 (337–345) | 330 (241–360) | 33 (32–40) |
| `bca21887` | 135; 1 | 10.8 (10.6–11.6) | 64 (63–64) | 146 (145–146) | 243 (222–243) | 202 (201–217) | 24 (22–26) |
| Floor | | 1.8 | 18 | 62 | 62 | | |

Resident bytes are sampled at the end and divided by the loaded edges, which grow by 4% and 8%.

One node with 16 workers **misses both freshness targets**. Three alternating runs of the full load lasted 150 s from the end of the load, so the window was at most 40% full.

| Build | Freshness p50; p99 in the first minute | Afterwards | Refused events | Peak resident bytes per edge after the load |
|---|---|---|---|---|
| `c9703b49`, not verified | 23–26 s; 42–44 s | 4.9–6.4 s; 17–25 s | 11–12% | 29 |
| `a6603a3b`, verified | 6.0–13 s; 23–29 s | 0.23–0.54 s; 0.68–1.7 s | 2.3% in one run | 27 |

The load took 204 to 218 s, and once 320 s. Input then stalled until the first checkpoint was committed, probably because the 77 GB disk was nearly full. Afterwards the workers were 70% to 90% busy.
With 600 million edges at the same rate, p99 was 0.30 to 0.40 s after the first 30 s, in three unverified runs.

The sparse load with 200 million accounts ran once, on a shared machine and before [concurrent saves](concurrent-saves.md): 1.1 s at p50 and 21 s at p99 over 90 s, with 175 bytes per account in the load and 207 afterwards.
[The journal](cost-of-0.4.0.md) has the commands and every run.

## A quarter of the large load

39 machines ran 5 billion edges and 1.25 million events/s for nine minutes, with `base=40 rank=1x20` and two copies. Freshness p99 was 1.5 s over 80 s before the first fault, and 5.0 s until the sixth.
That one cut off a second replica of a log partition that was still being repaired, which stopped epochs for 20 s and refused 1.5% of the events. The last epoch equals the reference, which took 28 GB and 190 core-minutes.

![Freshness with one fault a minute, and memory per edge, at 2 and 5 billion edges](../docs/images/scale.svg)

The load is at these machines' limits: memory peaked at 13.5 GB and disks at 21 GB. Rank's five machines per copy were the busiest, and gaps of up to 4.8 s coincided with their checkpoints.

## Against earlier versions

On 8 cores, with 27 million edges and 4,500 events per epoch, `f6345c3d` carried 598,000 events/s (550,000–603,000), and the tag `baseline` 301,000 (298,000–318,000).
Those are [three alternating, verified runs](baseline.md#against-release-040) each.

## Long operation

Four nodes with one worker each and two copies run on one shared machine, at a raised priority. Their data is in `/dev/shm`, because other jobs' writes stalled the disk. `max_age` is two minutes.
Each column is one run that equals the reference. Its build ignored short rises of memory; the release does not, and a build that also kept more free pages refused 2.4% of the events in 12 minutes.
[The journal](sorted-snapshots.md#the-hour-under-faults) has every run.

```sh
benchmarks/long_operation.py --edges 16000000 --rate 48000 --minutes 60 --memory-limit-mb 600
benchmarks/long_operation.py --edges 16000000 --rate 48000 --minutes 15 --memory-limit-mb 600 --mix 45/5/50 --no-faults
```

| | An hour with 59 faults | 15 minutes without |
|---|---|---|
| Million edges | 16 to 33 | 16 to 33 |
| Peak of the fullest node in the last minute | 70% of its limit | 70% |
| Refused events | 0 | 0 |
| Freshness p99; that of the worst minute | 451 ms; 1,130 ms, beside a large job | 182 ms; 270 ms |
| Resident bytes per edge, first and last minute | 79, 46 | 76, 47 |
| Disk bytes per edge, from minute 3 | 123 to 214 | 92 to 121 |
| Extra memory during a snapshot, with any overlapping checkpoint | 1.4% to 6.8% in the three without a fault | 2.3% to 9.1% |
| p99 without a snapshot; during one | 292 ms; 387 ms | 185 ms; 156 ms |

The longest gap without faults was 191 ms. One `add_seed` on 32 million edges caused a gap of 235 to 304 ms, in five trials.
Summaries take 67 to 108 GB a year on each metadata replica unless they are pruned. They are not archived.

## Change feed

Three nodes of two workers with 20 million edges under the standard load, on 32 cores with the data in memory.
`benchmarks/time_change_feed.py` times alerts and catching up, and [the journal](change-feed.md) has every run.

| Quantity | Measured |
|---|---|
| Catching up from 6,000 epochs behind, with `changes=true` and with `accounts=` at once | 13 s for the rebuild, then 20 times real time |
| Freshness p99 before and during that | 131 and 137 ms |
| From sending a ring of 500 bots to the alert of `bot-ring`, 3 runs of 30 of an earlier build on a busy machine | p50 121 to 130 ms, at most 577 ms |
| The workers' busy time with `bot-ring` in those runs | 40% above the built-in job's |

With release 0.2.0 at the full load on 400 machines, three subscribers kept up, with a delay of 126 ms at p50 and 410 ms at p99. Freshness p99 over those
30 s was 485 ms.

## Other measurements

Each is one run of commit `015e066`.

**Queries and history.** In `benchmarks/time_history.py`, eight nodes of one worker, the standard load on 40 million edges and one client share
8 cores. The client repeats each request for 6 s, or sends it once. [The journal](baseline.md#queries-and-history) also has 1 million edges.

| Request | Median time | Freshness: the median second's p50 / the worst second's p99 |
|---|---|---|
| None | | 118 / 216 ms |
| 10,000 accounts | 20 ms | 95 / 174 ms |
| A page of 1,000 followers, members or communities | 2 ms | 89 / 154 ms |
| One account's events in the whole log | 1.5 s | 100 / 160 ms |
| Export of results | 0.8 s | 103 / 165 ms |
| Export of edges | 6.7 s | 101 / 213 ms |
| Rebuild of an old epoch | 15 s | 125 / 261 ms |

**Single requests.** `benchmarks/time_endpoints.py --edges 10M`, on 8 cores of a busy machine and without other input, gave medians of 0.5 ms for an account,
1.8 ms for the latest summary, and 3 and 72 ms for batches of 1,000 and 200,000 events. [The journal](http-api.md#time-per-request) has every route.

**Collections.** `benchmarks/compare_collections.py` runs shortest paths and strong components on both engines, without a log or checkpoints, and compares
their digests. In [ten cases](peer-comparison.md#collections) of 20,000 to 20 million edges on a busy machine, an epoch was 4.1 to 19 times as fast as on
differential dataflow, and 1.4 to 12 times with 16 epochs in flight. The load was 1.0 to 3.4 times as fast, with 0.8 to 1.3 times the memory.

Archiving, TLS, the other scenarios and a run of one hour were last measured on [release 0.1.0](performance-0.1.0.md).

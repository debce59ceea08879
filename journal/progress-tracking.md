# Progress tracking: sealed rounds that carry a frontier

## The problem

An epoch needs about 33 dependent exchanges, on 400 one-core machines where a socket write costs about
150 µs of CPU and a byte about 11 ns. A failed worker must be replaced without rolling back the others,
so whatever tracks progress must also be replayable.

These figures were measured before any of this code existed, with a program that did 30 exchanges per
epoch and no computation, a new epoch every 100 ms, over plain TCP. Each is one 12-second run, so
differences under 20% are noise.

| Hosts | Routing | Rounds | p50 / p99 per epoch | Median host CPU |
|---|---|---|---|---|
| 400 | direct, 1 epoch/s | sealed | 12.6 s / 13.6 s, falling behind | 39% |
| 400 | 20×20 | sealed | 1.53 s / 2.69 s | 38% |
| 392 | 8×7×7 | sealed | 1.16 s / 1.75 s | 29% |
| 400 | 5×5×4×4 | sealed | 1.07 s / 1.45 s | 27% |
| 399 | 19×21 without the slowest host | sealed | 0.94 s / 1.25 s | 56% |
| 392 | 8×7×7 without the slowest host | sealed | 0.55 s / 0.70 s | 47% |
| 392 | 8×7×7 without the slowest host | eager, 2 ms flush | 1.14 s / 1.46 s | 83% |
| 100 | 10×10 | sealed | 0.38 s / 0.46 s | 48% |
| 100 | 10×10 | eager, 2 ms flush | 1.05 s / 1.24 s | 86% |

They ruled out direct all-to-all exchange and eager propagation, and showed that one slow host doubles
everyone's latency. The `timely` crate was ruled out because it has two threads per peer, broadcasts
progress, and aborted all of 16 processes within 0.2 s when one was killed.

## Options

**Summed pointstamp changes (the starting design).** Each batch carries the sender's changes to
pointstamp counts, and relays add them. This is Naiad's protocol on a butterfly. Not built, after
noticing that a sealed round makes the counts unnecessary: every record sent in a round is delivered by
its end, so at a round boundary nothing is in transit, and the global set of pointstamps is simply the
union of what each worker holds.

**Union of frontiers (chosen).** Each batch carries the minimal pointstamps that its sender has heard of
in this round. A union is idempotent, has no negative entries, and carries no state from one round to
the next, so a restored worker needs no progress state at all and there is no generation number to
model. Dropping dominated pointstamps keeps the header to a few pointstamps of 2 to 3 bytes.

**A circulant graph instead of a grid.** Offsets in a mixed radix route on any worker count, primes
included, and a union of frontiers tolerates the duplicate paths. Rejected on paper: an all-reduce of
sums does not tolerate them, and the alternative of gather plus broadcast puts one more round on rank's
critical path. A cluster picks a worker count that factors, and the remaining machines are spares.

## Against a naive broadcast

`experiments/progress` runs the social job on real workers in lockstep, on 5 million edges with 375 events per worker
and epoch. Beside our protocol it runs the naive one: after each round, every worker sends the changes of its
pointstamps to every other, and each keeps counts, which are checked against our frontier. Per worker and epoch of 34 rounds:

| Workers | Batches, which travel anyway | Their data | Our headers | Broadcast packets | Broadcast bytes |
|---|---|---|---|---|---|
| 8 | 238 | 35 kB | 2.4 kB | 238 | 4.3 kB |
| 30 | 306 | 52 kB | 3.1 kB | 986 | 17 kB |
| 132 | 714 | 58 kB | 7.6 kB | 4,454 | 82 kB |
| 400 | 680 | 65 kB | 7.0 kB | 13,566 | 239 kB |
| 1,000 | 918 | 67 kB | 9.4 kB | 33,966 | 569 kB |

This flatters the broadcast. It sends only minimal pointstamps, once per round, in about 18 bytes without framing, where
`timely` was measured at 304 bytes per pair and iteration. At 150 µs a packet and ten epochs a second, it would still need 6.7
cores per worker at 132 workers and 20 at 400.

I expected our headers to be negligible, and they are not: about 10 bytes per batch is 7% to 14% of the data at this load, now
that records are bit-packed. The share falls with more events per worker.

## Three refinements, each worth rounds

1. **Local and remote paths are summarized separately.** With one could-result-in relation, an operator
   behind another on the same worker waits a round for the global frontier, although only its own
   worker can send to it. With two, a chain of local operators runs in one round.
2. **No termination round.** When no pointstamp of the frontier has an exchange downstream, all workers
   know that no batch can follow, and each finishes alone. It saves one round per epoch, and an epoch
   without work costs one round (`an_iteration_costs_one_round_and_so_does_an_idle_epoch`).
3. **Earlier epochs delay a task but never select it.** An epoch selects its next task from its own
   pointstamps, then waits until no earlier epoch could result in it. Skipping to another ready task
   would use the idle time, but would make the order of records depend on timing.

## Considered and left out

- **Separate round numbers per loop.** With shared rounds, an operator that waits for an earlier epoch
  stalls that epoch's other loops too. That happens only if a loop ends much earlier than it did in the
  previous epoch. Separate numbering would double the batches, and packets are the scarce resource, so
  the jobs keep their loops' depth steady instead.
- **Notifications that run on every worker.** Adopting the global frontier as each worker's own
  pending set looked like a free way to get collective operators. It is wrong: an operator that already
  ran on one worker through a local path would run there a second time at the same timestamp.
  `all_reduce` expresses the same thing safely.

## How it is checked

`tests/schedules` generates dataflows with nested loops, eager operators, notifications and
all-reduces. Each probe operator hashes all of its input at earlier timestamps into its output. One run
takes the epochs one at a time; another overlaps them under a random schedule with duplicates and worker
failures. Batches, outputs and checkpoints must be byte-identical.

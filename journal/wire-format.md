# Bytes and CPU time of a round

## The problem

At the full load each of 128 workers sent about 3.3 MB/s of batches, and a byte between machines cost 11 ns of
CPU time on each side. Nobody knew which records those bytes were.

## By channel

The `benchmark` example of `gyre-social` with temporary counters, at `--edges 100000000 --grid 8,16
--events-per-epoch 150000 --epochs 100` and a window of 50 epochs. That is the full load's event rate per worker on
a twentieth of its graph. Bytes are per worker and epoch, over both hops, and do not depend on the machine.

| Channel | Before, kB | After the first new format of rank, kB |
|---|---|---|
| Rank | 178 | 78 |
| Trending: mentions, and count changes | 36 and 25 | The same |
| Communities | 29 | The same |
| Graph edits | 27 | The same |
| All | 295 | 195 |

With the final format of rank, count changes that omit the default group, and the shorter graph edits of the same day, the
total is 174 kB. Those three were not measured separately.

## Rank's messages

A worker sends about 850 messages per round, 50 to 100 to each neighbor. The target's index has up to 20 bits, and
most differences are 1 or -1. The four-byte form also repeated the bits of the worker, which the route implies.
Popular accounts appear first in a load and so have low indexes, which makes the gaps between sorted targets small.

A loop over synthetic messages with that skew, on one core of a busy machine, per message of an 8×16 grid's first hop:

| Format | Bytes | Encode, ns | Decode, ns |
|---|---|---|---|
| Four bytes, partly combined through a direct-mapped table | 4 before combining | Not timed alone | |
| Radix sort, exact sums, adaptive exponential Golomb codes | 2.49 | 22, 23 | 10, 12 |
| **The same with blocks of eight at fixed widths, and 8-byte sort words** | 2.65 | 20 | 8 |

With 40 messages per round the blocks halve the time (33 against 65 ns), and with 260,000 they take 33 against 57.
I expected 11 ns for the Golomb codes and 5 for the blocks. The sort was only a quarter of the first version; the
rest was that each code's position depends on the previous code's length. Compiling for AVX2 and BMI2 saved a tenth
of that version, so no run-time dispatch was added.

The format is not free: in the job, encoding and decoding took about 1 ms more per worker and epoch with the Golomb
codes, on a busy machine. The 100 kB that it saves cost 2.2 ms when both hops cross machines, and half that when the first
stays within one. Exact sums also make a batch independent of the order of sending, so rank sorts its fan-outs only
when they take several rounds.

## Not built

- **Relays that copy bytes.** The sender would have to write one run per final worker: 7 messages each on 128
  workers. That loses about 3 bits per message to longer gaps, adds a header per run, and gives up the sums at the relay,
  which remove most of a popular account's messages. By that estimate it costs as much in bytes as it saves in time.
- **Topic dictionaries.** Trending is now the second largest part, and a topic's text is half of a mention and nearly all of a
  count change. A dictionary per link would be state that a restored worker must reproduce exactly. The changes are
  already summed per topic, so few of them repeat a popular one.
- **Keeping the window where the counts are,** which would spare the expiries their trip. It stores every mention twice.

## Stalls

In the first run, on an overloaded machine, the longest single runs were the core stage (12 ms), `rank.propagate` (8 ms),
`trending.authors` (7 ms) and `graph.edit` (3 ms). Their means are at most 0.44 ms. The maxima of a repeat differed
severalfold and included 80 ms in a plain copy, so this machine could not attribute them. Traces on real machines did: most are
first touches of memory ([memory](memory.md)).

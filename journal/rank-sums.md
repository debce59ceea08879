# Rank sums: in the base group, or partial sums in the rank groups

All figures were **counted on one machine**, with a thread per worker and no network. It had 32 cores and a load average of 70 to 260. Records, bytes and
rounds are deterministic. CPU times are noisy, and latencies meant nothing: the median of one design was 49 to 264 ms.

## The problem

An account's rank is the sum of its 31 masses, which lie in 8 groups. The product sends every changed mass to the account's base worker. That was expected to
cost more than the loop itself, and it does here: 294 kB per epoch against 117 kB of shares, at a width of 2. A summary needs far less, because its digest and its total
are linear. Only the top list needs whole sums.

## The other design

`experiments/rank-sums/partial-sums.patch` applies to `775b187`. Each rank worker keeps the sum of its own iterations' masses per account.

1. It sends its digest, its total and its *candidates* to one base worker. With G groups, a candidate has at least 1/G of the worker's `top_k`-th highest partial sum.
   An account that is no group's candidate has a lower rank than `top_k` others, so the threshold needs no agreement and no fallback.
2. The base worker bounds each candidate's rank from both sides, and requests those that can still be in the top list.
3. Every group answers, undoing any later epoch that it has applied. The base worker adds the answers, and worker 0 gathers the summary as before.

The last summary equaled the reference on the standard stream below, and at two epochs each of `seed-churn`, `many-seeds`, `mass-deletion`, `celebrity` and `rival-hub`
on 2 million edges. The patch has no queries and no checkpoint of the partial sums, which favors it.

Two needs appeared only while building it. The digest needs the id of every account with a mass, and rank workers had only those of accounts with out-edges. And the
runtime rejects a region of several groups whose operators see only part of a loop's output, so the patch exempts rank from that check.

## Measurements

The whole job on 100 million edges and 7,500 events per epoch, for 400 epochs, with 16 base workers and 8 rank groups of 2. That is a twentieth of the full load, with the same 8 base workers
per rank worker. The *consumer* reads each changed rank with its previous value in the base group, as the change feed does. With partial sums it needs all changes sent there too.
CPU times are of three alternating runs.

| Per epoch | Base sums | Partial sums | Base sums, consumer | Partial sums, consumer |
|---|---|---|---|---|
| Mass changes on links | 210,526 | 0 | 210,526 | 210,281 |
| Candidates; requested; answered | 0 | 5,342; 816; 816 | 0 | 5,342; 816; 816 |
| kB of both | 294 | 82 | 294 | 375 |
| Batches sent per base worker; per rank worker | 118; 16.5 | 132; 23.5 | 118; 16.5 | 132; 31.5 |
| Base rounds | 17 | 18 | 17 | 18 |
| Links, then base rounds, after the last iteration | 1, 1 | 3, 1 | 1, 1 | 3, 1 |
| CPU ms per base worker | 3.29, 3.17, 2.89 | 2.94, 3.02, 2.43 | 3.53, 3.55, 2.63 | 3.92, 3.51, 3.34 |
| CPU ms per rank worker | 2.61, 2.66, 2.61 | 3.02, 3.01, 3.13 | 2.64, 2.67, 2.19 | 3.23, 3.03, 2.99 |
| Heap MB per base worker | 121 | 111 | 121 | 121 |
| Heap MB per rank worker | 309 | 361 | 309 | 361 |

The hops after the last iteration are read from the dataflow; the other rows are measured. On a 4×4×4 grid they make 4 hops against 6. The additional base round can overlap the two additional links.

During the load, base sums send 96 MB of mass changes. Partial sums send 416 MB of ids instead, because every group needs each id.

The candidates depend on `top_k` and the layout, and little on the graph's size. At the full load, I estimate 5.9 MB per epoch against 0.3 MB, and 260 MB more on each rank worker, for 21 bytes per account in every group.

## What queries would cost

These were counted, not built.

| Read | Base sums | Partial sums |
|---|---|---|
| One account's rank | 1 request | 1 for its handle and degrees, then 8 to the workers that set the epoch's latency |
| A page of ranks | 1 range | 8 ranges, merged |
| One epoch of the change feed | 163,905 rows, from the base workers' own history | 210,281 partial changes, and 1.3 million look-ups for the 8 parts of each row's value |

A subscriber's minimum change does not filter partial changes exactly, because they can add up or cancel. Keeping the sums in the base group as well, as the last column does, is the simple way to serve any of this.

## The choice

**The sums stay in the base group.** Partial sums save 72% of these bytes here, and about 95% at the full load. But that is under 1 MB/s per rank worker, and packets limit the latency, not bytes. They add two hops in
sequence, about 14 ms on real machines, and 12% to 42% more batches. They save no CPU time in total: 0.3 ms less on each base worker costs 0.4 ms on each rank worker, which is on the critical path. With a consumer, they
send more and take more CPU time and memory.

## Wrong guesses

- Summing a group's iterations before sending them saves nothing further: 210,281 records against 210,526. The product's reports already cover up to four iterations, and a group has no more.
- Candidates are not a few times `top_k`. A threshold of an eighth admits 33 times as many, at 15 bytes each against 1.4 for a mass change. On 500,000 edges and 4 groups they took three times the bytes of all mass changes.

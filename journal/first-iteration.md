# The rounds outside rank's iterations

## The problem

A standard epoch had 34 exchanges, each of 10 to 18 ms at the full size.

| Exchange | Carries | Needed because |
|---|---|---|
| 1 | Events, to the workers of both accounts | Only those know the handles. |
| 2 | Each handle, to the other account's worker | Lists hold handles, so only then is it known whether an event has an effect. |
| 3 | The edge count | `units_per_seed` is proportional to it, and changes with every 16 edges at the full size. |
| 4 to 33 | The messages of iterations 0 to 29 | Each iteration rounds complete sums. |
| 34 | Each worker's total, digest and top list | The digest needs ids, and the top list whole sums. |

## What was built: exchanges 3 and 4 are one

The only senders of iteration 0 are the seeds. Exchange 3 now also carries their edges to the targets' workers, which compute their own messages once they have the edge count.
`Context::skip_exchange` then lets iteration 1 run in the same round. The seeds' workers still run iteration 0 for their masses, and drop its messages.

[An earlier entry](worker-time.md#not-built) expected this to need every seed's edges on every worker. They are sent in each epoch instead, so there is no new state and no change to checkpoints.
An epoch keeps the 34 exchanges if it changes a seed, has a shadow, or lacks the edges of any seed. A worker sends them only if its graph has changed, and only up to 32,768. At the full size all seeds together have about 8,400, by a sample of one edge in 97.
Separate rank groups do not use it.

| 28 workers on a 7×4 grid, 4M edges, 20,000 events per epoch | Rounds | kB per worker and epoch |
|---|---|---|
| Before | 34 | 87.8 |
| After | 33 | 89.7 |

In [virtual time](rank-sums-in-slices.md#measuring-latency-on-a-busy-machine) the medians were 99.7 and 101.5 ms beside 101.2 and 101.7. The expected gain is one hop of 2.5 ms, but all operators of the new build ran 10% slower in that pair, so it does not show the gain.
Encoding the seeds' edges takes 0.1 ms on each of three workers.

## What was not built

These were counted or reasoned about, and not measured.

- **Iteration 1 in the same way.** Its senders are the accounts that the seeds follow. Their messages took 16 times the bytes of iteration 0 in a trace at the full size, and each receiver would need each sender's previous mass as well.
- **Guessing the edge count** as follows minus unfollows. Sixteen ineffective events always change the units, and a wrong guess would repeat every iteration.
- **Exchange 2 without exchange 1.** The reader of the log would need the handles of all accounts.
- **Exchanges 33 and 34 as one.** The total and the digest are linear, so a sender could compute them from the sum of its targets' hashed ids. That is 8 bytes per account, which stored checkpoints lack,
  and the top list would need a bound on the last iteration with a fallback.
- **Exchanges 1 and 2 before the seal.** Batches would then depend on when the log delivers events, and no longer only on the log.

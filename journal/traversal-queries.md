# Rank from any seeds, and paths

## Problem

Finding an account's closest accounts took a client 500 requests. The queries must be exact at any readable epoch, and must not delay an epoch.

## Where they run

| Option | Verdict |
|---|---|
| In the dataflow | Each query would be input: it would cost rounds on every worker, and could not read an earlier epoch |
| On the workers, which exchange masses | They would keep state per query, which a failover loses |
| **On the serving node, which asks for degrees and lists** | Workers stay stateless, so either copy or a replica answers. Built. |

One request serves both queries: the degrees of some handles, and the list of each whose degree is at most a bound. It ends after about 0.4 ms of counted work, and inside a long list if necessary.
Ids are fetched only for the reply.

- **Rank** reads a list only if the damped mass reaches the degree, and only once. An iteration without a new account needs no request.
- **The degree under `both`** needs an intersection of two lists. It lies between their greater length and their sum, and those bounds exclude nearly all accounts from the reply. The rest are
  intersected on their worker, which skips through the longer list.
- **A path** is searched from both ends, always on the side with fewer edges. An end with 5 million followers is reached and not read.
- **A class of its own.** A page waits up to 24 ms for a pause between epochs, and a query has 10 to 20 consecutive steps. Its steps wait up to 4 ms, with the same share of a tenth.

## Times

`benchmarks/time_queries.py` with random accounts, on 3 nodes of 4 workers with 125 million edges and 94,000 events/s. The 32 cores had a load average of 60 to 70, and freshness p50 was 0.7 s.

| p50 / p99, ms | Python client, 300 queries | `gyre query`, 60 queries |
|---|---|---|
| Rank | 85 / 158 | 170 / 295 |
| Path | 156 / 293 | 318 / 431 |

With 20 million edges on 3 nodes of 2 workers and 15,000 events/s, at a load average of about 100: rank 71 / 122 ms and path 86 / 170 ms through Python, and 163 / 246 and 217 / 281 ms through `gyre query`.
A rank query from an account with 5 million followers took 29 ms, and a path to it 72 ms. Neither the standard graph nor the effect on freshness has been measured.

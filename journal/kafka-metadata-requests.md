# Metadata requests of a slow topic

## Problem

A bridge sent 437 Metadata requests a second to 12 brokers, for 97 records a second. Every save [asks all brokers](bugs/kafka-key-order.md), and a
save could follow another after 20 ms, however few records it had.

## Options

| Option | Verdict |
|---|---|
| Ask one broker, or each in turn | Not built: a stale broker would again hide that keys have moved. |
| A longer interval for all topics | Not built: it delays the busy topics, which need few requests per record. |
| Wait 10 ms per broker, at most 200 ms, unless 10 records per broker are waiting | Chosen. The proof is unchanged. |

## Result

`benchmarks/time_kafka.py --partitions 12 --seconds 8`, three alternating runs each, at a load average of 40 to 82 on 32 cores. Before is release 0.3.0,
and after is a development build. Latencies last until a record is saved.

| Records/s | Brokers | Requests/s before | After | p50 before | After | p99 before | After |
|---|---|---|---|---|---|---|---|
| 97 | 12 | 564 to 565 | 100 | 21 to 22 ms | 56 to 70 ms | 43 to 47 ms | 133 to 138 ms |
| 97 | 3 | 143 | 74 | 16 to 18 ms | 24 to 35 ms | 29 to 37 ms | 48 to 54 ms |
| 15,000 | 12 | 566 to 569 | 565 to 568 | 19 to 21 ms | 17 to 20 ms | 33 to 35 ms | 29 to 38 ms |

So a slow topic pays with latency, and a busy one is unchanged. The benchmark's brokers now have topic ids, and it passes `--ignore-keys`, because all
its partitions repeat the same keys.

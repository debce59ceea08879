# Python client

**Problem.** A producer that is exactly once without the caller thinking about sequences, and readers that keep 64-bit
ids and arbitrary topics exact. Timings are [below](#speed). The alternatives below were reasoned about,
not built.

- **One batch in flight, no linger timer.** The log wants a producer's batches in sequence, and the wait for a receipt
  is a natural batching interval: a single event leaves at once, and a fast source fills 1 MiB batches. A producer
  without a thread would hold the last events of a slow stream until the next call. A million follows took 4.4 to
  6.9 s on a loaded machine, of which 1.9 to 2.8 s was client CPU, including the generation of the events.
- **A failed producer stays failed.** After `retry_timeout` the batch's outcome is unknown. Reusing or skipping its
  sequence could lose or reorder events, so the caller creates a new producer and reads the saved cursor.
- **Events validate in their constructors.** Otherwise one bad topic would fail a batch of thousands, on another
  thread, long after the call that caused it.
- **msgspec** gives typed results, the conversion of decimal strings to `int`, and the event encoder from one set of
  class definitions.
- **Our own line splitter.** httpx's `iter_lines` follows `str.splitlines`, which also splits at U+2028 and U+0085.
  Both are valid in a topic and unescaped in JSON, so one message could break every subscription and export. A test
  has such a topic.
- **Exports fill `array("Q")`** and become frames without type inference, which keeps ids above 2^53 exact and costs
  8 bytes per value.
- **Queries belong to a `Snapshot`.** Paging or a batch look-up against `latest` would mix epochs.

## Speed

`python clients/python/benchmarks/time_client.py EDGE_COUNT` against a new `gyre up` with three nodes. The figures are
the range of three runs with Python 3.11, on a 32-core AMD EPYC machine that other work kept at a load average near 75.

| Operation | 1,000 edges, 100 accounts | 1,000,000 edges, 100,000 accounts |
|---|---|---|
| `send_all` and `flush`, with creating the events | 8–60 ms | 4.4–6.9 s |
| `wait_for_epoch` after that | 72–227 ms | 0.4–4.0 s |
| `get_account` | 2–9 ms | 7–9 ms |
| `get_accounts` for all accounts | 2–9 ms | 0.39–0.83 s |
| `iter_members` for all accounts | 3–10 ms | 0.18–0.42 s |
| `export_accounts` | 10–32 ms | 0.23–0.35 s |
| `export_edges` | 6–13 ms | 0.8–1.8 s |
| `iter_events` | 10–17 ms | 1.6–3.3 s |

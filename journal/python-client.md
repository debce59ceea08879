# Python client

**Problem.** A producer that is exactly once without the caller thinking about sequences, and readers that keep 64-bit
ids and arbitrary topics exact. Timings are in `docs/python-client.md`. The alternatives below were reasoned about,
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

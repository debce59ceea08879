# An exchange reset a field with `#[serde(skip)]`

**Found by** an independent model tester of [the fix for checkpoints](window-state-not-restorable.md). It has no script.

**Symptom.** A job computed with a skipped field. Its results had the default value, without an error.

**Cause.** Every exchanged record is encoded and decoded, and only checkpoints compared the outcome with the original.

**Fix.** Collections, `upsert` and `publish` share `exchange_by_key`, which decodes every record at its sender and stops the job if it differs. The check is the
exchange's combiner, so the graph, the messages and the checkpoints are unchanged. A type that consists only of standard types needs no check, and has none.

**Rejected.** A sample misses a field that is rarely set. The type cannot be judged instead of the values: a derived `Serialize` does not report a skipped field, and padding hides its size.

**Tests.** `exchange_rejects_a_single_record_that_would_lose_a_skipped_field`, `upsert_rejects_a_value_that_would_lose_a_skipped_field`. Both failed before.

**Cost.** One more encoding, decoding and comparison per hop for records with a type of the user; not measured. The built-in job has no such exchange.

**Open.** The records of a plain `Stream` need no `PartialEq`, and without one a lost field cannot be observed. Requiring it would break jobs that follow the manual, and refuse NaN.
`exchange_of_a_plain_stream_keeps_or_rejects_a_skipped_field` is expected to fail. A skipped field that the type's own comparison ignores is not seen either.

A second attempt considered a serializer that compares the sizes and addresses of the fields that it gets with the size of their struct. Measured layouts rule that out in both directions:

- `{u64, u32}` has 16 bytes and the same offsets with or without a skipped `u8`. An enum hides a skipped `u32` likewise. Reading the other bytes would also read padding, which is undefined.
- A skipped `OnceCell` is detected, but its job is correct, because it recomputes the cell.

Only the job knows whether a reset matters. A bound of `PartialEq` would ask it, but types such as the event of the tutorial of 0.2.0 have none.

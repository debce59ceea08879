# An exchange reset a field with `#[serde(skip)]`

**Found by** an independent model tester of [the fix for checkpoints](bug-window-state-not-restorable.md). It has no script.

**Symptom.** A job computed with a skipped field. Its results had the default value, without an error.

**Cause.** Every exchanged record is encoded and decoded, and only checkpoints compared the outcome with the original.

**Fix.** Collections, `upsert` and `publish` share `exchange_by_key`, which decodes every record at its sender and stops the job if it differs. The check is the
exchange's combiner, so the graph, the messages and the checkpoints are unchanged. A type that consists only of standard types needs no check, and has none.

**Rejected.** A sample misses a field that is rarely set. The type cannot be judged instead of the values: a derived `Serialize` does not report a skipped field, and padding hides its size.

**Tests.** `exchange_rejects_a_single_record_that_would_lose_a_skipped_field`, `upsert_rejects_a_value_that_would_lose_a_skipped_field`. Both failed before.

**Cost.** One more encoding, decoding and comparison per hop for records with a type of the user; not measured. The built-in job has no such exchange.

**Open.** The records of a plain `Stream` need no `PartialEq`, and without one a lost field cannot be observed. Requiring it would break jobs that follow the manual, and refuse NaN.
`exchange_of_a_plain_stream_keeps_or_rejects_a_skipped_field` is expected to fail. A skipped field that the type's own comparison ignores is not seen either.

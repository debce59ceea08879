# The Rust client rounded 128-bit integers in changes

**Found by** an independent model tester of the clients.

**Symptom.** `watch --changes` printed the distinct keys 2^64 + 1 and 2^64 + 2 as the same floating-point number.

**Cause.** `ChangedRow` held `serde_json::Value`, which parses such integers as `f64`.

**Fix.** It holds `Box<RawValue>`, like every other reply with a user's data. Serde's tagged enums cannot contain raw JSON, so `Change` reads its tag
first. The feature `arbitrary_precision` was rejected, because it would alter number parsing in every crate of a user's program.

**Test.** `changes_of_an_event_preserve_128_bit_integers`.

**Cost.** The field types change. The Rust client scans each change two more times; the time was not measured.

# A full rebuild queue could give 503

It was a known issue without a reproduction script.

**Symptom and cause.** A node answered 429 only if its own view showed the full queue. Otherwise the metadata leader refused with `Postponed`, which is 503.

**Fix.** The leader refuses with `ControlError::Overloaded`, a new variant on the wire.

**Test.** `full_rebuild_queue_on_the_leader_is_reported_as_overloaded`.

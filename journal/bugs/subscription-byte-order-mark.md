# The Rust client panicked on a subscription that starts with a byte order mark

**Found by** an [audit of the protocols](../audit-protocols.md). No node sends the mark, but the standard allows it, and a proxy may add it.

**Cause.** `eventsource-stream` 0.2.3 skips one byte of the mark's three.

**Fix.** The client removes the mark, also if it spans chunks, and starts the parser with an empty line.

**Test:** `byte_order_mark_is_skipped_wherever_the_chunks_end`, which replaces an expected failure.

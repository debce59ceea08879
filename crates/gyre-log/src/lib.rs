//! Replicated input log: Raft groups, sealing and producer deduplication.

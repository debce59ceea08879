//! Incremental communities, rank and trending topics.

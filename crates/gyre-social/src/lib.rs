//! Incremental communities, rank and trending topics.

pub mod communities;
pub mod graph;
pub mod rank;
pub mod remote;
pub mod state;

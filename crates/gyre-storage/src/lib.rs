//! File system abstraction with a real and a fault-injecting implementation.

/// A disk.
pub trait FileSystem: Send + Sync {}

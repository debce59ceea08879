//! File system abstraction with a real and a fault-injecting implementation.

//! Commands that use a cluster as a client or need no cluster.

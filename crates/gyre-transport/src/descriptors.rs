//! Divides the process's file descriptors, so that no number of inbound connections makes the
//! opening of a file fail.

/// The most descriptors that each kind of unauthenticated connection may occupy. The remaining
/// three eighths are for files and for the connections between nodes.
#[derive(Clone, Copy, Debug)]
pub struct DescriptorShares {
    /// For the HTTP server.
    pub client_connection_count: usize,
    /// For connections to the peer port that have not completed their handshake.
    pub peer_handshake_count: usize,
}

impl DescriptorShares {
    /// Derives the shares from the soft `RLIMIT_NOFILE`.
    pub fn from_process_limit() -> Self {
        let limit = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
        let limit = usize::try_from(limit).unwrap_or(usize::MAX);
        Self {
            client_connection_count: limit / 2,
            peer_handshake_count: limit / 8,
        }
    }
}

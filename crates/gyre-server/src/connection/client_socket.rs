//! Tells a handler whether its client still waits for the reply.

use std::os::fd::{AsRawFd, RawFd};

use tokio::net::TcpStream;

/// The socket of a request. `serve` attaches it as an extension, and it outlives the handler.
#[derive(Clone, Copy)]
pub(crate) struct ClientSocket(RawFd);

impl ClientSocket {
    pub(super) fn new(stream: &TcpStream) -> Self {
        Self(stream.as_raw_fd())
    }

    /// Returns whether the client has closed the connection.
    ///
    /// It asks the kernel, because after a pause the HTTP library reads the request first.
    pub fn is_closed(self) -> bool {
        let mut descriptor = libc::pollfd {
            fd: self.0,
            events: libc::POLLRDHUP,
            revents: 0,
        };
        // SAFETY: The pointer refers to one initialized `pollfd` for the whole call.
        unsafe { libc::poll(&raw mut descriptor, 1, 0) > 0 }
    }
}

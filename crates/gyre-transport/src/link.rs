//! The outgoing queue and the connection to one peer, shared by all threads of a node.

use std::io;

use super::frame::{FrameEncoder, RecordBuffer};
use super::stream::PeerStream;

/// The queued bytes above which a connection is closed.
const MAX_QUEUED_BYTES: usize = 256 << 20;

#[derive(Debug, Default)]
enum LinkPhase {
    #[default]
    Idle,
    Connecting,
    Established(PeerStream),
    /// A sending thread hit the error, and the network thread has yet to close the connection.
    Failed(io::Error),
}

/// What a sending thread needs the network thread to do.
#[derive(Clone, Copy, Debug)]
pub enum LinkRequest {
    Connect,
    Close,
}

/// The sending side of the connection to one peer.
#[derive(Debug, Default)]
pub struct PeerLink {
    phase: LinkPhase,
    encoder: FrameEncoder,
}

impl PeerLink {
    /// Takes `records`, which the next [`Self::send`] writes.
    pub fn enqueue(&mut self, records: &mut RecordBuffer) {
        self.encoder.append(records);
    }

    /// Writes as much of the queue as the socket accepts, or asks for a connection.
    pub fn send(&mut self) -> Option<LinkRequest> {
        let queued_bytes = self.encoder.pending_byte_count();
        let result = match self.phase {
            LinkPhase::Idle => {
                self.phase = LinkPhase::Connecting;
                return Some(LinkRequest::Connect);
            }
            LinkPhase::Failed(_) => {
                self.encoder = FrameEncoder::default();
                return None;
            }
            _ if queued_bytes > MAX_QUEUED_BYTES => Err(io::Error::other(format!(
                "{queued_bytes} queued bytes exceed the limit of {MAX_QUEUED_BYTES}"
            ))),
            _ => self.flush(),
        };
        self.phase = LinkPhase::Failed(result.err()?);
        Some(LinkRequest::Close)
    }

    /// Writes as much of the queue as the socket accepts.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.phase {
            LinkPhase::Established(stream) => stream.write_frames(&mut self.encoder),
            _ => Ok(()),
        }
    }

    /// Returns the connection's stream, once it is established and until it fails.
    pub fn stream_mut(&mut self) -> Option<&mut PeerStream> {
        match &mut self.phase {
            LinkPhase::Established(stream) => Some(stream),
            _ => None,
        }
    }

    /// Returns whether records wait for a connection.
    pub fn is_connecting(&self) -> bool {
        matches!(self.phase, LinkPhase::Connecting)
    }

    /// Returns the error that a sending thread hit.
    pub fn failure(&self) -> Option<&io::Error> {
        match &self.phase {
            LinkPhase::Failed(error) => Some(error),
            _ => None,
        }
    }

    /// Starts using `stream`, on which the handshake has finished. A failed link closes it.
    pub fn establish(&mut self, stream: PeerStream) {
        if self.failure().is_none() {
            self.phase = LinkPhase::Established(stream);
        }
    }
}

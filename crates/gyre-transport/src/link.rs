//! The outgoing queue and the connection to one peer, shared by all threads of a node.

use std::io;
use std::time::{Duration, Instant};

use super::frame::{FrameEncoder, Priority, RecordBuffer};
use super::stream::PeerStream;

/// The queued bytes above which the queue must shrink within every [`DRAIN_TIMEOUT`].
const MAX_QUEUED_BYTES: usize = 256 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Detects senders that outpace their connection. A burst of any size is allowed, because its
/// sender would repeat it on the next connection.
#[derive(Debug, Default)]
struct BacklogMonitor {
    /// The time and queued bytes of the last comparison, while the queue exceeds the limit.
    last_sample: Option<(Instant, usize)>,
}

impl BacklogMonitor {
    /// Fails if `queued_bytes` exceeds the limit and has not fallen for [`DRAIN_TIMEOUT`].
    fn check_backlog(
        &mut self,
        queued_bytes: usize,
        get_time: impl FnOnce() -> Instant,
    ) -> io::Result<()> {
        if queued_bytes <= MAX_QUEUED_BYTES {
            self.last_sample = None;
            return Ok(());
        }
        let now = get_time();
        let (sampled_at, sampled_bytes) = *self.last_sample.get_or_insert((now, queued_bytes));
        if now - sampled_at >= DRAIN_TIMEOUT {
            if queued_bytes >= sampled_bytes {
                return Err(io::Error::other(format!(
                    "{queued_bytes} queued bytes exceed the limit of {MAX_QUEUED_BYTES}, \
                     and have not decreased in {DRAIN_TIMEOUT:?}"
                )));
            }
            self.last_sample = Some((now, queued_bytes));
        }
        Ok(())
    }
}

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

/// For how long a connection has carried no packet in either direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum LinkUsage {
    #[default]
    Active,
    /// Since the current interval began.
    Unused,
    /// Since the previous interval began.
    Idle,
    /// This node has also agreed to close the connection.
    Released,
}

/// The sending side of the connection to one peer.
#[derive(Debug, Default)]
pub struct PeerLink {
    phase: LinkPhase,
    encoder: FrameEncoder,
    backlog: BacklogMonitor,
    usage: LinkUsage,
}

impl PeerLink {
    /// Takes `records`, which the next [`Self::send`] writes.
    pub fn enqueue(&mut self, records: &mut RecordBuffer) {
        self.encoder.append(records);
        self.record_usage();
    }

    /// Records that a packet was queued or received.
    pub fn record_usage(&mut self) {
        self.usage = LinkUsage::Active;
    }

    /// Starts the next interval, and returns whether the last one had no packet.
    pub fn end_idle_interval(&mut self) -> bool {
        let is_idle = self.usage != LinkUsage::Active && self.encoder.pending_byte_count() == 0;
        self.usage = if is_idle {
            LinkUsage::Idle
        } else {
            LinkUsage::Unused
        };
        is_idle
    }

    /// Queues the empty record that lets the peer close the connection.
    pub fn offer_release(&mut self) {
        let mut records = RecordBuffer::default();
        (records.push_record(Priority::Urgent, |_| {}))
            .expect("an empty record is within the limit");
        self.encoder.append(&mut records);
        self.usage = LinkUsage::Released;
    }

    /// Agrees to the peer's offer and returns `true`, unless the current interval has had a packet.
    pub fn accept_release(&mut self) -> bool {
        if self.usage != LinkUsage::Active {
            self.usage = LinkUsage::Released;
        }
        self.is_released()
    }

    /// Returns whether this node has agreed to close the connection, and has not used it since.
    pub fn is_released(&self) -> bool {
        self.usage == LinkUsage::Released
    }

    /// Writes as much of the queue as the socket accepts, or asks for a connection.
    pub fn send(&mut self) -> Option<LinkRequest> {
        let result = match self.phase {
            LinkPhase::Idle => {
                self.phase = LinkPhase::Connecting;
                return Some(LinkRequest::Connect);
            }
            LinkPhase::Failed(_) => {
                self.encoder = FrameEncoder::default();
                return None;
            }
            _ => self.flush(),
        };
        self.phase = LinkPhase::Failed(result.err()?);
        Some(LinkRequest::Close)
    }

    /// Writes as much of the queue as the socket accepts.
    pub fn flush(&mut self) -> io::Result<()> {
        if let LinkPhase::Established(stream) = &mut self.phase {
            stream.write_frames(&mut self.encoder)?;
        }
        (self.backlog).check_backlog(self.encoder.pending_byte_count(), Instant::now)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index of the first of `samples`, each seconds and queued MiB, that fails.
    fn find_failure(samples: &[(u64, usize)]) -> Option<usize> {
        let (mut monitor, start_time) = (BacklogMonitor::default(), Instant::now());
        samples.iter().position(|&(seconds, mebibytes)| {
            let get_time = || start_time + Duration::from_secs(seconds);
            monitor.check_backlog(mebibytes << 20, get_time).is_err()
        })
    }

    #[test]
    fn long_queue_fails_only_if_it_does_not_shrink() {
        let shrinking = [(0, 5000), (10, 4000), (20, 3000), (30, 300), (40, 0)];
        assert_eq!(find_failure(&shrinking), None);
        assert_eq!(
            find_failure(&[(0, 300), (5, 0), (10, 400), (19, 500)]),
            None
        );
        assert_eq!(find_failure(&[(0, 300), (9, 400), (10, 400)]), Some(2));
        assert_eq!(find_failure(&[(0, 900), (10, 800), (20, 800)]), Some(2));
    }
}

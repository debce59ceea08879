//! The open connections, and the choice of those to close when descriptors or memory run short.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::net::tcp::WriteHalf;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The time without an accepted byte after which a client has stopped reading.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What a connection is doing.
struct Activity {
    /// The last time at which a request began, its body grew or the socket accepted bytes.
    progress_time: Instant,
    request_count: usize,
    is_read_blocked: bool,
    is_write_blocked: bool,
    has_unfinished_unframed_reply: bool,
    unsent_bytes: usize,
}

impl Activity {
    fn is_stalled(&self, now: Instant, stall_timeout: Duration) -> bool {
        self.is_write_blocked && now - self.progress_time >= stall_timeout
    }
}

/// The state of one connection.
pub(super) struct Connection {
    activity: Mutex<Activity>,
    eviction: Notify,
}

impl Connection {
    /// Counts a request until the returned guard is dropped.
    pub fn begin_request(self: &Arc<Self>) -> ActiveRequest {
        let mut activity = self.activity.lock();
        activity.request_count += 1;
        activity.progress_time = Instant::now();
        ActiveRequest(Arc::clone(self))
    }

    /// Adds `byte_count`, which may be negative, to the bytes that wait for the socket.
    pub fn add_unsent_bytes(&self, byte_count: isize) {
        let mut activity = self.activity.lock();
        activity.unsent_bytes = activity.unsent_bytes.strict_add_signed(byte_count);
    }

    /// Records that a reply has neither a length nor chunks, and so ends with the connection.
    pub fn begin_unframed_reply(&self) {
        self.activity.lock().has_unfinished_unframed_reply = true;
    }

    pub fn has_unfinished_unframed_reply(&self) -> bool {
        self.activity.lock().has_unfinished_unframed_reply
    }

    /// Closes the connection if its client has not read for `stall_timeout`.
    pub fn evict_if_stalled(&self, stall_timeout: Duration) {
        if self
            .activity
            .lock()
            .is_stalled(Instant::now(), stall_timeout)
        {
            self.eviction.notify_one();
        }
    }

    #[cfg(test)]
    pub fn block_writes(&self) {
        self.activity.lock().is_write_blocked = true;
    }

    /// Waits until the connection must be closed.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }
}

/// A request whose reply has not been produced in full.
pub(super) struct ActiveRequest(Arc<Connection>);

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.0.activity.lock().request_count -= 1;
    }
}

/// The body of a request, which records in `connection` whether a handler waits for the client.
pub(super) struct MonitoredBody {
    body: Incoming,
    connection: Arc<Connection>,
}

impl MonitoredBody {
    pub fn new(body: Incoming, connection: Arc<Connection>) -> Self {
        Self { body, connection }
    }
}

impl Body for MonitoredBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let result = Pin::new(&mut self.body).poll_frame(context);
        let mut activity = self.connection.activity.lock();
        if result.is_ready() {
            activity.progress_time = Instant::now();
        }
        activity.is_read_blocked = result.is_pending();
        result
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for MonitoredBody {
    fn drop(&mut self) {
        self.connection.activity.lock().is_read_blocked = false;
    }
}

/// The write half of a socket, which records in `connection` whether the client reads.
///
/// Only a reset tells the client that an unframed reply is truncated. So `SO_LINGER` is zero from
/// such a reply's first byte to its shutdown, which also covers a killed process.
pub(super) struct MonitoredWriter<'a> {
    writer: WriteHalf<'a>,
    connection: &'a Connection,
    resets_on_close: bool,
}

impl<'a> MonitoredWriter<'a> {
    pub fn new(writer: WriteHalf<'a>, connection: &'a Connection) -> Self {
        Self {
            writer,
            connection,
            resets_on_close: false,
        }
    }

    fn update_linger(&mut self) -> io::Result<()> {
        let resets_on_close = self.connection.has_unfinished_unframed_reply();
        if resets_on_close != self.resets_on_close {
            let linger = resets_on_close.then_some(Duration::ZERO);
            socket2::SockRef::from(self.writer.as_ref()).set_linger(linger)?;
            self.resets_on_close = resets_on_close;
        }
        Ok(())
    }
}

impl AsyncWrite for MonitoredWriter<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.update_linger()?;
        let result = Pin::new(&mut self.writer).poll_write_vectored(context, slices);
        let mut activity = self.connection.activity.lock();
        if result.is_ready() || !activity.is_write_blocked {
            activity.progress_time = Instant::now();
        }
        activity.is_write_blocked = result.is_pending();
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // hyper shuts a connection down only after a whole reply.
        self.connection
            .activity
            .lock()
            .has_unfinished_unframed_reply = false;
        self.update_linger()?;
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

/// The open connections of a server.
pub(super) struct ConnectionTable {
    connections: Mutex<HashMap<u64, Arc<Connection>>>,
    next_id: AtomicU64,
    free_slots: Arc<Semaphore>,
}

/// Keeps `connection` in its table.
pub(super) struct Registration {
    pub connection: Arc<Connection>,
    table: Arc<ConnectionTable>,
    id: u64,
    _slot: OwnedSemaphorePermit,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.table.connections.lock().remove(&self.id);
    }
}

impl ConnectionTable {
    pub fn new(max_connection_count: usize) -> Arc<Self> {
        Arc::new(Self {
            connections: Mutex::default(),
            next_id: AtomicU64::default(),
            free_slots: Arc::new(Semaphore::new(max_connection_count)),
        })
    }

    /// Adds a connection. In a full table it replaces the one that has waited longest for its
    /// client. Returns `None` if all connections are being served.
    pub async fn register_connection(self: &Arc<Self>) -> Option<Registration> {
        if self.free_slots.available_permits() == 0 {
            self.find_longest_idle()?.eviction.notify_one();
        }
        let slot = Arc::clone(&self.free_slots).acquire_owned().await.ok()?;
        let connection = Arc::new(Connection {
            activity: Mutex::new(Activity {
                progress_time: Instant::now(),
                request_count: 0,
                is_read_blocked: false,
                is_write_blocked: false,
                has_unfinished_unframed_reply: false,
                unsent_bytes: 0,
            }),
            eviction: Notify::new(),
        });
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.connections.lock().insert(id, Arc::clone(&connection));
        Some(Registration {
            connection,
            table: Arc::clone(self),
            id,
            _slot: slot,
        })
    }

    fn find_longest_idle(&self) -> Option<Arc<Connection>> {
        let connections = self.connections.lock();
        let idle_connections = connections.values().filter_map(|connection| {
            let activity = connection.activity.lock();
            (activity.request_count == 0 || activity.is_read_blocked || activity.is_write_blocked)
                .then_some((activity.progress_time, connection))
        });
        let (_, connection) = idle_connections.min_by_key(|&(time, _)| time)?;
        Some(Arc::clone(connection))
    }

    /// Closes stalled connections, largest first, until they release `byte_count` unsent bytes.
    pub fn evict_stalled_connections(&self, mut byte_count: usize) {
        let (now, connections) = (Instant::now(), self.connections.lock());
        let mut stalled_connections: Vec<_> = (connections.values())
            .filter_map(|connection| {
                let activity = connection.activity.lock();
                activity
                    .is_stalled(now, STALL_TIMEOUT)
                    .then_some((activity.unsent_bytes, connection))
            })
            .collect();
        stalled_connections.sort_unstable_by_key(|&(unsent_bytes, _)| Reverse(unsent_bytes));
        for (unsent_bytes, connection) in stalled_connections {
            if byte_count == 0 {
                break;
            }
            connection.eviction.notify_one();
            byte_count = byte_count.saturating_sub(unsent_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    async fn fill_table(table: &Arc<ConnectionTable>, count: usize) -> Vec<Registration> {
        let mut registrations = Vec::new();
        for _ in 0..count {
            registrations.extend(table.register_connection().await);
            advance(STALL_TIMEOUT / 2).await;
        }
        registrations
    }

    fn list_evictions(registrations: &[Registration]) -> Vec<bool> {
        (registrations.iter())
            .map(|entry| {
                entry
                    .connection
                    .wait_for_eviction()
                    .now_or_never()
                    .is_some()
            })
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn full_table_evicts_the_longest_idle_connection_and_no_active_one() {
        let table = ConnectionTable::new(3);
        let registrations = fill_table(&table, 3).await;
        let begin_request = |index: usize| registrations[index].connection.begin_request();
        let _request = begin_request(0);
        assert!(table.register_connection().now_or_never().is_none());
        assert_eq!(list_evictions(&registrations), [false, true, false]);

        let _requests = [1, 2].map(begin_request);
        assert!(table.register_connection().await.is_none());
        assert_eq!(list_evictions(&registrations), [false; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_reclaimed_from_the_largest_stalled_connections() {
        let table = ConnectionTable::new(5);
        let registrations = fill_table(&table, 5).await;
        // The last connection has been blocked for less than `STALL_TIMEOUT`.
        let states = [(true, 10), (true, 30), (false, 90), (true, 20), (true, 90)];
        for (registration, state) in registrations.iter().zip(states) {
            let mut activity = registration.connection.activity.lock();
            (activity.is_write_blocked, activity.unsent_bytes) = state;
        }
        table.evict_stalled_connections(45);
        let expected = [false, true, false, true, false];
        assert_eq!(list_evictions(&registrations), expected);
    }
}

//! The queue between a service's thread and the threads that send to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gyre_protocol::{Delivery, DeliveryQueue, Instant, Notice};
use parking_lot::{Condvar, Mutex};

/// The unread bytes from other nodes above which a mailbox refuses more of them.
///
/// Every protocol limits its own unacknowledged bytes, so only a stalled service gets here.
pub const MAX_REMOTE_BYTES: usize = 1 << 30;

/// Why a mailbox was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closure {
    /// The view no longer places the service on this node.
    Removed,
    /// The node is stopping.
    NodeStopped,
}

#[derive(Default)]
struct State {
    queue: DeliveryQueue,
    remote_bytes: usize,
    closure: Option<Closure>,
    /// Whether the consumer is processing what it took last.
    is_running: bool,
    /// Whether the consumer is blocked, and no producer is about to wake it.
    is_waiting: bool,
}

/// A queue with many producers and one consumer, which takes all of it at once.
#[derive(Default)]
pub struct Mailbox {
    state: Mutex<State>,
    is_ready: Condvar,
    is_restoring: AtomicBool,
}

impl Mailbox {
    /// Waits up to `timeout` for enough deliveries, and swaps the queue with the empty `deliveries`.
    pub fn receive_all(
        &self,
        deliveries: &mut Vec<Delivery>,
        timeout: Option<Duration>,
    ) -> Result<(), Closure> {
        let mut state = self.state.lock();
        let is_idle = |state: &mut State| {
            state.is_waiting = !state.queue.is_ready() && state.closure.is_none();
            state.is_waiting
        };
        match timeout {
            None => self.is_ready.wait_while(&mut state, is_idle),
            Some(Duration::ZERO) => {}
            Some(timeout) => _ = self.is_ready.wait_while_for(&mut state, is_idle, timeout),
        }
        std::mem::swap(state.queue.take_deliveries(), deliveries);
        state.remote_bytes = 0;
        (state.is_running, state.is_waiting) = (true, false);
        state.closure.map_or(Ok(()), Err)
    }

    /// Records that the consumer has processed what it took last, and that fewer than
    /// `awaited_message_count` messages with batches are of no use to it.
    pub fn mark_idle(&self, awaited_message_count: usize) {
        let mut state = self.state.lock();
        (state.is_running, state.queue.awaited_message_count) = (false, awaited_message_count);
    }

    /// Returns whether the consumer is running or about to run.
    pub fn is_busy(&self) -> bool {
        let state = self.state.lock();
        state.is_running || state.queue.is_ready()
    }

    /// Records the result of the consumer's [`is_restoring`](gyre_protocol::Service::is_restoring).
    pub fn set_restoring(&self, is_restoring: bool) {
        self.is_restoring.store(is_restoring, Ordering::Relaxed);
    }

    /// Returns the last argument of [`Self::set_restoring`].
    pub fn is_restoring(&self) -> bool {
        self.is_restoring.load(Ordering::Relaxed)
    }

    /// Makes the consumer stop.
    pub fn close(&self, closure: Closure) {
        self.state.lock().closure = Some(closure);
        self.is_ready.notify_one();
    }

    /// Returns whether the consumer has been told to stop.
    pub fn is_closed(&self) -> bool {
        self.state.lock().closure.is_some()
    }

    /// Returns the unread bytes from other nodes.
    pub fn remote_bytes(&self) -> usize {
        self.state.lock().remote_bytes
    }
}

/// Delivers to mailboxes, and defers waking their consumers so that each wakes once per batch.
#[derive(Default)]
pub struct Wakeups {
    mailboxes: Vec<Arc<Mailbox>>,
}

impl Wakeups {
    /// Queues `delivery`, which took `remote_bytes` on the network and arrives at `get_time()`.
    pub fn deliver(
        &mut self,
        mailbox: &Arc<Mailbox>,
        delivery: Delivery,
        remote_bytes: usize,
        get_time: impl FnOnce() -> Instant,
    ) {
        let mut state = mailbox.state.lock();
        state.queue.push(delivery, get_time);
        state.remote_bytes += remote_bytes;
        if state.is_waiting && state.queue.is_ready() {
            state.is_waiting = false;
            self.mailboxes.push(Arc::clone(mailbox));
        }
    }

    /// Queues `notice`.
    pub fn deliver_notice(&mut self, mailbox: &Arc<Mailbox>, notice: Notice) {
        self.deliver(mailbox, Delivery::Notice(notice), 0, Instant::default);
    }

    /// Wakes the consumers of everything delivered so far.
    pub fn wake_all(&mut self) {
        for mailbox in self.mailboxes.drain(..) {
            mailbox.is_ready.notify_one();
        }
    }
}

impl Drop for Wakeups {
    /// No other producer would wake these consumers.
    fn drop(&mut self) {
        self.wake_all();
    }
}

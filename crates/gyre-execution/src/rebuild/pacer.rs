//! Spaces a rebuild's batches.
//!
//! The worker's thread has a low priority, but the network thread does not. On a small node, a burst
//! of batches would take the core from acknowledgements and live epochs.

use std::collections::VecDeque;

use gyre_protocol::execution::{ExchangeMessage, WorkerMessage};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RateLimiter};

/// The messages that wait for the rate limit. The subscribers' credit bounds them.
pub(super) struct BatchPacer {
    limiter: RateLimiter,
    messages: VecDeque<(Address, WorkerMessage, usize)>,
}

impl BatchPacer {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            limiter: RateLimiter::new(bytes_per_second),
            messages: VecDeque::new(),
        }
    }

    /// Queues `message` if it has batches, and otherwise sends it.
    pub fn push_message(&mut self, to: Address, message: WorkerMessage, outbox: &mut Outbox) {
        match &message {
            WorkerMessage::Exchange(ExchangeMessage::Batches { fragments, .. }) => {
                let byte_count = fragments.iter().map(|it| it.data.len()).sum();
                self.messages.push_back((to, message, byte_count));
            }
            _ => outbox.send_bulk(to, message),
        }
    }

    /// Discards the messages to `node`, as its lost connection has done with those before them.
    pub fn discard_messages(&mut self, node: NodeId) {
        self.messages.retain(|(to, ..)| to.node != node);
    }

    /// Sends the messages that are due, and returns when the next one is.
    pub fn send_messages(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        while self.limiter.get_deadline(now).is_none() {
            let (to, message, byte_count) = self.messages.pop_front()?;
            self.limiter.charge_bytes(now, byte_count);
            outbox.send_bulk(to, message);
        }
        self.messages.front().and(self.limiter.get_deadline(now))
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::execution::{Fragment, RoundPosition};

    use super::*;

    /// Returns the millisecond at which each of four messages of 100 kB leaves.
    fn list_send_times(bytes_per_second: u64) -> Vec<u128> {
        let (mut pacer, mut outbox) = (BatchPacer::new(bytes_per_second), Outbox::default());
        for node in 0..5 {
            let fragment = Fragment {
                position: RoundPosition::start_of(0),
                hop: 0,
                offset: 0,
                is_last: true,
                data: vec![0; 100_000].into(),
            };
            let message = WorkerMessage::Exchange(ExchangeMessage::Batches {
                fragments: smallvec::smallvec![fragment],
                needs_credit: false,
                arrival_time: None,
            });
            pacer.push_message(Address::worker(NodeId(node), 0, 0), message, &mut outbox);
        }
        pacer.discard_messages(NodeId(2));
        let (mut deadline, mut times) = (Some(Instant::ZERO), Vec::new());
        while let Some(now) = deadline {
            deadline = pacer.send_messages(now, &mut outbox);
            times.extend(outbox.drain().map(|_| (now - Instant::ZERO).as_millis()));
        }
        times
    }

    #[test]
    fn messages_leave_one_at_a_time_at_the_rate() {
        assert_eq!(list_send_times(1_000_000), [0, 95, 195, 295]);
        assert_eq!(list_send_times(0), [0; 4]);
    }
}

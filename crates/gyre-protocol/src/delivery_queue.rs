//! The content of a mailbox, and when it must wake its service.

use crate::execution::{ExchangeMessage, WorkerMessage};
use crate::{Delivery, Instant, Message};

/// The deliveries that a service has not taken yet.
#[derive(Debug, Default)]
pub struct DeliveryQueue {
    deliveries: Vec<Delivery>,
    has_urgent_delivery: bool,
    /// See [`Service::count_awaited_messages`](crate::Service::count_awaited_messages).
    pub awaited_message_count: usize,
}

impl DeliveryQueue {
    /// Appends `delivery`, which arrives at `get_time()`.
    pub fn push(&mut self, mut delivery: Delivery, get_time: impl FnOnce() -> Instant) {
        if let Delivery::Message(_, Message::Worker(WorkerMessage::Exchange(message))) =
            &mut delivery
            && let ExchangeMessage::Batches {
                needs_credit,
                arrival_time,
                ..
            } = message
        {
            *arrival_time = Some(get_time());
            self.has_urgent_delivery |= *needs_credit;
        } else {
            self.has_urgent_delivery = true;
        }
        self.deliveries.push(delivery);
    }

    /// Returns whether the service must run before its deadline.
    pub fn is_ready(&self) -> bool {
        self.has_urgent_delivery || self.deliveries.len() >= self.awaited_message_count.max(1)
    }

    /// Returns the deliveries, which the caller must remove.
    pub fn take_deliveries(&mut self) -> &mut Vec<Delivery> {
        self.has_urgent_delivery = false;
        &mut self.deliveries
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Address, NodeId};

    #[test]
    fn batches_wake_a_worker_once_enough_have_arrived_or_one_needs_credit() {
        let mut queue = DeliveryQueue {
            awaited_message_count: 3,
            ..DeliveryQueue::default()
        };
        let outcomes = [false, false, false, false, true].map(|needs_credit| {
            let message = WorkerMessage::Exchange(ExchangeMessage::Batches {
                fragments: Default::default(),
                needs_credit,
                arrival_time: None,
            });
            let sender = Address::worker(NodeId(0), 0, 0);
            queue.push(Delivery::Message(sender, message.into()), Instant::default);
            let is_ready = queue.is_ready();
            if is_ready {
                queue.take_deliveries().clear();
            }
            is_ready
        });
        assert_eq!(outcomes, [false, false, true, false, true]);
    }
}

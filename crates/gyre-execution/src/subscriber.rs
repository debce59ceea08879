//! Keeps an instance subscribed to the batches of its grid neighbors.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use gyre_service::execution::{ExchangeMessage, Fragment, RoundPosition};
use gyre_service::{Address, Outbox};

use super::publisher::{InstanceId, list_instances};
use super::replay_check::ReceivedDigests;

/// The state of the subscription to one instance.
#[derive(Default)]
struct SenderSubscription {
    /// The position in the last `Subscribe`, or `None` if one has to be sent.
    subscribed_position: Option<RoundPosition>,
    needs_credit: bool,
    /// Whether the sender's other instance should provide the large batches.
    is_secondary: bool,
    /// Whether it has failed to, so that this one has to send them.
    is_substitute: bool,
}

/// The receiving side of an instance's exchange with its grid neighbors.
pub struct Subscriber {
    generation: u64,
    session: u64,
    sources: BTreeMap<InstanceId, SenderSubscription>,
    /// The fragments so far of each sender's incomplete batch.
    ///
    /// A former source keeps sending, and repeats nothing if it becomes a source again.
    partial_batches: BTreeMap<InstanceId, (RoundPosition, BytesMut)>,
}

impl Subscriber {
    /// Creates the subscriber of the instance `session` of `generation`, without sources.
    pub fn new(generation: u64, session: u64) -> Self {
        Self {
            generation,
            session,
            sources: BTreeMap::new(),
            partial_batches: BTreeMap::new(),
        }
    }

    /// Replaces the instances to subscribe to. Each comes with whether it is secondary.
    pub fn set_sources(&mut self, instances: impl Iterator<Item = (InstanceId, bool)>) {
        let keep_state = |(instance, is_secondary)| {
            let source =
                (self.sources.remove(&instance)).filter(|it| it.is_secondary == is_secondary);
            (
                instance,
                source.unwrap_or(SenderSubscription {
                    is_secondary,
                    ..SenderSubscription::default()
                }),
            )
        };
        self.sources = instances.map(keep_state).collect();
    }

    /// Lets the secondary instance of `sender` start or stop sending large batches.
    pub fn set_substitute(&mut self, sender: usize, is_substitute: bool) {
        for (_, source) in self.sources.range_mut(list_instances(sender)) {
            if source.is_secondary && source.is_substitute != is_substitute {
                (source.is_substitute, source.subscribed_position) = (is_substitute, None);
            }
        }
    }

    /// Records that `instance` has delivered a large batch in time.
    pub fn record_large_batch(&mut self, instance: InstanceId) {
        if self
            .sources
            .get(&instance)
            .is_some_and(|it| !it.is_secondary)
        {
            self.set_substitute(instance.0, false);
        }
    }

    /// Repeats the subscription to each source for which `may_be_lost` returns `true`.
    pub fn renew_subscriptions(&mut self, may_be_lost: impl Fn(InstanceId) -> bool) {
        for (_, source) in self
            .sources
            .iter_mut()
            .filter(|(instance, _)| may_be_lost(**instance))
        {
            source.subscribed_position = None;
        }
    }

    /// Records that `instance` has asked for credit.
    pub fn handle_credit_request(&mut self, instance: InstanceId) {
        if let Some(source) = self.sources.get_mut(&instance) {
            source.needs_credit = true;
        }
    }

    /// Returns the payload of the batch that `fragment` from `instance` completes.
    ///
    /// A fragment whose predecessor was lost is dropped, because the whole batch is sent again.
    pub fn assemble_batch(&mut self, instance: InstanceId, fragment: Fragment) -> Option<Bytes> {
        if fragment.offset == 0 && fragment.is_last {
            return Some(fragment.data);
        }
        if fragment.offset == 0 {
            self.partial_batches
                .insert(instance, (fragment.position, BytesMut::new()));
        }
        let (position, payload) = self.partial_batches.get_mut(&instance)?;
        if (*position, payload.len() as u64) != (fragment.position, fragment.offset) {
            return None;
        }
        payload.extend_from_slice(&fragment.data);
        if !fragment.is_last {
            return None;
        }
        let (_, payload) = self.partial_batches.remove(&instance)?;
        Some(payload.freeze())
    }

    /// Sends the subscriptions and credit that are due, given the position for each sender.
    pub fn send_subscriptions(
        &mut self,
        get_position: impl Fn(usize) -> RoundPosition,
        received: &ReceivedDigests,
        outbox: &mut Outbox,
    ) {
        self.partial_batches.retain(|sender, (batch_position, _)| {
            *batch_position >= get_position(sender.0) || self.sources.contains_key(sender)
        });
        for (&(worker, node), source) in &mut self.sources {
            if source.subscribed_position.is_some() && !source.needs_credit {
                continue;
            }
            let position = get_position(worker);
            if source
                .subscribed_position
                .is_none_or(|last| last < position)
            {
                let message = ExchangeMessage::Subscribe {
                    session: self.session,
                    position,
                    skips_large_batches: source.is_secondary && !source.is_substitute,
                    digests: (source.subscribed_position.is_none())
                        .then(|| received.list_digests(worker)),
                };
                outbox.send(
                    Address::worker(node, self.generation, worker),
                    gyre_service::execution::WorkerMessage::Exchange(message),
                );
                source.subscribed_position = Some(position);
                source.needs_credit = false;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_service::NodeId;

    use super::*;

    #[test]
    fn fragments_of_a_former_source_are_assembled() {
        let (former_source, source) = ((1, NodeId(1)), (1, NodeId(2)));
        let receive_fragment = |subscriber: &mut Subscriber, epoch, offset| {
            let fragment = Fragment {
                position: RoundPosition::start_of(epoch),
                hop: 0,
                offset,
                is_last: offset == 1,
                data: vec![offset as u8].into(),
            };
            subscriber.assemble_batch(former_source, fragment)
        };
        let mut subscriber = Subscriber::new(0, 0);
        subscriber.set_sources([(former_source, false)].into_iter());
        for epoch in 0..2 {
            assert_eq!(receive_fragment(&mut subscriber, epoch, 0), None);
            subscriber.set_sources([(source, false)].into_iter());
            let payload = receive_fragment(&mut subscriber, epoch, 1);
            assert_eq!(payload.as_deref(), Some(&[0, 1][..]), "epoch {epoch}");
        }
    }
}

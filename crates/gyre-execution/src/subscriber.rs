//! Keeps an instance subscribed to the batches of its grid neighbors.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use gyre_dataflow::{BatchDigest, Epoch};
use gyre_protocol::execution::{
    DigestPage, ExchangeMessage, Fragment, RoundPosition, WorkerMessage,
};
use gyre_protocol::{Address, Outbox};

use super::publisher::InstanceId;
use super::replay_check::ReceivedDigests;

/// The most digests in one message.
const DIGEST_PAGE_LENGTH: usize = 1024;

/// The most digests that a repeated subscription carries.
const MAX_REPEATED_DIGESTS: usize = 64;

/// The state of the subscription to one instance.
#[derive(Default)]
struct SenderSubscription {
    /// The position in the last `Subscribe`, or `None` if one has to be sent.
    subscribed_position: Option<RoundPosition>,
    needs_credit: bool,
    /// Whether the sender has got the digests, as far as the subscriber knows.
    has_digests: bool,
    /// Whether only the sender's other instance should send the batches.
    is_standby: bool,
    /// Whether `is_standby` has changed since the last `Subscribe`.
    has_changed: bool,
}

/// The receiving side of an instance's exchange with its grid neighbors.
pub struct Subscriber {
    generation: u64,
    session: u64,
    sources: BTreeMap<InstanceId, SenderSubscription>,
    /// Whether any of `sources` may need a `Subscribe`. It only saves a pass per poll.
    has_due_sources: bool,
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
            has_due_sources: false,
            partial_batches: BTreeMap::new(),
        }
    }

    /// Replaces the instances to subscribe to. Each comes with whether it is a standby.
    pub fn set_sources(&mut self, instances: impl Iterator<Item = (InstanceId, bool)>) {
        let keep_state = |(instance, is_standby)| {
            let mut source = self.sources.remove(&instance).unwrap_or_default();
            source.has_changed |=
                std::mem::replace(&mut source.is_standby, is_standby) != is_standby;
            (instance, source)
        };
        self.sources = instances.map(keep_state).collect();
        self.has_due_sources = true;
    }

    /// Repeats the subscription to each instance of `senders`, for which the subscriber has long waited.
    ///
    /// That recurs during a stall, so it omits a long list of digests. A sender that lacks them asks.
    pub fn repeat_subscriptions(&mut self, senders: &[usize]) {
        for (_, source) in (self.sources.iter_mut()).filter(|(it, _)| senders.contains(&it.0)) {
            source.subscribed_position = None;
            self.has_due_sources = true;
        }
    }

    /// Repeats the subscription and digests for each source for which `may_be_lost` returns `true`.
    pub fn renew_subscriptions(&mut self, may_be_lost: impl Fn(InstanceId) -> bool) {
        for (_, source) in self
            .sources
            .iter_mut()
            .filter(|(instance, _)| may_be_lost(**instance))
        {
            (source.subscribed_position, source.has_digests) = (None, false);
            self.has_due_sources = true;
        }
    }

    /// Records that `instance` has asked for credit.
    pub fn handle_credit_request(&mut self, instance: InstanceId) {
        if let Some(source) = self.sources.get_mut(&instance) {
            source.needs_credit = true;
            self.has_due_sources = true;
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

    /// Sends the subscriptions and credit that are due, given the positions for each sender.
    pub fn send_subscriptions(
        &mut self,
        get_position: impl Fn(usize) -> RoundPosition,
        list_later_positions: impl Fn(usize) -> Vec<RoundPosition>,
        received: &ReceivedDigests,
        outbox: &mut Outbox,
    ) {
        self.partial_batches.retain(|sender, (batch_position, _)| {
            *batch_position >= get_position(sender.0) || self.sources.contains_key(sender)
        });
        if !std::mem::take(&mut self.has_due_sources) {
            return;
        }
        for (&(worker, node), source) in &mut self.sources {
            if source.subscribed_position.is_some() && !source.needs_credit && !source.has_changed {
                continue;
            }
            let position = get_position(worker);
            if source.has_changed
                || source
                    .subscribed_position
                    .is_none_or(|last| last < position)
            {
                let digests = (source.subscribed_position.is_none())
                    .then(|| received.list_digests(worker))
                    .filter(|list| !source.has_digests || list.len() <= MAX_REPEATED_DIGESTS);
                let mut pages = digests.map(split_into_pages).unwrap_or_default();
                let subscription = ExchangeMessage::Subscribe {
                    session: self.session,
                    position,
                    later_positions: list_later_positions(worker),
                    is_standby: source.is_standby,
                    digests: pages.pop(),
                };
                let to = Address::worker(node, self.generation, worker);
                for message in
                    (pages.into_iter().map(ExchangeMessage::Digests)).chain([subscription])
                {
                    outbox.send(to, WorkerMessage::Exchange(message));
                }
                source.has_digests = true;
                source.subscribed_position = Some(position);
                (source.needs_credit, source.has_changed) = (false, false);
            }
            self.has_due_sources |= source.needs_credit;
        }
    }
}

/// Returns at least one page.
fn split_into_pages(digests: Vec<(Epoch, BatchDigest)>) -> Vec<DigestPage> {
    let offsets = (0..digests.len().max(1)).step_by(DIGEST_PAGE_LENGTH);
    let mut digests = digests.into_iter();
    let create_page = |offset| DigestPage {
        offset,
        digests: digests.by_ref().take(DIGEST_PAGE_LENGTH).collect(),
    };
    offsets.map(create_page).collect()
}

#[cfg(test)]
mod tests {
    use gyre_protocol::{Message, NodeId, Output};

    use super::*;
    use crate::replay_check::ExpectedDigests;

    /// Returns the pages that `subscriber` sends, and whether each is the last.
    fn send_pages(
        subscriber: &mut Subscriber,
        received: &ReceivedDigests,
    ) -> Vec<(DigestPage, bool)> {
        let mut outbox = Outbox::default();
        subscriber.send_subscriptions(
            |_| RoundPosition::start_of(0),
            |_| Vec::new(),
            received,
            &mut outbox,
        );
        let get_page = |output| match output {
            Output::Send(envelope) => match envelope.message {
                Message::Worker(WorkerMessage::Exchange(message)) => match message {
                    ExchangeMessage::Digests(page) => Some((page, false)),
                    ExchangeMessage::Subscribe { digests, .. } => Some((digests?, true)),
                    _ => None,
                },
                _ => None,
            },
            _ => None,
        };
        outbox.drain().filter_map(get_page).collect()
    }

    #[test]
    fn long_list_of_digests_is_sent_in_pages_and_only_when_needed() {
        let (sender, receiver) = ((1, NodeId(1)), (0, NodeId(0)));
        let mut received = ReceivedDigests::default();
        // The format version, and an empty frontier.
        let payload = Bytes::from_static(&[2, 0]);
        for epoch in 5..2505 {
            (received.add_batch(sender.0, RoundPosition::start_of(epoch), &payload)).unwrap();
        }
        let mut subscriber = Subscriber::new(0, 0);
        subscriber.set_sources([(sender, false)].into_iter());
        let mut expected = ExpectedDigests::new(0, vec![receiver.0]);
        // The first attempt loses a page, and must not count as complete.
        for (lost_index, unchecked_epoch) in [(Some(1), 0), (None, 5)] {
            let mut pages = send_pages(&mut subscriber, &received);
            let lengths = pages.iter().map(|(page, _)| page.digests.len());
            assert_eq!(Vec::from_iter(lengths), [1024, 1024, 452]);
            lost_index.map(|index| pages.remove(index));
            for (page, is_last) in pages {
                match is_last {
                    true => expected.add_digests(receiver, 0, 0, page),
                    false => _ = expected.add_page(receiver, page),
                }
            }
            assert_eq!(expected.get_first_unchecked_epoch(), unchecked_epoch);
            subscriber.repeat_subscriptions(&[sender.0]);
            assert!(send_pages(&mut subscriber, &received).is_empty());
            subscriber.renew_subscriptions(|_| true);
        }
    }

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

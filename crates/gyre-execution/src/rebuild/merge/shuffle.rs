//! Ordered, exactly-once delivery of sections between all workers of a merge.
//!
//! Each pair has one section in flight, which is acknowledged once it has been merged. That bounds the
//! memory of both.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use gyre_protocol::execution::{MergeMessage, MergeSection, WorkerMessage};
use gyre_protocol::{Address, Instant, NodeId, Outbox};

use crate::rebuild::Failure;

/// The first section is empty, and is repeated until its receiver has started.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Both directions between this worker and one worker, which may be itself.
struct Peer {
    address: Address,
    session: Option<u64>,
    unsent_section: MergeSection,
    /// The last section that was sent. It loses its payloads when it is acknowledged.
    sent_section: MergeSection,
    acknowledged_count: u64,
    /// When `sent_section` is repeated, unless it is acknowledged.
    retry_time: Option<Instant>,
    /// The later of the first transmission of `sent_section` and the peer's last message.
    contact_time: Instant,
    merged_count: u64,
    /// That of the peer's last merged section.
    merged_frontier: Option<u64>,
    digest: Option<u64>,
}

pub(super) struct Shuffle {
    session: u64,
    pass: usize,
    peers: Vec<Peer>,
    /// The sections that are not merged yet, each with the index of its sender.
    received_sections: VecDeque<(usize, MergeSection)>,
}

impl Shuffle {
    /// Creates the instance `session` of one of the workers at `addresses`, for their `pass`.
    pub fn new(
        addresses: impl Iterator<Item = Address>,
        session: u64,
        pass: usize,
        now: Instant,
    ) -> Self {
        let create_peer = |address| Peer {
            address,
            session: None,
            unsent_section: MergeSection::default(),
            sent_section: MergeSection {
                frontier: Some(0),
                ..MergeSection::default()
            },
            acknowledged_count: 0,
            retry_time: Some(now),
            contact_time: now,
            merged_count: 0,
            merged_frontier: Some(0),
            digest: None,
        };
        Self {
            session,
            pass,
            peers: addresses.map(create_peer).collect(),
            received_sections: VecDeque::new(),
        }
    }

    pub fn queue_payload(&mut self, receiver: usize, position: u64, payload: Bytes) {
        (self.peers[receiver].unsent_section.payloads).push_back((position, payload));
    }

    /// Queues `digest` for worker 0.
    pub fn queue_digest(&mut self, digest: u64) {
        self.peers[0].unsent_section.digest = Some(digest);
    }

    /// Returns the sum of all workers' digests, once they have arrived.
    pub fn sum_digests(&self) -> Option<u64> {
        (self.peers.iter()).try_fold(0, |sum, peer| Some(peer.digest?.wrapping_add(sum)))
    }

    pub fn count_unsent_bytes(&self) -> usize {
        let payloads = self
            .peers
            .iter()
            .flat_map(|peer| &peer.unsent_section.payloads);
        payloads
            .map(|entry| size_of_val(entry) + entry.1.len())
            .sum()
    }

    /// Returns the earliest position that [`Self::take_payload`] may still return.
    pub fn get_frontier(&self) -> Option<u64> {
        self.peers
            .iter()
            .filter_map(|peer| peer.merged_frontier)
            .min()
    }

    /// Returns the hosts that have not answered a section for `timeout`.
    pub fn list_overdue_hosts(&self, now: Instant, timeout: Duration) -> Vec<NodeId> {
        (self.peers.iter())
            .filter(|peer| peer.retry_time.is_some() && now - peer.contact_time >= timeout)
            .map(|peer| peer.address.node)
            .collect()
    }

    /// Records a `message` of the instance `session`. It fails if the sender has restarted and lost its runs.
    pub fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        session: u64,
        message: MergeMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Failure> {
        let Some(index) = self.peers.iter().position(|peer| peer.address == from) else {
            return Ok(());
        };
        let peer = &mut self.peers[index];
        if *peer.session.get_or_insert(session) != session {
            return Err(Failure::interrupted(format!(
                "node {} has restarted",
                from.node
            )));
        }
        peer.contact_time = now;
        match message {
            MergeMessage::Section { sequence, section } => {
                let is_queued = self
                    .received_sections
                    .iter()
                    .any(|&(sender, _)| sender == index);
                match sequence == peer.merged_count && !is_queued {
                    true => self.received_sections.push_back((index, section)),
                    false => self.send_acknowledgement(index, outbox),
                }
            }
            MergeMessage::Acknowledgement {
                sender_session,
                merged_count,
            } => {
                if sender_session == self.session && merged_count > peer.acknowledged_count {
                    (peer.acknowledged_count, peer.retry_time) = (merged_count, None);
                    peer.sent_section.payloads = VecDeque::new();
                }
            }
        }
        Ok(())
    }

    /// Returns the next received payload and its position, and acknowledges the sections before it.
    pub fn take_payload(&mut self, outbox: &mut Outbox) -> Option<(u64, Bytes)> {
        loop {
            if let Some(payload) = self.received_sections.front_mut()?.1.payloads.pop_front() {
                return Some(payload);
            }
            let (index, section) = self.received_sections.pop_front()?;
            let peer = &mut self.peers[index];
            peer.merged_count += 1;
            (peer.merged_frontier, peer.digest) = (section.frontier, section.digest);
            self.send_acknowledgement(index, outbox);
        }
    }

    fn send_acknowledgement(&self, index: usize, outbox: &mut Outbox) {
        let (peer, session, pass) = (&self.peers[index], self.session, self.pass);
        let message = MergeMessage::Acknowledgement {
            sender_session: peer.session.expect("the peer has sent a section"),
            merged_count: peer.merged_count,
        };
        outbox.send(
            peer.address,
            WorkerMessage::Merge {
                session,
                pass,
                message,
            },
        );
    }

    /// Sends the sections that are due, and returns the time of the next retry. No payload that is
    /// queued later has a position before `frontier`.
    pub fn send_sections(
        &mut self,
        now: Instant,
        frontier: Option<u64>,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let (session, pass) = (self.session, self.pass);
        for peer in &mut self.peers {
            peer.unsent_section.frontier = frontier;
            let has_news = !peer.unsent_section.payloads.is_empty()
                || peer.unsent_section.digest.is_some()
                || frontier != peer.sent_section.frontier;
            if peer.retry_time.is_none() && has_news {
                peer.sent_section = std::mem::take(&mut peer.unsent_section);
                (peer.retry_time, peer.contact_time) = (Some(now), now);
            }
            if peer.retry_time.is_some_and(|time| now >= time) {
                let (sequence, section) = (peer.acknowledged_count, peer.sent_section.clone());
                let delay = if sequence == 0 {
                    FIRST_RETRY_DELAY
                } else {
                    RETRY_DELAY
                };
                peer.retry_time = Some(now + delay);
                let message = MergeMessage::Section { sequence, section };
                outbox.send(
                    peer.address,
                    WorkerMessage::Merge {
                        session,
                        pass,
                        message,
                    },
                );
            }
        }
        self.peers.iter().filter_map(|peer| peer.retry_time).min()
    }
}

//! Consecutive events, as the unit of parallel work.

use std::ops::Range;

use gyre_model::{AccountId, Event};

use crate::graph::EdgeChange;
use crate::trending::{MentionSource, Mentions};

/// Consecutive events of one epoch, which any thread can collect for [`Reference::apply_chunk`].
///
/// [`Reference::apply_chunk`]: crate::Reference::apply_chunk
#[derive(Default)]
pub struct EventChunk {
    pub(crate) edge_changes: Vec<EdgeChange>,
    /// Each deleted account, after the number of `edge_changes` that precede its deletion.
    pub(crate) deletions: Vec<(usize, AccountId)>,
    /// Each changed account, and whether it is a seed afterwards.
    pub(crate) seed_changes: Vec<(AccountId, bool)>,
    mentions: Mentions,
    /// Replaces `mentions` once the chunk is complete.
    mention_source: Option<MentionSource>,
    event_count: u64,
}

impl EventChunk {
    /// The number of events from which a larger chunk is no more efficient.
    pub const PREFERRED_EVENT_COUNT: u64 = 1 << 15;

    /// Collects the events that the pure function `generate_event` returns for `indexes`.
    ///
    /// The window keeps the function instead of the messages, and calls it for each computed epoch.
    pub fn from_generator(
        indexes: Range<u64>,
        generate_event: impl Fn(u64) -> Event + Send + Sync + 'static,
    ) -> Self {
        let generate_chunk = move || Self::from_events(indexes.clone().map(&generate_event));
        let mut chunk = generate_chunk();
        if !std::mem::take(&mut chunk.mentions).is_empty() {
            chunk.mention_source = Some(MentionSource::Generated(Box::new(move || {
                generate_chunk().mentions
            })));
        }
        chunk
    }

    fn from_events(events: impl Iterator<Item = Event>) -> Self {
        let mut chunk = Self::default();
        events.for_each(|event| chunk.push_event(&event));
        chunk
    }

    /// Removes the chunk's mentions, if it has any.
    pub(crate) fn take_mentions(&mut self) -> Option<MentionSource> {
        if self.mentions.is_empty() {
            return self.mention_source.take();
        }
        // A clone has no spare capacity, while `shrink_to_fit` lets the allocator keep a block that is
        // half empty.
        Some(MentionSource::Stored(
            std::mem::take(&mut self.mentions).clone(),
        ))
    }

    /// Returns the number of events, including those that change nothing.
    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    #[inline]
    pub(crate) fn push_event(&mut self, event: &Event) {
        self.event_count += 1;
        match *event {
            Event::Follow { source, target } if source == target => {}
            Event::Follow { source, target } => self.edge_changes.push(([source, target], true)),
            Event::Unfollow { source, target } => self.edge_changes.push(([source, target], false)),
            Event::Message { source, ref topics } => self.mentions.add_message(source, topics),
            Event::AddSeed { source } => self.seed_changes.push((source, true)),
            Event::RemoveSeed { source } => self.seed_changes.push((source, false)),
            Event::DeleteAccount { source } => {
                self.deletions.push((self.edge_changes.len(), source));
                self.seed_changes.push((source, false));
            }
        }
    }
}

impl FromIterator<Event> for EventChunk {
    fn from_iter<I: IntoIterator<Item = Event>>(events: I) -> Self {
        let mut chunk = Self::from_events(events.into_iter());
        chunk.mention_source = chunk.take_mentions();
        chunk
    }
}

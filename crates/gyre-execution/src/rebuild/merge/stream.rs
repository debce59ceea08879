//! The sections of one partition that wait for one receiver.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use gyre_protocol::Instant;
use gyre_protocol::execution::{MergePayload, MergeRequest, MergeSection, PartitionTotals};

/// A section takes no further payload at this size, so that it delays other packets only briefly.
const MAX_SECTION_BYTES: usize = 64 << 10;

/// The unmerged sections in flight. Later payloads share sections while they wait.
const MAX_SENT_SECTION_COUNT: usize = 8;

/// A section is repeated if its receiver still lacks it after this time.
const RETRY_DELAY: Duration = Duration::from_secs(2);

struct QueuedSection {
    section: MergeSection,
    byte_count: usize,
    sent_time: Option<Instant>,
}

pub(super) struct OutgoingStream {
    /// The receiver's last request, and its time.
    pub request: MergeRequest,
    pub request_time: Instant,
    pub start_time: Instant,
    pub last_sent_time: Instant,
    /// The sweep that supplies the payloads. It is `None` until one has started.
    pub sweep_id: Option<u64>,
    /// The index of the first payload that is neither queued nor received.
    pub next_index: u64,
    /// The sections that are not merged. Those that were sent come first.
    sections: VecDeque<QueuedSection>,
}

impl OutgoingStream {
    pub fn new(now: Instant, request: MergeRequest) -> Self {
        Self {
            request,
            request_time: now,
            start_time: now,
            last_sent_time: now,
            sweep_id: None,
            next_index: request.received_count,
            sections: VecDeque::new(),
        }
    }

    /// Applies `request`. The stream starts again if it has dropped or skipped what that asks for.
    pub fn handle_request(&mut self, now: Instant, request: MergeRequest) {
        let first_index =
            (self.sections.front()).map_or(self.next_index, |first| first.section.indexes.start);
        if request.shard != self.request.shard || request.received_count < first_index {
            return *self = Self::new(now, request);
        }
        (self.request, self.request_time) = (request, now);
        self.next_index = self.next_index.max(request.received_count);
        (self.sections).retain(|queued| queued.section.indexes.end > request.merged_count);
        let mut missing_sections = (self.sections.iter_mut())
            .filter(|queued| queued.section.indexes.end > request.received_count)
            .peekable();
        let sent_time = missing_sections.peek().and_then(|queued| queued.sent_time);
        if sent_time.is_some_and(|time| now - time >= RETRY_DELAY) {
            missing_sections.for_each(|queued| queued.sent_time = None);
        }
    }

    /// Appends the receiver's share of the payload at `next_index`, which has `position`.
    pub fn push_payload(&mut self, position: u64, share: Option<Bytes>) {
        let index = self.next_index;
        let queued = self.extend_last_section();
        queued.section.frontier = position;
        if let Some(bytes) = share {
            queued.byte_count += size_of::<MergePayload>() + bytes.len();
            queued.section.payloads.push_back(MergePayload {
                index,
                position,
                bytes,
            });
        }
    }

    /// Ends the stream.
    pub fn push_totals(&mut self, totals: PartitionTotals) {
        self.extend_last_section().section.totals = Some(totals);
    }

    /// Adds `next_index` to the indexes of an unsent section, and returns that.
    fn extend_last_section(&mut self) -> &mut QueuedSection {
        let is_open = |last: &QueuedSection| {
            last.sent_time.is_none()
                && last.byte_count < MAX_SECTION_BYTES
                && last.section.indexes.end == self.next_index
        };
        if !self.sections.back().is_some_and(is_open) {
            self.sections.push_back(QueuedSection {
                section: MergeSection {
                    partition: self.request.partition,
                    shard: self.request.shard,
                    indexes: self.next_index..self.next_index,
                    ..MergeSection::default()
                },
                byte_count: size_of::<MergeSection>(),
                sent_time: None,
            });
        }
        self.next_index += 1;
        let last = self.sections.back_mut().expect("a section is open");
        last.section.indexes.end = self.next_index;
        last
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.sections.iter().map(|queued| queued.byte_count).sum()
    }

    /// Returns the index of the first unsent section, if the earlier ones leave room in `window_bytes`.
    pub fn find_due_section(&self, window_bytes: usize) -> Option<usize> {
        let sections = self.sections.iter().take(MAX_SENT_SECTION_COUNT);
        let index = (sections.clone()).position(|queued| queued.sent_time.is_none())?;
        let sent_bytes: usize = sections.take(index).map(|queued| queued.byte_count).sum();
        (sent_bytes <= window_bytes).then_some(index)
    }

    /// Marks the section at `index` as sent, and returns it with its size.
    pub fn send_section(&mut self, now: Instant, index: usize) -> (MergeSection, usize) {
        let queued = &mut self.sections[index];
        (queued.sent_time, self.last_sent_time) = (Some(now), now);
        (queued.section.clone(), queued.byte_count)
    }
}

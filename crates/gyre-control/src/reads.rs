//! Batches linearizable reads on their way to the metadata leader.
//!
//! A reader needs a position that the leader confirmed after the reader arrived. A node has only a
//! few reads in flight however many clients and children it serves, and the readers that arrive
//! meanwhile share the next one.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_protocol::Instant;
use gyre_protocol::control::FeedPosition;

/// With only one, a reader would wait for up to one more round trip at each level of the tree.
const MAX_READS_IN_FLIGHT: u64 = 4;

struct Waiter<Reader> {
    reader: Reader,
    deadline: Instant,
    /// The number of the first read that was sent after the reader arrived.
    read_number: u64,
}

/// The readers that wait for a confirmed position, in order of arrival.
pub(super) struct ReadBatcher<Reader> {
    /// Added to read numbers on the wire, so that a reply to an earlier process matches no read.
    id_offset: u64,
    timeout: Duration,
    retry_interval: Duration,
    min_interval: Duration,
    next_read_number: u64,
    next_read_at: Instant,
    next_retry_at: Instant,
    waiters: VecDeque<Waiter<Reader>>,
    /// Readers that wait for the local feed to reach their position.
    confirmed: VecDeque<(FeedPosition, Waiter<Reader>)>,
}

impl<Reader> ReadBatcher<Reader> {
    pub fn new(id_offset: u64, timeout: Duration, retry_interval: Duration) -> Self {
        Self {
            id_offset,
            timeout,
            retry_interval,
            min_interval: Duration::ZERO,
            next_read_number: 0,
            next_read_at: Instant::ZERO,
            next_retry_at: Instant::ZERO,
            waiters: VecDeque::new(),
            confirmed: VecDeque::new(),
        }
    }

    pub fn add_reader(&mut self, now: Instant, reader: Reader) {
        self.waiters.push_back(Waiter {
            reader,
            deadline: now + self.timeout,
            read_number: self.next_read_number,
        });
    }

    /// Sets the shortest time between two reads.
    pub fn set_min_interval(&mut self, min_interval: Duration) {
        self.min_interval = min_interval;
    }

    /// Returns whether a reader waits for the answer to a read that has been sent.
    pub fn has_unanswered_read(&self) -> bool {
        (self.waiters.front()).is_some_and(|oldest| oldest.read_number < self.next_read_number)
    }

    /// Returns when a new reader can have its read, or else when the last read is overdue.
    pub fn get_deadline(&self) -> Option<Instant> {
        let (oldest, newest) = (self.waiters.front()?, self.waiters.back()?);
        let is_below_limit = self.next_read_number - oldest.read_number < MAX_READS_IN_FLIGHT;
        match is_below_limit && newest.read_number == self.next_read_number {
            true => Some(self.next_read_at),
            false => Some(self.next_retry_at),
        }
    }

    /// Returns the id of a read to send now, if one is due.
    pub fn start_read(&mut self, now: Instant) -> Option<u64> {
        if now < self.get_deadline()? {
            return None;
        }
        let read_id = self.next_read_number.wrapping_add(self.id_offset);
        self.next_read_number += 1;
        self.next_read_at = now + self.min_interval;
        self.next_retry_at = now + self.retry_interval;
        Some(read_id)
    }

    /// Makes the next [`Self::start_read`] repeat the read in flight, whose path has changed.
    pub fn expedite_retry(&mut self) {
        self.next_retry_at = Instant::ZERO;
    }

    /// Records the answer to `read_id`, which serves every reader that arrived before it was sent.
    pub fn record_reply(&mut self, read_id: u64, position: FeedPosition) {
        let read_number = read_id.wrapping_sub(self.id_offset);
        if read_number >= self.next_read_number {
            return;
        }
        while let Some(waiter) = self
            .waiters
            .pop_front_if(|waiter| waiter.read_number <= read_number)
        {
            self.confirmed.push_back((position, waiter));
        }
    }

    /// Removes a reader whose confirmed position `local_position` covers.
    pub fn pop_ready_reader(&mut self, local_position: FeedPosition) -> Option<Reader> {
        let entry = self
            .confirmed
            .pop_front_if(|(position, _)| local_position.covers(*position));
        entry.map(|(_, waiter)| waiter.reader)
    }

    /// Removes a reader whose timeout has expired.
    pub fn pop_expired_reader(&mut self, now: Instant) -> Option<Reader> {
        let confirmed = self
            .confirmed
            .pop_front_if(|(_, waiter)| waiter.deadline <= now);
        let waiter = confirmed
            .map(|(_, waiter)| waiter)
            .or_else(|| self.waiters.pop_front_if(|waiter| waiter.deadline <= now));
        waiter.map(|waiter| waiter.reader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_share_a_read_only_once_the_window_is_full() {
        let (now, position) = (Instant::ZERO, FeedPosition::default());
        let mut reads = ReadBatcher::new(0, Duration::from_secs(4), Duration::from_secs(1));
        let start_read = |reader| {
            reads.add_reader(now, reader);
            reads.start_read(now)
        };
        let read_ids: Vec<_> = (0..6).map(start_read).collect();
        assert_eq!(read_ids, [Some(0), Some(1), Some(2), Some(3), None, None]);

        for (read_id, expected_readers, next_read_id) in
            [(1, 0..2, Some(4)), (3, 2..4, None), (4, 4..6, None)]
        {
            reads.record_reply(read_id, position);
            assert!(std::iter::from_fn(|| reads.pop_ready_reader(position)).eq(expected_readers));
            assert_eq!(reads.start_read(now), next_read_id);
        }
    }
}

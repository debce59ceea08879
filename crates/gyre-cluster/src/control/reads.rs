//! Batches linearizable reads on their way to the metadata leader.
//!
//! A reader needs a position that the leader confirmed after the reader arrived. All readers that
//! arrive while one read is in flight share the next, so a node normally has one read in flight
//! however many clients and children it serves.

use std::collections::VecDeque;
use std::time::Duration;

use super::protocol::Position;
use crate::Instant;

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
    next_read_number: u64,
    next_retry_at: Instant,
    waiters: VecDeque<Waiter<Reader>>,
    /// Readers that wait for the local feed to reach their position.
    confirmed: VecDeque<(Position, Waiter<Reader>)>,
}

impl<Reader> ReadBatcher<Reader> {
    pub fn new(id_offset: u64, timeout: Duration, retry_interval: Duration) -> Self {
        Self {
            id_offset,
            timeout,
            retry_interval,
            next_read_number: 0,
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

    /// Returns whether a reader waits while no read is in flight, or that read is overdue.
    pub fn is_read_due(&self, now: Instant) -> bool {
        let oldest = self.waiters.front();
        oldest.is_some_and(|waiter| {
            waiter.read_number == self.next_read_number || now >= self.next_retry_at
        })
    }

    /// Returns the id of a read to send now, if one is due.
    pub fn start_read(&mut self, now: Instant) -> Option<u64> {
        if !self.is_read_due(now) {
            return None;
        }
        let read_id = self.next_read_number.wrapping_add(self.id_offset);
        self.next_read_number += 1;
        self.next_retry_at = now + self.retry_interval;
        Some(read_id)
    }

    /// Makes the next [`Self::start_read`] repeat the read in flight, whose path has changed.
    pub fn expedite_retry(&mut self) {
        self.next_retry_at = Instant::ZERO;
    }

    /// Records the answer to `read_id`, which serves every reader that arrived before it was sent.
    pub fn record_reply(&mut self, read_id: u64, position: Position) {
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
    pub fn pop_ready_reader(&mut self, local_position: Position) -> Option<Reader> {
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

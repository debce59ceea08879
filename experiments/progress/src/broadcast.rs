//! Naive progress tracking: every worker sends its pointstamp changes to every other, and each
//! keeps its own count of all outstanding pointstamps.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::codec::{decode, decode_next, encode};
use gyre_dataflow::{Batch, DecodeError, Epoch, Iteration};

/// An iteration and an operator, encoded as in a batch's header.
type Pointstamp = (Iteration, usize);

/// The body of a progress message.
type Changes = (Epoch, Vec<(Pointstamp, i8)>);

/// One worker's side of the protocol.
#[derive(Clone, Default)]
struct Tracker {
    /// The worker's own pointstamps, as it last announced them.
    announced: BTreeSet<Pointstamp>,
    /// The number of workers that hold each pointstamp.
    counts: BTreeMap<Pointstamp, i32>,
}

impl Tracker {
    fn apply_message(&mut self, message: &[u8]) -> Result<(), DecodeError> {
        let (_, changes): Changes = decode(message)?;
        for (pointstamp, change) in changes {
            let count = self.counts.entry(pointstamp).or_default();
            *count += i32::from(change);
            if *count == 0 {
                self.counts.remove(&pointstamp);
            }
        }
        Ok(())
    }
}

/// The trackers of all workers, and the traffic between them.
pub struct Broadcast {
    trackers: Vec<Tracker>,
    pub message_count: u64,
    pub byte_count: u64,
}

impl Broadcast {
    pub fn new(worker_count: usize) -> Self {
        Self {
            trackers: vec![Tracker::default(); worker_count],
            message_count: 0,
            byte_count: 0,
        }
    }

    /// Follows a batch of the real protocol. The batches of one epoch must come hop by hop.
    ///
    /// The header of hop 0 holds the sender's own pointstamps, whose changes are broadcast. A later
    /// header holds what the sender has heard, all of which its counts must include by then.
    pub fn observe_batch(&mut self, batch: &Batch) -> Result<(), DecodeError> {
        let pointstamps = decode_frontier(&batch.payload)?;
        let tracker = &mut self.trackers[batch.sender];
        if batch.hop > 0 {
            assert!(
                pointstamps
                    .iter()
                    .all(|pointstamp| tracker.counts.contains_key(pointstamp)),
                "the counts of worker {} lack part of the frontier {pointstamps:?}",
                batch.sender
            );
            return Ok(());
        }
        let added = pointstamps
            .difference(&tracker.announced)
            .map(|&pointstamp| (pointstamp, 1));
        let removed = tracker
            .announced
            .difference(&pointstamps)
            .map(|&pointstamp| (pointstamp, -1));
        let changes: Changes = (batch.epoch, added.chain(removed).collect());
        if changes.1.is_empty() {
            return Ok(());
        }
        tracker.announced = pointstamps;
        let message = encode(&changes);
        let peer_count = self.trackers.len() as u64 - 1;
        self.message_count += peer_count;
        self.byte_count += peer_count * message.len() as u64;
        self.trackers
            .iter_mut()
            .try_for_each(|tracker| tracker.apply_message(&message))
    }
}

fn decode_frontier(mut payload: &[u8]) -> Result<BTreeSet<Pointstamp>, DecodeError> {
    let (_version, progress): (u8, &[u8]) = decode_next(&mut payload)?;
    let (_is_checkpoint, frontier): (bool, _) = decode(progress)?;
    Ok(frontier)
}

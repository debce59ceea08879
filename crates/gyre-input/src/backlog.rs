//! Spaces the seals of the timer while the workers are behind.
//!
//! An event costs less in a larger epoch, so longer epochs let the workers catch up. But an epoch uses one
//! resource at a time: the processors of one group, or the network between them. Each resource is busy only
//! if it has an epoch of its own, and if all are of similar size, because no epoch overtakes another. So the
//! timer divides the latency evenly among that many epochs. It never waits for a completion, which would
//! create the next large epoch. See `journal/seal-pacing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_protocol::{Epoch, Instant};

/// The workers are behind from this latency, and from at least [`MIN_LATENCY_INTERVALS`] intervals.
const USUAL_LATENCY: Duration = Duration::from_millis(350);
const MIN_LATENCY_INTERVALS: u32 = 3;

/// What the epochs pass through.
#[derive(Clone, Copy)]
pub(super) struct Pipeline {
    pub group_count: u32,
    /// Whether the rounds cross a network.
    pub has_network: bool,
}

/// The times at which the timer has sealed the incomplete epochs.
#[derive(Default)]
pub(super) struct SealBacklog {
    seals: VecDeque<(Epoch, Instant)>,
    /// The time from the seal of the last complete epoch to its completion.
    last_latency: Duration,
}

impl SealBacklog {
    pub fn record_seal(&mut self, now: Instant, epoch: Epoch) {
        self.seals.push_back((epoch, now));
    }

    pub fn remove_complete_epochs(&mut self, now: Instant, first_incomplete_epoch: Epoch) {
        while let Some((_, sealed_at)) = self
            .seals
            .pop_front_if(|(epoch, _)| *epoch < first_incomplete_epoch)
        {
            self.last_latency = now - sealed_at;
        }
    }

    /// Returns the time before which a timer with `interval` must not seal, unless an epoch completes.
    ///
    /// The latency is divided among one epoch for each resource of `pipeline`, and one that waits. It is that
    /// of the last complete epoch, or the age that the oldest incomplete one has at the returned time if that
    /// is more. On a network, the usual latency is mostly that of packets, which occupy no resource.
    ///
    /// If fast completions just stop, the cause is usually a failure. Nothing is postponed then, because short
    /// epochs let the first results appear soon after the recovery.
    pub fn get_earliest_seal_time(
        &self,
        interval: Duration,
        pipeline: Pipeline,
    ) -> Option<Instant> {
        let usual_latency = USUAL_LATENCY.max(interval * MIN_LATENCY_INTERVALS);
        let (resource_count, packet_time) = match pipeline.has_network {
            true => (2 * pipeline.group_count, usual_latency),
            false => (pipeline.group_count, Duration::ZERO),
        };
        let (&(_, oldest), &(_, newest)) = self.seals.front().zip(self.seals.back())?;
        let latency_share = self.last_latency.saturating_sub(packet_time) / (resource_count + 1);
        let age_share = (newest - oldest).saturating_sub(packet_time) / resource_count;
        (self.last_latency > usual_latency).then(|| newest + latency_share.max(age_share))
    }
}

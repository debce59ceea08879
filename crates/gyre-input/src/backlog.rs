//! Spaces the seals of the timer while the workers are behind.
//!
//! An event costs less in a larger epoch, so longer epochs let the workers catch up. But an epoch uses one
//! resource at a time: the processors of one group, or the network between them. Each resource is busy only
//! if it has an epoch of its own, and if all are of similar size, because no epoch overtakes another. So the
//! timer divides the latency evenly among that many epochs. It never waits for a completion, which would
//! create the next large epoch.
//!
//! The epochs that it has omitted follow the long one, empty, so that a window of epochs keeps its length in
//! time. That happens only as far as they are cheap. See `journal/seal-pacing.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use gyre_protocol::{Epoch, Instant};

/// The workers are behind from this latency, and from at least [`MIN_LATENCY_INTERVALS`] intervals.
const USUAL_LATENCY: Duration = Duration::from_millis(350);
const MIN_LATENCY_INTERVALS: u32 = 3;
/// Empty epochs may take this fraction of the workers' time.
const MAX_PADDING_FRACTION: f64 = 0.25;
/// They may fill this fraction of the epochs in flight. The rest absorbs the variation of the latency.
const MAX_IN_FLIGHT_FRACTION: f64 = 0.75;
/// The weight of a new sample in the time of an empty epoch.
const SAMPLE_WEIGHT: f64 = 0.125;

/// What the epochs pass through.
#[derive(Clone, Copy)]
pub(super) struct Pipeline {
    pub group_count: u32,
    /// Whether the rounds cross a network.
    pub has_network: bool,
}

struct TimerSeal {
    epoch: Epoch,
    sealed_at: Instant,
    /// Whether the previous epoch was sealed at the same time.
    is_empty: bool,
}

/// The times at which the timer has sealed the incomplete epochs.
#[derive(Default)]
pub(super) struct SealBacklog {
    seals: VecDeque<TimerSeal>,
    /// The time from the seal of the last complete epoch to its completion.
    last_latency: Duration,
    completed_at: Instant,
    /// By how much an empty epoch delays the next one. It is the interval until it has been measured.
    empty_epoch_time: Option<Duration>,
}

impl SealBacklog {
    pub fn record_seals(&mut self, now: Instant, epochs: Range<Epoch>) {
        self.seals.extend(epochs.clone().map(|epoch| TimerSeal {
            epoch,
            sealed_at: now,
            is_empty: epoch > epochs.start,
        }));
    }

    pub fn remove_complete_epochs(
        &mut self,
        now: Instant,
        first_incomplete_epoch: Epoch,
        interval: Duration,
    ) {
        while let Some(seal) = (self.seals).pop_front_if(|seal| seal.epoch < first_incomplete_epoch)
        {
            self.last_latency = now - seal.sealed_at;
            let gap = now - std::mem::replace(&mut self.completed_at, now).max(seal.sealed_at);
            // No epoch takes less time than an empty one.
            let estimate = self.empty_epoch_time.get_or_insert(interval);
            if seal.is_empty || gap < *estimate {
                *estimate = estimate.mul_f64(1.0 - SAMPLE_WEIGHT) + gap.mul_f64(SAMPLE_WEIGHT);
            }
        }
    }

    /// Returns how many empty epochs may follow a seal at `now`.
    pub fn get_max_padding_count(&self, now: Instant, max_epochs_in_flight: u64) -> u32 {
        let Some((newest, empty_epoch_time)) = self.seals.back().zip(self.empty_epoch_time) else {
            return 0;
        };
        let open_time = now - newest.sealed_at;
        let latency = self.last_latency.max(now - self.seals[0].sealed_at);
        let affordable_count = MAX_PADDING_FRACTION * open_time.div_duration_f64(empty_epoch_time);
        let run_length = MAX_IN_FLIGHT_FRACTION
            * max_epochs_in_flight as f64
            * open_time.div_duration_f64(latency);
        affordable_count.min(run_length.round() - 1.0) as u32
    }

    /// Returns the time before which a timer with `interval` must not seal, unless an epoch completes.
    ///
    /// The latency is divided among one epoch for each resource of `pipeline`, and one that waits. It is that
    /// of the last complete epoch, or the age that the oldest incomplete one has at the returned time if that
    /// is more. On a network, the usual latency is mostly that of packets, which occupy no resource.
    pub fn get_earliest_seal_time(
        &self,
        interval: Duration,
        pipeline: Pipeline,
    ) -> Option<Instant> {
        let usual_latency = USUAL_LATENCY.max(interval * MIN_LATENCY_INTERVALS);
        let (resource_count, packet_time) = match pipeline.has_network {
            true => (2 * pipeline.group_count, usual_latency),
            // The links between groups count as resources even so.
            false => (2 * pipeline.group_count - 1, Duration::ZERO),
        };
        let (oldest, newest) = (self.seals.front()?.sealed_at, self.seals.back()?.sealed_at);
        let latency_share = self.last_latency.saturating_sub(packet_time) / (resource_count + 1);
        let age_share = (newest - oldest).saturating_sub(packet_time) / resource_count;
        let is_behind = self.last_latency.max(newest - oldest) > usual_latency;
        is_behind.then(|| newest + latency_share.max(age_share))
    }
}

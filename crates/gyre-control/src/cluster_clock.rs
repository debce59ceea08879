//! The cluster's time: the median of the metadata replicas' wall clocks.
//!
//! Each replica reads the others' clocks with Cristian's algorithm. A reading is kept as an offset
//! from the local monotonic clock, so a jump of the local wall clock changes only its own vote.
//!
//! `sealed_at` never decreases, so a time that is too late outlasts its cause. No single clock may
//! therefore advance the time by a jump: a gap in the monotonic clock discards the readings, and a
//! forward step of the wall clock counts only once it has lasted, or the median shows it.

use std::collections::BTreeMap;
use std::time::Duration;

#[cfg(feature = "injected-bugs")]
use gyre_log::injected_bugs::{InjectedBug, is_injected};
use gyre_protocol::control::{ClockRequest, ClusterView, ControlPeerMessage, send_to_peer};
use gyre_protocol::{Instant, NodeId, Outbox, ServiceContext};

/// The time between two readings of a peer's clock.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// An older reading is discarded, because the clock may have been set since.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(5);
/// A slower reply is ignored. This bounds the error of a reading.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// Two clocks that differ by more than this disagree.
const MAX_SKEW_MICROS: i64 = 10_000_000;
/// An unconfirmed forward step of the local wall clock is ignored for its own length, up to this.
const MAX_STEP_DELAY: Duration = Duration::from_secs(900);

/// A wall clock minus the local monotonic clock, in microseconds.
type Offset = i64;

/// The bounds of a peer's offset.
struct Sample {
    min_offset: Offset,
    max_offset: Offset,
    received_at: Instant,
}

/// The cluster's time at one instant, in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterTime {
    /// Bounds of the true time that hold if at most one clock is wrong. Three clocks make them equal.
    Confirmed { earliest: u64, latest: u64 },
    /// No two clocks agree, so no deletion may depend on this time.
    Estimated(u64),
}

/// A metadata replica's readings of the other replicas' clocks.
#[derive(Default)]
pub(super) struct ClusterClock {
    samples: BTreeMap<NodeId, Sample>,
    /// The last confirmed offset, on which the time continues while no two clocks agree.
    holdover_offset: Option<Offset>,
    is_local_clock_wrong: bool,
    /// The last accepted offset of the local wall clock. A backward step is accepted at once.
    accepted_offset: Option<Offset>,
    /// The highest recently confirmed offset, and when it was last confirmed. A return to it is the
    /// correction of a backward step, and needs no delay.
    max_confirmed_offset: Option<(Offset, Instant)>,
    /// Since when the local wall clock has been ahead of `get_max_trusted_offset`.
    stepped_at: Option<Instant>,
    /// The end of the last gap in the monotonic clock. The offsets do not apply to earlier instants.
    continuous_since: Instant,
}

impl ClusterClock {
    /// Discards the offsets of the peers and the holdover, because the monotonic clock may have jumped to `now`.
    ///
    /// `max_confirmed_offset` stays, because a pause is such a gap too. A jump makes it too high by
    /// its length, but one of [`MAX_STEP_DELAY`] or more also makes it expire.
    pub fn discard_offsets(&mut self, now: Instant) {
        #[cfg(feature = "injected-bugs")]
        if is_injected(InjectedBug::TrustMonotonicClock) {
            return;
        }
        self.samples.clear();
        (self.holdover_offset, self.stepped_at, self.continuous_since) = (None, None, now);
    }

    /// Requests the readings that are due. It is called once per heartbeat.
    pub fn sample_peers(
        &mut self,
        now: Instant,
        context: &ServiceContext,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) {
        self.samples
            .retain(|_, sample| now - sample.received_at < MAX_SAMPLE_AGE);
        for peer in list_peers(context, view) {
            let sample = self.samples.get(&peer);
            if sample.is_none_or(|sample| now - sample.received_at >= SAMPLE_INTERVAL) {
                let request = ClockRequest {
                    incarnation: context.incarnation,
                    sent_at: now.since_origin(),
                };
                send_to_peer(outbox, peer, ControlPeerMessage::ReadClock(request));
            }
        }
        let wall_offset = read_wall_offset(context);
        self.accept_wall_offset(now, wall_offset);
        self.update_holdover(now, context, view, wall_offset);
    }

    /// Trusts the wall clock up to `sealed_at`, the latest in milliseconds. A clock that was behind at
    /// the start thus returns to that time at once.
    pub fn record_sealed_at(&mut self, now: Instant, sealed_at: u64) {
        let sealed_offset = sealed_at as i64 * 1000 - convert_to_micros(now);
        if (self.max_confirmed_offset)
            .is_some_and(|(offset, _)| sealed_offset - offset > MAX_SKEW_MICROS)
        {
            self.max_confirmed_offset = Some((sealed_offset, now));
        }
    }

    /// Returns the offset above which the local wall clock has made a forward step.
    fn get_max_trusted_offset(&self) -> Option<Offset> {
        (self.accepted_offset).max(self.max_confirmed_offset.map(|(offset, _)| offset))
    }

    /// Sets `accepted_offset` to `wall_offset`, unless that is a recent, unconfirmed forward step.
    fn accept_wall_offset(&mut self, now: Instant, wall_offset: Offset) {
        let step_micros = wall_offset - self.get_max_trusted_offset().unwrap_or(wall_offset);
        let is_within_skew = |offset: Offset| (wall_offset - offset).abs() <= MAX_SKEW_MICROS;
        // One peer confirms a step only until two clocks have agreed. From then on, only a new
        // median does, by raising `max_confirmed_offset`.
        let is_confirmed = self.max_confirmed_offset.is_none()
            && (self.samples.values()).any(|sample| is_within_skew(sample.max_offset));
        if step_micros > MAX_SKEW_MICROS && !is_confirmed {
            let delay = Duration::from_micros(step_micros as u64).min(MAX_STEP_DELAY);
            if now - *self.stepped_at.get_or_insert(now) < delay {
                return;
            }
        }
        self.accepted_offset = Some(wall_offset);
        self.stepped_at = None;
    }

    /// Returns the offset of the local wall clock, without a forward step that is not accepted yet.
    fn read_local_offset(&self, context: &ServiceContext) -> Offset {
        let wall_offset = read_wall_offset(context);
        #[cfg(feature = "injected-bugs")]
        if is_injected(InjectedBug::TrustWallClockStep) || is_injected(InjectedBug::TrustLocalClock)
        {
            return wall_offset;
        }
        self.get_max_trusted_offset()
            .filter(|max_offset| wall_offset - max_offset > MAX_SKEW_MICROS)
            .unwrap_or(wall_offset)
    }

    /// Returns the reply to `request`.
    pub fn answer_request(
        &self,
        now: Instant,
        context: &ServiceContext,
        request: ClockRequest,
    ) -> ControlPeerMessage {
        ControlPeerMessage::ClockReading {
            request,
            unix_time_micros: self.read_local_offset(context) + convert_to_micros(now),
        }
    }

    /// Records that the wall clock of `peer` showed `unix_time_micros` in reply to `request`.
    pub fn record_reading(
        &mut self,
        now: Instant,
        context: &ServiceContext,
        peer: NodeId,
        request: ClockRequest,
        unix_time_micros: i64,
    ) {
        let sent_at = Instant::from_origin(request.sent_at);
        if request.incarnation == context.incarnation && now - sent_at <= MAX_ROUND_TRIP {
            let sample = Sample {
                min_offset: unix_time_micros - convert_to_micros(now.max(sent_at)),
                max_offset: unix_time_micros - convert_to_micros(sent_at),
                received_at: now,
            };
            self.samples.insert(peer, sample);
        }
    }

    /// Returns the cluster's time at `instant`, or `None` while the first readings are outstanding.
    pub fn get_time_at(
        &self,
        instant: Instant,
        now: Instant,
        context: &ServiceContext,
        view: &ClusterView,
    ) -> Option<ClusterTime> {
        let instant = instant.max(self.continuous_since);
        let apply = |offset: Offset| (offset + convert_to_micros(instant)).max(0) as u64 / 1000;
        let is_outstanding = |peer| view.is_live(peer) && !self.samples.contains_key(&peer);
        let median_offsets = self.find_median_offsets(now, context, view);
        let estimate = match (median_offsets, self.holdover_offset) {
            (Some((low, high)), _) if high - low <= MAX_SKEW_MICROS => {
                return Some(ClusterTime::Confirmed {
                    earliest: apply(low),
                    latest: apply(high),
                });
            }
            (Some((low, high)), Some(holdover)) => holdover.clamp(low, high),
            (None, holdover) => holdover?,
            _ if list_peers(context, view).any(is_outstanding) => return None,
            // `sealed_at` never decreases, so a time that is too late does more harm.
            (Some((low, _)), None) => low,
        };
        Some(ClusterTime::Estimated(apply(estimate)))
    }

    /// Returns the lower and the upper median of the offsets, or `None` if the group has several
    /// replicas and only the local clock is known.
    fn find_median_offsets(
        &self,
        now: Instant,
        context: &ServiceContext,
        view: &ClusterView,
    ) -> Option<(Offset, Offset)> {
        let local_offset = self.read_local_offset(context);
        #[cfg(feature = "injected-bugs")]
        if is_injected(InjectedBug::TrustLocalClock) {
            return Some((local_offset, local_offset));
        }
        // Synchronized clocks thus yield exactly the local time, whatever the network's delay.
        let mut offsets: Vec<_> = list_peers(context, view)
            .filter_map(|peer| self.samples.get(&peer))
            .filter(|sample| now - sample.received_at < MAX_SAMPLE_AGE)
            .map(|sample| local_offset.clamp(sample.min_offset, sample.max_offset))
            .chain([local_offset])
            .collect();
        offsets.sort_unstable();
        let count = offsets.len();
        (count >= view.metadata_replicas.len().min(2))
            .then(|| (offsets[(count - 1) / 2], offsets[count / 2]))
    }

    /// Also warns when `wall_offset`, that of the local clock, starts to disagree with the median.
    fn update_holdover(
        &mut self,
        now: Instant,
        context: &ServiceContext,
        view: &ClusterView,
        wall_offset: Offset,
    ) {
        let Some((low, high)) = self.find_median_offsets(now, context, view) else {
            return;
        };
        if high - low <= MAX_SKEW_MICROS {
            self.holdover_offset = Some(high);
            let is_superseded = |(offset, confirmed_at): (Offset, Instant)| {
                offset - high <= MAX_SKEW_MICROS || now - confirmed_at >= MAX_STEP_DELAY
            };
            if self.max_confirmed_offset.is_none() {
                // A start ahead of the median is a forward step. Otherwise, replicas that restart in
                // turn during a step of all clocks would become a majority for it.
                self.accepted_offset = self.accepted_offset.min(Some(high));
            }
            if self.max_confirmed_offset.is_none_or(is_superseded) {
                self.max_confirmed_offset = Some((high, now));
            }
        }
        let skew_micros = (wall_offset - low).max(high - wall_offset);
        let is_wrong = skew_micros > MAX_SKEW_MICROS;
        if is_wrong && !self.is_local_clock_wrong {
            tracing::warn!(
                skew_seconds = skew_micros / 1_000_000,
                "this node's wall clock differs from the cluster's time; synchronize the clocks"
            );
        }
        self.is_local_clock_wrong = is_wrong;
    }
}

/// A replica that the view marks as down may still answer, and be part of the quorum.
fn list_peers(context: &ServiceContext, view: &ClusterView) -> impl Iterator<Item = NodeId> {
    let replicas = view.metadata_replicas.iter().copied();
    replicas.filter(|&node| node != context.node_id)
}

fn read_wall_offset(context: &ServiceContext) -> Offset {
    let monotonic_micros = convert_to_micros(context.clock.now());
    context.clock.unix_time_micros() as i64 - monotonic_micros
}

fn convert_to_micros(instant: Instant) -> i64 {
    instant.since_origin().as_micros() as i64
}

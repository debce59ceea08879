//! Chooses which instances of each sender deliver its batches.
//!
//! One instance is *preferred*, so that a payload crosses the network once per copy. The other is a
//! *standby*, and sends nothing. It becomes a *substitute*, and sends too, while the preferred one is
//! unreachable, stalled or slow. See `journal/machine-exchange.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::ClusterView;
use gyre_protocol::{Instant, NodeId};

use super::publisher::InstanceId;

/// The least time over which the arrivals from a sender are evaluated.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(450);

/// A sender is slow if the instance waits for its node alone for one part in this many of the time.
const SLOW_WAIT_DIVISOR: u32 = 4;

/// A receiver that is this many epochs behind the complete one has a twin that is ahead.
const MIN_LAG_EPOCH_COUNT: u64 = 8;

/// A substitution ends once the preferred instance delivers one in this many batches in time.
const TIMELY_BATCH_DIVISOR: u32 = 4;

/// The bounds of the time after a substitution for which slowness starts no other. It doubles after each
/// substitution that ends at its first evaluation, because both instances are then equally slow.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(16);

/// The batches of one sender since the last evaluation of its substitution.
struct Substitution {
    evaluation_time: Instant,
    /// Those from the preferred instance that arrived before the receiver had passed their round.
    timely_batch_count: u32,
    substitute_batch_count: u32,
}

impl Substitution {
    fn new(now: Instant) -> Self {
        Self {
            evaluation_time: now + EVALUATION_INTERVAL,
            timely_batch_count: 0,
            substitute_batch_count: 0,
        }
    }
}

/// The instances of one sender.
struct SenderSources {
    preferred_node: NodeId,
    standby_node: Option<NodeId>,
    /// A standby that never becomes a substitute. It needs the subscription to check its replay.
    successor_node: Option<NodeId>,
    substitution: Option<Substitution>,
    /// The sender's total wait time at the last evaluation.
    wait_time: Duration,
    backoff: Duration,
    backoff_end_time: Instant,
}

impl SenderSources {
    fn is_sending(&self, node: NodeId) -> bool {
        node == self.preferred_node
            || self.substitution.is_some() && self.standby_node == Some(node)
    }

    fn has_idle_standby(&self) -> bool {
        self.standby_node.is_some() && self.substitution.is_none()
    }

    /// Returns whether a substitution has started.
    fn start_substitution(&mut self, now: Instant) -> bool {
        let can_start = self.has_idle_standby();
        if can_start {
            self.substitution = Some(Substitution::new(now));
        }
        can_start
    }

    /// Ends the substitution if the preferred instance keeps pace, and returns whether it has.
    fn evaluate_substitution(&mut self, now: Instant) -> bool {
        let is_due = |substitution: &mut Substitution| now >= substitution.evaluation_time;
        let Some(substitution) = self.substitution.take_if(is_due) else {
            return false;
        };
        let keeps_pace = substitution.timely_batch_count * TIMELY_BATCH_DIVISOR
            > substitution.substitute_batch_count;
        if keeps_pace {
            self.backoff_end_time = now + self.backoff;
            self.backoff = (2 * self.backoff).min(MAX_BACKOFF);
        } else {
            (self.substitution, self.backoff) = (Some(Substitution::new(now)), MIN_BACKOFF);
        }
        keeps_pace
    }
}

/// The sources of one receiving instance.
#[derive(Default)]
pub struct SourceSelector {
    senders: BTreeMap<usize, SenderSources>,
    /// The node of the receiving instance.
    node: Option<NodeId>,
    evaluated_at: Instant,
    /// The time and the receiver's total busy time at the last [`Self::evaluate_lag`].
    lag_sample: Option<(Instant, Duration)>,
    has_changed: bool,
    /// Whether the last changed sources included a substitute. It only saves a lookup per batch.
    has_substitutes: bool,
}

impl SourceSelector {
    /// Follows the placement of `senders` in `view`, for the instance of `receiver` on `node`.
    ///
    /// A sender's instance on `node` is preferred, and otherwise the one in the same role. The primaries
    /// and the copies therefore depend on different nodes. Without `has_permanent_copies`, a copy is
    /// the target of a move, and all primaries are preferred.
    pub fn adopt_view(
        &mut self,
        view: &ClusterView,
        (receiver, node): InstanceId,
        senders: &[usize],
        has_permanent_copies: bool,
        now: Instant,
    ) {
        self.node = Some(node);
        let is_copy = view.workers[receiver].primary != node;
        for &sender in senders {
            let (primary, copy) = (view.workers[sender].primary, view.workers[sender].copy);
            let is_preferred =
                |copy| has_permanent_copies && (copy == node || is_copy && primary != node);
            match copy {
                Some(copy) if is_preferred(copy) => {
                    self.set_nodes(sender, copy, Some(primary), now)
                }
                _ => self.set_nodes(sender, primary, copy, now),
            }
            self.set_successor(sender, view.workers[sender].successor);
        }
        self.substitute_nodes(now, |preferred_node| !view.is_live(preferred_node));
    }

    /// Sets the instances of `sender`. One that is sending continues until the preferred one keeps pace.
    fn set_nodes(
        &mut self,
        sender: usize,
        preferred_node: NodeId,
        standby_node: Option<NodeId>,
        now: Instant,
    ) {
        let sources = self.senders.entry(sender).or_insert_with(|| {
            self.has_changed = true;
            SenderSources {
                preferred_node,
                standby_node,
                successor_node: None,
                substitution: None,
                wait_time: Duration::ZERO,
                backoff: MIN_BACKOFF,
                backoff_end_time: now,
            }
        });
        if (sources.preferred_node, sources.standby_node) != (preferred_node, standby_node) {
            let is_sending = standby_node.is_some_and(|node| sources.is_sending(node));
            sources.substitution = is_sending.then(|| Substitution::new(now));
            (sources.preferred_node, sources.standby_node) = (preferred_node, standby_node);
            self.has_changed = true;
        }
    }

    fn set_successor(&mut self, sender: usize, node: Option<NodeId>) {
        if let Some(sources) = self.senders.get_mut(&sender) {
            self.has_changed |= std::mem::replace(&mut sources.successor_node, node) != node;
        }
    }

    /// Returns the node of the preferred instance of `sender`.
    pub fn get_preferred_node(&self, sender: usize) -> NodeId {
        self.senders[&sender].preferred_node
    }

    /// Returns whether the preferred instance of `sender` is on the receiver's node.
    pub fn is_local(&self, sender: usize) -> bool {
        self.node == Some(self.get_preferred_node(sender))
    }

    /// Returns whether `sender` has two instances.
    pub fn has_standby(&self, sender: usize) -> bool {
        self.senders[&sender].standby_node.is_some()
    }

    /// Returns whether [`Self::substitute_senders`] would change anything.
    pub fn can_substitute(&self, senders: &[usize]) -> bool {
        (senders.iter()).any(|sender| self.senders[sender].has_idle_standby())
    }

    /// Makes the standby of each of `senders` a substitute.
    pub fn substitute_senders(&mut self, now: Instant, senders: &[usize]) {
        for (sender, sources) in &mut self.senders {
            self.has_changed |= senders.contains(sender) && sources.start_substitution(now);
        }
    }

    /// Makes the standby a substitute for each preferred instance whose node `is_unreachable`.
    pub fn substitute_nodes(&mut self, now: Instant, is_unreachable: impl Fn(NodeId) -> bool) {
        for sources in self.senders.values_mut() {
            self.has_changed |=
                is_unreachable(sources.preferred_node) && sources.start_substitution(now);
        }
    }

    /// Counts a batch from `node`. `is_timely` returns whether the receiver has yet to pass its round.
    pub fn record_batch(&mut self, (sender, node): InstanceId, is_timely: impl FnOnce() -> bool) {
        if self.has_substitutes
            && let Some(sources) = self.senders.get_mut(&sender)
            && let Some(substitution) = &mut sources.substitution
        {
            match node == sources.preferred_node {
                true => substitution.timely_batch_count += u32::from(is_timely()),
                false => substitution.substitute_batch_count += 1,
            }
        }
    }

    /// Ends the substitutions that are no longer needed, and starts those of slow senders.
    ///
    /// `get_wait_time` returns the total time for which the instance has waited for a sender's node alone.
    pub fn evaluate_senders(&mut self, now: Instant, get_wait_time: impl Fn(usize) -> Duration) {
        let elapsed_time = now - self.evaluated_at;
        let is_wait_due = elapsed_time >= EVALUATION_INTERVAL;
        if is_wait_due {
            self.evaluated_at = now;
        }
        for (&sender, sources) in &mut self.senders {
            self.has_changed |= sources.evaluate_substitution(now);
            if is_wait_due {
                let previous_time =
                    std::mem::replace(&mut sources.wait_time, get_wait_time(sender));
                // The workers of a group within one node always wait for that node alone.
                let is_slow = self.node != Some(sources.preferred_node)
                    && (sources.wait_time - previous_time) * SLOW_WAIT_DIVISOR > elapsed_time;
                self.has_changed |=
                    is_slow && now >= sources.backoff_end_time && sources.start_substitution(now);
            }
        }
    }

    /// Substitutes all remote senders if the receiver lags by `lag_epoch_count` although it is often
    /// idle, as its total `busy_time` shows.
    ///
    /// Its preferred senders are then too slow together, so that no wait singles one out. The
    /// standbys have produced the batches of the complete epochs already. If the receiver's own machine
    /// is the slow one, its preferred senders keep pace, and the backoff spares the standbys.
    pub fn evaluate_lag(&mut self, now: Instant, lag_epoch_count: u64, busy_time: Duration) {
        let Some((sampled_at, previous_time)) = self.lag_sample.replace((now, busy_time)) else {
            return;
        };
        let (elapsed_time, node) = (now - sampled_at, self.node);
        let idle_time = elapsed_time.saturating_sub(busy_time - previous_time);
        if lag_epoch_count >= MIN_LAG_EPOCH_COUNT && idle_time * SLOW_WAIT_DIVISOR > elapsed_time {
            for sources in self.senders.values_mut() {
                self.has_changed |= Some(sources.preferred_node) != node
                    && now >= sources.backoff_end_time
                    && sources.start_substitution(now);
            }
        }
    }

    /// Returns each instance with whether it is a standby, if that has changed since the last call.
    pub fn take_changed_sources(&mut self) -> Option<impl Iterator<Item = (InstanceId, bool)>> {
        std::mem::take(&mut self.has_changed).then(|| {
            self.has_substitutes = self
                .senders
                .values()
                .any(|sources| sources.substitution.is_some());
            self.senders.iter().flat_map(|(&sender, sources)| {
                let nodes = [sources.preferred_node].into_iter();
                (nodes
                    .chain(sources.standby_node)
                    .chain(sources.successor_node))
                .map(move |node| ((sender, node), !sources.is_sending(node)))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: usize = 5;
    const PREFERRED: NodeId = NodeId(1);
    const STANDBY: NodeId = NodeId(2);

    fn get_time(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    fn create_selector() -> SourceSelector {
        let mut selector = SourceSelector::default();
        selector.set_nodes(SENDER, PREFERRED, Some(STANDBY), Instant::ZERO);
        assert_eq!(take_sending_nodes(&mut selector), Some(vec![PREFERRED]));
        selector
    }

    fn take_sending_nodes(selector: &mut SourceSelector) -> Option<Vec<NodeId>> {
        let sources = selector.take_changed_sources()?;
        Some(Vec::from_iter(sources.filter_map(
            |((_, node), is_standby)| (!is_standby).then_some(node),
        )))
    }

    #[test]
    fn substitution_lasts_until_the_preferred_instance_keeps_pace() {
        let mut selector = create_selector();
        selector.substitute_nodes(Instant::ZERO, |node| node == PREFERRED);
        let expected_nodes = Some(vec![PREFERRED, STANDBY]);
        assert_eq!(take_sending_nodes(&mut selector), expected_nodes);
        for (time_ms, timely_count, expected_nodes) in [
            (500, 0, None),
            (1000, 10, None),
            (1500, 50, Some(vec![PREFERRED])),
        ] {
            for index in 0..100 {
                selector.record_batch((SENDER, STANDBY), || true);
                selector.record_batch((SENDER, PREFERRED), || index < timely_count);
            }
            selector.evaluate_senders(get_time(time_ms), |_| Duration::ZERO);
            assert_eq!(take_sending_nodes(&mut selector), expected_nodes);
        }
    }

    #[test]
    fn receiver_that_lags_while_it_is_idle_substitutes_its_senders() {
        for (lag_epoch_count, busy_ms, is_substituted) in
            [(8, 100, true), (8, 240, false), (3, 100, false)]
        {
            let mut selector = create_selector();
            selector.evaluate_lag(Instant::ZERO, 0, Duration::ZERO);
            selector.evaluate_lag(
                get_time(250),
                lag_epoch_count,
                Duration::from_millis(busy_ms),
            );
            let expected_nodes = is_substituted.then(|| vec![PREFERRED, STANDBY]);
            assert_eq!(take_sending_nodes(&mut selector), expected_nodes);
        }
    }

    #[test]
    fn lagging_receiver_rarely_substitutes_a_sender_that_keeps_pace() {
        let mut selector = create_selector();
        let mut substituted_count = 0;
        for time_ms in (0..60_000).step_by(250) {
            selector.record_batch((SENDER, PREFERRED), || true);
            selector.evaluate_senders(get_time(time_ms), |_| Duration::ZERO);
            selector.evaluate_lag(get_time(time_ms), MIN_LAG_EPOCH_COUNT, Duration::ZERO);
            take_sending_nodes(&mut selector);
            substituted_count += usize::from(selector.senders[&SENDER].is_sending(STANDBY));
        }
        assert!((1..24).contains(&substituted_count), "{substituted_count}");
    }

    #[test]
    fn sender_on_the_same_node_is_never_slow() {
        let mut selector = create_selector();
        selector.node = Some(PREFERRED);
        selector.evaluate_senders(get_time(500), |_| Duration::from_millis(400));
        assert_eq!(take_sending_nodes(&mut selector), None);
    }

    #[test]
    fn former_source_sends_while_a_new_instance_restores() {
        let mut selector = create_selector();
        selector.set_nodes(SENDER, NodeId(3), Some(PREFERRED), Instant::ZERO);
        let expected_nodes = Some(vec![NodeId(3), PREFERRED]);
        assert_eq!(take_sending_nodes(&mut selector), expected_nodes);
    }

    #[test]
    fn sender_whose_instances_are_equally_slow_is_rarely_substituted() {
        let mut selector = create_selector();
        let mut start_times = Vec::new();
        for time_ms in (500..40_000).step_by(500) {
            selector.record_batch((SENDER, PREFERRED), || true);
            selector.evaluate_senders(get_time(time_ms), |_| Duration::from_millis(time_ms / 2));
            if take_sending_nodes(&mut selector).is_some_and(|nodes| nodes.contains(&STANDBY)) {
                start_times.push(time_ms);
            }
        }
        assert_eq!(start_times, [500, 1500, 3000, 5500, 10_000, 18_500, 35_000]);
    }
}

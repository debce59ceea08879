//! Keeps the epochs of all partitions in step.
//!
//! Only the leader of partition 0 has a seal timer. It announces each seal to the other nodes in at
//! most two hops, and every leader seals up to the highest epoch it has heard of. So partitions
//! cannot drift apart, and one node decides when to hold an epoch open. Nothing is lost by having
//! one timer: an epoch cannot complete without partition 0 anyway.
//!
//! A seal is announced only once it has committed. So the timer of a deposed leader seals nothing. A
//! batch with a `seal_epoch` seals its own partition first, and no other partition can close the epoch
//! while the batch could still be lost.
//!
//! An empty epoch costs as many wakeups as a full one. So an idle cluster seals several epochs at
//! once, at the same average rate, until a leader reports a batch.

use std::sync::Arc;
use std::time::Duration;

use gyre_log::partition::Partitions;
use gyre_protocol::control::{ClusterView, ControlMessage};
use gyre_protocol::input::{PeerBody, PeerQueue, list_seal_branches};
use gyre_protocol::{Address, ClusterConfig, Epoch, Instant, NodeId, Outbox, Settings};

use crate::backlog::{Pipeline, SealBacklog};

/// The delay after which the seal of an incomplete epoch is announced again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);
/// The seals that the timer proposes ahead of their commit, apart from one run of an idle cluster.
const MAX_UNCOMMITTED_SEALS: u64 = 2;
/// The cluster is idle after this many epochs without a known batch.
const IDLE_EPOCH_COUNT: u64 = 50;
/// The longest time between two runs of seals in an idle cluster.
const MAX_IDLE_INTERVAL: Duration = Duration::from_millis(400);
/// A leader reports a batch if none is known in the last one to two times this many epochs. The
/// count differs between nodes, so that under steady input a few reports suppress all others.
const REPORT_EPOCH_COUNT: u64 = 20;

pub(super) struct Sealer {
    node: NodeId,
    cluster: Arc<ClusterConfig>,
    interval: Duration,
    /// The version of the cluster settings that `interval` is from.
    settings_version: u64,
    /// The highest version known to have changed the interval. The timer waits for those settings.
    interval_version: u64,
    /// The factor that a deployment applies to `interval`, and when it expires.
    throttle: Option<(u32, Instant)>,
    max_epochs_in_flight: u64,
    backlog: SealBacklog,
    /// The last epoch that this node knows some partition to have sealed.
    sealed_epoch: Option<Epoch>,
    /// The value of `sealed_epoch` at the last [`Self::report_seal`].
    reported_epoch: Option<Epoch>,
    /// A recent epoch with a batch, as far as partition 0's leader has been told.
    active_epoch: Epoch,
    /// Present while this node leads partition 0 and the timer runs.
    next_seal_at: Option<Instant>,
    /// How long an idle cluster postpones the seal that is due at `next_seal_at`.
    idle_delay: Duration,
    /// The time until which `backlog` postpones that seal.
    earliest_seal_at: Option<Instant>,
    announced_epoch: Option<Epoch>,
    announced_at: Instant,
    repeat_count: usize,
}

impl Sealer {
    pub fn new(node: NodeId, cluster: Arc<ClusterConfig>, settings: &Settings) -> Self {
        Self {
            node,
            cluster,
            interval: settings.epoch_interval,
            settings_version: 0,
            interval_version: 0,
            throttle: None,
            max_epochs_in_flight: settings.max_epochs_in_flight as u64,
            backlog: SealBacklog::default(),
            sealed_epoch: None,
            reported_epoch: None,
            active_epoch: 0,
            next_seal_at: None,
            idle_delay: Duration::ZERO,
            earliest_seal_at: None,
            announced_epoch: None,
            announced_at: Instant::ZERO,
            repeat_count: 0,
        }
    }

    pub fn set_interval(&mut self, interval: Duration, settings_version: u64) {
        self.settings_version = settings_version;
        if std::mem::replace(&mut self.interval, interval) != interval {
            (self.next_seal_at, self.idle_delay) = (None, Duration::ZERO);
            self.record_interval_version(settings_version);
        }
    }

    /// Multiplies the interval by `interval_factor` until `expires_at`.
    pub fn set_throttle(&mut self, interval_factor: u32, expires_at: Instant) {
        self.throttle = Some((interval_factor, expires_at));
    }

    pub fn interval_version(&self) -> u64 {
        self.interval_version
    }

    pub fn record_interval_version(&mut self, version: u64) {
        self.interval_version = self.interval_version.max(version);
    }

    pub fn sealed_epoch(&self) -> Option<Epoch> {
        self.sealed_epoch
    }

    pub fn record_sealed_epoch(&mut self, epoch: Option<Epoch>) {
        if let Some(new_epoch) = epoch.filter(|_| epoch > self.sealed_epoch) {
            self.sealed_epoch = epoch;
            gyre_protocol::trace::record_event(format_args!("sealed {new_epoch}"));
        }
    }

    /// Tells the Control service of a metadata replica about a new seal, for its `sealed_at`.
    pub fn report_seal(&mut self, now: Instant, view: &ClusterView, outbox: &mut Outbox) {
        if let Some(epoch) = self.sealed_epoch
            && self.reported_epoch.replace(epoch) != Some(epoch)
            && view.metadata_replicas.contains(&self.node)
        {
            let message = ControlMessage::Sealed {
                epoch,
                since_origin: now.since_origin(),
            };
            outbox.send(Address::control(self.node), message);
        }
    }

    pub fn active_epoch(&self) -> Epoch {
        self.active_epoch
    }

    pub fn record_active_epoch(&mut self, epoch: Epoch) {
        self.active_epoch = self.active_epoch.max(epoch);
    }

    /// Notes that a batch has arrived for `partition`, and tells partition 0 if that is news.
    pub fn record_batch(&mut self, partition: usize, view: &ClusterView, peers: &mut PeerQueue) {
        let open_epoch = self.sealed_epoch.map_or(0, |epoch| epoch + 1);
        let max_age = REPORT_EPOCH_COUNT + u64::from(self.node.0) % REPORT_EPOCH_COUNT;
        if partition == 0 {
            self.record_active_epoch(open_epoch);
        } else if open_epoch >= self.active_epoch + max_age && !self.interval.is_zero() {
            self.active_epoch = open_epoch;
            let create_body = || PeerBody::Announce {
                forward_to: Vec::new(),
            };
            peers.extend(
                view.partitions[0]
                    .replicas
                    .iter()
                    .map(|&node| (node, create_body())),
            );
        }
    }

    /// Proposes the seals that are due in the partitions that this node leads.
    pub fn poll<Ticket>(
        &mut self,
        now: Instant,
        partitions: &mut Partitions<Ticket>,
        view: &ClusterView,
        peers: &mut PeerQueue,
    ) {
        let open_epoch = partitions.get_highest_open_epoch();
        let committed_epoch = open_epoch.and_then(|epoch| epoch.checked_sub(1));
        let is_first_to_know = committed_epoch > self.sealed_epoch;
        self.record_sealed_epoch(committed_epoch);
        let first_incomplete_epoch = partitions.environment_mut().first_incomplete_epoch;
        let due_epoch = self.run_timer(now, partitions, view, first_incomplete_epoch);
        if let Some(epoch) = due_epoch {
            gyre_protocol::trace::record_event(format_args!("seal {epoch}"));
        }
        partitions.seal_through(|partition| match partition {
            0 => self.sealed_epoch.max(due_epoch),
            _ => self.sealed_epoch,
        });
        let Some(sealed_epoch) = self.sealed_epoch else {
            return;
        };

        let is_new = self.sealed_epoch > self.announced_epoch;
        let is_stalled =
            sealed_epoch >= first_incomplete_epoch && now >= self.announced_at + REPEAT_INTERVAL;
        if is_first_to_know || partitions.get_leader_term(0).is_some() && (is_new || is_stalled) {
            self.repeat_count = if is_new { 0 } else { self.repeat_count + 1 };
            self.announced_epoch = self.sealed_epoch;
            self.announced_at = now;
            self.announce(view, peers);
        }
    }

    /// Returns the last epoch that partition 0 must seal, if the timer has fired.
    fn run_timer<Ticket>(
        &mut self,
        now: Instant,
        partitions: &Partitions<Ticket>,
        view: &ClusterView,
        first_incomplete_epoch: Epoch,
    ) -> Option<Epoch> {
        let is_running = !self.interval.is_zero() && self.settings_version >= self.interval_version;
        // Epoch 0 is sealed only on request.
        let open_epoch = partitions.get_proposed_open_epoch(0);
        let Some(open_epoch) = open_epoch.filter(|&epoch| epoch > 0 && is_running) else {
            (self.next_seal_at, self.backlog) = (None, SealBacklog::default());
            return None;
        };
        self.backlog
            .remove_complete_epochs(now, first_incomplete_epoch, self.interval);
        // No limit applies to this seal, because only the rollout may be able to complete an epoch.
        if view.find_rollout_seal_epoch() >= Some(open_epoch) {
            return Some(open_epoch);
        }
        self.throttle
            .take_if(|&mut (_, expires_at)| now >= expires_at);
        let interval = self.interval * self.throttle.map_or(1, |(factor, _)| factor.max(1));
        // The end of a throttle also shortens the open epoch.
        let seal_at = self.next_seal_at.unwrap_or(now).min(now + interval);
        self.next_seal_at = Some(seal_at);
        let committed_state = partitions.groups().get_state(0);
        let committed_open_epoch = committed_state.map_or(0, |state| state.open_epoch());
        let run_length = match open_epoch >= self.active_epoch + IDLE_EPOCH_COUNT {
            true => ((MAX_IDLE_INTERVAL.as_nanos() / interval.as_nanos()) as u64)
                .min(self.max_epochs_in_flight / 2),
            false => 1,
        };
        // The first batch ends the delay, but the epochs that were postponed are still due.
        let postponed_time = std::mem::replace(
            &mut self.idle_delay,
            interval * run_length.saturating_sub(1) as u32,
        );
        let padding_time =
            interval * (self.backlog).get_max_padding_count(now, self.max_epochs_in_flight);
        let due_count = 1
            + ((now - seal_at)
                .min(postponed_time.max(padding_time))
                .as_nanos()
                / interval.as_nanos()) as u64;
        self.earliest_seal_at = None;
        if now < seal_at + self.idle_delay {
            return None;
        }
        let group_count = view.get_worker_layout(&self.cluster).groups().count() as u32;
        // A pipeline must not reach this limit in a burst, because that would create a large epoch.
        let max_incomplete_count = self.max_epochs_in_flight * u64::from(group_count);
        let end_epoch = (open_epoch + due_count).min(first_incomplete_epoch + max_incomplete_count);
        let pipeline = Pipeline {
            group_count,
            has_network: view.nodes.len() > 1 && !self.cluster.is_on_one_machine(),
        };
        self.earliest_seal_at = self.backlog.get_earliest_seal_time(interval, pipeline);
        if open_epoch < end_epoch
            && open_epoch < committed_open_epoch + MAX_UNCOMMITTED_SEALS
            && self.earliest_seal_at <= Some(now)
        {
            let seal_at = seal_at + interval * (due_count - 1) as u32;
            // Keep the rate despite late wake-ups, but do not make up for a long delay.
            let is_on_time = now - seal_at < padding_time.clamp(interval / 2, interval);
            self.next_seal_at = Some(if is_on_time { seal_at } else { now } + interval);
            self.backlog.record_seals(now, open_epoch..end_epoch);
            return Some(end_epoch - 1);
        }
        None
    }

    /// Returns when the timer fires. An overdue seal waits for a commit or a completion instead,
    /// and either causes a poll.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let due_at = Some(self.next_seal_at? + self.idle_delay);
        (due_at.max(self.earliest_seal_at)).filter(|&seal_at| seal_at > now)
    }

    /// Tells every live node with a replica of a partition or of the metadata group. A node that
    /// misses it hears the epoch in the next message from any other Log service.
    fn announce(&self, view: &ClusterView, peers: &mut PeerQueue) {
        for mut branch in list_seal_branches(view, self.node, self.repeat_count) {
            let forward_to = branch.split_off(1);
            peers.push((branch[0], PeerBody::Announce { forward_to }));
        }
    }
}

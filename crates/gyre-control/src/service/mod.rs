//! The Control service, which runs on every node.

mod clock_regression;
mod commands;
mod commit_latency;
mod formation;
mod history_guard;
mod leadership;
mod lost_nodes;
mod max_age;
mod memory_monitor;
mod peer_messages;
mod preconnect;
mod publisher;
mod requests;
mod settings;
mod speed_monitor;
#[cfg(test)]
mod tests;
mod view_gossip;
mod witness_read;
mod witness_write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    ClusterView, ControlMessage, ControlPeerMessage, InitialPlacement, LeaderPath, NodeReport,
    WaitCause, WorkerReport, build_initial_view, send_to_peer,
};
use gyre_protocol::metrics::Metric;
use gyre_protocol::{
    Address, Fatal, Instant, Message, NodeId, Notice, Outbox, Service, ServiceContext,
};

use self::commit_latency::CommitLatencyMonitor;
use self::formation::FormationGuard;
use self::history_guard::HistoryGuard;
use self::leadership::Leadership;
use self::memory_monitor::{MemoryMonitor, MemoryPhase};
use self::preconnect::PreconnectQueue;
use self::publisher::NoticePublisher;
use self::requests::{ReadRequester, Requests};
use self::settings::SettingsAdoption;
use self::speed_monitor::SpeedMonitor;
use self::view_gossip::ViewGossip;
use self::witness_read::WitnessRead;
use super::cluster_clock::ClusterClock;
use super::feed::MetadataFeed;
use super::metadata::MetadataReplica;
use super::node_report::Reporter;
use super::offers::Offers;
use super::peer_monitor::PeerMonitor;
use super::reads::ReadBatcher;
use super::running_clock::{MAX_POLL_GAP, RunningClock};
use super::seal_times::SealTimes;
use super::tree::{Children, ReadRelay, Uplink, get_min_read_interval};
use super::view_file::load_view;

/// Client requests fail after this many failure timeouts, which outlasts a change of leader.
const REQUEST_TIMEOUT_IN_TIMEOUTS: u32 = 4;

/// Connects a node with the metadata group, and runs the controller while the node leads it.
pub struct ControlService {
    context: ServiceContext,
    /// That of the first deployment.
    layout: Arc<InitialPlacement>,
    /// The first view, which the first leader commits.
    initial_view: Arc<ClusterView>,
    feed: MetadataFeed,
    history_guard: HistoryGuard,
    formation_guard: FormationGuard,
    publisher: NoticePublisher,
    settings_adoption: SettingsAdoption,
    replica: MetadataReplica,
    witness_read: WitnessRead,
    leadership: Option<Leadership>,
    is_leader_metric: Metric,
    commit_latency: CommitLatencyMonitor,
    cluster_clock: ClusterClock,
    running_clock: RunningClock,
    /// When this process has last led with a confirmed time, and that time.
    last_confirmed_time: Option<(Instant, u64)>,
    polled_at: Instant,
    seal_times: SealTimes,
    /// Whether any leader has seen the whole cluster running since this process started.
    has_cluster_started: bool,

    monitor: PeerMonitor,
    uplink: Uplink,
    children: Children,
    view_gossip: ViewGossip,
    /// The parent and the leader's term under which messages were last sent upward.
    path: Option<(NodeId, Option<u64>)>,
    /// The last poll at which this node had a path to the leader.
    leader_reached_at: Option<Instant>,

    reporter: Reporter,
    memory_monitor: MemoryMonitor,
    speed_monitor: SpeedMonitor,
    preconnect_queue: PreconnectQueue,
    /// The unreachable nodes in the last report.
    reported_suspects: Vec<NodeId>,
    /// Reports of this node and its subtree that leave with the next heartbeat.
    pending_reports: BTreeMap<NodeId, NodeReport>,
    offers: Offers,
    reads: ReadBatcher<ReadRequester>,
    read_relay: ReadRelay,
    requests: Requests,
    /// The last node that a metadata replica has refused to treat as lost, and when.
    last_loss_refusal: Option<(NodeId, Instant)>,

    /// The deadline that the last poll returned.
    deadline: Instant,
    next_tick_at: Instant,
    next_heartbeat_at: Instant,
    next_report_at: Instant,
}

impl ControlService {
    /// Opens the node's replica of the metadata group, if it has one, and its last known view.
    pub fn new(context: ServiceContext) -> Result<Self, Fatal> {
        let (node, settings) = (context.node_id, &context.settings);
        let initial_view = Arc::new(build_initial_view(&context.cluster));
        let stored_view = load_view(&*context.file_system, context.cluster.cluster_id)?;
        let view = stored_view.map_or_else(|| Arc::clone(&initial_view), Arc::new);
        let request_timeout = settings.failure_timeout * REQUEST_TIMEOUT_IN_TIMEOUTS;
        let retry_interval = settings.failure_timeout / 2;
        let mut reads = ReadBatcher::new(context.random_seed, request_timeout, retry_interval);
        reads.add_reader(context.clock.now(), ReadRequester::Startup);
        Ok(Self {
            layout: Arc::new(InitialPlacement::new(&context.cluster)),
            history_guard: HistoryGuard::open(&context)?,
            formation_guard: FormationGuard::new(),
            publisher: NoticePublisher::new(&context, &view),
            replica: MetadataReplica::open(&context, &initial_view)?,
            witness_read: WitnessRead::default(),
            leadership: None,
            settings_adoption: SettingsAdoption::new(context.clock.now()),
            is_leader_metric: context.metrics.register_gauge(
                "metadata_leader",
                "Whether this node leads the metadata group.",
                &[],
            ),
            commit_latency: CommitLatencyMonitor::default(),
            cluster_clock: ClusterClock::default(),
            running_clock: RunningClock::default(),
            last_confirmed_time: None,
            polled_at: Instant::ZERO,
            seal_times: SealTimes::default(),
            has_cluster_started: false,
            monitor: PeerMonitor::new(node, settings),
            uplink: Uplink::new(node, settings),
            children: Children::new(settings),
            view_gossip: ViewGossip::new(settings),
            path: None,
            leader_reached_at: None,
            reporter: Reporter::new(&context),
            memory_monitor: MemoryMonitor::new(&context),
            speed_monitor: SpeedMonitor::default(),
            preconnect_queue: PreconnectQueue::default(),
            reported_suspects: Vec::new(),
            pending_reports: BTreeMap::new(),
            offers: Offers::new(retry_interval),
            reads,
            read_relay: ReadRelay::default(),
            requests: Requests::new(context.random_seed),
            last_loss_refusal: None,
            deadline: Instant::ZERO,
            next_tick_at: Instant::ZERO,
            next_heartbeat_at: Instant::ZERO,
            next_report_at: Instant::ZERO,
            feed: MetadataFeed::new(view),
            initial_view,
            context,
        })
    }

    fn get_root(&self, now: Instant) -> Option<LeaderPath> {
        match &self.leadership {
            Some(leadership) => Some(LeaderPath {
                leader: self.context.node_id,
                term: leadership.term(),
                history_id: leadership.history_id(),
                depth: 0,
                has_started: self.has_cluster_started,
            }),
            None => self.uplink.get_root(now),
        }
    }

    fn build_ping(&self, stale_view_version: Option<u64>) -> ControlPeerMessage {
        ControlPeerMessage::Ping {
            stale_view_version,
            history_id: self.context.history.get_id(),
        }
    }

    fn handle_worker_report(&mut self, now: Instant, report: WorkerReport) {
        if let Some(wait) = &report.wait
            && report.generation == self.feed.view().generation
            && wait.duration >= self.context.settings.failure_timeout / 2
            && let WaitCause::Neighbors(neighbors) = &wait.cause
        {
            for &neighbor in neighbors {
                self.monitor
                    .suspect_node(now, self.feed.view().workers[neighbor].primary);
            }
        }
        self.reporter
            .record_worker(now, report, self.feed.complete_epoch());
    }

    /// Hands `report` to the local controller, or queues it for the parent.
    fn relay_report(&mut self, now: Instant, report: NodeReport) {
        if let Some(leadership) = &mut self.leadership {
            return leadership.record_report(now, report, &mut self.monitor);
        }
        let view = self.feed.view();
        if report
            .unreachable_nodes
            .iter()
            .any(|&node| view.is_live(node))
        {
            self.next_heartbeat_at = now;
        }
        self.pending_reports.insert(report.node, report);
    }

    /// Runs the timers of memory sampling, failure detection and the tree.
    fn run_tick(&mut self, now: Instant) {
        let phase = match self.feed.complete_epoch() {
            None => MemoryPhase::InitialLoad,
            Some(_) if self.reporter.is_restoring() => MemoryPhase::Restore,
            Some(_) => MemoryPhase::Stream,
        };
        if let Some(usage) =
            self.memory_monitor
                .sample_usage(now, &self.context, self.feed.view(), phase)
        {
            self.reporter.record_memory(usage);
        }
        self.sample_speed(now);
        self.children.probe_silent_children(now, &mut self.monitor);
        for node in self.list_awaited_nodes() {
            self.monitor.suspect_node(now, node);
        }
        if self.leadership.is_none() {
            self.uplink
                .probe_candidates(now, self.feed.view(), &mut self.monitor);
        }
        self.next_tick_at = now + self.get_tick_interval();
    }

    fn get_tick_interval(&self) -> Duration {
        self.context.settings.heartbeat_interval / 4
    }

    /// Returns whether to send a heartbeat. It may leave a tick early, which saves a wakeup.
    fn is_heartbeat_due(&self, now: Instant) -> bool {
        now + self.get_tick_interval() >= self.next_heartbeat_at
    }

    /// Returns when a timer needs to run. While all is well, that is only when a neighbor would
    /// count as silent, and the next message postpones it.
    fn get_timer_deadline(&self, now: Instant) -> Instant {
        let parent_deadline = self
            .leadership
            .is_none()
            .then(|| self.uplink.get_silence_deadline());
        let probe_deadline = self.monitor.has_recent_probe(now).then_some(now);
        let deadlines = [
            parent_deadline,
            probe_deadline,
            self.children.get_silence_deadline(),
        ];
        let read_deadline = self.get_root(now).and(self.reads.get_deadline());
        (deadlines.into_iter().flatten())
            .map(|deadline| deadline.max(self.next_tick_at))
            .chain(read_deadline)
            .chain(self.read_relay.get_deadline())
            .chain(self.requests.get_deadline(now))
            .fold(self.next_heartbeat_at, Instant::min)
    }

    /// Builds this node's report if one is due.
    fn report_state(&mut self, now: Instant) {
        let suspects = self.monitor.list_unreachable_nodes(now);
        let is_heartbeat_due = self.is_heartbeat_due(now);
        let is_due = now >= self.next_report_at || self.reporter.has_significant_change();
        if (is_due && is_heartbeat_due)
            || self.reporter.has_urgent_change()
            || suspects != self.reported_suspects
        {
            self.reported_suspects.clone_from(&suspects);
            // Half a heartbeat early, so that rounding never postpones a report by a whole one.
            let settings = &self.context.settings;
            self.next_report_at = now
                + settings
                    .failure_timeout
                    .saturating_sub(settings.heartbeat_interval / 2);
            let report =
                self.reporter
                    .build_report(self.feed.view(), self.feed.complete_epoch(), suspects);
            self.relay_report(now, report);
        }
    }

    /// Repeats everything unanswered if the parent or the leader has changed.
    fn detect_path_change(&mut self, now: Instant) {
        let root = self.get_root(now);
        self.has_cluster_started |= root.is_some_and(|root| root.has_started);
        let parent = self
            .leadership
            .as_ref()
            .map(|_| self.context.node_id)
            .or(self.uplink.parent());
        let path = parent.map(|parent| (parent, root.map(|root| root.term)));
        if std::mem::replace(&mut self.path, path) != path {
            (self.next_heartbeat_at, self.next_report_at) = (now, now);
            self.offers.expedite_retry();
            self.reads.expedite_retry();
            self.requests.expedite_retry();
            self.settings_adoption.next_proposal_at = now;
        }
    }

    fn send_upward(&mut self, now: Instant, outbox: &mut Outbox) {
        let is_heartbeat_due = self.is_heartbeat_due(now);
        if is_heartbeat_due {
            self.next_heartbeat_at = now + self.context.settings.heartbeat_interval;
            let view = self.feed.view();
            // A view in which this node is the only replica is stale unless the node leads.
            let replicas = &view.metadata_replicas;
            if self.leadership.is_some()
                || replicas.len() > 1 && replicas.contains(&self.context.node_id)
            {
                (self.cluster_clock).sample_peers(now, &self.context, view, outbox);
                if let Some(summary) = self.feed.latest_summary() {
                    self.cluster_clock.record_sealed_at(now, summary.sealed_at);
                }
            }
        }
        let Some(parent) = self.uplink.parent().filter(|_| self.leadership.is_none()) else {
            return;
        };
        let root = self.uplink.get_root(now);
        if is_heartbeat_due {
            // Without a path to the leader, reports could only circulate and grow stale.
            let reports = std::mem::take(&mut self.pending_reports)
                .into_values()
                .filter(|_| root.is_some())
                .collect();
            send_to_peer(
                outbox,
                parent,
                ControlPeerMessage::Heartbeat {
                    position: self.feed.position(),
                    reports,
                },
            );
        }
        let Some(root) = root else {
            return;
        };
        let summaries = self.offers.take_unsent(now);
        if !summaries.is_empty() {
            send_to_peer(outbox, parent, ControlPeerMessage::Offer(summaries));
        }
        if let Some(read_id) = self.reads.start_read(now) {
            let (view, node) = (self.feed.view(), self.context.node_id);
            let target = match parent == root.leader {
                true => self.read_relay.route_read(now, view, node, parent),
                false => parent,
            };
            let read = ControlPeerMessage::Read {
                read_id,
                voter_term: self.replica.get_voter_term(),
            };
            send_to_peer(outbox, target, read);
        }
        self.requests
            .forward_requests(now, parent, self.context.settings.failure_timeout, outbox);
    }
}

impl Service for ControlService {
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let Message::Control(message) = message else {
            tracing::warn!(%from, ?message, "ignoring a message that is not for the control service");
            return Ok(());
        };
        match message {
            ControlMessage::Request {
                request_id,
                request,
            } => self.handle_client_request(now, from, request_id, request),
            ControlMessage::OfferSummary(summary) => {
                self.offers.add_summary(now, &self.feed, summary, outbox)
            }
            ControlMessage::Sealed {
                epoch,
                since_origin,
            } => (self.seal_times).record_seal(epoch, Instant::from_origin(since_origin)),
            ControlMessage::WorkerReport(report) => self.handle_worker_report(now, report),
            ControlMessage::RebuildReport(worker, report) => {
                self.reporter.record_rebuild(worker, report)
            }
            ControlMessage::WatchdogReport(report) => self.reporter.record_watchdog(report),
            ControlMessage::StoreReport(report) => self.reporter.record_store(report),
            ControlMessage::LoadKeys(keys) => self.reporter.record_load_keys(&keys),
            ControlMessage::LogReport(report) => self.reporter.record_log(report),
            ControlMessage::Peer(message) => {
                self.handle_peer_message(now, from.node, message, outbox)?
            }
        }
        Ok(())
    }

    fn handle_notice(
        &mut self,
        now: Instant,
        notice: Notice,
        _outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        match notice {
            Notice::PeerConnected(node) => self.monitor.record_connect(now, node),
            Notice::PeerReleased(node) => self.monitor.record_release(node),
            Notice::PeerDisconnected(node) => {
                self.monitor.record_disconnect(now, node);
                self.uplink.record_disconnect(node);
                self.children.record_disconnect(node);
                self.view_gossip.record_disconnect(node);
                self.replica.record_disconnect(node);
                if let Some(leadership) = &mut self.leadership {
                    leadership.record_disconnect(node);
                }
                self.next_tick_at = self.next_tick_at.min(now);
            }
            _ => {}
        }
        Ok(())
    }

    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        self.history_guard.check_not_diverged(&self.context)?;
        let poll_gap = now - std::mem::replace(&mut self.polled_at, now);
        self.running_clock.advance_time(poll_gap);
        if poll_gap > MAX_POLL_GAP {
            self.cluster_clock.discard_offsets(now);
        }
        let pause = now - self.deadline;
        if pause >= self.get_tick_interval() {
            self.monitor.discount_pause(now, pause);
        }
        self.uplink.record_view(now, self.feed.view());
        let min_read_interval = get_min_read_interval(self.feed.view(), self.context.node_id);
        self.reads.set_min_interval(min_read_interval);
        if self.read_relay.bypass_overdue_relay(now) {
            self.reads.expedite_retry();
        }
        if now >= self.next_tick_at {
            self.run_tick(now);
        }
        self.report_state(now);
        let replica_deadline = self.poll_metadata_group(now, outbox)?;
        // An imported `history_id` does not show that the cluster has run.
        if let Some(history_id) = self.replica.get_history_id()
            && !self.replica.is_blank()
        {
            (self.history_guard).check_history(&self.context, history_id)?;
        }
        (self.context.history).record_view(self.context.node_id, self.feed.view());
        let next_epoch = self.feed.position().next_epoch;
        self.offers.discard_announced(now, &self.feed, outbox);
        self.seal_times.discard_announced(next_epoch);

        let root = self.get_root(now);
        if let Some(root) = root {
            self.leader_reached_at = Some(now);
            self.history_guard
                .check_history(&self.context, root.history_id)?;
            (self.children).relay_new_leader(self.context.node_id, &self.feed, root, outbox);
        }
        self.children.send_updates(now, &self.feed, root, outbox);
        self.answer_readers(now, outbox);
        self.adopt_settings(now)?;
        self.publisher
            .publish_changes(&self.context, &self.feed, outbox)?;
        self.answer_requests(now, outbox);
        self.preconnect_to_peer(now, outbox);

        self.detect_path_change(now);
        self.report_state(now);
        self.send_upward(now, outbox);
        self.propose_settings(now, outbox);
        let ping = self.build_ping(root.is_none().then(|| self.feed.view().version));
        self.send_formation_pings(now, &ping, outbox);
        self.monitor
            .send_pings(now, self.feed.view(), &ping, outbox);

        self.deadline = replica_deadline
            .into_iter()
            .chain(self.has_runnable_command().then_some(now))
            .fold(self.get_timer_deadline(now), Instant::min)
            .max(now);
        Ok(Some(self.deadline))
    }
}

//! Runs Control services alone, in virtual time, on a network with fixed delays.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_fs::{FileSystem, SimulatedFileSystem};
use gyre_protocol::control::{
    AdminCommand, ClusterView, ControlMessage, ControlReply, ControlRequest, ControlResult,
    EncodedSummary, LogReport, PartitionReport, SettingsProposal, SummaryOffer,
};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::testing::{
    BlockingMode, ManualClock, Network, ServiceHost, build_cluster, create_context,
};
use gyre_protocol::{
    Address, ClusterConfig, Delivery, Envelope, Epoch, Fatal, Instant, Message, NodeId, Notice,
    Outbox, Output, Reply, RequestId, ServiceContext, ServiceId, Settings,
};

use crate::{ControlService, OUTDATED_MARKER, load_history, save_view};

/// The true time at which a cluster starts, in milliseconds since the Unix epoch.
pub const START_TIME: u64 = 1_800_000_000_000;

const DELAY: Duration = Duration::from_millis(1);

pub struct Process {
    pub host: ServiceHost<ControlService>,
    pub clock: Arc<ManualClock>,
    pub started_at: Instant,
    /// The sum of the forward jumps of the monotonic clock.
    pub monotonic_clock_error: Duration,
    pub view: Option<Arc<ClusterView>>,
    pub complete_epoch: Option<Epoch>,
    /// The socket writes and reads, counted as one per peer and poll.
    pub packet_count: usize,
}

impl Process {
    /// Returns the reading of the monotonic clock at the true time `now`.
    fn read_monotonic_clock(&self, now: Instant) -> Instant {
        Instant::from_origin(now - self.started_at + self.monotonic_clock_error)
    }
}

pub struct Cluster {
    pub now: Instant,
    pub processes: BTreeMap<NodeId, Process>,
    /// The processes that do not run. Their mailboxes collect what is sent to them.
    paused_processes: BTreeMap<NodeId, Process>,
    pub disks: BTreeMap<NodeId, SimulatedFileSystem>,
    pub network: Network,
    /// The time that a message takes, by sender, if it is longer than [`DELAY`].
    pub send_delays: BTreeMap<NodeId, Duration>,
    /// Whether a message to a stopped node causes a disconnect notice, as a killed process does.
    pub refuses_connections: bool,
    /// What each node proposes from its next start on.
    pub proposals: BTreeMap<NodeId, Arc<SettingsProposal>>,
    /// The history id that each node's packets carry.
    history_ids: BTreeMap<NodeId, Option<u64>>,
    clock_errors: BTreeMap<NodeId, i64>,
    /// Nodes that may stop with an error, each with that error once it has.
    pub expected_failures: BTreeMap<NodeId, Option<String>>,
    /// The only node that may discard its data as outdated.
    pub expected_outdated_node: Option<NodeId>,
    pub config: Arc<ClusterConfig>,
    pub replies: BTreeMap<RequestId, ControlResult>,
    /// Each node whose worker 0 has been told that its summary of an epoch differs.
    pub differing_summaries: BTreeSet<(NodeId, Epoch)>,
    next_id: u64,
}

/// Returns a summary whose payload changes every `run_length` epochs.
pub fn build_summary(epoch: Epoch, run_length: u64) -> EncodedSummary {
    let payload = Bytes::from(format!("{:0>500}", epoch / run_length));
    EncodedSummary {
        epoch,
        sealed_at: START_TIME + 1000 + epoch * 100,
        payload,
    }
}

/// Sets `clock` to the start of its process, with the wall clock ahead by `error_seconds`. Services
/// get the present as a parameter, and use only the difference between the two clocks.
fn set_start_time(clock: &ManualClock, started_at: Instant, error_seconds: i64) {
    let true_millis = START_TIME + started_at.since_origin().as_millis() as u64;
    clock.set_wall_offset(Duration::from_millis(
        true_millis.saturating_add_signed(error_seconds * 1000),
    ));
}

impl Cluster {
    /// Starts `node_count` nodes with one worker each and completes epoch 0.
    pub fn start(node_count: u32) -> Self {
        let mut cluster = Self {
            now: Instant::ZERO,
            processes: BTreeMap::new(),
            paused_processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            network: Network::new(BlockingMode::Discard),
            send_delays: BTreeMap::new(),
            refuses_connections: false,
            proposals: BTreeMap::new(),
            history_ids: BTreeMap::new(),
            expected_failures: BTreeMap::new(),
            expected_outdated_node: None,
            clock_errors: BTreeMap::new(),
            config: Arc::new(build_cluster(node_count, 0, node_count as usize)),
            replies: BTreeMap::new(),
            differing_summaries: BTreeSet::new(),
            next_id: 0,
        };
        (0..node_count).for_each(|node| cluster.start_node(NodeId(node)));
        cluster.activate_nodes();
        cluster.offer_summary(NodeId(0), build_summary(0, 1));
        cluster.run_until_announced(0);
        cluster.run_for(Duration::from_secs(2));
        cluster
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.next_id += 1;
        let disk = self
            .disks
            .entry(node)
            .or_insert_with(|| SimulatedFileSystem::new(node.0.into()));
        if disk.open_file(Path::new(OUTDATED_MARKER)).is_ok() {
            disk.remove_directory(Path::new(crate::METADATA_DIRECTORY))
                .unwrap();
            _ = disk.remove_file(Path::new("view"));
            disk.remove_file(Path::new(OUTDATED_MARKER)).unwrap();
            disk.sync_directory(Path::new("")).unwrap();
        }
        let settings = Arc::new(Settings {
            is_activated: false,
            proposal: self.proposals.get(&node).cloned(),
            ..Settings::default()
        });
        let clock = Arc::new(ManualClock::default());
        let error_seconds = self.clock_errors.get(&node).copied().unwrap_or(0);
        set_start_time(&clock, self.now, error_seconds);
        let context = ServiceContext {
            incarnation: self.next_id,
            random_seed: self.next_id << 32,
            clock: clock.clone(),
            history: Arc::new(load_history(disk, node, &self.config).unwrap()),
            ..create_context(node, &self.config, &settings, disk)
        };
        let process = Process {
            host: ServiceHost::new(Box::new(ControlService::new(context).unwrap())),
            clock,
            started_at: self.now,
            monotonic_clock_error: Duration::ZERO,
            view: None,
            complete_epoch: None,
            packet_count: 0,
        };
        self.processes.insert(node, process);
    }

    /// Activates the running processes.
    pub fn activate_nodes(&mut self) {
        for process in self.processes.values() {
            let history = &process.host.service.context.history;
            history.lock_activation().is_requested = true;
        }
    }

    /// Joins a node with `peer_address` through `member`, starts it, and returns its id.
    pub fn join_node(&mut self, member: NodeId, peer_address: &str) -> NodeId {
        let join = AdminCommand::Join {
            join_token: self.next_id,
            peer_address: peer_address.to_owned(),
            http_address: String::new(),
            is_spare: false,
            zone: None,
        };
        let result = self.call(member, ControlRequest::Administer(join));
        let Ok(ControlReply::Applied {
            node: Some(node),
            view,
        }) = result
        else {
            panic!("the join must succeed, got {result:?}");
        };
        let disk = SimulatedFileSystem::new(0);
        save_view(&disk, self.config.cluster_id, &view).unwrap();
        self.disks.insert(node, disk);
        self.start_node(node);
        node
    }

    pub fn cut_power(&mut self, node: NodeId) {
        self.processes.remove(&node);
        self.disks[&node].lose_power();
    }

    /// Stops running `node`, as SIGSTOP does, if it runs.
    pub fn pause_node(&mut self, node: NodeId) {
        (self.paused_processes).extend(self.processes.remove_entry(&node));
    }

    pub fn resume_node(&mut self, node: NodeId) {
        (self.processes).extend(self.paused_processes.remove_entry(&node));
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        let others = self.disks.keys().filter(|&&other| other != node);
        self.network.isolate_node(node, others.copied());
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        self.processes
            .iter()
            .find(|(_, process)| process.host.service.leadership.is_some())
            .map(|(&node, _)| node)
    }

    pub fn get_view(&self, node: NodeId) -> &ClusterView {
        self.processes[&node]
            .view
            .as_ref()
            .expect("the node has published a view")
    }

    /// Returns the true time, in milliseconds since the Unix epoch.
    pub fn get_true_time(&self) -> u64 {
        START_TIME + self.now.since_origin().as_millis() as u64
    }

    /// Sets the wall clock of `node` ahead of the true time by `error_seconds`.
    pub fn set_clock_error(&mut self, node: NodeId, error_seconds: i64) {
        self.clock_errors.insert(node, error_seconds);
        if let Some(process) = self.processes.get(&node) {
            set_start_time(&process.clock, process.started_at, error_seconds);
        }
    }

    /// Tells the metadata replicas that `epoch` was sealed at the true time `sealed_at`.
    pub fn seal_epoch(&mut self, epoch: Epoch, sealed_at: u64) {
        let instant = Instant::from_origin(Duration::from_millis(sealed_at - START_TIME));
        for (node, process) in &mut self.processes {
            let local_instant = process.read_monotonic_clock(instant);
            let service = &mut process.host.service;
            if service.feed.view().metadata_replicas.contains(node) {
                service.seal_times.record_seal(epoch, local_instant);
            }
        }
    }

    /// Seals the epoch of `summary`, unless it is sealed, and offers its payload to `node`.
    pub fn offer_summary(&mut self, node: NodeId, summary: EncodedSummary) {
        self.seal_epoch(summary.epoch, summary.sealed_at);
        let EncodedSummary { epoch, payload, .. } = summary;
        let message = ControlMessage::OfferSummary(SummaryOffer {
            generation: 0,
            node,
            epoch,
            payload,
        })
        .into();
        self.run_process(
            node,
            vec![Delivery::Message(Address::worker(node, 0, 0), message)],
        );
    }

    /// Sends `request` to `node`. Its result will appear in `replies`. A command's ticket is
    /// redeemed, as a gateway does.
    pub fn send_request(&mut self, node: NodeId, request: ControlRequest) -> RequestId {
        self.next_id += 1;
        let request_id = RequestId(self.next_id);
        self.deliver_request(node, request_id, request);
        request_id
    }

    fn deliver_request(&mut self, node: NodeId, request_id: RequestId, request: ControlRequest) {
        let message = ControlMessage::Request {
            request_id,
            request,
        }
        .into();
        self.run_process(
            node,
            vec![Delivery::Message(Address::gateway(node), message)],
        );
    }

    /// Stands in for the Log service of `node`, which reports that it alone holds every partition.
    fn report_complete_logs(&mut self, node: NodeId) {
        let incarnation = self.processes[&node].host.service.context.incarnation;
        let describe_partition = |partition| PartitionReport {
            partition,
            term: self.next_id,
            members: vec![node],
            quorum_size: 1,
            healthy_voters: [(node, incarnation)].into(),
            learners: Vec::new(),
            damaged_voters: Vec::new(),
            has_lost_records: false,
            has_input: false,
        };
        let report = LogReport {
            led_partitions: Vec::from_iter(
                (0..self.config.partition_count()).map(describe_partition),
            ),
            ..LogReport::default()
        };
        self.report_logs(node, report);
    }

    /// Delivers `report` as that of the Log service of `node`, and lets it reach the leader.
    pub fn report_logs(&mut self, node: NodeId, report: LogReport) {
        let message = ControlMessage::LogReport(report);
        self.run_process(
            node,
            vec![Delivery::Message(Address::log(node), message.into())],
        );
        self.run_for(Settings::default().heartbeat_interval * 2);
    }

    /// Sends `request` to `node` and runs until it answers.
    pub fn call(&mut self, node: NodeId, request: ControlRequest) -> ControlResult {
        if let ControlRequest::Administer(command) = &request
            && (self.processes[&node].host.service)
                .find_removed_node(command)
                .is_some()
        {
            self.report_complete_logs(node);
        }
        self.call_without_log_report(node, request)
    }

    /// Like [`Self::call`], but a removal is decided by the last [`Self::report_logs`].
    pub fn call_without_log_report(
        &mut self,
        node: NodeId,
        request: ControlRequest,
    ) -> ControlResult {
        let request_id = self.send_request(node, request);
        self.run_until(|cluster| cluster.replies.contains_key(&request_id));
        self.replies.remove(&request_id).unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.run_until(|cluster| cluster.now >= end);
    }

    #[track_caller]
    pub fn run_until_announced(&mut self, epoch: Epoch) -> Duration {
        self.run_until(|cluster| {
            cluster
                .processes
                .values()
                .all(|process| process.complete_epoch >= Some(epoch))
        })
    }

    /// Returns how long it took for `condition` to hold.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(
                self.now - started_at < Duration::from_secs(60),
                "the condition does not hold after 60 s"
            );
            self.run_step();
        }
        self.now - started_at
    }

    fn run_step(&mut self) {
        self.now += DELAY;
        let mut inputs = BTreeMap::<NodeId, Vec<_>>::new();
        let mut disconnects = Vec::new();
        for (from, to, message) in self.network.take_arrived_messages(self.now) {
            if let Some(process) = self.processes.get(&to.node) {
                let history = &process.host.service.context.history;
                if !history.accepts_message(from.node, self.history_ids[&from.node], &message) {
                    continue;
                }
                inputs
                    .entry(to.node)
                    .or_default()
                    .push(Delivery::Message(from, message));
            } else if let Some(process) = self.paused_processes.get_mut(&to.node) {
                process.host.mailbox.push(Delivery::Message(from, message));
            } else if self.refuses_connections {
                disconnects.push((
                    from.node,
                    Delivery::Notice(Notice::PeerDisconnected(to.node)),
                ));
            }
        }
        for (node, notice) in disconnects {
            inputs.entry(node).or_default().push(notice);
        }
        for (&node, process) in &self.processes {
            if process.host.is_due(process.read_monotonic_clock(self.now)) {
                inputs.entry(node).or_default();
            }
        }
        for (node, deliveries) in inputs {
            self.run_process(node, deliveries);
        }
    }

    fn stop_failed_node(&mut self, node: NodeId, error: &Fatal) {
        if self.disks[&node]
            .open_file(Path::new(OUTDATED_MARKER))
            .is_ok()
        {
            assert!(error.needs_restart(), "{error}");
            assert_eq!(self.expected_outdated_node, Some(node), "{error}");
            return self.start_node(node);
        }
        let previous = self.expected_failures.insert(node, Some(error.to_string()));
        assert_eq!(previous, Some(None), "node {node} has stopped: {error}");
        self.cut_power(node);
    }

    fn run_process(&mut self, node: NodeId, deliveries: Vec<Delivery>) {
        let Some(process) = self.processes.get_mut(&node) else {
            return;
        };
        let now = process.read_monotonic_clock(self.now);
        let mut outbox = Outbox::default();
        let senders = deliveries.iter().filter_map(|delivery| match delivery {
            Delivery::Message(from, _) => Some(from.node),
            Delivery::Notice(_) => None,
        });
        process.packet_count += BTreeSet::from_iter(senders).len();
        process.host.mailbox.extend(deliveries);
        for poll_count in 0.. {
            assert!(
                poll_count < 100,
                "node {node} keeps asking to be polled at once"
            );
            if let Err(error) = process.host.run_service(now, &mut outbox) {
                return self.stop_failed_node(node, &error);
            }
            if process.host.deadline.unwrap() > now {
                break;
            }
        }

        let history_id = process.host.service.context.history.get_id();
        self.history_ids.insert(node, history_id);
        let mut receivers = BTreeSet::new();
        let mut tickets = Vec::new();
        for output in outbox.drain() {
            match output {
                Output::Publish(Notice::View(view)) => process.view = Some(view),
                Output::Publish(Notice::Complete(epoch)) => {
                    assert!(
                        process.complete_epoch.replace(epoch) < Some(epoch),
                        "epoch {epoch} is announced out of order"
                    );
                }
                Output::Publish(_) => {}
                Output::Send(Envelope {
                    to,
                    message: Message::Worker(WorkerMessage::SummaryDiffers(epoch)),
                    ..
                }) => _ = self.differing_summaries.insert((to.node, epoch)),
                Output::Send(Envelope {
                    to,
                    message:
                        Message::Reply {
                            request_id,
                            reply: Reply::Control(result),
                        },
                    ..
                }) if to.service == ServiceId::Gateway => {
                    if let Ok(ControlReply::Ticket(ticket)) = result {
                        tickets.push((request_id, ticket));
                        continue;
                    }
                    assert!(
                        self.replies.insert(request_id, result).is_none(),
                        "{request_id:?} is answered twice"
                    );
                }
                Output::Send(envelope) => {
                    let receiver = envelope.to.node;
                    if (self.network).send_message(
                        Address::control(node),
                        envelope,
                        self.now + *self.send_delays.get(&node).unwrap_or(&DELAY),
                    ) {
                        receivers.insert(receiver);
                    }
                }
            }
        }
        process.packet_count += receivers.len();
        for (request_id, ticket) in tickets {
            self.deliver_request(node, request_id, ControlRequest::RedeemTicket(ticket));
        }
    }
}

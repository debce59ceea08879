//! A cluster of Log services in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use gyre_archive::Archive;
use gyre_fs::SimulatedFileSystem;
use gyre_input::LogService;
use gyre_protocol::control::{
    ClusterView, CommittedCheckpoint, ControlMessage, ControlReply, ControlRequest,
    PartitionReport, build_initial_view,
};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::input::{LogMessage, LogReply, LogRequest};
use gyre_protocol::testing::{ManualClock, Network, ServiceHost, build_cluster, create_context};
use gyre_protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::History;

/// The epochs by which a worker's credit runs ahead.
const CREDIT_EPOCHS: u64 = 8;

pub struct Node {
    pub disk: SimulatedFileSystem,
    /// That of the running process.
    pub disk_budget: Option<Arc<DiskBudget>>,
    pub is_paused: bool,
    /// The error that last stopped the service.
    pub failure: Option<Fatal>,
    host: Option<ServiceHost<LogService>>,
}

/// Stands in for the worker that a partition feeds.
struct Subscriber {
    node: usize,
    subscription_id: u64,
    next_epoch: Epoch,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub view: ClusterView,
    pub history: History,
    /// When a metadata replica first heard of each run of seals, by the run's last epoch.
    pub seal_times: BTreeMap<Epoch, Duration>,
    pub random: SmallRng,
    pub clock: Arc<ManualClock>,
    /// While set, no further epoch is announced as complete.
    pub is_completion_stalled: bool,
    /// The last epoch that may complete.
    pub max_complete_epoch: Epoch,
    pub network: Network,
    /// The number of polls in which one node sent anything to another.
    pub packet_count: u64,
    /// The archive of the nodes that start from now on.
    pub archive: Option<Arc<Archive>>,
    pub config: Arc<ClusterConfig>,
    settings: Arc<Settings>,
    subscribers: BTreeMap<usize, Subscriber>,
    pub reports: BTreeMap<usize, (usize, PartitionReport)>,
    replies: BTreeMap<RequestId, LogReply>,
    complete_epoch: Option<Epoch>,
    next_id: u64,
}

impl Cluster {
    pub fn new(seed: u64, node_count: usize, partition_count: usize, settings: Settings) -> Self {
        let config = ClusterConfig {
            cluster_id: ClusterId(seed),
            seed,
            ..build_cluster(node_count as u32, 0, partition_count)
        };
        let nodes = (0..node_count as u64).map(|index| Node {
            disk: SimulatedFileSystem::new(seed * 100 + index),
            disk_budget: None,
            is_paused: false,
            failure: None,
            host: None,
        });
        let mut cluster = Self {
            nodes: nodes.collect(),
            view: build_initial_view(&config),
            seal_times: BTreeMap::new(),
            history: History::new(partition_count),
            random: SmallRng::seed_from_u64(seed),
            clock: Arc::default(),
            is_completion_stalled: false,
            max_complete_epoch: Epoch::MAX,
            network: Network::default(),
            packet_count: 0,
            archive: (!settings.archive_url.is_empty()).then(|| Archive::create_in_memory().into()),
            config: Arc::new(config),
            settings: Arc::new(settings),
            subscribers: BTreeMap::new(),
            reports: BTreeMap::new(),
            replies: BTreeMap::new(),
            complete_epoch: None,
            next_id: 0,
        };
        (0..node_count).for_each(|node| cluster.start_node(node));
        cluster
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    pub fn complete_epoch(&self) -> Option<Epoch> {
        self.complete_epoch
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.nodes[node].host.is_some()
    }

    pub fn list_segments(&self, node: usize) -> Vec<PathBuf> {
        let paths = self.nodes[node]
            .disk
            .list_files()
            .into_iter()
            .map(|(path, _)| path);
        paths
            .filter(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "segment")
            })
            .collect()
    }

    pub fn start_node(&mut self, node: usize) {
        let context = ServiceContext {
            incarnation: self.random.random(),
            random_seed: self.random.random(),
            clock: self.clock.clone(),
            archive: self.archive.clone(),
            ..create_context(
                NodeId(node as u32),
                &self.config,
                &self.settings,
                &self.nodes[node].disk,
            )
        };
        self.stop_node(node, true);
        let state = &mut self.nodes[node];
        state.disk_budget = Some(Arc::clone(&context.disk_budget));
        match LogService::new(context) {
            Ok(service) => state.host = Some(ServiceHost::new(Box::new(service))),
            Err(error) => return state.failure = Some(error),
        }
        self.notify(node, Notice::View(Arc::new(self.view.clone())));
        if let Some(epoch) = self.complete_epoch {
            self.notify(node, Notice::Complete(epoch));
        }
    }

    /// Kills the process. Peers notice only if `closes_connections` is set, or on the restart.
    pub fn stop_node(&mut self, node: usize, closes_connections: bool) {
        let state = &mut self.nodes[node];
        (state.host, state.is_paused) = (None, false);
        self.subscribers
            .retain(|_, subscriber| subscriber.node != node);
        self.reports.retain(|_, (leader, _)| *leader != node);
        if closes_connections {
            (0..self.nodes.len()).for_each(|peer| self.break_connection(node, peer));
        }
    }

    /// Cuts the power, with torn writes.
    pub fn crash_node(&mut self, node: usize) {
        self.stop_node(node, false);
        self.nodes[node].disk.lose_power_with_torn_writes();
    }

    pub fn break_connection(&mut self, first: usize, second: usize) {
        let ids = [first, second].map(|node| NodeId(node as u32));
        if self.network.close_link(ids[0], ids[1]) | self.network.close_link(ids[1], ids[0]) {
            self.notify(first, Notice::PeerDisconnected(ids[1]));
            self.notify(second, Notice::PeerDisconnected(ids[0]));
        }
    }

    pub fn isolate_node(&mut self, node: usize) {
        let peers = (0..self.nodes.len() as u32).map(NodeId);
        self.network.isolate_node(NodeId(node as u32), peers);
    }

    /// Holds back the messages from the first to the second node of each of `links`.
    pub fn block_links(&mut self, links: impl IntoIterator<Item = (usize, usize)>) {
        let links = (links.into_iter()).map(|(from, to)| (NodeId(from as u32), NodeId(to as u32)));
        self.network.blocked_links.extend(links);
    }

    pub fn commit_checkpoint(&mut self, epoch: Epoch) {
        let holders = Vec::new();
        self.view.committed_checkpoint = Some(CommittedCheckpoint { epoch, holders });
        self.publish_view();
    }

    pub fn publish_view(&mut self) {
        self.publish_view_to(0..self.nodes.len());
    }

    pub fn publish_view_to(&mut self, nodes: Range<usize>) {
        self.view.version += 1;
        let view = Arc::new(self.view.clone());
        nodes.for_each(|node| self.notify(node, Notice::View(Arc::clone(&view))));
    }

    fn notify(&mut self, node: usize, notice: Notice) {
        self.deliver(node, Delivery::Notice(notice));
    }

    fn deliver(&mut self, node: usize, delivery: Delivery) {
        if let Some(host) = &mut self.nodes[node].host {
            host.mailbox.push(delivery);
        }
    }

    pub fn set_snapshot_estimate(&mut self, node: usize, byte_count: u64) {
        let sender = Address::gateway(NodeId(node as u32));
        let message = LogMessage::SnapshotEstimate(byte_count);
        self.deliver(node, Delivery::Message(sender, message.into()));
    }

    pub fn send_request(&mut self, node: usize, request: LogRequest) -> RequestId {
        self.send_request_from(Address::gateway(NodeId(node as u32)), request)
    }

    /// Sends `request` from `sender` to the Log service of its node.
    pub fn send_request_from(&mut self, sender: Address, request: LogRequest) -> RequestId {
        self.next_id += 1;
        let request_id = RequestId(self.next_id);
        let message = LogMessage::Request {
            request_id,
            request,
        };
        self.deliver(
            sender.node.0 as usize,
            Delivery::Message(sender, message.into()),
        );
        request_id
    }

    pub fn take_reply(&mut self, request_id: RequestId) -> Option<LogReply> {
        self.replies.remove(&request_id)
    }

    /// Sends `request` to `node` and waits for the reply.
    pub fn call(&mut self, node: usize, request: LogRequest) -> LogReply {
        let request_id = self.send_request(node, request);
        self.run_until("a reply", |cluster| {
            cluster.replies.contains_key(&request_id)
        });
        self.take_reply(request_id).unwrap()
    }

    /// Makes the worker of `partition` read again from `from_epoch`, on `node`.
    pub fn subscribe(&mut self, partition: usize, node: usize, from_epoch: Epoch) {
        self.next_id += 1;
        let subscriber = Subscriber {
            node,
            subscription_id: self.next_id,
            next_epoch: from_epoch,
        };
        if let Some(old) = self.subscribers.insert(partition, subscriber) {
            self.send_from_worker(old.node, partition, LogMessage::Unsubscribe);
        }
        let message = LogMessage::Subscribe {
            partitions: partition..partition + 1,
            subscription_id: self.next_id,
            from_epoch,
            through_epoch: from_epoch + CREDIT_EPOCHS,
            snapshot: None,
        };
        self.send_from_worker(node, partition, message);
    }

    fn send_from_worker(&mut self, node: usize, worker: usize, message: LogMessage) {
        self.deliver(
            node,
            Delivery::Message(
                Address::worker(NodeId(node as u32), 0, worker),
                message.into(),
            ),
        );
    }

    /// Returns whether every worker has read all the epochs that any of its instances has.
    pub fn are_subscribers_current(&self) -> bool {
        (0..self.view.partitions.len()).all(|partition| {
            let subscriber = self.subscribers.get(&partition);
            subscriber.is_some_and(|subscriber| {
                subscriber.next_epoch == self.history.count_epochs(partition)
            })
        })
    }

    pub fn find_leader(&self, partition: usize) -> Option<usize> {
        self.reports.get(&partition).map(|(leader, _)| *leader)
    }

    /// Returns whether every partition has exactly the view's replicas and leader, all caught up.
    pub fn is_healthy(&self) -> bool {
        self.view
            .partitions
            .iter()
            .enumerate()
            .all(|(partition, placement)| {
                let mut replicas = placement.replicas.clone();
                replicas.sort_unstable();
                self.reports
                    .get(&partition)
                    .is_some_and(|(leader, report)| {
                        *leader == placement.preferred_leader.0 as usize
                            && report.members == replicas
                            && report.healthy_voters.keys().eq(&replicas)
                    })
            })
    }

    pub fn run_for(&mut self, duration_millis: u64) {
        (0..duration_millis).for_each(|_| self.step());
    }

    /// Runs until `condition` holds, and returns the virtual time that this took.
    pub fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now();
        while !condition(self) {
            let is_in_time = self.now() - started_at < Duration::from_secs(30);
            assert!(
                is_in_time,
                "timed out waiting for {description}: {:?}",
                self.reports
            );
            self.step();
        }
        self.now() - started_at
    }

    /// Advances the time by one millisecond.
    pub fn step(&mut self) {
        self.clock.advance_time(Duration::from_millis(1));
        for (from, to, message) in self.network.take_arrived_messages(self.now()) {
            self.deliver(to.node.0 as usize, Delivery::Message(from, message));
        }
        for node in 0..self.nodes.len() {
            if let Err(error) = self.run_node(node) {
                self.nodes[node].failure = Some(error);
                self.stop_node(node, true);
            }
        }
        self.restart_subscribers();
        let complete_epoch = (self.history.count_complete_epochs().checked_sub(1))
            .min(Some(self.max_complete_epoch));
        if let Some(epoch) = complete_epoch
            .filter(|_| complete_epoch > self.complete_epoch && !self.is_completion_stalled)
        {
            self.complete_epoch = complete_epoch;
            (0..self.nodes.len()).for_each(|node| self.notify(node, Notice::Complete(epoch)));
        }
    }

    /// Starts the workers that do not run, each from a slightly earlier epoch.
    fn restart_subscribers(&mut self) {
        for partition in 0..self.view.partitions.len() {
            let primary = self.view.workers[partition].primary.0 as usize;
            let mut candidates =
                (0..self.nodes.len()).map(|offset| (primary + offset) % self.nodes.len());
            if !self.subscribers.contains_key(&partition)
                && let Some(node) = candidates.find(|&node| self.is_running(node))
            {
                let replayed_count = self.random.random_range(0..20);
                let from_epoch = self
                    .history
                    .count_epochs(partition)
                    .saturating_sub(replayed_count);
                self.subscribe(partition, node, from_epoch.max(self.view.oldest_epoch));
            }
        }
    }

    fn run_node(&mut self, node: usize) -> Result<(), Fatal> {
        let now = self.now();
        let state = &mut self.nodes[node];
        let Some(host) = (state.host.as_mut()).filter(|host| host.is_due(now) && !state.is_paused)
        else {
            return Ok(());
        };
        let mut outbox = Outbox::default();
        host.run_service(now, &mut outbox)?;
        let mut peers = BTreeSet::new();
        for output in outbox.drain() {
            let Output::Send(envelope) = output else {
                panic!("the log service published {output:?}");
            };
            let peer = envelope.to.node.0 as usize;
            if envelope.to.service == ServiceId::Log {
                peers.insert(peer);
                let arrival = now + Duration::from_millis(self.random.random_range(1..=2));
                self.network
                    .send_message(Address::log(NodeId(node as u32)), envelope, arrival);
            } else {
                assert_eq!(peer, node, "{envelope:?} must stay on its node");
                self.handle_local_message(node, envelope.to.service, envelope.message);
            }
        }
        self.packet_count += peers.len() as u64;
        Ok(())
    }

    fn handle_local_message(&mut self, node: usize, service: ServiceId, message: Message) {
        match (message, service) {
            (
                Message::Reply {
                    request_id,
                    reply: Reply::Log(reply),
                },
                ServiceId::Gateway | ServiceId::Worker(_),
            ) => {
                assert!(self.replies.insert(request_id, reply).is_none());
            }
            (Message::Control(ControlMessage::LogReport(report)), ServiceId::Control) => {
                self.reports.retain(|_, (leader, _)| *leader != node);
                for report in report.led_partitions {
                    let old = self.reports.get(&report.partition);
                    if old.is_none_or(|(_, old)| old.term <= report.term) {
                        self.reports.insert(report.partition, (node, report));
                    }
                }
            }
            (
                Message::Control(ControlMessage::Sealed {
                    epoch,
                    since_origin,
                }),
                ServiceId::Control,
            ) => {
                self.seal_times.entry(epoch).or_insert(since_origin);
            }
            (
                Message::Control(ControlMessage::Request {
                    request_id,
                    request: ControlRequest::GetLatest { allow_stale: false },
                }),
                ServiceId::Control,
            ) => {
                // The Control service publishes its view before it answers a linearizable read.
                self.notify(node, Notice::View(Arc::new(self.view.clone())));
                let reply = Reply::Control(Ok(ControlReply::Latest(None)));
                let from = Address::control(NodeId(node as u32));
                self.deliver(
                    node,
                    Delivery::Message(from, Message::Reply { request_id, reply }),
                );
            }
            (Message::Worker(WorkerMessage::Input(delivery)), ServiceId::Worker(id)) => {
                let worker = id.index;
                let subscriber = self.subscribers.get_mut(&worker);
                if let Some(subscriber) = subscriber
                    .filter(|subscriber| subscriber.subscription_id == delivery.subscription_id)
                {
                    assert_eq!(delivery.epoch, subscriber.next_epoch);
                    subscriber.next_epoch += 1;
                    let credit = LogMessage::Credit {
                        required_epoch: subscriber.next_epoch,
                        through_epoch: subscriber.next_epoch + CREDIT_EPOCHS,
                    };
                    self.history.record_delivery(worker, delivery);
                    self.send_from_worker(node, worker, credit);
                }
            }
            (Message::Worker(WorkerMessage::InputFailed(_)), ServiceId::Worker(_)) => {}
            (message, service) => panic!("unexpected {message:?} to {service}"),
        }
    }
}

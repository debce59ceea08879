//! Runs Worker and Store services under a seeded schedule, with models of Log and Control.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_checkpoint::StoreService;
use gyre_dataflow::{Epoch, codec};
use gyre_execution::WorkerService;
use gyre_fs::SimulatedFileSystem;
use gyre_protocol::control::{
    ClusterView, CommittedCheckpoint, ControlMessage, ControlReply, ControlRequest, EncodedSummary,
    NodeState, StoreReport, WorkerPlacement, build_initial_view,
};
use gyre_protocol::execution::{ExchangeMessage, WorkerMessage, WorkerReply};
use gyre_protocol::input::{InputDelivery, LogMessage, SavedBatch};
use gyre_protocol::memory::MemoryReading;
use gyre_protocol::metrics::Registry;
use gyre_protocol::testing::{ManualClock, Network, ServiceHost, build_cluster, create_context};
use gyre_protocol::{
    Address, Clock, ClusterConfig, ClusterId, Delivery, Envelope, Instant, Lane, Message, NodeId,
    Notice, Outbox, Output, Reply, RequestId, Service, ServiceContext, ServiceId, Settings,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::job::{ReplaceJob, Workload};

/// Every epoch that is a multiple of this is checkpointed.
pub const CHECKPOINT_INTERVAL: Epoch = 4;

/// The virtual time after which [`Cluster::run_until`] fails.
const TIMEOUT: Duration = Duration::from_secs(120);

struct InputSubscription {
    id: u64,
    next_epoch: Epoch,
    through_epoch: Epoch,
}

/// One node per instance, and by default one spare.
pub struct Cluster {
    pub random: SmallRng,
    pub view: ClusterView,
    /// The job of the instances that start from now on.
    pub job: ReplaceJob,
    pub disks: Vec<SimulatedFileSystem>,
    pub replies: Vec<(RequestId, WorkerReply)>,
    /// The number of sealed epochs.
    pub epoch_count: Epoch,
    /// The number of times that a service flushed messages for another node.
    pub write_count: u64,
    /// A node that ignores all messages, although the view lists it as up.
    pub silent_node: Option<NodeId>,
    /// A node whose subscriptions are lost, although its batches arrive.
    pub unsubscribed_node: Option<NodeId>,
    /// The time for which each poll blocks the store of a node, as the syncs of a slow disk do.
    pub store_poll_times: BTreeMap<NodeId, Duration>,
    /// The end and the unsent messages of each such poll.
    blocked_stores: BTreeMap<Address, (Instant, Outbox)>,
    workload: Workload,
    config: Arc<ClusterConfig>,
    settings: Arc<Settings>,
    metrics: Vec<Arc<Registry>>,
    pub now: Instant,
    /// The clock of the workers, which follows `now`.
    worker_clock: Arc<ManualClock>,
    services: BTreeMap<Address, ServiceHost<dyn Service>>,
    network: Network,
    inputs: BTreeMap<Address, InputSubscription>,
    store_reports: BTreeMap<NodeId, StoreReport>,
    /// The explanation of the wait that each worker has last reported.
    pub wait_explanations: BTreeMap<usize, Option<String>>,
    /// The stored summaries.
    pub outputs: BTreeMap<Epoch, u64>,
}

thread_local! {
    /// The percentage of their memory limit that all nodes measure, if they measure anything.
    pub static MEMORY_PERCENT: Cell<Option<u64>> = const { Cell::new(None) };
}

impl Cluster {
    pub fn new(worker_count: usize, workload: Workload, settings: Settings, seed: u64) -> Self {
        Self::with_copies(worker_count, 1, 1, workload, settings, seed)
    }

    /// With a `copy_count` of 2, each worker's second holder runs its copy.
    pub fn with_copies(
        worker_count: usize,
        copy_count: usize,
        spare_count: u32,
        workload: Workload,
        settings: Settings,
        seed: u64,
    ) -> Self {
        let active_count = (worker_count * copy_count) as u32;
        let nodes = || (0..active_count + spare_count).map(NodeId);
        let config = ClusterConfig {
            cluster_id: ClusterId(0),
            seed,
            copy_count,
            ..build_cluster(active_count, spare_count, worker_count)
        };
        let place_worker = |(primary, holder)| WorkerPlacement {
            primary,
            copy: (copy_count > 1).then_some(holder),
            checkpoint_holders: vec![primary, holder],
            successor: None,
            mirror: None,
        };
        let view = ClusterView {
            workers: nodes()
                .zip(nodes().skip(1))
                .take(worker_count)
                .map(place_worker)
                .collect(),
            ..build_initial_view(&config)
        };
        let mut cluster = Self {
            random: SmallRng::seed_from_u64(seed),
            view,
            job: ReplaceJob {
                bias: 0,
                fault: None,
            },
            disks: nodes()
                .map(|node| SimulatedFileSystem::new(seed + u64::from(node.0)))
                .collect(),
            replies: Vec::new(),
            epoch_count: 0,
            write_count: 0,
            silent_node: None,
            unsubscribed_node: None,
            store_poll_times: BTreeMap::new(),
            blocked_stores: BTreeMap::new(),
            workload,
            config: Arc::new(config),
            settings: Arc::new(settings),
            metrics: nodes().map(|_| Arc::default()).collect(),
            now: Instant::ZERO,
            worker_clock: Arc::default(),
            services: BTreeMap::new(),
            network: Network::default(),
            inputs: BTreeMap::new(),
            store_reports: BTreeMap::new(),
            wait_explanations: BTreeMap::new(),
            outputs: BTreeMap::new(),
        };
        cluster.publish_view();
        cluster
    }

    /// Returns the sum of all series of the metric `name` on `node`.
    pub fn get_metric(&self, node: u32, name: &str) -> u64 {
        self.metrics[node as usize].sum_series(name)
    }

    /// Starts and stops services as `self.view` says, and delivers the view to all of them.
    pub fn publish_view(&mut self) {
        let view = Arc::new(self.view.clone());
        let mut expected = Vec::new();
        for &node in view.nodes.keys().filter(|&&node| view.is_live(node)) {
            expected.push(Address::store(node));
            expected.extend(
                view.hosted_workers(node)
                    .map(|worker| Address::worker(node, view.generation, worker)),
            );
        }
        let obsolete: Vec<_> = self
            .services
            .keys()
            .filter(|a| !expected.contains(a))
            .copied()
            .collect();
        for address in obsolete {
            let mut host = self.services.remove(&address).unwrap();
            let mut outbox = Outbox::default();
            host.service.stop(self.now, &mut outbox).unwrap();
            self.flush_outbox(address, outbox);
        }
        for address in expected {
            if !self.services.contains_key(&address) {
                let service = self.create_service(address);
                self.services.insert(address, ServiceHost::new(service));
            }
            self.deliver_notice(address, Notice::View(view.clone()));
        }
    }

    /// Cuts the power of `node` and marks it as down. [`Self::publish_view`] must follow.
    pub fn crash_node(&mut self, node: NodeId) {
        self.disks[node.0 as usize].lose_power_with_torn_writes();
        self.services.retain(|address, _| address.node != node);
        self.inputs.retain(|address, _| address.node != node);
        self.store_reports.remove(&node);
        self.set_node_state(node, NodeState::Down);
        for peer in self.view.nodes.clone().into_keys() {
            self.disconnect_nodes(node, peer);
        }
    }

    pub fn set_node_state(&mut self, node: NodeId, state: NodeState) {
        self.view.nodes.get_mut(&node).unwrap().state = state;
    }

    /// Drops the messages in transit between two nodes.
    pub fn disconnect_nodes(&mut self, first: NodeId, second: NodeId) {
        for (local, remote) in [(first, second), (second, first)] {
            self.network.close_link(local, remote);
            let addresses: Vec<_> = self
                .services
                .keys()
                .filter(|a| a.node == local)
                .copied()
                .collect();
            for address in addresses {
                self.deliver_notice(address, Notice::PeerDisconnected(remote));
            }
        }
    }

    pub fn send_query(&mut self, to: Address, request_id: u64, epoch: Option<Epoch>) {
        let query = WorkerMessage::Query {
            request_id: RequestId(request_id),

            epoch,
            request: vec![7],
        };
        self.send_message(Address::gateway(to.node), to, query.into());
    }

    /// Seals `epoch_count` more epochs and runs until they are complete.
    pub fn complete_epochs(&mut self, epoch_count: Epoch) {
        self.epoch_count += epoch_count;
        self.run_until(|cluster| cluster.outputs.len() as Epoch == cluster.epoch_count);
    }

    /// Completes `epoch_count` more epochs, runs until their last checkpoint is committed, and
    /// compares all outputs with the expected ones.
    pub fn commit_epochs(&mut self, epoch_count: Epoch) {
        self.complete_epochs(epoch_count);
        let epoch = (self.epoch_count - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
        self.run_until(|cluster| cluster.view.checkpoint_epoch() == Some(epoch));
        let expected = self
            .workload
            .compute_outputs(self.config.worker_count(), self.epoch_count);
        assert_eq!(self.outputs.values().copied().collect::<Vec<_>>(), expected);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        self.run_until(|cluster| cluster.now >= deadline);
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !is_done(self) {
            assert!(
                self.now < deadline,
                "timeout with {} outputs in {:?}",
                self.outputs.len(),
                self.view
            );
            self.run_step();
        }
    }

    /// Delivers the messages of one queue, or polls one service, or advances the time.
    pub fn run_step(&mut self) {
        self.deliver_inputs();
        let unblocked = (self.blocked_stores).extract_if(.., |_, (end, _)| *end <= self.now);
        for (address, (_, outbox)) in Vec::from_iter(unblocked) {
            self.flush_outbox(address, outbox);
        }
        let runnable =
            (self.services.iter()).filter(|(it, _)| !self.blocked_stores.contains_key(it));
        let due = runnable.clone().filter(|(_, host)| host.is_due(self.now));
        let due = due.map(|(&address, _)| address).choose(&mut self.random);
        let queue = self.network.list_queues().choose(&mut self.random);
        match (due, queue) {
            (Some(address), _) if queue.is_none() || self.random.random() => {
                self.run_service(address, None);
            }
            (_, Some(queue_id)) => {
                let max_count = self.network.count_arrived_messages(queue_id, self.now);
                let count = self.random.random_range(1..=max_count);
                for (from, to, message) in self.network.take_messages(queue_id, count) {
                    self.deliver_message(from, to, message);
                }
            }
            _ => {
                let deadlines = runnable.filter_map(|(_, host)| host.deadline);
                let poll_ends = self.blocked_stores.values().map(|&(end, _)| end);
                self.now = deadlines.chain(poll_ends).min().unwrap();
                self.worker_clock
                    .advance_time(self.now - self.worker_clock.now());
            }
        }
    }

    fn create_service(&mut self, address: Address) -> Box<dyn Service> {
        let node_index = address.node.0 as usize;
        let context = ServiceContext {
            random_seed: self.random.random(),
            metrics: self.metrics[node_index].clone(),
            measure_memory: || {
                MEMORY_PERCENT.get().map(|percent| MemoryReading {
                    resident_bytes: percent << 20,
                    available_bytes: (100 - percent) << 20,
                    mappable_bytes: u64::MAX,
                })
            },
            ..create_context(
                address.node,
                &self.config,
                &self.settings,
                &self.disks[node_index],
            )
        };
        match address.service {
            ServiceId::Worker(index) => {
                let clock = self.worker_clock.clone();
                let context = ServiceContext { clock, ..context };
                Box::new(WorkerService::new(context, index, Arc::new(self.job)).unwrap())
            }
            _ => Box::new(StoreService::new(context).unwrap()),
        }
    }

    /// Passes `delivery` to the service, polls it and queues its messages.
    fn run_service(&mut self, address: Address, delivery: Option<Delivery>) {
        let Some(host) = self.services.get_mut(&address) else {
            return;
        };
        let mut outbox = Outbox::default();
        host.mailbox.extend(delivery);
        if self.blocked_stores.contains_key(&address) {
            return;
        }
        host.run_service(self.now, &mut outbox).unwrap();
        match self.store_poll_times.get(&address.node) {
            Some(&duration) if address.service == ServiceId::Store => {
                self.blocked_stores
                    .insert(address, (self.now + duration, outbox));
            }
            _ => self.flush_outbox(address, outbox),
        }
    }

    fn flush_outbox(&mut self, address: Address, mut outbox: Outbox) {
        let mut peers = std::collections::BTreeSet::new();
        for output in outbox.drain() {
            let Output::Send(envelope) = output else {
                panic!("{address} published a notice");
            };
            peers.extend((envelope.to.node != address.node).then_some(envelope.to.node));
            self.network.send_message(address, envelope, self.now);
        }
        self.write_count += peers.len() as u64;
    }

    pub fn send_message(&mut self, from: Address, to: Address, message: Message) {
        let lane = Lane::Normal;
        self.network
            .send_message(from, Envelope { to, lane, message }, self.now);
    }

    fn deliver_notice(&mut self, to: Address, notice: Notice) {
        self.run_service(to, Some(Delivery::Notice(notice)));
    }

    fn deliver_message(&mut self, from: Address, to: Address, message: Message) {
        match message {
            Message::Log(message) => self.handle_log_message(from, message),
            Message::Control(ControlMessage::Request {
                request_id,
                request:
                    ControlRequest::GetSummaries {
                        from: first_epoch,
                        to: last_epoch,
                        ..
                    },
            }) => {
                let summaries = (first_epoch..=last_epoch).map_while(|epoch| {
                    Some(EncodedSummary {
                        epoch,
                        sealed_at: 0,
                        payload: codec::encode(self.outputs.get(&epoch)?).into(),
                    })
                });
                let reply = Reply::Control(Ok(ControlReply::Summaries(summaries.collect())));
                self.send_message(to, from, Message::Reply { request_id, reply });
            }
            Message::Control(message) => self.handle_control_message(from.node, message),
            Message::Reply {
                request_id,
                reply: Reply::Worker(reply),
            } => self.replies.push((request_id, reply)),
            Message::Worker(WorkerMessage::Exchange(ExchangeMessage::Subscribe { .. }))
                if self.unsubscribed_node == Some(from.node) => {}
            _ if self.silent_node == Some(to.node) => {}
            _ if !self.view.is_live(to.node) => self.disconnect_nodes(from.node, to.node),
            _ if !self.services.contains_key(&to) => {
                self.deliver_notice(from, Notice::Undeliverable(to))
            }
            _ => self.run_service(to, Some(Delivery::Message(from, message))),
        }
    }

    fn handle_log_message(&mut self, from: Address, message: LogMessage) {
        match message {
            LogMessage::Subscribe {
                subscription_id: id,
                from_epoch: next_epoch,
                through_epoch,
                ..
            } => {
                self.inputs.insert(
                    from,
                    InputSubscription {
                        id,
                        next_epoch,
                        through_epoch,
                    },
                );
            }
            LogMessage::Credit { through_epoch, .. } => {
                self.inputs.get_mut(&from).unwrap().through_epoch = through_epoch
            }
            _ => drop(self.inputs.remove(&from)),
        }
    }

    fn deliver_inputs(&mut self) {
        let mut deliveries = Vec::new();
        for (&to, input) in &mut self.inputs {
            let epoch = input.next_epoch;
            if let ServiceId::Worker(id) = to.service
                && let worker = id.index
                && epoch < self.epoch_count.min(input.through_epoch + 1)
            {
                let payload = codec::encode(&self.workload.generate_updates(worker, epoch)).into();
                let delivery = InputDelivery {
                    subscription_id: input.id,
                    partition: Some(worker),
                    epoch,
                    checkpoint: worker == 0 && epoch % CHECKPOINT_INTERVAL == 0,
                    batches: vec![SavedBatch {
                        kind: Default::default(),
                        epoch,
                        offset: epoch,
                        event_count: 1,
                        payload,
                    }],
                };
                deliveries.push((to, WorkerMessage::Input(delivery)));
                input.next_epoch += 1;
            }
        }
        for (to, message) in deliveries {
            self.send_message(Address::log(to.node), to, message.into());
        }
    }

    fn handle_control_message(&mut self, from: NodeId, message: ControlMessage) {
        match message {
            ControlMessage::OfferSummary(summary) => {
                let output = codec::decode(&summary.payload).unwrap();
                assert_eq!(*self.outputs.entry(summary.epoch).or_insert(output), output);
            }
            ControlMessage::StoreReport(report) => drop(self.store_reports.insert(from, report)),
            ControlMessage::WorkerReport(report) => {
                let explanation = report.wait.and_then(|wait| wait.explanation);
                self.wait_explanations.insert(report.worker, explanation);
            }
            _ => return,
        }
        self.commit_checkpoint();
    }

    /// Returns whether `node` has reported the checkpoint of `worker` at `epoch`.
    pub fn is_stored(&self, node: NodeId, worker: usize, epoch: Epoch) -> bool {
        let mut entries = self
            .store_reports
            .get(&node)
            .into_iter()
            .flat_map(|report| &report.checkpoints);
        entries.any(|entry| {
            (entry.worker, entry.generation) == (worker, self.view.generation)
                && entry.epochs.contains(&epoch)
        })
    }

    /// Commits the newest complete checkpoint that all holders of all workers have.
    fn commit_checkpoint(&mut self) {
        let holders: Vec<_> = self
            .view
            .workers
            .iter()
            .map(|w| w.checkpoint_holders.clone())
            .collect();
        let is_durable = |&epoch: &Epoch| {
            let mut workers = holders.iter().enumerate();
            workers.all(|(worker, nodes)| {
                nodes
                    .iter()
                    .all(|&node| self.is_stored(node, worker, epoch))
            })
        };
        let complete_count = (0..)
            .take_while(|epoch| self.outputs.contains_key(epoch))
            .count() as Epoch;
        let first_epoch = self.view.checkpoint_epoch().unwrap_or(0);
        let epoch = (first_epoch..complete_count).rfind(is_durable);
        let checkpoint = epoch.map(|epoch| CommittedCheckpoint { epoch, holders });
        if checkpoint.is_some() && checkpoint != self.view.committed_checkpoint {
            self.view.committed_checkpoint = checkpoint;
            self.publish_view();
        }
    }
}

//! The Log service's message handling and its poll loop.

mod archive;
mod disk_space;
mod feeds;
mod peers;
mod seal_claims;
mod snapshot_reserve;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_archive::Archive;
use gyre_log::partition::{
    ArchiveChain, DiskShortage, MemoryBudget, PartitionResponse, Partitions, PartitionsConfig,
    SealClaim,
};
use gyre_log::{CopyStream, Groups, GroupsConfig, Placement};
use gyre_protocol::control::{
    ClusterSettings, ClusterView, ControlMessage, PartitionPlacement, build_initial_view,
};
use gyre_protocol::input::{
    Attempt, ClientKey, LogErasure, LogError, LogMessage, LogRequest, LogResponse, PeerQueue,
};
use gyre_protocol::trace::Span;
use gyre_protocol::{
    Address, Fatal, Instant, Message, NodeId, Notice, Outbox, RateLimiter, Reply, Service,
    ServiceContext, ServiceId, Settings,
};

use self::feeds::FeedKey;
use self::seal_claims::ClaimVote;
use self::snapshot_reserve::SnapshotReserve;
use crate::archive::{ArchiveReader, ArchiveWriter};
use crate::clients::{Action, Clients};
use crate::feed::PartitionFeed;
use crate::health::Health;
use crate::reservations::{Reservations, create_rejection};
use crate::router::{PartitionResult, PartitionRouter};
use crate::sealer::Sealer;
use crate::searches::PendingSearches;

/// The time between checks of the disk space and the request deadlines, and between reports.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(100);
/// Input may be pending for this many epoch intervals, if that exceeds `max_pending_time`.
const MIN_PENDING_INTERVALS: u32 = 5;

/// What a routed request belongs to.
enum Owner {
    Client(ClientKey),
    Claim(SealClaim),
    Feed {
        key: FeedKey,
        read_id: u64,
    },
    /// A read that has not found its object in this chain.
    RepeatedRead(Box<Owner>, ArchiveChain),
    ArchiveBinder {
        partition: usize,
        generation: u64,
    },
}

/// A node's replicas of the input log, and its entry point to all partitions.
pub struct LogService {
    context: ServiceContext,
    /// The initial view until the control service has published one.
    view: Arc<ClusterView>,
    /// A ticket names the node that sent a request, and its attempt.
    partitions: Partitions<(NodeId, Attempt)>,
    router: PartitionRouter<Owner>,
    searches: PendingSearches,
    clients: Clients,
    reservations: Reservations,
    feeds: BTreeMap<FeedKey, PartitionFeed>,
    /// Spaces the reads of rebuilds and candidates, which share this thread with acknowledgements.
    rebuild_limiter: RateLimiter,
    next_read_id: u64,
    sealer: Sealer,
    claim_votes: BTreeMap<SealClaim, ClaimVote>,
    archive_reader: ArchiveReader<Owner>,
    archive_writer: ArchiveWriter,
    health: Health,
    peers: PeerQueue,
    disk_shortage: Option<DiskShortage>,
    /// See [`LogMessage::SnapshotEstimate`].
    snapshot_bytes: u64,
    snapshot_reserve: SnapshotReserve,
    next_housekeeping_at: Instant,
}

impl LogService {
    /// Recovers the node's replicas from the directory `log`, or creates them.
    pub fn new(context: ServiceContext) -> Result<Self, Fatal> {
        let (node, settings) = (context.node_id, &context.settings);
        let view = build_initial_view(&context.cluster);
        let groups_config = GroupsConfig {
            node: node.0,
            incarnation: context.incarnation,
            file_system: Arc::clone(&context.file_system),
            directory: gyre_protocol::input::DIRECTORY.into(),
            owner: context.build_log_owner(),
            initial_placements: view.partitions.iter().map(convert_placement).collect(),
            heartbeat_interval: settings.heartbeat_interval,
            // A new leader is then in place by the time that the old one's workers are replaced.
            election_timeout: settings.failure_timeout * 4 / 5,
            random_seed: context.random_seed,
        };
        let mut groups = Groups::open(groups_config, context.clock.now().since_origin())?;
        groups.share_copy_budget(Arc::clone(&context.copy_budget), CopyStream::InputLog);
        let partitions_config = PartitionsConfig {
            max_pending_bytes: settings.max_pending_bytes,
            max_pending_time: get_max_pending_time(settings, settings.epoch_interval),
            has_seal_timer: !settings.epoch_interval.is_zero(),
            checkpoint_interval: settings.checkpoint_interval,
        };
        Ok(Self {
            partitions: Partitions::new(groups, partitions_config),
            router: PartitionRouter::new(node, context.incarnation),
            searches: PendingSearches::default(),
            clients: Clients::new(node, &view, Arc::clone(&context.cluster)),
            reservations: Reservations::default(),
            view: Arc::new(view),
            feeds: BTreeMap::new(),
            rebuild_limiter: RateLimiter::new(context.settings.rebuild_bytes_per_second),
            next_read_id: 0,
            sealer: Sealer::new(node, context.cluster.clone(), settings),
            claim_votes: BTreeMap::new(),
            archive_reader: ArchiveReader::new(&context),
            archive_writer: ArchiveWriter::new(&context),
            health: Health::new(&context.metrics),
            peers: PeerQueue::new(),
            disk_shortage: None,
            snapshot_bytes: 0,
            snapshot_reserve: SnapshotReserve::default(),
            next_housekeeping_at: Instant::ZERO,
            context,
        })
    }

    fn adopt_settings(&mut self, settings: &ClusterSettings) {
        let interval = settings.get_epoch_interval();
        self.sealer.set_interval(interval, settings.version);
        let config = self.partitions.config_mut();
        config.has_seal_timer = !interval.is_zero();
        config.max_pending_time = get_max_pending_time(&self.context.settings, interval);
        let key = ClusterSettings::ARCHIVE_URL;
        let url = settings.get_value(key);
        let generation = settings.get_archive_generation();
        let previous = (self.view.settings.as_ref()).map_or(("", 0), |it| {
            (it.get_value(key), it.get_archive_generation())
        });
        if (url, generation) != previous {
            let marker = self.context.directory_marker.clone();
            let connect = || {
                Archive::connect(url, &self.context.cluster.cluster_id.to_string())
                    .map(|archive| archive.with_marker(marker, generation))
                    .inspect_err(|error| tracing::error!(url, %error, "cannot use the archive"))
                    .ok()
            };
            self.context.archive = (!url.is_empty()).then(connect).flatten().map(Arc::new);
            self.archive_reader
                .set_archive(self.context.archive.clone());
            self.archive_writer = ArchiveWriter::new(&self.context);
        }
    }

    fn adopt_view(&mut self, view: Arc<ClusterView>) {
        if let Some(settings) = &view.settings {
            self.adopt_settings(settings);
        }
        if view.get_first_log_epoch() != self.view.get_first_log_epoch() {
            self.snapshot_reserve.record_commit();
        }
        if let Some(archive) = &self.context.archive
            && let Some(info) = view.nodes.get(&self.context.node_id)
            && let Some((former_address, version)) = &info.former_address
        {
            archive.record_move(former_address, &info.peer_address, *version);
        }
        let groups = self.partitions.groups_mut();
        for (partition, placement) in view.partitions.iter().enumerate() {
            groups.set_placement(partition, convert_placement(placement));
        }
        groups.set_lost_nodes(view.removed_nodes().map(|node| node.0).collect());
        let down_nodes = view.nodes.iter().filter(|(_, info)| !info.state.is_live());
        groups.set_down_nodes(down_nodes.map(|(node, _)| node.0).collect());
        // The control service announces the last complete epoch before its first view.
        let environment = self.partitions.environment_mut();
        environment.is_completion_known = true;
        environment.nonempty_partitions = (0..view.partitions.len())
            .filter(|&partition| view.partitions[partition].has_initial_input)
            .collect();
        environment.first_log_epoch = view.get_first_log_epoch();
        let memory_reason = view.memory_shortage.map(|shortage| shortage.to_string());
        environment.refusal_reason =
            memory_reason.or_else(|| view.refusal_reason.as_ref().map(ToString::to_string));
        environment.memory_budget = view.max_pending_bytes.map(|partition_bytes| MemoryBudget {
            partition_bytes,
            total_bytes: partition_bytes * view.partitions.len() as u64,
        });
        self.view = view;
    }

    fn update_clocks(&mut self, now: Instant) {
        let environment = self.partitions.environment_mut();
        environment.now = now.since_origin();
        environment.unix_time_millis = self.context.clock.unix_time_micros() / 1000;
    }

    fn handle_result(
        &mut self,
        now: Instant,
        owner: Owner,
        result: PartitionResult,
        outbox: &mut Outbox,
    ) {
        if let Ok(PartitionResponse::Archived(range)) = result {
            return self.start_archive_read(now, owner, range);
        }
        match owner {
            Owner::Client(key) => {
                let action = self.clients.handle_result(key, result);
                self.perform_client_action(now, key, action, outbox);
            }
            Owner::RepeatedRead(owner, _) => self.handle_result(now, *owner, result, outbox),
            Owner::ArchiveBinder {
                partition,
                generation,
            } => (self.archive_writer.binder).record_chain(partition, generation, result),
            Owner::Claim(claim) => self.handle_claim_result(claim, result),
            Owner::Feed { key, read_id } => {
                self.handle_feed_result(now, key, read_id, result, outbox);
            }
        }
    }

    fn perform_client_action(
        &mut self,
        now: Instant,
        key: ClientKey,
        action: Action,
        outbox: &mut Outbox,
    ) {
        match action {
            Action::Submit { requests, deadline } => {
                for request in requests {
                    self.router
                        .submit(now, deadline, Owner::Client(key), request, &mut self.peers);
                }
            }
            Action::Wait => {}
            Action::Reply(reply) => {
                self.health.count_reply(&reply);
                self.reservations
                    .settle_request(key, &reply, &mut self.peers);
                outbox.reply(key.0, key.1, reply);
            }
        }
    }

    /// Polls the partitions, and measures the poll if it syncs the log.
    fn poll_partitions(&mut self) -> Result<(), Fatal> {
        let sync_count = self.partitions.groups().get_disk_activity().sync_count;
        let (started_at, span) = (self.context.clock.now(), Span::start());
        self.partitions.poll()?;
        let has_synced = self.partitions.groups().get_disk_activity().sync_count > sync_count;
        span.finish(format_args!("log_poll {}", u8::from(has_synced)));
        if has_synced {
            (self.health.sync_monitor).record_sync(started_at, self.context.clock.now());
        }
        Ok(())
    }

    fn run_housekeeping(&mut self, now: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        self.next_housekeeping_at = now + HOUSEKEEPING_INTERVAL;
        self.update_disk_space(now)?;
        self.update_read_groups();
        let are_syncs_stalling = self.health.sync_monitor.are_syncs_stalling(now);
        (self.partitions.groups_mut()).set_syncs_stalling(are_syncs_stalling);
        self.partitions.sample_pending_times();

        let min_interval = (self.health.sync_monitor).compute_min_checkpoint_interval(&self.view);
        self.partitions.config_mut().checkpoint_interval =
            min_interval.max(self.context.settings.checkpoint_interval);

        for key in self.reservations.expire_requests(now) {
            self.perform_client_action(now, key, Action::Reply(Err(create_rejection())), outbox);
        }
        for (owner, result) in self.router.expire_requests(now) {
            self.handle_result(now, owner, result, outbox);
        }
        self.partitions
            .prune_before(self.view.get_first_required_input_epoch());
        self.partitions.prune_archived_records();
        if let Some(report) = self.health.update_report(now, &self.partitions) {
            outbox.send(
                Address::control(self.context.node_id),
                ControlMessage::LogReport(report),
            );
        }
        Ok(())
    }
}

impl Service for LogService {
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        self.update_clocks(now);
        match (message, from.service) {
            (Message::Log(LogMessage::Peer(message)), ServiceId::Log) => {
                self.sealer.record_sealed_epoch(message.sealed_epoch);
                self.sealer.record_active_epoch(message.active_epoch);
                self.sealer
                    .record_interval_version(message.interval_version);
                self.record_disk_state(from.node, message.disk_shortage);
                self.handle_peer_body(now, from.node, message.body, outbox);
            }
            (
                Message::Log(LogMessage::Request {
                    request_id,
                    request,
                }),
                _,
            ) => {
                let is_append = matches!(request, LogRequest::Append(_));
                let action = if let LogRequest::EraseBefore(epoch) = request {
                    let is_finished = self.partitions.erase_before(epoch);
                    Action::Reply(Ok(LogResponse::Erasure(LogErasure {
                        is_finished,
                        snapshot_parts: self.partitions.list_snapshot_parts(),
                        archive_results: match is_finished {
                            true => self.archive_writer.erase_before(
                                now,
                                epoch,
                                &self.partitions,
                                &self.view,
                            ),
                            false => Vec::new(),
                        },
                    })))
                } else if let (LogRequest::Read(read), ServiceId::Worker(_)) =
                    (&request, from.service)
                    && let Some(page) = self.read_follower_page(*read)
                {
                    Action::Reply(Ok(LogResponse::Page(page)))
                } else if matches!(&request, LogRequest::Append(batch) if batch.is_sequence_used) {
                    self.clients.start_request(now, (from, request_id), request)
                } else if is_append && self.partitions.groups().is_out_of_space() {
                    let node = self.context.node_id;
                    let message = format!("the disk of node {node} is full; free space on it");
                    Action::Reply(Err(LogError::Refused(message)))
                } else {
                    let (key, environment) =
                        ((from, request_id), self.partitions.environment_mut());
                    (self.reservations)
                        .admit_request(key, request, environment, &self.view, &mut self.peers)
                        .map_or(Action::Wait, |request| {
                            self.clients.start_request(now, key, request)
                        })
                };
                self.perform_client_action(now, (from, request_id), action, outbox);
            }
            (
                Message::Log(
                    message @ (LogMessage::Subscribe { .. }
                    | LogMessage::Credit { .. }
                    | LogMessage::Unsubscribe),
                ),
                worker @ ServiceId::Worker(_),
            ) => self.update_feeds(worker, message),
            (
                Message::Log(LogMessage::ThrottleSeals {
                    interval_factor,
                    lifetime,
                }),
                ServiceId::Control,
            ) => self.sealer.set_throttle(interval_factor, now + lifetime),
            (
                Message::Reply {
                    request_id,
                    reply: Reply::Control(result),
                },
                ServiceId::Control,
            ) => (self.archive_writer).handle_control_reply(request_id, result, outbox),
            (Message::Log(LogMessage::SnapshotEstimate(byte_count)), _) => {
                self.snapshot_bytes = byte_count;
            }
            (Message::Log(LogMessage::ProbeSyncTime(duration)), _) => {
                self.health.sync_monitor.record_probe(duration);
            }
            _ => tracing::warn!(%from, "the log service ignored an unexpected message"),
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
            Notice::View(view) => self.adopt_view(view),
            Notice::Complete(epoch) => {
                self.partitions.environment_mut().first_incomplete_epoch = epoch + 1;
                let timeout = self.context.settings.get_stable_election_timeout();
                (self.partitions.groups_mut()).set_stable_election_timeout(timeout);
            }
            Notice::PeerDisconnected(node) => {
                self.partitions.groups_mut().handle_disconnect(node.0);
                self.router.handle_disconnect(now, node);
                self.record_disk_state(node, None);
            }
            _ => {}
        }
        Ok(())
    }

    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        self.update_clocks(now);
        if now >= self.next_housekeeping_at {
            self.run_housekeeping(now, outbox)?;
        }
        let archive_deadline = self.poll_archive(now, outbox);
        // Local requests and seals are proposed first, so that they share this poll's sync.
        self.router.locate_leaders(now, &self.view, &mut self.peers);
        self.sealer
            .poll(now, &mut self.partitions, &self.view, &mut self.peers);
        self.submit_claims(now);
        self.flush_peers(now, outbox);
        self.poll_partitions()?;
        // The poll may have committed a seal or elected a leader.
        (self.searches).answer_searches(now, &self.partitions, &mut self.peers);
        self.sealer
            .poll(now, &mut self.partitions, &self.view, &mut self.peers);
        self.submit_claims(now);
        self.flush_peers(now, outbox);
        self.sealer.report_seal(now, &self.view, outbox);
        self.read_local_pages(now, outbox);
        self.start_feed_reads(now);

        let groups_deadline = Instant::from_origin(self.partitions.groups().get_deadline());
        let has_output = !self.peers.is_empty() || self.partitions.has_outcomes();
        let deadlines = [
            has_output.then_some(now),
            self.router.get_deadline(),
            self.archive_reader.get_deadline(now),
            archive_deadline,
            self.rebuild_limiter.get_deadline(now),
            self.sealer.get_deadline(now),
        ];
        Ok(Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(groups_deadline, Instant::min)
                .max(now),
        ))
    }
}

fn get_max_pending_time(settings: &Settings, epoch_interval: Duration) -> Duration {
    (settings.max_pending_time).max(epoch_interval * MIN_PENDING_INTERVALS)
}

fn convert_placement(placement: &PartitionPlacement) -> Placement {
    Placement {
        replicas: placement.replicas.iter().map(|node| node.0).collect(),
        preferred_leader: placement.preferred_leader.0,
    }
}

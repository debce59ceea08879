//! The asynchronous interface through which clients use a node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_log::partition::{CapturedState, RecordPage};
use gyre_protocol::control::{
    AdminCommand, ClusterStatus, ClusterView, CommandFence, CommandTicket, ControlError,
    ControlMessage, ControlReply, ControlRequest, ControlResult, EncodedSummary, KeySketch,
    MemoryUsage, RebuildReport,
};
use gyre_protocol::input::{
    AppendRequest, LogErasure, LogError, LogMessage, LogReply, LogRequest, LogResponse,
    ProducerRange, ProducerSelection, ProducerStatus, ReadPage, ReadRequest, Receipt,
};
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::metrics::Registry;
use gyre_protocol::{
    Address, ClusterConfig, Envelope, Fatal, Lane, Message, NodeDescriptor, NodeId, Reply,
    RequestId, ServiceId, Settings, Zone, input,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::router::{Dispatcher, ServiceRouter};
use super::supervisor::Supervisor;
use crate::NodeConfig;

/// The time that any request may take. The local services time out earlier, with a precise error.
pub(super) const REQUEST_TIMEOUT: Duration =
    input::REQUEST_TIMEOUT.saturating_add(Duration::from_secs(2));

/// A new node's request to become a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    /// A random number. A retry with the same value gets the same node id.
    pub join_token: u64,
    /// The `host:port` on which the node will accept connections from other nodes.
    pub peer_address: String,
    /// The `host:port` on which the node will serve the HTTP API.
    pub http_address: String,
    /// Whether to keep the node free of workers until another node fails.
    pub is_spare: bool,
    /// The node's failure domain.
    pub zone: Option<Zone>,
}

/// Sends requests to a running [`Node`](crate::Node), which routes them within the cluster.
///
/// Every request ends within ten seconds. Dropping a request's future does not undo it.
#[derive(Clone)]
pub struct NodeHandle {
    pub(super) supervisor: Arc<Supervisor>,
}

impl NodeHandle {
    pub(super) fn new(supervisor: Arc<Supervisor>) -> Self {
        Self { supervisor }
    }

    /// Returns the node's id.
    pub fn node_id(&self) -> NodeId {
        self.supervisor.context.node_id
    }

    /// Returns the facts that were fixed when the cluster was created.
    pub fn cluster(&self) -> &ClusterConfig {
        &self.supervisor.context.cluster
    }

    /// Returns the node's timers and limits.
    pub fn settings(&self) -> &Settings {
        &self.supervisor.context.settings
    }

    /// Returns the services whose threads have work but have not run for ten failure timeouts.
    pub fn list_stuck_services(&self) -> Vec<ServiceId> {
        self.supervisor.list_stuck_services()
    }

    /// Returns the node's counters and gauges.
    pub fn metrics(&self) -> &Registry {
        &self.supervisor.context.metrics
    }

    /// Returns the node's current view, or `None` until the metadata group has confirmed one.
    pub fn get_view(&self) -> Option<Arc<ClusterView>> {
        self.supervisor.view.borrow().clone()
    }

    /// Reads the node's memory usage from the operating system, if that reports it. It blocks.
    pub fn measure_memory(&self) -> Option<MemoryUsage> {
        let view = self.get_view().unwrap_or_default();
        MemoryLimit::new(&self.supervisor.context, &view).measure_usage()
    }

    /// Returns an empty queue on the node's disk. `id` must differ from that of every other.
    pub fn create_spill_queue(&self, id: u64) -> crate::SpillQueue {
        crate::SpillQueue::new(&self.supervisor.context, id)
    }

    /// Watches the last epoch that this node knows to be complete.
    pub fn watch_complete(&self) -> watch::Receiver<Option<Epoch>> {
        self.supervisor.complete_epoch.subscribe()
    }

    /// Saves a batch, and returns its position once a quorum of replicas has synced it.
    pub async fn append(&self, request: AppendRequest) -> Result<Receipt, LogError> {
        match self.request_log(LogRequest::Append(request)).await? {
            LogResponse::Appended(receipt) => Ok(receipt),
            response => unreachable!("an append was answered with {response:?}"),
        }
    }

    /// Seals `epoch`, or the open epoch if it is `None`, and returns the sealed epoch.
    pub async fn seal(&self, epoch: Option<Epoch>) -> Result<Epoch, LogError> {
        match self.request_log(LogRequest::Seal { epoch }).await? {
            LogResponse::Sealed(epoch) => Ok(epoch),
            response => unreachable!("a seal was answered with {response:?}"),
        }
    }

    /// Returns the next sequence and the cursor of the producer `name`.
    pub async fn get_producer(&self, name: String) -> Result<ProducerStatus, LogError> {
        match self.request_log(LogRequest::GetProducer { name }).await? {
            LogResponse::Producer(status) => Ok(status),
            response => unreachable!("a producer lookup was answered with {response:?}"),
        }
    }

    /// Creates the producer `name` unless it exists, and returns its status.
    pub async fn register_producer(&self, name: String) -> Result<ProducerStatus, LogError> {
        let request = LogRequest::RegisterProducer { name };
        match self.request_log(request).await? {
            LogResponse::Producer(status) => Ok(status),
            response => unreachable!("a registration was answered with {response:?}"),
        }
    }

    /// Returns one page of the producers of all partitions.
    pub async fn list_producers(
        &self,
        range: ProducerRange,
    ) -> Result<BTreeMap<String, ProducerStatus>, LogError> {
        match self.request_log(LogRequest::ListProducers(range)).await? {
            LogResponse::Producers(page) => Ok(page),
            response => unreachable!("a producer listing was answered with {response:?}"),
        }
    }

    /// Returns the current generation of the partition of the producer `name`, or else the highest.
    pub async fn get_producer_generation(&self, name: Option<String>) -> Result<u64, LogError> {
        match self.request_log(LogRequest::GetGeneration { name }).await? {
            LogResponse::Generation(generation) => Ok(generation),
            response => unreachable!("a generation lookup was answered with {response:?}"),
        }
    }

    /// Deletes the producers of `selection` whose generation is at most `fence`.
    pub async fn delete_producers(
        &self,
        selection: ProducerSelection,
        fence: Option<u64>,
    ) -> Result<(), LogError> {
        let request = LogRequest::DeleteProducers { selection, fence };
        self.request_log(request).await.map(drop)
    }

    /// Returns the highest open epoch. No acknowledged batch has a later one.
    pub async fn get_open_epoch(&self) -> Result<Epoch, LogError> {
        match self.request_log(LogRequest::GetOpenEpoch).await? {
            LogResponse::OpenEpoch(epoch) => Ok(epoch),
            response => unreachable!("an open epoch lookup was answered with {response:?}"),
        }
    }

    /// Returns the number of epochs that every partition has sealed.
    pub async fn count_sealed_epochs(&self) -> Result<u64, LogError> {
        match self.request_log(LogRequest::CountSealedEpochs).await? {
            LogResponse::SealedEpochCount(epoch_count) => Ok(epoch_count),
            response => unreachable!("a count of sealed epochs was answered with {response:?}"),
        }
    }

    /// Returns one page of the saved batches of one partition.
    pub async fn read_epochs(&self, request: ReadRequest) -> Result<ReadPage, LogError> {
        match self.request_log(LogRequest::Read(request)).await? {
            LogResponse::Page(page) => Ok(page),
            response => unreachable!("a read was answered with {response:?}"),
        }
    }

    /// See [`ControlMessage::LoadKeys`].
    pub fn record_load_keys(&self, keys: KeySketch) {
        // It fails only while the node stops.
        _ = self.send_envelope(Envelope {
            to: Address::control(self.node_id()),
            lane: Lane::Normal,
            message: ControlMessage::LoadKeys(keys).into(),
        });
    }

    /// See [`LogMessage::SnapshotEstimate`].
    pub fn set_snapshot_estimate(&self, byte_count: u64) {
        // It fails only while the node stops.
        _ = self.send_envelope(Envelope {
            to: Address::log(self.node_id()),
            lane: Lane::Normal,
            message: LogMessage::SnapshotEstimate(byte_count).into(),
        });
    }

    /// Returns the state with which a backup of `partition` starts.
    pub async fn capture_state(&self, partition: usize) -> Result<CapturedState, LogError> {
        match self
            .request_log(LogRequest::CaptureState { partition })
            .await?
        {
            LogResponse::State(state) => Ok(state),
            response => unreachable!("a capture was answered with {response:?}"),
        }
    }

    /// See [`LogRequest::EraseBefore`].
    pub async fn erase_input(&self, before_epoch: Epoch) -> Result<LogErasure, LogError> {
        match self
            .request_log(LogRequest::EraseBefore(before_epoch))
            .await?
        {
            LogResponse::Erasure(erasure) => Ok(erasure),
            response => unreachable!("an erasure was answered with {response:?}"),
        }
    }

    /// See [`ControlRequest::EraseBefore`].
    pub async fn erase_summaries(&self, before_epoch: Epoch) -> Result<bool, ControlError> {
        match self
            .request_control(ControlRequest::EraseBefore(before_epoch))
            .await?
        {
            ControlReply::Erased(is_finished) => Ok(is_finished),
            reply => unreachable!("an erasure was answered with {reply:?}"),
        }
    }

    /// See [`crate::find_worker_file_before`]. It blocks on the disk.
    pub fn find_worker_file_before(
        &self,
        epoch: Epoch,
    ) -> std::io::Result<Option<std::path::PathBuf>> {
        crate::find_worker_file_before(&*self.supervisor.context.file_system, epoch)
    }

    /// Returns one page of the stored commands of one partition.
    pub async fn read_commands(&self, request: ReadRequest) -> Result<RecordPage, LogError> {
        match self.request_log(LogRequest::ReadCommands(request)).await? {
            LogResponse::Commands(page) => Ok(page),
            response => unreachable!("a raw read was answered with {response:?}"),
        }
    }

    /// Returns the summary of the last complete epoch. See [`ControlRequest::GetLatest`].
    pub async fn get_latest(
        &self,
        allow_stale: bool,
    ) -> Result<Option<EncodedSummary>, ControlError> {
        match self
            .request_control(ControlRequest::GetLatest { allow_stale })
            .await?
        {
            ControlReply::Latest(summary) => Ok(summary),
            reply => unreachable!("a request for the latest epoch was answered with {reply:?}"),
        }
    }

    /// Returns a prefix of the summaries in a range. See [`ControlRequest::GetSummaries`].
    pub async fn get_summaries(
        &self,
        from: Epoch,
        to: Epoch,
        step: u64,
    ) -> Result<Vec<EncodedSummary>, ControlError> {
        self.request_summaries(ControlRequest::GetSummaries { from, to, step })
            .await
    }

    /// Returns the last complete epoch sealed by `time`, in milliseconds since 1970.
    pub async fn get_summary_at(&self, time: u64) -> Result<Option<EncodedSummary>, ControlError> {
        Ok(self
            .request_summaries(ControlRequest::GetSummaryAt { time })
            .await?
            .pop())
    }

    /// Returns the cluster's health, with or without a quorum.
    pub async fn get_status(&self) -> Result<ClusterStatus, ControlError> {
        match self.request_control(ControlRequest::GetStatus).await? {
            ControlReply::Status(status) => Ok(*status),
            reply => unreachable!("a status request was answered with {reply:?}"),
        }
    }

    /// Returns the merged reports of the workers of the rebuild with `generation`, if there are any.
    pub async fn get_rebuild_report(
        &self,
        generation: u64,
    ) -> Result<Option<RebuildReport>, ControlError> {
        match self
            .request_control(ControlRequest::GetRebuildReport(generation))
            .await?
        {
            ControlReply::Rebuild(report) => Ok(report),
            reply => unreachable!("a request for a rebuild's report was answered with {reply:?}"),
        }
    }

    /// Commits an operator's `command`, and returns a view that includes it.
    pub async fn administer(
        &self,
        command: AdminCommand,
    ) -> Result<Arc<ClusterView>, ControlError> {
        self.administer_if(command, None, async { Ok(()) }).await
    }

    /// Like [`Self::administer`], unless a related command has followed `fence`.
    pub async fn administer_after(
        &self,
        command: AdminCommand,
        fence: Option<CommandFence>,
    ) -> Result<Arc<ClusterView>, ControlError> {
        self.administer_if(command, fence, async { Ok(()) }).await
    }

    /// Returns the current position in the sequence of commands.
    pub async fn get_command_fence(&self) -> Result<CommandFence, ControlError> {
        self.request_fence(ControlRequest::GetCommandFence).await
    }

    /// Returns the fence for a removal or a join, with or without a quorum.
    pub async fn get_membership_fence(&self) -> Result<CommandFence, ControlError> {
        self.request_fence(ControlRequest::GetMembershipFence).await
    }

    /// Fails if `fence` is from another term or outage. Without a leader to check it, a late removal
    /// or join would declare a member lost.
    async fn check_membership_fence(&self, fence: CommandFence) -> Result<(), ControlError> {
        let current_fence = self.get_membership_fence().await?;
        match current_fence.term {
            CommandFence::OUTAGE_TERM if current_fence != fence => Err(ControlError::StaleFence),
            term if term != fence.term => Err(ControlError::StaleFence),
            _ => Ok(()),
        }
    }

    async fn request_fence(&self, request: ControlRequest) -> Result<CommandFence, ControlError> {
        match self.request_control(request).await? {
            ControlReply::Fence(fence) => Ok(fence),
            reply => unreachable!("a request for a fence was answered with {reply:?}"),
        }
    }

    /// Like [`Self::administer_after`], unless `precondition` fails. That runs once a leader has
    /// received the command.
    pub async fn administer_if<Error: From<ControlError>>(
        &self,
        command: AdminCommand,
        fence: Option<CommandFence>,
        precondition: impl Future<Output = Result<(), Error>>,
    ) -> Result<Arc<ClusterView>, Error> {
        Ok(self.apply_command(command, fence, precondition).await?.1)
    }

    /// Adds a node to the cluster, and returns the configuration of its data directory.
    ///
    /// `fence` and `precondition` are as for [`Self::administer_if`].
    pub async fn admit_node<Error: From<ControlError>>(
        &self,
        request: JoinRequest,
        fence: Option<CommandFence>,
        precondition: impl Future<Output = Result<(), Error>>,
    ) -> Result<NodeConfig, Error> {
        let JoinRequest {
            join_token,
            peer_address,
            http_address,
            is_spare,
            zone,
        } = request;
        let command = AdminCommand::Join {
            join_token,
            peer_address: peer_address.clone(),
            http_address: http_address.clone(),
            is_spare,
            zone: zone.clone(),
        };
        let (id, view) = self.apply_command(command, fence, precondition).await?;
        let id = id.expect("a join assigns a node id");
        Ok(NodeConfig {
            node: NodeDescriptor {
                id,
                peer_address,
                http_address,
                is_spare,
                zone,
            },
            cluster: self.cluster().clone(),
            join_view: Some(view),
        })
    }

    async fn apply_command<Error: From<ControlError>>(
        &self,
        command: AdminCommand,
        fence: Option<CommandFence>,
        precondition: impl Future<Output = Result<(), Error>>,
    ) -> Result<(Option<NodeId>, Arc<ClusterView>), Error> {
        if let Some(fence) = fence
            && let AdminCommand::Remove(_)
            | AdminCommand::ForceRemove(_)
            | AdminCommand::Join { .. } = command
        {
            self.check_membership_fence(fence).await?;
        }
        let request = ControlRequest::Administer(command);
        // A caller that is dropped meanwhile, because its client has disconnected, changes nothing.
        let request = match self.request_control(request).await? {
            ControlReply::Ticket(ticket) => {
                ControlRequest::RedeemTicket(CommandTicket { fence, ..ticket })
            }
            reply => unreachable!("a command was answered with {reply:?}"),
        };
        precondition.await?;
        match self.request_control(request).await? {
            ControlReply::Applied { node, view } => Ok((node, view)),
            reply => unreachable!("a ticket was answered with {reply:?}"),
        }
    }

    async fn request_summaries(
        &self,
        request: ControlRequest,
    ) -> Result<Vec<EncodedSummary>, ControlError> {
        match self.request_control(request).await? {
            ControlReply::Summaries(summaries) => Ok(summaries),
            reply => unreachable!("a request for summaries was answered with {reply:?}"),
        }
    }

    async fn request_log(&self, request: LogRequest) -> LogReply {
        let target = Address::log(self.node_id());
        let reply = self.send_request(target, Lane::Normal, |request_id| LogMessage::Request {
            request_id,
            request,
        });
        match timeout(REQUEST_TIMEOUT, reply).await {
            Ok(Some(Reply::Log(reply))) => reply,
            _ => Err(LogError::OutcomeUnknown(format!("{target} did not answer"))),
        }
    }

    pub(super) async fn request_control(&self, request: ControlRequest) -> ControlResult {
        let target = Address::control(self.node_id());
        let reply = self.send_request(target, Lane::Normal, |request_id| ControlMessage::Request {
            request_id,
            request,
        });
        match timeout(REQUEST_TIMEOUT, reply).await {
            Ok(Some(Reply::Control(reply))) => reply,
            _ => Err(ControlError::Unavailable(format!(
                "{target} did not answer"
            ))),
        }
    }

    /// Sends a request and waits for its reply. Returns `None` if either may have been lost.
    pub(super) async fn send_request<M: Into<Message>>(
        &self,
        target: Address,
        lane: Lane,
        create_message: impl FnOnce(RequestId) -> M,
    ) -> Option<Reply> {
        let mut request = self.get_router().gateway.register_request(target);
        let envelope = Envelope {
            to: target,
            lane,
            message: create_message(request.id).into(),
        };
        self.send_envelope(envelope).ok()?;
        (&mut request.receiver).await.ok()
    }

    pub(super) fn send_envelope(&self, envelope: Envelope) -> Result<(), Fatal> {
        let mut dispatcher = Dispatcher::new(Arc::clone(self.get_router()));
        dispatcher.send(ServiceId::Gateway, envelope)?;
        dispatcher.flush();
        Ok(())
    }

    pub(super) fn get_router(&self) -> &Arc<ServiceRouter> {
        &self.supervisor.router
    }
}

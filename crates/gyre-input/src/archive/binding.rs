//! Binds the cluster to one archive, whatever URL or endpoint a node has.
//!
//! Before the first upload, a node stores an id in the archive and proposes it as a setting. The first
//! proposal wins, and from then on only a store that has that id is changed. Every change of the URL
//! retires the id, and the next one goes only to a store that has the retired one.
//!
//! An outdated copy has that id too. So the store must also show the newest objects of every partition,
//! as named by leaders that have adopted the URL and therefore commit nothing further to the former one.
//! A restart may change the endpoint, so each process repeats that check before it changes the store or
//! confirms another node's upload.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use gyre_archive::{Archive, ArchiveError, ArchiveId, Task};
use gyre_log::partition::{ArchiveChain, PartitionResponse};
use gyre_protocol::control::{
    AdminCommand, ClusterSettings, ClusterView, CommandTicket, ControlMessage, ControlRequest,
};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RequestId, ServiceContext};

use super::RETRY_DELAY;
use crate::router::PartitionResult;

/// Returns the id of the archive that the cluster is bound to.
pub(super) fn get_archive_id(view: &ClusterView) -> Option<ArchiveId> {
    parse_archive_id(view.settings.as_ref()?, ClusterSettings::ARCHIVE_ID)
}

/// Returns the ids of the nodes, down ones included, whose majority determines the archive's store.
pub(super) fn list_members(view: &ClusterView) -> Vec<u32> {
    let removed_nodes = BTreeSet::from_iter(view.removed_nodes());
    let node_ids = 0..view.next_node_id;
    Vec::from_iter(node_ids.filter(|&id| !removed_nodes.contains(&NodeId(id))))
}

fn parse_archive_id(settings: &ClusterSettings, key: &str) -> Option<ArchiveId> {
    settings.get_value(key).parse().ok().map(ArchiveId)
}

fn send_request(node: NodeId, request: ControlRequest, outbox: &mut Outbox) {
    let message = ControlMessage::Request {
        request_id: RequestId(0),
        request,
    };
    outbox.send(Address::control(node), message);
}

enum Step {
    /// Checks the retired id and the votes.
    CheckLocation(Task<()>),
    /// Waits for a reply of each partition's leader.
    CollectChains(BTreeMap<usize, PartitionResult>),
    /// Checks the store against the chains. With a command, it also stores the id that this commits.
    CheckChains(Task<()>, Option<AdminCommand>),
}

/// One node's attempts to verify its store, and to bind the cluster to it if that has no archive id.
pub(crate) struct ArchiveBinder {
    node: NodeId,
    incarnation: u64,
    /// The number of changes of `archive_url` before the current attempt.
    generation: u64,
    /// The archive's id during the current attempt.
    committed_id: Option<ArchiveId>,
    step: Option<Step>,
    unasked_partitions: Range<usize>,
    retry_at: Instant,
    has_failed: bool,
    /// The committed id, once this node's store has shown it and the newest objects of every partition.
    verified_id: Option<ArchiveId>,
}

impl ArchiveBinder {
    pub fn new(context: &ServiceContext) -> Self {
        Self {
            node: context.node_id,
            incarnation: context.incarnation,
            generation: 0,
            committed_id: None,
            step: None,
            unasked_partitions: 0..0,
            retry_at: Instant::ZERO,
            has_failed: false,
            verified_id: None,
        }
    }

    /// Returns the id of the cluster's archive, if this node's store is known to be that archive.
    pub fn get_verified_id(&self, view: &ClusterView) -> Option<ArchiveId> {
        self.verified_id
            .filter(|&id| get_archive_id(view) == Some(id))
    }

    /// Returns whether the last attempt has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Continues a proposal. Its outcome arrives as a view.
    pub fn redeem_ticket(&self, ticket: CommandTicket, outbox: &mut Outbox) {
        send_request(self.node, ControlRequest::RedeemTicket(ticket), outbox);
    }

    /// Returns the partitions whose leaders the caller must ask for their chains.
    pub fn take_unasked_partitions(&mut self) -> Range<usize> {
        std::mem::take(&mut self.unasked_partitions)
    }

    /// Records the reply of the leader of `partition` to a request for `generation`.
    pub fn record_chain(&mut self, partition: usize, generation: u64, result: PartitionResult) {
        if let Some(Step::CollectChains(results)) = &mut self.step
            && generation == self.generation
        {
            results.insert(partition, result);
        }
    }

    /// Starts or continues an attempt.
    pub fn poll(
        &mut self,
        now: Instant,
        archive: &Archive,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) {
        let committed_id = get_archive_id(view);
        if std::mem::replace(&mut self.committed_id, committed_id) != committed_id {
            (self.step, self.retry_at, self.has_failed) = (None, now, false);
        }
        let Some(settings) = view.settings.as_ref().filter(|_| now >= self.retry_at) else {
            return;
        };
        let result = self.advance_attempt(archive, view, settings, outbox);
        if matches!(result, Ok(false)) {
            return;
        }
        (self.step, self.retry_at) = (None, now + RETRY_DELAY);
        self.has_failed = result.is_err();
        if let Err(error) = result {
            tracing::warn!(%error, "cannot update the archive");
        }
    }

    /// Takes at most one step, and returns whether that was the last.
    fn advance_attempt(
        &mut self,
        archive: &Archive,
        view: &ClusterView,
        settings: &ClusterSettings,
        outbox: &mut Outbox,
    ) -> Result<bool, ArchiveError> {
        match &mut self.step {
            None if self.committed_id.is_some() => self.request_chains(view, settings),
            None => {
                let previous_id = parse_archive_id(settings, ClusterSettings::PREVIOUS_ARCHIVE_ID);
                let task = archive.check_location(previous_id, list_members(view));
                self.step = Some(Step::CheckLocation(task));
            }
            Some(Step::CheckLocation(task)) => {
                if task.take_result().transpose()?.is_some() {
                    self.request_chains(view, settings);
                }
            }
            Some(Step::CollectChains(results)) if results.len() == view.partitions.len() => {
                let (chains, first_epoch) = (collect_chains(results)?, view.get_first_log_epoch());
                self.step = Some(match self.committed_id {
                    Some(id) => {
                        Step::CheckChains(archive.check_completeness(id, chains, first_epoch), None)
                    }
                    None => {
                        let (id, command) = self.create_id(settings);
                        Step::CheckChains(archive.store_id(id, chains, first_epoch), Some(command))
                    }
                });
            }
            Some(Step::CollectChains(_)) => {}
            Some(Step::CheckChains(task, command)) => {
                if task.take_result().transpose()?.is_some() {
                    self.verified_id = self.committed_id;
                    if let Some(command) = command.take() {
                        send_request(self.node, ControlRequest::Administer(command), outbox);
                    }
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn request_chains(&mut self, view: &ClusterView, settings: &ClusterSettings) {
        self.generation = settings.get_archive_generation();
        self.unasked_partitions = 0..view.partitions.len();
        self.step = Some(Step::CollectChains(BTreeMap::new()));
    }

    /// Returns a new id, and the command that commits it.
    fn create_id(&self, settings: &ClusterSettings) -> (ArchiveId, AdminCommand) {
        // Another endpoint implies another process, and another URL another version. So an id that
        // a failed attempt has left in a store is never committed for a different store.
        let id = ArchiveId(self.incarnation.wrapping_add(settings.version));
        let command = AdminCommand::ChangeSetting {
            key: ClusterSettings::ARCHIVE_ID.to_owned(),
            value: id.0.to_string(),
            settings_version: settings.version,
        };
        (id, command)
    }
}

/// Returns the chains in `results`, or fails if a leader has not named its own.
fn collect_chains(
    results: &BTreeMap<usize, PartitionResult>,
) -> Result<Vec<(usize, ArchiveChain)>, ArchiveError> {
    let mut chains = Vec::new();
    for (&partition, result) in results {
        match result {
            Ok(PartitionResponse::ArchiveChain(chain)) => {
                chains.extend(chain.map(|chain| (partition, chain)));
            }
            Ok(response) => unreachable!("partition {partition} has replied with {response:?}"),
            Err(error) => {
                let message =
                    format!("the last object of partition {partition} is unknown: {error}");
                return Err(std::io::Error::other(message).into());
            }
        }
    }
    Ok(chains)
}

//! Binds the cluster to one archive, whatever URL or endpoint a node has.
//!
//! Before the first upload, a node stores an id in the archive and proposes it as a setting. The first
//! proposal wins, and from then on only a store that has that id is changed. Every change of the URL
//! retires the id, and the next one goes only to a store that has the retired one.

use gyre_archive::{Archive, ArchiveId, Task};
use gyre_log::partition::ObjectId;
use gyre_protocol::control::{
    AdminCommand, ClusterSettings, ClusterView, CommandTicket, ControlMessage, ControlRequest,
};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RequestId, ServiceContext};

use super::RETRY_DELAY;

/// Returns the id of the archive that the cluster is bound to.
pub(super) fn get_archive_id(view: &ClusterView) -> Option<ArchiveId> {
    parse_archive_id(view.settings.as_ref()?, ClusterSettings::ARCHIVE_ID)
}

/// Returns the number of nodes, down ones included, whose majority determines the archive's store.
pub(super) fn count_members(view: &ClusterView) -> usize {
    view.next_node_id as usize - view.removed_nodes().count()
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

/// One node's attempts to bind a cluster that has no archive id.
pub(super) struct ArchiveBinder {
    node: NodeId,
    incarnation: u64,
    /// The task that stores an id, and the command that then commits it.
    attempt: Option<(Task<()>, AdminCommand)>,
    retry_at: Instant,
    has_failed: bool,
}

impl ArchiveBinder {
    pub fn new(context: &ServiceContext) -> Self {
        Self {
            node: context.node_id,
            incarnation: context.incarnation,
            attempt: None,
            retry_at: Instant::ZERO,
            has_failed: false,
        }
    }

    /// Returns whether the last attempt could not store an id.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Continues a proposal. Its outcome arrives as a view.
    pub fn redeem_ticket(&self, ticket: CommandTicket, outbox: &mut Outbox) {
        send_request(self.node, ControlRequest::RedeemTicket(ticket), outbox);
    }

    /// Starts or continues an attempt. `heads` are the last objects of the led partitions.
    pub fn poll(
        &mut self,
        now: Instant,
        archive: &Archive,
        view: &ClusterView,
        heads: impl Iterator<Item = (usize, ObjectId)>,
        outbox: &mut Outbox,
    ) {
        if let Some((task, command)) = &mut self.attempt {
            let Some(result) = task.take_result() else {
                return;
            };
            let request = ControlRequest::Administer(command.clone());
            (self.attempt, self.retry_at) = (None, now + RETRY_DELAY);
            self.has_failed = result.is_err();
            match result {
                Ok(()) => send_request(self.node, request, outbox),
                Err(error) => tracing::warn!(%error, "cannot update the archive"),
            }
        } else if let Some(settings) = view.settings.as_ref().filter(|_| now >= self.retry_at) {
            // Another endpoint implies another process, and another URL another version. So an id that
            // a failed attempt has left in a store is never committed for a different store.
            let id = ArchiveId(self.incarnation.wrapping_add(settings.version));
            let member_count = count_members(view);
            let first_epoch = view.get_first_required_input_epoch();
            let command = AdminCommand::ChangeSetting {
                key: ClusterSettings::ARCHIVE_ID.to_owned(),
                value: id.0.to_string(),
                settings_version: settings.version,
            };
            let previous_id = parse_archive_id(settings, ClusterSettings::PREVIOUS_ARCHIVE_ID);
            let task = archive.store_id(id, previous_id, member_count, heads, first_epoch);
            self.attempt = Some((task, command));
        }
    }
}

//! Tells the other services of the node about new views and complete epochs.

use std::io;
use std::sync::Arc;

use gyre_protocol::control::{ClusterView, NodeState};
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Epoch, Fatal, Notice, Outbox, ServiceContext};

use crate::feed::MetadataFeed;
use crate::view_file::{has_same_membership, write_view_file};

pub(super) struct NoticePublisher {
    /// Whether a quorum has confirmed the feed since the process started.
    ///
    /// Services delete the files that a view does not place on their node, so they must never
    /// see a view older than one that the previous process acted on.
    is_confirmed: bool,
    /// Whether the cluster has settings under which this node may run.
    are_settings_accepted: bool,
    /// The last view that this node has tried to store.
    stored_view: Arc<ClusterView>,
    /// The version in the `view` file. A full disk keeps it below that of `stored_view`.
    synced_version: u64,
    seen_version: Option<u64>,
    published_version: Option<u64>,
    published_epoch: Option<Epoch>,
    view_version_metric: Metric,
}

impl NoticePublisher {
    pub fn new(context: &ServiceContext, stored_view: &Arc<ClusterView>) -> Self {
        let help = "The version of the cluster view that this node acts on.";
        Self {
            is_confirmed: false,
            are_settings_accepted: false,
            stored_view: Arc::clone(stored_view),
            synced_version: stored_view.version,
            seen_version: None,
            published_version: None,
            published_epoch: None,
            view_version_metric: context.metrics.register_gauge("view_version", help, &[]),
        }
    }

    /// Records that the feed covers a position that a quorum confirmed.
    pub fn confirm_feed(&mut self) {
        self.is_confirmed = true;
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub fn accept_settings(&mut self) {
        self.are_settings_accepted = true;
    }

    /// Returns whether the other services receive views.
    pub fn is_publishing(&self) -> bool {
        self.is_confirmed && self.are_settings_accepted
    }

    /// Publishes what has changed in `feed` since the last call.
    ///
    /// # Errors
    ///
    /// Fails if this node has been removed from the cluster, or if the disk fails.
    pub fn publish_changes(
        &mut self,
        context: &ServiceContext,
        feed: &MetadataFeed,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let view = feed.view();
        if self.seen_version != Some(view.version) {
            let is_new_membership = !has_same_membership(&self.stored_view, view);
            if is_new_membership
                || self.stored_view.settings != view.settings
                || self.stored_view.deployments.current != view.deployments.current
                || self.stored_view.deployments.binaries != view.deployments.binaries
                // It shows a member of a restored cluster with an empty disk that it needs no import.
                || (self.stored_view.committed_checkpoint.is_none()
                    && view.committed_checkpoint.is_some()
                    && context.cluster.restored_partition_count.is_some())
            {
                self.stored_view = Arc::clone(view);
                self.store_view(context, view)?;
            }
            if self.seen_version.replace(view.version).is_none() || is_new_membership {
                outbox.publish(Notice::Members(Arc::clone(view)));
            }
            check_membership(context, view)?;
        }
        if !self.is_publishing() {
            return Ok(());
        }
        // The Log service relies on knowing the last complete epoch by its first view. Later, a view
        // precedes the epochs whose job version it names.
        if self.published_version.is_none() {
            self.publish_completion(feed, outbox);
        }
        if self.published_version.replace(view.version) != Some(view.version) {
            self.view_version_metric.set(view.version);
            outbox.publish(Notice::View(Arc::clone(view)));
        }
        self.publish_completion(feed, outbox);
        Ok(())
    }

    fn publish_completion(&mut self, feed: &MetadataFeed, outbox: &mut Outbox) {
        if let Some(epoch) = feed.complete_epoch()
            && self.published_epoch.replace(epoch) != Some(epoch)
        {
            outbox.publish(Notice::Complete(epoch));
        }
    }

    /// Stores `view` unless the file has its last change of witnesses or metadata replicas. Returns the
    /// version in the file.
    pub fn store_witness_record(
        &mut self,
        context: &ServiceContext,
        view: &ClusterView,
    ) -> io::Result<u64> {
        if (view.witness_record.as_ref())
            .is_some_and(|record| record.view_version > self.synced_version)
        {
            self.store_view(context, view)?;
        }
        Ok(self.synced_version)
    }

    fn store_view(&mut self, context: &ServiceContext, view: &ClusterView) -> io::Result<()> {
        let (cluster_id, history_id) = (context.cluster.cluster_id, context.history.get_id());
        match write_view_file(&*context.file_system, cluster_id, history_id, view) {
            // The older file still leads to the cluster as long as one of its members remains.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::warn!(%error, "cannot store the view");
                Ok(())
            }
            result => result.map(|()| self.synced_version = view.version),
        }
    }
}

fn check_membership(context: &ServiceContext, view: &ClusterView) -> Result<(), Fatal> {
    let node = context.node_id;
    let is_removed = match view.nodes.get(&node) {
        Some(info) => info.state == NodeState::Removed,
        None => node.0 < view.next_node_id,
    };
    if is_removed {
        return Err(Fatal::new(format_args!(
            "node {node} has been removed from the cluster; to add this machine again, \
             run `gyre node --join` with an empty data directory"
        )));
    }
    Ok(())
}

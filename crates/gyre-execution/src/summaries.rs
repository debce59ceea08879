//! The stored summaries that a worker has fetched from the Control service.

use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::{Epoch, Job};
use gyre_service::control::{
    ClusterView, ControlError, ControlMessage, ControlReply, ControlRequest, ControlResult,
};
use gyre_service::{Address, ClusterConfig, NodeId, Outbox, RequestId};

/// The number of summaries in one request of a worker that compares every epoch.
pub const SUMMARIES_PER_REQUEST: Epoch = 32;

/// Returns the argument of [`Job::resume_from_snapshot`] with which `job` is exact from
/// `first_exact_epoch` on.
pub fn find_resumed_epoch(job: &dyn Job, view: &ClusterView, first_exact_epoch: Epoch) -> Epoch {
    match job.get_snapshot_rule().filter(|it| it.filters.is_none()) {
        Some(rule) => view.find_epoch_before_window(first_exact_epoch, rule.window_epochs),
        None => first_exact_epoch,
    }
}

/// Returns the identity of the job version that computed the summary of the complete `epoch`.
pub fn find_stored_identity<'a>(
    cluster: &'a ClusterConfig,
    view: &'a ClusterView,
    epoch: Epoch,
) -> &'a [(String, String)] {
    (view.find_job(epoch)).map_or(&cluster.job_identity, |version| &version.identity)
}

/// Keeps at most one request outstanding.
pub struct StoredSummaries {
    control: Address,
    request_id: RequestId,
    is_request_pending: bool,
    /// The payloads that have arrived.
    pub outputs: BTreeMap<Epoch, Bytes>,
}

impl StoredSummaries {
    /// Creates the state of the instance `session` on `node`.
    pub fn new(node: NodeId, session: u64) -> Self {
        Self {
            control: Address::control(node),
            request_id: RequestId(session),
            is_request_pending: false,
            outputs: BTreeMap::new(),
        }
    }

    /// Returns whether the summary of `epoch` is here, and otherwise requests `count` from it on.
    pub fn fetch_summary(&mut self, epoch: Epoch, count: Epoch, outbox: &mut Outbox) -> bool {
        let is_present = self.outputs.contains_key(&epoch);
        if !is_present && !std::mem::replace(&mut self.is_request_pending, true) {
            let request = ControlRequest::GetSummaries {
                from: epoch,
                to: epoch + count - 1,
                step: 1,
            };
            let request_id = self.request_id;
            outbox.send(
                self.control,
                ControlMessage::Request {
                    request_id,
                    request,
                },
            );
        }
        is_present
    }

    /// Records an answer to this instance, and returns the number of summaries in it.
    pub fn handle_reply(
        &mut self,
        request_id: RequestId,
        result: ControlResult,
    ) -> Option<Result<usize, ControlError>> {
        if request_id != self.request_id {
            return None;
        }
        self.is_request_pending = false;
        Some(result.map(|reply| {
            let ControlReply::Summaries(summaries) = reply else {
                unreachable!("a request for summaries was answered with {reply:?}");
            };
            let count = summaries.len();
            (self.outputs).extend(summaries.into_iter().map(|it| (it.epoch, it.payload)));
            count
        }))
    }
}

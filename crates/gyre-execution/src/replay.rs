//! Carries out a [`ReplayPlan`] for one instance: fetches the stored summaries, resumes the job from
//! one of them, and compares the outputs with the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, Job, StoredOutputs, Worker, WorkerConfig};
use gyre_protocol::control::{
    ClusterView, ControlError, ControlMessage, ControlReply, ControlRequest, ControlResult,
    ReplayPlan, SummaryCheck,
};
use gyre_protocol::{Address, ClusterConfig, NodeId, Outbox, RequestId, ServiceContext};

use super::resume_point::ResumePoint;

/// The number of summaries in one request of a worker that compares every epoch.
pub const SUMMARIES_PER_REQUEST: Epoch = 32;

/// How an output relates to the stored summary of its epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Comparison {
    /// The epoch precedes the first exact one.
    Inexact,
    /// No summary of the epoch has been fetched.
    Missing,
    Equal,
    Different,
}

/// The stored summaries that one instance has fetched. At most one request is outstanding.
pub struct Replay {
    /// The resumed variant, once there is one.
    job: Arc<dyn Job>,
    control: Address,
    request_id: RequestId,
    is_request_pending: bool,
    /// The summaries that have arrived, until they are compared.
    outputs: BTreeMap<Epoch, Bytes>,
    /// Passes the summaries of the epochs in flight to the operators.
    stored_outputs: StoredOutputs,
}

impl Replay {
    /// Creates the state of the instance `session` of `job` on `node`.
    pub fn new(job: &Arc<dyn Job>, node: NodeId, session: u64) -> Self {
        Self {
            job: Arc::clone(job),
            control: Address::control(node),
            request_id: RequestId(session),
            is_request_pending: false,
            outputs: BTreeMap::new(),
            stored_outputs: StoredOutputs::default(),
        }
    }

    /// Returns the first epoch from `epoch` on whose summary is here.
    pub fn find_fetched_epoch(&self, epoch: Epoch) -> Option<Epoch> {
        self.outputs.range(epoch..).next().map(|(&epoch, _)| epoch)
    }

    /// Returns the output in the summary of `epoch`, if that is here.
    pub fn get_output(&self, epoch: Epoch) -> Option<&Bytes> {
        self.outputs.get(&epoch)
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

    /// Returns the point at which `plan` resumes the job, once its summary is fetched.
    pub fn find_resume_point(&self, plan: &ReplayPlan) -> Option<ResumePoint> {
        let resumed_epoch = plan.resumed_epoch?;
        Some(ResumePoint {
            first_exact_epoch: plan.first_exact_epoch,
            resumed_epoch,
            stored_output: self.outputs.get(&resumed_epoch)?.clone(),
        })
    }

    /// Returns the variant of the job that resumes at `point`.
    pub fn resume_job(
        &mut self,
        point: &ResumePoint,
        cluster: &ClusterConfig,
        view: &ClusterView,
    ) -> Result<Arc<dyn Job>, DecodeError> {
        let stored_version = view.find_job(point.resumed_epoch);
        self.job = self.job.resume_from_snapshot(
            point.resumed_epoch,
            &point.stored_output,
            stored_version.map_or(&cluster.job_identity, |version| &version.identity),
            point.first_exact_epoch,
        )?;
        Ok(Arc::clone(&self.job))
    }

    /// Creates the dataflow of `job` for worker `index` of `view`. Its operators get the
    /// [provided](Self::provide_summary) summaries.
    pub fn create_worker(
        &mut self,
        context: &ServiceContext,
        view: &ClusterView,
        index: usize,
        job: &dyn Job,
    ) -> Worker {
        let config = WorkerConfig {
            index,
            layout: view.get_worker_layout(&context.cluster),
            seed: context.cluster.seed,
            max_epochs_in_flight: context.settings.max_epochs_in_flight,
        };
        let worker = Worker::new(config, job);
        self.stored_outputs = worker.get_stored_outputs();
        worker
    }

    /// Lets the operators read the summary of `epoch`, if its output must equal that.
    pub fn provide_summary(&self, epoch: Epoch, plan: &ReplayPlan) {
        if let Some(output) = self.outputs.get(&epoch)
            && plan.get_summary_check(epoch) == Some(SummaryCheck::SameResults)
        {
            self.stored_outputs.insert_output(epoch, output.clone());
        }
    }

    /// Compares the `output` of `epoch` with its summary as `plan` requires, and drops that summary.
    pub fn compare_output(&mut self, epoch: Epoch, output: &[u8], plan: &ReplayPlan) -> Comparison {
        let is_equal = match (plan.get_summary_check(epoch), self.outputs.remove(&epoch)) {
            (None, _) => return Comparison::Inexact,
            (_, None) => return Comparison::Missing,
            (Some(SummaryCheck::SameResults), Some(summary)) => {
                self.job.is_output_expected(&summary, output)
            }
            (Some(SummaryCheck::SameInput), Some(summary)) => {
                self.job.is_from_same_input(&summary, output)
            }
        };
        match is_equal {
            true => Comparison::Equal,
            false => Comparison::Different,
        }
    }
}

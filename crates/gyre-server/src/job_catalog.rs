//! The versions of the job, as one node sees them.
//!
//! Summaries and settings are readable on every node. Whatever needs the types of a job that the
//! node's executable lacks is passed to a node that has them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use gyre_cluster::NodeHandle;
use gyre_dataflow::codec::encode;
use gyre_dataflow::{Grid, Job, QueryError, WorkerLayout};
use gyre_job::{ConfiguredJob, Conversion, ResultReader, list_result_names};
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, EventFormat, JobSettings};
use gyre_service::control::{ClusterView, FirstJob};
use gyre_service::{Lane, NodeId};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::calls::{Call, CallRouter, Endpoint, call_node};
use crate::job::reject_event;
use crate::routes::find_invalid_lines;
use crate::settings::wait_for_view;

/// The number of configured jobs that a node keeps.
const CACHE_CAPACITY: usize = 8;

/// The number of nodes to which one request is passed before it fails.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Together these outlast the detection of a failed node.
const FORWARDING_ATTEMPT_COUNT: usize = 20;
const FORWARDING_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Checks the limits of `job` that apply only to a new cluster or job version, so that existing ones
/// still open.
///
/// # Errors
///
/// Returns a message that names the key.
pub fn check_new_job(job: &ConfiguredJob) -> Result<(), String> {
    job.settings().check_cluster_limits()
}

/// A request that needs the job's code. Its reply is a `Result` of the stated value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum JobRequest {
    /// Validates JSON Lines of the job's own events, and returns their number.
    CountEvents(Bytes),
    /// Returns the `InvalidLine`s among such events.
    FindInvalidLines(Bytes),
    /// Returns the outcome of [`ResultReader::convert`] for the result at `index`.
    Convert {
        job_file: String,
        index: usize,
        conversion: Conversion,
    },
    /// Returns the [`JobDescription`] of a job that is about to be deployed on `layout`.
    Describe {
        is_built_in: bool,
        job_file: String,
        layout: WorkerLayout,
    },
}

/// What the metadata group stores about a configured job.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct JobDescription {
    pub identity: Vec<(String, String)>,
    pub window_epochs: Epoch,
    pub can_coalesce: bool,
    /// Why the job may not become a new version, if it exceeds a limit.
    pub limit_error: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct JobCall {
    /// The build that the caller expects. A restart may have changed it.
    build: Option<String>,
    request: JobRequest,
}

impl Call for JobCall {
    const ENDPOINT: Endpoint = Endpoint::Job;

    fn get_lane(&self) -> Lane {
        match self.request {
            JobRequest::CountEvents(_) | JobRequest::FindInvalidLines(_) => Lane::Bulk,
            _ => Lane::Normal,
        }
    }
}

/// One node's access to every version of the job.
pub(crate) struct JobCatalog {
    node: NodeHandle,
    /// The job that the cluster was created with, or else the executable's own with any settings.
    first_job: Arc<ConfiguredJob>,
    first_job_file: String,
    /// Stands for the current view until the node has reached the metadata group.
    stored_view: Arc<ClusterView>,
    /// By whether the job is the built-in one, and by job file. The most recent is first.
    configured_jobs: Mutex<VecDeque<(bool, String, Arc<ConfiguredJob>)>>,
}

impl JobCatalog {
    /// Starts to serve the requests of nodes with other builds.
    pub fn start(
        node: NodeHandle,
        first_job: Arc<ConfiguredJob>,
        first_job_file: String,
        stored_view: Arc<ClusterView>,
        calls: &CallRouter,
    ) -> Arc<Self> {
        let catalog = Arc::new(Self {
            node,
            first_job,
            first_job_file,
            stored_view,
            configured_jobs: Mutex::default(),
        });
        let server = Arc::clone(&catalog);
        calls.add_handler(move |call| {
            let server = Arc::clone(&server);
            let task = tokio::task::spawn_blocking(move || server.answer_call(call));
            task.map(|outcome| {
                let panic_error = |error| ApiError::new(ErrorCode::Internal, error);
                let reply = outcome.map_err(panic_error).and_then(|it| it);
                reply.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
            })
        });
        catalog
    }

    /// Returns the format of the events, which no version changes, with this executable's type.
    pub fn get_event_format(&self) -> EventFormat {
        self.first_job.application().event_format()
    }

    /// Returns the newest known view.
    pub fn get_view(&self) -> Arc<ClusterView> {
        (self.node.get_view()).unwrap_or_else(|| Arc::clone(&self.stored_view))
    }

    /// Returns the identity of job `version`.
    pub fn get_identity<'a>(
        &'a self,
        view: &'a ClusterView,
        version: usize,
    ) -> &'a [(String, String)] {
        let job = view.deployments.job_versions[..version].last();
        job.map_or(&self.node.cluster().job_identity, |it| &it.identity)
    }

    /// Returns the text of the settings of job `version`.
    pub fn get_job_file<'a>(&'a self, view: &'a ClusterView, version: usize) -> &'a str {
        let job = view.deployments.job_versions[..version].last();
        job.map_or(&self.first_job_file, |it| &it.job_file)
    }

    /// Returns the settings of job `version`.
    pub fn get_settings(
        &self,
        view: &ClusterView,
        version: usize,
    ) -> Result<JobSettings, ApiError> {
        JobSettings::from_toml(self.get_job_file(view, version))
            .map_err(|error| ApiError::new(ErrorCode::Internal, error))
    }

    /// Returns whether job `version` is the built-in job without named results.
    pub fn is_built_in(&self, view: &ClusterView, version: usize) -> bool {
        list_result_names(self.get_identity(view, version)).is_none()
    }

    /// Returns whether this node's executable contains job `version`.
    fn has_job(&self, view: &ClusterView, version: usize) -> bool {
        view.can_build_run_job(self.node.settings().get_job_build(), version)
    }

    /// Returns job `version`, if this node's executable contains it.
    pub fn configure_job(
        &self,
        view: &ClusterView,
        version: usize,
    ) -> Result<Arc<ConfiguredJob>, ApiError> {
        if !self.has_job(view, version) {
            let message = format!(
                "node {} runs another binary of the job",
                self.node.node_id()
            );
            return Err(ApiError::new(ErrorCode::JobVersionUnavailable, message));
        }
        self.configure_own_job(
            self.is_built_in(view, version),
            self.get_job_file(view, version),
        )
    }

    fn configure_own_job(
        &self,
        is_built_in: bool,
        job_file: &str,
    ) -> Result<Arc<ConfiguredJob>, ApiError> {
        let mut jobs = self.configured_jobs.lock();
        if let Some((.., job)) = (jobs.iter()).find(|it| (it.0, &*it.1) == (is_built_in, job_file))
        {
            return Ok(Arc::clone(job));
        }
        let job = (self.first_job.configure_version(is_built_in, job_file))
            .map_err(ApiError::invalid_request)?;
        jobs.push_front((is_built_in, job_file.to_owned(), Arc::clone(&job)));
        jobs.truncate(CACHE_CAPACITY);
        Ok(job)
    }

    /// Returns the named results of `epoch`. [`Epoch::MAX`] selects the active version.
    pub fn list_results(self: &Arc<Self>, epoch: Epoch) -> Result<Vec<ResultReader>, ApiError> {
        let view = self.get_view();
        let version = view.find_job_version(epoch);
        let Some(names) = list_result_names(self.get_identity(&view, version)) else {
            return Ok(Vec::new());
        };
        if self.node.get_view().is_some() && self.has_job(&view, version) {
            return Ok(self.configure_job(&view, version)?.results().to_vec());
        }
        let create_reader = |(index, name)| {
            let catalog = Arc::clone(self);
            let job_file = self.get_job_file(&view, version).to_owned();
            ResultReader::with_remote_conversion(index, name, move |conversion| {
                let (catalog, job_file) = (Arc::clone(&catalog), job_file.clone());
                let request = JobRequest::Convert {
                    job_file,
                    index,
                    conversion,
                };
                async move {
                    let reply = catalog.call_job_node(version, request).await;
                    reply.map_err(|error| QueryError::Unavailable(error.to_string()))?
                }
                .boxed()
            })
        };
        Ok(names.into_iter().enumerate().map(create_reader).collect())
    }

    /// Returns the `window_epochs` of job `version`, or `None` if no member has its binary.
    pub async fn find_window(
        &self,
        view: &ClusterView,
        version: usize,
    ) -> Result<Option<Epoch>, ApiError> {
        if self.has_job(view, version) {
            return Ok(Some(get_window(&*self.configure_job(view, version)?)));
        } else if !view.is_job_available(version) {
            return Ok(None);
        }
        let request = JobRequest::Describe {
            is_built_in: false,
            job_file: self.get_job_file(view, version).to_owned(),
            layout: Grid::for_worker_count(1).into(),
        };
        let description: JobDescription = self.call_job_node(version, request).await?;
        Ok(Some(description.window_epochs))
    }

    /// Fails unless some member has the binary of the complete `epoch`.
    pub fn check_available(&self, epoch: Epoch) -> Result<(), ApiError> {
        let view = self.get_view();
        let version = view.find_job_version(epoch);
        if view.is_job_available(version) {
            return Ok(());
        }
        let builds = Vec::from_iter(view.list_job_builds(version)).join(", ");
        let message = format!(
            "epoch {epoch} was computed by the builds [{builds}] of the job, which no node runs; its \
             summary stays available, and a node with one of them would answer its queries"
        );
        Err(ApiError::new(ErrorCode::JobVersionUnavailable, message))
    }

    /// Has the active job's event type answer `request`, unless this node should use its own.
    ///
    /// It uses its own while no live node has the active binary, so that input is still accepted.
    pub async fn forward_events<Reply: DeserializeOwned>(
        &self,
        request: JobRequest,
    ) -> Result<Option<Reply>, ApiError> {
        let proposal = self.node.settings().proposal.as_ref();
        let is_first_build =
            proposal.is_none_or(|it| !it.is_upgrade && it.first_job == FirstJob::Own);
        if matches!(self.get_event_format(), EventFormat::Social)
            || is_first_build && self.node.get_view().is_none()
        {
            return Ok(None);
        }
        let needs_other_node = |view: &ClusterView| {
            let version = view.get_current_job_version();
            !self.has_job(view, version)
                && view.iterate_job_nodes(version).any(|it| view.is_live(it))
        };
        let mut view = wait_for_view(&self.node, 0).await?;
        let (mut views, mut attempt_count) = (self.node.watch_view(), 0);
        while needs_other_node(&view) {
            let reply = self
                .call_job_node(view.get_current_job_version(), request.clone())
                .await;
            attempt_count += 1;
            if attempt_count == FORWARDING_ATTEMPT_COUNT
                || !reply.as_ref().is_err_and(ApiError::is_transient)
            {
                return reply.map(Some);
            }
            // The node has just failed or changed its build, which a view is about to show.
            _ = tokio::time::timeout(FORWARDING_RETRY_DELAY, views.changed()).await;
            view = self.get_view();
        }
        Ok(None)
    }

    /// Passes `request` to a live node that has job `version`.
    async fn call_job_node<Reply: DeserializeOwned>(
        &self,
        version: usize,
        request: JobRequest,
    ) -> Result<Reply, ApiError> {
        let view = wait_for_view(&self.node, 0).await?;
        let nodes = view.iterate_job_nodes(version).collect();
        self.call_any_node(&view, nodes, request).await
    }

    /// Passes `request` to the live ones of `nodes` until one answers.
    pub async fn call_any_node<Reply: DeserializeOwned>(
        &self,
        view: &ClusterView,
        mut nodes: Vec<NodeId>,
        request: JobRequest,
    ) -> Result<Reply, ApiError> {
        nodes.retain(|&node| view.is_live(node));
        nodes.shuffle(&mut rand::rng());
        let mut call = JobCall {
            build: None,
            request,
        };
        let mut error = ApiError::new(
            ErrorCode::Unavailable,
            "no live node runs that binary of the job",
        );
        for target in nodes.into_iter().take(MAX_ATTEMPT_COUNT) {
            call.build.clone_from(&view.nodes[&target].job_build);
            match call_node(&self.node, target, &call).await {
                Err(cause) if cause.is_transient() => error = cause,
                reply => return reply,
            }
        }
        Err(error)
    }

    fn answer_call(&self, JobCall { build, request }: JobCall) -> Result<Vec<u8>, ApiError> {
        if build.as_deref() != self.node.settings().get_job_build() {
            let message = format!(
                "node {} has restarted with another build",
                self.node.node_id()
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let count_events = |body: &[u8]| match self.get_event_format() {
            EventFormat::Json(events) => events.count_events(body).map_err(reject_event),
            EventFormat::Social => Err(ApiError::new(
                ErrorCode::Internal,
                "the job has no event type",
            )),
        };
        Ok(match request {
            JobRequest::CountEvents(body) => encode_reply(count_events(&body)?),
            JobRequest::FindInvalidLines(body) => encode_reply(find_invalid_lines(&body, |line| {
                count_events(line).map(drop)
            })),
            JobRequest::Convert {
                job_file,
                index,
                conversion,
            } => {
                let job = self.configure_own_job(false, &job_file)?;
                encode_reply(job.results()[index].convert(conversion))
            }
            JobRequest::Describe {
                is_built_in,
                job_file,
                layout,
            } => {
                let job = self.configure_own_job(is_built_in, &job_file)?;
                (layout.check_regions(&*job))
                    .map_err(|error| ApiError::invalid_request(format!("group {error}")))?;
                encode_reply(JobDescription {
                    identity: job.identity(),
                    window_epochs: get_window(&job),
                    can_coalesce: job.snapshot_rule().is_some_and(|it| it.filters.is_some()),
                    limit_error: check_new_job(&job).err(),
                })
            }
        })
    }
}

fn get_window(job: &ConfiguredJob) -> Epoch {
    (job.snapshot_rule()).map_or(Epoch::MAX, |it| it.window_epochs)
}

fn encode_reply(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, ApiError>(value))
}

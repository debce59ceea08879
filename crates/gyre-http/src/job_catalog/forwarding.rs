//! Passes requests to a node whose executable has the job's types, and answers those of other nodes.

use std::time::Duration;

use bytes::Bytes;
use gyre_dataflow::codec::encode;
use gyre_dataflow::{Job, WorkerLayout};
use gyre_job::Conversion;
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, EventFormat};
use gyre_protocol::control::ClusterView;
use gyre_protocol::job_threads::run_for_client;
use gyre_protocol::{Lane, NodeId};
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{JobCatalog, check_new_job, get_window};
use crate::ApiError;
use crate::calls::{Call, Endpoint, call_node};
use crate::job::count_job_events;
use crate::routes::find_invalid_lines;
use crate::settings::wait_for_view;

/// The number of nodes to which one request is passed before it fails.
const MAX_ATTEMPT_COUNT: usize = 3;

/// The time that the retry of a deployment waits for the build function of an earlier attempt. That may
/// never return, and each waiting retry holds a thread.
const BUILD_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Together these outlast the detection of a failed node.
const FORWARDING_ATTEMPT_COUNT: usize = 20;
const FORWARDING_RETRY_DELAY: Duration = Duration::from_millis(250);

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
pub(super) struct JobCall {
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

impl JobCatalog {
    /// Has the active job's event type answer `request`, unless this node has that type.
    ///
    /// It fails while no live node has the active binary, because an event that only another binary
    /// accepts would stop the job.
    pub async fn forward_events<Reply: DeserializeOwned>(
        &self,
        request: JobRequest,
    ) -> Result<Option<Reply>, ApiError> {
        if matches!(self.get_event_format(), EventFormat::Social) {
            return Ok(None);
        }
        let mut view = wait_for_view(&self.node, 0).await?;
        let (mut views, mut attempt_count) = (self.node.watch_view(), 0);
        while let version = view.get_current_job_version()
            && !self.has_job(&view, version)
        {
            let reply = self.call_job_node(version, request.clone()).await;
            attempt_count += 1;
            if attempt_count == FORWARDING_ATTEMPT_COUNT
                || !view.iterate_job_nodes(version).any(|it| view.is_live(it))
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
    pub(super) async fn call_job_node<Reply: DeserializeOwned>(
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

    pub(super) fn answer_call(
        &self,
        JobCall { build, request }: JobCall,
    ) -> Result<Vec<u8>, ApiError> {
        if build.as_deref() != self.node.settings().get_job_build() {
            let message = format!(
                "node {} has restarted with another build",
                self.node.node_id()
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let count_events = |body: &[u8]| match self.get_event_format() {
            EventFormat::Json(events) => count_job_events(&self.node, events, body),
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
                let job = self.configure_own_job(false, &job_file, None)?;
                encode_reply(job.results()[index].convert(conversion))
            }
            JobRequest::Describe {
                is_built_in,
                job_file,
                layout,
            } => encode_reply(self.describe_own_job(is_built_in, &job_file, &layout)?),
        })
    }

    /// Answers [`JobRequest::Describe`]. A `job_file` that has crashed this node is refused, so that the
    /// retries of its deployment cause no further restart.
    fn describe_own_job(
        &self,
        is_built_in: bool,
        job_file: &str,
        layout: &WorkerLayout,
    ) -> Result<JobDescription, ApiError> {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(job_file.as_bytes(), is_built_in.into());
        let phase = gyre_dataflow::JobPhase::Configuration(hash);
        let crashes = &self.node.settings().job_crashes;
        if let Some(crash) = crashes.iter().find(|crash| crash.phase == phase) {
            return Err(ApiError::invalid_request(format!(
                "with these settings, {crash}"
            )));
        }
        let describe_job = || {
            let job = self.configure_own_job(is_built_in, job_file, Some(BUILD_WAIT_TIMEOUT))?;
            (layout.check_regions(&*job))
                .map_err(|error| ApiError::invalid_request(format!("group {error}")))?;
            Ok(JobDescription {
                identity: job.identity(),
                window_epochs: get_window(&job),
                can_coalesce: job.snapshot_rule().is_some_and(|it| it.filters.is_some()),
                limit_error: check_new_job(&job).err(),
            })
        };
        run_for_client(|| phase.run(describe_job))
    }
}

fn encode_reply(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, ApiError>(value))
}

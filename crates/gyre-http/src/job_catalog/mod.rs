//! The versions of the job, as one node sees them.
//!
//! Summaries and settings are readable on every node. Whatever needs the types of a job that the
//! node's executable lacks is passed to a node that has them.

mod forwarding;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use gyre_dataflow::codec::encode;
use gyre_dataflow::{Grid, QueryError};
use gyre_job::{ConfiguredJob, ResultReader, list_result_names};
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, EventFormat, JobSettings};
use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterView;
use gyre_protocol::job_threads::run_for_client;
use parking_lot::Mutex;

pub(crate) use self::forwarding::{JobDescription, JobRequest};
use crate::ApiError;
use crate::calls::CallRouter;

/// The number of configured jobs that a node keeps.
const CACHE_CAPACITY: usize = 8;

/// A job once it is configured. The lock is held while its build function runs, which can take any time.
type JobSlot = Arc<Mutex<Option<Arc<ConfiguredJob>>>>;

/// Checks the limits of `job` that apply only to a new cluster or job version, so that existing ones
/// still open.
///
/// # Errors
///
/// Returns a message that names the key.
pub fn check_new_job(job: &ConfiguredJob) -> Result<(), String> {
    job.check_parameter_ranges()?;
    job.check_snapshot_declaration()?;
    job.settings().check_cluster_limits()
}

/// One node's access to every version of the job.
pub(crate) struct JobCatalog {
    node: NodeHandle,
    /// The job that the cluster was created with, or else the executable's own with any settings.
    first_job: Arc<ConfiguredJob>,
    first_job_file: String,
    /// Stands for the current view until the node has reached the metadata group.
    stored_view: Arc<ClusterView>,
    /// By whether the job is the built-in one, and by job file. The most recently used is first.
    configured_jobs: Mutex<VecDeque<(bool, String, JobSlot)>>,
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
        JobSettings::from_stored_toml(self.get_job_file(view, version))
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
            None,
        )
    }

    fn get_job_slot(&self, is_built_in: bool, job_file: &str) -> JobSlot {
        let mut slots = self.configured_jobs.lock();
        let index = (slots.iter()).position(|it| (it.0, &*it.1) == (is_built_in, job_file));
        let entry = (index.and_then(|index| slots.remove(index)))
            .unwrap_or_else(|| (is_built_in, job_file.to_owned(), JobSlot::default()));
        let slot = Arc::clone(&entry.2);
        slots.push_front(entry);
        slots.truncate(CACHE_CAPACITY);
        slot
    }

    /// Fails if another thread still configures the same job after `timeout`.
    fn configure_own_job(
        &self,
        is_built_in: bool,
        job_file: &str,
        timeout: Option<Duration>,
    ) -> Result<Arc<ConfiguredJob>, ApiError> {
        let slot = self.get_job_slot(is_built_in, job_file);
        let cached_job = timeout.map_or_else(|| Some(slot.lock()), |it| slot.try_lock_for(it));
        let mut cached_job = cached_job.ok_or_else(|| {
            let message = format!(
                "the job's build function has not returned for these settings on node {}; if it never \
                 does, correct them, and restart that node to end its thread",
                self.node.node_id()
            );
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        if let Some(job) = &*cached_job {
            return Ok(Arc::clone(job));
        }
        let job = run_for_client(|| self.first_job.configure_version(is_built_in, job_file))
            .map_err(ApiError::invalid_request)?;
        Ok(Arc::clone(cached_job.insert(job)))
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

    /// Returns whether `version` of a job with its own events is certain to keep the same events in a
    /// snapshot as the active one. The function of `enable_snapshots` can depend on any parameter, also
    /// through a global variable.
    pub fn has_active_classifier(
        &self,
        view: &ClusterView,
        version: usize,
    ) -> Result<bool, ApiError> {
        let active_settings = self.get_settings(view, view.get_current_job_version())?;
        Ok(
            view.deployments.get_binary_index(version) == view.get_active_binary_index()
                && self.get_settings(view, version)?.parameters == active_settings.parameters,
        )
    }

    /// Fails unless some member has the binary of the complete `epoch`, which its named results need.
    pub fn check_available(&self, epoch: Epoch) -> Result<(), ApiError> {
        let view = self.get_view();
        let version = view.find_job_version(epoch);
        // The nodes of the active binary are expected to return, unlike those of a former one.
        let is_active =
            view.deployments.get_binary_index(version) == view.get_active_binary_index();
        if (view.iterate_job_nodes(version)).any(|node| is_active || view.is_live(node))
            || view.list_job_builds(version).is_empty()
        {
            return Ok(());
        }
        let builds = Vec::from_iter(view.list_job_builds(version)).join(", ");
        let message = format!(
            "epoch {epoch} was computed by the builds [{builds}] of the job, which no live node runs; \
             its named results need a node with one of them. Its summary and any built-in results stay \
             available, also in the changes if `results` names only those"
        );
        Err(ApiError::new(ErrorCode::JobVersionUnavailable, message))
    }
}

fn get_window(job: &ConfiguredJob) -> Epoch {
    (job.snapshot_rule()).map_or(Epoch::MAX, |it| it.window_epochs)
}

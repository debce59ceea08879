//! The values that the cluster's settings can have, and their relation to the job file.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::uri::Authority;
use gyre_archive::Archive;
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, JobSettings};
use gyre_node::NodeHandle;
use gyre_protocol::control::{ClusterSettings, ClusterView, SettingValues};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{ApiError, JobContext};

const VIEW_TIMEOUT: Duration = Duration::from_secs(5);

/// The keys that an operator can set.
pub(crate) const CHANGEABLE_KEYS: [&str; 4] = [
    ClusterSettings::ALLOWED_ORIGINS,
    ClusterSettings::ARCHIVE_URL,
    ClusterSettings::EPOCH_INTERVAL,
    ClusterSettings::MAX_AGE,
];

/// Every node receives and stores every value.
const MAX_VALUE_BYTES: usize = 4096;

/// Returns the keys of a job file that the metadata group holds.
pub fn list_job_values(job: &JobSettings) -> SettingValues {
    let max_age = job.retention.max_age.map(humantime::format_duration);
    let values = [
        (
            ClusterSettings::EPOCH_INTERVAL,
            job.epochs.interval_ms.to_string(),
        ),
        (
            ClusterSettings::MAX_AGE,
            max_age.map(|age| age.to_string()).unwrap_or_default(),
        ),
    ];
    values.map(|(key, value)| (key.to_owned(), value)).into()
}

/// Returns the node's view once `condition` holds for it, or `None` after a timeout.
pub(crate) async fn wait_for_condition(
    node: &NodeHandle,
    condition: impl Fn(&ClusterView) -> bool,
) -> Option<Arc<ClusterView>> {
    let mut views = node.watch_view();
    let wait = views.wait_for(|it| it.as_deref().is_some_and(&condition));
    let view = tokio::time::timeout(VIEW_TIMEOUT, wait).await.ok()?.ok()?;
    view.clone()
}

/// Returns the node's view once that has at least `version`.
pub(crate) async fn wait_for_view(
    node: &NodeHandle,
    version: u64,
) -> Result<Arc<ClusterView>, ApiError> {
    let view = wait_for_condition(node, |view| view.version >= version).await;
    view.ok_or_else(|| {
        ApiError::new(
            ErrorCode::Unavailable,
            "this node has not reached the metadata group yet",
        )
    })
}

/// The query parameters of `GET /v1/job`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct JobParameters {
    /// Return the settings that determine the results of this epoch. The default is the active ones.
    pub epoch: Option<Epoch>,
}

/// Returns the job file that `parameters` select, with the values that the metadata group holds.
pub(crate) async fn find_job_settings(
    JobContext { node, jobs, .. }: &JobContext,
    parameters: JobParameters,
) -> Result<JobSettings, ApiError> {
    // A node learns of a takeover before the first epoch of that job version is complete on it.
    let may_miss_takeover = parameters.epoch > *node.watch_complete().borrow();
    let settings = match node.get_cluster_settings() {
        Some(settings) if !may_miss_takeover => settings,
        _ => node.read_cluster_settings().await?,
    };
    let (view, epoch) = (
        wait_for_view(node, 0).await?,
        parameters.epoch.unwrap_or(Epoch::MAX),
    );
    let mut job = jobs.get_settings(&view, view.find_job_version(epoch))?;
    job.epochs.interval_ms = settings.get_epoch_interval().as_millis() as u64;
    job.retention.max_age = settings.get_max_age();
    Ok(job)
}

/// Returns the canonical form of the value `text` of `key`.
///
/// # Errors
///
/// Fails if an operator cannot set `key`, or not to `text`.
pub fn parse_setting(key: &str, text: &str) -> Result<String, ApiError> {
    check_key(key)?;
    let parse_value = || -> Result<String, Box<dyn std::error::Error>> {
        let (mut job, text) = (JobSettings::default(), text.trim());
        match key {
            _ if text.len() > MAX_VALUE_BYTES => {
                return Err(format!("it exceeds {MAX_VALUE_BYTES} bytes").into());
            }
            ClusterSettings::ALLOWED_ORIGINS => return Ok(parse_origins(text)?),
            ClusterSettings::ARCHIVE_URL => {
                Archive::connect(text, "validation")?;
                return Ok(text.to_owned());
            }
            ClusterSettings::EPOCH_INTERVAL => job.epochs.interval_ms = text.parse()?,
            _ => job.retention.max_age = Some(gyre_model::parse_duration(text)?),
        }
        job.validate()?;
        job.retention.check_max_age()?;
        Ok(list_job_values(&job)[key].clone())
    };
    parse_value().map_err(|error| {
        ApiError::invalid_request(format!("the value of {key} is invalid: {error}"))
    })
}

/// Fails unless an operator can set `key`.
pub(crate) fn check_key(key: &str) -> Result<(), ApiError> {
    if CHANGEABLE_KEYS.contains(&key) {
        return Ok(());
    }
    Err(ApiError::invalid_request(format!(
        "key {key:?} cannot be changed; the changeable keys are {}",
        CHANGEABLE_KEYS.join(", ")
    )))
}

/// Returns the comma-separated origins in `text` as a browser writes them, in ascending order.
fn parse_origins(text: &str) -> Result<String, String> {
    let mut origins = BTreeSet::new();
    for origin in text.split_terminator(',') {
        let origin = origin.trim().trim_end_matches('/').to_ascii_lowercase();
        let host = origin.split_once("://").map(|(_, host)| host);
        // A page from a local file has the origin `null`.
        if origin != "null"
            && host.is_none_or(|host| host.contains('*') || host.parse::<Authority>().is_err())
        {
            return Err(format!("expected SCHEME://HOST[:PORT], got {origin:?}"));
        }
        origins.insert(origin);
    }
    Ok(Vec::from_iter(origins).join(","))
}

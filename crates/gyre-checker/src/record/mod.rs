//! Runs concurrent clients against all nodes and writes down what they see.

mod changes;
mod producers;
mod queries;
mod readers;
mod retention;
mod subscribers;
mod views;

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use gyre_model::api::Deployments;
use gyre_model::{Epoch, JobSettings, Summary, fnv1a_64};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::history::{
    FORMAT_VERSION, Failure, HISTORY_FILE, Header, Operation, Record, Reply, SeenSummary, Status,
    Time,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The time that the last batches have to complete, and again the time for rereading the summaries.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

const READER_COUNT: usize = 4;
const ANONYMOUS_PRODUCER_COUNT: usize = 2;

/// What a run does.
#[derive(clap::Args)]
pub struct RecordOptions {
    /// The length of the run. SIGTERM ends it early.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Also changes seeds, deletes accounts, seals on request, defines views, exports, follows the changes and queries old epochs.
    /// This needs the admin token and a graph that is exported within 2 s, and it distorts the timings.
    #[arg(long)]
    extended: bool,
    /// Keeps pruning all but this many epochs, after saving their input. This needs the admin token.
    #[arg(long, value_name = "COUNT")]
    retained_epochs: Option<NonZero<u64>>,
    /// A token that has been revoked, and that every node must refuse.
    #[arg(long, env = "GYRE_REVOKED_TOKEN", hide_env_values = true)]
    revoked_token: Option<String>,
}

/// The state that all clients share.
struct Recorder {
    cluster: Cluster,
    options: RecordOptions,
    started_at: Instant,
    run_id: u64,
    records: mpsc::UnboundedSender<Record>,
    fingerprints: Mutex<HashSet<u64>>,
    /// The highest epoch that any node has announced.
    complete_epoch: watch::Sender<Epoch>,
    /// The highest epoch in any receipt.
    acknowledged_epoch: AtomicU64,
    /// The highest `oldest_epoch` in any status.
    oldest_epoch: AtomicU64,
    is_stopping: AtomicBool,
}

/// Records for the duration or until SIGTERM, then waits for completion and rereads all summaries.
pub async fn record_history(
    cluster: Cluster,
    directory: &Path,
    options: RecordOptions,
) -> Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let recorder = Arc::new(Recorder {
        cluster,
        options,
        started_at: Instant::now(),
        run_id: SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?,
        records: sender,
        fingerprints: Mutex::default(),
        complete_epoch: watch::Sender::new(0),
        acknowledged_epoch: AtomicU64::new(0),
        oldest_epoch: AtomicU64::new(0),
        is_stopping: AtomicBool::new(false),
    });
    let settings: JobSettings = recorder.get_required("/v1/job").await?;
    let is_pruned =
        settings.retention.max_age.is_some() || recorder.options.retained_epochs.is_some();
    let status: Status = recorder.get_required("/v1/status").await?;
    let latest: Summary = recorder.get_required("/v1/epochs/latest").await?;
    recorder.complete_epoch.send_replace(latest.epoch);

    std::fs::create_dir_all(directory)?;
    let path = directory.join(HISTORY_FILE);
    let mut file =
        BufWriter::new(File::create_new(&path).with_context(|| format!("cannot create {path:?}"))?);
    let header = Header {
        format_version: FORMAT_VERSION,
        started_at_unix_ms: recorder.run_id,
        settings,
    };
    writeln!(file, "{}", serde_json::to_string(&header)?)?;
    let writer = tokio::task::spawn_blocking(move || {
        while let Some(record) = receiver.blocking_recv() {
            writeln!(file, "{}", serde_json::to_string(&record)?)?;
        }
        anyhow::Ok(file.flush()?)
    });

    let mut producers = JoinSet::new();
    for partition in 0..status.partition_count {
        producers.spawn(producers::run_named_producer(recorder.clone(), partition));
    }
    for index in 0..ANONYMOUS_PRODUCER_COUNT {
        producers.spawn(producers::run_anonymous_producer(recorder.clone(), index));
    }
    let mut observers = JoinSet::new();
    for node in 0..recorder.cluster.urls.len() {
        observers.spawn(subscribers::follow_node(recorder.clone(), node));
        observers.spawn(readers::sample_metrics(recorder.clone(), node));
    }
    for _ in 0..READER_COUNT {
        observers.spawn(readers::query_at_random(recorder.clone()));
    }
    observers.spawn(readers::query_after_announcements(recorder.clone()));
    observers.spawn(readers::sample_latest(recorder.clone()));
    observers.spawn(readers::query_with_revoked_token(recorder.clone()));
    if is_pruned {
        observers.spawn(retention::download_and_prune(
            recorder.clone(),
            directory.into(),
        ));
    }
    if recorder.options.extended {
        observers.spawn(producers::seal_at_random(recorder.clone()));
        observers.spawn(readers::query_old_epochs(recorder.clone()));
        observers.spawn(views::define_and_query_views(recorder.clone()));
        observers.spawn(changes::follow_changes(recorder.clone()));
    }
    observers.spawn(readers::sample_status(recorder.clone()));
    observers.spawn(subscribers::follow_random_nodes(recorder.clone()));

    tokio::select! {
        () = sleep(recorder.options.duration) => {}
        _ = termination.recv() => {}
    }
    drain_cluster(&recorder, producers).await;
    observers.shutdown().await;
    // A cluster that has stopped cannot tell, and its history is still worth checking.
    _ = timeout(DRAIN_TIMEOUT, record_job_versions(&recorder)).await;
    drop(recorder);
    writer.await?
}

/// Ends the load, waits until it is saved and complete, and rereads all summaries.
async fn drain_cluster(recorder: &Recorder, producers: JoinSet<()>) {
    recorder.is_stopping.store(true, Ordering::Relaxed);
    let invoked_at = recorder.get_time();
    let completion = async {
        producers.join_all().await;
        let acknowledged_epoch = recorder.acknowledged_epoch.load(Ordering::Relaxed);
        let mut complete_epoch = recorder.complete_epoch.subscribe();
        // The sender outlives this call, so waiting cannot fail.
        let _ = complete_epoch
            .wait_for(|&epoch| epoch > acknowledged_epoch)
            .await;
    };
    if timeout(DRAIN_TIMEOUT, completion).await.is_err() {
        recorder.add_record(0, invoked_at, Operation::CompletionTimeout);
    }
    if timeout(DRAIN_TIMEOUT, subscribers::reread_summaries(recorder))
        .await
        .is_err()
    {
        recorder.add_record(0, invoked_at, Operation::RereadTimeout);
    }
}

/// Records the settings of every job version.
async fn record_job_versions(recorder: &Recorder) {
    let deployments: Deployments = recorder.get_with_retries("/v1/deployments").await;
    for first_epoch in deployments.job_epochs {
        let path = format!("/v1/job?epoch={first_epoch}");
        let operation = Operation::JobVersion {
            first_epoch,
            settings: recorder.get_with_retries(&path).await,
        };
        recorder.add_record(0, recorder.get_time(), operation);
    }
}

impl Recorder {
    fn get_time(&self) -> Time {
        self.started_at.elapsed().as_micros() as Time
    }

    fn add_record(&self, node: usize, invoked_at: Time, operation: Operation) {
        let record = Record {
            invoked_at,
            completed_at: self.get_time(),
            node,
            operation,
        };
        if let Some(epoch) = record.get_complete_epoch() {
            self.complete_epoch.send_if_modified(|known_epoch| {
                let is_newer = epoch > *known_epoch;
                *known_epoch = epoch.max(*known_epoch);
                is_newer
            });
        }
        // The writer stops early only on an I/O error, which `record_history` returns.
        let _ = self.records.send(record);
    }

    fn add_failure(&self, node: usize, invoked_at: Time, path: &str, failure: Failure) {
        self.add_record(
            node,
            invoked_at,
            Operation::Failed {
                path: path.into(),
                failure,
            },
        );
    }

    /// Replaces a summary that is in the history already with its fingerprint.
    fn deduplicate_summary(&self, summary: Summary) -> SeenSummary {
        let fingerprint = fnv1a_64(format!("{summary:?}").as_bytes());
        let is_new = self.fingerprints.lock().insert(fingerprint);
        SeenSummary {
            epoch: summary.epoch,
            fingerprint,
            body: is_new.then(|| Box::new(summary)),
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, node: usize, path: &str) -> Reply<T> {
        parse_json(&send_request(self.cluster.build_request(Method::GET, node, path)).await?)
    }

    async fn get_with_retries<T: DeserializeOwned>(&self, path: &str) -> T {
        loop {
            match self.get_json(self.cluster.choose_node(), path).await {
                Ok(value) => return value,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Asks the first node for something without which the run cannot start.
    async fn get_required<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let reply = self.get_json(0, path).await;
        reply.map_err(|failure| anyhow!("GET {}{path} failed: {failure:?}", self.cluster.urls[0]))
    }
}

/// Returns the body of a 200 reply.
async fn send_request(request: RequestBuilder) -> Reply<String> {
    let response = request
        .timeout(REQUEST_TIMEOUT)
        .send()
        .await
        .map_err(describe_transport_error)?;
    read_body(response).await
}

/// Returns the body of `response` if its status is 200.
async fn read_body(response: Response) -> Reply<String> {
    let status = response.status().as_u16();
    let body = response.text().await.map_err(describe_transport_error)?;
    if status == 200 {
        return Ok(body);
    }
    let error: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
    Err(Failure {
        status: Some(status),
        code: error["error"]["code"].as_str().unwrap_or(&body).into(),
    })
}

/// Parses the body of a 200 reply. The check treats a failure with status 200 as a violation.
fn parse_json<T: DeserializeOwned>(body: &str) -> Reply<T> {
    serde_json::from_str(body).map_err(|error| Failure {
        status: Some(200),
        code: format!("{error} in {body}"),
    })
}

fn describe_transport_error(error: reqwest::Error) -> Failure {
    let code = if error.is_timeout() {
        "timeout"
    } else {
        "connection"
    };
    Failure {
        status: None,
        code: code.into(),
    }
}

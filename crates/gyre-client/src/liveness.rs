//! Tells a node that hangs or is cut off from a request that merely takes long.
//!
//! A timeout that suits every request is much longer than a failover of the cluster. So while a reply
//! is overdue, the client probes the node. It gives up on the node only if another one passes the same
//! probe, so neither a busy client nor an election in the cluster causes a failover.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use reqwest::StatusCode;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

const PROBE_PATH: &str = "/healthz?quorum=true";

/// The silence after which a node is probed, and for which a probe result holds.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The time without an answer to a probe after which the next node is probed too.
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);

/// The time after which two unanswered probes are abandoned without a probe result.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

/// The slowest expected upload. A probe would queue behind the request's body.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

/// The last probe result on each node, which concurrent requests share.
pub(crate) struct NodeMonitor {
    probe_results: Vec<Arc<Mutex<Option<ProbeResult>>>>,
}

#[derive(Clone, Copy)]
struct ProbeResult {
    has_failed: bool,
    reached_at: Instant,
}

impl NodeMonitor {
    pub fn new(node_count: usize) -> Self {
        let probe_results = (0..node_count).map(|_| Arc::default()).collect();
        Self { probe_results }
    }

    /// Waits until `urls[node_index]`, to which `body_bytes` are being sent, has failed while the next
    /// node works.
    pub async fn wait_for_failure(
        &self,
        http: &reqwest::Client,
        urls: &[String],
        node_index: usize,
        body_bytes: usize,
    ) {
        if urls.len() == 1 {
            return std::future::pending().await;
        }
        sleep(Duration::from_secs_f64(
            body_bytes as f64 / MIN_UPLOAD_BYTES_PER_SECOND,
        ))
        .await;
        let (url, next_url) = (&urls[node_index], &urls[(node_index + 1) % urls.len()]);
        loop {
            sleep(PROBE_INTERVAL).await;
            // A caller that stops polling must not keep the lock, so a task holds it.
            let probe_result = Arc::clone(&self.probe_results[node_index]);
            let task = tokio::spawn(update_probe_result(
                probe_result,
                http.clone(),
                url.clone(),
                next_url.clone(),
            ));
            if task.await.unwrap_or(false) {
                return;
            }
        }
    }
}

/// Returns whether `url` has failed, and probes it unless `probe_result` is recent.
async fn update_probe_result(
    probe_result: Arc<Mutex<Option<ProbeResult>>>,
    http: reqwest::Client,
    url: String,
    next_url: String,
) -> bool {
    let mut probe_result = probe_result.lock().await;
    if probe_result.is_none_or(|probe_result| probe_result.reached_at.elapsed() >= PROBE_INTERVAL) {
        let comparison = has_only_first_failed(&http, &url, &next_url);
        *probe_result = Some(ProbeResult {
            has_failed: timeout(COMPARISON_TIMEOUT, comparison).await == Ok(true),
            reached_at: Instant::now(),
        });
    }
    probe_result.is_some_and(|probe_result| probe_result.has_failed)
}

async fn has_only_first_failed(http: &reqwest::Client, url: &str, next_url: &str) -> bool {
    let next_probe = async {
        sleep(PROBE_TIMEOUT).await;
        let started_at = Instant::now();
        let is_healthy = probe_node(http, next_url).await;
        // If both probes waited for the same cause, the first one is about to end too.
        sleep(started_at.elapsed().clamp(PROBE_TIMEOUT / 5, PROBE_TIMEOUT)).await;
        is_healthy
    };
    match select(pin!(probe_node(http, url)), pin!(next_probe)).await {
        Either::Left((is_healthy, next_probe)) => !is_healthy && next_probe.await,
        Either::Right((is_next_healthy, _)) => is_next_healthy,
    }
}

async fn probe_node(http: &reqwest::Client, url: &str) -> bool {
    let Ok(response) = http.get(format!("{url}{PROBE_PATH}")).send().await else {
        return false;
    };
    response.status() != StatusCode::SERVICE_UNAVAILABLE && response.bytes().await.is_ok()
}

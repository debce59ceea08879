//! Tells a node that hangs or is cut off from a request that merely takes long, and finds its
//! replacement.
//!
//! A timeout that suits every request is much longer than a failover of the cluster. So while a reply
//! is overdue, the client probes the node. It leaves the node only for one that passes the same probe,
//! so neither a busy client nor an election in the cluster causes a failover.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, timeout};

use crate::node_list::NodeList;

const PROBE_PATH: &str = "/healthz?quorum=true";

/// The replies of a node without a quorum, and of a proxy that cannot reach its node.
const FAILURE_STATUSES: [StatusCode; 3] = [
    StatusCode::BAD_GATEWAY,
    StatusCode::SERVICE_UNAVAILABLE,
    StatusCode::GATEWAY_TIMEOUT,
];

/// The silence after which a node is probed, and for which a comparison holds.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The time without a passed probe after which other nodes are probed too.
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);

/// The time between a failed probe and its repetition.
const PROBE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The time after which a search doubles the number of nodes that it probes.
const FAN_OUT_INTERVAL: Duration = Duration::from_millis(30);

/// The time after which a comparison starts again if no node has passed a probe.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

/// The slowest expected upload. A probe would queue behind the request's body.
pub(crate) const MIN_UPLOAD_BYTES_PER_SECOND: usize = 1 << 20;

/// Probes the nodes of a client and of its clones.
pub(crate) struct NodeMonitor {
    http: reqwest::Client,
    pub nodes: NodeList,
}

impl NodeMonitor {
    pub fn new(http: reqwest::Client, urls: &[String]) -> Arc<Self> {
        let nodes = NodeList::new(urls);
        Arc::new(Self { http, nodes })
    }

    /// Returns the index of a healthy node if `node_index` is known to have failed.
    pub fn get_replacement(&self, node_index: usize) -> Option<usize> {
        let replacement_index = self
            .nodes
            .get_node(node_index)
            .replacement_index
            .load(Relaxed);
        (replacement_index != node_index).then_some(replacement_index)
    }

    /// Updates the replacement of `node_index` in the background.
    pub fn start_comparison(self: &Arc<Self>, node_index: usize) {
        let node = self.nodes.get_node(node_index);
        if (node.compared_at.try_lock()).is_ok_and(|time| is_comparison_due(*time)) {
            tokio::spawn(Arc::clone(self).update_comparison(node_index));
        }
    }

    /// Waits until `node_index`, to which `body_bytes` are being sent, has failed while another node
    /// works. Returns the index of that node.
    pub async fn wait_for_failure(self: &Arc<Self>, node_index: usize, body_bytes: usize) -> usize {
        let upload_seconds = body_bytes as f64 / MIN_UPLOAD_BYTES_PER_SECOND as f64;
        sleep(Duration::from_secs_f64(upload_seconds)).await;
        loop {
            sleep(PROBE_INTERVAL).await;
            // A caller that stops polling must not keep the lock, so a task holds it.
            let task = tokio::spawn(Arc::clone(self).update_comparison(node_index));
            if let Ok(Some(replacement_index)) = task.await {
                return replacement_index;
            }
        }
    }

    /// Returns the first node other than `failed_index` that passes a probe, and how long it took to
    /// pass. Returns `None` only if there is no other node.
    ///
    /// The next URL is probed first. The others follow in random order, so that the clients of a failed
    /// zone spread over the remaining nodes.
    async fn find_healthy_node(&self, failed_index: usize) -> Option<(usize, Duration)> {
        let mut node_indexes = self.nodes.list_other_indexes(failed_index);
        let hasher = RandomState::new();
        (node_indexes.get_mut(1..)?).sort_by_key(|node_index| hasher.hash_one(node_index));
        let probe_candidate = |(position, node_index): (u32, usize)| async move {
            sleep(FAN_OUT_INTERVAL * position.ilog2()).await;
            let started_at = Instant::now();
            self.wait_until_healthy(node_index).await;
            (node_index, started_at.elapsed())
        };
        let mut probes = FuturesUnordered::from_iter((1..).zip(node_indexes).map(probe_candidate));
        probes.next().await
    }

    /// Returns the replacement of `node_index` if that has failed, by a recent or a new comparison.
    async fn update_comparison(self: Arc<Self>, node_index: usize) -> Option<usize> {
        if self.nodes.find_active_index(node_index + 1) == node_index {
            return None;
        }
        let node = self.nodes.get_node(node_index);
        let mut compared_at = node.compared_at.lock().await;
        if is_comparison_due(*compared_at) {
            let result = timeout(COMPARISON_TIMEOUT, self.compare_node(node_index)).await;
            let replacement_index = result.ok().flatten().unwrap_or(node_index);
            node.replacement_index.store(replacement_index, Relaxed);
            *compared_at = Some(Instant::now());
        }
        self.get_replacement(node_index)
    }

    async fn compare_node(&self, node_index: usize) -> Option<usize> {
        let replacement = async {
            sleep(PROBE_TIMEOUT).await;
            let (replacement_index, probe_duration) = self.find_healthy_node(node_index).await?;
            // If both probes waited for the same cause, the first one is about to end too.
            sleep(probe_duration.clamp(PROBE_TIMEOUT / 5, PROBE_TIMEOUT)).await;
            Some(replacement_index)
        };
        match select(pin!(self.wait_until_healthy(node_index)), pin!(replacement)).await {
            Either::Left(_) => None,
            Either::Right((replacement_index, _)) => replacement_index,
        }
    }

    async fn wait_until_healthy(&self, node_index: usize) {
        while !self.probe_node(node_index).await {
            sleep(PROBE_RETRY_DELAY).await;
        }
        (self.nodes.get_node(node_index).replacement_index).store(node_index, Relaxed);
    }

    async fn probe_node(&self, node_index: usize) -> bool {
        let url = format!("{}{PROBE_PATH}", self.nodes.get_node(node_index).url);
        let Ok(response) = self.http.get(url).send().await else {
            return false;
        };
        !FAILURE_STATUSES.contains(&response.status()) && response.bytes().await.is_ok()
    }
}

fn is_comparison_due(compared_at: Option<Instant>) -> bool {
    compared_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
}

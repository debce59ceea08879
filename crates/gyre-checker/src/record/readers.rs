//! Clients that query results, status and metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use gyre_model::Epoch;
use rand::{random_bool, random_range};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{interval, sleep};

use super::queries::{format_epoch_path, run_query};
use super::{Recorder, send_request};
use crate::history::{Label, OWN_ACCOUNTS, Operation, Query, Status};

const QUERY_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const METRICS_INTERVAL: Duration = Duration::from_secs(1);
const EXPORT_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_EXPORT_ATTEMPTS: usize = 60;
const QUERIES_PER_OLD_EPOCH: usize = 30;

/// The number of epochs that answer at once.
const MAX_QUERY_AGE: Epoch = 300;

#[derive(Deserialize)]
struct ProvisionalResults {
    results: Vec<Label>,
}

/// Asks random nodes for summaries, accounts, lists and provisional results.
pub(super) async fn query_at_random(recorder: Arc<Recorder>) {
    loop {
        let node = recorder.cluster.choose_node();
        let complete_epoch = *recorder.complete_epoch.borrow();
        let recent_epoch = complete_epoch.saturating_sub(random_range(0..MAX_QUERY_AGE));
        match random_range(0..14) {
            0 => query_summary(&recorder, node, Some(random_range(0..=complete_epoch))).await,
            1 => query_summary(&recorder, node, Some(complete_epoch + random_range(1..3))).await,
            2 => query_provisional(&recorder, node).await,
            3..6 => query_account(&recorder, node, Some(recent_epoch)).await,
            6..9 => _ = run_query(&recorder, node, Some(recent_epoch), choose_query()).await,
            9 => _ = run_query(&recorder, node, None, choose_query()).await,
            _ => query_account(&recorder, node, None).await,
        }
        sleep(QUERY_INTERVAL).await;
    }
}

/// Asks a random node as soon as any node announces an epoch, when a stale reply is most likely.
pub(super) async fn query_after_announcements(recorder: Arc<Recorder>) {
    let mut complete_epoch = recorder.complete_epoch.subscribe();
    let mut queries = FuturesUnordered::new();
    loop {
        tokio::select! {
            _ = complete_epoch.changed() => {
                let epoch = random_bool(0.5).then_some(*complete_epoch.borrow_and_update());
                queries.push(query_summary(&recorder, recorder.cluster.choose_node(), epoch));
            }
            Some(()) = queries.next() => {}
        }
    }
}

/// Exports a random epoch, which is usually rebuilt first, and then queries it.
pub(super) async fn query_old_epochs(recorder: Arc<Recorder>) {
    let choose_node = || recorder.cluster.choose_node();
    loop {
        let epoch = Some(random_range(0..=*recorder.complete_epoch.borrow()));
        for _ in 0..MAX_EXPORT_ATTEMPTS {
            let reply = run_query(&recorder, choose_node(), epoch, Query::Export).await;
            if reply
                .err()
                .is_none_or(|failure| failure.status == Some(410))
            {
                break;
            }
            sleep(EXPORT_RETRY_DELAY).await;
        }
        for _ in 0..QUERIES_PER_OLD_EPOCH {
            query_account(&recorder, choose_node(), epoch).await;
            _ = run_query(&recorder, choose_node(), epoch, choose_query()).await;
            sleep(QUERY_INTERVAL).await;
        }
    }
}

/// Asks random nodes for `latest` with the revoked token, if there is one.
pub(super) async fn query_with_revoked_token(recorder: Arc<Recorder>) {
    while let Some(token) = &recorder.options.revoked_token {
        let (node, invoked_at) = (recorder.cluster.choose_node(), recorder.get_time());
        let path = "/v1/epochs/latest?allow_stale=true";
        let request =
            (recorder.cluster).build_request_with_token(Method::GET, node, path, Some(token));
        let reply = send_request(request).await.map(drop);
        recorder.add_record(node, invoked_at, Operation::RevokedRead { reply });
        sleep(QUERY_INTERVAL).await;
    }
}

fn choose_query() -> Query {
    let account = random_range(OWN_ACCOUNTS);
    match random_range(0..10) {
        0 => Query::Members(account),
        1 => Query::Followers(account),
        2 => Query::Following(account),
        3 => Query::Seeds,
        4 => Query::Rank(account),
        5 => Query::Path(account, account ^ random_range(0..16)),
        _ => Query::Community(account),
    }
}

async fn query_summary(recorder: &Recorder, node: usize, epoch: Option<Epoch>) {
    let invoked_at = recorder.get_time();
    let reply = recorder.get_json(node, &format_epoch_path(epoch)).await;
    let reply = reply.map(|summary| recorder.deduplicate_summary(summary));
    recorder.add_record(node, invoked_at, Operation::Summary { epoch, reply });
}

async fn query_account(recorder: &Recorder, node: usize, epoch: Option<Epoch>) {
    let (account, invoked_at) = (random_range(OWN_ACCOUNTS), recorder.get_time());
    let reply = recorder
        .get_json(
            node,
            &format!("{}/accounts/{account}", format_epoch_path(epoch)),
        )
        .await;
    recorder.add_record(
        node,
        invoked_at,
        Operation::Account {
            epoch,
            account,
            reply,
        },
    );
}

async fn query_provisional(recorder: &Recorder, node: usize) {
    let path = format!("/v1/provisional/accounts/{}", random_range(OWN_ACCOUNTS));
    let invoked_at = recorder.get_time();
    match recorder.get_json(node, &path).await {
        Ok(ProvisionalResults { results }) => {
            for label in results {
                recorder.add_record(
                    node,
                    invoked_at,
                    Operation::Provisional {
                        first_incomplete_epoch: 0,
                        label,
                    },
                );
            }
        }
        Err(failure) => recorder.add_failure(node, invoked_at, &path, failure),
    }
}

/// Samples the latest summary on random nodes. Unlike most queries, it needs no worker.
pub(super) async fn sample_latest(recorder: Arc<Recorder>) {
    sample_nodes(&recorder, |node| query_summary(&recorder, node, None)).await
}

/// Samples the status on random nodes.
pub(super) async fn sample_status(recorder: Arc<Recorder>) {
    sample_nodes(&recorder, |node| query_status(&recorder, node)).await
}

/// Keeps calling `query_node` with a random node. An unreachable node does not delay the next call.
async fn sample_nodes<F: Future<Output = ()>>(
    recorder: &Recorder,
    query_node: impl Fn(usize) -> F,
) {
    let mut timer = interval(SAMPLE_INTERVAL);
    let mut queries = FuturesUnordered::new();
    loop {
        tokio::select! {
            _ = timer.tick() => queries.push(query_node(recorder.cluster.choose_node())),
            Some(()) = queries.next() => {}
        }
    }
}

async fn query_status(recorder: &Recorder, node: usize) {
    let invoked_at = recorder.get_time();
    match recorder.get_json::<Status>(node, "/v1/status").await {
        Ok(mut status) => {
            (recorder.oldest_epoch).fetch_max(status.oldest_epoch, Ordering::Relaxed);
            for member in &mut status.nodes {
                let suffix = format!("//{}", member.http_address);
                member.node = recorder
                    .cluster
                    .urls
                    .iter()
                    .position(|url| url.ends_with(&suffix));
            }
            recorder.add_record(node, invoked_at, Operation::Status(status));
        }
        Err(failure) => recorder.add_failure(node, invoked_at, "/v1/status", failure),
    }
}

/// Samples the counters of restored bytes on `node`.
pub(super) async fn sample_metrics(recorder: Arc<Recorder>, node: usize) {
    loop {
        let invoked_at = recorder.get_time();
        match send_request(
            recorder
                .cluster
                .build_request(Method::GET, node, "/metrics"),
        )
        .await
        {
            Ok(text) => {
                let counters = sum_restored_bytes(&text);
                recorder.add_record(node, invoked_at, Operation::RestoredBytes(counters));
            }
            Err(failure) => recorder.add_failure(node, invoked_at, "/metrics", failure),
        }
        sleep(METRICS_INTERVAL).await;
    }
}

/// Returns the bytes that each worker of the active deployment has restored, by the text of `/metrics`.
///
/// The status names only those workers. One has a series for each group that it has been in.
fn sum_restored_bytes(metrics: &str) -> BTreeMap<u32, u64> {
    let parse_counter = |line: &str| {
        let sample = line.strip_prefix("gyre_worker_restored_bytes_total{")?;
        let (labels, sample) = sample.split_once("worker=\"")?;
        let (worker, byte_count) = sample.split_once("\"} ")?;
        let is_inactive = ["deployment=\"candidate\"", "deployment=\"retired\""]
            .iter()
            .any(|label| labels.contains(label));
        (!is_inactive).then_some((worker.parse().ok()?, byte_count.parse::<u64>().ok()?))
    };
    let mut counters = BTreeMap::new();
    for (worker, byte_count) in metrics.lines().filter_map(parse_counter) {
        *counters.entry(worker).or_default() += byte_count;
    }
    counters
}

#[cfg(test)]
mod tests {
    use super::sum_restored_bytes;

    #[test]
    fn restored_bytes_are_those_of_the_active_deployment_in_all_groups() {
        let metrics = r#"
gyre_worker_restored_bytes_total{deployment="active",group="base",worker="2"} 1
gyre_worker_restored_bytes_total{deployment="active",group="rank-0",worker="2"} 20
gyre_worker_restored_bytes_total{deployment="candidate",group="base",worker="2"} 300
gyre_worker_restored_bytes_total{deployment="retired",group="base",worker="3"} 4000
gyre_worker_restored_bytes_total{group="base",worker="4"} 5
gyre_worker_restores_total{deployment="active",group="base",worker="2"} 600
"#;
        assert_eq!(sum_restored_bytes(metrics), [(2, 21), (4, 5)].into());
    }
}

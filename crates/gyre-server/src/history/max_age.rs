//! Pruning by age, which the coordinator does.

use std::time::Duration;

use futures::future::join_all;
use gyre_cluster::NodeHandle;
use gyre_cluster::control::{AdminCommand, ClusterView, Summary};
use jiff::Timestamp;
use tokio::time::{Instant, sleep};

use super::MAINTENANCE_INTERVAL;
use super::placement::find_coordinator;
use super::protocol::Request;
use crate::calls::call_node;

const MAX_PRUNE_INTERVAL: Duration = Duration::from_secs(60);

/// Periodically prunes the epochs before the last one that was sealed `max_age` ago.
pub(super) async fn enforce_max_age(node: NodeHandle) {
    loop {
        let (max_age, settings_version) = wait_for_next_check(&node).await;
        if let Some(view) = node.get_view()
            && find_coordinator(&view) == Some(node.node_id())
            && let Some(now) = select_confirmed_time(read_replica_clocks(&node, &view).await)
            && let Some(time) = u128::from(now).checked_sub(max_age.as_millis())
            && let Ok(Some(Summary { epoch, .. })) = node.get_summary_at(time as u64).await
            && epoch > view.oldest_epoch
            && let Err(error) = node
                .administer(AdminCommand::PruneExpired {
                    epoch,
                    settings_version,
                })
                .await
        {
            tracing::warn!(epoch, %error, "cannot prune the epochs older than max_age");
        }
    }
}

/// Waits for a tenth of the cluster's `max_age`, and returns it with the version of the settings.
async fn wait_for_next_check(node: &NodeHandle) -> (Duration, u64) {
    let started_at = Instant::now();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if let Some(settings) = node.get_cluster_settings()
            && let Some(max_age) = settings.get_max_age()
            && started_at.elapsed() >= (max_age / 10).min(MAX_PRUNE_INTERVAL)
        {
            return (max_age, settings.version);
        }
    }
}

/// Returns this node's wall clock, in milliseconds since the Unix epoch.
pub(super) fn read_clock() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

/// Returns the clock of each metadata replica, or `None` if it does not answer.
async fn read_replica_clocks(node: &NodeHandle, view: &ClusterView) -> Vec<Option<u64>> {
    let replicas = view.metadata_replicas.iter();
    let calls = replicas.map(|&replica| call_node(node, replica, &Request::ReadClock));
    join_all(calls).await.into_iter().map(Result::ok).collect()
}

/// Returns the latest time that two of `clocks` have reached, unless there is only one.
///
/// Pruning cannot be undone, so one clock that is ahead must not cause it.
fn select_confirmed_time(mut clocks: Vec<Option<u64>>) -> Option<u64> {
    clocks.sort_unstable();
    *clocks.get(clocks.len().saturating_sub(2))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_does_not_advance_the_time() {
        for (clocks, expected_time) in [
            (vec![Some(9000), Some(100), Some(101)], Some(101)),
            (vec![Some(0), Some(100), Some(101)], Some(100)),
            (vec![Some(9000), None, Some(100)], Some(100)),
            (vec![Some(9000), None, None], None),
            (vec![Some(100)], Some(100)),
        ] {
            assert_eq!(select_confirmed_time(clocks), expected_time);
        }
    }
}

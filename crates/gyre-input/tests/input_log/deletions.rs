//! Requests that are delayed or repeated across the deletion of a producer.

use gyre_service::input::{AppendRequest, DeletionFence, LogError, LogRequest, LogResponse};

use crate::cluster::Cluster;
use crate::contract::create_manual_settings;
use crate::workload::create_batch;

impl Cluster {
    /// Returns the fence of each partition.
    pub fn read_fences(&mut self, node: usize) -> Vec<DeletionFence> {
        match self.call(node, LogRequest::GetDeletionFences { name: None }) {
            Ok(LogResponse::DeletionFences(fences)) => fences.into_values().collect(),
            reply => panic!("unexpected {reply:?}"),
        }
    }

    /// Returns the deletion of the producer `name` of partition 0.
    pub fn prepare_deletion(&mut self, node: usize, name: &str) -> LogRequest {
        let (name, fence) = (name.to_owned(), self.read_fences(node)[0]);
        LogRequest::DeleteProducer { name, fence }
    }
}

/// Starts three nodes, of which node 0 leads the only partition.
fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1, 3, 1, create_manual_settings());
    assert_eq!(cluster.find_leader(0), Some(0));
    cluster
}

fn create_first_batch() -> AppendRequest {
    create_batch(Some(("source", 0)), "events")
}

#[test]
fn deposed_leader_returns_no_receipt_of_a_deleted_producer() {
    let mut cluster = start_cluster();
    let first_receipt = cluster.append(0, create_first_batch()).unwrap();
    cluster.nodes[0].is_paused = true;
    cluster.isolate_node(0);
    let deletion = cluster.prepare_deletion(1, "source");
    cluster.call(1, deletion).unwrap();
    let request_id = cluster.send_request(0, LogRequest::Append(create_first_batch()));
    cluster.nodes[0].is_paused = false;
    cluster.run_for(50);
    cluster.network.blocked_links.clear();
    cluster.run_for(3000);
    match cluster.take_reply(request_id) {
        Some(Ok(LogResponse::Appended(receipt))) => {
            assert_eq!(receipt.offset, first_receipt.offset + 1);
        }
        reply => panic!("unexpected {reply:?}"),
    }
}

#[test]
fn change_of_a_producer_without_a_reply_is_not_called_refused() {
    let mut cluster = start_cluster();
    let deletion = cluster.prepare_deletion(2, "source");
    cluster.block_links([(0, 2), (1, 2)]);
    let name = "source".to_owned();
    for request in [deletion, LogRequest::RegisterProducer { name }] {
        let reply = cluster.call(2, request);
        assert!(
            matches!(reply, Err(LogError::OutcomeUnknown(_))),
            "{reply:?}"
        );
    }
}

#[test]
fn resent_deletion_spares_the_recreated_producer() {
    let mut cluster = start_cluster();
    let deletion = cluster.prepare_deletion(2, "source");
    cluster.block_links([(0, 2), (1, 2)]);
    let request_id = cluster.send_request(2, deletion);
    cluster.run_for(50);
    let receipt = cluster.append(1, create_first_batch()).unwrap();
    cluster.break_connection(0, 2);
    cluster.network.blocked_links.clear();
    cluster.run_for(1000);
    assert_eq!(cluster.append(1, create_first_batch()), Ok(receipt));
    let reply = cluster.take_reply(request_id).unwrap();
    assert!(
        matches!(reply, Err(LogError::OutcomeUnknown(_))),
        "{reply:?}"
    );
}

#[test]
fn concurrent_deletions_of_one_producer_both_succeed() {
    let mut cluster = start_cluster();
    cluster.append(1, create_first_batch()).unwrap();
    for deletion in [1, 2].map(|node| cluster.prepare_deletion(node, "source")) {
        assert_eq!(cluster.call(1, deletion), Ok(LogResponse::Deleted));
    }
}

#[test]
fn fence_becomes_stale_with_a_deletion_of_its_producer_or_a_new_leader() {
    let mut cluster = start_cluster();
    let fence = cluster.read_fences(1).pop();
    let create_fenced_batch = |name| AppendRequest {
        fence,
        ..create_batch(Some((name, 0)), "events")
    };
    let deletion = cluster.prepare_deletion(1, "a");
    cluster.call(1, deletion).unwrap();
    let (prefix, fences) = ("b".to_owned(), cluster.read_fences(1));
    (cluster.call(1, LogRequest::DeleteProducers { prefix, fences })).unwrap();
    for name in ["a", "b", "bb"] {
        let reply = cluster.append(1, create_fenced_batch(name));
        assert_eq!(reply, Err(LogError::StaleFence), "{name}");
    }
    cluster.append(1, create_fenced_batch("aa")).unwrap();
    cluster.stop_node(0, true);
    let reply = cluster.append(1, create_fenced_batch("a"));
    assert_eq!(reply, Err(LogError::StaleFence));
}

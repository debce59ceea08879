//! Requests that are delayed or repeated across the deletion of a producer.

use gyre_protocol::input::{AppendRequest, LogError, LogRequest, LogResponse, ProducerSelection};

use crate::cluster::Cluster;
use crate::contract::create_manual_settings;
use crate::workload::create_batch;

impl Cluster {
    /// Returns the deletion of `selection`, with the current fence.
    pub fn prepare_selected_deletion(
        &mut self,
        node: usize,
        selection: ProducerSelection,
    ) -> LogRequest {
        let fence = match self.call(node, LogRequest::GetGeneration { name: None }) {
            Ok(LogResponse::Generation(generation)) => Some(generation),
            reply => panic!("unexpected {reply:?}"),
        };
        LogRequest::DeleteProducers { selection, fence }
    }

    pub fn prepare_deletion(&mut self, node: usize, name: &str) -> LogRequest {
        self.prepare_selected_deletion(node, ProducerSelection::Name(name.to_owned()))
    }

    fn delete_producer(&mut self, name: &str) {
        let deletion = self.prepare_deletion(1, name);
        self.call(1, deletion).unwrap();
    }

    /// Registers the producer `name`, and returns its batch 0.
    fn prepare_first_batch(&mut self, name: &str) -> AppendRequest {
        match self.call(1, LogRequest::RegisterProducer { name: name.into() }) {
            Ok(LogResponse::Producer(status)) => AppendRequest {
                generation: Some(status.generation),
                ..create_batch(Some((name, 0)), "events")
            },
            reply => panic!("unexpected {reply:?}"),
        }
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
    cluster.delete_producer("source");
    let new_batch = cluster.prepare_first_batch("source");
    let plain_request_id = cluster.send_request(0, LogRequest::Append(create_first_batch()));
    let request_id = cluster.send_request(0, LogRequest::Append(new_batch));
    cluster.nodes[0].is_paused = false;
    cluster.run_for(50);
    cluster.network.blocked_links.clear();
    cluster.run_for(3000);
    cluster.take_reply(plain_request_id).unwrap().unwrap_err();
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
    for fence in [Some(0), None] {
        let mut cluster = start_cluster();
        // Node 2 learns the leader.
        cluster.append(2, create_first_batch()).unwrap();
        cluster.block_links([(0, 2), (1, 2)]);
        let selection = ProducerSelection::Name("source".into());
        let request_id = cluster.send_request(2, LogRequest::DeleteProducers { selection, fence });
        cluster.run_for(50);
        let batch = cluster.prepare_first_batch("source");
        assert_eq!(batch.generation, Some(1));
        let receipt = cluster.append(1, batch.clone()).unwrap();
        cluster.break_connection(0, 2);
        cluster.network.blocked_links.clear();
        cluster.run_for(1000);
        assert_eq!(cluster.append(1, batch), Ok(receipt));
        match (fence, cluster.take_reply(request_id).unwrap()) {
            (Some(_), Ok(LogResponse::Deleted)) | (None, Err(LogError::OutcomeUnknown(_))) => {}
            outcome => panic!("unexpected {outcome:?}"),
        }
    }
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
fn batch_of_a_deleted_generation_is_refused_after_a_restart() {
    let mut cluster = start_cluster();
    let mut late_batches = vec![create_first_batch()];
    for selection in [
        ProducerSelection::Prefix("s".into()),
        ProducerSelection::Name("source".into()),
    ] {
        let batch = cluster.prepare_first_batch("source");
        cluster.append(1, batch.clone()).unwrap();
        late_batches.push(batch);
        let deletion = cluster.prepare_selected_deletion(1, selection);
        cluster.call(1, deletion).unwrap();
    }
    let assert_refusals = |cluster: &mut Cluster| {
        for batch in &late_batches {
            let name = "source".to_owned();
            let expected_error = match batch.generation {
                Some(generation) => LogError::GenerationMismatch { name, generation },
                None => LogError::GenerationRequired { name },
            };
            assert_eq!(cluster.append(1, batch.clone()), Err(expected_error));
        }
    };
    assert_refusals(&mut cluster);
    let current_batch = cluster.prepare_first_batch("source");
    cluster.delete_producer("other");
    // The second start reads the table from the checkpoint that the first one writes.
    for _ in 0..2 {
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.run_for(3000);
    }
    assert_eq!(cluster.append(1, current_batch).unwrap().offset, 2);
    assert_refusals(&mut cluster);
    cluster
        .append(1, create_batch(Some(("other", 0)), ""))
        .unwrap_err();
    cluster
        .append(1, create_batch(Some(("source-2", 0)), ""))
        .unwrap();
}

#[test]
fn late_deletion_by_prefix_spares_new_producers_in_every_partition() {
    let mut cluster = Cluster::start(1, 3, 3, create_manual_settings());
    // The partitions now differ in their generations.
    (0..3).for_each(|_| cluster.delete_producer("other@1"));
    cluster
        .append(1, create_batch(Some(("old@1", 0)), ""))
        .unwrap();
    let selection = ProducerSelection::Prefix("o".into());
    let deletion = cluster.prepare_selected_deletion(1, selection.clone());
    cluster.call(1, deletion.clone()).unwrap();
    let names = ["one@0", "one@1", "one@2"];
    for name in names {
        cluster
            .append(1, create_batch(Some((name, 0)), ""))
            .unwrap();
    }
    cluster.call(1, deletion).unwrap();
    let unfenced_deletion = LogRequest::DeleteProducers {
        selection,
        fence: None,
    };
    assert_eq!(
        cluster.call(1, unfenced_deletion),
        Err(LogError::FenceRequired("o".into()))
    );
    for name in names {
        cluster
            .append(1, create_batch(Some((name, 1)), ""))
            .unwrap();
    }
    cluster
        .append(1, create_batch(Some(("old@1", 1)), ""))
        .unwrap_err();
}

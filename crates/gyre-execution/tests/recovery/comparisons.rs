//! Replayed state that differs from the state whose results were announced.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{Epoch, Grid, QueryError};
use gyre_protocol::control::Deployment;
use gyre_protocol::execution::WorkerReply;
use gyre_protocol::{Address, NodeId, Settings};

use crate::cluster::Cluster;
use crate::{SMALL, restart_node};

/// Returns two workers with a checkpoint of epoch 4, whose epochs are complete through 7.
fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(2, SMALL, Settings::default(), seed);
    cluster.commit_epochs(8);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

fn query_worker(cluster: &mut Cluster, worker: usize, epoch: Epoch) -> WorkerReply {
    let address = Address::worker(NodeId(worker as u32), cluster.view.generation, worker);
    cluster.send_query(address, 0, Some(epoch));
    cluster.run_until(|cluster| !cluster.replies.is_empty());
    cluster.replies.remove(0).1
}

#[track_caller]
fn assert_difference(cluster: &mut Cluster, epoch: Epoch) {
    for worker in [1, 0] {
        let reply = query_worker(cluster, worker, epoch);
        assert!(
            matches!(reply, Err(QueryError::Unavailable(_))),
            "worker {worker}: {reply:?}"
        );
    }
    let explanation = cluster.wait_explanations[&0].as_ref().unwrap();
    assert!(
        explanation.contains(&format!("summary of epoch {epoch} differs")),
        "{explanation}"
    );
}

#[test]
fn no_worker_answers_an_epoch_that_differs_after_a_lost_checkpoint() {
    for seed in 0..5 {
        let mut cluster = create_cluster(seed);
        *cluster.outputs.get_mut(&6).unwrap() += 1;
        (cluster.view.generation, cluster.view.committed_checkpoint) = (1, None);
        cluster.publish_view();
        assert_difference(&mut cluster, 6);
    }
}

#[test]
fn no_worker_answers_an_epoch_that_differs_after_a_restart_of_all_nodes() {
    for seed in 0..5 {
        let mut cluster = create_cluster(seed);
        *cluster.outputs.get_mut(&6).unwrap() += 1;
        (0..3).for_each(|node| restart_node(&mut cluster, NodeId(node)));
        assert_difference(&mut cluster, 6);
        assert_eq!(query_worker(&mut cluster, 1, 4), Ok(vec![7]));
    }
}

#[test]
fn cluster_that_is_restored_from_a_backup_compares_its_exact_epochs_and_refuses_the_others() {
    let mut cluster = Cluster::new(2, SMALL, Settings::default(), 0);
    Arc::make_mut(&mut cluster.view.deployments).current = Some(Deployment {
        layout: Grid::for_worker_count(2).into(),
        copy_count: 1,
        job_version: 0,
        home_nodes: vec![NodeId(0), NodeId(1)],
        start: None,
        first_exact_epoch: 2,
    });
    cluster.publish_view();
    cluster.epoch_count = 8;
    cluster.outputs = (0..).zip(SMALL.compute_outputs(2, 8)).collect();
    *cluster.outputs.get_mut(&3).unwrap() += 1;
    assert_difference(&mut cluster, 3);
    let expected_reply = Err(QueryError::EpochNotRetained { oldest_epoch: 2 });
    assert_eq!(query_worker(&mut cluster, 1, 1), expected_reply);
}

#[test]
fn worker_that_has_passed_the_comparison_answers_without_worker_0() {
    let mut cluster = create_cluster(0);
    (0..3).for_each(|node| restart_node(&mut cluster, NodeId(node)));
    cluster.run_for(Duration::from_secs(2));
    cluster.complete_epochs(2);
    cluster.run_for(Duration::from_millis(1));
    cluster.crash_node(NodeId(0));
    assert_eq!(query_worker(&mut cluster, 1, 9), Ok(vec![7]));
}

#[test]
fn restored_worker_affects_no_new_epoch_and_no_query_before_its_replay_is_checked() {
    for bias in [0, 1] {
        let mut cluster = create_cluster(0);
        (cluster.job.bias, cluster.unsubscribed_node) = (bias, Some(NodeId(0)));
        restart_node(&mut cluster, NodeId(1));
        cluster.epoch_count += 2;
        let reply = query_worker(&mut cluster, 1, 5);
        assert!(
            matches!(reply, Err(QueryError::Unavailable(_))),
            "{reply:?}"
        );
        // The first instance has retired 8 epochs, and the second only epoch 5.
        assert_eq!(cluster.get_metric(1, "worker_retired_epochs"), 9);

        cluster.unsubscribed_node = None;
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.outputs.len(), if bias == 0 { 10 } else { 8 });
        assert_eq!(query_worker(&mut cluster, 1, 5).is_ok(), bias == 0);
    }
}

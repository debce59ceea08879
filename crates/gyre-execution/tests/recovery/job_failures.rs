//! Failures of the job's code outside the run of an operator. The cluster panics if a service fails.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{Epoch, QueryError};
use gyre_protocol::control::JobVersion;
use gyre_protocol::execution::{WorkerMessage, WorkerReply};
use gyre_protocol::{Address, NodeId, Settings};

use crate::cluster::Cluster;
use crate::job::{FAULT_EPOCH, Fault};
use crate::{SMALL, restart_node};

/// Returns two workers with a checkpoint of epoch 4, whose epochs are complete through 7.
fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(2, SMALL, Settings::default(), seed);
    cluster.commit_epochs(FAULT_EPOCH);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

fn restart_with_fault(cluster: &mut Cluster, node: u32, fault: Option<Fault>) {
    cluster.job.fault = fault;
    restart_node(cluster, NodeId(node));
}

fn query_worker(cluster: &mut Cluster, worker: usize, epoch: Epoch) -> WorkerReply {
    let address = Address::worker(NodeId(worker as u32), cluster.view.generation, worker);
    cluster.send_query(address, 0, Some(epoch));
    cluster.run_until(|cluster| !cluster.replies.is_empty());
    cluster.replies.remove(0).1
}

/// Asserts that `worker` reports a failure that contains `expected`, and is not restored again.
#[track_caller]
fn assert_stopped(cluster: &mut Cluster, worker: usize, expected: &str) {
    cluster.run_for(Duration::from_secs(10));
    let explanation = cluster.wait_explanations[&worker].clone();
    assert!(
        explanation.as_ref().is_some_and(|it| it.contains(expected)),
        "{explanation:?}"
    );
    let count_reads = |cluster: &Cluster| cluster.disks[worker].statistics().read_bytes;
    let read_bytes = count_reads(cluster);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(count_reads(cluster), read_bytes);
}

#[test]
fn failed_checkpoint_stops_the_worker_and_complete_epochs_stay_readable() {
    for (seed, fault) in (0..8).zip([Fault::Checkpoint, Fault::DeferredChange].repeat(4)) {
        let mut cluster = create_cluster(seed);
        restart_with_fault(&mut cluster, 1, Some(fault));
        cluster.epoch_count += 60;
        let expected = "operator replace panicked in the checkpoint of epoch 8: injected fault";
        assert_stopped(&mut cluster, 1, expected);
        let complete_epoch = *cluster.outputs.keys().next_back().unwrap();
        assert!(complete_epoch + 1 < cluster.epoch_count);
        assert_eq!(query_worker(&mut cluster, 1, complete_epoch), Ok(vec![7]));
        assert_eq!(cluster.view.checkpoint_epoch(), Some(4));

        restart_with_fault(&mut cluster, 1, None);
        cluster.commit_epochs(4);
    }
}

#[test]
fn broken_contract_or_failed_retirement_stops_the_worker_before_its_epoch() {
    for (fault, expected) in [
        (Fault::UnreadInput, "did not take all of its input"),
        (Fault::Retirement, "operator replace panicked in epoch 8"),
        (Fault::Destructor, "operator replace panicked in epoch 8"),
    ] {
        let mut cluster = create_cluster(0);
        restart_with_fault(&mut cluster, 0, Some(fault));
        cluster.epoch_count += 4;
        assert_stopped(&mut cluster, 0, expected);
        assert_eq!(cluster.outputs.len() as Epoch, FAULT_EPOCH);
        assert_eq!(query_worker(&mut cluster, 0, FAULT_EPOCH - 1), Ok(vec![7]));
        // The destructor of the last instance would fail the test.
        std::mem::forget(cluster);
    }
}

#[test]
fn failed_build_or_restore_stops_the_worker_and_keeps_its_checkpoint() {
    let restore_message = "operator replace cannot restore the checkpoint of epoch 4";
    for (fault, expected) in [
        (Fault::Build, "injected fault"),
        (Fault::RestoreError, restore_message),
        (Fault::RestorePanic, restore_message),
    ] {
        let mut cluster = create_cluster(0);
        restart_with_fault(&mut cluster, 1, Some(fault));
        assert_stopped(&mut cluster, 1, expected);
        let reply = query_worker(&mut cluster, 1, 7);
        assert!(
            matches!(&reply, Err(QueryError::Unavailable(it)) if it.contains(expected)),
            "{reply:?}"
        );
        assert_eq!(query_worker(&mut cluster, 0, 7), Ok(vec![7]));

        // Node 1 is the only source of the checkpoint for the new holder.
        cluster.view.workers[1].checkpoint_holders = vec![NodeId(1), NodeId(0)];
        cluster.crash_node(NodeId(2));
        cluster.publish_view();
        cluster.run_until(|cluster| cluster.is_stored(NodeId(0), 1, 4));

        restart_with_fault(&mut cluster, 1, None);
        cluster.commit_epochs(4);
        assert_eq!(cluster.get_metric(1, "checkpoint_corrupt_runs"), 0);
    }
}

#[test]
fn job_version_that_cannot_be_configured_stops_the_worker() {
    let mut cluster = create_cluster(0);
    let deployments = Arc::make_mut(&mut cluster.view.deployments);
    deployments.job_versions.push(JobVersion {
        state_reset: None,
        first_epoch: 0,
        job_file: String::new(),
        identity: Vec::new(),
        binary_index: 0,
        window_epochs: Epoch::MAX,
    });
    deployments.current = Some(gyre_protocol::control::Deployment {
        layout: gyre_dataflow::Grid::for_worker_count(2).into(),
        copy_count: 1,
        job_version: 1,
        home_nodes: vec![NodeId(0), NodeId(1)],
        start: None,
        first_exact_epoch: 0,
    });
    restart_node(&mut cluster, NodeId(1));
    let expected = "node 1 cannot configure the job: this job has no settings";
    assert_stopped(&mut cluster, 1, expected);
    assert_eq!(cluster.get_metric(1, "worker_restores"), 0);
}

#[test]
fn panic_of_a_query_fails_only_that_query() {
    let mut cluster = create_cluster(0);
    restart_with_fault(&mut cluster, 1, Some(Fault::Query));
    for _ in 0..5 {
        let expected = Err(QueryError::Panicked("injected fault".to_owned()));
        assert_eq!(query_worker(&mut cluster, 1, 7), expected);
    }
    cluster.commit_epochs(8);
    assert_eq!(cluster.get_metric(1, "worker_restores"), 1);
}

#[test]
fn worker_whose_offer_differs_from_the_committed_summary_answers_no_queries() {
    let mut cluster = create_cluster(0);
    let (from, to) = (
        Address::control(NodeId(1)),
        Address::worker(NodeId(0), 0, 0),
    );
    cluster.send_message(from, to, WorkerMessage::SummaryDiffers(7).into());
    assert_stopped(&mut cluster, 0, "different summaries for epoch 7");
    let reply = query_worker(&mut cluster, 0, 7);
    assert!(
        matches!(reply, Err(QueryError::Unavailable(_))),
        "{reply:?}"
    );
}

//! The seal timer of a leader that has missed a change of the interval, and its seal for a rollout.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::Epoch;
use gyre_protocol::Settings;
use gyre_protocol::control::{ClusterSettings, InputSnapshot, Rebuild, RebuildGoal, RebuildStage};

use crate::cluster::Cluster;
use crate::workload::create_batch;

/// Starts a cluster in which node 0 runs the timer.
fn start_cluster() -> Cluster {
    let settings = Settings {
        epoch_interval: Duration::from_secs(3),
        ..Settings::default()
    };
    let cluster = Cluster::start(1, 3, 3, settings);
    assert_eq!(cluster.find_leader(0), Some(0));
    cluster
}

/// Sets `interval_ms` to 0 on all nodes but node 0.
fn stop_timer(cluster: &mut Cluster) {
    cluster.view.settings = Some(Arc::new(ClusterSettings {
        version: 1,
        values: [(ClusterSettings::EPOCH_INTERVAL.to_owned(), "0".to_owned())].into(),
        ..ClusterSettings::default()
    }));
    cluster.publish_view_to(1..3);
}

#[test]
fn overdue_timer_of_a_deposed_leader_seals_nothing() {
    let mut cluster = start_cluster();
    cluster.nodes[0].is_paused = true;
    cluster.block_links([(1, 0), (2, 0)]);
    stop_timer(&mut cluster);
    cluster.run_for(5000);
    let receipt = cluster.append(1, create_batch(None, "events")).unwrap();
    cluster.nodes[0].is_paused = false;
    cluster.run_for(2000);
    assert_eq!(cluster.seal(1, None), Ok(receipt.epoch));
}

#[test]
fn leader_with_outdated_settings_seals_nothing() {
    let mut cluster = start_cluster();
    stop_timer(&mut cluster);
    let epoch = cluster.seal(1, None).unwrap();
    cluster.run_for(7000);
    assert_eq!(cluster.seal(1, None), Ok(epoch + 1));
}

/// Publishes a view in which a rollout waits for a snapshot with one part in `part_epoch`.
fn publish_rollout_snapshot(cluster: &mut Cluster, part_epoch: Epoch) {
    let rebuild = Rebuild {
        goal: RebuildGoal::WriteSnapshot {
            next_epoch: 1,
            is_for_rollout: true,
        },
        stage: RebuildStage::Finished(InputSnapshot {
            next_epoch: 1,
            first_part_epoch: part_epoch,
            last_part_epoch: part_epoch,
            part_count: 1,
            ..InputSnapshot::default()
        }),
        attempt: None,
        interruption_count: 0,
        memory_remedy: None,
        worker_count: None,
    };
    cluster.view.rebuilds.insert(1, Arc::new(rebuild));
    cluster.publish_view();
}

#[test]
fn timer_seals_only_the_epoch_of_a_rollout_snapshot_beyond_its_limit() {
    // With this limit, the timer holds every epoch open.
    let settings = Settings {
        max_epochs_in_flight: 0,
        ..Settings::default()
    };
    let mut cluster = Cluster::start(1, 3, 3, settings);
    cluster.run_for(2000);
    let receipt = cluster.append(1, create_batch(None, "part")).unwrap();
    assert_eq!(receipt.epoch, 1);
    publish_rollout_snapshot(&mut cluster, 1);
    cluster.run_for(2000);
    assert_eq!(cluster.seal(1, None), Ok(2));
}

#[test]
fn stopped_timer_does_not_seal_the_epoch_of_a_rollout_snapshot() {
    let mut cluster = start_cluster();
    stop_timer(&mut cluster);
    let epoch = cluster.seal(1, None).unwrap();
    publish_rollout_snapshot(&mut cluster, epoch + 1);
    cluster.run_for(2000);
    assert_eq!(cluster.seal(1, None), Ok(epoch + 1));
}

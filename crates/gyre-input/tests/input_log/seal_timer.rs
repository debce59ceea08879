//! The seal timer of a leader that has missed a change of the interval.

use std::sync::Arc;
use std::time::Duration;

use gyre_service::Settings;
use gyre_service::control::ClusterSettings;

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

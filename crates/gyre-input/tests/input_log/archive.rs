//! Moving old records to the archive, and reading them back.

use gyre_protocol::Settings;
use gyre_protocol::control::{ClusterSettings, CommittedCheckpoint, InputSnapshot};
use gyre_protocol::input::LogError;

use crate::cluster::Cluster;
use crate::contract::{create_manual_settings, create_read, fill_epochs, read_batches};

/// Returns a cluster with an empty archive, whose only partition has 40 epochs.
fn start_filled_cluster() -> Cluster {
    let settings = Settings {
        archive_url: "memory".into(),
        archive_object_bytes: 2_500_000,
        ..create_manual_settings()
    };
    let mut cluster = Cluster::start(1, 4, 1, settings);
    fill_epochs(&mut cluster, 40);
    cluster
}

/// Returns a cluster whose only partition has 40 epochs, most of the first 35 in the archive.
fn start_archived_cluster() -> Cluster {
    let mut cluster = start_filled_cluster();
    let segment_count = cluster.list_segments(0).len();
    cluster.commit_checkpoint(35);
    cluster.run_for(3000);
    assert!((0..3).all(|node| 2 * cluster.list_segments(node).len() < segment_count));
    cluster
}

fn assert_epochs_readable(cluster: &mut Cluster, from_epoch: u64, to_epoch: u64) {
    let batches = read_batches(cluster, create_read(from_epoch, to_epoch)).unwrap();
    let expected_offsets = 3 * from_epoch.saturating_sub(1)..3 * to_epoch;
    assert!(
        batches
            .iter()
            .map(|batch| batch.offset)
            .eq(expected_offsets)
    );
}

#[test]
fn every_range_is_readable_after_a_replica_has_moved() {
    let mut cluster = start_archived_cluster();
    let placement = &mut cluster.view.partitions[0];
    (placement.replicas[0].0, placement.preferred_leader.0) = (3, 3);
    cluster.publish_view();
    cluster.run_until("the move", Cluster::is_healthy);
    for epoch in 0..=40 {
        assert_epochs_readable(&mut cluster, epoch, epoch);
        assert_epochs_readable(&mut cluster, epoch, 40);
    }
    cluster.replay_log(2);
}

#[test]
fn node_without_the_archive_refuses_only_archived_epochs() {
    let mut cluster = start_archived_cluster();
    cluster.archive = None;
    cluster.start_node(1);
    let expected = LogError::Refused(
        "cannot read archived input: archive_url is unset, or this node has no credentials for it"
            .into(),
    );
    assert_eq!(
        read_batches(&mut cluster, create_read(1, 40)),
        Err(expected)
    );
    assert_epochs_readable(&mut cluster, 36, 40);
}

#[test]
fn pruning_deletes_archived_epochs() {
    let mut cluster = start_archived_cluster();
    cluster.view.oldest_epoch = 20;
    cluster.view.input_snapshot = Some(InputSnapshot {
        next_epoch: 20,
        ..InputSnapshot::default()
    });
    // A worker that restores this checkpoint still reads the pruned epochs.
    let create_checkpoint = |epoch| CommittedCheckpoint {
        epoch,
        holders: Vec::new(),
    };
    cluster.view.committed_checkpoint = Some(create_checkpoint(0));
    cluster.publish_view();
    cluster.run_for(1000);
    assert_epochs_readable(&mut cluster, 1, 40);

    cluster.view.committed_checkpoint = Some(create_checkpoint(30));
    cluster.publish_view();
    cluster.run_for(1000);
    for epoch in [0, 10] {
        let result = read_batches(&mut cluster, create_read(epoch, 40));
        assert_eq!(result, Err(LogError::Pruned { epoch }));
    }
    assert_epochs_readable(&mut cluster, 20, 40);
}

#[test]
fn unreachable_archive_does_not_make_an_epoch_count_as_pruned() {
    let mut cluster = start_archived_cluster();
    // The workers recompute their state from epochs that the snapshot covers.
    cluster.view.committed_checkpoint = Some(CommittedCheckpoint {
        epoch: 0,
        holders: Vec::new(),
    });
    cluster.view.input_snapshot = Some(InputSnapshot {
        next_epoch: 20,
        ..InputSnapshot::default()
    });
    cluster.publish_view();
    cluster.archive = None;
    cluster.start_node(1);
    let result = read_batches(&mut cluster, create_read(1, 40));
    assert!(matches!(result, Err(LogError::Refused(_))), "{result:?}");
}

#[test]
fn object_uploaded_after_a_change_of_archive_url_is_not_committed() {
    let mut cluster = start_filled_cluster();
    cluster.commit_checkpoint(35);
    // The metadata group commits the change before the first upload, but no node has its view yet.
    let mut settings = ClusterSettings::default();
    for url in ["memory", ""] {
        settings.set_value(ClusterSettings::ARCHIVE_URL, url);
    }
    cluster.view.settings = Some(settings.into());
    cluster.view.version += 1;
    cluster.run_for(3000);
    cluster.publish_view();
    assert_epochs_readable(&mut cluster, 1, 40);
}

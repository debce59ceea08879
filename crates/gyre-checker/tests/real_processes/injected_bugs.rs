//! Each scenario passes without its injected bug, and fails with it.

use std::thread::sleep;
use std::time::Duration;

use gyre_checker::history::Operation;

use crate::cluster::{Layout, LocalCluster, find_binary, run_command, wait_until};

/// Expects no violation from `scenario` without a bug, and one of `rules` with `bug`.
fn assert_detected(
    bug: &'static str,
    rules: &[&str],
    layout: Layout,
    scenario: fn(&mut LocalCluster),
) {
    let binary = find_binary();
    let report = LocalCluster::start(&binary, None, layout).check_scenario(scenario);
    assert!(!report.contains("VIOLATION"), "without a bug:\n{report}");
    let report = LocalCluster::start(&binary, Some(bug), layout).check_scenario(scenario);
    println!("with {bug}:\n{report}");
    assert!(
        rules
            .iter()
            .any(|rule| report.contains(&format!("VIOLATION {rule}"))),
        "expected a violation of {rules:?}"
    );
}

#[test]
fn detects_skipped_replay() {
    // The nodes stop if they notice that a replay differs. Otherwise the results are wrong.
    assert_detected(
        "SkipReplay",
        &["AcknowledgedCompletes", "SummaryIsExact"],
        Layout::default(),
        |cluster| {
            for _ in 0..3 {
                cluster.kill_nodes(&[0, 1, 2]);
                (0..3).for_each(|node| cluster.start_node(node));
                sleep(Duration::from_secs(5));
            }
        },
    );
}

#[test]
fn detects_early_completion() {
    let layout = Layout {
        spare_count: 3,
        // By default a leader without followers resigns after 400 ms, possibly before any epoch ends.
        node_options: &["--set=failure_timeout=10s"],
        ..Layout::default()
    };
    assert_detected(
        "CompleteEarly",
        &["LatestIsLinearizable"],
        layout,
        |cluster| {
            // The spares hold the metadata group, so the workers outlive the leader's followers.
            let (leaders, followers): (Vec<_>, Vec<_>) = (3..6)
                .partition(|&node| cluster.read_metric(node, "gyre_metadata_leader") == Some(1));
            cluster.kill_nodes(&followers);
            let count_epochs = || {
                cluster
                    .read_metric(0, "gyre_worker_retired_epochs_total")
                    .unwrap()
            };
            // The leader's metrics wait for a quorum, and meanwhile the workers run out of sealed epochs.
            let expected_count = count_epochs() + 10;
            // The followers have no summary after this epoch, so no later epoch can be committed.
            let last_epoch = cluster
                .read_metric(leaders[0], "gyre_announced_epoch")
                .unwrap();
            wait_until("10 more retired epochs", || {
                count_epochs() >= expected_count
            });
            if cluster.has_bug() {
                cluster.wait_for_record("an uncommitted epoch", |record| {
                    record.get_complete_epoch() > Some(last_epoch)
                });
            }
            cluster.kill_nodes(&[0, 1, 2, 3, 4, 5]);
            std::fs::remove_dir_all(cluster.get_path(&format!("node-{}", leaders[0]))).unwrap();
            let restart_time = cluster.get_recorder_time();
            (3..6).for_each(|node| cluster.start_node(node));
            // Beside an empty disk, the metadata group needs one answer from every node.
            let has_leader = (0..10).any(|round| {
                for node in 0..3 {
                    cluster.start_node(node);
                    sleep(Duration::from_secs(2 + round));
                    cluster.kill_nodes(&[node]);
                }
                (3..6).any(|node| cluster.read_metric(node, "gyre_metadata_leader") == Some(1))
            });
            assert!(has_leader, "the metadata group has no leader");
            // The workers would complete the lost epochs again, so they run together only after this reply.
            cluster.wait_for_record("the latest summary", |record| {
                record.invoked_at > restart_time
                    && matches!(
                        record.operation,
                        Operation::Summary {
                            epoch: None,
                            reply: Ok(_)
                        }
                    )
            });
            sleep(Duration::from_secs(5));
            (0..3).for_each(|node| cluster.start_node(node));
            sleep(Duration::from_secs(3));
        },
    );
}

#[test]
fn detects_old_disk_that_votes() {
    assert_detected(
        "OldDiskVotes",
        &["AcknowledgedIsSaved", "CompleteEpochIsClosed"],
        Layout::default(),
        |cluster| {
            // Nodes 0 and 1 save input that node 2 and the image of node 1 lack.
            cluster.kill_nodes(&[1]);
            run_command(cluster.build_command("cp").args(["-a", "node-1", "image"]));
            cluster.start_node(1);
            sleep(Duration::from_secs(2));
            cluster.wait_for_redundancy();
            cluster.kill_nodes(&[2]);
            cluster.wait_for_receipt(cluster.get_recorder_time());
            sleep(Duration::from_secs(4));
            cluster.kill_nodes(&[0, 1, 2]);
            std::fs::remove_dir_all(cluster.get_path("node-1")).unwrap();
            std::fs::rename(cluster.get_path("image"), cluster.get_path("node-1")).unwrap();
            cluster.start_node(1);
            cluster.start_node(2);
            // Only the bug lets these two nodes form a quorum.
            if cluster.has_bug() {
                cluster.wait_for_receipt(cluster.get_recorder_time());
            }
            sleep(Duration::from_secs(8));
            cluster.start_node(0);
            sleep(Duration::from_secs(3));
        },
    );
}

//! Each scenario passes without its injected bug, and fails with it.

use std::thread::sleep;
use std::time::Duration;

use crate::cluster::{Layout, LocalCluster, find_binary, run_command};

/// Expects no violation from `scenario` without a bug, and one of `rules` with `bug`.
fn assert_detected(
    bug: &'static str,
    rules: &[&str],
    spare_count: usize,
    scenario: fn(&mut LocalCluster),
) {
    let binary = find_binary();
    let layout = Layout {
        spare_count,
        ..Layout::default()
    };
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
        0,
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
    assert_detected("CompleteEarly", &["LatestIsLinearizable"], 3, |cluster| {
        // The spares hold the metadata group, so the workers outlive the leader's followers.
        let (leaders, followers): (Vec<_>, Vec<_>) =
            (3..6).partition(|&node| cluster.is_metadata_leader(node));
        cluster.kill_nodes(&followers);
        sleep(Duration::from_secs(1));
        cluster.kill_nodes(&[0, 1, 2, 3, 4, 5]);
        std::fs::remove_dir_all(cluster.get_path(&format!("node-{}", leaders[0]))).unwrap();
        (3..6).for_each(|node| cluster.start_node(node));
        sleep(Duration::from_secs(5));
        (0..3).for_each(|node| cluster.start_node(node));
        sleep(Duration::from_secs(3));
    });
}

#[test]
fn detects_old_disk_that_votes() {
    assert_detected(
        "OldDiskVotes",
        &["AcknowledgedIsSaved", "CompleteEpochIsClosed"],
        0,
        |cluster| {
            // Nodes 0 and 1 save input that node 2 and the image of node 1 lack.
            cluster.kill_nodes(&[1]);
            run_command(cluster.build_command("cp").args(["-a", "node-1", "image"]));
            cluster.start_node(1);
            sleep(Duration::from_secs(2));
            cluster.wait_for_redundancy();
            cluster.kill_nodes(&[2]);
            sleep(Duration::from_secs(4));
            cluster.kill_nodes(&[0, 1, 2]);
            std::fs::remove_dir_all(cluster.get_path("node-1")).unwrap();
            std::fs::rename(cluster.get_path("image"), cluster.get_path("node-1")).unwrap();
            cluster.start_node(1);
            cluster.start_node(2);
            sleep(Duration::from_secs(8));
            cluster.start_node(0);
            sleep(Duration::from_secs(3));
        },
    );
}

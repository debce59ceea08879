//! Faults that break a promise in release 0.1.0. The checker must report nothing under them.

use std::thread::sleep;
use std::time::Duration;

use crate::cluster::{Layout, LocalCluster, find_binary};

const SHORT_WINDOW_JOB: &str = "[trending]\nwindow_epochs = 5\n";

/// Runs `prepare` on a new cluster, records during `scenario`, and expects no violation.
fn assert_no_violation(
    layout: Layout,
    prepare: fn(&mut LocalCluster),
    scenario: impl FnOnce(&mut LocalCluster),
) {
    let binary = find_binary();
    let mut cluster = LocalCluster::start(&binary, None, layout);
    prepare(&mut cluster);
    let report = cluster.check_scenario(scenario);
    assert!(!report.contains("VIOLATION"), "{report}");
}

fn enable_pruning(cluster: &mut LocalCluster) {
    cluster.recorder_options = vec!["--retained-epochs=10".into()];
}

#[test]
fn pruned_cluster_survives_a_long_outage_of_two_checkpoint_holders() {
    let layout = Layout {
        worker_count: 7,
        job: SHORT_WINDOW_JOB,
        ..Layout::default()
    };
    assert_no_violation(layout, enable_pruning, |cluster| {
        sleep(Duration::from_secs(5));
        // Nodes 0 to 2 hold the metadata group, which must have a leader meanwhile.
        let holders = (3..7)
            .map(|worker| cluster.list_checkpoint_holders(worker))
            .find(|holders| holders[0] > 2)
            .unwrap();
        cluster.kill_nodes(&Vec::from_iter(0..7));
        let other_nodes = (0..7).filter(|node| !holders.contains(node));
        other_nodes.for_each(|node| cluster.start_node(node));
        sleep(Duration::from_secs(170));
        holders.iter().for_each(|&node| cluster.start_node(node));
    });
}

#[test]
fn groups_with_two_copies_survive_the_loss_of_one_copy_and_of_both() {
    let layout = Layout {
        worker_count: 4,
        init_options: &[
            "--group=base=2",
            "--group=rank=2x1",
            "--group=communities=1",
            "--copies=2",
        ],
        ..Layout::default()
    };
    assert_no_violation(
        layout,
        |_| {},
        |cluster| {
            for nodes in [&[0][..], &[1, 2, 3]] {
                cluster.kill_nodes(nodes);
                sleep(Duration::from_secs(2));
                nodes.iter().for_each(|&node| cluster.start_node(node));
                cluster.wait_for_redundancy();
            }
        },
    );
}

/// Restarts node 1 with the lowest bit of the last digit of `cluster.seed` inverted.
fn flip_seed_bit(cluster: &mut LocalCluster) {
    let path = cluster.get_path("node-1/node.json");
    let text = std::fs::read_to_string(&path).unwrap();
    let key_index = text.find("\"seed\"").unwrap();
    let digit_index = key_index + text[key_index..].find([',', '\n']).unwrap() - 1;
    let mut bytes = text.into_bytes();
    bytes[digit_index] ^= 1;
    cluster.kill_nodes(&[1]);
    std::fs::write(&path, bytes).unwrap();
    cluster.start_node(1);
    sleep(Duration::from_secs(8));
}

#[test]
fn flipped_bit_in_the_configuration_changes_no_result() {
    // The second call repairs the file, after the recorder has run for a while.
    assert_no_violation(Layout::default(), flip_seed_bit, flip_seed_bit);
}

#[test]
fn node_with_the_original_bundle_applies_the_current_settings() {
    let layout = Layout {
        job: "[retention]\nmax_age = \"20s\"\n",
        ..Layout::default()
    };
    let change_settings = |cluster: &mut LocalCluster| {
        let token = std::fs::read_to_string(cluster.get_path("bundle/client/read.token")).unwrap();
        cluster.recorder_options = vec![format!("--revoked-token={}", token.trim())];
        cluster.run_client(&["settings", "unset", "retention.max_age"]);
        cluster.run_client(&["token", "revoke", token.trim()]);
    };
    assert_no_violation(layout, change_settings, |cluster| {
        cluster.wipe_node(0);
        cluster.start_node(0);
        sleep(Duration::from_secs(20));
    });
}

#[test]
fn wiped_sole_initial_member_forms_no_second_cluster() {
    let layout = Layout {
        worker_count: 1,
        joining_count: 3,
        ..Layout::default()
    };
    assert_no_violation(
        layout,
        |_| {},
        |cluster| {
            cluster.wipe_node(0);
            sleep(Duration::from_secs(10));
            cluster.start_node(0);
            sleep(Duration::from_secs(5));
            cluster.kill_nodes(&[0]);
        },
    );
}

#[test]
fn wrong_clock_affects_neither_sealed_at_nor_max_age() {
    let Some(library) = gyre_testing::find_faketime_library() else {
        return;
    };
    let layout = Layout {
        job: "[retention]\nmax_age = \"2m\"\n",
        ..Layout::default()
    };
    assert_no_violation(
        layout,
        |_| {},
        |cluster| {
            for offset in ["-30d", "+30d"] {
                cluster.node_environment = vec![
                    ("LD_PRELOAD", library.clone()),
                    ("FAKETIME", offset.into()),
                    ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
                ];
                cluster.kill_nodes(&[0]);
                cluster.start_node(0);
                sleep(Duration::from_secs(18));
            }
        },
    );
}

#[test]
fn deployments_between_failures_keep_every_promise() {
    let layout = Layout {
        spare_count: 1,
        job: SHORT_WINDOW_JOB,
        ..Layout::default()
    };
    assert_no_violation(layout, enable_pruning, |cluster| {
        for (node, options) in ["--group=base=5", "--group=rank=2x1", "--copies=2"]
            .into_iter()
            .enumerate()
        {
            cluster.kill_nodes(&[node]);
            cluster.run_client(&["deploy", options]);
            cluster.start_node(node);
            cluster.wait_for_redundancy();
        }
    });
}

#[test]
fn job_versions_and_their_changes_survive_the_loss_of_all_checkpoints() {
    let layout = Layout {
        job: SHORT_WINDOW_JOB,
        init_options: &[
            "--group=base=2",
            "--group=rank=2x1",
            "--group=communities=1",
            "--copies=2",
        ],
        ..Layout::default()
    };
    let extend_recording = |cluster: &mut LocalCluster| {
        cluster.recorder_options = vec!["--extended".into(), "--retained-epochs=100".into()];
    };
    assert_no_violation(layout, extend_recording, |cluster| {
        for (iterations, window_epochs) in [(4, 20), (6, 3)] {
            let job =
                format!("rank.iterations = {iterations}\ntrending.window_epochs = {window_epochs}");
            std::fs::write(cluster.get_path("next.toml"), job).unwrap();
            cluster.run_client(&["deploy", "--job=next.toml"]);
            cluster.kill_nodes(&[0, 1, 2]);
            for node in 0..3 {
                let path = cluster.get_path(&format!("node-{node}/checkpoints"));
                std::fs::remove_dir_all(path).unwrap();
                cluster.start_node(node);
            }
            cluster.wait_for_redundancy();
        }
    });
}

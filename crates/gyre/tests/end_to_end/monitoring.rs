//! The metrics and the example alert rules.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use crate::support::{Cluster, wait_for};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn run_promtool(arguments: &str, stdin: Stdio) {
    let mut command = Command::new("promtool");
    match command
        .args(arguments.split(' '))
        .current_dir(DEPLOY_DIRECTORY)
        .stdin(stdin)
        .output()
    {
        Ok(output) => assert!(output.status.success(), "promtool {arguments}: {output:?}"),
        Err(error) => gyre_testing::report_skipped(format!("promtool {arguments}: {error}")),
    }
}

#[test]
fn metrics_pass_promtool_and_include_those_of_the_alert_rules() {
    let cluster = Cluster::start("");
    let api = cluster.get_api(0);
    api.get("/v1/producers/client-text").expect_json();
    let metrics = wait_for("a checkpoint", || {
        Some(api.get("/metrics").expect_text())
            .filter(|text| text.contains("gyre_checkpoint_age_seconds"))
    });
    assert!(!metrics.contains("client-text"));

    let rules = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/alerts.yml")).unwrap();
    let words =
        rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("gyre_")) {
        assert!(
            metrics
                .lines()
                .any(|line| line.split([' ', '{']).next() == Some(name)),
            "{name} is not exported"
        );
    }

    let path = cluster.path().join("metrics");
    fs::write(&path, metrics).unwrap();
    run_promtool("check metrics", File::open(path).unwrap().into());
}

#[test]
fn every_node_reports_a_failed_snapshot_until_one_succeeds() {
    let job = "[trending]\nwindow_epochs = 3\n[retention]\nmax_age = '1s'\n";
    let limit_option = "--set max_rebuild_bytes=1";
    let options = format!("--job job.toml --edges edges {limit_option}");
    let edges =
        String::from_iter((0..200_000).map(|index| format!("{} {}\n", index / 20, index % 9973)));
    let mut cluster =
        Cluster::start_with_files(4, &[("job.toml", job), ("edges", &edges)], &options);
    let get_failure = |api: &gyre_testing::Api| {
        let status = api.get_with_retries("/v1/status").expect_json();
        status["snapshot_failure"].as_str().map(str::to_owned)
    };
    for api in cluster.list_apis(4) {
        let reason = wait_for("snapshot_failure", || get_failure(&api));
        assert!(reason.contains("max_rebuild_bytes"), "{reason}");
    }
    assert_eq!(cluster.sum_metric(4, "gyre_snapshot_failed"), 4);
    assert!(
        cluster
            .run_client(3, "status")
            .contains("snapshot has failed")
    );

    let _spare = cluster.spawn_node(
        4,
        &format!("--join {} --spare", cluster.ports.get_address(0)),
    );
    cluster.get_api(4).wait_until_healthy(5);
    cluster.run_client(0, "prune --before-epoch 5");
    for api in cluster.list_apis(4) {
        gyre_testing::wait_until("the end of the failure", || get_failure(&api).is_none());
    }
    assert_eq!(cluster.sum_metric(4, "gyre_snapshot_failed"), 0);
    cluster.stop();
}

#[test]
fn alert_rules_pass_their_tests() {
    run_promtool("check config --syntax-only prometheus.yml", Stdio::null());
    run_promtool("test rules alerts_test.yml", Stdio::null());
}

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
fn alert_rules_pass_their_tests() {
    run_promtool("check config --syntax-only prometheus.yml", Stdio::null());
    run_promtool("test rules alerts_test.yml", Stdio::null());
}

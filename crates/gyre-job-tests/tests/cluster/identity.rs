//! Nodes with different jobs do not form a cluster.

use std::net::TcpListener;
use std::path::{Path, PathBuf};

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, PortRange, Process, create_command, run_program};

use crate::{FAULTY_JOB, MUTUAL_FOLLOWS, set_value};

const WRONG_JOB_ERROR: &str =
    "this binary runs the job mutual, but the cluster runs the job faulty";

/// Returns the path of a copy of `program` that has another hash.
pub fn copy_as_other_build(directory: &Path, program: &str, name: &str) -> PathBuf {
    // Another process writes the copy, because a file that this one has open cannot be executed.
    let path = directory.join(name);
    let script = r#"cp "$0" "$1" && echo >> "$1""#;
    let mut copy = create_command("sh");
    copy.args(["-c", script, program]).arg(&path);
    assert!(copy.status().unwrap().success());
    path
}

#[test]
fn another_job_can_neither_join_nor_restart_nor_found_a_cluster() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let directory = cluster.path().to_owned();
    let run = |program: &str, arguments: &str| run_program(program.as_ref(), &directory, arguments);
    let assert_refused = |program, arguments: &str, expected_error| {
        let output = run(program, arguments).unwrap_err();
        assert!(output.contains(expected_error), "{output}");
    };

    let join = format!(
        "node --data-dir data/node-1 --join {}",
        cluster.ports.get_address(0)
    );
    assert_refused(MUTUAL_FOLLOWS, &join, WRONG_JOB_ERROR);
    let status = cluster.get_api(0).get("/v1/status").expect_json();
    assert_eq!(status["nodes"].as_array().unwrap().len(), 1);

    cluster.stop();
    assert_refused(
        MUTUAL_FOLLOWS,
        "node --data-dir data/node-0",
        WRONG_JOB_ERROR,
    );
    for (job_file, expected_error) in [
        (
            "parameters.scale = 2",
            "parameters.scale is 2, but the cluster was created with 1",
        ),
        ("parameters.scale = 'x'", "parameters.scale is invalid"),
        ("parameters.size = 2", "parameters.size is unknown"),
        ("rank.iterations = 2", "only to the social job"),
    ] {
        std::fs::write(directory.join("other.toml"), job_file).unwrap();
        assert_refused(
            FAULTY_JOB,
            "node --data-dir data/node-0 --job other.toml",
            expected_error,
        );
    }

    let ports = PortRange::reserve();
    std::fs::write(directory.join("hosts"), ports.get_address(0)).unwrap();
    run(FAULTY_JOB, "init --hosts hosts --output bundle").unwrap();
    assert_refused(
        MUTUAL_FOLLOWS,
        "node --bundle bundle --id 0 --data-dir initial",
        WRONG_JOB_ERROR,
    );
}

#[test]
fn another_build_is_refused_until_it_is_declared_equivalent() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("a", 1)]));
    cluster.stop();
    let other_build = copy_as_other_build(cluster.path(), FAULTY_JOB, "other-build");

    let error = run_program(&other_build, cluster.path(), &cluster.up_arguments).unwrap_err();
    let mut quotes = error.split('`');
    let option = quotes
        .find(|text| text.starts_with("--accept-build"))
        .unwrap();
    let arguments = format!("{} --accept-build 0", cluster.up_arguments);
    run_program(&other_build, cluster.path(), &arguments).unwrap_err();

    // The cluster remembers the declaration.
    for (option, value) in [(option, 2), ("", 3)] {
        let arguments = format!("{} {option}", cluster.up_arguments);
        cluster.up = Process::spawn_program(&other_build, cluster.path(), &arguments);
        cluster.up.wait_for_output("Ready");
        let epoch = api.send_epoch([set_value("b", value)]);
        api.wait_for_summary(epoch);
        let mut rows: Vec<(String, i64)> = api.get_rows("values", epoch);
        rows.sort();
        assert_eq!(rows, [("a".into(), 1), ("b".into(), value)]);
        cluster.stop();
    }
}

#[test]
fn up_fails_once_the_nodes_that_cannot_start_leave_no_quorum() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
    cluster.stop();
    // A race decides which nodes refuse a build. An occupied peer port ends a chosen node.
    let first_peer_port = cluster.ports.first_port + 1000;
    let _listeners =
        [0, 1].map(|index| TcpListener::bind(("127.0.0.1", first_peer_port + index)).unwrap());
    let error =
        run_program(FAULTY_JOB.as_ref(), cluster.path(), &cluster.up_arguments).unwrap_err();
    assert!(error.contains("the cluster did not start"), "{error}");
}

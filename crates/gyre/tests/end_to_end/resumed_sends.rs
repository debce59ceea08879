//! `gyre send` with a pipe, a starting cluster, and a producer that has saved a part of the input.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::Stdio;

use serde_json::json;

use crate::support::*;

fn encode_follows(sources: Range<u64>) -> String {
    let encode_follow = |source| json!({"type": "follow", "source": source, "target": source + 1});
    String::from_iter(sources.map(|source| format!("{}\n", encode_follow(source))))
}

/// Pipes `text` to `gyre send`. Returns its output, as an error if it failed.
fn send_through_pipe(cluster: &Cluster, text: &str) -> Result<String, String> {
    let url = cluster.ports.get_address(0);
    let mut command = create_command(env!("CARGO_BIN_EXE_gyre"));
    command.args(["send", "-", "--producer", "pipe", "--url", &url]);
    (command.stdin(Stdio::piped()).stdout(Stdio::piped())).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // A command that fails closes the pipe early.
    _ = child.stdin.take().unwrap().write_all(text.as_bytes());
    let output = child.wait_with_output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() {
        Ok(text)
    } else {
        Err(text)
    }
}

fn assert_saved_follows(cluster: &Cluster, event_count: u64) {
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "add_seed", "source": 0})]);
    let events = api.get_with_retries(&format!("/v1/events?from_epoch=0&to_epoch={epoch}"));
    let follow_count = events.expect_text().matches("\"follow\"").count();
    assert_eq!(follow_count as u64, event_count);
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], event_count);
}

fn start_single_node() -> Cluster {
    Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml")
}

#[test]
fn pipe_is_saved_up_to_its_invalid_line_and_resumes_there() {
    let cluster = start_single_node();
    let error = send_through_pipe(&cluster, &(encode_follows(0..20_100) + "{}\n")).unwrap_err();
    assert!(error.contains("after 20,100 events"), "{error}");
    assert!(error.contains(":20101: "), "{error}");

    let error = send_through_pipe(&cluster, &(encode_follows(0..20_200) + "{}\n")).unwrap_err();
    assert!(error.contains(":20201: "), "{error}");
    for other_sources in [0..20_199, 1..30_000] {
        let error = send_through_pipe(&cluster, &encode_follows(other_sources)).unwrap_err();
        assert!(error.contains("different input"), "{error}");
    }
    let output = send_through_pipe(&cluster, &encode_follows(0..30_000)).unwrap();
    assert!(output.contains("; 20,200 were already saved"), "{output}");
    assert_saved_follows(&cluster, 30_000);
}

#[test]
fn file_resumes_after_lines_are_appended() {
    let cluster = start_single_node();
    for event_count in [15_000, 15_001, 30_000] {
        let text = encode_follows(0..event_count);
        fs::write(cluster.path().join("events"), text.trim_end()).unwrap();
        cluster.run_client(0, "send events --producer file");
    }
    let text = encode_follows(0..1);
    send_through_pipe(&cluster, r#"{"type":"add_seed","source":0}"#).unwrap();
    let longer_line = r#"{"type":"add_seed","source":0}"#.to_owned() + &text;
    let error = send_through_pipe(&cluster, &longer_line).unwrap_err();
    assert!(error.contains("different input"), "{error}");
    assert_saved_follows(&cluster, 30_000);
}

#[test]
fn producer_with_a_cursor_of_an_earlier_release_resumes() {
    let cluster = start_single_node();
    let text = encode_follows(0..1);
    let path = "/v1/events?producer=file&sequence=0&cursor=54e570d2504c3ea1";
    cluster
        .get_api(0)
        .send_events(path, [json!({"type": "follow", "source": 0, "target": 1})]);
    fs::write(cluster.path().join("events"), text).unwrap();
    let output = cluster.run_client(0, "send events --producer file");
    assert!(
        output.contains("0 events; 1 were already saved"),
        "{output}"
    );
}

#[test]
fn send_and_load_wait_for_a_starting_cluster() {
    let mut cluster = start_single_node();
    cluster.stop();
    fs::write(cluster.path().join("events"), encode_follows(0..1)).unwrap();
    fs::write(cluster.path().join("edges"), "1 2\n").unwrap();
    let address = cluster.ports.get_address(0);
    let commands = ["send events", "load edges"].map(|command| {
        let mut process = Process::spawn(cluster.path(), &format!("{command} --url {address}"));
        process.wait_for_output("Retrying for 1m: cannot connect");
        process
    });
    cluster.restart();
    for mut process in commands {
        let (status, output) = process.wait_for_exit();
        assert!(status.success(), "{output}");
    }
    assert_saved_follows(&cluster, 2);
}

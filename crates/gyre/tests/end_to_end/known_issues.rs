//! Expected failures. Each test asserts the promised behavior for a known issue of the README.

use std::time::{Duration, Instant};

use gyre_cluster::config_file::encode_json;
use reqwest::Method;
use serde_json::{Value, json};

use crate::producers::{finish_delayed_request, start_delayed_request};
use crate::support::*;

fn start_single_node() -> Cluster {
    Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml")
}

/// Runs `gyre init` with `options`, applies `edit_config` to the bundle, and starts the nodes.
fn spawn_with_edited_bundle(
    node_count: usize,
    options: &str,
    edit_config: impl FnOnce(&mut Value),
) -> Deployment {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let hosts = String::from_iter((0..node_count).map(|index| ports.get_address(index) + "\n"));
    std::fs::write(directory.path().join("hosts"), hosts).unwrap();
    let arguments = format!("init --hosts hosts --workers-per-node 1 -o bundle {options}");
    run_gyre(directory.path(), &arguments).unwrap();
    let path = directory.path().join("bundle/cluster.json");
    let mut config: Value = read_json(&path);
    edit_config(&mut config);
    let fields = config.as_object_mut().unwrap();
    fields.retain(|name, _| name != "checksum" && name != "format_version");
    std::fs::write(path, encode_json(&config)).unwrap();
    Deployment::spawn_in(directory, ports, node_count, "")
}

/// Workers retain the epochs before their own progress, not before the last announced epoch.
#[test]
#[should_panic(expected = "the latest complete epoch is unreadable")]
fn latest_epoch_stays_readable_after_many_seals_without_a_quorum() {
    // A cluster with tokens refuses seals without a quorum, and `gyre up` has no spares.
    let mut deployment = spawn_with_edited_bundle(6, "--spares 3", |config| {
        config["job_file"] = json!(MANUAL_SEAL_JOB);
        config["server"]["access"]["tokens"] = json!([]);
    });
    let api = deployment.get_anonymous_api(0);
    api.wait_until_ready();
    let complete_epoch = api.complete_epochs(1);
    api.wait_until_healthy(6);
    // The spares hold the metadata, so the log and the workers stay healthy.
    (3..6).for_each(|index| deployment.kill_node(index));
    (1..=EXPIRY_EPOCH_COUNT).for_each(|offset| api.seal_epoch(complete_epoch + offset));

    // Without a quorum, the status does not report when the workers have processed the seals.
    let deadline = Instant::now() + TIMEOUT;
    let reply = loop {
        let reply = api.get("/v1/epochs/latest/accounts/2?allow_stale=true");
        if reply.text.contains("not retained") || Instant::now() > deadline {
            break reply;
        }
        std::thread::sleep(Duration::from_millis(50));
    };
    assert_eq!(
        reply.status, 200,
        "the latest complete epoch is unreadable: {}",
        reply.text
    );
}

/// While its connection is open, the late copy of a command equals a new command.
#[test]
#[should_panic(expected = "the late copy has removed the pin")]
fn late_copy_of_a_command_does_not_undo_a_later_command() {
    let cluster = start_single_node();
    let api = cluster.get_api(0);
    let path = format!("/v1/pins/{}", api.complete_epochs(1));
    let list_pins = || api.get_with_retries("/v1/pins").expect_json()["pins"].take();
    let send_command = |method| {
        let reply = api.send_with_retries(method, &path);
        assert!(matches!(reply.status, 200..300), "{reply:?}");
    };
    send_command(Method::PUT);
    let late_copy = start_delayed_request(&cluster, &format!("DELETE {path}"));
    send_command(Method::DELETE);
    send_command(Method::PUT);
    let count_pins = || list_pins().as_array().unwrap().len();
    assert_eq!(count_pins(), 1);
    finish_delayed_request(late_copy);
    assert_eq!(count_pins(), 1, "the late copy has removed the pin");
}

/// An event's id is only its epoch, so `Last-Event-ID` does not identify the history.
#[test]
#[should_panic(expected = "the subscription has resumed in another history")]
fn plain_http_subscription_does_not_resume_across_a_restore() {
    let mut cluster = start_single_node();
    let api = cluster.get_api(0);
    cluster.run_client(0, "backup copy");
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    let event = api
        .subscribe(&format!("from_epoch={epoch}"), None)
        .next()
        .unwrap();
    assert_eq!(event.data["edge_count"], 1);

    cluster.stop();
    std::fs::remove_dir_all(cluster.path().join("data")).unwrap();
    cluster.up_arguments = (cluster.up_arguments).replace("--job job.toml", "--restore copy");
    cluster.restart();
    api.wait_until_ready();
    api.complete_epochs(epoch + 1);
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], 0);
    let status = wait_for("a reply other than 503", || {
        let request = api.create_request(Method::GET, "/v1/subscribe");
        let response = request.header("Last-Event-ID", event.id.unwrap()).send();
        Some(response.unwrap().status()).filter(|&status| status != 503)
    });
    assert_ne!(
        status, 200,
        "the subscription has resumed in another history"
    );
}

/// A summary must fit in one message, but 500 communities with 500 topics of 256 bytes exceed it.
#[test]
#[should_panic(expected = "the large summary has stopped the job")]
fn cluster_with_a_large_top_k_completes_its_largest_summary() {
    // Release 0.1.0 accepted this `top_k`, which `gyre init` rejects.
    let deployment = spawn_with_edited_bundle(1, "", |config| {
        config["job_file"] = json!(format!("{MANUAL_SEAL_JOB}[trending]\ntop_k = 500\n"));
        let identity = config["cluster"]["job_identity"].as_array_mut().unwrap();
        let entry = identity.iter_mut().find(|it| it[0] == "trending.top_k");
        entry.unwrap()[1] = json!("500");
    });
    let api = deployment.get_api(0);
    api.wait_until_ready();
    let topics = Vec::from_iter((0..500).map(|index| format!("{index:0256}")));
    for sources in Vec::from_iter(0..500).chunks(50) {
        let events = sources.iter().flat_map(|source| {
            (topics.chunks(50))
                .map(move |topics| json!({"type": "message", "source": source, "topics": topics}))
                .chain([json!({"type": "follow", "source": source, "target": source + 500})])
        });
        api.send_events("/v1/events", events);
    }
    api.seal_epoch(1);
    wait_until("epoch 1 to complete", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("the summary of epoch 1 has"),
            "the large summary has stopped the job: {causes}"
        );
        status["complete_epoch"] == 1
    });
}

/// Asserts that `gyre load` rejects a file of `text` with an error that contains `expected_cause`.
fn assert_load_error(text: &str, expected_cause: &str) {
    let cluster = start_single_node();
    std::fs::write(cluster.path().join("edges"), text).unwrap();
    let arguments = format!("load edges --url {}", cluster.ports.get_address(0));
    let error = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("edges:"), "{error}");
    assert!(
        error.contains(expected_cause),
        "the error omits the cause: {error}"
    );
}

#[test]
#[should_panic(expected = "the error omits the cause")]
fn error_for_a_pajek_file_names_the_format() {
    assert_load_error("*Vertices 2\n1 \"a\"\n2 \"b\"\n*Arcs\n1 2\n", "Pajek");
}

#[test]
#[should_panic(expected = "the error omits the cause")]
fn error_for_a_pandas_export_with_unnamed_columns_names_the_index() {
    assert_load_error(",0,1\n0,10,20\n1,20,30\n", "index");
}

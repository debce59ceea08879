//! Administrative requests that a proxy delivers after their client has given up.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use reqwest::Method;
use serde_json::json;

use crate::producers::{finish_delayed_request, start_delayed_request};
use crate::support::*;
use crate::undeclared_input::fill_path;

fn start_single_node() -> Cluster {
    Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml")
}

/// Runs a command through a proxy that withholds its first write and closes that connection. Returns
/// the method and the target of that request.
fn run_with_withheld_attempt(cluster: &Cluster, arguments: &str) -> String {
    run_with_failed_attempt(cluster, arguments, false)
}

/// Like [`run_with_withheld_attempt`]. If the write `is_delivered`, only its reply is lost.
fn run_with_failed_attempt(cluster: &Cluster, arguments: &str, is_delivered: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (proxy_address, node_address) =
        (listener.local_addr().unwrap(), cluster.ports.get_address(0));
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        let mut sender = Some(sender);
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let Some((request_line, _)) = lines.first().and_then(|it| it.rsplit_once(' ')) else {
                continue;
            };
            let failure_sender = sender.take_if(|_| !request_line.starts_with("GET"));
            let mut node = TcpStream::connect(&node_address).unwrap();
            if failure_sender.is_none() || is_delivered {
                write!(node, "{}\r\nConnection: close\r\n\r\n", lines.join("\r\n")).unwrap();
            }
            if let Some(sender) = failure_sender {
                if is_delivered {
                    std::io::copy(&mut node, &mut std::io::sink()).unwrap();
                }
                sender.send(request_line.to_owned()).unwrap();
                continue;
            }
            std::thread::spawn(move || std::io::copy(&mut node, &mut stream));
        }
    });
    let arguments = format!("{arguments} --no-discovery --url {proxy_address}");
    run_gyre(cluster.path(), &arguments).unwrap();
    receiver.recv().unwrap()
}

#[test]
fn late_attempt_of_a_shipped_command_does_not_undo_its_reversal() {
    let cluster = start_single_node();
    for (command, reversal) in [
        (
            "settings set retention.max_age 1h",
            "settings unset retention.max_age",
        ),
        (
            "settings unset retention.max_age",
            "settings set retention.max_age 2h",
        ),
    ] {
        let request_line = run_with_withheld_attempt(&cluster, command);
        cluster.run_client(0, reversal);
        let expected_settings = cluster.run_client(0, "settings");
        let reply = finish_delayed_request(start_delayed_request(&cluster, &request_line));
        assert!(reply.contains("stale_fence"), "{command}: {reply}");
        assert_eq!(cluster.run_client(0, "settings"), expected_settings);
    }
}

#[test]
fn deletion_succeeds_if_its_first_reply_is_lost() {
    let cluster = start_single_node();
    cluster.run_client(0, "view apply rings --where in_degree>0");
    cluster.run_client(0, "settings set retention.max_age 1h");
    for command in ["view drop rings", "settings unset retention.max_age"] {
        run_with_failed_attempt(&cluster, command, true);
    }
    let arguments = format!("view drop rings --url {}", cluster.ports.get_address(0));
    let output = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(output.contains("is not defined"), "{output}");
}

#[test]
fn late_attempt_of_a_view_deletion_spares_the_next_definition() {
    let cluster = start_single_node();
    cluster.run_client(0, "view apply rings --where in_degree>0");
    let request_line = run_with_withheld_attempt(&cluster, "view drop rings");
    cluster.run_client(0, "view apply rings --where in_degree>0");
    let reply = finish_delayed_request(start_delayed_request(&cluster, &request_line));
    assert!(reply.contains("stale_fence"), "{reply}");
    let views = cluster
        .get_api(0)
        .get_with_retries("/v1/views")
        .expect_json();
    assert_eq!(views["views"][0]["name"], "rings");
}

/// The operations besides GET that have no `fence`, and why a late copy undoes nothing.
const UNFENCED_OPERATIONS: [(&str, &str); 10] = [
    ("POST /v1/events/validate", "it only reads"),
    ("POST /v1/epochs/{epoch}/accounts", "it only reads"),
    ("POST /v1/epochs/{epoch}/rank", "it only reads"),
    ("POST /v1/events", "sequence and generation are its fence"),
    ("POST /v1/activation", "incarnation is its fence"),
    ("POST /v1/epochs/seal", "epoch is its fence"),
    ("POST /v1/producers", "it creates a random name"),
    (
        "PUT /v1/producers/{name}",
        "it keeps an existing producer, and revives no deleted generation",
    ),
    (
        "POST /v1/prune/snapshot",
        "it finishes a prune, which no command reverses",
    ),
    (
        "POST /v1/prune/erasure",
        "it finishes a prune, which no command reverses",
    ),
];

#[test]
fn every_operation_that_changes_state_checks_a_fence() {
    let deployment = Deployment::start(3, "");
    let api = deployment.get_api(0);
    api.wait_for_summary(0);
    let hash = "a".repeat(64);
    let token_query = format!("scope=read&sha256={hash}");
    let tokens =
        (api.send_with_retries(Method::POST, &format!("/v1/tokens?{token_query}"))).expect_json();
    let token_id = (tokens["tokens"].as_array().unwrap().iter())
        .find_map(|token| token["id"].as_str().filter(|&id| hash.starts_with(id)))
        .unwrap();
    let layout = api.get_with_retries("/v1/deployments").expect_json()["layout"].take();
    let address = deployment.ports.get_address(3);
    let join_query =
        format!("join_token=1&http_address={address}&peer_address={address}&is_spare=false");

    // Each request is valid except for its fence, which is of another term or sequence.
    let (command_fence, log_fence) = ("999999-0", "999999");
    let (stale, invalid) = ((409, "stale_fence"), (400, "invalid_request"));
    let (rule, deployment_body) = (
        json!({"where": "in_degree > 0"}).to_string(),
        json!({"layout": layout}).to_string(),
    );
    let command_requests = [
        ("PUT /v1/pins/{epoch}", "0", "", ""),
        ("DELETE /v1/pins/{epoch}", "0", "", ""),
        ("POST /v1/prune", "", "before_epoch=0", ""),
        (
            "PUT /v1/settings/{name}",
            "retention.max_age",
            "value=1h",
            "",
        ),
        ("DELETE /v1/settings/{name}", "retention.max_age", "", ""),
        ("POST /v1/tokens", "", &token_query, ""),
        ("DELETE /v1/tokens/{id}", token_id, "", ""),
        ("PUT /v1/deployments/{number}", "1", "", &deployment_body),
        ("DELETE /v1/deployments/{number}", "1", "", ""),
        ("POST /v1/nodes", "", &join_query, ""),
        ("DELETE /v1/nodes/{id}", "2", "", ""),
        ("POST /v1/nodes/{id}/drain", "2", "", ""),
        ("DELETE /v1/nodes/{id}/drain", "2", "", ""),
    ];
    let view_requests = [
        ("PUT /v1/views/{name}", "a", "", rule.as_str()),
        ("DELETE /v1/views/{name}", "a", "", ""),
    ];
    // An old fence of these spares later producers instead, as `producers.rs` tests.
    let producer_requests = [
        ("DELETE /v1/producers/{name}", "a", "", ""),
        ("DELETE /v1/producers", "", "prefix=a", ""),
    ];

    let mut known_operations =
        BTreeSet::from(UNFENCED_OPERATIONS.map(|(operation, _)| operation.to_owned()));
    for (requests, fence, (status, code)) in [
        (&command_requests[..], command_fence, stale),
        (&view_requests, log_fence, stale),
        (&producer_requests, log_fence, invalid),
    ] {
        for &(operation, path_value, query, body) in requests {
            let (method, template) = operation.split_once(' ').unwrap();
            let path = format!("{}?fence={fence}&{query}", fill_path(template, path_value));
            let reply = wait_for(operation, || {
                let request = api.create_request(method.parse().unwrap(), &path);
                Reply::try_receive(request.body(body.to_owned()))
                    .filter(|reply| reply.status != 503)
            });
            println!("{operation}");
            let message = reply.expect_error(status, code);
            assert!(message.contains("fence"), "{operation}: {message}");
            known_operations.insert(operation.to_owned());
        }
    }

    let description = api.get("/openapi.json").expect_json();
    let operations =
        (description["paths"].as_object().unwrap().iter()).flat_map(|(template, item)| {
            let methods = item
                .as_object()
                .unwrap()
                .keys()
                .filter(|&method| method != "get");
            methods.map(move |method| format!("{} {template}", method.to_uppercase()))
        });
    assert_eq!(
        BTreeSet::from_iter(operations),
        known_operations,
        "a new operation needs a fence and a request in this test, or an entry in UNFENCED_OPERATIONS"
    );
}

#[test]
fn fence_ends_with_a_command_on_the_same_subject() {
    let cluster = start_single_node();
    let api = cluster.get_api(0);
    api.complete_epochs(2);
    let send_request = |method, path: &str| api.send_with_retries(method, path);
    let reply = api.get_with_retries("/v1/command-fence").expect_json();
    let fence = reply["fence"].as_str().unwrap();
    send_request(Method::PUT, "/v1/pins/1").expect_json();
    send_request(Method::DELETE, &format!("/v1/pins/1?fence={fence}"))
        .expect_error(409, "stale_fence");
    let reply = send_request(Method::PUT, &format!("/v1/pins/2?fence={fence}")).expect_json();
    assert_eq!(reply["pins"], json!([1, 2]));
    send_request(Method::DELETE, "/v1/pins/1?fence=1").expect_error(400, "invalid_request");

    // A refusal ends the fence too, so the command cannot run once it has become valid.
    let path = format!("/v1/prune?before_epoch=4&fence={fence}");
    send_request(Method::POST, &path).expect_error(400, "invalid_request");
    api.complete_epochs(3);
    send_request(Method::POST, &path).expect_error(409, "stale_fence");
}

#[test]
fn cancellation_ends_the_fence_of_a_delayed_first_deployment() {
    let cluster = start_single_node();
    let api = cluster.get_api(0);
    let reply = api.get_with_retries("/v1/command-fence").expect_json();
    let path = format!(
        "/v1/deployments/1?fence={}",
        reply["fence"].as_str().unwrap()
    );
    let arguments = format!("deploy --cancel --url {}", api.url);
    let error = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("no deployment is in progress"), "{error}");

    let layout = api.get_with_retries("/v1/deployments").expect_json()["layout"].take();
    let request = api.create_request(Method::PUT, &path);
    Reply::receive(request.body(json!({"layout": layout}).to_string()))
        .expect_error(409, "stale_fence");
}

#[test]
fn late_copy_of_a_command_does_not_undo_a_later_command() {
    let mut cluster = start_single_node();
    let api = cluster.get_api(0);
    let epoch = api.complete_epochs(1);
    let path = format!("/v1/pins/{epoch}");
    let list_pins = || api.get_with_retries("/v1/pins").expect_json()["pins"].take();
    api.send_with_retries(Method::PUT, &path).expect_json();
    let late_copy = start_delayed_request(&cluster, &format!("DELETE {path}"));
    for method in [Method::DELETE, Method::PUT] {
        api.send_with_retries(method, &path).expect_json();
    }
    finish_delayed_request(late_copy);
    assert_eq!(
        list_pins(),
        json!([epoch]),
        "the late copy has removed the pin"
    );

    cluster.stop();
    cluster.restart();
    api.wait_until_ready();
    api.send_with_retries(Method::DELETE, &path)
        .expect_error(428, "fence_required");
    let reply = api.get_with_retries("/v1/command-fence").expect_json();
    let fenced_path = format!("{path}?fence={}", reply["fence"].as_str().unwrap());
    for path in [fenced_path, path] {
        assert_eq!(
            api.send_with_retries(Method::DELETE, &path).expect_json()["pins"],
            json!([])
        );
    }
}

#[test]
fn shorter_max_age_needs_a_fence_after_a_longer_one() {
    const PATH: &str = "/v1/settings/retention.max_age";
    let cluster = start_single_node();
    let api = cluster.get_api(0);
    let set_max_age = |value| api.send_with_retries(Method::PUT, &format!("{PATH}?value={value}"));
    for value in ["1h", "1h", "2h"] {
        set_max_age(value).expect_json();
    }
    set_max_age("1h").expect_error(428, "fence_required");
    api.send_with_retries(Method::DELETE, PATH).expect_json();
    set_max_age("2h").expect_error(428, "fence_required");
    assert!(!cluster.run_client(0, "settings").contains("2h"));
    assert!(
        cluster
            .run_client(0, "settings set retention.max_age 2h")
            .contains("2h")
    );
}

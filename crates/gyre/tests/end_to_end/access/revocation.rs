//! Requests that reach a stale node, or that are waiting, when their token is revoked.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use reqwest::Method;

use super::{FOLLOW, spawn_deployment};
use crate::support::{
    Api, Deployment, MANUAL_SEAL_JOB, Process, Reply, close_listener, open_connection,
    pause_process, read_status, run_gyre, send_signal, wait_for, wait_until,
};

/// The time that a node gets to admit requests. A slower node refuses them just as well.
const ADMISSION_DELAY: Duration = Duration::from_millis(500);

const REVOKED_TOKEN: &str = "0123456789abcdef0123456789abcdef";

const DIAGNOSIS_PATHS: [&str; 6] = [
    "/v1/status",
    "/metrics",
    "/v1/cluster",
    "/v1/job",
    "/v1/deployments",
    "/v1/pins",
];

/// Asserts that each of `paths` gets 503. The requests wait for a quorum concurrently.
fn assert_unconfirmed(api: &Api, paths: &[&str]) {
    let replies = std::thread::scope(|scope| {
        let requests = Vec::from_iter(paths.iter().map(|path| scope.spawn(|| api.get(path))));
        Vec::from_iter(requests.into_iter().map(|it| it.join().unwrap()))
    });
    for (path, reply) in paths.iter().zip(replies) {
        assert_ne!(reply.status, 200, "the token has read {path}");
        reply.expect_error(503, "unavailable");
    }
}

fn format_creation_path(token: &str) -> String {
    let hash = gyre_http::hash_token(token);
    format!("/v1/tokens?scope=admin&sha256={hash}")
}

/// Starts three nodes without TLS that accept [`REVOKED_TOKEN`]. The clients have another admin token.
fn start_nodes() -> (Deployment, [Api; 3]) {
    let deployment = spawn_deployment("--insecure");
    let apis = [0, 1, 2].map(|index| {
        let url = format!("http://{}", deployment.ports.get_address(index));
        Api::new(url, None).with_token(&deployment.read_token("admin"))
    });
    apis.iter().for_each(Api::wait_until_ready);
    apis[0].wait_until_healthy(3);
    (apis[0].send_with_retries(Method::POST, &format_creation_path(REVOKED_TOKEN))).expect_json();
    apis[0].get_with_retries("/v1/tokens").expect_json();
    (deployment, apis)
}

fn format_revocation_path() -> String {
    let id = &gyre_http::hash_token(REVOKED_TOKEN)[..gyre_http::TOKEN_ID_LENGTH];
    format!("/v1/tokens/{id}")
}

fn revoke_token(api: &Api) {
    api.send_with_retries(Method::DELETE, &format_revocation_path())
        .expect_json();
}

fn revoke_token_without_node_0(api: &Api) {
    wait_for("a revocation that only node 0 lacks", || {
        let reply = Reply::receive(api.create_request(Method::DELETE, &format_revocation_path()));
        assert_eq!(reply.status, 503, "{reply:?}");
        reply.text.contains("nodes [0]").then_some(reply)
    })
    .expect_error(503, "revocation_incomplete");
}

fn revoke_admin_token_of_bundle(deployment: &Deployment, api: &Api) {
    let hash = gyre_http::hash_token(&deployment.read_token("admin"));
    let path = format!("/v1/tokens/{}", &hash[..gyre_http::TOKEN_ID_LENGTH]);
    (api.send_with_retries(Method::DELETE, &path)).expect_json();
}

/// A revocation, even of an unknown id, waits until each member has stored the current settings.
fn wait_for_stored_settings(api: &Api) {
    (api.send_with_retries(Method::DELETE, "/v1/tokens/0000000000000000"))
        .expect_error(404, "not_found");
}

/// Leaves node 0, which must be down, running without any peer.
fn restart_node_0_alone(deployment: &mut Deployment, api: &Api) {
    (1..3).for_each(|index| deployment.kill_node(index));
    deployment.start_node(0);
    api.get_with_retries("/v1/status").expect_json();
}

fn remove_node_0(api: &Api) {
    wait_until("the removal of node 0", || {
        api.send_with_retries(Method::DELETE, "/v1/nodes/0").status < 300
    });
}

/// Sends node 0 the header of `request`, a method and a path, with [`REVOKED_TOKEN`].
fn start_request(deployment: &Deployment, request: &str, body_bytes: usize) -> TcpStream {
    let address = deployment.ports.get_address(0);
    let header = format!(
        "{request} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {REVOKED_TOKEN}\r\n\
         Content-Length: {body_bytes}\r\n\r\n"
    );
    open_connection(&address, header.as_bytes())
}

fn start_batch(deployment: &Deployment) -> TcpStream {
    let request = "POST /v1/events?producer=revoked&sequence=0";
    start_request(deployment, request, FOLLOW.len())
}

fn assert_no_effect(api: &Api) {
    let producer = api.get_with_retries("/v1/producers/revoked").expect_json();
    assert_eq!(producer["next_sequence"], 0);
    let tokens = api.get_with_retries("/v1/tokens").expect_json();
    assert_eq!(tokens["tokens"].as_array().unwrap().len(), 3);
}

#[test]
fn node_that_missed_a_revocation_refuses_the_token() {
    let (deployment, apis) = start_nodes();
    let pids = [0, 1, 2].map(|index| deployment.processes[&index].pid());
    let list_nodes = || apis[1].get_with_retries("/v1/status").expect_json()["nodes"].take();
    pause_process(pids[0]);
    wait_until("node 0 to be down", || list_nodes()[0]["state"] == "down");
    revoke_token_without_node_0(&apis[1]);

    pids[1..].iter().copied().for_each(pause_process);
    let mut batch = start_batch(&deployment);
    batch.write_all(FOLLOW.as_bytes()).unwrap();
    let streams = [
        &format!("POST {}", format_creation_path("another token")),
        "POST /v1/nodes?join_token=1&http_address={address}&peer_address={peer_address}&is_spare=true",
        "POST /v1/epochs/seal",
        "GET /v1/producers",
    ]
    .map(|request| {
        let request = request.replace("{address}", &deployment.ports.get_address(3));
        let request = request.replace("{peer_address}", &deployment.ports.get_address(1003));
        start_request(&deployment, &request, 0)
    });
    send_signal(pids[0], libc::SIGCONT);
    std::thread::sleep(ADMISSION_DELAY);
    (pids[1..].iter()).for_each(|&pid| send_signal(pid, libc::SIGCONT));

    let statuses = Vec::from_iter(streams.into_iter().chain([batch]).map(read_status));
    let is_refusal = |status: &Option<u16>| matches!(status, Some(401 | 503));
    assert!(statuses.iter().all(is_refusal), "{statuses:?}");
    assert_no_effect(&apis[1]);
    assert_eq!(list_nodes().as_array().unwrap().len(), 3);
}

#[test]
fn node_that_missed_a_creation_does_not_reject_the_token() {
    let (deployment, apis) = start_nodes();
    let pids = [0, 1, 2].map(|index| deployment.processes[&index].pid());
    let list_nodes = || apis[1].get_with_retries("/v1/status").expect_json()["nodes"].take();
    pause_process(pids[0]);
    wait_until("node 0 to be down", || list_nodes()[0]["state"] == "down");
    let token = "fedcba9876543210fedcba9876543210";
    (apis[1].send_with_retries(Method::POST, &format_creation_path(token))).expect_json();

    pids[1..].iter().copied().for_each(pause_process);
    let address = deployment.ports.get_address(0);
    let header = format!(
        "GET /v1/tokens HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    let stream = open_connection(&address, header.as_bytes());
    send_signal(pids[0], libc::SIGCONT);
    std::thread::sleep(ADMISSION_DELAY);
    (pids[1..].iter()).for_each(|&pid| send_signal(pid, libc::SIGCONT));
    let status = read_status(stream);
    assert!(matches!(status, Some(200 | 503)), "{status:?}");
}

#[test]
fn revocation_refuses_the_requests_that_are_waiting() {
    let (deployment, apis) = start_nodes();
    let mut batch = start_batch(&deployment);
    let creation = format!("POST {}", format_creation_path("another token"));
    let mut creation = start_request(&deployment, &creation, "{}".len());
    let [export, pin, summary] = [
        "GET /v1/epochs/1/export",
        "PUT /v1/pins/1",
        "GET /v1/epochs/9",
    ]
    .map(|request| start_request(&deployment, &format!("{request}?wait_ms=3600000"), 0));
    std::thread::sleep(ADMISSION_DELAY);

    revoke_token(&apis[1]);
    _ = batch.write_all(FOLLOW.as_bytes());
    _ = creation.write_all(b"{}");
    apis[1].complete_epoch();
    let statuses = [batch, creation, export, pin].map(read_status);
    assert_eq!(statuses, [Some(401); 4]);
    assert_eq!(read_status(summary), Some(401));
    assert_no_effect(&apis[1]);
}

/// Such a node cannot tell whether it has been removed, and the token revoked afterwards.
#[test]
fn node_without_a_metadata_quorum_shows_only_its_status_to_the_admin_token_of_its_bundle() {
    let job_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&job_file, MANUAL_SEAL_JOB).unwrap();
    let options = format!("--spares 3 --job {}", job_file.path().display());
    let mut deployment = Deployment::start(6, &options);
    let api = deployment.get_api(0);
    api.complete_epoch();
    api.wait_until_healthy(6);
    let stale_paths = [
        "epochs/latest",
        "epochs/1/accounts/2",
        "epochs/1/export",
        "events",
        "provisional",
    ]
    .map(|path| format!("/v1/{path}?allow_stale=true"));
    (stale_paths.iter()).for_each(|path| _ = api.get_with_retries(path).expect_text());
    // The spares hold the metadata, so the log and the workers stay healthy.
    (4..6).for_each(|index| deployment.kill_node(index));

    std::thread::scope(|scope| {
        let stale_reads = (stale_paths.iter()).map(|path| (Method::GET, &**path, "unavailable"));
        for (method, path, code) in stale_reads.chain([
            (Method::POST, "/v1/epochs/seal", "refused"),
            (Method::POST, "/v1/events", "refused"),
            (Method::PUT, "/v1/producers/a", "refused"),
            (Method::DELETE, "/v1/producers/a", "refused"),
            (Method::GET, "/v1/producers/a", "unavailable"),
        ]) {
            let request = api.create_request(method, path);
            scope.spawn(move || Reply::receive(request).expect_error(503, code));
        }
    });
    assert_eq!(api.get("/v1/status").expect_json()["has_quorum"], false);
    api.get("/metrics").expect_text();
    let read_api = api.with_token(&deployment.read_token("read"));
    assert_unconfirmed(&read_api, &["/v1/status", "/metrics"]);
}

#[test]
fn isolated_node_refuses_its_status_to_a_revoked_token() {
    let (mut deployment, apis) = start_nodes();
    let revoked_apis = apis.each_ref().map(|api| api.with_token(REVOKED_TOKEN));
    revoked_apis[0].get_with_retries("/v1/tokens").expect_json();
    // A paused node could receive the revocation from its socket buffers.
    deployment.kill_node(0);
    revoke_token_without_node_0(&apis[1]);
    for api in &revoked_apis[1..] {
        api.get("/v1/status").expect_error(401, "unauthorized");
    }
    let (url, token) = (&apis[1].url, deployment.read_token("admin"));
    let command = format!("token revoke {REVOKED_TOKEN} GYRE_URL={url} GYRE_TOKEN={token}");
    let error = run_gyre(&deployment.get_path(""), &command).unwrap_err();
    assert!(error.contains("nodes [0] have not confirmed"), "{error}");

    deployment.start_node(0);
    revoke_token(&apis[1]);
    (0..3).for_each(|index| deployment.kill_node(index));
    deployment.start_node(0);
    apis[0].get_with_retries("/v1/status").expect_json();
    let reply = revoked_apis[0].get("/v1/status");
    assert_ne!(reply.status, 200, "the revoked token has read the status");
}

/// The revocation has failed with `revocation_incomplete`, and the member cannot know of it.
#[test]
fn member_that_has_missed_a_revocation_refuses_its_status_to_that_token() {
    let (mut deployment, apis) = start_nodes();
    let revoked_api = apis[0].with_token(REVOKED_TOKEN);
    revoked_api.get_with_retries("/v1/tokens").expect_json();
    wait_for_stored_settings(&apis[1]);
    deployment.kill_node(0);
    revoke_token_without_node_0(&apis[1]);
    restart_node_0_alone(&mut deployment, &apis[0]);
    assert_unconfirmed(&revoked_api, &DIAGNOSIS_PATHS);
}

#[test]
fn revocation_succeeds_once_the_missing_member_is_removed() {
    let (mut deployment, apis) = start_nodes();
    deployment.kill_node(0);
    revoke_token_without_node_0(&apis[1]);
    remove_node_0(&apis[1]);
    revoke_token(&apis[1]);
    apis[1]
        .send_with_retries(Method::DELETE, "/v1/tokens/0000000000000000")
        .expect_error(404, "not_found");
}

/// The node cannot tell its removal from an outage.
#[test]
fn removed_node_refuses_its_status_to_a_revoked_token() {
    let (mut deployment, apis) = start_nodes();
    let revoked_api = apis[0].with_token(REVOKED_TOKEN);
    revoked_api.get_with_retries("/v1/tokens").expect_json();
    wait_for_stored_settings(&apis[1]);
    deployment.kill_node(0);
    remove_node_0(&apis[1]);
    revoke_token(&apis[1]);
    restart_node_0_alone(&mut deployment, &apis[0]);
    assert_unconfirmed(&revoked_api, &DIAGNOSIS_PATHS);
}

/// The disk is from before the revocation.
#[test]
fn isolated_node_on_an_old_disk_shows_nothing_to_a_revoked_token() {
    let (mut deployment, apis) = start_nodes();
    let revoked_api = apis[0].with_token(REVOKED_TOKEN);
    wait_for_stored_settings(&apis[1]);
    let view_path = deployment.get_path("node-0/view");
    let old_view = std::fs::read(&view_path).unwrap();
    revoke_token(&apis[1]);
    (0..3).for_each(|index| deployment.kill_node(index));
    std::fs::write(view_path, old_view).unwrap();
    deployment.start_node(0);
    apis[0].get_with_retries("/v1/status").expect_json();
    for path in ["latest", "0/accounts/1", "0/export"] {
        let reply = revoked_api.get(&format!("/v1/epochs/{path}?allow_stale=true"));
        reply.expect_error(503, "unavailable");
    }
    assert_unconfirmed(&revoked_api, &DIAGNOSIS_PATHS);
}

#[test]
fn token_of_the_admin_token_file_reads_the_status_without_a_quorum() {
    let (mut deployment, apis) = start_nodes();
    wait_for_stored_settings(&apis[1]);
    (0..3).for_each(|index| deployment.kill_node(index));
    std::fs::write(deployment.get_path("local.token"), REVOKED_TOKEN).unwrap();
    let arguments = "node --data-dir node-0 --admin-token-file local.token";
    let _node = Process::spawn(&deployment.get_path(""), arguments);
    let status = (apis[0].with_token(REVOKED_TOKEN)).get_with_retries("/v1/status");
    assert_eq!(status.expect_json()["has_quorum"], false);
}

#[test]
fn other_admin_tokens_restore_a_quorum_once_that_of_the_bundle_is_revoked() {
    let (mut deployment, apis) = start_nodes();
    revoke_admin_token_of_bundle(&deployment, &apis[1].with_token(REVOKED_TOKEN));
    (1..3).for_each(|index| deployment.kill_node(index));
    deployment.start_node(1);
    let api = apis[0].with_token(REVOKED_TOKEN);
    wait_until("the loss of the quorum", || {
        api.get_with_retries("/v1/status").expect_json()["has_quorum"] == false
    });
    let read_api = api.with_token(&deployment.read_token("read"));
    assert_unconfirmed(&read_api, &["/v1/status"]);
    let options = format!("GYRE_URL={} GYRE_TOKEN={REVOKED_TOKEN}", api.url);
    let command = format!("remove 2 --accept-data-loss {options}");
    run_gyre(&deployment.get_path(""), &command).unwrap();
    api.get_with_retries("/v1/tokens").expect_json();
}

/// A known issue: a client learns the members from the status, for which this token needs a quorum.
/// The listener replaces the HTTP port of a member that node 0 cannot reach.
#[test]
#[should_panic(expected = "the load has tried no other node")]
fn load_with_a_created_token_fails_over_from_a_cut_off_node() {
    let (mut deployment, apis) = start_nodes();
    wait_for_stored_settings(&apis[1]);
    deployment.kill_node(0);
    restart_node_0_alone(&mut deployment, &apis[0]);
    let listener = TcpListener::bind(deployment.ports.get_address(1)).unwrap();
    listener.set_nonblocking(true).unwrap();
    std::fs::write(deployment.get_path("edges"), "5 6\n").unwrap();
    let (directory, url) = (deployment.get_path(""), &apis[0].url);
    let command =
        format!("load edges --retry-timeout 10s GYRE_URL={url} GYRE_TOKEN={REVOKED_TOKEN}");
    let load = std::thread::spawn(move || run_gyre(&directory, &command));
    let has_failed_over = wait_for("a connection or the end of the load", || {
        let is_finished = load.is_finished();
        let is_connected = listener.accept().is_ok();
        (is_connected || is_finished).then_some(is_connected)
    });
    close_listener(listener);
    let error = load.join().unwrap().unwrap_err();
    assert!(has_failed_over, "the load has tried no other node: {error}");
}

/// A known issue: that token needs no quorum, and the node cannot know of its revocation.
#[test]
#[should_panic(expected = "the token has read /v1/status")]
fn removed_node_refuses_its_status_to_the_revoked_admin_token_of_its_bundle() {
    let (mut deployment, apis) = start_nodes();
    let other_api = apis[1].with_token(REVOKED_TOKEN);
    wait_for_stored_settings(&other_api);
    deployment.kill_node(0);
    remove_node_0(&other_api);
    revoke_admin_token_of_bundle(&deployment, &other_api);
    (1..3).for_each(|index| deployment.kill_node(index));
    deployment.start_node(0);
    let stored_api = apis[0].with_token(REVOKED_TOKEN);
    stored_api.get_with_retries("/v1/activation").expect_json();
    wait_until("the end of the node's first wait for a quorum", || {
        stored_api.get("/v1/status").text.contains("a revocation")
    });
    assert_unconfirmed(&apis[0], &["/v1/status"]);
}

/// A node with an empty disk equals a new one, which must accept the tokens of its bundle.
#[test]
#[should_panic(expected = "the revoked token has activated the node")]
fn wiped_node_refuses_an_activation_to_a_revoked_token_of_its_bundle() {
    let (mut deployment, apis) = start_nodes();
    revoke_admin_token_of_bundle(&deployment, &apis[1].with_token(REVOKED_TOKEN));
    (1..3).for_each(|index| deployment.kill_node(index));
    deployment.wipe_node(0);
    deployment.start_node(0);
    let reply = apis[0].get_with_retries("/v1/activation");
    if reply.status != 401 {
        let incarnation = reply.expect_json()["incarnation"].take();
        let path = format!(
            "/v1/activation?incarnation={}",
            incarnation.as_str().unwrap()
        );
        let reply = apis[0].send_with_retries(Method::POST, &path);
        assert_ne!(
            reply.status, 200,
            "the revoked token has activated the node"
        );
    }
}

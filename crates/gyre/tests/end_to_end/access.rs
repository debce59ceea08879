//! `gyre init`, TLS, tokens and cross-origin requests.

mod revocation;

use std::fs;
use std::io::{BufRead, BufReader};

use reqwest::Method;
use tempfile::NamedTempFile;

use crate::queries::{EXAMPLE_EPOCH_1, assert_worked_example};
use crate::support::{Api, Cluster, Deployment, MANUAL_SEAL_JOB, Reply};

const FOLLOW: &str = r#"{"type":"follow","source":1,"target":2}"#;

/// Spawns three nodes from a bundle with `init_options` and manual sealing.
fn spawn_deployment(init_options: &str) -> Deployment {
    let job_file = NamedTempFile::new().unwrap();
    fs::write(&job_file, MANUAL_SEAL_JOB).unwrap();
    let command = format!("init --job {} {init_options}", job_file.path().display());
    Deployment::spawn(3, &command, "")
}

#[test]
fn api_requires_tls_and_a_token_with_the_scope() {
    let deployment = spawn_deployment("");
    let anonymous = deployment.get_anonymous_api(1);
    anonymous.wait_until_ready();
    let [read, write, admin] =
        ["read", "write", "admin"].map(|scope| anonymous.with_token(&deployment.read_token(scope)));

    for scheme in ["http", "https"] {
        let api = Api::new(
            format!("{scheme}://{}", deployment.ports.get_address(1)),
            None,
        );
        assert!(Reply::try_receive(api.create_request(Method::GET, "/healthz")).is_none());
    }
    let description = anonymous.get("/openapi.json").expect_json();
    for (pattern, operations) in description["paths"].as_object().unwrap() {
        let path = pattern
            .replace("{epoch}", "0")
            .replace("{id}", "0")
            .replace("{name}", "p");
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let send = |api: &Api| Reply::receive(api.create_request(method.clone(), &path));
            if matches!(path.as_str(), "/healthz" | "/readyz") {
                send(&anonymous).expect_text();
                continue;
            }
            send(&anonymous).expect_error(401, "unauthorized");
            send(&anonymous.with_token("gyre_admin_0")).expect_error(401, "unauthorized");
            if method != Method::GET && !(path.ends_with("/accounts") || path.ends_with("/rank")) {
                send(&read).expect_error(403, "forbidden");
            }
            let is_admin_path = ["backup", "cluster", "nodes", "tokens"]
                .contains(&path.split('/').nth(2).unwrap_or_default());
            if method == Method::DELETE || is_admin_path {
                send(&write).expect_error(403, "forbidden");
            }
        }
    }

    let add_seed = r#"{"type":"add_seed","source":1}"#;
    let join =
        "/v1/nodes?join_token=1&http_address=127.0.0.1:1&peer_address=127.0.0.1:2&is_spare=false";
    read.post("/v1/events", FOLLOW)
        .expect_error(403, "forbidden");
    write.get("/v1/cluster").expect_error(403, "forbidden");
    Reply::receive(read.create_request(Method::PUT, "/v1/pins/9?wait_ms=3600000"))
        .expect_error(403, "forbidden");
    for (path, body) in [
        ("/v1/events", add_seed),
        ("/v1/events", r#"{"type":"delete_account","source":1}"#),
        ("/v1/events?initial=true", ""),
        ("/v1/epochs/seal", ""),
        ("/v1/nodes/0/drain", ""),
        (join, ""),
    ] {
        write.post(path, body).expect_error(403, "forbidden");
    }
    for path in ["/v1/producers/a", "/v1/producers?prefix=a"] {
        Reply::receive(write.create_request(Method::DELETE, path)).expect_error(403, "forbidden");
    }
    write.post("/v1/events", FOLLOW).expect_json();
    admin.post("/v1/events", add_seed).expect_json();
    admin.post("/v1/epochs/seal", "").expect_json();
    assert_eq!(read.wait_for_summary(1)["event_count"], 2);
    (read.post("/v1/epochs/1/rank", r#"{"seeds":[1]}"#)).expect_json();
}

#[test]
fn tls_cluster_awaits_its_load_and_replaces_a_wiped_node() {
    let mut deployment = spawn_deployment("--await-load");
    let apis = deployment.list_apis(3);
    apis[0].get_with_retries("/healthz").expect_text();
    apis[0].get("/readyz").expect_error(503, "unavailable");
    apis[0]
        .post("/v1/events", FOLLOW)
        .expect_error(503, "refused");

    fs::write(
        deployment.get_path("edges.csv"),
        "source,target\n1,2\n2,3\n3,1\n1,3\n4,5\n",
    )
    .unwrap();
    deployment.run_client("load --initial edges.csv").unwrap();
    apis[1].get_with_retries("/healthz").expect_text();
    apis[1]
        .post(
            "/v1/events?initial=true",
            r#"{"type":"add_seed","source":1}"#,
        )
        .expect_json();
    deployment.run_client("load --finish").unwrap();
    apis[0].post("/v1/events", EXAMPLE_EPOCH_1).expect_json();
    apis[0].complete_epoch();
    apis[0].wait_until_healthy(3);

    deployment.wipe_node(2);
    deployment.join_node(2);
    apis[2].wait_until_ready();
    apis[2].wait_until_healthy(3);
    assert_worked_example(&apis[2]);
    deployment
        .get_anonymous_api(2)
        .get("/v1/status")
        .expect_error(401, "unauthorized");
}

#[test]
fn wiped_initial_member_that_starts_from_the_bundle_again_catches_up() {
    let mut deployment = spawn_deployment("");
    let api = deployment.get_api(0);
    api.wait_until_ready();
    let send_batch = || api.post("/v1/events?producer=p&sequence=0", FOLLOW);
    let receipt = send_batch().expect_json();
    let summary = api.complete_epoch();
    api.wait_until_healthy(3);

    deployment.wipe_node(0);
    deployment.start_node(0);
    assert_eq!(
        api.get_with_retries("/v1/epochs/latest").expect_json(),
        summary
    );
    assert_eq!(
        api.get_with_retries("/v1/epochs/1/accounts/2")
            .expect_json()["in_degree"],
        1
    );
    api.wait_until_healthy(3);
    assert_eq!(send_batch().expect_json(), receipt);
    assert_eq!(api.complete_epoch()["digests"], summary["digests"]);
}

#[test]
fn insecure_cluster_warns_and_still_needs_tokens() {
    let mut deployment = spawn_deployment("--insecure");
    deployment
        .processes
        .get_mut(&0)
        .unwrap()
        .wait_for_output("--insecure");
    let api = Api::new(format!("http://{}", deployment.ports.get_address(0)), None);
    api.wait_until_ready();
    api.get("/v1/status").expect_error(401, "unauthorized");
    assert_eq!(
        api.with_token(&deployment.read_token("admin"))
            .complete_epoch()["epoch"],
        1
    );
}

#[test]
fn removal_of_an_origin_ends_its_admitted_requests() {
    let options = "--job job.toml --allow-origin https://allowed.example";
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], options);
    let api = cluster.get_api(0);
    api.complete_epoch();
    let subscription = (api.create_request(Method::GET, "/v1/subscribe"))
        .header("Origin", "https://allowed.example")
        .send()
        .unwrap();
    assert_eq!(subscription.status(), 200);

    cluster.run_client(0, "settings unset allowed_origins");
    let message = r#"{"type":"message","source":1,"topics":["after-removal"]}"#;
    api.post("/v1/events", &format!("{FOLLOW}\n{message}"))
        .expect_json();
    api.complete_epoch();
    for line in BufReader::new(subscription).lines() {
        assert!(!line.unwrap().contains("after-removal"));
    }
}

#[test]
fn foreign_web_page_cannot_use_a_loopback_cluster() {
    let options = "--job job.toml --allow-origin https://allowed.example";
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], options);
    let api = cluster.get_api(0);
    let post = |name, value: &str| {
        Reply::receive(
            api.create_request(Method::POST, "/v1/events")
                .header(name, value)
                .body(FOLLOW),
        )
    };
    post("Origin", "https://foreign.example").expect_error(403, "forbidden");
    post("Host", "rebound.example").expect_error(403, "forbidden");
    assert_eq!(api.complete_epoch()["event_count"], 0);

    post("Origin", &api.url).expect_json();
    assert_eq!(
        post("Origin", "https://allowed.example").headers["access-control-allow-origin"],
        "https://allowed.example"
    );
    let preflight = api
        .create_request(Method::OPTIONS, "/v1/events")
        .header("Origin", "https://allowed.example");
    let preflight = Reply::receive(preflight.header("Access-Control-Request-Method", "POST"));
    assert_eq!(preflight.headers["access-control-allow-methods"], "POST");
    assert_eq!(api.complete_epoch()["event_count"], 2);
}

#[test]
fn dashboard_and_downloads_work_through_a_proxy_that_rewrites_the_host() {
    let cluster = Cluster::start_with_files(1, &[], "");
    let api = cluster.get_api(0);
    // Browsers omit `Sec-Fetch-Site` over plain HTTP, except to a loopback address.
    for (path, site, expected_status) in [
        ("/assets/main.js", Some("same-origin"), 200),
        ("/assets/main.js", None, 200),
        ("/v1/status", Some("same-origin"), 200),
        ("/v1/status", Some("same-site"), 403),
        ("/v1/status", None, 403),
    ] {
        let mut request =
            (api.create_request(Method::GET, path)).header("Origin", "http://proxy.example");
        if let Some(site) = site {
            request = request.header("Sec-Fetch-Site", site);
        }
        assert_eq!(
            Reply::receive(request).status,
            expected_status,
            "{path} {site:?}"
        );
    }
    api.complete_epoch();
    assert_eq!(
        api.get_with_retries("/v1/events").headers["x-accel-buffering"],
        "no"
    );
}

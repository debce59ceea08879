//! `gyre init`, TLS, tokens and cross-origin requests.

use std::fs;

use reqwest::Method;
use tempfile::TempDir;

use crate::queries::{EXAMPLE_EPOCH_1, assert_worked_example};
use crate::support::{Api, Cluster, MANUAL_SEAL_JOB, PortRange, Process, Reply, run_gyre};

const FOLLOW: &str = r#"{"type":"follow","source":1,"target":2}"#;

/// Three nodes started from a bundle, as separate machines would start them.
struct Deployment {
    nodes: Vec<Process>,
    ports: PortRange,
    directory: TempDir,
}

impl Deployment {
    fn start(init_options: &str) -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        let path = directory.path();
        fs::write(
            path.join("hosts"),
            [0, 1, 2].map(|index| ports.get_address(index)).join("\n"),
        )
        .unwrap();
        fs::write(path.join("job.toml"), MANUAL_SEAL_JOB).unwrap();
        run_gyre(
            path,
            &format!(
                "init --hosts hosts --job job.toml --workers-per-node 1 -o bundle {init_options}"
            ),
        )
        .unwrap();
        let nodes = (0..3).map(|id| {
            Process::spawn(
                path,
                &format!("node --bundle bundle --id {id} --data-dir {id}"),
            )
        });
        Self {
            nodes: nodes.collect(),
            ports,
            directory,
        }
    }

    fn read_token(&self, scope: &str) -> String {
        fs::read_to_string(
            self.directory
                .path()
                .join(format!("bundle/client/{scope}.token")),
        )
        .unwrap()
    }

    fn get_tls_api(&self, index: usize) -> Api {
        let authority = fs::read(self.directory.path().join("bundle/client/ca.pem")).unwrap();
        Api::new(
            format!("https://{}", self.ports.get_address(index)),
            Some(&authority),
        )
    }

    fn run_admin_command(&self, arguments: &str) {
        let (address, token) = (self.ports.get_address(0), self.read_token("admin"));
        run_gyre(
            self.directory.path(),
            &format!("{arguments} --url {address} --ca bundle/client/ca.pem --token {token}"),
        )
        .unwrap();
    }
}

#[test]
fn api_requires_tls_and_a_token_with_the_scope() {
    let deployment = Deployment::start("");
    let anonymous = deployment.get_tls_api(1);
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
            if method != Method::GET && !path.ends_with("/accounts") {
                assert!(matches!(send(&read).status, 400 | 403), "{method} {path}");
            }
        }
    }

    let add_seed = r#"{"type":"add_seed","source":1}"#;
    let join =
        "/v1/nodes?join_token=1&http_address=127.0.0.1:1&peer_address=127.0.0.1:2&is_spare=false";
    read.post("/v1/events", FOLLOW)
        .expect_error(403, "forbidden");
    write.get("/v1/cluster").expect_error(403, "forbidden");
    for (path, body) in [
        ("/v1/events", add_seed),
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
}

#[test]
fn tls_cluster_awaits_its_load_and_replaces_a_wiped_node() {
    let mut deployment = Deployment::start("--await-load");
    let path = deployment.directory.path().to_owned();
    let apis = [0, 1, 2].map(|index| {
        deployment
            .get_tls_api(index)
            .with_token(&deployment.read_token("admin"))
    });
    apis[0].get_with_retries("/healthz").expect_text();
    apis[0].get("/readyz").expect_error(503, "unavailable");
    apis[0]
        .post("/v1/events", FOLLOW)
        .expect_error(503, "refused");

    fs::write(
        path.join("edges.csv"),
        "source,target\n1,2\n2,3\n3,1\n1,3\n4,5\n",
    )
    .unwrap();
    deployment.run_admin_command("load --initial edges.csv");
    apis[1].get_with_retries("/healthz").expect_text();
    apis[1]
        .post(
            "/v1/events?initial=true",
            r#"{"type":"add_seed","source":1}"#,
        )
        .expect_json();
    deployment.run_admin_command("load --finish");
    apis[0].post("/v1/events", EXAMPLE_EPOCH_1).expect_json();
    apis[0].complete_epoch();
    apis[0].wait_until_healthy(3);

    deployment.nodes[2].stop(libc::SIGKILL);
    fs::remove_dir_all(path.join("2")).unwrap();
    let (member, address) = (
        deployment.ports.get_address(0),
        deployment.ports.get_address(2),
    );
    let _node = Process::spawn(
        &path,
        &format!("node --bundle bundle --data-dir 2 --join {member} --address {address}"),
    );
    apis[2].wait_until_ready();
    apis[2].wait_until_healthy(3);
    assert_worked_example(&apis[2]);
    deployment
        .get_tls_api(2)
        .get("/v1/status")
        .expect_error(401, "unauthorized");
}

#[test]
fn wiped_initial_member_that_starts_from_the_bundle_again_catches_up() {
    let mut deployment = Deployment::start("");
    let api = deployment
        .get_tls_api(0)
        .with_token(&deployment.read_token("admin"));
    api.wait_until_ready();
    let send_batch = || api.post("/v1/events?producer=p&sequence=0", FOLLOW);
    let receipt = send_batch().expect_json();
    let summary = api.complete_epoch();
    api.wait_until_healthy(3);

    deployment.nodes[0].stop(libc::SIGKILL);
    let path = deployment.directory.path();
    fs::remove_dir_all(path.join("0")).unwrap();
    let _node = Process::spawn(path, "node --bundle bundle --id 0 --data-dir 0");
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
    let mut deployment = Deployment::start("--insecure");
    deployment.nodes[0].wait_for_output("--insecure");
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

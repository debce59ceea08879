//! Settings and tokens in the metadata group, and nodes that return with stale files.

use std::fs;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

/// Longer than a `max_age` of one second plus two of its checks.
const PRUNING_TIME: Duration = Duration::from_secs(4);

/// Runs a client command against node 1 with `token`.
fn run_command(deployment: &Deployment, token: &str, arguments: &str) -> Result<String, String> {
    let url = deployment.get_api(1).url;
    let arguments = format!("{arguments} --url {url} --ca bundle/client/ca.pem --token {token}");
    run_gyre(&deployment.get_path(""), &arguments)
}

fn read_token(deployment: &Deployment, scope: &str) -> String {
    fs::read_to_string(deployment.get_path(&format!("bundle/client/{scope}.token"))).unwrap()
}

#[test]
fn node_with_an_old_or_empty_disk_adopts_the_retention_and_the_tokens() {
    let job_file = tempfile::NamedTempFile::new().unwrap();
    fs::write(
        &job_file,
        "epochs.interval_ms = 0\nretention.max_age = '1s'",
    )
    .unwrap();
    let mut deployment = Deployment::start(3, &format!("--job {}", job_file.path().display()));
    let [admin_token, revoked_token] =
        ["admin", "read"].map(|scope| read_token(&deployment, scope));
    let [node_path, copy_path] = ["node-0", "copy"].map(|name| deployment.get_path(name));
    let api = deployment.get_api(0);
    api.wait_until_healthy(3);
    deployment.kill_node(0);
    deployment
        .get_api(1)
        .get_with_retries("/v1/settings")
        .expect_json();

    let run = |arguments: &str| run_command(&deployment, &admin_token, arguments).unwrap();
    run("settings unset retention.max_age");
    let new_token = run("token create read");
    let subscription = deployment
        .get_api(2)
        .with_token(&revoked_token)
        .subscribe("", None);
    let revocation = format!("token revoke {revoked_token}");
    let error = run_command(&deployment, &admin_token, &revocation).unwrap_err();
    assert!(error.contains("nodes [0] have not confirmed"), "{error}");
    subscription.for_each(drop);
    fs::rename(&node_path, &copy_path).unwrap();

    for has_old_disk in [false, true] {
        if has_old_disk {
            deployment.wipe_node(0);
            fs::rename(&copy_path, &node_path).unwrap();
        }
        deployment.start_node(0);
        let reply = api.with_token(&revoked_token).get_with_retries("/v1/job");
        reply.expect_error(401, "unauthorized");
        let job = api.with_token(&new_token).get("/v1/job").expect_json();
        assert_eq!(job["retention"]["max_age"], Value::Null);
        api.wait_until_healthy(3);
        api.complete_epochs(3);
        std::thread::sleep(PRUNING_TIME);
        api.wait_for_summary(1);
    }

    (0..3).for_each(|index| deployment.kill_node(index));
    deployment.start_node(0);
    let status = api.get_with_retries("/v1/status");
    assert_eq!(status.expect_json()["has_quorum"], false);
    // Only a token that the disk has stored gets as far as the quorum read.
    for (token, is_stored) in [(&new_token, true), (&revoked_token, false)] {
        let message = (api.with_token(token).get("/v1/status")).expect_error(503, "unavailable");
        assert_eq!(message.contains("a revocation"), is_stored, "{message}");
    }
    api.get("/v1/cluster").expect_error(503, "unavailable");
}

#[test]
fn admin_access_can_be_neither_revoked_nor_lost_for_good() {
    let mut deployment = Deployment::start(1, "");
    let api = deployment.get_api(0);
    let tokens = api.get("/v1/tokens").expect_json();
    let mut tokens = tokens["tokens"].as_array().unwrap().iter();
    let id = &tokens.find(|token| token["scope"] == "admin").unwrap()["id"];
    let path = format!("/v1/tokens/{}", id.as_str().unwrap());
    (api.send_with_retries(Method::DELETE, &path)).expect_error(409, "conflict");

    let new_token = "0123456789abcdef".repeat(2);
    fs::write(deployment.get_path("new.token"), &new_token).unwrap();
    deployment.kill_node(0);
    let arguments = "node --data-dir node-0 --admin-token-file new.token";
    let _node = Process::spawn(&deployment.get_path(""), arguments);
    wait_until("the new token", || {
        api.with_token(&new_token)
            .send_with_retries(Method::DELETE, &path)
            .status
            == 200
    });
    wait_until("the revocation", || api.get("/v1/status").status == 401);
}

#[test]
fn restarted_survivor_of_two_members_accepts_only_a_new_local_token() {
    let mut deployment = Deployment::start(1, "");
    let api = deployment.get_api(0);
    deployment.allow_joins();
    deployment.join_node(1);
    wait_until("two voters in both groups", || {
        let issues = api.get("/v1/status").expect_json()["redundancy_issues"].to_string();
        issues.matches("2 of 3 healthy").count() == 2
    });
    deployment.kill_node(1);
    deployment.kill_node(0);

    let new_token = "0123456789abcdef".repeat(2);
    fs::write(deployment.get_path("new.token"), &new_token).unwrap();
    let arguments = "node --data-dir node-0 --admin-token-file new.token";
    let mut node = Process::spawn(&deployment.get_path(""), arguments);
    node.wait_for_output("a restarted replica needs every other member");
    // The disk may precede a revocation of the stored admin token.
    api.get("/v1/cluster").expect_error(503, "unavailable");

    let arguments = format!(
        "remove 1 --accept-data-loss --url {} --ca bundle/client/ca.pem --token {new_token}",
        api.url
    );
    run_gyre(&deployment.get_path(""), &arguments).unwrap();
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], 1);
}

#[test]
fn settings_change_without_a_restart_and_survive_one() {
    let mut cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(2);
    for (path, expected_error) in [
        ("rank.iterations?value=3", "cannot be changed"),
        ("job_builds?value=3", "cannot be changed"),
        ("epochs.interval_ms?value=86400001", "must be between"),
        ("retention.max_age?value=7", "retention.max_age is invalid"),
        ("retention.max_age?value=", "retention.max_age is invalid"),
        ("retention.max_age?value=0", "gyre settings unset"),
        ("archive_url?value=bucket", "s3://BUCKET"),
        ("allowed_origins?value=a.example", "SCHEME://HOST"),
    ] {
        let reply = api.send_with_retries(Method::PUT, &format!("/v1/settings/{path}"));
        let error = reply.expect_error(400, "invalid_request");
        assert!(error.contains(expected_error), "{error}");
    }
    cluster.run_client(1, "settings set allowed_origins https://A.example/");
    cluster.run_client(1, "settings set epochs.interval_ms 20");
    api.wait_for_summary(3);

    cluster.stop();
    cluster.restart();
    let latest = api.get_with_retries("/v1/epochs/latest").expect_json();
    api.wait_for_summary(latest["epoch"].as_u64().unwrap() + 50);
    let request = api.create_request(Method::GET, "/v1/settings");
    let reply = Reply::receive(request.header("Origin", "https://a.example"));
    let expected_settings = json!({
        "allowed_origins": "https://a.example",
        "archive_url": null,
        "epochs.interval_ms": "20",
        "job_builds": null,
        "retention.max_age": null,
    });
    assert_eq!(reply.expect_json()["settings"], expected_settings);
}

#[test]
fn job_file_with_a_max_age_of_zero_is_refused() {
    let files = [("zero.toml", "retention.max_age = '0s'")];
    let mut cluster = Cluster::start_with_files(1, &files, "");
    cluster.stop();
    let create_command = format!("up --data-dir other --port {}", cluster.ports.first_port);
    for command in ["node --data-dir data/node-0", &create_command] {
        let arguments = format!("{command} --job zero.toml");
        let (status, output) = Process::spawn(cluster.path(), &arguments).wait_for_exit();
        assert!(!status.success(), "{command}: {output}");
        assert!(output.contains("max_age must not be 0"), "{output}");
    }
}

#[test]
fn origins_of_a_backup_are_only_the_first_value() {
    let get_origins = |cluster: &Cluster| {
        let reply = cluster.get_api(0).get_with_retries("/v1/settings");
        reply.expect_json()["settings"]["allowed_origins"].take()
    };
    let original = Cluster::start_with_files(1, &[], "--allow-origin https://old.example");
    original.run_client(0, "backup backup");
    let options = format!("--restore {}", original.path().join("backup").display());
    let mut restored = Cluster::start_with_files(1, &[], &options);
    assert_eq!(get_origins(&restored), "https://old.example");

    restored.run_client(0, "settings unset allowed_origins");
    restored.stop();
    restored.up_arguments += " --allow-origin https://new.example";
    restored.restart();
    wait_until("the option", || !get_origins(&restored).is_null());
    assert_eq!(get_origins(&restored), "https://new.example");
}

#[test]
fn restore_keeps_the_settings_that_were_unset() {
    let files = [(
        "job.toml",
        "epochs.interval_ms = 50\nretention.max_age = '1h'",
    )];
    let original = Cluster::start_with_files(1, &files, "--job job.toml");
    original.run_client(0, "settings unset retention.max_age");
    original.run_client(0, "settings unset epochs.interval_ms");
    original.run_client(0, "backup backup");
    let get_settings = |api: Api| api.get_with_retries("/v1/settings").expect_json();
    let directory = original.path().display();
    let command = format!("restore {directory}/backup");
    for options in [&format!("--job {directory}/job.toml"), ""] {
        let restored = Deployment::start_with_command(1, &command, options);
        let expected_settings = get_settings(original.get_api(0));
        assert_eq!(
            get_settings(restored.get_api(0)),
            expected_settings,
            "{options}"
        );
    }
}

#[test]
fn first_start_after_a_restore_accepts_the_job_file_of_a_deployed_version() {
    let files = [
        ("deployed.toml", "trending.top_k = 5"),
        (
            "given.toml",
            "trending.top_k = 5\nretention.max_age = '30d'",
        ),
        ("first.toml", "retention.max_age = '1h'"),
    ];
    let original = Cluster::start_with_files(1, &files, "--job first.toml");
    original.run_client(0, "deploy --job deployed.toml");
    original.run_client(0, "backup backup");
    let directory = original.path().display();
    let restored = Deployment::start_with_command(
        1,
        &format!("restore {directory}/backup"),
        &format!("--job {directory}/given.toml"),
    );
    let reply = (restored.get_api(0).get_with_retries("/v1/settings")).expect_json();
    assert_eq!(reply["settings"]["retention.max_age"], "30days");
}

#[test]
fn job_file_at_a_later_start_does_not_shorten_the_restored_max_age() {
    let files = [("job.toml", "retention.max_age = '1h'")];
    let original = Cluster::start_with_files(1, &files, "--job job.toml");
    original.run_client(0, "settings set retention.max_age 30d");
    original.run_client(0, "backup backup");
    let options = format!("--restore {}", original.path().join("backup").display());
    let mut restored = Cluster::start_with_files(1, &files, &options);
    restored.stop();
    // The origin shows when the leader has counted the options.
    let next_options = "--job job.toml --allow-origin https://new.example";
    restored.up_arguments = restored.up_arguments.replace(&options, next_options);
    restored.restart();
    let settings = wait_for("the options", || {
        let mut reply = restored
            .get_api(0)
            .get_with_retries("/v1/settings")
            .expect_json();
        Some(reply["settings"].take()).filter(|settings| !settings["allowed_origins"].is_null())
    });
    assert_eq!(settings["retention.max_age"], "30days");
}

/// Returns the stored cluster of release 0.1.0, whose files have no checksums, and its archive.
pub fn extract_first_release() -> (StoredCluster, Bucket) {
    let mut clusters = StoredCluster::extract_all().into_iter();
    let stored = clusters.find(StoredCluster::is_first_release).unwrap();
    let bucket = Bucket::serve(stored.path().join(crate::stored_clusters::BUCKET_DIRECTORY));
    (stored, bucket)
}

#[test]
fn migration_ignores_one_stale_job_file_and_adds_checksums() {
    let (stored, bucket) = extract_first_release();
    let path = stored.path().join("data/node-0/job.toml");
    let mut job =
        gyre_model::JobSettings::from_stored_toml(&fs::read_to_string(&path).unwrap()).unwrap();
    job.retention.max_age = Some(Duration::from_secs(1));
    job.epochs.interval_ms = 1;
    fs::write(&path, job.to_toml()).unwrap();
    let cluster = stored.start(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
    std::thread::sleep(PRUNING_TIME);
    cluster.assert_stored_replies();
    for name in ["up.json", "node-0/node.json", "node-0/server.json"] {
        let file: Value = read_json(&cluster.path().join("data").join(name));
        assert!(file["checksum"].is_string(), "{name}");
    }
}

#[test]
fn node_whose_seed_has_no_checksum_and_is_corrupt_cannot_connect() {
    let (stored, bucket) = extract_first_release();
    let path = stored.path().join("data/node-1/node.json");
    let mut config: Value = read_json(&path);
    config["cluster"]["seed"] = (config["cluster"]["seed"].as_u64().unwrap() ^ 1).into();
    write_json(&path, &config);
    let mut cluster = stored.spawn(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
    cluster.up.wait_for_output("partitioning seed");
    cluster
        .get_api(1)
        .get("/readyz")
        .expect_error(503, "unavailable");
}

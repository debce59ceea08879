//! A stored cluster with TLS, tokens, worker groups, two copies, a deployment and a backup.
//!
//! Its keys and tokens are generated for it alone, and its certificates name only the loopback address.

use std::fs;
use std::path::Path;

use super::batches::*;
use crate::support::*;

pub const STORED_TLS_DIRECTORY: &str = "tests/stored_tls";
pub const MEMBER_COUNT: usize = 3;
/// Holds the `layout` of the active deployment.
pub const LAYOUT_FILE: &str = "layout.json";
/// Holds the token that has replaced the bundle's read token.
pub const TOKEN_FILE: &str = "created.token";

/// Runs the cluster with this build, and stores it in `stored_directory`.
pub fn store_tls_cluster(stored_directory: &Path) {
    let job_directory = tempfile::tempdir().unwrap();
    let first_job_path = job_directory.path().join("job.toml");
    let job = "epochs.interval_ms = 0\ntrending.window_epochs = 3\nrank.iterations = ";
    fs::write(&first_job_path, format!("{job}4")).unwrap();
    let options = format!("--job {}", first_job_path.display());
    let node_options = "--set checkpoint_interval=1ms";
    let mut deployment = Deployment::start_with_node_options(MEMBER_COUNT, &options, node_options);
    let run_client = |arguments: &str| deployment.run_client(arguments).unwrap();
    let (api, mut batches) = (deployment.get_api(0), Batches::default());
    api.wait_for_summary(0);
    let first_job_epoch = batches.complete_epoch(&api, 0);

    // Only epochs of the second job are compared with the reference.
    fs::write(deployment.get_path("job.toml"), format!("{job}6")).unwrap();
    run_client(
        "deploy --job job.toml --group base=3 --group rank=2x2 --group communities=1 --copies 2",
    );
    while batches.complete_epoch(&api, 0) < OLDEST_EPOCH {}
    let layout = api.get("/v1/deployments").expect_json()["layout"].take();
    write_json(&deployment.get_path(LAYOUT_FILE), &layout);
    fs::write(
        deployment.get_path(TOKEN_FILE),
        run_client("token create read"),
    )
    .unwrap();
    run_client(&format!("token revoke {}", deployment.read_token("read")));

    let last_epoch = wait_for("a checkpoint of the deployment", || {
        let epoch = batches.complete_epoch(&api, 0);
        let status = api.get_with_retries("/v1/status").expect_json();
        (status["checkpoint_epoch"].as_u64() >= Some(OLDEST_EPOCH)).then_some(epoch)
    });
    batches.send_mixed_events(&api);
    batches.assert_summaries_match_reference(deployment.path(), &api, last_epoch);
    write_json(&deployment.get_path(BATCHES_FILE), &batches);
    run_client(&format!("backup {BACKUP_DIRECTORY}"));

    api.wait_until_healthy(MEMBER_COUNT);
    let list_paths = |epoch| {
        let path = format!("/v1/epochs/{epoch}");
        [
            format!("/v1/job?epoch={epoch}"),
            format!("{path}/export"),
            path,
        ]
    };
    let paths = [first_job_epoch, last_epoch]
        .into_iter()
        .flat_map(list_paths);
    record_replies(deployment.path(), &api, paths);
    for process in deployment.processes.values_mut() {
        assert!(process.stop(libc::SIGTERM).success());
    }
    StoredCluster::create(deployment.path(), stored_directory);
}

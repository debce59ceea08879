//! The epochs of an extension of the social job whose binary no node runs any more.

use gyre_testing::{Api, Cluster, run_program, wait_until};
use serde_json::json;

use crate::MUTUAL_FOLLOWS;
use crate::upgrades::{BUILT_IN_JOB, restart_cluster, start_node};

/// Completes an epoch in which `source` becomes a seed, and it and account 1 follow each other.
fn complete_follows(api: &Api, source: u64) -> u64 {
    let epoch = api.send_epoch([
        json!({"type": "add_seed", "source": source}),
        json!({"type": "follow", "source": source, "target": 1}),
        json!({"type": "follow", "source": 1, "target": source}),
        json!({"type": "message", "source": source, "topics": ["rust"]}),
    ]);
    api.wait_for_summary(epoch);
    epoch
}

/// Returns the sorted lines of the reply to each kind of built-in query.
fn read_built_in_results(api: &Api, epoch: u64) -> Vec<Vec<String>> {
    let suffixes = [
        "accounts/1",
        "accounts/2/followers",
        "seeds",
        "communities/2",
        "export",
        "export?format=edges",
        "changes?results=communities,rank,trending&min_rank_change=1",
    ];
    Vec::from(suffixes.map(|suffix| {
        let text = api
            .get_after_rebuild(&format!("/v1/epochs/{epoch}/{suffix}"))
            .expect_text();
        let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
        lines.sort_unstable();
        lines
    }))
}

fn check_replacement(program: &str) {
    let job_file = "epochs.interval_ms = 0\nrank.iterations = 3\ntrending.window_epochs = 1";
    let mut cluster = Cluster::start_program(MUTUAL_FOLLOWS, 3, job_file);
    let api = cluster.get_api(0);
    complete_follows(&api, 2);
    let first_epoch = complete_follows(&api, 3);
    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 5").unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    complete_follows(&api, 4);
    let epochs = [first_epoch, complete_follows(&api, 5)];
    let read_epochs = || epochs.map(|epoch| read_built_in_results(&api, epoch));
    let expected_results = read_epochs();

    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 7").unwrap();
    restart_cluster(&mut cluster, program, "--upgrade --yes --job new.toml");
    complete_follows(&api, 6);
    assert_eq!(read_epochs(), expected_results);
    for suffix in [
        "results/mutual",
        "results/mutual/1",
        "changes",
        "changes?results=rank,mutual",
    ] {
        (api.get_with_retries(&format!("/v1/epochs/{first_epoch}/{suffix}")))
            .expect_error(409, "job_version_unavailable");
    }

    // A replica without the named results makes way once a node has their binary again.
    api.wait_until_healthy(3);
    cluster.kill_node(2);
    let _node = start_node(&cluster, MUTUAL_FOLLOWS, 2, "--upgrade");
    let path = format!("/v1/epochs/{first_epoch}/results/mutual");
    wait_until("the named result", || api.get(&path).status == 200);
    assert_eq!(
        api.get_rows("mutual", first_epoch),
        [(1, 2), (1, 3), (2, 1), (3, 1)]
    );
    assert_eq!(read_epochs(), expected_results);
}

#[test]
fn built_in_binary_answers_the_built_in_queries() {
    check_replacement(BUILT_IN_JOB);
}

#[test]
fn other_extension_answers_the_built_in_queries() {
    check_replacement(env!("CARGO_BIN_EXE_rank-gains"));
}

#[test]
fn upgrade_is_refused_while_a_view_has_the_name_of_its_result() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 1, "epochs.interval_ms = 0");
    let api = cluster.get_api(0);
    api.complete_epoch();
    let status = api.get_with_retries("/v1/status").expect_json();
    let build = status["nodes"][0]["job_build"].as_str().unwrap();
    cluster.run_client(0, "deploy --upgrade built-in --yes");
    cluster.run_client(0, "view apply mutual --where in_degree>0");

    let arguments = format!("deploy --upgrade {build} --yes --url {}", api.url);
    let upgrade_job = || run_program(MUTUAL_FOLLOWS.as_ref(), cluster.path(), &arguments);
    let error = upgrade_job().unwrap_err();
    assert!(error.contains("gyre view drop mutual"), "{error}");
    cluster.run_client(0, "view drop mutual");
    upgrade_job().unwrap();
}

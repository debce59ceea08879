//! Deployments of another binary.

use std::sync::atomic::{AtomicBool, Ordering};

use gyre_testing::{
    Api, Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB, Process, pause_process, run_program,
    send_signal, wait_until,
};
use serde_json::{Value, json};

use crate::failures::wait_for_block;
use crate::identity::copy_as_other_build;
use crate::{FAULTY_JOB, MUTUAL_FOLLOWS, set_value};

const CORRECTED_JOB: &str = env!("CARGO_BIN_EXE_corrected-job");
pub const BUILT_IN_JOB: &str = env!("CARGO_BIN_EXE_built-in-job");

fn run_client(cluster: &Cluster, program: &str, arguments: &str) -> Result<String, String> {
    let arguments = format!("{arguments} --url {}", cluster.ports.get_address(1));
    run_program(program.as_ref(), cluster.path(), &arguments)
}

/// Runs node `index` with `program`, and waits until the cluster has learned its build.
pub fn start_node(cluster: &Cluster, program: &str, index: usize, options: &str) -> Process {
    let arguments = format!("node --data-dir data/node-{index} {options}");
    let process = Process::spawn_program(program.as_ref(), cluster.path(), &arguments);
    let api = cluster.get_api(index);
    api.wait_until_ready();
    wait_until("the node's report", || {
        let node = &api.get_with_retries("/v1/status").expect_json()["nodes"][index];
        node["pid"] == process.pid() && node["state"] == "up"
    });
    process
}

pub fn restart_cluster(cluster: &mut Cluster, program: &str, options: &str) {
    cluster.stop();
    let arguments = format!("up --data-dir data {options}");
    cluster.up = Process::spawn_program(program.as_ref(), cluster.path(), &arguments);
    cluster.up.wait_for_output("Ready");
}

pub fn get_deployments(api: &Api) -> Value {
    api.get_with_retries("/v1/deployments").expect_json()
}

fn get_last_epoch(api: &Api) -> u64 {
    api.complete_epoch()["epoch"].as_u64().unwrap()
}

fn list_result_names(summary: &Value) -> Vec<&str> {
    let results = summary["results"].as_object().into_iter().flatten();
    results.map(|(name, _)| name.as_str()).collect()
}

/// Runs `action` while `api` receives one batch after another, each of which must be saved at its
/// first attempt. Returns the last value of the key `counter`.
fn run_under_load(api: &Api, action: impl FnOnce()) -> i64 {
    struct StopGuard<'a>(&'a AtomicBool);
    impl Drop for StopGuard<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let values = (0..).take_while(|&it| it == 0 || !is_done.load(Ordering::Relaxed));
            let send_value = |&value: &i64| {
                let path = format!("/v1/events?producer=load&sequence={value}");
                api.post(&path, &set_value("counter", value).to_string())
                    .expect_json();
                std::thread::sleep(std::time::Duration::from_millis(10));
            };
            values.inspect(send_value).last().unwrap()
        });
        let guard = StopGuard(&is_done);
        action();
        drop(guard);
        writer.join().unwrap()
    })
}

#[test]
fn binary_is_replaced_under_load_and_the_other_nodes_follow() {
    let cluster = Cluster::start_program(FAULTY_JOB, 3, "epochs.interval_ms = 20");
    let apis = cluster.list_apis(5);
    let old_epoch = apis[0].send_epoch([set_value("key", 7)]);
    let old_summary = apis[0].wait_for_summary(old_epoch);
    let error = run_client(&cluster, CORRECTED_JOB, "deploy --upgrade --yes").unwrap_err();
    assert!(error.contains("no node that is up runs build"), "{error}");
    let join = format!("--join {}", cluster.ports.get_address(1));
    let arguments = format!("node --data-dir data/node-3 {join}");
    let error = run_program(CORRECTED_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("needs --upgrade"), "{error}");
    let mut processes = vec![start_node(
        &cluster,
        CORRECTED_JOB,
        3,
        &format!("{join} --spare --upgrade"),
    )];

    // The new node follows the active job's types.
    let flag = json!({"type": "flag", "key": "key"});
    (apis[3].post("/v1/events", &flag.to_string())).expect_error(400, "invalid_event");
    let epoch = get_last_epoch(&apis[3]);
    assert_eq!(apis[3].get_rows("values", epoch), [("key".to_owned(), 7)]);
    let error = run_client(&cluster, CORRECTED_JOB, "deploy --upgrade").unwrap_err();
    assert!(
        error.contains("the epochs from 0 up to the takeover need"),
        "{error}"
    );
    assert!(get_deployments(&apis[0])["latest"].is_null());

    // After 100 epochs, the candidate starts from a snapshot, which only the new binary can write.
    apis[0].wait_for_summary(120);
    let last_value = run_under_load(&apis[3], || {
        run_client(
            &cluster,
            CORRECTED_JOB,
            "deploy --upgrade --yes --accept-snapshot",
        )
        .unwrap();
    });
    let latest = &get_deployments(&apis[0])["latest"];
    assert!(latest["snapshot_epoch"].is_u64(), "{latest}");
    let first_epoch = latest["first_epoch"].as_u64().unwrap();

    // And the old nodes follow the new job's.
    let epoch = apis[0].send_epoch([&flag]);
    let expected_values = [("counter", format!("#{last_value}")), ("key", "#7".into())]
        .map(|(key, value)| (key.to_owned(), value));
    for api in [&apis[0], &apis[3]] {
        assert_eq!(api.get_rows("values", epoch), expected_values);
        assert_eq!(api.get_rows("flags", epoch), [("key".to_owned(), true)]);
        let lines = api.get(&format!("/v1/epochs/{first_epoch}/changes?results=values"));
        assert_eq!(lines.expect_json_lines()[0]["type"], "reset");
        let provisional = api.get_with_retries("/v1/provisional/results/values/key");
        assert_eq!(provisional.expect_json()["values"], json!(["#7"]));
        let mut events = api.subscribe("from_epoch=0", None);
        for expected_epoch in 0..=epoch {
            let summary = events.next().unwrap().data;
            assert_eq!(summary["epoch"], expected_epoch);
            assert_eq!(
                list_result_names(&summary).contains(&"flags"),
                expected_epoch >= first_epoch
            );
        }
    }
    assert_eq!(
        apis[3].get_rows("values", old_epoch),
        [("key".to_owned(), 7)]
    );

    processes.push(start_node(&cluster, CORRECTED_JOB, 4, &join));
    for index in 0..3 {
        apis[3].wait_until_healthy(5);
        cluster.kill_node(index);
        processes.push(start_node(&cluster, CORRECTED_JOB, index, ""));
    }
    apis[0].wait_until_healthy(5);
    wait_until("workers on the restarted nodes", || {
        get_deployments(&apis[0])["layout"]["node_count"].as_u64() >= Some(3)
    });
    processes.remove(0).stop(libc::SIGKILL);
    assert_eq!(
        apis[0].get_rows("values", get_last_epoch(&apis[0])),
        expected_values
    );
    assert_eq!(apis[0].wait_for_summary(old_epoch), old_summary);
    let path = format!("/v1/epochs/{old_epoch}/results/values");
    apis[0]
        .get_after_rebuild(&path)
        .expect_error(409, "job_version_unavailable");
}

#[test]
fn up_replaces_a_job_that_fails_from_its_first_incomplete_epoch() {
    for (event, reason) in [
        (json!({"type": "poison"}), "operator_failed"),
        (
            json!({"type": "count", "key": 1, "limit": u64::MAX}),
            "not_converged",
        ),
    ] {
        let options = "--set max_rounds_per_epoch=100";
        let mut cluster =
            Cluster::start_program_with_options(FAULTY_JOB, 3, MANUAL_SEAL_JOB, options);
        let api = cluster.get_api(0);
        let old_epoch = api.send_epoch([set_value("a", 1)]);
        let old_summary = api.wait_for_summary(old_epoch);
        let failed_epoch = api.send_epoch([event, set_value("a", 2)]);
        wait_for_block(&api, reason);

        restart_cluster(&mut cluster, CORRECTED_JOB, "--upgrade --yes");
        let expected_rows = [("a".to_owned(), "#2".to_owned())];
        assert_eq!(
            get_deployments(&api)["job_epochs"],
            json!([0, failed_epoch])
        );
        assert_eq!(api.get_rows("values", failed_epoch), expected_rows);

        run_client(&cluster, CORRECTED_JOB, "backup backup").unwrap();
        restart_cluster(&mut cluster, CORRECTED_JOB, "");
        assert_eq!(api.get_rows("values", get_last_epoch(&api)), expected_rows);
        cluster.stop();
        let arguments = format!(
            "up --restore backup --nodes 2 --port {}",
            cluster.ports.first_port
        );
        cluster.up = Process::spawn_program(CORRECTED_JOB.as_ref(), cluster.path(), &arguments);
        cluster.up.wait_for_output("Ready");
        assert_eq!(api.get_rows("values", get_last_epoch(&api)), expected_rows);
        assert_eq!(api.wait_for_summary(old_epoch), old_summary);
    }
}

#[test]
fn binary_that_rejects_saved_events_or_is_canceled_changes_nothing() {
    let cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([json!({"type": "allocate"})]));
    cluster.kill_node(2);
    let process = start_node(&cluster, CORRECTED_JOB, 2, "--upgrade");
    let error = run_client(&cluster, CORRECTED_JOB, "deploy --upgrade --yes").unwrap_err();
    assert!(
        error.contains("the event type rejects the saved batch"),
        "{error}"
    );

    // The candidate waits for its only node, which may fail right after the request.
    let build = &api.get("/v1/status").expect_json()["nodes"][2]["job_build"];
    let deployments = get_deployments(&api);
    let body = json!({"layout": deployments["layout"], "job_build": build, "is_confirmed": true});
    let request = api.create_request("PUT".parse().unwrap(), "/v1/deployments/2");
    gyre_testing::Reply::receive(request.body(body.to_string())).expect_json();
    drop(process);
    run_client(&cluster, FAULTY_JOB, "deploy --cancel").unwrap();
    let epoch = api.send_epoch([set_value("key", 7)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
    assert_eq!(
        get_deployments(&api)["job_builds"],
        deployments["job_builds"]
    );
}

#[test]
fn built_in_job_gains_a_result_and_keeps_its_history() {
    let follow =
        |source: u64, target: u64| json!({"type": "follow", "source": source, "target": target});
    let mut cluster = Cluster::start_program(
        BUILT_IN_JOB,
        3,
        "epochs.interval_ms = 0\nrank.iterations = 3",
    );
    let api = cluster.get_api(0);
    let old_epoch = api.send_epoch([follow(1, 2), follow(2, 1), follow(2, 3)]);
    let old_summary = api.wait_for_summary(old_epoch);
    let old_path = format!("/v1/epochs/{old_epoch}/accounts/2");
    let old_account = api.get(&old_path).expect_json();

    cluster.kill_node(2);
    let mut process = start_node(&cluster, MUTUAL_FOLLOWS, 2, "--upgrade");
    std::fs::write(cluster.path().join("large.toml"), "trending.top_k = 1000").unwrap();
    let error = run_client(
        &cluster,
        MUTUAL_FOLLOWS,
        "deploy --upgrade --job large.toml",
    )
    .unwrap_err();
    assert!(error.contains("in a cluster, got 1000"), "{error}");
    // No epoch is lost, so nothing needs a confirmation.
    run_client(&cluster, MUTUAL_FOLLOWS, "deploy --upgrade").unwrap();
    let epoch = api.send_epoch([follow(3, 2)]);
    let expected_rows = [(1, 2), (2, 1), (2, 3), (3, 2)];
    assert_eq!(api.get_rows("mutual", epoch), expected_rows);
    assert_eq!(list_result_names(&api.wait_for_summary(epoch)), ["mutual"]);
    let path = format!("/v1/epochs/{old_epoch}/results/mutual");
    api.get(&path).expect_error(404, "not_found");

    process.stop(libc::SIGKILL);
    wait_for_block(&api, "node_down");
    let epoch = api.send_epoch([follow(3, 4)]);
    restart_cluster(&mut cluster, MUTUAL_FOLLOWS, "");
    assert_eq!(api.get_rows("mutual", epoch), expected_rows);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    assert_eq!(api.get_after_rebuild(&old_path).expect_json(), old_account);
    assert_eq!(api.get_rows("mutual", epoch), expected_rows);

    restart_cluster(&mut cluster, BUILT_IN_JOB, "--upgrade --yes");
    let summary = api.complete_epoch();
    assert!(
        summary["results"].is_null() && summary["edge_count"] == 5,
        "{summary}"
    );
    assert_eq!(api.wait_for_summary(old_epoch), old_summary);
    let verify_epoch = |program, arguments: String| {
        run_client(&cluster, program, &format!("verify --epoch {arguments}"))
    };
    verify_epoch(BUILT_IN_JOB, old_epoch.to_string()).unwrap();
    verify_epoch(MUTUAL_FOLLOWS, format!("{old_epoch},{epoch},latest")).unwrap();
    let error = verify_epoch(BUILT_IN_JOB, epoch.to_string()).unwrap_err();
    assert!(error.contains("--built-in-only"), "{error}");
    let output = verify_epoch(BUILT_IN_JOB, format!("{epoch} --built-in-only")).unwrap();
    assert!(output.contains("NOT CHECKED"), "{output}");
}

#[test]
fn pruning_frees_the_log_while_epochs_of_a_former_binary_are_retained() {
    let mut cluster = Cluster::start_program(CORRECTED_JOB, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let mut program = CORRECTED_JOB.to_owned();
    for (round, name) in (0..).zip(["second-build", "third-build"]) {
        for value in 0..5 {
            api.wait_for_summary(api.send_epoch([set_value(&round.to_string(), value)]));
        }
        program = copy_as_other_build(cluster.path(), &program, name)
            .display()
            .to_string();
        restart_cluster(&mut cluster, &program, "--upgrade --yes");
    }
    assert_eq!(get_deployments(&api)["job_epochs"], json!([0, 6, 11]));
    api.complete_epoch();
    run_client(&cluster, &program, "prune --before-epoch 8").unwrap();
    wait_until("a snapshot", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] == 8
    });

    // A declaration applies to the active binary.
    cluster.stop();
    let program = copy_as_other_build(cluster.path(), &program, "fourth-build");
    let error = run_program(&program, cluster.path(), "up --data-dir data").unwrap_err();
    let option = error.split('`').find(|it| it.starts_with("--accept-build"));
    let arguments = format!("up --data-dir data {}", option.unwrap());
    cluster.up = Process::spawn_program(&program, cluster.path(), &arguments);
    cluster.up.wait_for_output("Ready");
    run_client(&cluster, CORRECTED_JOB, "deploy --group base=2").unwrap();
    let expected_rows = ["0", "1"].map(|key| (key.to_owned(), "#4".to_owned()));
    assert_eq!(api.get_rows("values", get_last_epoch(&api)), expected_rows);
    assert_eq!(get_deployments(&api)["job_epochs"], json!([0, 6, 11]));
}

#[test]
fn node_that_missed_an_upgrade_declares_its_build_for_the_active_binary() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
    let view_path = cluster.path().join("data/node-0/view");
    let stale_view = std::fs::read(&view_path).unwrap();
    restart_cluster(&mut cluster, CORRECTED_JOB, "--upgrade --yes");
    cluster.get_api(1).wait_until_healthy(3);
    cluster.kill_node(0);

    let program = copy_as_other_build(cluster.path(), CORRECTED_JOB, "third-build");
    let run_node = |program: &std::path::Path, options: &str| {
        std::fs::write(&view_path, &stale_view).unwrap();
        let arguments = format!("node --data-dir data/node-0 {options}");
        Process::spawn_program(program, cluster.path(), &arguments)
    };
    let format_option = |program: &std::path::Path| {
        let build = xxhash_rust::xxh3::xxh3_64(&std::fs::read(program).unwrap());
        format!("--accept-build {build:016x}")
    };
    let former_program = copy_as_other_build(cluster.path(), FAULTY_JOB, "former-build");
    let (_, output) = run_node(&former_program, &format_option(&former_program)).wait_for_exit();
    assert!(output.contains("--accept-build needs the name"), "{output}");

    let _node = run_node(&program, &format_option(&program));
    cluster.get_api(0).wait_until_ready();
    let builds = &get_deployments(&cluster.get_api(1))["job_builds"];
    assert_eq!(builds.as_array().unwrap().len(), 2, "{builds}");
}

#[test]
fn events_are_refused_while_no_node_has_the_active_event_type() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    cluster.stop();
    let mut node = start_node(&cluster, CORRECTED_JOB, 0, "--upgrade");
    let flag = json!({"type": "flag", "key": "key"});
    (api.post("/v1/events", &flag.to_string())).expect_error(503, "refused");
    node.stop(libc::SIGTERM);

    cluster.restart();
    let epoch = api.send_epoch([set_value("key", 7)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
}

#[test]
fn up_takes_over_the_nodes_of_a_running_up() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 3, "epochs.interval_ms = 20");
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    let arguments = "up --data-dir data --upgrade --yes";
    let error = run_program(MUTUAL_FOLLOWS.as_ref(), cluster.path(), arguments).unwrap_err();
    assert!(error.contains("cannot read the events"), "{error}");

    let first_pid = cluster.get_pid(0);
    let mut up = Process::spawn_program(CORRECTED_JOB.as_ref(), cluster.path(), arguments);
    up.wait_for_output("Ready");
    let output = up.get_output();
    let positions = [
        "node-2 with",
        "is active from",
        "node-0 with",
        "node-1 with",
    ]
    .map(|it| output.find(it).unwrap());
    assert!(positions.is_sorted(), "{output}");
    assert_ne!(cluster.get_pid(0), first_pid);
    cluster.stop();
    api.wait_until_healthy(3);
    assert_eq!(
        api.get_rows("values", get_last_epoch(&api)),
        [("key".to_owned(), "#7".to_owned())]
    );
    let error =
        run_program(CORRECTED_JOB.as_ref(), cluster.path(), "up --data-dir data").unwrap_err();
    assert!(error.contains("another `gyre up` is using"), "{error}");
}

#[test]
fn up_continues_if_a_later_deployment_replaces_the_outcome_of_its_upgrade() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    cluster.stop();
    let arguments = format!("{} --upgrade --yes", cluster.up_arguments);
    cluster.up = Process::spawn_program(CORRECTED_JOB.as_ref(), cluster.path(), &arguments);
    cluster.up.wait_for_output("deployment 1 ");
    pause_process(cluster.up.pid());
    let outcomes = ["deploy", "deploy --workers-per-node 1"]
        .map(|arguments| run_client(&cluster, CORRECTED_JOB, arguments));
    send_signal(cluster.up.pid(), libc::SIGCONT);
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    cluster.up.wait_for_output("Ready");
}

#[test]
fn upgrade_after_a_change_of_the_settings_needs_no_further_seal() {
    // Only the seal of epoch 0 asks for a checkpoint.
    let options = "--set checkpoint_interval=1h";
    let mut cluster =
        Cluster::start_program_with_options(BUILT_IN_JOB, 1, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    api.wait_for_summary(epoch);
    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 3").unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    restart_cluster(
        &mut cluster,
        MUTUAL_FOLLOWS,
        &format!("--upgrade --yes {options}"),
    );
    assert_eq!(get_deployments(&api)["latest"]["first_epoch"], epoch + 1);
    assert_eq!(get_last_epoch(&api), epoch + 1);
}

#[test]
fn epoch_whose_binary_is_only_on_a_down_member_has_only_built_in_results() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    api.wait_for_summary(epoch);
    run_client(&cluster, MUTUAL_FOLLOWS, "deploy --upgrade built-in --yes").unwrap();
    let _processes = [0, 1].map(|index| {
        api.wait_until_healthy(3);
        cluster.kill_node(index);
        start_node(&cluster, BUILT_IN_JOB, index, "--upgrade")
    });
    api.wait_until_healthy(3);
    cluster.kill_node(2);
    for suffix in ["results/mutual", "results/mutual/1", "changes"] {
        let path = format!("/v1/epochs/{epoch}/{suffix}");
        wait_until(&format!("409 for {path}"), || api.get(&path).status == 409);
        api.get_with_retries(&path)
            .expect_error(409, "job_version_unavailable");
    }
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/accounts/2"));
    assert_eq!(reply.expect_json()["community"], "1");
}

fn start_deployment(api: &Api, mut body: Value) {
    body["layout"] = get_deployments(api)["layout"].take();
    let request = api.create_request("PUT".parse().unwrap(), "/v1/deployments/1");
    gyre_testing::Reply::receive(request.body(body.to_string())).expect_json();
}

#[test]
fn up_with_upgrade_continues_a_deployment_of_its_own_binary() {
    for (program, parameters) in [
        (FAULTY_JOB, json!({"scale": 2})),
        (CORRECTED_JOB, json!({})),
    ] {
        let mut cluster = Cluster::start_program(FAULTY_JOB, 3, MANUAL_SEAL_JOB);
        let api = cluster.get_api(0);
        api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
        cluster.kill_node(2);
        let process = start_node(&cluster, program, 2, "--upgrade");
        let active_build = get_deployments(&api)["job_builds"][0].take();
        let build = gyre_testing::wait_for("the node's build in the view", || {
            let mut status = api.get_with_retries("/v1/status").expect_json();
            let build = status["nodes"][2]["job_build"].take();
            ((build == active_build) == (program == FAULTY_JOB)).then_some(build)
        });
        let job = json!({"parameters": parameters});
        start_deployment(
            &api,
            json!({"job": job, "job_build": build, "is_confirmed": true}),
        );
        drop(process);
        restart_cluster(&mut cluster, program, "--upgrade --yes");
        let output = run_client(&cluster, program, "deploy").unwrap();
        assert!(output.contains("deployment 1 is active"), "{output}");
    }
}

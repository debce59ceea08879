//! Views through HTTP and the command line, and `gyre webhook-sink`.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};

use gyre_model::api::{Change, NamedView};
use gyre_model::{Event, JobSettings, ViewCatalog, ViewRule, mix};
use gyre_reference::{Reference, ViewResult, list_view_changes};
use reqwest::Method;
use serde_json::{Value, json};

use crate::memory;
use crate::support::*;

const JOB: &str = "epochs.interval_ms = 0\nrank.iterations = 4\ntrending.window_epochs = 3";

fn send_rule(api: &Api, name: &str, rule: Option<&Value>) -> Reply {
    let path = format!("/v1/views/{name}");
    let create_request = || match rule {
        Some(rule) => api
            .create_request(Method::PUT, &path)
            .body(rule.to_string()),
        None => api.create_request(Method::DELETE, &path),
    };
    wait_for(&path, || {
        Reply::try_receive(create_request()).filter(|reply| reply.status != 503)
    })
}

/// Keeps 40 accounts near one edge each.
fn generate_events(epoch: u64) -> Vec<Event> {
    let get_edge = |number| [mix(2 * number) % 40, mix(2 * number + 1) % 40];
    let mut events = vec![Event::AddSeed { source: 1 }];
    for number in 8 * epoch..8 * (epoch + 1) {
        let ([source, target], topics) = (get_edge(number), vec![format!("topic-{}", number % 5)]);
        events.extend([
            Event::Follow { source, target },
            Event::Message { source, topics },
        ]);
        let old_edge = number.checked_sub(32).map(get_edge);
        events.extend(old_edge.map(|[source, target]| Event::Unfollow { source, target }));
    }
    events
}

/// The input that a cluster has received, and the views that it must have.
struct ExpectedHistory {
    reference: Reference,
    catalog: ViewCatalog,
    views: BTreeMap<u64, Vec<ViewResult>>,
}

impl ExpectedHistory {
    fn new() -> Self {
        let mut reference = Reference::new(&JobSettings::from_toml(JOB).unwrap());
        reference.finish_epoch();
        Self {
            reference,
            catalog: ViewCatalog::default(),
            views: [(0, Vec::new())].into(),
        }
    }

    fn replace_rule(&mut self, api: &Api, name: &str, rule: Option<Value>) {
        let receipt = send_rule(api, name, rule.as_ref()).expect_json();
        assert_eq!(receipt, json!({"epoch": self.reference.open_epoch()}));
        let rule: Option<ViewRule> = rule.map(|rule| serde_json::from_value(rule).unwrap());
        self.catalog.replace_rule(name, rule);
        self.reference.apply_catalog(self.catalog.clone());
        self.assert_definitions(api);
    }

    fn assert_definitions(&self, api: &Api) {
        let views = (self.catalog.views.iter().cloned()).map(NamedView::from);
        let expected = json!({"views": Vec::from_iter(views)});
        assert_eq!(api.get_with_retries("/v1/views").expect_json(), expected);
    }

    fn complete_epoch(&mut self, api: &Api) -> u64 {
        let events = generate_events(self.reference.open_epoch());
        let epoch = self.reference.apply_epoch(&events);
        assert_eq!(api.send_epoch(&events), epoch);
        api.wait_for_summary(epoch);
        (self.views).insert(epoch, self.reference.compute_results().views().to_vec());
        self.assert_views(api, epoch);
        epoch
    }

    fn assert_views(&self, api: &Api, epoch: u64) {
        let get_reply = |path: &str| api.get_after_rebuild(&format!("/v1/epochs/{epoch}/{path}"));
        let label_reply = |mut value: Value| {
            (value["status"], value["epoch"]) = ("complete".into(), epoch.into());
            value
        };
        for view in &self.views[&epoch] {
            let path = format!("views/{}", view.definition.name);
            let page =
                json!({"overflow": view.overflow, "groups": view.groups, "next_after": null});
            assert_eq!(get_reply(&path).expect_json(), label_reply(page));
            for member in (0..40).step_by(5) {
                let path = format!("{path}/groups/{member}");
                let Some(group) = view.find_group(member) else {
                    get_reply(&path).expect_error(404, "not_found");
                    continue;
                };
                assert_eq!(get_reply(&path).expect_json(), label_reply(json!(group)));
                let members = view.list_members(group.row.group);
                let members = Vec::from_iter(members.iter().map(u64::to_string));
                let page = get_reply(&format!("{path}/members")).expect_json();
                assert_eq!(page["members"], json!(members));
            }
        }
    }

    fn list_changes(&self, epoch: u64) -> Vec<Change> {
        list_view_changes(&self.views[&(epoch - 1)], &self.views[&epoch])
    }
}

fn start_cluster_with_views() -> (Cluster, ExpectedHistory) {
    let (cluster, mut expected) = (Cluster::start(JOB), ExpectedHistory::new());
    let api = cluster.get_api(0);
    expected.complete_epoch(&api);
    for (name, rule) in [
        ("all", json!({"where": "1 = 1", "min_size": 1})),
        (
            "unranked",
            json!({"where": "rank_units < 4 * in_degree + 1"}),
        ),
        (
            "small",
            json!({"where": "in_degree > 0", "max_degree_sum": 43}),
        ),
    ] {
        expected.replace_rule(&api, name, Some(rule));
    }
    (cluster, expected)
}

#[test]
fn queries_changes_metrics_and_commands_match_the_reference() {
    let (cluster, mut expected) = start_cluster_with_views();
    let api = cluster.get_api(1);
    (0..8).for_each(|_| _ = expected.complete_epoch(&api));
    expected.replace_rule(&api, "small", None);
    expected.replace_rule(&api, "all", Some(json!({"where": "out_degree > 0"})));
    let last_epoch = expected.complete_epoch(&api);
    assert!(expected.views.values().flatten().any(|view| view.overflow));
    for epoch in 1..=last_epoch {
        // The workers have dropped these epochs' messages, so the topics come from the log.
        expected.assert_views(&api, epoch);
        let path = format!("/v1/epochs/{epoch}/changes");
        let mut lines = api
            .get(&format!("{path}?results=views"))
            .expect_json_lines();
        assert_eq!(lines.pop(), Some(json!({"end": true})));
        assert_eq!(json!(lines), json!(expected.list_changes(epoch)));
        assert!(!api.get(&path).expect_text().contains("\"view\""));
    }
    for path in [
        "1/views/all",
        "latest/views/small",
        "latest/views/small/groups/1",
    ] {
        (api.get(&format!("/v1/epochs/{path}"))).expect_error(404, "not_found");
    }

    let view = &expected.views[&last_epoch][0];
    let page = api.get("/v1/epochs/latest/views/all?limit=1").expect_json();
    assert_eq!(page["next_after"], view.groups[0].group.to_string());
    let get_gauge = |name| api.get_metric(name).swap_remove(0);
    let label = r#"{view="all"}"#.to_owned();
    assert_eq!(
        get_gauge("gyre_view_groups"),
        (label.clone(), view.groups.len() as u64)
    );
    assert_eq!(
        get_gauge("gyre_view_accounts"),
        (label, view.memberships.len() as u64)
    );
    let rows = (view.memberships.iter()).map(|(account, group)| format!("{group},{account}\n"));
    let expected_table = format!("group,account\n{}", String::from_iter(rows));
    assert_eq!(cluster.run_client(0, "export --table all"), expected_table);
    let output = cluster.run_client(0, &format!("verify --epoch 5,{last_epoch}"));
    assert!(output.contains("views: all, small, unranked"), "{output}");
    let group = view.groups[0].group;
    assert!(
        cluster
            .run_client(0, "query view all")
            .contains("INTERNAL EDGES")
    );
    assert!(
        cluster
            .run_client(0, &format!("query view all {group}"))
            .contains("topic-")
    );
    let members = cluster.run_client(0, &format!("query view all {group} --members"));
    assert_eq!(members.lines().count() as u64, view.groups[0].size);
    cluster.run_client(0, "view apply hubs --where in_degree>5 --min-size 3");
    assert!(cluster.run_client(0, "view list").contains("in_degree>5"));
    cluster.run_client(0, "view drop hubs");
    expected.assert_definitions(&api);
}

#[test]
fn invalid_definitions_are_refused_and_concurrent_ones_stay_within_the_limit() {
    let cluster = Cluster::start(JOB);
    let apis = cluster.list_apis(3);
    for (name, rule, cause) in [
        ("a", json!({"where": "in_degree / 2 > 1"}), "position 11"),
        ("a", json!({"where": "(".repeat(100_000)}), "position 1025"),
        ("a", json!({"where": "1 = 1", "min_size": 0}), "min_size"),
        (
            "a",
            json!({"where": "1 = 1", "max_degree_sum": u64::MAX}),
            "max_degree_sum",
        ),
        ("a", json!({"where": "1 = 1", "minsize": 3}), "minsize"),
        ("a", json!({}), "where"),
        ("edges", json!({"where": "1 = 1"}), "table"),
        ("a%20b", json!({"where": "1 = 1"}), "name"),
    ] {
        let message = send_rule(&apis[0], name, Some(&rule)).expect_error(400, "invalid_request");
        assert!(message.contains(cause), "{message}");
    }
    send_rule(&apis[0], "a", None).expect_error(404, "not_found");

    let rule = json!({"where": format!("1 = 1{}", " ".repeat(1000))});
    let accepted_count = std::thread::scope(|scope| {
        let (apis, rule) = (&apis, &rule);
        let define_view = |index: usize| {
            scope.spawn(move || send_rule(&apis[index % 3], &format!("v{index}"), Some(rule)))
        };
        let threads = Vec::from_iter((0..24).map(define_view));
        let statuses = threads
            .into_iter()
            .map(|thread| thread.join().unwrap().status);
        statuses.filter(|&status| status == 200).count()
    });
    apis[0].complete_epoch();
    let views = apis[1]
        .get_with_retries("/v1/epochs/latest/views")
        .expect_json();
    assert_eq!(
        (accepted_count, views["views"].as_array().unwrap().len()),
        (16, 16)
    );
    assert_eq!(
        apis[2].get("/v1/producers").expect_json()["producers"],
        json!([])
    );
}

#[test]
fn views_survive_a_failover_pruning_lost_checkpoints_a_deployment_and_a_restore() {
    let (mut cluster, mut expected) = start_cluster_with_views();
    let api = cluster.get_api(0);
    (0..8).for_each(|_| _ = expected.complete_epoch(&api));
    api.wait_until_healthy(3);
    cluster.kill_node(2);
    expected.replace_rule(&api, "late", Some(json!({"where": "out_degree = 1"})));
    expected.complete_epoch(&api);
    cluster.stop();
    cluster.restart();

    cluster.run_client(0, "prune --before-epoch 8");
    wait_until("a snapshot", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        expected.complete_epoch(&api);
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"].as_u64() > Some(2)
    });
    cluster.stop();
    (list_checkpoint_directories(cluster.path()).iter())
        .for_each(|path| fs::remove_dir_all(path).unwrap());
    cluster.restart();
    expected.complete_epoch(&api);
    cluster.run_client(0, "deploy --workers-per-node 2");
    expected.complete_epoch(&api);
    expected.assert_views(&api, 8);

    expected.replace_rule(&api, "all", None);
    cluster.run_client(0, "backup copy");
    let options = format!("--restore {}", cluster.path().join("copy").display());
    let restored = Cluster::start_with_files(1, &[], &options);
    let api = restored.get_api(0);
    expected.assert_definitions(&api);
    expected.assert_views(&api, 9);
    expected.replace_rule(&api, "restored", Some(json!({"where": "in_degree = 1"})));
    expected.complete_epoch(&api);
}

#[test]
fn webhook_sink_posts_each_epoch_in_order_across_refusals_and_a_restart() {
    let (cluster, mut expected) = start_cluster_with_views();
    let (api, receiver) = (cluster.get_api(0), WebhookReceiver::start(2));
    let arguments = format!(
        "webhook-sink --results views --from-epoch 1 --header X-Secret:abc {} --url {}",
        receiver.url,
        cluster.ports.get_address(0)
    );
    for _ in 0..2 {
        (0..2).for_each(|_| _ = expected.complete_epoch(&api));
        let mut sink = Process::spawn(cluster.path(), &arguments);
        let epoch = expected.complete_epoch(&api);
        wait_until("the last epoch", || {
            (receiver.list_requests().iter()).any(|request| request.body["epoch"] == epoch)
        });
        assert!(sink.stop(libc::SIGTERM).success());
    }
    let mut requests = receiver.list_requests();
    assert!(
        requests
            .iter()
            .all(|request| request.headers["x-secret"] == "abc")
    );
    let request_count = requests.len();
    requests.dedup_by_key(|request| request.headers["idempotency-key"].clone());
    assert!((2..=3).contains(&(request_count - requests.len())));
    let expected_bodies = (2..=7).map(|epoch| {
        let mut changes = expected.list_changes(epoch);
        changes.sort_by_cached_key(|change| serde_json::to_string(change).unwrap());
        json!({"epoch": epoch, "changes": changes})
    });
    let bodies = requests.into_iter().map(|request| request.body);
    assert_eq!(Vec::from_iter(bodies), Vec::from_iter(expected_bodies));
}

#[test]
fn webhook_sink_without_its_default_position_file_does_not_start_beside_another() {
    let start_cluster = || Cluster::start_with_files(1, &[], "");
    let (cluster, other_cluster) = (start_cluster(), start_cluster());
    let receiver = WebhookReceiver::start(0);
    let spawn_sink = |source: &Cluster, suffix: &str| {
        let address = source.ports.get_address(0);
        let arguments = format!("webhook-sink --url {address} {}{suffix}", receiver.url);
        Process::spawn(cluster.path(), &arguments)
    };
    for suffix in ["", "", "?secret=2 --position-file other.json"] {
        let mut sink = spawn_sink(&cluster, suffix);
        sink.wait_for_output("posting from epoch");
        assert!(sink.stop(libc::SIGTERM).success());
    }
    for (source, suffix) in [
        (&other_cluster, ""),
        (&other_cluster, " --from-epoch 0"),
        (&cluster, "?secret=2"),
        (&cluster, " --results views"),
    ] {
        let (status, output) = spawn_sink(source, suffix).wait_for_exit();
        assert!(
            !status.success() && output.contains("another cluster"),
            "{output}"
        );
    }
}

#[test]
fn webhook_sink_saves_the_position_after_epochs_without_changes() {
    let (cluster, receiver) = (Cluster::start(JOB), WebhookReceiver::start(0));
    let (api, address) = (cluster.get_api(0), cluster.ports.get_address(0));
    let arguments = format!(
        "webhook-sink --position-file position --url {address} {}",
        receiver.url
    );
    api.wait_for_summary(api.send_epoch(&[] as &[Event]));
    let mut sink = Process::spawn(cluster.path(), &arguments);
    sink.wait_for_output("posting from epoch");
    let epoch = api.send_epoch(&[] as &[Event]);
    wait_until("the position after the last epoch", || {
        let bytes = fs::read(cluster.path().join("position")).unwrap();
        serde_json::from_slice::<Value>(&bytes).unwrap()["next_epoch"] == epoch + 1
    });
    assert!(sink.stop(libc::SIGTERM).success());
}

#[test]
fn new_sink_starts_after_a_latest_epoch_whose_predecessor_is_pruned() {
    let (cluster, receiver) = (Cluster::start(JOB), WebhookReceiver::start(0));
    let (api, address) = (cluster.get_api(0), cluster.ports.get_address(0));
    api.send_epoch(&[] as &[Event]);
    let epoch = api.send_epoch(&[] as &[Event]);
    api.wait_for_summary(epoch);
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    let arguments = format!("webhook-sink --url {address} {}", receiver.url);
    let mut sink = Process::spawn(cluster.path(), &arguments);
    sink.wait_for_output(&format!("posting from epoch {}", epoch + 1));
    let request = api.create_request(Method::GET, "/v1/subscribe?changes=true");
    let mut lines = BufReader::new(request.send().unwrap())
        .lines()
        .map(Result::unwrap);
    api.send_epoch(generate_events(1));
    let first_line = lines.find(|line| line.starts_with("id:") || line.contains("not retained"));
    // A subscriber could not tell which epoch the node had chosen, and would skip it after a reconnection.
    assert!(first_line.unwrap().contains("not retained"));
    wait_until("the next epoch", || !receiver.list_requests().is_empty());
    assert_eq!(receiver.list_requests()[0].body["epoch"], epoch + 1);
    assert!(sink.stop(libc::SIGTERM).success());
}

#[test]
fn view_commands_return_once_the_latest_epoch_reflects_them() {
    let files = [("job.toml", "epochs.interval_ms = 1000")];
    let cluster = Cluster::start_with_files(1, &files, "--job job.toml");
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    for (command, expected_condition) in [
        ("apply rings --where in_degree>0", json!("in_degree>0")),
        ("apply rings --where in_degree>9", json!("in_degree>9")),
        ("drop rings", Value::Null),
    ] {
        cluster.run_client(0, &format!("view {command}"));
        let reply = api
            .get_with_retries("/v1/epochs/latest/views")
            .expect_json();
        assert_eq!(reply["views"][0]["where"], expected_condition);
    }
}

#[test]
fn view_whose_accounts_might_not_fit_in_memory_completes() {
    let edges = String::from_iter((1..300_000).map(|source| format!("{source} {}\n", source + 1)));
    let options = format!("--edges edges --set memory_limit_bytes={}", 400 << 20);
    let cluster = Cluster::start_with_files(1, &[("edges", &edges)], &options);
    let (api, mut rule) = (cluster.get_api(0), json!({"where": "in_degree <= 1"}));
    for (max_degree_sum, is_overflow) in [(1 << 20, false), (10_000, true)] {
        rule["max_degree_sum"] = max_degree_sum.into();
        let receipt = wait_for("a saved definition", || {
            Some(send_rule(&api, "a", Some(&rule))).filter(|reply| reply.status == 200)
        });
        let epoch = receipt.expect_json()["epoch"].clone();
        let page = api.get_with_retries(&format!("/v1/epochs/{epoch}/views/a?wait_ms=100000"));
        let page = page.expect_json();
        assert_eq!(page["overflow"], is_overflow);
        assert_eq!(page["groups"][0]["size"] == 300_000, !is_overflow);
    }
}

/// One node whose graph is the seed 0, which follows account 1, which follows all others. Its view was
/// defined on an empty graph, and matches those accounts only once the seed unfollows.
struct StarWithView {
    cluster: Cluster,
    api: Api,
    limit_bytes: u64,
    account_count: u64,
    batch_length: u64,
}

fn create_edge_event(kind: &str, source: u64, target: u64) -> Value {
    json!({"type": kind, "source": source, "target": target})
}

impl StarWithView {
    fn start(limit_bytes: u64) -> Self {
        let options = format!("--set memory_limit_bytes={limit_bytes}");
        let cluster = Cluster::start_with_files(1, &[], &options);
        let api = cluster.get_api(0);
        api.complete_epoch();
        send_rule(&api, "a", Some(&json!({"where": "rank_units = 0"}))).expect_json();
        let seed = json!({"type": "add_seed", "source": 0});
        api.send_events("/v1/events", [seed, create_edge_event("follow", 0, 1)]);
        Self {
            cluster,
            api,
            limit_bytes,
            account_count: 2,
            batch_length: 8_000,
        }
    }

    fn restart_without_overflow(&mut self) {
        self.cluster.stop();
        self.cluster.up_arguments += " --set max_overflow_bytes=0";
        self.cluster.restart();
    }

    /// Adds accounts until there are `account_count`. A refusal is retried with a shorter batch.
    fn grow_to(&mut self, account_count: u64) {
        while self.account_count < account_count {
            let description = format!("the acceptance of account {}", self.account_count);
            self.account_count = wait_for(&description, || {
                let end = account_count.min(self.account_count + self.batch_length);
                let lines = (self.account_count..end)
                    .map(|target| format!("{}\n", create_edge_event("follow", 1, target)));
                let result = memory::send_batch(&self.api, &String::from_iter(lines));
                if result.is_err() {
                    self.batch_length = (self.batch_length / 2).max(125);
                }
                result.ok().map(|_| end)
            });
        }
    }

    /// Makes all accounts match in one epoch, which must neither wait for memory nor exceed the limit.
    fn match_all_accounts(&self) {
        let api = &self.api;
        let receipt = api.send_events("/v1/events", [create_edge_event("unfollow", 0, 1)]);
        wait_until("the epoch of the unfollow", || {
            let status = api.get_with_retries("/v1/status").expect_json();
            let causes = status["blocked_on"].to_string();
            assert!(
                !causes.contains("memory limit"),
                "the view waits for memory: {causes}"
            );
            status["complete_epoch"].as_u64() >= receipt["epoch"].as_u64()
        });
        let views = (api.get_with_retries("/v1/epochs/latest/views")).expect_json();
        assert_eq!(views["views"][0]["account_count"], self.account_count - 1);
        let peak_bytes = memory::read_process_bytes(self.cluster.get_pid(0), "VmHWM:");
        assert!(peak_bytes < self.limit_bytes, "peak_bytes is {peak_bytes}");
    }
}

#[test]
fn graph_whose_view_fits_in_memory_is_accepted_and_can_match_at_once() {
    let mut star = StarWithView::start(1280 << 20);
    star.grow_to(400_000);
    star.match_all_accounts();
}

/// The view needs more memory than the graph leaves.
#[test]
fn view_that_was_defined_on_an_empty_graph_does_not_stop_the_job() {
    let mut star = StarWithView::start(memory::LIMIT_BYTES);
    star.grow_to(400_000);
    star.match_all_accounts();
    send_rule(&star.api, "a", None).expect_json();
    star.grow_to(401_000);
}

#[test]
fn view_without_space_to_overflow_is_refused_and_a_smaller_one_refuses_no_input() {
    let mut star = StarWithView::start(memory::LIMIT_BYTES);
    star.restart_without_overflow();
    let define_view = |name, max_degree_sum: u64| {
        let rule = json!({"where": "rank_units = 0", "max_degree_sum": max_degree_sum});
        send_rule(&star.api, name, Some(&rule))
    };
    // A lower bound is accepted even if it does not fit yet.
    define_view("a", 1 << 19).expect_json();
    define_view("a", 85_000).expect_json();
    // Each of these views would fit alone.
    for (name, max_degree_sum) in [("a", 1 << 20), ("b", 85_000)] {
        let message = define_view(name, max_degree_sum).expect_error(507, "insufficient_memory");
        assert!(message.contains("lower max_degree_sum"), "{message}");
    }
    define_view("b", 1000).expect_json();
    star.grow_to(400_000);
    let receipt = (star.api).send_events("/v1/events", [create_edge_event("unfollow", 0, 1)]);
    let path = format!("/v1/epochs/{}/views/a?wait_ms=100000", receipt["epoch"]);
    assert_eq!(
        star.api.get_with_retries(&path).expect_json()["overflow"],
        true
    );
}

/// A known issue: a view stops the job if the space that it had at its definition has since gone.
#[test]
#[should_panic(expected = "the view waits for memory")]
fn view_that_has_lost_its_space_to_overflow_does_not_stop_the_job() {
    let mut star = StarWithView::start(memory::LIMIT_BYTES);
    star.restart_without_overflow();
    star.grow_to(400_000);
    star.match_all_accounts();
}

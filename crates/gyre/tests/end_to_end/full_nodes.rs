//! Random events, queries and faults on nodes that hold between 50% and 79% of their memory limit.
//!
//! Each scenario asserts that accepted input completes, that a worker can be restored within a tenth
//! above its size, that no request ends a node, that a refusal ends by itself, and that results are exact.
//! `GYRE_FULL_NODE_SEEDS=100..200` selects other scenarios than the few that run by default.

use std::time::Duration;

use gyre_model::{Event, mix};
use reqwest::Method;
use serde_json::{Value, json};

use crate::memory::{NO_RESERVE_OPTION, assert_peaks_below, read_process_bytes, send_batch};
use crate::support::{Api, Cluster, Reply, wait_for, wait_until};

/// It exceeds the epochs for which removed edges keep their memory.
const WINDOW_EPOCHS: u64 = 1000;
const CONCURRENT_SCENARIO_COUNT: usize = 4;

/// The time after which the metric of a node's usage shows a change.
const SAMPLING_DELAY: Duration = Duration::from_secs(1);

/// The limit while the state is loaded. Like every final one, it is too small for huge pages.
const INITIAL_LIMIT_BYTES: u64 = 1000 << 20;

/// The loaded accounts start here, so that a follow of a smaller id renames their community.
const FIRST_ACCOUNT: u64 = 1000;
const AUTHOR_COUNT: u64 = 100;
const BATCH_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
enum Shape {
    Pairs,
    Star,
    ShortTopics,
    Dense,
    Chain,
    LongTopics,
}

impl Shape {
    const ALL: [Self; 6] = [
        Self::Pairs,
        Self::Star,
        Self::ShortTopics,
        Self::Dense,
        Self::Chain,
        Self::LongTopics,
    ];

    /// Returns events whose state takes about 100 MiB.
    fn generate_events(self, seed: u64) -> Vec<Event> {
        let list_follows = |count, get_edge: &dyn Fn(u64) -> (u64, u64)| {
            let edges = (0..count).map(get_edge);
            Vec::from_iter(edges.map(|(source, target)| Event::Follow {
                source: FIRST_ACCOUNT + source,
                target: FIRST_ACCOUNT + target,
            }))
        };
        let list_messages = |count, width: usize| {
            Vec::from_iter((0..count).map(|index: u64| Event::Message {
                source: FIRST_ACCOUNT + index % AUTHOR_COUNT,
                topics: Vec::from_iter((0..50).map(|it| format!("{:0width$}", 50 * index + it))),
            }))
        };
        match self {
            Self::Pairs => list_follows(150_000, &|index| (2 * index, 2 * index + 1)),
            Self::Star => list_follows(400_000, &|index| (0, index + 1)),
            Self::Chain => list_follows(150_000, &|index| (index, index + 1)),
            Self::Dense => list_follows(800_000, &|index| (index / 8, mix(seed ^ index) % 100_000)),
            Self::ShortTopics => list_messages(6000, 1),
            Self::LongTopics => list_messages(2000, 250),
        }
    }
}

/// A name for the output, and what the scenario does.
type Action = (&'static str, fn(&mut Scenario));

const ACTIONS: [Action; 11] = [
    ("new seed", |it| {
        it.send_events(
            &[Event::AddSeed {
                source: FIRST_ACCOUNT,
            }],
            false,
        )
    }),
    ("removed seed", |it| {
        it.send_events(
            &[Event::RemoveSeed {
                source: FIRST_ACCOUNT,
            }],
            false,
        )
    }),
    ("renamed communities", Scenario::rename_communities),
    ("messages", Scenario::send_messages),
    ("unfollows", Scenario::send_unfollows),
    ("deleted hub", |it| {
        it.send_events(
            &[Event::DeleteAccount {
                source: FIRST_ACCOUNT,
            }],
            false,
        )
    }),
    ("view", |it| {
        it.send_view(Method::PUT, &json!({"where": "in_degree < 9"}).to_string())
    }),
    ("queries", |it| it.run_queries()),
    ("further queries", |it| it.run_queries()),
    ("crash", |it| it.restart_cluster(true, "")),
    ("restart", |it| it.restart_cluster(false, "")),
];

struct Scenario {
    seed: u64,
    cluster: Cluster,
    node_count: usize,
    api: Api,
    limit_bytes: u64,
    /// The unfollow of each follow that was sent.
    unfollows: Vec<Event>,
    last_input_epoch: u64,
    /// The last epoch in which topics were loaded.
    last_message_epoch: u64,
    checked_epochs: Vec<String>,
}

fn format_batches(events: &[Event]) -> Vec<String> {
    let mut batches = vec![String::new()];
    for event in events {
        if batches.last().unwrap().len() >= BATCH_BYTES {
            batches.push(String::new());
        }
        *batches.last_mut().unwrap() += &(serde_json::to_string(event).unwrap() + "\n");
    }
    batches
}

impl Scenario {
    fn start(seed: u64) -> Self {
        let node_count = if seed % 5 == 3 { 3 } else { 1 };
        let job = format!("epochs.interval_ms = 20\ntrending.window_epochs = {WINDOW_EPOCHS}");
        let options = format!(
            "--job job.toml {NO_RESERVE_OPTION} --set checkpoint_interval=1s \
             --set memory_limit_bytes={INITIAL_LIMIT_BYTES}"
        );
        let cluster = Cluster::start_with_files(node_count, &[("job.toml", &job)], &options);
        Self {
            seed,
            api: cluster.get_api(0),
            cluster,
            node_count,
            limit_bytes: INITIAL_LIMIT_BYTES,
            unfollows: Vec::new(),
            last_input_epoch: 0,
            last_message_epoch: 0,
            checked_epochs: Vec::new(),
        }
    }

    fn get_status(&self) -> Value {
        self.api.get_with_retries("/v1/status").expect_json()
    }

    fn list_pids(&self) -> Vec<u32> {
        Vec::from_iter((0..self.node_count).map(|node| self.cluster.get_pid(node)))
    }

    /// Returns the usage of the fullest node, including its overflow.
    fn measure_usage(&self) -> u64 {
        let apis = self.cluster.list_apis(self.node_count);
        let series = (apis.iter()).flat_map(|api| api.get_metric("gyre_memory_resident_bytes"));
        series.map(|(_, byte_count)| byte_count).max().unwrap()
    }

    /// Waits for an epoch that is sealed after this call, and returns it.
    fn wait_for_new_epoch(&self) -> u64 {
        let epoch = wait_for("an open epoch", || self.get_status()["open_epoch"].as_u64()) + 5;
        let reply = (self.api).get_with_retries(&format!("/v1/epochs/{epoch}?wait_ms=100000"));
        assert_eq!(reply.status, 200, "{}", self.get_status()["blocked_on"]);
        epoch
    }

    fn wait_for_checkpoint(&self) {
        wait_until("a checkpoint of all input", || {
            self.get_status()["checkpoint_epoch"].as_u64() >= Some(self.last_input_epoch)
        });
    }

    /// Saves `events`. Unless they are `required`, a refusal that lasts for a second skips the rest.
    fn send_events(&mut self, events: &[Event], is_required: bool) {
        for batch in format_batches(events) {
            let mut refusal_count = 0;
            let epoch = wait_for("the end of a refusal", || {
                let epoch = send_batch(&self.api, &batch).ok();
                refusal_count += 1;
                (epoch.is_some() || !is_required && refusal_count > 50).then_some(epoch)
            });
            let Some(epoch) = epoch else {
                println!("seed {}: refused", self.seed);
                break;
            };
            self.last_input_epoch = epoch;
        }
        for event in events {
            match *event {
                Event::Follow { source, target } => {
                    self.unfollows.push(Event::Unfollow { source, target });
                }
                Event::Message { .. } if is_required => {
                    self.last_message_epoch = self.last_input_epoch
                }
                _ => {}
            }
        }
    }

    fn send_view(&mut self, method: Method, body: &str) {
        let reply = wait_for("a reply about the view", || {
            let request = self.api.create_request(method.clone(), "/v1/views/all");
            Some(Reply::receive(request.body(body.to_owned()))).filter(|it| it.status != 429)
        });
        assert!(matches!(reply.status, 200 | 404 | 503), "{}", reply.text);
        self.last_input_epoch = self.wait_for_new_epoch();
    }

    fn run_queries(&self) {
        let rank = json!({"seeds": [FIRST_ACCOUNT], "iterations": 3, "units_per_seed": 1 << 24});
        let line = json!({"type": "follow", "source": 1, "target": 2}).to_string() + "\n";
        let latest = "/v1/epochs/latest";
        let requests = [
            (format!("{latest}/rank"), Some(rank.to_string())),
            ("/v1/events/validate".to_owned(), Some(line.repeat(200_000))),
            (format!("{latest}/seeds"), None),
            (format!("{latest}/path?from=1001&to=1500"), None),
            (format!("{latest}/views/all/groups/{FIRST_ACCOUNT}"), None),
            (format!("{latest}/communities?limit=10000"), None),
            (format!("{latest}/communities/{FIRST_ACCOUNT}"), None),
            (
                format!("/v1/epochs/{}/changes", self.last_input_epoch),
                None,
            ),
        ];
        let send_request = |(path, body): &(String, Option<String>)| {
            let request = match body {
                Some(body) => (self.api.create_request(Method::POST, path)).body(body.clone()),
                None => self.api.create_request(Method::GET, path),
            };
            // A node may also reset a connection whose reply does not fit.
            let Some(reply) = Reply::try_receive(request) else {
                return println!("seed {}: the connection for {path} failed", self.seed);
            };
            let is_expected = matches!(reply.status, 200 | 202 | 404 | 429 | 503 | 507)
                || reply.text.contains("work_limit_exceeded");
            assert!(is_expected, "{path}: {}", reply.text);
        };
        let pids = self.list_pids();
        std::thread::scope(|scope| {
            for request in requests.iter().cycle().take(3 * requests.len()) {
                scope.spawn(move || send_request(request));
            }
        });
        assert_eq!(self.list_pids(), pids, "a node has exited");
    }

    /// Restarts all nodes with the further `options`, after killing the first if it `must_crash`.
    /// Asserts that a single node then stays within a tenth above its former usage. The workers of
    /// several nodes can move instead.
    fn restart_cluster(&mut self, must_crash: bool, options: &str) {
        self.wait_for_checkpoint();
        let pids = self.list_pids();
        let running_bytes = (self.measure_usage()).max(read_process_bytes(pids[0], "VmRSS:"));
        assert_peaks_below(&pids, self.limit_bytes);
        if must_crash {
            self.cluster.kill_node(0);
            // The other nodes start to restore its workers meanwhile.
            std::thread::sleep(Duration::from_secs(self.node_count as u64));
            assert_peaks_below(&pids[1..], self.limit_bytes);
        }
        self.cluster.up.stop(libc::SIGTERM);
        self.cluster.up_arguments += options;
        self.cluster.restart();
        self.wait_for_new_epoch();
        let peak_bytes = read_process_bytes(self.cluster.get_pid(0), "VmHWM:");
        let description = format!("peak_bytes {peak_bytes}, running_bytes {running_bytes}");
        println!("seed {}: restored with {description}", self.seed);
        assert!(
            self.node_count > 1 || peak_bytes <= running_bytes + running_bytes / 10,
            "{description}"
        );
    }

    fn rename_communities(&mut self) {
        let follows = (0..AUTHOR_COUNT).map(|target| Event::Follow {
            source: FIRST_ACCOUNT + target,
            target,
        });
        self.send_events(&Vec::from_iter(follows), false);
    }

    fn send_messages(&mut self) {
        let messages = (0..AUTHOR_COUNT).map(|index| Event::Message {
            source: FIRST_ACCOUNT + index,
            topics: vec![index.to_string(), "common".to_owned()],
        });
        self.send_events(&Vec::from_iter(messages), false);
    }

    fn send_unfollows(&mut self) {
        let unfollows = self.unfollows.iter().step_by(40).cloned();
        self.send_events(&Vec::from_iter(unfollows), false);
    }

    /// Asserts that input is accepted again without further input, unless the state takes 70% of the
    /// limit. A restore shows the state's size, without anything that could be freed.
    fn check_refusal_ends(&mut self) {
        let batch = json!({"type": "add_seed", "source": 0}).to_string();
        let end_epoch = self.wait_for_new_epoch() + WINDOW_EPOCHS;
        let is_accepted = wait_for("accepted input, or the expiry of all history", || {
            let is_accepted = send_batch(&self.api, &batch).is_ok();
            let has_expired = self.get_status()["complete_epoch"].as_u64() > Some(end_epoch);
            (is_accepted || has_expired).then_some(is_accepted)
        });
        if !is_accepted {
            self.restart_cluster(false, "");
            std::thread::sleep(SAMPLING_DELAY);
            let percent = 100 * self.measure_usage() / self.limit_bytes;
            assert!(
                percent >= 70,
                "a state of {percent}% has kept input refused"
            );
        }
    }

    /// Asserts that all saved input completes within the limit, and records that epoch for `verify`.
    fn check_completion(&mut self, description: &str) {
        let epoch = self.wait_for_new_epoch();
        let percent = 100 * self.measure_usage() / self.limit_bytes;
        println!(
            "seed {}: {percent}% at epoch {epoch}, {description}",
            self.seed
        );
        assert_peaks_below(&self.list_pids(), self.limit_bytes);
        self.checked_epochs.push(epoch.to_string());
    }
}

fn run_scenario(seed: u64) {
    let (shape, percent) = (Shape::ALL[seed as usize % 6], 50 + mix(seed + 1) % 30);
    let mut scenario = Scenario::start(seed);
    scenario.send_events(&shape.generate_events(seed), true);
    scenario.check_completion(&format!("{shape:?}"));

    // A restored node has none of the load's buffers, so its usage is that of the state.
    scenario.restart_cluster(false, "");
    std::thread::sleep(SAMPLING_DELAY);
    let limit_bytes = scenario.measure_usage() * 100 / percent;
    scenario.restart_cluster(false, &format!(" --set memory_limit_bytes={limit_bytes}"));
    scenario.limit_bytes = limit_bytes;
    scenario.check_completion(&format!("limit_bytes {limit_bytes}"));

    let mut actions = Vec::from_iter(ACTIONS.into_iter().zip(0..));
    actions.sort_by_key(|&(_, index)| mix(mix(seed) ^ index));
    for ((name, apply_action), _) in actions {
        apply_action(&mut scenario);
        scenario.check_completion(name);
    }

    scenario.send_view(Method::DELETE, "");
    wait_until("the expiry of the window", || {
        let epoch = scenario.get_status()["complete_epoch"].as_u64();
        scenario.last_message_epoch == 0
            || epoch > Some(scenario.last_message_epoch + WINDOW_EPOCHS)
    });
    scenario.check_completion("expired");
    scenario.check_refusal_ends();
    scenario.check_completion("finished");

    // The earlier epochs are rebuilt, which needs memory for a second state.
    scenario.cluster.stop();
    scenario.cluster.up_arguments += " --set memory_limit_bytes=0";
    scenario.cluster.restart();
    let epochs = Vec::from_iter(scenario.checked_epochs.into_iter().rev().step_by(5));
    let output = (scenario.cluster).run_client(0, &format!("verify --epoch {}", epochs.join(",")));
    let match_count = output.matches("matches the reference").count();
    assert_eq!(match_count, epochs.len(), "{output}");
}

#[test]
fn full_nodes_complete_input_restore_and_end_their_refusals() {
    let range = std::env::var("GYRE_FULL_NODE_SEEDS").unwrap_or("0..4".to_owned());
    let (first, end) = (range.split_once("..")).expect("GYRE_FULL_NODE_SEEDS is a range");
    let seeds = Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let mut failed_seeds = Vec::new();
    for seeds in seeds.chunks(CONCURRENT_SCENARIO_COUNT) {
        let spawn_scenario = |&seed: &u64| {
            let builder = std::thread::Builder::new().name(format!("seed {seed}"));
            (seed, builder.spawn(move || run_scenario(seed)).unwrap())
        };
        let threads = Vec::from_iter(seeds.iter().map(spawn_scenario));
        failed_seeds.extend(
            threads
                .into_iter()
                .filter_map(|it| it.1.join().err().map(|_| it.0)),
        );
    }
    assert_eq!(failed_seeds, [0; 0]);
}

/// This seed frees most of an overflow, whose pages once kept the refusal from ending.
#[test]
fn refusal_ends_after_an_overflow_has_been_freed() {
    run_scenario(8);
}

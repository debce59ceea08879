//! The change feed.

use std::collections::{BTreeMap, BTreeSet};

use gyre_model::api::{Change, ExportLine};
use gyre_model::{AccountId, TopicCount};
use gyre_protocol::control::RECENT_EPOCH_COUNT;
use serde_json::{Value, json};

use crate::queries::EXAMPLE_EPOCH_1;
use crate::support::*;

pub fn sort_rows(mut rows: Vec<Value>) -> Vec<Value> {
    let parse_row = |row: &Value| serde_json::from_value::<Change>(row.clone()).unwrap();
    rows.sort_by_cached_key(|row| format!("{:?}", parse_row(row)));
    rows
}

/// Returns the sorted changes of `epoch`.
pub fn get_changes(api: &Api, epoch: u64, query: &str) -> Vec<Value> {
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/changes?{query}"));
    let mut rows = reply.expect_json_lines();
    assert_eq!(rows.pop(), Some(json!({"end": true})));
    sort_rows(rows)
}

/// The results as a consumer of the feed holds them.
#[derive(Debug, Default, PartialEq)]
pub struct Mirror {
    /// The community and the rank of each account with an edge or a rank.
    accounts: BTreeMap<AccountId, (AccountId, u64)>,
    topics: BTreeMap<AccountId, Vec<TopicCount>>,
}

impl Mirror {
    pub fn export(api: &Api, epoch: u64) -> Self {
        let mut mirror = Self::default();
        let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/export"));
        for line in reply.expect_json_lines() {
            match serde_json::from_value(line).unwrap() {
                ExportLine::Account {
                    account,
                    community,
                    rank_units,
                    ..
                } => {
                    mirror.accounts.insert(account, (community, rank_units));
                }
                ExportLine::Community {
                    community,
                    trending,
                } => {
                    mirror.topics.insert(community, trending);
                }
                ExportLine::End { .. } => {}
            }
        }
        mirror
    }

    pub fn apply_event(&mut self, event: &Value) {
        let changes: Vec<Change> = serde_json::from_value(event["changes"].clone()).unwrap();
        let renames = BTreeMap::from_iter(changes.iter().map_while(|change| match *change {
            Change::Rename {
                previous_community,
                community,
            } => Some((previous_community, community)),
            _ => None,
        }));
        for (community, _) in self.accounts.values_mut() {
            *community = *renames.get(community).unwrap_or(community);
        }
        for change in changes {
            match change {
                Change::Reset => *self = Self::default(),
                Change::Added { account } => {
                    _ = self.accounts.entry(account).or_insert((account, 0))
                }
                Change::Membership {
                    account, community, ..
                } => {
                    self.accounts.entry(account).or_default().0 = community;
                }
                Change::Rank {
                    account,
                    previous_rank_units,
                    rank_units,
                } => {
                    let units = &mut self.accounts.entry(account).or_insert((account, 0)).1;
                    assert_eq!(std::mem::replace(units, rank_units), previous_rank_units);
                }
                Change::Trending {
                    community,
                    trending,
                } => drop(self.topics.insert(community, trending)),
                _ => {}
            }
        }
        let members = self
            .accounts
            .iter()
            .filter(|&(&account, row)| row.0 != account);
        let names = BTreeSet::from_iter(members.map(|(_, row)| row.0));
        self.accounts
            .retain(|_, row| row.1 > 0 || names.contains(&row.0));
        self.topics.retain(|_, topics| !topics.is_empty());
    }
}

#[test]
fn worked_example_has_the_documented_changes() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(1);
    api.post("/v1/events", EXAMPLE_EPOCH_1).expect_json();
    api.complete_epoch();
    let rank = json!({"type": "rank", "account": "1", "previous_rank_units": 12572804, "rank_units": 6052919});
    let expected = [
        json!({"type": "rename", "previous_community": "4", "community": "1"}),
        json!({"type": "trending", "community": "1", "trending": [{"topic": "café", "count": 1}, {"topic": "rust", "count": 1}]}),
        json!({"type": "trending", "community": "9", "trending": [{"topic": "rust", "count": 1}]}),
    ];
    assert_eq!(get_changes(&api, 1, ""), expected);
    assert_eq!(
        get_changes(&api, 1, "results=rank&min_rank_change=6519885"),
        [rank]
    );
    let rescale = json!({"type": "rescale", "units_per_seed": 4194304});
    assert_eq!(get_changes(&api, 0, "results=rank"), [rescale]);
    let output = cluster.run_client(0, "watch --changes --from-epoch 1 --count 1");
    assert!(output.contains("community 4: renamed to 1"), "{output}");

    for (path, expected) in [
        ("epochs/1/changes?min_rank_change=0", "at least 1"),
        ("epochs/1/changes?results=topics", "\"trending\""),
        (
            "epochs/1/changes?results=trending&min_rank_change=1",
            "rank among the results",
        ),
        ("subscribe?min_rank_change=1", "changes=true"),
    ] {
        let message = api
            .get(&format!("/v1/{path}"))
            .expect_error(400, "invalid_request");
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn feed_that_resumes_on_another_node_turns_one_export_into_a_later_one() {
    let cluster = Cluster::start("[trending]\nwindow_epochs = 5");
    let apis = cluster.list_apis(3);
    apis[0].wait_until_healthy(3);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    let first_epoch = apis[0].complete_epochs(1);
    let mut mirror = Mirror::export(&apis[0], first_epoch);

    let query = "changes=true&min_rank_change=1";
    let mut subscription = apis[0].subscribe(query, Some(first_epoch));
    let mut events: Vec<_> = subscription.by_ref().take(10).collect();
    cluster.kill_node(0);
    events.extend(subscription);
    let last_epoch = events.last().unwrap().id.unwrap_or(first_epoch) + 30;
    while events.last().unwrap().id != Some(last_epoch) {
        // A worker that is being restored can end the stream with an `error` event.
        events.retain(|event| event.name == "complete");
        let last_id = events.last().unwrap().id.unwrap();
        events.extend(
            apis[1]
                .subscribe(query, Some(last_id))
                .take((last_epoch - last_id) as usize),
        );
    }
    assert!(
        events
            .iter()
            .map(|it| it.id.unwrap())
            .eq(first_epoch + 1..=last_epoch)
    );
    events
        .iter()
        .for_each(|event| mirror.apply_event(&event.data));
    assert_eq!(mirror, Mirror::export(&apis[2], last_epoch));
}

/// Starts a node whose epoch 0 has more changes than a `complete` event holds.
fn start_with_large_epoch() -> Cluster {
    let edges: String = (0..50_000)
        .map(|index| format!("{index} {}\n", index % 7))
        .collect();
    let files = [("edges", edges.as_str()), ("job.toml", MANUAL_SEAL_JOB)];
    Cluster::start_with_files(1, &files, "--edges edges --job job.toml")
}

#[test]
fn large_changes_of_an_epoch_that_expires_during_the_request_need_no_replay() {
    let cluster = start_with_large_epoch();
    let api = cluster.get_api(0);
    assert_eq!(api.complete_epochs(RECENT_EPOCH_COUNT), RECENT_EPOCH_COUNT);
    let get_query_times = || {
        let metrics = api.get("/metrics").expect_text();
        let lines = (metrics.lines()).filter(|it| it.starts_with("gyre_worker_query_seconds"));
        String::from_iter(lines)
    };
    let idle_query_times = get_query_times();
    assert_ne!(idle_query_times, "");
    let reply = std::thread::scope(|scope| {
        let download = scope.spawn(|| api.get("/v1/epochs/0/changes"));
        // A sleep between the polls could outlast the first read.
        while get_query_times() == idle_query_times && !download.is_finished() {}
        api.complete_epochs(1);
        download.join().unwrap()
    });
    assert_eq!(reply.status, 200);
    assert_eq!(reply.expect_json_lines().pop(), Some(json!({"end": true})));
}

#[test]
fn client_downloads_the_changes_that_exceed_an_event() {
    let cluster = start_with_large_epoch();
    let api = cluster.get_api(0);
    let event = api.subscribe("changes=true", None).next().unwrap().data;
    assert_eq!(
        (event.get("changes"), &event["changes_omitted"]),
        (None, &json!(true))
    );

    let output = cluster.run_client(0, "watch --changes --count 1 --json");
    let mut mirror = Mirror::default();
    mirror.apply_event(&output.parse().unwrap());
    assert!(mirror == Mirror::export(&api, 0));
}

#[test]
fn subscriber_that_is_far_behind_catches_up_from_one_replay() {
    let job = format!("{MANUAL_SEAL_JOB}[trending]\nwindow_epochs = 30");
    let options = "--job job.toml GYRE_LOG=warn,gyre_control=info";
    let cluster = Cluster::start_with_files(3, &[("job.toml", &job)], options);
    let count_rebuilds = || cluster.up.get_output().matches("rebuilt an epoch").count();
    // A node's log passes through `up`, so it can arrive after the reply.
    let assert_rebuild_count = |expected| {
        wait_until("the log of a rebuild", || count_rebuilds() >= expected);
        assert_eq!(count_rebuilds(), expected);
    };
    let api = cluster.get_api(2);
    api.wait_until_healthy(3);
    let query = "changes=true&min_rank_change=1&accounts=3,70&communities=5";
    let normalize_event = |mut event: ServerEvent| {
        event.data["changes"] = sort_rows(event.data["changes"].as_array().unwrap().clone()).into();
        event.data
    };
    let mut live_events = api
        .subscribe(&format!("{query}&from_epoch=0"), None)
        .map(normalize_event);
    let mut expected = Vec::new();
    // The replay passes one of its checkpoints.
    for round in 0..55 {
        api.send_epoch((0..60).map(|index| generate_event(60 * round + index)));
        let event_count = api.complete_epochs(19) as usize + 1 - expected.len();
        expected.extend(live_events.by_ref().take(event_count));
    }
    drop(live_events);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);

    let events = api.subscribe(query, Some(100)).map(normalize_event);
    for (expected, actual) in expected[101..].iter().zip(events) {
        assert_eq!(&actual, expected);
    }
    assert_rebuild_count(1);

    // That replay has moved on. The next one loses a worker and a metadata replica.
    let assert_changes = |epoch: usize| {
        let rows = get_changes(&api, epoch as u64, "min_rank_change=1");
        assert_eq!(Value::from(rows), expected[epoch]["changes"]);
    };
    [101, 121].into_iter().for_each(assert_changes);
    assert_rebuild_count(2);
    cluster.kill_node(0);
    [241, 0, 1].into_iter().for_each(assert_changes);
}

#[test]
fn feed_stays_exact_across_deployments() {
    let cluster = Cluster::start("");
    let api = cluster.get_api(0);
    let load = Load::start(vec![api.clone()]);
    load.wait_for_progress(&api);
    cluster.run_client(0, "deploy --workers-per-node 1");
    std::fs::write(
        cluster.path().join("next.toml"),
        "[rank]\ndamping_percent = 50",
    )
    .unwrap();
    cluster.run_client(0, "deploy --job next.toml");
    load.wait_for_progress(&api);
    let last_epoch = api.complete_epochs(1);
    let (expected, mut mirror) = (Mirror::export(&api, last_epoch), Mirror::default());
    let events = api.subscribe("changes=true&min_rank_change=1&from_epoch=0", None);
    let events = (events.take(last_epoch as usize + 1)).inspect(|it| mirror.apply_event(&it.data));
    assert_eq!(
        events
            .filter(|it| it.data["changes"][0]["type"] == "reset")
            .count(),
        1
    );
    assert_eq!(mirror, expected);
}

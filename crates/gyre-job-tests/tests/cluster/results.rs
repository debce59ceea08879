//! Events, results, subscriptions and client commands.

use std::collections::BTreeMap;

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, list_files, run_program, wait_for};
use serde_json::{Value, json};

use crate::{FAULTY_JOB, MUTUAL_FOLLOWS, set_value};

#[test]
fn results_are_exact_in_every_epoch_while_a_node_is_killed() {
    let cluster = Cluster::start_program(FAULTY_JOB, 4, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let (mut values, mut expected_epochs) = (BTreeMap::new(), Vec::new());
    for step in 0..8_i64 {
        let events = Vec::from_iter((0..900).map(|index| {
            let key = format!("key {}", (index * 7 + step * 450) % 2500);
            let value = (index % 5 != 0).then_some(step - index);
            match value {
                Some(value) => values.insert(key.clone(), value),
                None => values.remove(&key),
            };
            set_value(&key, value)
        }));
        expected_epochs.push((api.send_epoch(events), Vec::from_iter(values.clone())));
        if step == 3 {
            cluster.kill_node(2);
        }
    }
    for (epoch, expected_rows) in expected_epochs {
        assert_eq!(cluster.get_api(3).get_rows("values", epoch), expected_rows);
        let summary = api.wait_for_summary(epoch);
        assert_eq!(summary["event_count"], 900);
        assert_eq!(
            summary["results"]["values"]["row_count"],
            expected_rows.len()
        );
    }
}

/// Admission does not count a batch without events, so nothing else would bound these bytes.
#[test]
fn blank_lines_of_a_batch_without_events_are_not_saved() {
    let cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let (api, body) = (cluster.get_api(0), " ".repeat(1 << 20) + "\n");
    let path = "/v1/events?producer=blank&sequence=0";
    let receipt = api.post(path, &body).expect_json();
    assert_eq!(receipt["event_count"], 0);
    assert_eq!(api.post(path, &body).expect_json(), receipt);
    let epoch = api.send_epoch([set_value("a", 1)]);
    assert_eq!(api.wait_for_summary(epoch)["event_count"], 1);
    assert_eq!(api.get("/v1/events").expect_json_lines().len(), 1);
    for path in list_files(&cluster.path().join("data")) {
        let bytes = std::fs::read(&path).unwrap_or_default();
        let mut runs = bytes.split(|&byte| byte != b' ');
        assert!(runs.all(|run| run.len() < 1000), "{}", path.display());
    }
}

#[test]
fn routes_and_commands_serve_a_job_with_its_own_events() {
    let job_file = format!("{MANUAL_SEAL_JOB}[parameters]\nscale = 10\n");
    let cluster = Cluster::start_program(FAULTY_JOB, 1, &job_file);
    let api = cluster.get_api(0);
    let lines = format!(
        "\u{feff}{}\r\n\r\n{}",
        set_value("a/b c", 4),
        set_value("12", -1)
    );
    std::fs::write(cluster.path().join("events"), lines).unwrap();
    assert!(
        cluster
            .run_client(0, "send events --wait")
            .contains("saved 2 events")
    );

    let get = |path| api.get(&format!("/v1/epochs/{path}"));
    let expected_reply = json!({
        "status": "complete", "epoch": 1, "result": "values", "key": "a/b c", "values": [40],
        "next_after": null,
    });
    assert_eq!(
        get("1/results/values/a%2Fb%20c").expect_json(),
        expected_reply
    );
    assert_eq!(
        get("0/results/values/12").expect_json()["values"],
        json!([])
    );
    assert!(
        get("1/results/other/1")
            .expect_error(404, "not_found")
            .contains("\"counters\"")
    );
    assert!(
        get("1/results/counters/x")
            .expect_error(400, "invalid_request")
            .contains("u64")
    );
    get("9/results/values/12").expect_error(404, "epoch_not_complete");
    for parameters in [
        "1/results/values?limit=0",
        "1/results/values?after=x",
        "1/results/values?after=ff",
    ] {
        get(parameters).expect_error(400, "invalid_request");
    }
    let reply = api.post("/v1/events", "\n{\"type\":\"set\"}");
    assert!(
        reply
            .expect_error(400, "invalid_event")
            .contains("line 2: invalid event: missing field `key`")
    );
    let reply = api
        .post("/v1/events/validate", "\n{\"type\":\"set\"}\n\n7")
        .expect_json();
    let [first, second] = [0, 1].map(|index| &reply["invalid_lines"][index]);
    assert_eq!([&first["line"], &second["line"]], [2, 4]);
    let reason = first["reason"].as_str().unwrap();
    assert!(
        reason.starts_with("invalid event: missing field `key`"),
        "{reason}"
    );
    assert_eq!(
        api.get("/v1/job").expect_json()["parameters"],
        json!({"scale": 10})
    );
    let paths = &api.get("/openapi.json").expect_json()["paths"];
    assert!(paths["/v1/epochs/{epoch}/results/{name}/{key}"].is_object());

    assert_eq!(cluster.run_client(0, "query values 12"), "-10\n");
    assert_eq!(
        cluster.run_client(0, "query values 12 --provisional"),
        "epoch 1 provisional\n-10\n"
    );
    assert_eq!(
        cluster.run_client(0, "query values"),
        "\"12\"\t-10\n\"a/b c\"\t40\n"
    );
    assert_eq!(
        Vec::from_iter(cluster.run_client(0, "export --table values").lines()),
        ["key,value", r#""""12""","-10""#, r#""""a/b c""","40""#]
    );
    assert!(cluster.run_client(0, "query").contains("process_ids"));
    let output = cluster.run_client(0, "watch --from-epoch 1 --count 1 --key values/12");
    assert!(
        output.contains("values 2 rows\n  values \"12\": [-10]"),
        "{output}"
    );

    let run = |arguments| run_program(FAULTY_JOB.as_ref(), cluster.path(), arguments);
    std::fs::write(cluster.path().join("invalid"), "{\"type\":\"follow\"}").unwrap();
    assert!(
        run("send invalid")
            .unwrap_err()
            .contains("invalid:1: invalid event: unknown variant `follow`")
    );
    assert!(run("up --demo").unwrap_err().contains("has its own events"));
    assert!(run("completions bash").unwrap().contains("faulty-job"));
}

#[test]
fn subscriber_sees_the_iterations_of_an_unfinished_loop() {
    let cluster = Cluster::start_program(FAULTY_JOB, 2, MANUAL_SEAL_JOB);
    let api = cluster.get_api(1);
    let events = api.subscribe("from_epoch=1&provisional=true&key=counters/5", None);
    api.send_epoch([json!({"type": "count", "key": 5, "limit": u64::MAX})]);
    let estimates: Vec<Value> = events.take(3).map(|event| event.data).collect();
    let get_count = |estimate: &Value| {
        assert_eq!(
            (&estimate["status"], &estimate["epoch"]),
            (&json!("provisional"), &json!(1))
        );
        assert_eq!(estimate["values"], json!([estimate["iteration"]]));
        estimate["iteration"].as_u64().unwrap()
    };
    assert!(
        estimates
            .iter()
            .map(get_count)
            .is_sorted_by(|left, right| left < right)
    );
}

#[test]
fn extended_social_job_serves_built_in_and_added_results() {
    assert_mutual_follows_are_served("");
}

#[test]
fn extended_social_job_runs_on_groups() {
    assert_mutual_follows_are_served("--group base=2 --group mutual=2 --group rank=2x1 --copies 2");
}

fn assert_mutual_follows_are_served(options: &str) {
    let cluster = Cluster::start_program_with_options(MUTUAL_FOLLOWS, 4, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    let create_event =
        |(kind, source, target)| json!({"type": kind, "source": source, "target": target});
    let edges = [(1, 2), (2, 1), (2, 1), (2, 3), (3, 2), (3, 3), (4, 1)];
    let first =
        api.send_epoch(edges.map(|(source, target)| create_event(("follow", source, target))));
    // A replica that is still starting would wait for the killed node.
    api.wait_until_healthy(4);
    cluster.kill_node(1);
    let second = api.send_epoch([("unfollow", 2, 1), ("unfollow", 5, 6)].map(create_event));

    assert_eq!(
        api.get_rows("mutual", first),
        [(1, 2), (2, 1), (2, 3), (3, 2)]
    );
    assert_eq!(api.get_rows("mutual", second), [(2, 3), (3, 2)]);
    let summary = api.wait_for_summary(second);
    assert_eq!(summary["edge_count"], 4);
    assert_eq!(summary["results"]["mutual"]["row_count"], 2);
    let account = api
        .get_with_retries("/v1/epochs/latest/accounts/4")
        .expect_json();
    assert_eq!(account["community"], "1");
    let event = wait_for("an event", || {
        api.subscribe("from_epoch=2&accounts=4&key=mutual/3", None)
            .next()
    });
    assert_eq!(event.data["accounts"][0]["community_size"], 4);
    assert_eq!(event.data["keys"][0]["values"], json!([2]));
    assert_eq!(
        cluster.run_client(0, "query result mutual 2 --epoch 1"),
        "1\n3\n"
    );
    let output = cluster.run_client(0, "export --table mutual --epoch 1");
    assert!(output.contains("\"2\",\"1\"\n\"2\",\"3\"\n"), "{output}");
    let output = cluster.run_client(0, "verify --epoch 2");
    assert!(output.starts_with("epoch 2 matches"), "{output}");
}

#[test]
fn query_preserves_every_character_of_a_string_key() {
    let cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let keys = [
        "ab", "a\tb", "a\r\nb", "", ".", "..", "-", "%2E", "a\\b?#", "null",
    ];
    let epoch = api.send_epoch(
        keys.iter()
            .zip(0..)
            .map(|(key, value)| set_value(key, value)),
    );
    api.wait_for_summary(epoch);
    for (value, key) in keys.into_iter().enumerate() {
        let arguments = [
            "query",
            "values",
            key,
            "--url",
            &cluster.ports.get_address(0),
        ];
        let output = gyre_testing::create_command(FAULTY_JOB)
            .args(arguments)
            .output()
            .unwrap();
        assert_eq!(
            output.stdout,
            format!("{value}\n").as_bytes(),
            "{key:?}: {output:?}"
        );
    }
}

#[test]
fn estimate_says_that_it_omits_values() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let edges = (1..=1001).flat_map(|account| [(0, account), (account, 0)]);
    let follows =
        edges.map(|(source, target)| json!({"type": "follow", "source": source, "target": target}));
    api.wait_for_summary(api.send_epoch(follows));
    for (key, is_truncated) in [(0, true), (1, false)] {
        let output = cluster.run_client(0, &format!("query result mutual {key} --provisional"));
        assert_eq!(
            output.contains("only the first values"),
            is_truncated,
            "{output:.100}"
        );
        let estimate = api.get_with_retries(&format!("/v1/provisional/results/mutual/{key}"));
        assert_eq!(estimate.expect_json()["is_truncated"], is_truncated);
    }
}

#[test]
fn extension_with_a_snapshot_function_of_its_own_is_refused() {
    let cluster = Cluster::start_program(env!("CARGO_BIN_EXE_last-author"), 1, MANUAL_SEAL_JOB);
    std::fs::write(
        cluster.path().join("new.toml"),
        "parameters.has_snapshots = true",
    )
    .unwrap();
    let arguments = format!("deploy --job new.toml --url {}", cluster.get_api(0).url);
    let error = run_program(
        env!("CARGO_BIN_EXE_last-author").as_ref(),
        cluster.path(),
        &arguments,
    )
    .unwrap_err();
    assert!(error.contains("social.enable_snapshots"), "{error}");
}

#[test]
fn export_of_a_result_has_all_pages() {
    let cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let values = 10_000..35_000_i64;
    let events = (values.clone()).map(|value| set_value(&value.to_string(), Some(value)));
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch(Vec::from_iter(events)));
    let output = cluster.run_client(0, "export --table values");
    let expected = values.map(|value| format!(r#""""{value}""","{value}""#));
    assert!(output.lines().skip(1).eq(expected));
}

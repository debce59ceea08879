//! The client commands, against real clusters.

use std::fs;

use serde_json::Value;

use crate::support::{
    Cluster, MANUAL_SEAL_JOB, Process, create_command, read_json, run_gyre, send_signal,
};

const LOAD: &str = "--edges 20k --rate 2000";

/// Starts a cluster whose epoch 0 is the generated graph of `LOAD`, loaded in two shards.
fn start_loaded_cluster(job: &str) -> Cluster {
    let cluster = Cluster::start_awaiting_load(job);
    for shard in ["0/2", "1/2", "0/2"] {
        cluster.run_client(0, &format!("load --initial --generate 20k --shard {shard}"));
    }
    assert!(
        cluster
            .run_client(1, "load --finish")
            .contains("20,100 events, 20,000 edges")
    );
    cluster
}

fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn generated_files_give_the_reference_summaries_on_a_cluster() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    run_gyre(
        cluster.path(),
        "generate --edges 50k --rate 3000 --epochs 2 -o load",
    )
    .unwrap();
    for shard in ["1/3", "0/3", "2/3"] {
        cluster.run_client(
            0,
            &format!("load --initial load/edges.txt --seeds load/seeds.txt --shard {shard}"),
        );
    }
    cluster.run_client(0, "load --finish");
    cluster.run_client(1, "send load/epoch-000001.jsonl --wait --producer first");
    let repetition = cluster.run_client(2, "send load/epoch-000001.jsonl --producer first");
    assert!(
        repetition.contains("saved 0 events; 300 were already saved"),
        "{repetition}"
    );
    cluster.run_client(2, "send load/epoch-000002.jsonl --wait");

    let arguments = "reference --edges load/edges.txt --seeds load/seeds.txt load/epoch-000001.jsonl load/epoch-000002.jsonl";
    let expected_summaries = parse_json_lines(&run_gyre(cluster.path(), arguments).unwrap());
    let mut summaries = parse_json_lines(
        &cluster.run_client(0, "watch --from-epoch 0 --count 3 --complete-only --json"),
    );
    summaries
        .iter_mut()
        .for_each(|summary| _ = summary.as_object_mut().unwrap().remove("sealed_at"));
    assert_eq!(summaries, expected_summaries);
    assert_eq!(
        cluster
            .run_client(1, "verify --epoch 0,1,2")
            .matches("matches the reference")
            .count(),
        3
    );

    cluster.run_client(0, "export --epoch 0 --format edges --output exported.txt");
    let exported = run_gyre(
        cluster.path(),
        "reference --edges exported.txt --seeds load/seeds.txt",
    )
    .unwrap();
    assert_eq!(parse_json_lines(&exported), expected_summaries[..1]);
    let member_count = cluster
        .run_client(
            0,
            &format!(
                "query members {}",
                summaries[2]["top_communities"][0]["community"]
                    .as_str()
                    .unwrap()
            ),
        )
        .lines()
        .count();
    assert_eq!(summaries[2]["top_communities"][0]["size"], member_count);
}

#[test]
fn invalid_files_save_nothing_and_topics_stay_text() {
    let cluster = Cluster::start_worked_example();
    let run_failing = |arguments: &str| {
        run_gyre(
            cluster.path(),
            &format!("{arguments} --url {}", cluster.ports.get_address(0)),
        )
        .unwrap_err()
    };
    let message = "{\"type\":\"message\",\"source\":1,\"topics\":[\"\\u001b[2J\"]}\n";
    fs::write(
        cluster.path().join("bad.jsonl"),
        message.repeat(20_000) + "{}",
    )
    .unwrap();
    fs::write(
        cluster.path().join("bad.csv"),
        "7,8\n".repeat(200_000) + "1.23E+18,1",
    )
    .unwrap();
    fs::write(cluster.path().join("one.jsonl"), message).unwrap();
    fs::write(
        cluster.path().join("two.jsonl"),
        message.replace(":1", ":2"),
    )
    .unwrap();
    assert!(run_failing("send bad.jsonl").contains("bad.jsonl:20001: "));
    assert!(run_failing("load bad.csv").contains("bad.csv:200001: source"));
    cluster.run_client(0, "send one.jsonl --producer name --wait");
    assert!(run_failing("send two.jsonl --producer name").contains("different input"));

    let summary = cluster.run_client(1, "query");
    assert!(
        summary.contains("epoch 1: 1 events, 5 edges") && summary.contains(r"\u{1b}[2J (1)"),
        "{summary}"
    );
    assert!(
        cluster
            .run_client(1, "query account 1 --epoch 0")
            .contains("12572804")
    );
    assert_eq!(
        cluster.run_client(2, "query followers 3").lines().count(),
        2
    );
    assert!(cluster.run_client(2, "status").contains("complete epoch 1"));
}

#[test]
fn sharded_bench_outlasts_a_node_and_verifies_offline() {
    let cluster = start_loaded_cluster("");
    cluster.get_api(0).wait_until_healthy(3);
    cluster.run_client(
        0,
        &format!("bench {LOAD} --duration 1s --receipts first --binary"),
    );
    let mut shards = [0, 1].map(|index| {
        let files = format!("--report {index}.json --receipts {index}.receipts");
        let options = format!(
            "--shard {index}/2 --scenario chain --scenario-size 1 --url {}",
            cluster.ports.get_address(0)
        );
        Process::spawn(
            cluster.path(),
            &format!("bench {LOAD} --duration 11s {files} {options}"),
        )
    });
    shards
        .iter_mut()
        .for_each(|shard| shard.wait_for_output("events acknowledged"));
    send_signal(cluster.get_pid(1), libc::SIGKILL);
    for mut shard in shards {
        assert!(shard.wait_for_exit().0.success());
    }

    run_gyre(
        cluster.path(),
        "bench --merge 0.json 1.json --report merged.json",
    )
    .unwrap();
    let report = read_json::<Value>(&cluster.path().join("merged.json"));
    let [first_count, second_count] = ["0.json", "1.json"]
        .map(|name| read_json::<Value>(&cluster.path().join(name))["checkpoint_count"].as_u64());
    assert_eq!((first_count.is_some(), second_count), (true, None));
    assert_eq!(report["checkpoint_count"].as_u64(), first_count);
    let get_count = |name: &str| report["counts"][name].as_u64().unwrap();
    let sample_count: u64 = (report["series"].as_array().unwrap().iter())
        .flat_map(|second| second["histograms"]["freshness"].as_object().unwrap())
        .map(|(_, count)| count.as_u64().unwrap())
        .sum();
    assert_eq!(sample_count, get_count("acknowledged_events"));
    assert_eq!(
        get_count("acknowledged_events") + get_count("refused_events"),
        11 * 2000 + 999
    );
    assert!(
        run_gyre(cluster.path(), "bench --merge 0.json")
            .unwrap_err()
            .contains("each of 2 shards")
    );

    let verify = |files: &str| run_gyre(cluster.path(), &format!("verify --receipts {files}"));
    assert!(
        verify("1.receipts first 0.receipts --all")
            .unwrap()
            .contains("matches the reference")
    );
    assert!(
        verify("0.receipts 1.receipts")
            .unwrap_err()
            .contains("receipts of every run")
    );
    assert!(
        cluster
            .run_client(0, "verify")
            .contains("matches the reference")
    );
}

#[test]
fn bulk_readers_finish_pages_and_exports_during_a_bench() {
    let cluster = start_loaded_cluster("");
    let command = format!("bench {LOAD} --duration 4s --bulk-readers 16 --report report.json");
    cluster.run_client(0, &command);
    let report = read_json::<Value>(&cluster.path().join("report.json"));
    assert_eq!(report["bulk_failures"].to_string(), "{}");
    assert_ne!(report["counts"]["bulk_pages"], 0);
    assert_ne!(report["counts"]["finished_exports"], 0);
}

#[test]
fn bench_counts_the_rows_of_its_change_subscribers() {
    let cluster = start_loaded_cluster("");
    let options = "--change-subscribers 2 --min-rank-change 1 --report report.json";
    cluster.run_client(0, &format!("bench {LOAD} --duration 4s {options}"));
    let report = read_json::<Value>(&cluster.path().join("report.json"));
    assert!(report["counts"]["change_rows"].as_u64() > Some(0));
}

#[test]
fn closed_loop_bench_fills_each_epoch_and_verify_detects_a_wrong_digest() {
    let cluster = start_loaded_cluster(MANUAL_SEAL_JOB);
    cluster.run_client(
        0,
        "bench --edges 20k --events-per-epoch 100 --epochs 12 --epochs-in-flight 3 --receipts run",
    );
    let mut summaries = parse_json_lines(
        &cluster.run_client(0, "watch --from-epoch 1 --count 12 --complete-only --json"),
    );
    assert!(
        summaries
            .iter()
            .all(|summary| summary["event_count"] == 100)
    );

    summaries[5]["digests"]["rank"] = "0000000000000001".into();
    fs::write(
        cluster.path().join("summaries"),
        format!("{}\n{}\n", summaries[4], summaries[5]),
    )
    .unwrap();
    let output = run_gyre(
        cluster.path(),
        "verify --receipts run --summaries summaries --all",
    )
    .unwrap_err();
    for expected_text in [
        "epoch 5 matches",
        "epoch 6 DIFFERS",
        "digests.rank: cluster 0000000000000001",
        "epoch 12 matches",
    ] {
        assert!(output.contains(expected_text), "{output}");
    }
}

#[test]
fn other_shapes_load_continue_and_verify_offline() {
    let outputs = ["sparse", "clustered", "hot-lists"].map(|shape| {
        let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
        cluster.run_client(0, &format!("load --generate 20k --shape {shape} --finish"));
        for name in ["first", "second"] {
            let options = "--edges 20k --mix 40/40/20 --events-per-epoch 2000 --epochs 3";
            cluster.run_client(
                0,
                &format!("bench {options} --shape {shape} --receipts {name}"),
            );
        }
        let output = run_gyre(cluster.path(), "verify --receipts first second").unwrap();
        assert!(output.contains("epoch 6 matches"), "{output}");
        output
    });
    assert_eq!(std::collections::BTreeSet::from(outputs).len(), 3);
}

#[test]
fn initial_loads_with_an_equal_start_are_separate_and_each_resumes() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    let load = |arguments: &str| {
        let output = cluster.run_client(0, &format!("load --initial --json {arguments}"));
        parse_json_lines(&output)[0]["saved_event_count"].clone()
    };
    let common_start = "1 2\n".to_owned() + &"# A long license text\n".repeat(30_000);
    for (name, last_row) in [("first", "3 4"), ("second", "5 6")] {
        fs::write(cluster.path().join(name), common_start.clone() + last_row).unwrap();
        assert_eq!([load(name), load(name)], [2, 0]);
    }
    assert_eq!(load("second --undirected"), 4);
    let output = create_command(env!("CARGO_BIN_EXE_gyre"))
        .args([
            "load",
            "-",
            "--finish",
            "--url",
            &cluster.ports.get_address(0),
        ])
        .stdin(fs::File::open(cluster.path().join("first")).unwrap())
        .output();
    let output = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(
        output.contains("2 were already saved") && output.contains("8 events, 5 edges"),
        "{output}"
    );
}

#[test]
fn part_files_load_in_shards_and_resume_in_any_order() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    let write_file = |name: &str, text: &str| fs::write(cluster.path().join(name), text).unwrap();
    let load = |arguments: &str| {
        let output = cluster.run_client(0, &format!("load --initial --json {arguments}"));
        parse_json_lines(&output)[0]["saved_event_count"]
            .as_u64()
            .unwrap()
    };
    let rows = String::from_iter((0..100_000).map(|id| format!("{id} {}\n", id + 1)));
    fs::create_dir(cluster.path().join("parts")).unwrap();
    write_file("parts/a", &format!("source target\n{rows}"));
    write_file("parts/b", &format!("target source\n{rows}"));
    write_file("parts/c", "source target\n7 70\n8 -80\n");
    let arguments = format!(
        "load --initial parts --url {}",
        cluster.ports.get_address(0)
    );
    let error = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("parts/c:3: target"), "{error}");

    write_file("parts/c", "source target\n");
    let shards = [
        "parts --shard 0/3",
        "parts/b parts/a --shard 1/3",
        "parts/a parts/b --shard 2/3",
    ];
    let saved_counts = shards.map(load);
    assert!(!saved_counts.contains(&0), "{saved_counts:?}");
    assert_eq!(load("parts/b parts/a --shard 0/3"), 0);

    // Release 0.3.0 computes the same fingerprint, so either release resumes a load with `--producer`.
    write_file("single", &rows);
    assert_eq!(load("single"), 100_000);
    let producers = cluster.run_client(0, "producers list --json");
    assert!(
        producers.contains("initial-edges-48322dab3145e15c-"),
        "{producers}"
    );
    let output = cluster.run_client(0, "load --finish");
    assert!(output.contains("300,000 events, 200,000 edges"), "{output}");
    let reference = run_gyre(cluster.path(), "reference --edges parts").unwrap();
    assert_eq!(parse_json_lines(&reference)[0]["edge_count"], 200_000);
}

#[test]
fn truncated_edge_list_saves_nothing_and_leaves_epoch_0_open() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    let write_edges = |declared_count: usize, rows: &str| {
        let text = format!("# Undirected graph\n# Nodes: 2 Edges: {declared_count}\n{rows}");
        fs::write(cluster.path().join("edges"), text).unwrap();
    };
    write_edges(300_001, &"1 2\n".repeat(300_000));
    fs::write(cluster.path().join("seeds"), "1\n").unwrap();
    let url = cluster.ports.get_address(0);
    for options in ["--finish", "--initial --shard 0/2", "--initial --shard 1/2"] {
        let arguments = format!("load edges --seeds seeds {options} --url {url}");
        let error = run_gyre(cluster.path(), &arguments).unwrap_err();
        assert!(error.contains("declares 300001 entries"), "{error}");
    }

    write_edges(1, "3 4\n");
    let output = cluster.run_client(0, "load edges --finish");
    for expected_text in [
        "edges: source is column 1, target is column 2, each row adds both directions",
        "epoch 0 is complete: 2 events, 2 edges",
    ] {
        assert!(output.contains(expected_text), "{output}");
    }
}

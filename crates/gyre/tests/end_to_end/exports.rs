//! Exports that outlast their epochs, and of old epochs.

use std::io::Read;

use gyre_fs::{FileSystem, OsFileSystem};
use gyre_model::mix;
use reqwest::Method;
use serde_json::json;

use crate::support::*;

const ACCOUNT_COUNT: u64 = 1_800_000;

fn hash_lines<Line: AsRef<str>>(lines: impl Iterator<Item = Line>) -> u64 {
    let hash_line =
        |line: Line| (line.as_ref().bytes()).fold(0, |hash, byte| mix(hash ^ u64::from(byte)));
    lines.map(hash_line).fold(0, u64::wrapping_add)
}

#[test]
fn large_export_starts_at_once_and_outlasts_its_epoch_without_a_rebuild() {
    // The workers keep an epoch for about 3.5 s, and each export is assumed to take 3.6 s.
    let job = "[epochs]\ninterval_ms = 10\n[trending]\nwindow_epochs = 100000\n";
    // Each ring of 10 accounts has both edges between neighbors.
    let get_next = |account: u64| account / 10 * 10 + (account + 1) % 10;
    let list_edges = |it| [(it, get_next(it)), (get_next(it), it)];
    let edges: String = ((0..ACCOUNT_COUNT).flat_map(list_edges))
        .map(|(source, target)| format!("{source} {target}\n"))
        .collect();
    let options = "--job job.toml --edges edges GYRE_LOG=warn,gyre_control=info";
    let cluster = Cluster::start_with_files(3, &[("job.toml", job), ("edges", &edges)], options);
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    let communities = (0..ACCOUNT_COUNT).step_by(200);
    let post_topic = |topic| {
        let messages = communities.clone().map(|it| {
            json!({"type": "message", "source": it.to_string(), "topics": [topic]}).to_string()
                + "\n"
        });
        api.post("/v1/events", &messages.collect::<String>())
            .expect_json();
    };
    post_topic("before");
    api.complete_epochs(1);

    let edge_path = "/v1/epochs/latest/export?format=edges";
    let [result_reply, edge_reply] = ["/v1/epochs/latest/export", edge_path].map(|path| {
        let reply = api.create_request(Method::GET, path).send().unwrap();
        assert_eq!(reply.status(), 200, "{path}");
        reply
    });
    api.get(edge_path).expect_error(429, "overloaded");

    // The last rings lose their edges, and new accounts take the indexes of theirs.
    let send_edits = |kind: &str, accounts: std::ops::Range<u64>| {
        let edits = accounts.flat_map(list_edges).map(|(source, target)| {
            json!({"type": kind, "source": source.to_string(), "target": target.to_string()})
                .to_string()
                + "\n"
        });
        api.post("/v1/events", &edits.collect::<String>())
            .expect_json();
    };
    send_edits("unfollow", ACCOUNT_COUNT - 5000..ACCOUNT_COUNT);
    post_topic("after");
    let last_epoch = api.complete_epochs(1) + 900;
    api.get(&format!("/v1/epochs/{last_epoch}?wait_ms=60000"))
        .expect_json();
    send_edits("follow", ACCOUNT_COUNT..ACCOUNT_COUNT + 20_000);
    api.complete_epochs(1);

    let accounts = (0..ACCOUNT_COUNT).map(|it| {
        format!(
            r#"{{"account":"{it}","community":"{}","rank_units":0}}"#,
            it / 10 * 10
        )
    });
    let topics = communities
        .map(|it| format!(r#"{{"community":"{it}","trending":[{{"topic":"before","count":1}}]}}"#));
    let expected = hash_lines(accounts.chain(topics).chain([r#"{"end":true}"#.to_owned()]));
    assert_eq!(hash_lines(result_reply.text().unwrap().lines()), expected);
    assert_eq!(
        hash_lines(edge_reply.text().unwrap().lines()),
        hash_lines(edges.lines())
    );
    assert!(!cluster.up.get_output().contains("rebuilt an epoch"));
    // The finished export has deleted its copy.
    assert_eq!(api.get_with_retries(edge_path).status, 200);
}

#[test]
fn export_whose_reservation_times_out_frees_its_slot() {
    // An export of these edges needs a copy from the age of 271 epochs on, and a rebuild from 286 on.
    const AGE: u64 = 274;
    let edges: String = (0..3_000_000)
        .map(|index| format!("{} {}\n", index / 1000, 3000 + index % 1000))
        .collect();
    let job = format!("{MANUAL_SEAL_JOB}[rank]\niterations = 1\n");
    let options =
        "--job job.toml --edges edges --set failure_timeout=20s --set max_epochs_in_flight=64";
    let cluster = Cluster::start_with_files(3, &[("job.toml", &job), ("edges", &edges)], options);
    let api = cluster.get_api(1);
    api.wait_until_healthy(3);
    api.complete_epochs(AGE);
    cluster.run_client(1, "settings set epochs.interval_ms 100");
    let get_latest_epoch = || {
        let summary = api
            .get_with_retries("/v1/epochs/latest?allow_stale=true")
            .expect_json();
        summary["epoch"].as_u64().unwrap()
    };
    let export_edges = |epoch| {
        let path = format!("/v1/epochs/{epoch}/export?format=edges");
        api.create_request(Method::GET, &path).send().unwrap()
    };

    let pid = cluster.get_pid(0);
    pause_process(pid);
    let paused_epoch = get_latest_epoch();
    let reply = export_edges(paused_epoch - AGE);
    send_signal(pid, libc::SIGCONT);
    // On a busy machine, the epoch can become old enough for a rebuild.
    assert!(matches!(reply.status().as_u16(), 202 | 503), "{reply:?}");

    // Worker 0 now creates the copy, which would expire over 300 epochs later.
    wait_until("a successful export", || {
        let epoch = get_latest_epoch();
        let reply = export_edges(epoch - AGE);
        let status = reply.status();
        let is_slot_held = status == 429 && reply.text().unwrap().contains("as many copies");
        assert!(
            !is_slot_held || epoch < paused_epoch + 200,
            "the failed export holds its slot"
        );
        status == 200
    });
}

#[test]
fn rebuild_that_waits_for_its_rate_limit_is_exact() {
    let edges: String = (0..100_000)
        .map(|index| format!("{} {}\n", mix(index / 16), mix(mix(index) % 6250)))
        .collect();
    let files = [("job.toml", MANUAL_SEAL_JOB), ("edges", &edges)];
    let options = "--job job.toml --edges edges --set rebuild_bytes_per_second=500000";
    let cluster = Cluster::start_with_files(3, &files, options);
    let api = cluster.get_api(0);
    let path = "/v1/epochs/0/export?format=edges";
    let expected = hash_lines(api.get_with_retries(path).expect_text().lines());
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    assert_eq!(api.get_with_retries(path).status, 202);
    assert_eq!(
        hash_lines(api.get_after_rebuild(path).expect_text().lines()),
        expected
    );
}

#[test]
fn download_over_http_1_0_needs_an_end_marker() {
    let cluster = Cluster::start_worked_example();
    cluster
        .get_api(0)
        .get_with_retries("/v1/epochs/0/export")
        .expect_text();
    for (path, expected_status, expected_end) in [
        ("epochs/0/export?format=edges", 505, "}}"),
        ("events", 505, "}}"),
        ("events?account=1", 505, "}}"),
        (
            "epochs/0/export?format=edges&end_line=true",
            200,
            "\n# end\n",
        ),
        ("epochs/0/export", 200, "{\"end\":true}\n"),
        ("events?end_line=true", 200, "{\"end\":true}\n"),
        ("events?format=batches", 200, &"\0".repeat(24)),
    ] {
        let request = format!("GET /v1/{path} HTTP/1.0\r\n\r\n");
        let mut reply = Vec::new();
        let mut stream = open_connection(&cluster.ports.get_address(0), request.as_bytes());
        std::io::copy(&mut stream, &mut reply).unwrap();
        let reply = String::from_utf8_lossy(&reply);
        assert!(
            reply.starts_with(&format!("HTTP/1.0 {expected_status}")),
            "{path}: {reply}"
        );
        assert!(reply.ends_with(expected_end), "{path}: {reply}");
    }
}

/// Two downloads of one export over HTTP/1.1 and HTTP/1.0, whose bodies have not been read.
struct PausedExports {
    cluster: Cluster,
    edges: String,
    readers: [(&'static str, Box<dyn Read>); 2],
}

fn pause_exports(options: &str) -> PausedExports {
    // The export has 40 MB, far more than the buffers of a socket.
    let first_id = 10_u64.pow(18);
    let edges: String = (0..1_000_000)
        .map(|index| {
            format!(
                "{} {}\n",
                first_id + index / 1000,
                2 * first_id + index % 1000
            )
        })
        .collect();
    let files = [("job.toml", MANUAL_SEAL_JOB), ("edges", &edges)];
    let options = format!("--job job.toml --edges edges {options}");
    let cluster = Cluster::start_with_files(3, &files, &options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    let path = "/v1/epochs/0/export?format=edges&end_line=true";
    let reply = api.create_request(Method::GET, path).send().unwrap();
    assert_eq!(reply.status(), 200);
    let request = format!("GET {path} HTTP/1.0\r\n\r\n");
    let mut stream = open_connection(&cluster.ports.get_address(0), request.as_bytes());
    assert_eq!(read_status(&mut stream), Some(200));
    PausedExports {
        cluster,
        edges,
        readers: [("1.1", Box::new(reply)), ("1.0", Box::new(stream))],
    }
}

#[test]
fn paused_download_outlasts_its_epoch() {
    let exports = pause_exports("");
    let list_download_files = || {
        let files = list_files(exports.cluster.path()).into_iter();
        files.filter(|path| path.to_string_lossy().contains("batches/download"))
    };
    wait_until("the end of both exports on the disk", || {
        let has_end = |path: &_| std::fs::read(path).is_ok_and(|it| it.ends_with(b"# end\n"));
        list_download_files().filter(has_end).count() == 2
    });
    (exports.cluster.get_api(0)).complete_epochs(EXPIRY_EPOCH_COUNT + 100);
    for (version, reader) in exports.readers {
        let text = std::io::read_to_string(reader).unwrap();
        let body = text.rsplit("\r\n\r\n").next().unwrap();
        let lines = body.strip_suffix("# end\n").unwrap().lines();
        assert_eq!(
            hash_lines(lines),
            hash_lines(exports.edges.lines()),
            "HTTP/{version}"
        );
    }
    wait_until("the removal of their files", || {
        list_download_files().count() == 0
    });
}

#[test]
fn download_whose_epoch_expires_ends_with_an_error_and_without_its_end_marker() {
    // Input leaves this much free, and a download twice as much, so the disk takes none of it.
    let space = OsFileSystem::new(std::env::temp_dir()).and_then(|it| it.get_disk_space());
    let min_free_bytes = space.unwrap().available_bytes / 10 * 7;
    let exports = pause_exports(&format!("--set min_free_disk_bytes={min_free_bytes}"));
    (exports.cluster.get_api(0)).complete_epochs(EXPIRY_EPOCH_COUNT + 100);
    for (version, mut reader) in exports.readers {
        let mut body = Vec::new();
        let result = reader.read_to_end(&mut body);
        assert!(result.is_err(), "HTTP/{version}: {result:?}");
        assert!(!body.ends_with(b"# end\n"), "HTTP/{version}");
    }
}

#[test]
fn export_writes_the_target_of_a_symbolic_link() {
    let cluster = Cluster::start_worked_example();
    let directory = cluster.path().join("exports");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("existing"), "stale").unwrap();
    for target in ["existing", "missing"] {
        let link = directory.join(format!("{target}.link"));
        std::os::unix::fs::symlink(target, &link).unwrap();
        cluster.run_client(
            0,
            &format!("export --format edges --output {}", link.display()),
        );
        assert!(link.is_symlink());
        let edges = std::fs::read_to_string(directory.join(target)).unwrap();
        assert_eq!(edges.lines().count(), 5);
    }
}

#[test]
fn export_to_a_descriptor_keeps_the_content_of_its_file() {
    let cluster = Cluster::start_worked_example();
    let path = cluster.path().join("all");
    std::fs::write(&path, "earlier\n").unwrap();
    let status = create_command(env!("CARGO_BIN_EXE_gyre"))
        .args(["export", "--format=edges", "--output=/dev/fd/1", "--url"])
        .arg(cluster.ports.get_address(0))
        .stdout(std::fs::File::options().append(true).open(&path).unwrap())
        .status();
    assert!(status.unwrap().success());
    assert_eq!(std::fs::read_to_string(path).unwrap().lines().count(), 6);
}

#[test]
fn tables_have_the_rows_of_one_epoch() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    let max_id = u64::MAX.to_string();
    let follow = json!({"type": "follow", "source": max_id, "target": "5"});
    let message = json!({"type": "message", "source": max_id, "topics": ["=A", "b,c"]});
    (api.post("/v1/events", &format!("{follow}\n{message}\n"))).expect_json();
    api.complete_epochs(1);
    let accounts = ["1", &max_id, "2", "3", "4", "5"].map(|account| {
        let row = (api.get(&format!("/v1/epochs/1/accounts/{account}"))).expect_json();
        let columns = [
            "account",
            "community",
            "rank_units",
            "in_degree",
            "out_degree",
        ];
        (columns.map(|column| row[column].to_string().replace('"', ""))).join(",")
    });
    let accounts = format!(
        "account,community,rank_units,in_degree,out_degree {}",
        accounts.join(" ")
    );
    for (options, expected) in [
        ("accounts", accounts.as_str()),
        ("edges --epoch 0", "source,target 1,2 1,3 2,3 3,1 4,5"),
        ("trending", r#"community,topic,count 4,"'=A",1 4,"b,c",1"#),
        ("trending --epoch 0", "community,topic,count"),
    ] {
        let output = cluster.run_client(0, &format!("export --format csv --table {options}"));
        let mut lines = Vec::from_iter(output.lines());
        lines[1..].sort_unstable();
        assert_eq!(lines.join(" "), expected);
        cluster.run_client(0, &format!("export -o table.parquet --table {options}"));
        let file = std::fs::read(cluster.path().join("table.parquet")).unwrap();
        assert!(file.ends_with(b"PAR1"), "{options}");
    }
}

#[test]
fn failed_export_of_a_table_leaves_no_file() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
    let address = listener.local_addr().unwrap();
    let truncated_export = axum::routing::get(async || "1 2\n3 4");
    let router = axum::Router::new().route("/v1/epochs/7/export", truncated_export);
    runtime.spawn(axum::serve(listener, router).into_future());
    let directory = tempfile::tempdir().unwrap();
    for (options, expected) in [
        ("--table edges --format csv", "truncated"),
        ("--table edges --format parquet", "truncated"),
        ("--table edges --format results", "--format parquet"),
        ("--format parquet", "--table"),
    ] {
        let arguments = format!("export --epoch 7 -o table {options} --url {address}");
        let error = run_gyre(directory.path(), &arguments).unwrap_err();
        assert!(error.contains(expected), "{error}");
        assert!(!directory.path().join("table").exists());
    }
}

//! `gyre backup` and `gyre restore`.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

const JOB: &str = "epochs.interval_ms = 0\nrank.iterations = 4\ntrending.window_epochs = 3";

fn generate_batch(sequence: u64) -> Vec<Event> {
    (sequence * 20_000..(sequence + 1) * 20_000)
        .map(generate_event)
        .collect()
}

fn send_batch(api: &Api, sequence: u64) -> Value {
    let path = format!("/v1/events?producer=test&sequence={sequence}&cursor=c{sequence}");
    api.send_events(&path, generate_batch(sequence))
}

/// Seals `epoch`, which gets the batch with the sequence before it.
fn complete_epoch(api: &Api, epoch: u64) {
    assert_eq!(send_batch(api, epoch - 1)["epoch"], epoch);
    api.seal_epoch(epoch);
    api.wait_for_summary(epoch);
}

fn assert_equals_reference(api: &Api, job: &str, epoch: u64) {
    let mut reference = Reference::new(&JobSettings::from_toml(job).unwrap());
    reference.apply_epoch(&[]);
    (0..epoch).for_each(|sequence| _ = reference.apply_epoch(generate_batch(sequence)));
    assert_summary_equals(api, &reference.compute_summary());
}

fn export_rows(api: &Api, epoch: u64) -> BTreeSet<String> {
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/export"));
    reply.expect_text().lines().map(str::to_owned).collect()
}

/// Returns a cluster that is pruned before epoch 10 and has a pin at 8, and its last epoch.
fn start_pruned_cluster() -> (Cluster, u64) {
    let cluster = Cluster::start(JOB);
    let (api, mut epoch) = (cluster.get_api(0), 11);
    (1..=epoch).for_each(|epoch| complete_epoch(&api, epoch));
    api.send_with_retries(Method::PUT, "/v1/pins/8")
        .expect_json();
    cluster.run_client(0, "prune --before-epoch 10");
    wait_until("a snapshot", || {
        epoch += 1;
        complete_epoch(&api, epoch);
        std::thread::sleep(Duration::from_secs(1));
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] != 0
    });
    (cluster, epoch)
}

#[test]
fn pruned_and_redeployed_cluster_is_restored_on_other_layouts() {
    let (cluster, epoch) = start_pruned_cluster();
    let (api, new_job) = (
        cluster.get_api(0),
        JOB.replace("iterations = 4", "iterations = 2"),
    );
    fs::write(cluster.path().join("new.toml"), &new_job).unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    complete_epoch(&api, epoch + 1);
    // The first batch is pruned, and the last is not sealed.
    let receipts = [0, epoch, epoch + 1].map(|sequence| (sequence, send_batch(&api, sequence)));
    cluster.run_client(0, "backup first");

    // The second cluster comes from a backup of the first restored one.
    let layouts = [
        (1, "", "first", "second"),
        (
            5,
            "--group base=3x3 --group rank=1 --copies 2",
            "second",
            "third",
        ),
    ];
    for (node_count, layout, name, next_name) in layouts {
        let options = format!("--restore {} {layout}", cluster.path().join(name).display());
        let mut restored = Cluster::start_with_files(node_count, &[], &options);
        fs::remove_dir_all(cluster.path().join(name)).unwrap();
        restored.run_client(
            0,
            &format!("backup {}", cluster.path().join(next_name).display()),
        );
        let restored_api = restored.get_api(0);
        for path in [
            "/v1/epochs/8",
            "/v1/epochs?from=10",
            "/v1/epochs/latest",
            "/v1/pins",
            "/v1/producers",
            "/v1/job",
            "/v1/job?epoch=8",
        ] {
            assert_eq!(
                restored_api.get_with_retries(path).expect_json(),
                api.get(path).expect_json(),
                "{path}"
            );
        }
        restored_api
            .get("/v1/epochs/9")
            .expect_error(410, "epoch_pruned");
        for (sequence, receipt) in &receipts {
            assert_eq!(&send_batch(&restored_api, *sequence), receipt);
        }
        for epoch in [8, 10, epoch + 1] {
            assert_eq!(export_rows(&restored_api, epoch), export_rows(&api, epoch));
        }
        complete_epoch(&restored_api, epoch + 2);
        restored.stop();
        restored.restart();
        complete_epoch(&restored_api, epoch + 3);
        (epoch + 1..=epoch + 3)
            .for_each(|epoch| assert_equals_reference(&restored_api, &new_job, epoch));
    }
}

#[test]
fn archived_cluster_under_load_is_backed_up_to_s3_although_a_node_dies() {
    let store = tempfile::tempdir().unwrap();
    let Bucket {
        up_options,
        variables,
        ..
    } = &Bucket::serve(store.path().to_owned());
    let options =
        format!("{up_options} --set archive_object_bytes=65536 --set checkpoint_interval=1s");
    let cluster = Cluster::start_with_files(4, &[], &options);
    let apis = cluster.list_apis(4);
    let load = Load::start(apis.clone());
    let receipts = Vec::from_iter((0..16).map(|sequence| send_batch(&apis[0], sequence)));
    wait_until("archived input", || {
        apis[0].get("/v1/events?from_epoch=1&to_epoch=1");
        cluster.sum_metric(4, "gyre_archive_read_pages_total") > 0
    });
    apis[0].wait_until_healthy(4);
    // An epoch that a backup holds as incomplete gets the time of the restore as `sealed_at`.
    let old_epoch = receipts[15]["epoch"].as_u64().unwrap();
    let old_summary = apis[0].wait_for_summary(old_epoch);

    let arguments = format!(
        "backup s3://logs/backup --max-rate 1 --url {} {variables}",
        apis[0].url
    );
    let (mut backup, pid) = (
        Process::spawn(cluster.path(), &arguments),
        cluster.get_pid(0),
    );
    wait_until("the first file", || store.path().join("backup").exists());
    pause_process(backup.pid());
    send_signal(pid, libc::SIGKILL);
    send_signal(backup.pid(), libc::SIGCONT);
    assert!(backup.wait_for_exit().0.success());
    drop(load);

    let command = format!("restore s3://logs/backup {variables}");
    let mut restored = Deployment::start_with_command(3, &command, variables);
    let api = restored.get_api(0);
    assert_eq!(send_batch(&api, 15), receipts[15]);
    assert_eq!(
        api.get("/v1/producers/test").expect_json(),
        json!({"next_sequence": 16, "cursor": "c15"})
    );
    for api in [&api, &apis[1]] {
        assert_eq!(api.wait_for_summary(old_epoch), old_summary);
    }

    // An initial member that imports the backup again is a member with an old disk.
    let epoch = send_batch(&api, 16)["epoch"].as_u64().unwrap();
    api.wait_until_healthy(3);
    restored.wipe_node(1);
    restored.start_node(1);
    restored.get_api(1).wait_until_ready();
    api.wait_until_healthy(3);
    api.wait_for_summary(epoch);
    restored
        .run_client(&format!("verify --epoch {old_epoch},{epoch}"))
        .unwrap();

    // The log holds exactly the batches that the producers' sequences count.
    let batch_count = api.get("/v1/producers/load").expect_json()["next_sequence"]
        .as_u64()
        .unwrap();
    let events = api
        .get(&format!("/v1/events?from_epoch=0&to_epoch={epoch}"))
        .expect_text();
    assert_eq!(
        events.matches("\"offset\"").count() as u64,
        17 * 20_000 + batch_count * 20
    );
}

#[test]
fn incomplete_or_damaged_backup_is_refused() {
    let cluster = Cluster::start_worked_example();
    cluster.run_client(0, "backup first");
    cluster.run_client(0, "backup second");
    let arguments = format!("backup first --url {}", cluster.get_api(0).url);
    assert!(
        run_gyre(cluster.path(), &arguments)
            .unwrap_err()
            .contains("already holds a backup")
    );

    fs::write(cluster.path().join("hosts"), "127.0.0.1\n").unwrap();
    let up_arguments = format!(
        "up --restore first --data-dir restored --port {}",
        cluster.ports.first_port
    );
    let assert_refused = |expected: &str| {
        for arguments in [
            "backup --verify first",
            "restore first --hosts hosts -o bundle",
            &up_arguments,
        ] {
            let message = run_gyre(cluster.path(), arguments).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
        assert!(
            !cluster.path().join("bundle").exists()
                && !cluster.path().join("restored/node-0").exists()
        );
    };
    for name in [
        "manifest",
        "summaries/00000000",
        "partition-2/records-00000000",
        "partition-0/state-00000000",
    ] {
        let [path, second_path] = ["first", "second"].map(|backup| {
            let mut paths = list_files(&cluster.path().join(backup)).into_iter();
            paths.find(|path| path.ends_with(name)).unwrap()
        });
        let contents = fs::read(&path).unwrap();
        let mut flipped = contents.clone();
        flipped[contents.len() / 2] ^= 1;
        for damaged in [
            &flipped,
            &contents[..contents.len() - 1],
            &[],
            &contents.repeat(2),
        ] {
            fs::write(&path, damaged).unwrap();
            assert_refused(&format!("{name} is damaged"));
        }
        fs::copy(second_path, &path).unwrap();
        assert_refused(if name == "manifest" {
            "is missing"
        } else {
            "belongs to another backup"
        });
        crate::formats::write_unknown_version(&path, "GYRE_BAK").unwrap();
        assert_refused("has format version 99");
        fs::remove_file(&path).unwrap();
        assert_refused(if name == "manifest" {
            "an unfinished one"
        } else {
            "is missing"
        });
        fs::write(&path, contents).unwrap();
    }
    run_gyre(cluster.path(), "backup --verify first").unwrap();
    fs::remove_file(cluster.path().join("first/manifest")).unwrap();
    let message = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(message.contains("running or was interrupted"), "{message}");
}

#[test]
fn late_writes_of_another_attempt_leave_a_backup_valid() {
    let cluster = Cluster::start_worked_example();
    cluster.run_client(0, "backup first");
    cluster.run_client(0, "backup second");
    fs::remove_file(cluster.path().join("second/manifest")).unwrap();
    let mut command = std::process::Command::new("cp");
    command
        .current_dir(cluster.path())
        .args(["-rT", "second", "first"]);
    assert!(command.status().unwrap().success());
    run_gyre(cluster.path(), "backup --verify first").unwrap();
}

#[test]
fn restore_into_the_directory_of_another_cluster_is_refused() {
    let cluster = Cluster::start_worked_example();
    let path = cluster.path().join("backup");
    cluster.run_client(0, "backup backup");
    let mut restored = Cluster::start_with_files(1, &[], &format!("--restore {}", path.display()));
    restored.stop();
    restored.restart();
    restored.stop();

    fs::write(cluster.path().join("hosts"), "127.0.0.1\n").unwrap();
    run_gyre(cluster.path(), "restore backup --hosts hosts -o bundle").unwrap();
    let node_path = restored.path().join("data/node-0");
    let arguments = format!(
        "node --prepare --bundle bundle --data-dir {}",
        node_path.display()
    );
    let message = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(message.contains("nothing was restored"), "{message}");

    fs::remove_dir_all(path).unwrap();
    cluster.run_client(0, "backup backup");
    restored.respawn();
    let (status, output) = restored.up.wait_for_exit();
    assert!(
        !status.success() && output.contains("nothing was restored"),
        "{output}"
    );
}

#[test]
fn restored_member_returns_with_an_empty_disk_after_the_backup_is_deleted() {
    let original = Cluster::start(JOB);
    complete_epoch(&original.get_api(0), 1);
    original.run_client(0, "backup backup");
    let path = original.path().join("backup");
    let mut cluster = Deployment::start_with_command(3, &format!("restore {}", path.display()), "");
    fs::remove_dir_all(path).unwrap();
    let wait_for_redundancy = |api: Api| {
        api.wait_until_ready();
        wait_until("full redundancy", || {
            api.get("/readyz?redundancy=true").status == 200
        })
    };
    complete_epoch(&cluster.get_api(0), 2);
    wait_for_redundancy(cluster.get_api(2));
    let path = "/readyz?checkpointed_cluster=0000000000000000";
    cluster
        .get_api(0)
        .get(path)
        .expect_error(503, "unavailable");

    cluster.wipe_node(2);
    cluster.start_node(2);
    wait_for_redundancy(cluster.get_api(2));

    // The restarted members have no quorum until the one with the empty disk answers.
    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.wipe_node(0);
    for index in [1, 2] {
        cluster.start_node(index);
        (cluster.processes.get_mut(&index).unwrap()).wait_for_output("node started");
    }
    cluster.start_node(0);
    wait_for_redundancy(cluster.get_api(0));
    complete_epoch(&cluster.get_api(0), 3);
    assert_equals_reference(&cluster.get_api(0), JOB, 3);
}

#[test]
fn cluster_that_is_stalled_in_epoch_0_is_restored() {
    let job = "epochs.interval_ms = 0\nrank.iterations = 200\nrank.damping_percent = 100";
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    fs::write(directory.path().join("job.toml"), job).unwrap();
    let options =
        "--nodes 3 --workers-per-node 1 --job job.toml --await-load --set max_rounds_per_epoch=50";
    let arguments = format!("up {options} --port {}", ports.first_port);
    let mut up = Process::spawn(directory.path(), &arguments);
    up.wait_for_output("Awaiting the initial load");
    let api = Api::new(format!("http://{}", ports.get_address(0)), None);
    let edges = (0..20_000).flat_map(|it| (0..5).map(move |step| (it, (it * 31 + step) % 20_000)));
    let edges = edges.filter(|(source, target)| source != target);
    let edge_count = edges.clone().count();
    let follows = edges.map(|it| json!({"type": "follow", "source": it.0, "target": it.1}));
    let events = follows.chain([json!({"type": "add_seed", "source": 0})]);
    let body: String = events.map(|event| format!("{event}\n")).collect();
    wait_until("a receipt", || {
        api.post("/v1/events?initial=true", &body).status == 200
    });
    api.seal_epoch(0);
    let output = run_gyre(
        directory.path(),
        &format!("backup backup --url {}", api.url),
    )
    .unwrap();
    assert!(output.contains("no complete epoch"), "{output}");

    let options = format!("--restore {}", directory.path().join("backup").display());
    let restored = Cluster::start_with_files(3, &[], &options);
    assert_eq!(
        restored.get_api(0).wait_for_summary(0)["edge_count"],
        edge_count
    );
}

/// A copy of running nodes' directories has subdirectories from different times.
#[test]
fn inconsistent_copy_of_data_directories_is_refused() {
    for old_names in [&["log"][..], &["metadata", "view"]] {
        let mut cluster = Cluster::start_with_files(
            3,
            &[("job.toml", JOB)],
            "--job job.toml --set checkpoint_interval=100ms",
        );
        let api = cluster.get_api(0);
        (1..=2).for_each(|epoch| complete_epoch(&api, epoch));
        let mut paths = list_files(&cluster.path().join("data"));
        paths.retain(|path| {
            old_names
                .iter()
                .any(|name| path.iter().any(|it| it == *name))
        });
        let old_files = Vec::from_iter(paths.iter().map(|path| (path, fs::read(path).unwrap())));
        let mut epoch = 24;
        (3..=epoch).for_each(|epoch| complete_epoch(&api, epoch));
        let segment_bytes = count_segment_bytes(cluster.path());
        cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
        wait_until("deleted segments", || {
            epoch += 1;
            api.seal_epoch(epoch);
            std::thread::sleep(Duration::from_millis(200));
            count_segment_bytes(cluster.path()) < segment_bytes * 2 / 3
        });
        cluster.stop();
        old_files
            .iter()
            .for_each(|(path, contents)| fs::write(path, contents).unwrap());
        cluster.respawn();
        let (status, output) = cluster.up.wait_for_exit();
        assert!(
            !status.success() && !output.contains("Ready") && output.contains("gyre backup"),
            "{output}"
        );
    }
}

#[test]
fn backup_fails_if_a_restore_replaces_the_cluster() {
    let mut cluster = Cluster::start_with_files(1, &[("job.toml", JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    complete_epoch(&api, 1);
    cluster.run_client(0, "backup first");
    // At the lowest rate, the copy of these topics takes about 12 s.
    let topics = Vec::from_iter((0..64).map(|index| format!("{index:0250}")));
    for _ in 0..12 {
        api.send_epoch(
            (0..64).map(|source| json!({"type": "message", "source": source, "topics": topics})),
        );
    }
    let arguments = format!(
        "backup second --max-rate 1 --retry-timeout 10m --url {}",
        api.url
    );
    let mut backup = Process::spawn(cluster.path(), &arguments);
    wait_until("the first file", || {
        fs::read_dir(cluster.path().join("second")).is_ok_and(|entries| entries.count() > 0)
    });
    pause_process(backup.pid());
    cluster.stop();
    cluster.up_arguments = (cluster.up_arguments)
        .replace("--data-dir data", "--data-dir restored")
        .replace("--job job.toml", "--restore first");
    cluster.restart();
    api.complete_epochs(15);
    send_signal(backup.pid(), libc::SIGCONT);
    let (status, output) = backup.wait_for_exit();
    assert!(
        !status.success() && output.contains("restored or replaced"),
        "{output}"
    );
}

//! Disks that fill up, and the commands that free them. These tests mount file systems.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

/// A cluster whose nodes have a file system each.
struct SmallCluster {
    // The disks are unmounted before the deployment deletes their mount points.
    disks: Vec<SmallDisk>,
    deployment: Deployment,
}

impl SmallCluster {
    /// Starts `job` on `node_count` disks of `disk_bytes`, with a `min_free_disk_bytes` of 8 MiB.
    fn start_nodes(node_count: usize, disk_bytes: u64, job: &str, options: &str) -> Option<Self> {
        Self::start_with_reserve(node_count, disk_bytes, 8 << 20, job, options)
    }

    fn start_with_reserve(
        node_count: usize,
        disk_bytes: u64,
        min_free_disk_bytes: u64,
        job: &str,
        options: &str,
    ) -> Option<Self> {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        let path = directory.path();
        let disks = (0..node_count)
            .map(|index| SmallDisk::mount_tmpfs(&path.join(format!("node-{index}")), disk_bytes))
            .collect::<Option<_>>()?;
        fs::write(path.join("job.toml"), job).unwrap();
        let command = format!("init --job job.toml {options}");
        Deployment::create_bundle(path, &ports, node_count, &command);
        let node_options = format!("--set min_free_disk_bytes={min_free_disk_bytes}");
        let deployment = Deployment::spawn_in(directory, ports, node_count, &node_options);
        Some(Self { disks, deployment })
    }

    fn restart_nodes(&mut self) {
        (0..self.disks.len()).for_each(|index| self.deployment.kill_node(index));
        (0..self.disks.len()).for_each(|index| self.deployment.start_node(index));
    }

    fn get_status(&self) -> Value {
        let api = self.deployment.get_api(0);
        api.get_with_retries("/v1/status").expect_json()
    }
}

/// Starts three nodes whose summaries have about 250 KB from epoch 1 on.
fn start_with_large_summaries() -> Option<SmallCluster> {
    let job = format!("{MANUAL_SEAL_JOB}[trending]\ntop_k = 50\n");
    let cluster = SmallCluster::start_nodes(3, 256 << 20, &job, "")?;
    let api = cluster.deployment.get_api(0);
    api.wait_until_healthy(3);
    api.send_epoch(generate_topics(0));
    Some(cluster)
}

/// Returns events that give each of 20 communities 50 long topics, which displace those of a lower `seed`.
fn generate_topics(seed: u64) -> impl Iterator<Item = Value> {
    (0..20).flat_map(move |source| {
        let format_topic = |index: u64| format!("{:016x}", !(seed << 32 | source << 8 | index));
        let topics = Vec::from_iter((0..50).map(|index| format_topic(index).repeat(16)));
        [
            json!({"type": "follow", "source": source, "target": source + 100}),
            json!({"type": "message", "source": source, "topics": topics}),
        ]
    })
}

#[test]
fn small_changes_of_a_large_summary_take_little_space() {
    let Some(mut cluster) = start_with_large_summaries() else {
        return;
    };
    let api = cluster.deployment.get_api(0);
    let add_follower = |source: u64| {
        let epoch = api.send_epoch([json!({"type": "follow", "source": source, "target": 0})]);
        // The last epoch repeats the payload of a delta.
        [
            api.wait_for_summary(epoch),
            api.complete_epoch(),
            api.complete_epoch(),
        ]
    };
    let mut summaries = Vec::from_iter((1000..1020).flat_map(add_follower));
    let byte_count = count_segment_bytes(&cluster.disks[0].path().join("metadata"));
    assert!(
        byte_count < 2 << 20,
        "the summaries take {byte_count} bytes"
    );

    let first_epoch = &summaries[10]["epoch"];
    let path = format!("/v1/prune?before_epoch={first_epoch}");
    api.send_with_retries(Method::POST, &path).expect_json();
    // The second restart reads the state that the first has written.
    for source in [2000, 2001] {
        cluster.restart_nodes();
        api.wait_until_healthy(3);
        summaries.extend(add_follower(source));
    }
    for expected in &summaries[10..] {
        let epoch = expected["epoch"].as_u64().unwrap();
        assert!(api.wait_for_summary(epoch) == *expected, "epoch {epoch}");
    }
}

#[test]
fn restored_summaries_take_as_little_space_as_the_originals() {
    let Some(cluster) = start_with_large_summaries() else {
        return;
    };
    let add_follower = |api: &Api, source: u64| {
        let epoch = api.send_epoch([json!({"type": "follow", "source": source, "target": 0})]);
        [api.wait_for_summary(epoch), api.complete_epoch()]
    };
    let api = cluster.deployment.get_api(0);
    let mut summaries = Vec::from_iter((1000..1020).flat_map(|it| add_follower(&api, it)));
    cluster.deployment.run_client("backup backup").unwrap();
    let backup_path = cluster.deployment.get_path("backup");
    let command = format!("restore {}", backup_path.display());
    let mut restored = Deployment::start_with_command(3, &command, "");
    let metadata_path = restored.get_path("node-0/metadata");
    assert!(metadata_path.is_dir());
    let byte_count = count_segment_bytes(&metadata_path);
    assert!(
        byte_count < 2 << 20,
        "the restored summaries take {byte_count} bytes"
    );

    // New deltas refer to the imported base, before and after a restart.
    let apis = restored.list_apis(3);
    summaries.extend(add_follower(&apis[0], 2000));
    (0..3).for_each(|index| restored.kill_node(index));
    (0..3).for_each(|index| restored.start_node(index));
    apis[0].wait_until_healthy(3);
    summaries.extend(add_follower(&apis[0], 2001));
    for (expected, api) in summaries.iter().zip(apis.iter().cycle()) {
        let epoch = expected["epoch"].as_u64().unwrap();
        assert!(api.wait_for_summary(epoch) == *expected, "epoch {epoch}");
    }
}

#[test]
fn summaries_leave_space_for_the_prune_that_deletes_them() {
    let Some(cluster) = start_with_large_summaries() else {
        return;
    };
    let api = cluster.deployment.get_api(0);
    for seed in 1..=60 {
        api.wait_for_summary(api.send_epoch(generate_topics(seed)));
    }
    let mut epoch = 0;
    wait_until("the refusal of a summary", || {
        // The nodes free some space by themselves.
        cluster.disks.iter().for_each(|it| it.fill_space(4 << 20));
        let status = cluster.get_status();
        epoch = status["complete_epoch"].as_u64().unwrap() + 1;
        api.seal_epoch(epoch);
        (status["blocked_on"].to_string()).contains("no space for further summaries")
    });
    api.get_with_retries("/v1/epochs/latest").expect_json();
    (api.send_with_retries(Method::POST, "/v1/prune?before_epoch=61")).expect_json();
    wait_until("the deletion of the summaries", || {
        count_segment_bytes(&cluster.disks[0].path().join("metadata")) < 8 << 20
    });
    api.wait_for_summary(epoch);
}

#[test]
fn input_leaves_space_for_the_snapshot_that_replaces_it() {
    let job = "[trending]\nwindow_epochs = 2\n[rank]\niterations = 1\n";
    let Some(cluster) = SmallCluster::start_nodes(1, 384 << 20, job, "--await-load") else {
        return;
    };
    let (deployment, api) = (&cluster.deployment, cluster.deployment.get_api(0));
    api.get_with_retries("/v1/log").expect_json();
    (deployment.run_client("load --initial --generate 2M --finish")).unwrap();
    wait_until("a checkpoint", || {
        cluster.get_status()["checkpoint_epoch"].is_u64()
    });
    cluster.disks[0].fill_space(96 << 20);
    let topics = Vec::from_iter((0..50).map(|index| format!("{index:0250}")));
    let batch = format!(
        "{}\n",
        json!({"type": "message", "source": 1, "topics": topics})
    )
    .repeat(40);
    let mut last_epoch = 0;
    wait_until("the refusal of input", || {
        let reply = api.post("/v1/events", &batch);
        if reply.status != 200 {
            return reply.text.contains("prune old epochs");
        }
        last_epoch = reply.expect_json()["epoch"].as_u64().unwrap();
        api.wait_for_summary(last_epoch);
        false
    });
    api.wait_for_summary(last_epoch + 2);
    let output = deployment.run_client(&format!("prune --before-epoch {}", last_epoch + 2));
    assert!(output.is_ok(), "{output:?}");
    wait_until("the acceptance of input", || {
        api.post("/v1/events", &batch).status == 200
    });
}

#[test]
fn reserve_covers_a_larger_graph_of_earlier_epochs_until_a_snapshot_replaces_them() {
    let job = "[trending]\nwindow_epochs = 2\n[rank]\niterations = 1\n";
    let mut cluster = Cluster::start_with_files(1, &[("job.toml", job)], "--job job.toml");
    let api = cluster.get_api(0);
    let send_events = |events: Vec<Value>| {
        let epoch = api.send_events("/v1/events", events)["epoch"]
            .as_u64()
            .unwrap();
        api.wait_for_summary(epoch + 2);
        epoch + 2
    };
    let get_reserve = |cluster: &Cluster| cluster.sum_metric(1, "gyre_snapshot_reserve_bytes");
    let create_follow = |target| json!({"type": "follow", "source": 0, "target": target});
    send_events(Vec::from_iter((1..=10_000).map(create_follow)));
    wait_until("the reserve", || get_reserve(&cluster) > 80_000);
    let epoch = send_events(vec![json!({"type": "delete_account", "source": 0})]);
    cluster.stop();
    cluster.restart();
    wait_until("the former reserve", || get_reserve(&cluster) > 80_000);
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    wait_until("the end of the reserve", || get_reserve(&cluster) == 0);
}

#[test]
fn small_prune_does_not_consume_the_snapshot_reserve() {
    let job = "[trending]\nwindow_epochs = 2\n[rank]\niterations = 1\n";
    let Some(cluster) = SmallCluster::start_with_reserve(1, 256 << 20, 128 << 20, job, "") else {
        return;
    };
    let (deployment, api) = (&cluster.deployment, cluster.deployment.get_api(0));
    api.wait_until_ready();
    // Returns the first epoch whose window excludes `events`.
    let send_batch = |events: Vec<Value>| {
        let batch = String::from_iter(events.iter().map(|event| format!("{event}\n")));
        let epoch = wait_for("the acceptance of input", || {
            let reply = api.post("/v1/events", &batch);
            (reply.status == 200).then(|| reply.expect_json()["epoch"].as_u64().unwrap())
        });
        api.wait_for_summary(epoch + 2);
        epoch + 2
    };
    // Returns whether the input was deleted.
    let prune_before = |epoch: u64| {
        (deployment.run_client(&format!("prune --before-epoch {epoch}"))).unwrap();
        api.get_with_retries("/v1/prune").expect_json()["first_log_epoch"] == epoch - 1
    };

    // The snapshot has 120 to 170 KB, and each batch of messages 100 KB.
    let format_account = |index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_string();
    let graph_epoch = send_batch(Vec::from_iter((1..=10_000).map(|index| {
        let [source, target] = [index, index + 10_000].map(format_account);
        json!({"type": "follow", "source": source, "target": target})
    })));
    let topics = Vec::from_iter((0..50).map(|index| format!("{index:0250}")));
    let messages = vec![json!({"type": "message", "source": 1, "topics": topics}); 8];
    let epochs = [(); 4].map(|()| send_batch(messages.clone()));
    assert!(prune_before(graph_epoch));
    assert!(prune_before(epochs[0]), "the disk has space for a snapshot");

    wait_until("the report of the full disk", || {
        cluster.disks[0].fill_space(96 << 20);
        cluster.get_status()["nodes"][0]["disk_usable_bytes"] == 0
    });
    assert!(
        !prune_before(epochs[1]),
        "the snapshot is larger than the input that it replaces"
    );
    assert!(prune_before(epochs[3]));
}

#[test]
fn node_whose_replicas_are_out_of_space_is_drained() {
    let job = "[rank]\niterations = 1\n";
    let Some(cluster) = SmallCluster::start_nodes(5, 64 << 20, job, "") else {
        return;
    };
    let api = cluster.deployment.get_api(0);
    api.wait_until_healthy(5);
    let partition = cluster.get_status()["nodes"][3]["partitions"][0].take();
    wait_until("a replica without space", || {
        cluster.disks[3].fill_space(0);
        (cluster.deployment.processes[&3].get_output()).contains("Raft replicas pause")
    });
    // The replicas count as healthy for some time after their first failed write. They move a few
    // seconds later, so an overloaded machine can miss the report.
    let pause_time = Instant::now();
    wait_until("an unhealthy replica", || {
        cluster.disks[3].fill_space(0);
        let issues = cluster.get_status()["redundancy_issues"].to_string();
        issues.contains("2 of 3 healthy") || pause_time.elapsed() >= Duration::from_secs(20)
    });
    let drain_start = Instant::now();
    cluster.deployment.run_client("drain 3").unwrap();
    let duration = drain_start.elapsed();
    assert!(duration.as_secs() < 90, "the drain took {duration:?}");
    cluster.deployment.run_client("remove 3").unwrap();
    let path = format!("/v1/events?producer=source@{partition}&sequence=0");
    let batch = json!({"type": "follow", "source": 1, "target": 2}).to_string();
    api.post(&path, &batch).expect_json();
}

#[test]
fn recomputation_completes_on_disks_with_space_for_one_generation_of_checkpoints() {
    const RESERVE_BYTES: u64 = 4 << 20;
    let (job, options) = ("[rank]\niterations = 1\n", "--await-load");
    let Some(mut cluster) =
        SmallCluster::start_with_reserve(3, 256 << 20, RESERVE_BYTES, job, options)
    else {
        return;
    };
    let api = cluster.deployment.get_api(0);
    api.get_with_retries("/v1/log").expect_json();
    (cluster.deployment)
        .run_client("load --initial --generate 5M --finish")
        .unwrap();
    let edge_count = api.wait_for_summary(0)["edge_count"].take();
    let wait_for_checkpoint = || {
        let epoch = api.complete_epochs(1);
        wait_until("a checkpoint", || {
            let status = api.get_with_retries("/v1/status").expect_json();
            status["checkpoint_epoch"].as_u64() > Some(epoch)
        });
    };
    wait_for_checkpoint();
    // The restart releases the spill files of the load.
    cluster.restart_nodes();
    api.wait_until_healthy(3);
    wait_for_checkpoint();

    (0..3).for_each(|index| cluster.deployment.kill_node(index));
    let count_bytes = |directory: &Path| {
        let paths = list_files(directory).into_iter();
        paths
            .map(|path| path.metadata().unwrap().len())
            .sum::<u64>()
    };
    let former_generations = list_checkpoint_directories(cluster.deployment.path());
    let lost_directories = (former_generations.iter()).map(|generation| generation.join("0"));
    let lost_directories = Vec::from_iter(lost_directories.filter(|path| path.exists()));
    let worker_bytes = lost_directories.iter().map(|path| count_bytes(path)).max();
    // A generation has the checkpoints of two workers on each node.
    let capacity = RESERVE_BYTES + 2 * worker_bytes.unwrap() * 14 / 10;
    for disk in &cluster.disks {
        disk.fill_space(capacity.saturating_sub(count_bytes(&disk.path().join("checkpoints"))));
    }
    (lost_directories.iter()).for_each(|path| fs::remove_dir_all(path).unwrap());
    cluster.restart_nodes();
    wait_for_checkpoint();
    assert_eq!(api.complete_epoch()["edge_count"], edge_count);
}

/// Expects node `index` to exit on the full `disk` without creating a file, and then frees the disk.
fn check_start_on_full_disk(deployment: &mut Deployment, index: usize, disk: &SmallDisk) {
    let (status, output) = deployment
        .processes
        .get_mut(&index)
        .unwrap()
        .wait_for_exit();
    assert!(
        !status.success() && output.contains("No space left"),
        "{output}"
    );
    disk.remove_filler();
    let entries = Vec::from_iter(fs::read_dir(disk.path()).unwrap());
    assert!(entries.is_empty(), "the failed start has left {entries:?}");
}

#[test]
fn first_start_on_a_full_disk_changes_nothing_and_can_be_repeated() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let mount_disk = |name| SmallDisk::mount_tmpfs(&directory.path().join(name), 64 << 20);
    let Some(disks) = ["node-0", "node-1"]
        .into_iter()
        .map(mount_disk)
        .collect::<Option<Vec<_>>>()
    else {
        return;
    };
    disks.iter().for_each(|disk| disk.fill_space(0));
    Deployment::create_bundle(directory.path(), &ports, 1, "init");
    let deployment = Deployment::spawn_in(directory, ports, 1, "--set min_free_disk_bytes=8388608");
    let SmallCluster { disks, deployment } = &mut SmallCluster { disks, deployment };

    check_start_on_full_disk(deployment, 0, &disks[0]);
    deployment.start_node(0);
    let api = deployment.get_api(0);
    api.wait_for_summary(1);

    deployment.allow_joins();
    deployment.start_node(1);
    check_start_on_full_disk(deployment, 1, &disks[1]);
    let nodes = api.get_with_retries("/v1/status").expect_json()["nodes"].take();
    assert_eq!(nodes.as_array().unwrap().len(), 1, "{nodes}");
    deployment.start_node(1);
    deployment.get_api(1).wait_until_ready();
}

#[test]
fn first_start_on_an_unwritable_disk_can_be_repeated() {
    for mount_option in ["ro", "nr_inodes=4"] {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        let Some(disk) = SmallDisk::mount_tmpfs(&directory.path().join("node-0"), 64 << 20) else {
            return;
        };
        let remount_disk = |options: &str| {
            let mut command = create_command("mount");
            command
                .args(["-o", &format!("remount,{options}")])
                .arg(disk.path());
            assert!(command.status().unwrap().success());
        };
        remount_disk(mount_option);
        Deployment::create_bundle(directory.path(), &ports, 1, "init");
        let mut deployment =
            Deployment::spawn_in(directory, ports, 1, "--set min_free_disk_bytes=8388608");
        let (status, output) = deployment.processes.get_mut(&0).unwrap().wait_for_exit();
        assert!(!status.success(), "{output}");
        remount_disk("rw,nr_inodes=10000");
        let cluster = &mut SmallCluster {
            disks: vec![disk],
            deployment,
        };
        cluster.deployment.start_node(0);
        cluster.deployment.get_api(0).wait_for_summary(1);
    }
}

#[test]
fn upgrade_on_a_full_disk_continues_once_space_is_free() {
    let (stored, bucket) = crate::settings::extract_first_release();
    let [node_path, original_path] =
        ["data/node-0", "original"].map(|name| stored.path().join(name));
    fs::rename(&node_path, &original_path).unwrap();
    let Some(disk) = SmallDisk::mount_tmpfs(&node_path, 256 << 20) else {
        return;
    };
    let mut copy_command = std::process::Command::new("cp");
    copy_command.arg("-aT").args([&original_path, &node_path]);
    assert!(copy_command.status().unwrap().success());
    disk.fill_space(0);
    let options = format!("--set min_free_disk_bytes=16777216 {}", bucket.up_options);
    let mut cluster = stored.spawn(env!("CARGO_BIN_EXE_gyre"), &options);
    cluster.up.wait_for_output("waits for free disk space");
    disk.remove_filler();
    cluster.up.wait_for_output("Ready");
    cluster.assert_stored_replies();
    cluster.stop();
    // The disk is unmounted before the cluster deletes its mount point.
    drop(disk);
}

#[test]
fn init_refuses_a_retention_that_does_not_fit() {
    let directory = tempfile::tempdir().unwrap();
    let hosts = (0..15).map(|index| format!("127.0.0.{} zone=z{}\n", index + 1, index % 3));
    fs::write(directory.path().join("hosts"), String::from_iter(hosts)).unwrap();
    let run_init = |max_age: &str| {
        let job = format!("retention.max_age = \"{max_age}\"");
        fs::write(directory.path().join("job.toml"), job).unwrap();
        let arguments = "init --hosts hosts --job job.toml --expected-edges 2B --workers-per-node 4 --host-memory 16 --host-disk 100";
        run_gyre(directory.path(), arguments)
    };
    let error = run_init("30d").unwrap_err();
    let (_, rest) = error.split_once("that fits in 100 GB is ").expect(&error);
    run_init(rest.split_once('.').unwrap().0).unwrap();
}

#[test]
fn init_checks_the_retention_for_the_planned_load_and_the_whole_reserve() {
    let directory = tempfile::tempdir().unwrap();
    for (host_count, max_age, load_options) in [
        (3, "30d", ""),
        (15, "30m", ""),
        (15, "30m", " --expected-rate 1500K"),
        (15, "2m", " --expected-rate 1500K --expected-edges 2B"),
    ] {
        let hosts = (1..=host_count).map(|index| format!("127.0.0.{index}\n"));
        fs::write(directory.path().join("hosts"), String::from_iter(hosts)).unwrap();
        let job = format!("retention.max_age = \"{max_age}\"");
        fs::write(directory.path().join("job.toml"), job).unwrap();
        let arguments = format!(
            "init --hosts hosts --job job.toml --workers-per-node 4 --host-memory 16 --host-disk 24{load_options}"
        );
        let error = run_gyre(directory.path(), &arguments).unwrap_err();
        assert!(error.contains("the retention does not fit"), "{error}");
    }
}

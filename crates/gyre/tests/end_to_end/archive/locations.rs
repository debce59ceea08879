//! Nodes whose URL or environment does not lead to the cluster's archive.

use std::path::Path;

use super::{complete_epochs, generate_topic, start_cluster_with_options};
use crate::support::*;

const OPTIONS: &str = "--set archive_object_bytes=300000 --set checkpoint_interval=1ms";

fn count_objects(directory: &Path) -> usize {
    let paths = list_files(directory).into_iter();
    paths
        .filter(|path| path.to_string_lossy().contains("/partition-"))
        .count()
}

fn copy_objects(source_directory: &Path, target_directory: &Path) {
    let mut command = std::process::Command::new("cp");
    command
        .arg("-rT")
        .args([source_directory, target_directory]);
    assert!(command.status().unwrap().success());
}

fn count_failing_partitions(cluster: &Cluster) -> u64 {
    cluster.sum_metric(3, "gyre_archive_failing_partitions")
}

fn fill_object_of_partition_1(api: &Api) {
    let event = serde_json::json!({"type": "message", "source": 1, "topics": [generate_topic(0)]});
    let (path, body) = (
        "/v1/events?producer=p@1&sequence=0",
        format!("{event}\n").repeat(2000),
    );
    wait_until("a receipt", || api.post(path, &body).status == 200);
}

#[test]
fn first_object_of_a_partition_goes_only_to_the_archive_or_its_copy() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!("{OPTIONS} {}", bucket.variables));
    let api = cluster.get_api(0);
    let [first_path, second_path] = ["first", "second"].map(|name| directory.path().join(name));
    std::fs::create_dir(&second_path).unwrap();
    cluster.run_client(0, "settings set archive_url s3://logs/first");
    complete_epochs(&api, 1);
    wait_until("an object of partition 0", || {
        api.complete_epoch();
        cluster.sum_metric(3, "gyre_archive_uploaded_bytes_total") > 0
    });

    cluster.run_client(0, "settings set archive_url s3://logs/second");
    wait_until("every node's marker", || {
        let paths = list_files(&second_path).into_iter();
        paths
            .filter(|path| path.parent().unwrap().ends_with("directories"))
            .count()
            >= 3
    });
    fill_object_of_partition_1(&api);
    wait_until("the refusal to upload", || {
        api.complete_epoch();
        assert_eq!(count_objects(&second_path), 0);
        // Partition 0 fails as soon as the URL changes, and partition 1 once its object is full.
        count_failing_partitions(&cluster) >= 2
    });

    complete_copy(&first_path, &second_path);
}

/// Archives two objects of partition 0 in `directory`, and copies that to `copy_directory` in between.
fn create_outdated_copy(cluster: &Cluster, directory: &Path, copy_directory: &Path) {
    let api = cluster.get_api(0);
    let archive_batch = || {
        let count_bytes = || cluster.sum_metric(3, "gyre_archive_uploaded_bytes_total");
        let byte_count = count_bytes();
        complete_epochs(&api, 1);
        wait_until("an object of partition 0", || {
            api.complete_epoch();
            count_bytes() > byte_count
        });
    };
    archive_batch();
    copy_objects(directory, copy_directory);
    archive_batch();
}

/// Checks that the nodes, whose logs `get_output` returns, upload to `copy_directory` only once it has all
/// objects of `directory`.
fn assert_copy_needs_all_objects(
    cluster: &Cluster,
    (directory, copy_directory): (&Path, &Path),
    get_output: impl Fn() -> String,
) {
    let (api, copied_count) = (cluster.get_api(0), count_objects(copy_directory));
    fill_object_of_partition_1(&api);
    wait_until("the refusal to upload", || {
        api.complete_epoch();
        assert_eq!(count_objects(copy_directory), copied_count);
        // An attempt that precedes the other nodes' votes fails too, so this awaits further ones.
        count_failing_partitions(cluster) >= 2
            && get_output().matches("the newest of its partition").count() >= 4
    });
    complete_copy(directory, copy_directory);
}

/// Adds the missing objects of `directory` to `copy_directory`, and waits for an upload there.
fn complete_copy(directory: &Path, copy_directory: &Path) {
    let mut command = std::process::Command::new("cp");
    command.arg("-rnT").args([directory, copy_directory]);
    command.status().unwrap();
    wait_until("an object of partition 1", || {
        count_objects(copy_directory) > count_objects(directory)
    });
}

#[test]
fn copy_that_lacks_an_object_of_any_partition_gets_no_upload() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!("{OPTIONS} {}", bucket.variables));
    let [first_path, copy_path] = ["first", "copy"].map(|name| directory.path().join(name));
    cluster.get_api(0).wait_until_healthy(3);
    cluster.run_client(0, "settings set archive_url s3://logs/first");
    create_outdated_copy(&cluster, &first_path, &copy_path);
    cluster.run_client(0, "settings set archive_url s3://logs/copy");
    assert_copy_needs_all_objects(&cluster, (&first_path, &copy_path), || {
        cluster.up.get_output()
    });
}

#[test]
fn outdated_copy_gets_no_upload_even_if_all_nodes_have_its_endpoint() {
    let [directory, copy_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [bucket, copy_bucket] =
        [&directory, &copy_directory].map(|it| Bucket::serve(it.path().to_owned()));
    let mut cluster = start_cluster_with_options(&format!("{OPTIONS} {}", bucket.up_options));
    create_outdated_copy(&cluster, directory.path(), copy_directory.path());
    // The metric counts an object when it is proposed, and a later seal commits it.
    cluster.get_api(0).complete_epoch();
    cluster.stop();
    let options = format!("{OPTIONS} {}", copy_bucket.variables);
    let nodes = [0, 1, 2].map(|index| cluster.spawn_node(index, &options));
    (0..3).for_each(|index| cluster.get_api(index).wait_until_ready());
    assert_copy_needs_all_objects(&cluster, (directory.path(), copy_directory.path()), || {
        nodes.iter().map(Process::get_output).collect()
    });
}

#[test]
fn partitions_of_a_node_with_an_invalid_environment_count_as_failing() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let cluster = start_cluster_with_options(&bucket.up_options);
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    assert_eq!(count_failing_partitions(&cluster), 0);
    cluster.kill_node(2);
    // The node then refuses its endpoint, as it refuses to run a client without keys.
    let _node = cluster.spawn_node(2, &format!("{} AWS_ALLOW_HTTP=false", bucket.variables));
    cluster.get_api(2).wait_until_ready();
    wait_until("the gauge", || count_failing_partitions(&cluster) > 0);
}

#[test]
fn leader_with_the_endpoint_of_another_store_uploads_nothing() {
    let [directory, other_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let bucket = Bucket::serve(directory.path().to_owned());
    let other_bucket = Bucket::serve(other_directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!("{OPTIONS} {}", bucket.variables));
    let api = cluster.get_api(1);
    api.wait_until_healthy(3);
    cluster.kill_node(0);
    let mut node = cluster.spawn_node(0, &format!("{OPTIONS} {}", other_bucket.variables));
    cluster.get_api(0).wait_until_ready();
    wait_until("the leadership of node 0", || {
        let status = &api.get_with_retries("/v1/status").expect_json()["nodes"][0];
        status["pid"] == node.pid() && status["led_partitions"][0] == 0
    });
    cluster.run_client(1, "settings set archive_url s3://logs");
    let mut batch_count = 0;
    wait_until("the refusal to upload", || {
        // Another node may lead the partition for a while, and upload the batch.
        if count_objects(directory.path()) >= batch_count {
            complete_epochs(&api, 1);
            batch_count += 1;
        }
        api.complete_epoch();
        assert_eq!(count_objects(other_directory.path()), 0);
        node.get_output().contains("AWS_* variables")
    });

    node.stop(libc::SIGKILL);
    let _node = cluster.spawn_node(0, &format!("{OPTIONS} {}", bucket.variables));
    wait_until("the refused object", || {
        api.complete_epoch();
        count_objects(directory.path()) >= batch_count
    });
    let expected_count = batch_count as u64 * super::EVENTS_PER_EPOCH;
    assert_eq!(super::count_saved_events(&api, 0), expected_count);
}

#[test]
fn node_with_the_former_endpoint_of_a_moved_archive_uploads_nothing() {
    let [former_directory, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let former_bucket = Bucket::serve(former_directory.path().to_owned());
    let bucket = Bucket::serve(directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!("{OPTIONS} {}", former_bucket.variables));
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    cluster.run_client(0, "settings set archive_url s3://logs");
    complete_epochs(&api, 1);
    wait_until("an object of partition 0", || {
        api.complete_epoch();
        count_objects(former_directory.path()) > 0
    });

    cluster.run_client(0, "settings unset archive_url");
    let restart_node = |index: usize, bucket: &Bucket| {
        cluster.kill_node(index);
        let node = cluster.spawn_node(index, &format!("{OPTIONS} {}", bucket.variables));
        cluster.get_api(index).wait_until_ready();
        node
    };
    let _nodes = [1, 2].map(|index| restart_node(index, &bucket));
    let mut stale_node = restart_node(0, &former_bucket);
    wait_until("the leadership of node 0", || {
        let status = &api.get_with_retries("/v1/status").expect_json()["nodes"][0];
        status["pid"] == stale_node.pid() && status["led_partitions"][0] == 0
    });
    copy_objects(former_directory.path(), directory.path());
    let former_count = count_objects(former_directory.path());
    cluster.run_client(1, "settings set archive_url s3://logs");
    let mut batch_count = 1;
    wait_until("the refusal to upload", || {
        // Another node may lead the partition for a while, and upload the batch.
        if count_objects(directory.path()) >= batch_count {
            complete_epochs(&api, 1);
            batch_count += 1;
        }
        api.complete_epoch();
        assert_eq!(count_objects(former_directory.path()), former_count);
        stale_node.get_output().contains("AWS_* variables")
    });

    stale_node.stop(libc::SIGKILL);
    let _node = cluster.spawn_node(0, &format!("{OPTIONS} {}", bucket.variables));
    cluster.get_api(0).wait_until_ready();
    wait_until("the refused object", || {
        api.complete_epoch();
        count_objects(directory.path()) >= batch_count
    });
    assert_eq!(count_objects(former_directory.path()), former_count);
    let expected_count = batch_count as u64 * super::EVENTS_PER_EPOCH;
    assert_eq!(super::count_saved_events(&api, 0), expected_count);
}

#[test]
fn node_with_the_endpoint_of_a_copy_of_the_bucket_commits_no_object() {
    let [directory, copy_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let bucket = Bucket::serve(directory.path().to_owned());
    let copy_bucket = Bucket::serve(copy_directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!("{OPTIONS} {}", bucket.variables));
    let api = cluster.get_api(1);
    api.wait_until_healthy(3);
    cluster.run_client(0, "settings set archive_url s3://logs");
    complete_epochs(&api, 1);
    wait_until("an object of partition 0", || {
        api.complete_epoch();
        cluster.sum_metric(3, "gyre_archive_uploaded_bytes_total") > 0
    });
    copy_objects(directory.path(), copy_directory.path());

    cluster.kill_node(0);
    let mut node = cluster.spawn_node(0, &format!("{OPTIONS} {}", copy_bucket.variables));
    wait_until("the leadership of node 0", || {
        let status = &api.get_with_retries("/v1/status").expect_json()["nodes"][0];
        status["pid"] == node.pid() && status["led_partitions"][0] == 0
    });
    let mut batch_count = 1;
    wait_until("the refusal to commit", || {
        // Another node may lead the partition for a while, and upload the batch.
        if count_objects(directory.path()) >= batch_count {
            complete_epochs(&api, 1);
            batch_count += 1;
        }
        api.complete_epoch();
        let committed_bytes = cluster.sum_metric(1, "gyre_archive_uploaded_bytes_total");
        assert_eq!(committed_bytes, 0, "an object exists only in the copy");
        node.get_output().contains("give all nodes the same")
    });

    node.stop(libc::SIGKILL);
    wait_until("the refused object", || {
        api.complete_epoch();
        count_objects(directory.path()) >= batch_count
    });
    let expected_count = batch_count as u64 * super::EVENTS_PER_EPOCH;
    assert_eq!(super::count_saved_events(&api, 0), expected_count);
}

#[test]
fn minority_with_most_metadata_replicas_commits_no_object_to_a_copy_of_the_bucket() {
    let [directory, copy_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [bucket, copy_bucket] =
        [&directory, &copy_directory].map(|it| Bucket::serve(it.path().to_owned()));
    // The timeout keeps the metadata replicas on their nodes while those restart.
    let format_options =
        |bucket: &Bucket| format!("{OPTIONS} --set failure_timeout=3s {}", bucket.variables);
    let cluster = super::start_cluster_with_node_count(5, &format_options(&bucket));
    let api = cluster.get_api(4);
    cluster.run_client(4, "settings set archive_url s3://logs");
    complete_epochs(&api, 1);
    wait_until("the first object", || {
        api.complete_epoch();
        cluster.sum_metric(5, "gyre_archive_uploaded_bytes_total") > 0
    });
    copy_objects(directory.path(), copy_directory.path());

    let list_nodes = || api.get_with_retries("/v1/status").expect_json()["nodes"].take();
    let statuses = list_nodes();
    let indexes = Vec::from_iter(
        (0..4)
            .filter(|&it| statuses[it]["is_metadata_replica"] == true)
            .take(2),
    );
    let nodes = Vec::from_iter(indexes.iter().map(|&index| {
        api.wait_until_healthy(5);
        cluster.kill_node(index);
        let node = cluster.spawn_node(index, &format_options(&copy_bucket));
        cluster.get_api(index).wait_until_ready();
        node
    }));
    let mut batch_count = 1;
    wait_until("the refusal to commit", || {
        let statuses = list_nodes();
        let is_leader = indexes
            .iter()
            .any(|&it| statuses[it]["led_partitions"][0] == 0);
        if is_leader && count_objects(directory.path()) >= batch_count {
            complete_epochs(&api, 1);
            batch_count += 1;
        }
        api.complete_epoch();
        for &index in &indexes {
            let samples = cluster
                .get_api(index)
                .get_metric("gyre_archive_uploaded_bytes_total");
            assert_eq!(
                samples[0].1, 0,
                "node {index} has committed an object to the copy"
            );
        }
        nodes
            .iter()
            .any(|it| it.get_output().contains("give all nodes the same"))
    });
}

#[test]
fn erasure_is_overdue_while_the_pruned_input_is_unreadable() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let options = format!("{OPTIONS} --set erasure_interval=1s {}", bucket.variables);
    let cluster = start_cluster_with_options(&options);
    let api = cluster.get_api(0);
    cluster.run_client(0, "settings set archive_url s3://logs");
    let epoch = complete_epochs(&api, 20);
    super::wait_until_archived(&cluster);
    cluster.run_client(0, "settings unset archive_url");
    let path = format!("/v1/prune?before_epoch={epoch}");
    (api.send_with_retries(reqwest::Method::POST, &path)).expect_json();
    wait_until("the overdue erasure", || {
        cluster.sum_metric(3, "gyre_erasure_overdue") == 3
    });
    let output = cluster.run_client(2, "status");
    assert!(
        output.contains("cannot be scanned for deletions"),
        "{output}"
    );

    cluster.run_client(0, "settings set archive_url s3://logs");
    wait_until("the scan", || {
        cluster.sum_metric(3, "gyre_erasure_overdue") == 0
    });
}

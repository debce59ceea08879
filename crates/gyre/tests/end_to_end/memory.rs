//! A graph that outgrows the memory limit.
//!
//! The edges form isolated pairs of new accounts, which need the most memory per event.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use gyre_model::mix;
use gyre_testing::{Reply, wait_for, wait_until};
use reqwest::Method;
use rlimit::Resource;

use crate::environment::RestartedNode;
use crate::support::{Api, Cluster, Deployment, MANUAL_SEAL_JOB};

pub const LIMIT_BYTES: u64 = 256 << 20;
const EDGES_PER_BATCH: u64 = 5_000;
const CLUSTER_SIZE: usize = 3;

/// Lets the workers fill their nodes.
pub const NO_RESERVE_OPTION: &str = "--set reserve_failover_memory=false";

/// Defines two tests that call `$function`, with no option and with [`NO_RESERVE_OPTION`].
macro_rules! test_with_and_without_reserve {
    ($function:ident) => {
        mod $function {
            #[test]
            fn with_defaults() {
                super::$function("");
            }

            #[test]
            fn without_reserve() {
                super::$function(crate::memory::NO_RESERVE_OPTION);
            }
        }
    };
}
pub(crate) use test_with_and_without_reserve;

fn start_cluster(reserve_option: &str) -> Cluster {
    let options = format!("--set memory_limit_bytes={LIMIT_BYTES} {reserve_option}");
    Cluster::start_with_files(CLUSTER_SIZE, &[], &options)
}

/// Returns the `index`th batch of events of `kind`.
pub fn build_batch(kind: &str, index: u64) -> String {
    let edges = index * EDGES_PER_BATCH..(index + 1) * EDGES_PER_BATCH;
    let format_edge = |edge: u64| {
        let (source, target) = (mix(2 * edge), mix(2 * edge + 1));
        format!("{{\"type\":\"{kind}\",\"source\":{source},\"target\":{target}}}\n")
    };
    edges.map(format_edge).collect()
}

/// Sends `batch` until it is not answered with 429, and returns its epoch or the reason of a 503.
pub fn send_batch(api: &Api, batch: &str) -> Result<u64, String> {
    wait_for("the end of throttling", || {
        let reply = api.post("/v1/events", batch);
        match reply.status {
            200 => Some(Ok(reply.expect_json()["epoch"].as_u64().unwrap())),
            429 => None,
            _ => Some(Err(reply.expect_error(503, "refused"))),
        }
    })
}

/// Sends follows from several threads until they are refused for good, and returns the indexes of
/// the saved batches.
fn fill_memory(api: &Api, reserve_option: &str) -> Vec<u64> {
    let next_index = AtomicU64::new(0);
    // Fast growth is refused early and briefly, so only repeated refusals mean that memory is full.
    let send_until_refused = || {
        let (mut saved_indexes, mut refusal_count) = (Vec::new(), 0);
        while refusal_count < 30 {
            let index = next_index.fetch_add(1, Relaxed);
            match send_batch(api, &build_batch("follow", index)) {
                Ok(_) => {
                    saved_indexes.push(index);
                    refusal_count = 0;
                }
                Err(message) => {
                    assert!(message.contains("near its memory limit"), "{message}");
                    if reserve_option == NO_RESERVE_OPTION {
                        assert!(!message.contains("for a failover"), "{message}");
                    }
                    refusal_count += 1;
                    std::thread::sleep(Duration::from_millis(100));
                }
            }
            assert!(saved_indexes.len() < 1000, "input is never refused");
        }
        saved_indexes
    };
    std::thread::scope(|scope| {
        let threads = [(); 4].map(|()| scope.spawn(send_until_refused));
        threads.map(|thread| thread.join().unwrap()).concat()
    })
}

/// Asserts that the processes `pids` are running and have never exceeded the limit, which
/// is when the kernel would have killed them.
pub fn assert_within_limit(pids: &[u32]) {
    assert_peaks_below(pids, LIMIT_BYTES);
}

pub fn read_process_bytes(pid: u32, label: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(label));
    let field = line.unwrap().split_whitespace().nth(1).unwrap();
    field.parse::<u64>().unwrap() << 10
}

pub fn assert_peaks_below(pids: &[u32], max_bytes: u64) {
    if !cfg!(target_os = "linux") {
        return;
    }
    for pid in pids {
        let peak_bytes = read_process_bytes(*pid, "VmHWM:");
        assert!(
            peak_bytes < max_bytes,
            "peak_bytes {peak_bytes} of process {pid} exceeds max_bytes {max_bytes}"
        );
    }
}

/// Returns an epoch after all saved batches. A partition may be slightly ahead of the status.
fn select_future_epoch(api: &Api) -> u64 {
    api.get("/v1/status").expect_json()["open_epoch"]
        .as_u64()
        .unwrap()
        + 5
}

fn overload_is_refused_while_queries_and_unfollows_continue(reserve_option: &str) {
    let cluster = start_cluster(reserve_option);
    let pids: Vec<_> = (0..CLUSTER_SIZE)
        .map(|node| cluster.get_pid(node))
        .collect();
    let api = cluster.get_api(0);
    let saved_indexes = fill_memory(&api, reserve_option);
    let epoch = select_future_epoch(&api);
    let edge_count = saved_indexes.len() as u64 * EDGES_PER_BATCH;
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], edge_count);
    let account = mix(2 * saved_indexes[0] * EDGES_PER_BATCH);
    let account = api.get_with_retries(&format!("/v1/epochs/latest/accounts/{account}"));
    assert_eq!(account.expect_json()["community_size"], 2);
    let expected_issue = match reserve_option {
        NO_RESERVE_OPTION => "group base needs more memory",
        _ => "the cluster needs more memory",
    };
    wait_until("a capacity issue", || {
        cluster.run_client(0, "status").contains(expected_issue)
    });

    let unfollows = build_batch("unfollow", saved_indexes[0]);
    let unfollow = unfollows.lines().next().unwrap();
    let epoch = wait_for("an accepted unfollow", || send_batch(&api, unfollow).ok());
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], edge_count - 1);
    assert_within_limit(&pids);
}
test_with_and_without_reserve!(overload_is_refused_while_queries_and_unfollows_continue);

fn failover_onto_full_nodes_stays_within_the_limit(reserve_option: &str) {
    let cluster = start_cluster(reserve_option);
    let pids = [0, 1].map(|node| cluster.get_pid(node));
    let api = cluster.get_api(0);
    fill_memory(&api, reserve_option);
    let epoch = select_future_epoch(&api);
    let summary = api.wait_for_summary(epoch);
    cluster.kill_node(2);

    wait_until(
        "a recovery, or without a reserve a wait for memory that the status explains",
        || {
            let status = api.get_with_retries("/v1/status").expect_json();
            let is_waiting = (status["blocked_on"].to_string()).contains("memory limit of 256 MiB");
            (is_waiting && reserve_option == NO_RESERVE_OPTION)
                || status["complete_epoch"].as_u64() > Some(epoch + 50)
        },
    );
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(api.wait_for_summary(epoch), summary);
    assert_within_limit(&pids);
}
test_with_and_without_reserve!(failover_onto_full_nodes_stays_within_the_limit);

#[cfg(target_os = "linux")]
fn overload_limited_node(resource: Resource, limit_bytes: u64, reserve_option: &str) {
    let cluster = Cluster::start_with_files(CLUSTER_SIZE, &[], reserve_option);
    let api = cluster.get_api(2);
    // If a node had no limit, the workers would move there and end the refusal.
    let _nodes = [0, 1, 2].map(|node| {
        api.wait_until_healthy(CLUSTER_SIZE);
        RestartedNode::start_with_limit(&cluster, node, resource, limit_bytes, reserve_option)
    });
    api.wait_until_healthy(CLUSTER_SIZE);
    let edge_count = fill_memory(&api, reserve_option).len() as u64 * EDGES_PER_BATCH;
    assert!(edge_count > 0, "no input fits under {resource:?}");
    let summary = api.wait_for_summary(select_future_epoch(&api));
    assert_eq!(summary["edge_count"], edge_count);
}

#[cfg(target_os = "linux")]
fn overload_is_refused_before_the_data_limit_aborts_the_node(reserve_option: &str) {
    overload_limited_node(Resource::DATA, 384 << 20, reserve_option);
}
#[cfg(target_os = "linux")]
test_with_and_without_reserve!(overload_is_refused_before_the_data_limit_aborts_the_node);

#[cfg(target_os = "linux")]
fn overload_is_refused_before_the_address_space_limit_aborts_the_node(reserve_option: &str) {
    overload_limited_node(Resource::AS, 512 << 20, reserve_option);
}
#[cfg(target_os = "linux")]
test_with_and_without_reserve!(overload_is_refused_before_the_address_space_limit_aborts_the_node);

fn format_follows(edges: impl Iterator<Item = (u64, u64)>) -> String {
    String::from_iter(edges.map(|(source, target)| {
        format!("{{\"type\":\"follow\",\"source\":{source},\"target\":{target}}}\n")
    }))
}

/// Loads 800,000 edges through all nodes, or fewer after a refusal, and asserts that the saved ones complete.
fn assert_load_completes_or_is_refused(options: &str, create_edge: fn(u64) -> (u64, u64)) {
    let options = format!("--set memory_limit_bytes={LIMIT_BYTES} {options}");
    let cluster = Cluster::start_awaiting_load_with_options("", &options);
    let apis = cluster.list_apis(CLUSTER_SIZE);
    let is_saved = |&index: &u64| {
        let indexes = index * EDGES_PER_BATCH..(index + 1) * EDGES_PER_BATCH;
        let batch = format_follows(indexes.map(create_edge));
        wait_for("a saved batch, or a refusal for memory", || {
            let api = &apis[index as usize % CLUSTER_SIZE];
            let path = format!("/v1/events?initial=true&producer={index}&sequence=0");
            let request = api.create_request(Method::POST, &path);
            let reply = Reply::try_receive(request.body(batch.clone()))?;
            (reply.status == 200 || reply.text.contains("memory")).then_some(reply.status == 200)
        })
    };
    let edge_count = (0..160).take_while(is_saved).count() as u64 * EDGES_PER_BATCH;
    assert!(edge_count >= 50_000, "only {edge_count} edges are saved");
    apis[0].seal_epoch(0);
    wait_until("epoch 0 to complete", || {
        let status = apis[0].get_with_retries("/v1/status").expect_json();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("memory limit"),
            "the accepted load waits for memory: {causes}"
        );
        !status["complete_epoch"].is_null()
    });
    assert_eq!(apis[0].wait_for_summary(0)["edge_count"], edge_count);
}

#[test]
fn initial_load_of_a_dense_graph_completes_or_is_refused() {
    assert_load_completes_or_is_refused("", |index| (index % 1000, 1000 + index / 1000));
}

#[test]
fn initial_load_of_pairs_completes_or_is_refused() {
    for options in ["", NO_RESERVE_OPTION] {
        assert_load_completes_or_is_refused(options, |index| (2 * index, 2 * index + 1));
    }
}

#[test]
fn initial_load_of_a_chain_completes_or_is_refused() {
    for options in ["", NO_RESERVE_OPTION] {
        assert_load_completes_or_is_refused(options, |index| (index, index + 1));
    }
}

/// Sends 300,000 edges in epochs of 500, and asserts that none raises the peak of a small node from the
/// 85% of its limit that admission plans for to the 93% at which workers pause.
#[cfg(target_os = "linux")]
fn assert_small_epochs_fit_in_margin(create_edge: fn(u64) -> (u64, u64)) {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let (api, pid) = (cluster.get_api(0), cluster.get_pid(0));
    let margin_bytes = LIMIT_BYTES / 100 * (93 - 85);
    for index in 0..600 {
        let batch = format_follows((index * 500..(index + 1) * 500).map(create_edge));
        let previous_bytes = read_process_bytes(pid, "VmHWM:");
        send_batch(&api, &batch).unwrap();
        api.complete_epoch();
        let growth_bytes = read_process_bytes(pid, "VmHWM:").saturating_sub(previous_bytes);
        assert!(
            growth_bytes < margin_bytes,
            "a small epoch can exceed the margin: growth_bytes is {growth_bytes} in batch {index}"
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn small_epoch_of_a_growing_star_fits_in_the_margin_of_a_small_node() {
    assert_small_epochs_fit_in_margin(|index| (index + 1, 0));
}

#[test]
#[cfg(target_os = "linux")]
fn small_epoch_of_a_growing_chain_fits_in_the_margin_of_a_small_node() {
    assert_small_epochs_fit_in_margin(|index| (index, index + 1));
}

/// Sends `edges` as batch `sequence` of an initial load until it is saved, and returns its receipt.
fn save_initial_batch(
    api: &Api,
    sequence: u64,
    edges: impl Iterator<Item = (u64, u64)>,
) -> serde_json::Value {
    let path = format!("/v1/events?initial=true&producer=test&sequence={sequence}");
    let batch = format_follows(edges);
    let reply = wait_for(
        &format!("the receipt of sequence {sequence} from {}", api.url),
        || {
            let request = api.create_request(Method::POST, &path);
            Reply::try_receive(request.body(batch.clone())).filter(|reply| reply.status == 200)
        },
    );
    reply.expect_json()
}

#[test]
fn retry_of_a_saved_initial_batch_returns_its_receipt_after_a_failover() {
    let options = format!("--set memory_limit_bytes={}", 2 * LIMIT_BYTES);
    let cluster = Cluster::start_awaiting_load_with_options("", &options);
    let edges = (0..270_000).map(|index| (2 * index, 2 * index + 1));
    let receipt = save_initial_batch(&cluster.get_api(0), 0, edges.clone());
    let api = cluster.get_api(1);
    let get_status = || api.get_with_retries("/v1/status").expect_json();
    wait_until("full redundancy", || get_status()["redundancy"] == "full");
    cluster.kill_node(0);
    wait_until("the failover of worker 0", || {
        get_status()["nodes"][0]["workers"] == serde_json::json!([])
    });
    assert_eq!(save_initial_batch(&api, 0, edges), receipt);
}

/// Chains around one hub have nearly the degrees of one long chain, but need far less memory.
fn initial_load_of_short_chains_that_fits_is_accepted(reserve_option: &str) {
    let options = format!(
        "--set memory_limit_bytes={} {reserve_option}",
        2 * LIMIT_BYTES
    );
    let cluster = Cluster::start_awaiting_load_with_options("", &options);
    let (api, batch_count) = (cluster.get_api(0), 140);
    for sequence in 0..batch_count {
        let indexes = sequence * EDGES_PER_BATCH..(sequence + 1) * EDGES_PER_BATCH;
        let edges = indexes.map(|index| (index + 1, if index % 3 == 0 { 0 } else { index }));
        save_initial_batch(&api, sequence, edges);
    }
    api.seal_epoch(0);
    assert_eq!(
        api.wait_for_summary(0)["edge_count"],
        batch_count * EDGES_PER_BATCH
    );
}
test_with_and_without_reserve!(initial_load_of_short_chains_that_fits_is_accepted);

/// Returns a cluster with `options` whose open epoch 0 needs about twice its memory, and the edge count.
fn start_cluster_with_oversized_load(options: &str) -> (Cluster, u64) {
    let mut cluster = Cluster::start_awaiting_load("");
    let api = cluster.get_api(0);
    // Half as many fit, with a peak of about 220 MiB per node.
    let batch_count = 440;
    for index in 0..batch_count {
        let batch = build_batch("follow", index);
        wait_until("a saved batch", || {
            let request = api.create_request(Method::POST, "/v1/events?initial=true");
            Reply::try_receive(request.body(batch.clone())).is_some_and(|reply| reply.status == 200)
        });
    }
    // With this limit, some of the batches would have been refused.
    cluster.stop();
    cluster.up_arguments += &format!(" --set memory_limit_bytes={LIMIT_BYTES} {options}");
    cluster.respawn();
    cluster.up.wait_for_output("Awaiting");
    (cluster, batch_count * EDGES_PER_BATCH)
}

#[test]
fn epoch_that_does_not_fit_completes_on_the_disk() {
    let (cluster, edge_count) = start_cluster_with_oversized_load("");
    let (api, pids) = (
        cluster.get_api(0),
        [0, 1, 2].map(|node| cluster.get_pid(node)),
    );
    api.seal_epoch(0);
    let summary = api.wait_for_summary(0);
    assert_eq!(summary["edge_count"], edge_count);
    assert_eq!(summary["community_count"], edge_count);
    assert_peaks_below(&pids, LIMIT_BYTES + LIMIT_BYTES / 10);
}

#[test]
fn epoch_that_does_not_fit_completes_once_a_node_is_added() {
    let (cluster, edge_count) = start_cluster_with_oversized_load("--set max_overflow_bytes=0");
    let api = cluster.get_api(0);
    let pids = [0, 1, 2].map(|node| cluster.get_pid(node));
    api.seal_epoch(0);
    wait_until("a wait for memory that the status explains", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        (status["blocked_on"].to_string()).contains("memory limit of 256 MiB")
    });

    let _node = cluster.spawn_node(3, &format!("--join {}", cluster.ports.get_address(0)));
    let summary = wait_for("the completion of epoch 0", || {
        let request = cluster
            .get_api(3)
            .create_request(Method::GET, "/v1/epochs/0");
        Reply::try_receive(request).filter(|reply| reply.status == 200)
    });
    assert_eq!(summary.expect_json()["edge_count"], edge_count);
    // Only workers wait for memory, so such a stall needs the documented margin.
    assert_peaks_below(&pids, LIMIT_BYTES + LIMIT_BYTES / 10);
}

#[cfg(target_os = "linux")]
fn deployment_that_does_not_fit_is_aborted_and_input_continues(reserve_option: &str) {
    let cluster = start_cluster(reserve_option);
    let (api, pids) = (
        cluster.get_api(0),
        [0, 1, 2].map(|node| cluster.get_pid(node)),
    );
    let mut batches = (0..).map(|index| build_batch("follow", index));
    while read_process_bytes(pids[0], "VmRSS:") < LIMIT_BYTES * 6 / 10 {
        let batch = batches.next().unwrap();
        api.wait_for_summary(wait_for("an accepted batch", || {
            send_batch(&api, &batch).ok()
        }));
    }
    // Fast growth is refused briefly, which must not be mistaken for an effect of the deployment.
    api.wait_for_summary(select_future_epoch(&api) + 30);
    wait_until("an accepted event", || {
        send_batch(&api, r#"{"type":"follow","source":1,"target":2}"#).is_ok()
    });
    let arguments = format!("deploy --copies 2 --url {}", api.url);
    let error = gyre_testing::run_program(
        env!("CARGO_BIN_EXE_gyre").as_ref(),
        cluster.path(),
        &arguments,
    )
    .unwrap_err();
    assert!(error.contains("lacks the memory"), "{error}");
    let batch = batches.next().unwrap();
    api.wait_for_summary(send_batch(&api, &batch).unwrap());
    assert_within_limit(&pids);
}
#[cfg(target_os = "linux")]
test_with_and_without_reserve!(deployment_that_does_not_fit_is_aborted_and_input_continues);

#[cfg(target_os = "linux")]
fn deployment_whose_threads_exceed_the_data_limit_is_aborted(reserve_option: &str) {
    assert_deployment_lacks_threads(2200 << 20, reserve_option);
}
#[cfg(target_os = "linux")]
test_with_and_without_reserve!(deployment_whose_threads_exceed_the_data_limit_is_aborted);

#[cfg(target_os = "linux")]
fn deployment_whose_threads_exceed_a_small_data_limit_is_aborted(reserve_option: &str) {
    assert_deployment_lacks_threads(512 << 20, reserve_option);
}
#[cfg(target_os = "linux")]
test_with_and_without_reserve!(deployment_whose_threads_exceed_a_small_data_limit_is_aborted);

#[cfg(target_os = "linux")]
fn assert_deployment_lacks_threads(data_limit_bytes: u64, reserve_option: &str) {
    let cluster = Cluster::start("");
    let api = cluster.get_api(0);
    let _nodes = [0, 1, 2].map(|node| {
        api.wait_until_healthy(CLUSTER_SIZE);
        RestartedNode::start_with_limit(
            &cluster,
            node,
            Resource::DATA,
            data_limit_bytes,
            reserve_option,
        )
    });
    api.wait_until_healthy(CLUSTER_SIZE);
    let arguments = format!("deploy --group base=8x8x12 --url {}", api.url);
    let program = env!("CARGO_BIN_EXE_gyre").as_ref();
    let error = gyre_testing::run_program(program, cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("cannot start its thread"), "{error}");
    api.wait_until_healthy(CLUSTER_SIZE);
    api.wait_for_summary(select_future_epoch(&api));
}

#[test]
fn import_of_a_large_backup_stays_within_a_small_limit() {
    let files = [("job.toml", MANUAL_SEAL_JOB)];
    let mut original = Cluster::start_with_files(1, &files, "--job job.toml");
    let (api, batch) = (original.get_api(0), build_batch("unfollow", 0).repeat(20));
    // One partition gets over 100 MiB, which are more than ten files of the backup.
    for sequence in 0..70 {
        let path = format!("/v1/events?producer=test&sequence={sequence}");
        wait_until("a receipt", || api.post(&path, &batch).status == 200);
        api.complete_epoch();
    }
    let epoch = api.complete_epochs(1);
    let summary = api.wait_for_summary(epoch);
    original.run_client(0, "backup copy");
    original.stop();

    let max_bytes = 150 << 20;
    let command = format!("restore {}", original.path().join("copy").display());
    let options = format!("--set memory_limit_bytes={max_bytes}");
    let restored = Deployment::start_with_command(1, &command, &options);
    let api = restored.get_api(0);
    api.complete_epoch();
    assert_eq!(api.wait_for_summary(epoch), summary);
    let pid = restored.processes[&0].pid();
    assert_peaks_below(&[pid], max_bytes);
}

#[test]
fn repeated_unfollows_of_absent_edges_do_not_fill_the_memory() {
    let options = format!("--job job.toml --set memory_limit_bytes={LIMIT_BYTES}");
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], &options);
    let api = cluster.get_api(0);
    let batch = build_batch("unfollow", 0) + &build_batch("unfollow", 1);
    for _ in 0..480 {
        send_batch(&api, &batch).unwrap();
        api.complete_epoch();
    }
    assert_within_limit(&[cluster.get_pid(0)]);
}

/// A table that doubles at 917,504 accounts per worker would not fit in this limit.
#[test]
fn accepted_stream_of_new_accounts_fits_in_memory() {
    let limit_bytes = 340 << 20;
    let options = format!("--job job.toml --set memory_limit_bytes={limit_bytes}");
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], &options);
    let api = cluster.get_api(0);
    for index in 0..800 {
        let batch = build_batch("unfollow", 2 * index) + &build_batch("unfollow", 2 * index + 1);
        // Fast growth is refused early and briefly.
        let try_send = |_| {
            let result = send_batch(&api, &batch);
            result
                .inspect_err(|_| std::thread::sleep(Duration::from_millis(100)))
                .ok()
        };
        let Some(epoch) = (0..100).find_map(try_send) else {
            // About 85 batches fit.
            assert!(index >= 75, "batch {index} is refused although it fits");
            break;
        };
        api.seal_epoch(epoch);
        wait_until("the epoch to complete", || {
            let status = api.get_with_retries("/v1/status").expect_json();
            let causes = status["blocked_on"].to_string();
            assert!(
                !causes.contains("memory limit"),
                "accepted input can wait for memory: {causes}"
            );
            status["complete_epoch"] == epoch
        });
    }
    assert_peaks_below(&[cluster.get_pid(0)], limit_bytes);
}

/// The edges that a deletion removes are not in its batch.
#[test]
fn deletion_of_a_hub_completes() {
    let (large_degree, small_degree) = (1_000_000, 20_000);
    let format_edge = |index| format!("{} {}\n", index + 2, u8::from(index >= large_degree));
    let edges = String::from_iter((0..large_degree + small_degree).map(format_edge));
    let files = [("edges.txt", edges.as_str())];
    let mut cluster = Cluster::start_with_files(1, &files, "--edges edges.txt");
    let api = cluster.get_api(0);
    let get_status = || api.get_with_retries("/v1/status").expect_json();
    wait_until("a checkpoint", || get_status()["checkpoint_epoch"].is_u64());
    cluster.stop();
    // Admission would refuse the load under this limit.
    cluster.up_arguments += &format!(" --set memory_limit_bytes={LIMIT_BYTES}");
    cluster.restart();
    let delete_account = |id| {
        send_batch(
            &api,
            &format!(r#"{{"type":"delete_account","source":{id}}}"#),
        )
    };
    let epoch = wait_for("a saved deletion", || delete_account(1).ok());
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], large_degree);

    let epoch = wait_for("a saved deletion", || delete_account(0).ok());
    wait_until("the epoch of the deletion to complete", || {
        let status = get_status();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("memory limit"),
            "the accepted deletion waits for memory: {causes}"
        );
        status["complete_epoch"].as_u64() >= Some(epoch)
    });
    assert_eq!(api.wait_for_summary(epoch)["edge_count"], 0);
}

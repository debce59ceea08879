//! Reads within the documented limits that need more memory than a small node has left.

use gyre_model::MAX_BATCH_BYTES;
use reqwest::Method;
use serde_json::{Value, json};

use crate::memory::{LIMIT_BYTES, read_process_bytes, send_batch};
use crate::support::{Api, Cluster, Reply, wait_for, wait_until};

/// Starts a node that can have no overflow, so that only the budget of requests bounds their memory.
fn start_node(job: &str) -> (Cluster, Api) {
    let options =
        format!("--job job.toml --set memory_limit_bytes={LIMIT_BYTES} --set max_overflow_bytes=0");
    let cluster = Cluster::start_with_files(1, &[("job.toml", job)], &options);
    let api = cluster.get_api(0);
    (cluster, api)
}

/// Saves `events` in batches of `batch_length`, and waits until they are complete.
fn save_events(api: &Api, events: impl Iterator<Item = Value>, batch_length: usize) {
    let lines = Vec::from_iter(events.map(|event| format!("{event}\n")));
    let save_lines = |lines: &[String]| {
        let batch = lines.concat();
        wait_for("a saved batch", || send_batch(api, &batch).ok())
    };
    api.wait_for_summary(lines.chunks(batch_length).map(save_lines).max().unwrap());
}

/// Sends `request_count` requests at once, and returns their replies. Asserts that they do not take the
/// node to the level at which it refuses input.
fn send_reads(
    cluster: &Cluster,
    request_count: usize,
    send: impl Fn() -> Reply + Sync,
) -> Vec<Reply> {
    let pid = cluster.get_pid(0);
    // This resets `VmHWM` to the resident size.
    std::fs::write(format!("/proc/{pid}/clear_refs"), "5").unwrap();
    let replies = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..request_count).map(|_| scope.spawn(&send)));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let peak_bytes = read_process_bytes(pid, "VmHWM:");
    assert!(
        peak_bytes < LIMIT_BYTES / 5 * 4,
        "peak_bytes is {peak_bytes}"
    );
    replies
}

/// Asserts that concurrent requests are refused, and that one request alone gets 507.
fn assert_read_is_refused(cluster: &Cluster, send: impl Fn() -> Reply + Sync) {
    for reply in send_reads(cluster, 4, &send) {
        assert!(matches!(reply.status, 429 | 507), "{}", reply.status);
    }
    let reply = wait_for("a reply other than 429", || {
        (send_reads(cluster, 1, &send).pop()).filter(|reply| reply.status != 429)
    });
    let message = reply.expect_error(507, "insufficient_memory");
    assert!(message.contains("more free memory"), "{message}");
}

#[test]
fn topics_of_a_group_are_counted_only_if_they_fit() {
    let (cluster, api) = start_node("trending.window_epochs = 100_000");
    let request = api.create_request(Method::PUT, "/v1/views/rings");
    let rule = json!({"where": "in_degree = 1", "max_degree_sum": 20_000});
    Reply::receive(request.body(rule.to_string())).expect_json();
    // The first ring needs more than the fixed share of replies, and the second more than the node has.
    let rings = [0..600, 1000..6000];
    let follows = rings.iter().flat_map(|ring| {
        let pairs = ring.clone().zip(ring.clone().cycle().skip(1));
        pairs.map(|(source, target)| json!({"type": "follow", "source": source, "target": target}))
    });
    save_events(&api, follows, 5000);
    let messages = rings.into_iter().flatten().map(|source: u64| {
        let topics = Vec::from_iter((0..60).map(|index| format!("{source}-{index}")));
        json!({"type": "message", "source": source, "topics": topics})
    });
    save_events(&api, messages, 200);

    let path = "/v1/epochs/latest/views/rings/groups";
    // The state takes 55% of the limit, but the buffers of its input can take another 20% for seconds.
    // The fixed share of a read may then pass the level of a refusal, but not the limit.
    let status = api.get(&format!("{path}/1000")).status;
    assert!(matches!(status, 429 | 507), "status is {status}");
    let peak_bytes = read_process_bytes(cluster.get_pid(0), "VmHWM:");
    assert!(peak_bytes < LIMIT_BYTES, "peak_bytes is {peak_bytes}");
    wait_until("the release of the input's buffers", || {
        read_process_bytes(cluster.get_pid(0), "VmRSS:") < LIMIT_BYTES / 5 * 3
    });
    assert_read_is_refused(&cluster, || api.get(&format!("{path}/1000")));
    let group = api.get_with_retries(&format!("{path}/0")).expect_json();
    assert_eq!(
        group["trending"][0],
        json!({"topic": "0-0", "author_count": 1})
    );
}

#[test]
fn rank_query_that_does_not_fit_is_refused() {
    let (cluster, api) = start_node("");
    let follow = |source| json!({"type": "follow", "source": source, "target": 0});
    save_events(&api, (1..1_000_000).map(follow), 20_000);
    let body = json!({"seeds": [0], "iterations": 1, "units_per_seed": 1 << 24}).to_string();
    assert_read_is_refused(&cluster, || api.post("/v1/epochs/latest/rank", &body));
}

#[test]
fn seeds_that_do_not_fit_are_refused() {
    let (cluster, api) = start_node("rank.iterations = 1");
    let add_seed = |source| json!({"type": "add_seed", "source": source});
    save_events(&api, (0..1_500_000).map(add_seed), 30_000);
    assert_read_is_refused(&cluster, || api.get("/v1/epochs/latest/seeds"));
}

#[test]
fn bodies_to_validate_take_bounded_memory_and_leave_the_share_of_input() {
    let (cluster, api) = start_node("");
    let line = "{\"type\":\"follow\",\"source\":1,\"target\":2}\n";
    let body = line.repeat(MAX_BATCH_BYTES / line.len());
    let replies = send_reads(&cluster, 24, || {
        let reply = api.post("/v1/events/validate", &body);
        let message = api.post("/v1/events", line).text;
        assert!(!message.contains("already buffers"), "{message}");
        reply
    });
    assert!(
        replies
            .iter()
            .all(|reply| matches!(reply.status, 200 | 429))
    );
    wait_for("a validation", || {
        Some(api.post("/v1/events/validate", &body)).filter(|reply| reply.status == 200)
    });
}

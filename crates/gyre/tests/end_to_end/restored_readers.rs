//! Clients that reach a restored cluster at the address of the original one.

use std::io::{BufRead, BufReader};

use gyre_client::{Client, ClientConfig, ClientError, EventBatch, SubscriptionOptions};
use reqwest::Method;

use crate::support::{Api, Cluster, MANUAL_SEAL_JOB, wait_for};

#[test]
fn subscription_and_page_cursor_fail_after_a_restore_but_not_after_a_restart() {
    let files = [("job.toml", MANUAL_SEAL_JOB), ("edges", "1 3\n2 3\n")];
    let mut cluster = Cluster::start_with_files(1, &files, "--job job.toml --edges edges");
    let api = cluster.get_api(0);
    cluster.run_client(0, "backup copy");
    let path = "/v1/epochs/0/accounts/3/followers?limit=1";
    let page = api.get_after_rebuild(path).expect_json();
    let next_path = format!("{path}&after={}", page["next_after"].as_str().unwrap());
    api.get_after_rebuild(&next_path).expect_json();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new(ClientConfig::new([cluster.ports.get_address(0)])).unwrap();
    let mut subscription = client.subscribe(SubscriptionOptions::default());
    runtime.block_on(subscription.read_next()).unwrap();
    cluster.stop();
    cluster.restart();
    api.complete_epochs(1);
    runtime.block_on(subscription.read_next()).unwrap();

    cluster.stop();
    std::fs::remove_dir_all(cluster.path().join("data")).unwrap();
    cluster.up_arguments =
        (cluster.up_arguments).replace("--job job.toml --edges edges", "--restore copy");
    cluster.restart();
    api.wait_until_ready();
    api.get_after_rebuild(&next_path)
        .expect_error(409, "conflict");
    api.complete_epochs(2);
    for _ in 0..2 {
        let result = runtime.block_on(subscription.read_next());
        assert!(
            matches!(result, Err(ClientError::HistoryChanged { .. })),
            "{result:?}"
        );
    }
    runtime.block_on(client.open_producer("a")).unwrap();
    let mut subscription = client.subscribe(SubscriptionOptions::default());
    runtime.block_on(subscription.read_next()).unwrap();
}

/// The restored cluster expects the same sequence, so only the history id identifies the batch as stale.
#[test]
fn restored_cluster_does_not_save_a_batch_of_a_pinned_client() {
    let mut cluster = Cluster::start_with_files(1, &[], "");
    cluster.run_client(0, "backup copy");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new(ClientConfig::new([cluster.ports.get_address(0)])).unwrap();
    let open_producer = || {
        runtime
            .block_on(client.pin_history().open_producer("a"))
            .unwrap()
    };
    let mut stale_producer = open_producer();
    cluster.stop();
    cluster.up_arguments =
        (cluster.up_arguments).replace("--data-dir data", "--data-dir restored --restore copy");
    cluster.restart();

    let batch = EventBatch::from_json_lines(r#"{"type":"follow","source":1,"target":2}"#);
    let error = runtime.block_on(stale_producer.send(&batch)).unwrap_err();
    assert!(
        matches!(error, ClientError::HistoryChanged { .. }),
        "{error}"
    );
    let mut producer = open_producer();
    assert_eq!(producer.next_sequence(), 0, "the stale batch was saved");
    runtime.block_on(producer.send(&batch)).unwrap();
}

/// Returns the id of the event after `last_event_id`, or the status of the refusal.
fn resume_subscription(api: &Api, last_event_id: &str) -> Result<String, u16> {
    let response = wait_for("a reply other than 503", || {
        let request = api.create_request(Method::GET, "/v1/subscribe");
        let response = request.header("Last-Event-ID", last_event_id).send();
        Some(response.unwrap()).filter(|response| response.status() != 503)
    });
    if response.status() != 200 {
        return Err(response.status().as_u16());
    }
    let mut lines = BufReader::new(response).lines().map(Result::unwrap);
    Ok(lines
        .find_map(|line| Some(line.strip_prefix("id: ")?.to_owned()))
        .unwrap())
}

#[test]
fn plain_http_subscription_does_not_resume_across_a_restore() {
    let mut cluster =
        Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    cluster.run_client(0, "backup copy");
    cluster.up_arguments = (cluster.up_arguments).replace("--job job.toml", "--restore copy");
    api.complete_epochs(1);
    let mut former_ids = vec![resume_subscription(&api, "0").unwrap()];
    assert_eq!(former_ids, ["1"]);
    for _ in 0..2 {
        cluster.stop();
        std::fs::remove_dir_all(cluster.path().join("data")).unwrap();
        cluster.restart();
        api.wait_until_ready();
        let epoch = api.complete_epochs(2);
        for id in &former_ids {
            assert_eq!(resume_subscription(&api, id), Err(409), "{id}");
        }
        let id = resume_subscription(&api, "").unwrap();
        let (_, history_id) = id.split_once('@').unwrap();
        api.complete_epochs(1);
        assert_eq!(
            resume_subscription(&api, &id),
            Ok(format!("{}@{history_id}", epoch + 1))
        );
        former_ids.push(id);
    }
}

#[test]
fn event_id_of_an_incomplete_epoch_is_from_another_cluster() {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    let epoch = api.complete_epochs(1);
    let send_id = |id: u64| {
        let request = api.create_request(Method::GET, "/v1/subscribe");
        request.header("Last-Event-ID", id).send().unwrap().status()
    };
    assert_eq!([epoch, epoch + 1, u64::MAX].map(send_id), [200, 409, 409]);
}

//! Readers that reach a restored cluster at the address of the original one.

use gyre_client::{Client, ClientConfig, ClientError, SubscriptionOptions};

use crate::support::{Cluster, MANUAL_SEAL_JOB};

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

//! A bridge outlives the nodes that it started with.

use super::bridge::*;
use super::fake_broker::FakeBroker;
use crate::support::*;

#[test]
fn bridge_continues_after_its_only_node_is_replaced() {
    let (broker, mut cluster) = (FakeBroker::start(), Cluster::start_with_files(1, &[], ""));
    let options = format!("--url {}", cluster.ports.get_address(1));
    broker.lock_state().partitions[0].append_events(0, 0..5);
    let _bridge = spawn_bridge(&cluster, &broker.format_options(), &options);
    wait_for_cursor(&cluster, 0, 5);
    let _nodes = [1, 2, 3].map(|index| {
        let node = cluster.spawn_node(index, &format!("--join {}", cluster.ports.get_address(0)));
        cluster.get_api(index).wait_until_ready();
        node
    });
    let api = cluster.get_api(1);
    api.wait_until_healthy(4);
    cluster.run_client(1, "drain 0");
    cluster.run_client(1, "remove 0");
    cluster.up.wait_for_output("node-0 ended");
    broker.lock_state().partitions[0].append_events(0, 5..10);
    wait_until("the cursor", || {
        let producer = api
            .get_with_retries("/v1/producers/kafka:events@0")
            .expect_json();
        producer["cursor"]
            .as_str()
            .unwrap()
            .contains(r#""next_offset":10"#)
    });
}

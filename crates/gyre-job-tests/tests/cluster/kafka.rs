//! The Kafka bridge of a user's binary.

use gyre_testing::*;

use crate::MUTUAL_FOLLOWS;

#[test]
fn deleted_topic_is_an_error_and_not_a_crash() {
    let Some(tansu) = find_test_program("GYRE_TEST_TANSU") else {
        return;
    };
    let (cluster, ports) = (
        Cluster::start_program(MUTUAL_FOLLOWS, 1, ""),
        PortRange::reserve(),
    );
    let (address, url) = (ports.get_address(0), cluster.ports.get_address(0));
    let arguments = format!(
        "broker --silent --listener-url tcp://{address} --advertised-listener-url tcp://{address}"
    );
    let _broker = Process::spawn_program(&tansu, cluster.path(), &arguments);
    wait_until("the broker", || {
        std::net::TcpStream::connect(&address).is_ok()
    });
    let change_topic = |command| {
        let arguments = format!("topic {command} --broker tcp://{address} events");
        run_program(&tansu, cluster.path(), &arguments).unwrap();
    };
    change_topic("create --partitions 1");
    let arguments = format!("kafka --brokers {address} --topic events --url {url}");
    let mut bridge = Process::spawn_program(MUTUAL_FOLLOWS.as_ref(), cluster.path(), &arguments);
    bridge.wait_for_output("lag 0 records");
    change_topic("delete");
    let (status, output) = bridge.wait_for_exit();
    assert_eq!(status.code(), Some(1), "{status}");
    assert!(output.contains("topic events was deleted"), "{output}");
}

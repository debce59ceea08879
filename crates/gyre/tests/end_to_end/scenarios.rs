//! The workload's difficult traffic, on processes that are killed meanwhile.

use std::net::TcpStream;

use gyre_workload::{Scenario, Workload, WorkloadConfig};

use crate::support::{Cluster, MANUAL_SEAL_JOB, send_signal, wait_until};

/// Returns the first 30 s of `scenario` as JSON Lines. Most scenarios have built their graph
/// by then, and have not yet removed it.
fn generate_events(scenario: Scenario) -> String {
    let config = WorkloadConfig {
        scenario: Some(scenario),
        scenario_size_percent: 1,
        events_per_second: 20,
        ..WorkloadConfig::standard(20_000)
    };
    let workload = Workload::new(config).unwrap();
    let events = (1..=300).flat_map(|epoch| workload.generate_epoch(epoch));
    events
        .map(|event| serde_json::to_string(&event).unwrap() + "\n")
        .collect()
}

#[test]
fn node_killed_during_each_scenario_changes_no_digest() {
    assert_scenarios_survive_failures("");
}

/// Runs every scenario on a cluster with further `options` of `gyre up`.
pub fn assert_scenarios_survive_failures(options: &str) {
    let cluster = Cluster::start_awaiting_load_with_options(MANUAL_SEAL_JOB, options);
    cluster.run_client(0, "load --initial --generate 20k --finish");
    let (api, mut restarted_nodes) = (cluster.get_api(0), Vec::new());
    for (epoch, &scenario) in (1..).zip(Scenario::ALL) {
        api.wait_until_healthy(3);
        let failed_node = 1 + epoch as usize % 2;
        let pid = cluster.get_pid(failed_node);
        let path = format!("/v1/events?seal_epoch={epoch}");
        api.post(&path, &generate_events(scenario)).expect_json();
        send_signal(pid, libc::SIGKILL);
        wait_until("the exit", || {
            TcpStream::connect(cluster.ports.get_address(failed_node)).is_err()
        });
        restarted_nodes.push(cluster.spawn_node(failed_node, ""));
        cluster.get_api(failed_node).wait_until_ready();
        api.wait_for_summary(epoch);
    }
    let epochs: Vec<_> = (1..=Scenario::ALL.len()).map(|it| it.to_string()).collect();
    let verify_output = cluster.run_client(0, &format!("verify --epoch {}", epochs.join(",")));
    let match_count = verify_output.matches("matches the reference").count();
    assert_eq!(match_count, Scenario::ALL.len(), "{verify_output}");
}

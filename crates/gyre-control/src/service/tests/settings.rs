//! How nodes agree on the cluster's settings. A cluster starts without any, as in release 0.1.0.

use std::sync::Arc;
use std::time::Duration;

use gyre_service::NodeId;
use gyre_service::control::{
    AdminCommand, ClusterSettings, ControlReply, ControlRequest, SettingValues, SettingsProposal,
    SettingsSource,
};

use super::cluster::Cluster;
use super::complete_epochs;

const KEY: &str = ClusterSettings::MAX_AGE;
const SETTLING_TIME: Duration = Duration::from_secs(8);

/// Restarts `node` with `stored_value` in its files and `option_value` on its command line.
fn restart_node(cluster: &mut Cluster, node: u32, stored_value: &str, option_value: Option<&str>) {
    let create_values = |value: Option<&str>| {
        SettingValues::from_iter(value.map(|value| (KEY.to_owned(), value.to_owned())))
    };
    let proposal = SettingsProposal {
        stored_values: create_values(Some(stored_value).filter(|value| !value.is_empty())),
        option_values: create_values(option_value),
        ..SettingsProposal::default()
    };
    cluster.proposals.insert(NodeId(node), Arc::new(proposal));
    cluster.cut_power(NodeId(node));
    cluster.start_node(NodeId(node));
}

/// Starts a cluster whose `max_age` is `value`.
pub(super) fn start_network(node_count: u32, value: &str) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    (0..node_count).for_each(|node| restart_node(&mut cluster, node, value, None));
    assert_value(&mut cluster, value);
    cluster
}

#[track_caller]
fn assert_value(cluster: &mut Cluster, expected_value: &str) {
    cluster.run_for(SETTLING_TIME);
    for &node in cluster.processes.keys() {
        let settings = cluster.get_view(node).settings.as_ref().unwrap();
        assert_eq!(settings.get_value(KEY), expected_value, "node {node}");
    }
}

fn get_version(cluster: &Cluster) -> u64 {
    cluster
        .get_view(NodeId(1))
        .settings
        .as_ref()
        .unwrap()
        .version
}

fn change_value(cluster: &mut Cluster, value: &str, settings_version: u64) -> bool {
    let command = AdminCommand::ChangeSetting {
        key: KEY.to_owned(),
        value: value.to_owned(),
        settings_version,
    };
    cluster
        .call(NodeId(1), ControlRequest::Administer(command))
        .is_ok()
}

#[test]
fn one_stale_node_never_decides_the_first_settings() {
    for (node_count, stale_node) in [(3, 0), (3, 1), (3, 2), (4, 0), (40, 0)] {
        for (stale_value, current_value) in [("1s", ""), ("", "1s"), ("1s", "7days")] {
            let mut cluster = Cluster::start(node_count);
            restart_node(&mut cluster, stale_node, stale_value, None);
            cluster.run_for(SETTLING_TIME);
            assert_eq!(cluster.processes[&NodeId(stale_node)].view, None);
            for node in (0..node_count).filter(|&node| node != stale_node) {
                restart_node(&mut cluster, node, current_value, None);
            }
            assert_value(&mut cluster, current_value);
        }
    }
}

#[test]
fn contested_key_is_unset_until_a_node_or_an_operator_decides_it() {
    for has_operator in [false, true] {
        let mut cluster = Cluster::start(3);
        restart_node(&mut cluster, 0, "1s", None);
        cluster.run_for(SETTLING_TIME);
        restart_node(&mut cluster, 1, "7days", None);
        assert_value(&mut cluster, "");
        let version = get_version(&cluster);
        assert!(!has_operator || change_value(&mut cluster, "", version));
        restart_node(&mut cluster, 2, "7days", None);
        assert_value(&mut cluster, if has_operator { "" } else { "7days" });
    }
}

#[test]
fn unchanged_files_and_options_revert_nothing_even_on_all_nodes() {
    let mut cluster = start_network(3, "1s");
    let version = get_version(&cluster);
    assert!(change_value(&mut cluster, "", version));
    (0..3).for_each(|node| restart_node(&mut cluster, node, "1s", Some("1s")));
    assert_value(&mut cluster, "");
}

#[test]
fn option_takes_effect_once_every_live_node_has_it() {
    let mut cluster = start_network(5, "");
    cluster.cut_power(NodeId(4));
    for node in 0..4 {
        assert_value(&mut cluster, "");
        restart_node(&mut cluster, node, "", Some("1s"));
    }
    assert_value(&mut cluster, "1s");
    restart_node(&mut cluster, 4, "", Some(""));
    assert_value(&mut cluster, "1s");
}

#[test]
fn option_that_prunes_less_needs_only_a_majority() {
    for value in ["", "7days"] {
        let mut cluster = start_network(3, "1s");
        restart_node(&mut cluster, 0, "1s", Some("1s"));
        restart_node(&mut cluster, 1, "1s", Some(value));
        assert_value(&mut cluster, "1s");
        restart_node(&mut cluster, 2, "1s", Some(value));
        assert_value(&mut cluster, value);
    }
}

#[test]
fn commands_based_on_earlier_settings_are_refused() {
    let mut cluster = start_network(3, "1s");
    let settings_version = get_version(&cluster);
    assert!(change_value(&mut cluster, "", settings_version));
    assert!(!change_value(&mut cluster, "2s", settings_version));
    complete_epochs(&mut cluster, 1..5, 1);
    assert_value(&mut cluster, "");
    assert_eq!(cluster.get_view(NodeId(0)).oldest_epoch, 0);
}

#[test]
fn node_without_a_quorum_learns_newer_settings_from_a_peer() {
    let mut cluster = start_network(3, "1s");
    cluster.cut_power(NodeId(2));
    let version = get_version(&cluster);
    assert!(change_value(&mut cluster, "7days", version));
    assert_value(&mut cluster, "7days");
    (0..2).for_each(|node| cluster.cut_power(NodeId(node)));
    for (node, expected) in [
        (2, ("1s", SettingsSource::Disk)),
        (1, ("7days", SettingsSource::Peer)),
    ] {
        cluster.start_node(NodeId(node));
        cluster.run_for(SETTLING_TIME);
        let reply = cluster.call(NodeId(2), ControlRequest::GetSettings);
        let Ok(ControlReply::Settings(Some(settings), source)) = reply else {
            panic!("unexpected reply {reply:?}");
        };
        assert_eq!((settings.get_value(KEY), source), expected);
    }
}

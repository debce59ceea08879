//! How nodes agree on the cluster's settings. A cluster starts without any, as in release 0.1.0.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, ClusterSettings, ControlReply, ControlRequest, EncodedSummary, SettingValues,
    SettingsProposal, SettingsSource,
};

use super::cluster::{Cluster, build_summary};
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
    restart_with_proposal(cluster, node, proposal);
}

fn restart_with_proposal(cluster: &mut Cluster, node: u32, proposal: SettingsProposal) {
    cluster.proposals.insert(NodeId(node), Arc::new(proposal));
    cluster.cut_power(NodeId(node));
    cluster.start_node(NodeId(node));
}

/// Starts a cluster whose `max_age` is `value`.
pub(super) fn start_network(node_count: u32, value: &str) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    (0..node_count).for_each(|node| restart_node(&mut cluster, node, value, None));
    if node_count == 1 {
        cluster.activate_nodes();
    }
    assert_value(&mut cluster, value);
    cluster
}

#[track_caller]
fn assert_value(cluster: &mut Cluster, expected_value: &str) {
    assert_setting(cluster, KEY, expected_value);
}

#[track_caller]
fn assert_setting(cluster: &mut Cluster, key: &str, expected_value: &str) {
    cluster.run_for(SETTLING_TIME);
    for &node in cluster.processes.keys() {
        let settings = cluster.get_view(node).settings.as_ref().unwrap();
        assert_eq!(settings.get_value(key), expected_value, "node {node}");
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
fn option_takes_effect_once_every_member_has_it() {
    for is_last_node_removed in [false, true] {
        let mut cluster = start_network(5, "");
        for node in 0..4 {
            restart_node(&mut cluster, node, "", Some("1s"));
            assert_value(&mut cluster, "");
        }
        cluster.cut_power(NodeId(4));
        assert_value(&mut cluster, "");
        match is_last_node_removed {
            true => remove_node(&mut cluster, 4),
            false => restart_node(&mut cluster, 4, "", Some("1s")),
        }
        assert_value(&mut cluster, "1s");
        restart_node(&mut cluster, 3, "", Some(""));
        assert_value(&mut cluster, "1s");
    }
}

fn remove_node(cluster: &mut Cluster, node: u32) {
    cluster.cut_power(NodeId(node));
    cluster.run_for(SETTLING_TIME);
    let request = ControlRequest::Administer(AdminCommand::Remove(NodeId(node)));
    cluster.call(NodeId(1), request).unwrap();
}

#[test]
fn token_option_takes_effect_beside_a_lost_member() {
    let key = "token.ab";
    let proposal = SettingsProposal {
        option_values: [(key.to_owned(), "admin".to_owned())].into(),
        ..SettingsProposal::default()
    };
    let mut cluster = start_network(4, "");
    cluster.cut_power(NodeId(3));
    for node in 0..3 {
        assert_setting(&mut cluster, key, "");
        restart_with_proposal(&mut cluster, node, proposal.clone());
    }
    assert_setting(&mut cluster, key, "admin");
}

#[test]
fn first_settings_need_a_majority_of_the_members() {
    let mut cluster = Cluster::start(5);
    for node in [NodeId(4), NodeId(3)] {
        cluster.cut_power(node);
        cluster.run_until(|cluster| !cluster.get_view(NodeId(0)).is_live(node));
    }
    for (node, value) in (0..).zip(["1s", "1s", "", "", ""]) {
        restart_node(&mut cluster, node, value, None);
        cluster.run_for(SETTLING_TIME);
    }
    assert_value(&mut cluster, "");
}

#[test]
fn command_overrides_the_options_that_are_pending() {
    // The options prune more than the command, less than it, or more than a command that changes nothing.
    for command_value in ["30days", "10m", ""] {
        for is_voter_down in [false, true] {
            let mut cluster = start_network(4, "");
            (1..4).for_each(|node| restart_node(&mut cluster, node, "", Some("1h")));
            assert_value(&mut cluster, "");
            if is_voter_down {
                cluster.cut_power(NodeId(3));
                assert_value(&mut cluster, "");
            }
            let version = get_version(&cluster);
            assert!(change_value(&mut cluster, command_value, version));
            (1..4).for_each(|node| restart_node(&mut cluster, node, "", Some("1h")));
            assert_value(&mut cluster, command_value);
            remove_node(&mut cluster, 0);
            assert_value(&mut cluster, command_value);
        }
    }
}

#[test]
fn overridden_option_counts_again_once_every_member_has_run_without_it() {
    let mut cluster = start_network(4, "");
    restart_node(&mut cluster, 3, "", Some("1h"));
    assert_value(&mut cluster, "");
    cluster.cut_power(NodeId(3));
    let version = get_version(&cluster);
    assert!(change_value(&mut cluster, "7days", version));
    assert_value(&mut cluster, "7days");
    for (option_value, expected_value) in
        [(Some("1h"), "7days"), (None, "7days"), (Some("1h"), "1h")]
    {
        (0..4).for_each(|node| restart_node(&mut cluster, node, "", option_value));
        assert_value(&mut cluster, expected_value);
    }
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

#[test]
fn removal_that_outdated_settings_admitted_ends_no_wait() {
    let mut cluster = start_network(4, "1s");
    let gateway = NodeId(3);
    assert!(
        !cluster
            .get_view(gateway)
            .metadata_replicas
            .contains(&gateway)
    );
    cluster.isolate_node(gateway);
    let version = get_version(&cluster);
    assert!(change_value(&mut cluster, "7days", version));
    cluster.run_for(SETTLING_TIME);
    (1..3).for_each(|node| cluster.cut_power(NodeId(node)));
    cluster.start_node(NodeId(1));
    cluster.run_for(SETTLING_TIME);

    let removal = ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(2)));
    cluster.send_request(gateway, removal.clone());
    cluster.network.blocked_links.clear();
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.find_leader(), None);
    cluster.call(gateway, removal).unwrap();
}

#[test]
fn stall_between_a_seal_and_its_summary_does_not_count_toward_max_age() {
    let mut cluster = start_network(3, "20s");
    let sealed_at = cluster.get_true_time();
    cluster.seal_epoch(1, sealed_at);
    cluster.run_for(Duration::from_secs(13));
    let summary = EncodedSummary {
        sealed_at,
        ..build_summary(1, 1)
    };
    cluster.offer_summary(NodeId(0), summary);
    for (seconds, expected_epoch) in [(19, 0), (4, 1)] {
        cluster.run_for(Duration::from_secs(seconds));
        assert_eq!(cluster.get_view(NodeId(0)).oldest_epoch, expected_epoch);
    }
}

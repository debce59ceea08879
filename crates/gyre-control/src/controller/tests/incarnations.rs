//! The status counts only what the running process of each node holds.

use gyre_protocol::NodeId;
use gyre_protocol::control::{NodeReport, Redundancy};

use super::model::Model;

const MISSING_COPY_ISSUES: [&str; 3] = [
    "the metadata group has 2 of 3 healthy replicas",
    "partition 0 has 2 of 3 healthy replicas",
    "the checkpoint of worker 0 has 1 of 2 current copies",
];

/// Returns three nodes with one worker, and the second holder of its checkpoint.
fn start_cluster() -> (Model, NodeId) {
    let model = Model::start(1, 2, 1);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    let holder = model.view.committed_holders(0)[1];
    (model, holder)
}

fn build_report_of_empty_disk(model: &mut Model, node: NodeId) -> NodeReport {
    NodeReport {
        incarnation: 1,
        committed_checkpoints: Vec::new(),
        checkpoints: Some(Vec::new()),
        ..model.build_report(node)
    }
}

#[test]
fn copies_of_a_previous_incarnation_do_not_count() {
    let (mut model, node) = start_cluster();
    let delayed_report = model.build_report(node);
    for report in [build_report_of_empty_disk(&mut model, node), delayed_report] {
        model.deliver_report(report);
        assert_eq!(model.get_status().redundancy_issues, MISSING_COPY_ISSUES);
        assert!(!model.get_status().are_logs_replicated);
    }
    model.incarnations.insert(node, 1);
    model.run_until_healed();
    assert!(model.get_status().are_logs_replicated);
}

#[test]
fn delayed_report_does_not_hide_the_running_incarnation_permanently() {
    let (mut model, node) = start_cluster();
    let delayed_report = build_report_of_empty_disk(&mut model, node);
    model.deliver_report(delayed_report);
    model.run_until_healed();
}

#[test]
fn copies_do_not_count_between_a_disconnect_and_the_next_report() {
    let (mut model, node) = start_cluster();
    model.close_connection(node);
    assert_eq!(model.get_status().redundancy_issues, MISSING_COPY_ISSUES);
    let report = model.build_report(node);
    model.deliver_report(report);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

//! Nodes that start with an imported log, or with a corrupt or foreign `view` file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gyre_fs::{FileSystem, SimulatedFileSystem};
use gyre_protocol::NodeId;

use super::cluster::{Cluster, build_summary};
use super::complete_epochs;
use crate::view_file::{load_view_file, write_view_file};
use crate::{NodeImporter, RetainedHistory};

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const RECOVERY_DURATION: Duration = Duration::from_secs(15);

/// Restarts `node` with a new import of `history`. `is_release_0_2` selects that release's state.
fn restart_with_import(
    cluster: &mut Cluster,
    node: NodeId,
    history: &RetainedHistory,
    is_release_0_2: bool,
) {
    cluster.cut_power(node);
    let (disk, config) = (SimulatedFileSystem::new(0), &cluster.config);
    let mut importer =
        NodeImporter::create_in_file_system(Arc::new(disk.clone()), node, config, history).unwrap();
    let mut summaries = importer.start_summaries().unwrap();
    summaries.append_summary(build_summary(0, 1)).unwrap();
    if is_release_0_2 {
        summaries.state.history_id = config.cluster_id.0;
    }
    importer.finish_summaries(summaries);
    importer.commit().unwrap();
    cluster.disks.insert(node, disk);
    cluster.start_node(node);
}

/// Starts a cluster whose bundle and imports are those of release 0.2.0.
fn start_import_of_release_0_2() -> (Cluster, RetainedHistory) {
    let mut cluster = Cluster::start(3);
    let history = RetainedHistory::from_view(cluster.get_view(NODES[0]));
    NODES.iter().for_each(|&node| cluster.cut_power(node));
    cluster.run_for(RECOVERY_DURATION);
    Arc::make_mut(&mut cluster.config).is_from_release_0_3_or_later = false;
    for node in NODES {
        restart_with_import(&mut cluster, node, &history, true);
    }
    cluster.activate_nodes();
    (cluster, history)
}

#[test]
fn import_of_release_0_2_forms_a_cluster() {
    let (mut cluster, _) = start_import_of_release_0_2();
    cluster.run_until_announced(0);
    complete_epochs(&mut cluster, 1..2, 1);
}

#[test]
fn reimport_into_a_cluster_of_release_0_2_has_its_history_id() {
    let (mut cluster, history) = start_import_of_release_0_2();
    cluster.run_for(RECOVERY_DURATION);
    restart_with_import(&mut cluster, NODES[0], &history, false);
    cluster.run_for(RECOVERY_DURATION);
    for process in cluster.processes.values() {
        let history_id = process.host.service.replica.get_history_id();
        assert_eq!(history_id, Some(cluster.config.cluster_id.0));
    }
    complete_epochs(&mut cluster, 1..2, 1);
}

#[test]
fn sole_voter_without_a_view_file_keeps_a_log_that_has_the_joins() {
    let mut cluster = Cluster::start(1);
    let joined_node = cluster.join_node(NODES[0], "host-1:7500");
    cluster.run_until(|cluster| {
        let context = &cluster.processes[&joined_node].host.service.context;
        context.history.get_id().is_some()
    });
    cluster.cut_power(NODES[0]);
    let disk = &cluster.disks[&NODES[0]];
    disk.remove_file(Path::new("view")).unwrap();
    cluster.start_node(NODES[0]);
    let replica = &cluster.processes[&NODES[0]].host.service.replica;
    assert!(replica.has_recovered_as_sole_voter());
    cluster.run_for(RECOVERY_DURATION);
    cluster.activate_nodes();
    cluster.run_until_announced(0);
    complete_epochs(&mut cluster, 1..2, 1);
}

#[test]
fn view_file_of_a_former_history_is_ignored() {
    // Node 12 joins last, so its view is the reply to its join.
    for source_node in [NODES[2], NodeId(12)] {
        let mut cluster = Cluster::start(3);
        for index in 3..=12 {
            cluster.join_node(NODES[0], &format!("host-{index}:7500"));
        }
        cluster.run_until_announced(0);
        let cluster_id = cluster.config.cluster_id;
        let former_file = load_view_file(&cluster.disks[&source_node], cluster_id);
        let former_file = former_file.unwrap().unwrap();
        cluster.processes.clear();
        cluster.disks.clear();
        cluster.run_for(RECOVERY_DURATION);
        NODES.iter().for_each(|&node| cluster.start_node(node));
        cluster.activate_nodes();
        complete_epochs(&mut cluster, 0..1, 1);

        cluster.cut_power(NODES[2]);
        let disk = &cluster.disks[&NODES[2]];
        write_view_file(disk, cluster_id, former_file.history_id, &former_file.view).unwrap();
        cluster.start_node(NODES[2]);
        cluster.run_for(RECOVERY_DURATION);
        assert_eq!(cluster.get_view(NODES[2]).nodes.len(), NODES.len());
    }
}

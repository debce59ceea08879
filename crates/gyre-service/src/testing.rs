//! Fixtures for the tests of the control plane.

use crate::{ClusterConfig, ClusterId, NodeDescriptor, NodeId};

/// Returns a cluster whose last `spare_count` initial members are spares.
pub fn build_cluster(active_count: u32, spare_count: u32, worker_count: usize) -> ClusterConfig {
    let initial_members = (0..active_count + spare_count).map(|id| NodeDescriptor {
        id: NodeId(id),
        peer_address: format!("host-{id}:7500"),
        http_address: format!("host-{id}:7400"),
        is_spare: id >= active_count,
        zone: None,
    });
    ClusterConfig {
        cluster_id: ClusterId(1),
        regions: Vec::new(),
        copy_count: 1,
        restored_partition_count: None,
        seed: 1,
        grid: gyre_dataflow::Grid::for_worker_count(worker_count),
        job_identity: Vec::new(),
        initial_members: initial_members.collect(),
    }
}

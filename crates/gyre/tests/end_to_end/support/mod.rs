//! Starting processes, sending requests and checking results.

mod bucket;
mod bundles;
mod deployment;
mod load;
mod sockets;
mod webhook_receiver;

pub use bucket::Bucket;
pub use bundles::spawn_with_edited_bundle;
pub use deployment::Deployment;
pub use gyre_testing::*;
pub use load::{Load, assert_summary_equals, generate_event};
pub use sockets::{open_connection, read_status, start_get};
pub use webhook_receiver::WebhookReceiver;

/// Returns the length of all log segments below `directory`.
pub fn count_segment_bytes(directory: &std::path::Path) -> u64 {
    let paths = list_files(directory).into_iter();
    let segments = paths.filter(|path| path.extension() == Some("segment".as_ref()));
    segments
        .flat_map(|path| path.metadata())
        .map(|metadata| metadata.len())
        .sum()
}

/// Adds nodes 1 to 3 to a `cluster` of one node, and removes node 0. Returns the new processes.
pub fn replace_only_node(cluster: &mut Cluster) -> [Process; 3] {
    let nodes = [1, 2, 3].map(|index| {
        let node = cluster.spawn_node(index, &format!("--join {}", cluster.ports.get_address(0)));
        cluster.get_api(index).wait_until_ready();
        node
    });
    cluster.get_api(1).wait_until_healthy(4);
    cluster.run_client(1, "drain 0");
    cluster.run_client(1, "remove 0");
    cluster.up.wait_for_output("node-0 ended");
    nodes
}

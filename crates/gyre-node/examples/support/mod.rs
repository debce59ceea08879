//! What the benchmarks share: a cluster whose nodes all run in this process.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use gyre_dataflow::Job;
use gyre_node::{DataDirectory, Node, NodeConfig};
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId, Settings};

/// The number of workers and nodes in a cluster.
#[derive(Clone, Copy)]
pub struct ClusterSize {
    pub worker_count: usize,
    pub copy_count: usize,
    pub active_node_count: usize,
    pub spare_count: usize,
}

/// Creates and starts the nodes, connected by loopback TCP. Node `i` keeps its data in `root/i`.
pub fn start_nodes(
    root: &Path,
    size: ClusterSize,
    job: Arc<dyn Job>,
    settings: &Settings,
) -> Result<Vec<Node>> {
    let (mut listeners, mut initial_members) = (Vec::new(), Vec::new());
    for index in 0..size.active_node_count + size.spare_count {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        initial_members.push(NodeDescriptor {
            id: NodeId(index as u32),
            peer_address: listener.local_addr()?.to_string(),
            http_address: String::new(),
            is_spare: index >= size.active_node_count,
            zone: None,
        });
        listeners.push(listener);
    }
    let mut cluster =
        ClusterConfig::generate(initial_members.clone(), size.worker_count, job.identity());
    cluster.copy_count = size.copy_count;
    let start_node = |(node, listener): (NodeDescriptor, TcpListener)| {
        let path = root.join(node.id.to_string());
        let config = NodeConfig {
            node,
            cluster: cluster.clone(),
            join_view: None,
        };
        DataDirectory::create(&path, &config, "", None)?;
        let directory = DataDirectory::open(&path)?;
        let (job, settings) = (Arc::clone(&job), settings.clone());
        Ok(Node::start_with_listener(
            directory, job, settings, listener,
        )?)
    };
    initial_members
        .into_iter()
        .zip(listeners)
        .map(start_node)
        .collect()
}

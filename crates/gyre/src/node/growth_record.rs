//! Records in the bundle that its cluster has grown, because the bundle outlives a data directory.
//!
//! An initial member whose disk is empty or old then waits for the joined nodes even if none can reach it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use gyre_cluster::{NodeConfig, NodeHandle};
use gyre_service::ClusterId;
use serde::{Deserialize, Serialize};

use crate::files::{read_json, write_json};

#[derive(Serialize, Deserialize)]
struct GrowthFile {
    cluster_id: ClusterId,
    next_node_id: u32,
}

/// One initial member's file in a bundle.
pub struct GrowthRecord {
    path: PathBuf,
    content: GrowthFile,
}

impl GrowthRecord {
    /// Reads the record of the node with `config`. Returns `None` unless that is an initial member.
    pub fn open(bundle_path: &Path, config: &NodeConfig) -> Result<Option<Self>> {
        let initial_member_count = config.cluster.initial_members.len() as u32;
        if config.node.id.0 >= initial_member_count {
            return Ok(None);
        }
        let path = bundle_path.join(format!("growth/{}.json", config.node.id));
        let cluster_id = config.cluster.cluster_id;
        let stored: Option<GrowthFile> = path.exists().then(|| read_json(&path)).transpose()?;
        let content =
            (stored.filter(|stored| stored.cluster_id == cluster_id)).unwrap_or(GrowthFile {
                cluster_id,
                next_node_id: initial_member_count,
            });
        Ok(Some(Self { path, content }))
    }

    /// Returns the number of node ids that the cluster had assigned when the file was written.
    pub fn next_node_id(&self) -> u32 {
        self.content.next_node_id
    }

    /// Updates the file whenever a node joins.
    pub async fn record_joins(mut self, node: NodeHandle) {
        let mut views = node.watch_view();
        views.mark_changed();
        while views.changed().await.is_ok() {
            let next_node_id = views.borrow().as_ref().map_or(0, |view| view.next_node_id);
            if next_node_id <= self.content.next_node_id {
                continue;
            }
            self.content.next_node_id = next_node_id;
            if let Err(error) = write_json(&self.path, &self.content) {
                tracing::warn!(
                    "{error:#}; without that file, start this node with an empty or old disk only \
                     while another member can reach it"
                );
            }
        }
    }
}

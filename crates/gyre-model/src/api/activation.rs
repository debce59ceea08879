//! The reply of `/v1/activation`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether the process of one node waits for an activation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivationStatus {
    /// The id that `gyre init` drew for the cluster.
    #[serde(default)]
    pub cluster_id: String,
    /// The node that replied.
    pub node: u32,
    /// Identifies its process. An activation must repeat it.
    pub incarnation: String,
    /// What the node waits for.
    pub phase: ActivationPhase,
    /// Whether the process has been activated.
    pub is_activated: bool,
    /// Whether the cluster accepts joins.
    pub allows_joins: bool,
    /// The `host:port` of each node that must be activated to found the cluster, by id.
    pub founding_nodes: BTreeMap<u32, String>,
}

/// What a node waits for before it serves the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActivationPhase {
    /// The node has seen no sign that the cluster has run. An activation founds the cluster.
    New,
    /// The node has restarted as the only known member. An activation continues the cluster.
    SoleMember,
    /// The node waits for other members of an existing cluster.
    Rejoining,
    /// The node has reached the running cluster.
    Active,
}

//! Identifiers of nodes, of the services on them, and of their requests.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Identifies a node together with its data directory.
///
/// Initial members are numbered from 0. A node that joins, including a wiped one, gets an unused id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies a logical worker. Two generations run side by side during a deployment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WorkerId {
    /// The worker's [`generation`](crate::control::ClusterView::generation).
    pub generation: u64,
    /// The worker's index in the layout of that generation.
    pub index: usize,
}

impl WorkerId {
    /// Returns whether the worker belongs to a [rebuild](crate::control::Rebuild).
    pub const fn is_rebuild(self) -> bool {
        self.generation & crate::control::REBUILD_GENERATION_FLAG != 0
    }
}

/// Identifies a service within a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ServiceId {
    /// The replicas of the input log.
    Log,
    /// Membership, placement and announcements.
    Control,
    /// The checkpoint store.
    Store,
    /// The origin of client requests and the destination of their replies.
    Gateway,
    /// This node's instance of the logical worker.
    Worker(WorkerId),
}

impl ServiceId {
    /// Returns the service of the worker `index` in `generation`.
    pub const fn worker(generation: u64, index: usize) -> Self {
        Self::Worker(WorkerId { generation, index })
    }
}

impl fmt::Display for ServiceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log => formatter.write_str("log"),
            Self::Control => formatter.write_str("control"),
            Self::Store => formatter.write_str("store"),
            Self::Gateway => formatter.write_str("gateway"),
            Self::Worker(id) if id.is_rebuild() => write!(formatter, "rebuild-{}", id.index),
            Self::Worker(id) => write!(formatter, "worker-{}", id.index),
        }
    }
}

/// Identifies a service within the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// The node that runs the service.
    pub node: NodeId,
    /// The service on that node.
    pub service: ServiceId,
}

impl Address {
    /// Returns the address of `service` on `node`.
    pub const fn new(node: NodeId, service: ServiceId) -> Self {
        Self { node, service }
    }

    /// Returns the address of the log service on `node`.
    pub const fn log(node: NodeId) -> Self {
        Self::new(node, ServiceId::Log)
    }

    /// Returns the address of the control service on `node`.
    pub const fn control(node: NodeId) -> Self {
        Self::new(node, ServiceId::Control)
    }

    /// Returns the address of the checkpoint store on `node`.
    pub const fn store(node: NodeId) -> Self {
        Self::new(node, ServiceId::Store)
    }

    /// Returns the address of the gateway on `node`.
    pub const fn gateway(node: NodeId) -> Self {
        Self::new(node, ServiceId::Gateway)
    }

    /// Returns the address of the instance on `node` of the worker `index` in `generation`.
    pub const fn worker(node: NodeId, generation: u64, index: usize) -> Self {
        Self::new(node, ServiceId::worker(generation, index))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node-{}/{}", self.node, self.service)
    }
}

/// Matches a [`Reply`](crate::Reply) to its request. It is unique per requesting service, across restarts too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

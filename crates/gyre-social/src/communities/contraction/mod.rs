//! The communities of the *residual* accounts, which are those outside all cores.
//!
//! At each *level*, a node picks the vertex with the least priority among itself and its neighbors as
//! its *parent*. The nodes with one parent are connected, and form one node of the next level, which
//! has about half as many or fewer. A node without neighbors is a *root*: a whole community, or a part
//! of that of a core. The hierarchy depends only on the current graph.
//!
//! Groups pass down from the roots. A node with `min_cluster_size` accounts is *large*, and the
//! accounts of its small children are a cluster. Moving a large node therefore relabels no account.
//!
//! The first level with few edges is *gathered*: one worker runs all levels above it. Which level
//! that is affects no group.

mod accounts;
mod children;
mod distributed;
mod expansion;
mod gathered;
mod level;
mod output;
mod priority;
mod records;

use gyre_dataflow::{Partitioner, Scope, Stream};

pub(super) use self::records::{ClusterUpdate, LabelChange, Node, RootChange};
use super::cores::CoreStreams;
use super::parameters::Parameters;
use crate::graph::{SharedGraph, VertexSpace};

/// The encoded size of a record, which converts `part_bytes` to a number of records.
const BYTES_PER_RECORD: usize = 16;

/// What all levels share.
#[derive(Clone, Copy)]
struct Environment {
    space: VertexSpace,
    partitioner: Partitioner,
    parameters: Parameters,
    /// The number of records after which a load continues in the next round.
    max_record_count: usize,
}

impl Environment {
    /// Returns the logarithm of a range of vertices in which one worker has up to about 4,096 nodes
    /// of `level`.
    fn get_range_bits(&self, level: u8) -> u32 {
        let worker_bits = u32::BITS - self.space.index_capacity().ilog2();
        (worker_bits + 12 + u32::from(level)).min(u32::BITS)
    }
}

/// The streams that leave the contraction.
pub(super) struct ContractionStreams {
    /// The groups of residual accounts, on their workers. It includes all that changed.
    pub labels: Stream<LabelChange>,
    pub roots: Stream<RootChange>,
    pub clusters: Stream<ClusterUpdate>,
}

/// Builds the contraction of the accounts that `cores` leave. The gathered levels run in `region`.
pub(super) fn build(
    cores: &CoreStreams,
    graph: &SharedGraph,
    region: &Scope,
    parameters: Parameters,
) -> ContractionStreams {
    let scope = cores.residual.scope();
    let environment = Environment {
        space: graph.borrow().space(),
        partitioner: scope.partitioner(),
        parameters,
        max_record_count: scope.part_bytes().div_ceil(BYTES_PER_RECORD),
    };
    let accounts = accounts::build(cores, graph, &environment);
    let levels = distributed::build_contraction(&accounts, &environment);
    let updates = accounts.gathered.concat(&levels.gathered);
    let reports = gathered::build(&updates, region, &environment);
    let mut clusters = reports.clusters;
    ContractionStreams {
        labels: distributed::build_expansion(&levels, &reports.labels, &mut clusters, &environment),
        roots: levels.roots.concat(&reports.roots),
        clusters,
    }
}

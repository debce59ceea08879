//! What the loop reads of the graph: the ids and out-edges of one rank worker's accounts.

use gyre_dataflow::Epoch;
use gyre_model::AccountId;

use crate::graph::{Direction, Graph, Vertex};
use crate::state::Lookahead;

/// One rank worker's accounts by rank index, at the end of one epoch.
pub(super) trait Sources {
    /// Returns an upper bound of the indexes with out-edges, which may depend on later epochs.
    fn index_count(&self) -> usize;

    /// Returns the id and the out-degree at any `index`. The id is valid only if the degree is not 0.
    fn get_source(&self, index: u32) -> (AccountId, u32);

    /// Appends the accounts that the one at `index` follows to `targets`, in ascending order.
    fn append_targets(&self, index: u32, targets: &mut Vec<Vertex>);

    fn prefetch_source(&self, index: u32);

    /// Like [`Self::prefetch_source`], without the id.
    fn prefetch_degree(&self, index: u32) {
        self.prefetch_source(index);
    }

    /// Reads what [`Self::prefetch_degree`] prefetches.
    fn prefetch_targets(&self, index: u32);
}

/// The [`Sources`] of a base worker, which are those of its graph store.
pub(super) struct GraphSources<'a> {
    pub graph: &'a Graph,
    pub epoch: Epoch,
}

impl Sources for GraphSources<'_> {
    fn index_count(&self) -> usize {
        self.graph.index_count()
    }

    #[inline(always)]
    fn get_source(&self, index: u32) -> (AccountId, u32) {
        // A restored column can have indexes that a later epoch had assigned.
        if index as usize >= self.index_count() {
            return (0, 0);
        }
        let degree = self.graph.degree(Direction::Out, index, self.epoch);
        (self.graph.account_id(index), degree)
    }

    #[inline]
    fn append_targets(&self, index: u32, targets: &mut Vec<Vertex>) {
        (self.graph).append_neighbors(Direction::Out, index, self.epoch, targets);
    }

    #[inline]
    fn prefetch_source(&self, index: u32) {
        self.graph.prefetch_degree(Direction::Out, index);
        self.graph.prefetch_account_id(index);
    }

    #[inline]
    fn prefetch_degree(&self, index: u32) {
        self.graph.prefetch_degree(Direction::Out, index);
    }

    #[inline]
    fn prefetch_targets(&self, index: u32) {
        self.graph.prefetch_neighbors(Direction::Out, index);
    }
}

/// An account whose out-edges an epoch changed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SourceEdit {
    pub id: AccountId,
    pub index: u32,
    pub previous_degree: u32,
    pub degree: u32,
    /// Where its added targets start in [`EpochEdits::targets`], where its removed ones do, and
    /// where they end.
    pub target_offsets: [u32; 3],
}

/// The changes of one epoch to the out-edges.
#[derive(Debug, Default)]
pub(super) struct EpochEdits {
    /// In ascending order of index.
    pub sources: Vec<SourceEdit>,
    /// It omits those of a source whose `previous_degree` is 0, which had no share.
    targets: Vec<Vertex>,
}

impl EpochEdits {
    pub fn from_graph(graph: &Graph, epoch: Epoch) -> Self {
        let (mut edits, mut buffer) = (Self::default(), Vec::new());
        let Some(changes) = graph
            .changes(epoch)
            .map(|changes| changes.edges(Direction::Out))
        else {
            return edits;
        };
        edits.sources.reserve_exact(changes.len());
        let mut lookahead = Lookahead::new(changes.indexes());
        for change in changes.iter() {
            lookahead.advance(|later| graph.prefetch_account_id(later));
            let target_offsets = match change.previous_degree {
                0 => [0; 3],
                _ => edits.push_targets(change.get_added(graph, &mut buffer), change.removed),
            };
            edits.sources.push(SourceEdit {
                id: graph.account_id(change.index),
                index: change.index,
                previous_degree: change.previous_degree,
                degree: change.degree(),
                target_offsets,
            });
        }
        edits
    }

    /// Stores the targets of one edit, and returns its `target_offsets`.
    #[inline]
    pub fn push_targets(&mut self, added: &[Vertex], removed: &[Vertex]) -> [u32; 3] {
        [&[], added, removed].map(|targets| {
            self.targets.extend_from_slice(targets);
            self.targets.len() as u32
        })
    }

    /// Returns the added targets of `edit` followed by the removed ones, and the number of the former.
    #[inline]
    pub fn get_all_targets(&self, edit: &SourceEdit) -> (&[Vertex], usize) {
        let [start, middle, end] = edit.target_offsets.map(|offset| offset as usize);
        (&self.targets[start..end], middle - start)
    }

    /// Returns the added and the removed targets of `edit`.
    #[inline]
    pub fn get_targets(&self, edit: &SourceEdit) -> [&[Vertex]; 2] {
        let (targets, added_count) = self.get_all_targets(edit);
        targets.split_at(added_count).into()
    }
}

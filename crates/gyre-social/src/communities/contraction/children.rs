//! The children of one level's nodes.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, TableDelta};
use hashbrown::HashMap;
use itertools::Itertools;

use super::records::{ChildChange, Node};
use crate::communities::labels::MAX_CORE_COUNT;
use crate::communities::tables::StoredMap;
use crate::graph::Vertex;

/// The totals of a node with more children are cached.
const MAX_SCANNED_CHILD_COUNT: u32 = if cfg!(test) { 3 } else { 64 };

/// A child in the order of the table: by parent, the large ones first, then by smallest account.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) struct Child([u64; 4]);

fn get_prefix(parent: Vertex, is_large: bool) -> u64 {
    u64::from(parent.0) << 1 | u64::from(!is_large)
}

impl Child {
    fn get_key(self) -> [u64; 2] {
        [self.0[0], self.0[1]]
    }

    fn get_parent(self) -> Vertex {
        Vertex((self.0[0] >> 1) as u32)
    }

    pub fn get_vertex(self) -> Vertex {
        Vertex(self.0[2] as u32)
    }

    fn get_node(self) -> Node {
        Node::from_attributes(self.0[1], self.0[3])
    }

    pub fn is_gathered(self) -> bool {
        self.0[2] >> u32::BITS == 1
    }
}

#[derive(Clone, Copy, Default)]
struct ChildTotals {
    child_count: u32,
    size: u32,
    /// By core, the number of children that have an edge to it.
    contact_counts: [u32; MAX_CORE_COUNT as usize],
}

impl ChildTotals {
    #[inline]
    fn count_child(&mut self, child: Node, is_added: bool) {
        let apply = if is_added {
            u32::strict_add
        } else {
            u32::strict_sub
        };
        self.child_count = apply(self.child_count, 1);
        self.size = apply(self.size, child.size);
        for core in child.contacts.iter().map(usize::from) {
            self.contact_counts[core] = apply(self.contact_counts[core], 1);
        }
    }
}

pub(super) struct Children {
    rows: StoredMap<4, 2>,
    cached_totals: HashMap<Vertex, ChildTotals>,
    min_cluster_size: u32,
}

impl Children {
    /// Creates a table with one checkpoint record per `2^range_bits` vertices.
    pub fn new(range_bits: u32, min_cluster_size: u32) -> Self {
        Self {
            rows: StoredMap::new(range_bits + 1),
            cached_totals: HashMap::new(),
            min_cluster_size,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.len() == 0
    }

    pub fn is_large(&self, node: Node) -> bool {
        node.size >= self.min_cluster_size
    }

    fn encode_child(&self, change: &ChildChange) -> Child {
        Child([
            get_prefix(change.parent, self.is_large(change.node)),
            change.node.smallest_account,
            u64::from(change.is_gathered) << u32::BITS | u64::from(change.vertex.0),
            change.node.get_attributes(),
        ])
    }

    /// Applies the `changes` of one parent and epoch, which must be in order of smallest account,
    /// with a removal before an addition.
    pub fn apply_changes(&mut self, changes: &[ChildChange]) {
        for (position, change) in changes.iter().enumerate() {
            let child = self.encode_child(change);
            let is_replaced = (changes.get(position + 1))
                .is_some_and(|next| self.encode_child(next).get_key() == child.get_key());
            if !is_replaced {
                (self.rows).set_row(child.get_key(), change.is_added.then_some(child.0));
            }
        }
        if let Some(parent) = changes.first().map(|change| change.parent)
            && let Some(totals) = self.cached_totals.get_mut(&parent)
        {
            (changes.iter()).for_each(|change| totals.count_child(change.node, change.is_added));
            if totals.child_count <= MAX_SCANNED_CHILD_COUNT {
                self.cached_totals.remove(&parent);
            }
        }
    }

    /// Returns the union of the children of `parent`, or `None` if it has none.
    pub fn compute_node(&mut self, parent: Vertex) -> Option<Node> {
        let (smallest_account, totals) = if let Some(&totals) = self.cached_totals.get(&parent) {
            let find_first = |is_large| {
                self.rows
                    .iterate_prefix(get_prefix(parent, is_large))
                    .next()
            };
            let first_rows = [true, false].into_iter().filter_map(find_first);
            (first_rows.map(|row| row[1]).min()?, totals)
        } else {
            let mut totals = ChildTotals::default();
            let nodes = (self.rows.iterate_from([get_prefix(parent, true), 0]))
                .map(Child)
                .take_while(|child| child.get_parent() == parent)
                .map(Child::get_node)
                .inspect(|&node| totals.count_child(node, true));
            let smallest_account = nodes.map(|node| node.smallest_account).min()?;
            if totals.child_count > MAX_SCANNED_CHILD_COUNT {
                self.cached_totals.insert(parent, totals);
            }
            (smallest_account, totals)
        };
        let has_contact = |&core: &u8| totals.contact_counts[usize::from(core)] > 0;
        Some(Node {
            smallest_account,
            size: totals.size,
            contacts: (0..MAX_CORE_COUNT).filter(has_contact).collect(),
        })
    }

    /// Prefetches the children of the first `parents`.
    pub fn prefetch_children(&self, parents: impl Iterator<Item = Vertex>) {
        (self.rows).prefetch_rows(parents.map(|parent| [get_prefix(parent, false), 0]));
    }

    /// Returns the least parent after `previous_parent`.
    pub fn find_next_parent(&self, previous_parent: Option<Vertex>) -> Option<Vertex> {
        let prefix = previous_parent.map_or(0, |parent| get_prefix(parent, false) + 1);
        Some(Child(self.rows.iterate_from([prefix, 0]).next()?).get_parent())
    }

    /// Iterates over the large or the small children that `parent` had before `later_changes`, which
    /// must be all of its changes since then, newest first. If `was_emptied`, they end with an epoch
    /// after which the table was empty.
    pub fn iterate_earlier_children<'a>(
        &self,
        parent: Vertex,
        is_large: bool,
        later_changes: impl Iterator<Item = &'a ChildChange>,
        was_emptied: bool,
    ) -> impl Iterator<Item = Child> {
        let prefix = get_prefix(parent, is_large);
        let mut overrides = BTreeMap::new();
        for change in later_changes.filter(|change| self.is_large(change.node) == is_large) {
            let child = self.encode_child(change);
            overrides.insert(child.get_key(), (!change.is_added).then_some(child));
        }
        let restored_children = Vec::from_iter(overrides.values().flatten().copied());
        (self.rows.iterate_prefix(prefix).map(Child))
            .filter(move |child| !was_emptied && !overrides.contains_key(&child.get_key()))
            .merge(restored_children)
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.rows.checkpoint(table);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.rows.restore(key, value)
    }
}

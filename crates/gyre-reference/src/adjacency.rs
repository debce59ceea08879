//! Immutable adjacency lists, compressed as gaps between sorted targets.

use crate::number_code::{ExpectedLength, NumberReader, NumberWriter};

/// An edge between two vertices. It sorts by source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Edge(u64);

impl Edge {
    pub fn new(source: u32, target: u32) -> Self {
        Self(u64::from(source) << 32 | u64::from(target))
    }

    pub fn source(self) -> usize {
        (self.0 >> 32) as usize
    }

    pub fn target(self) -> usize {
        self.0 as u32 as usize
    }
}

/// The number of consecutive vertices whose lists form one [`AdjacencyBlock`].
pub(crate) const BLOCK_SIZE: usize = 1 << 16;

/// The number of edges that are decoded together.
const PAGE_SIZE: usize = 256;
/// The expected lengths of a page's first source gap and first list length.
const INITIAL_LENGTHS: [ExpectedLength; 2] = [ExpectedLength(1), ExpectedLength(4)];

/// The sorted edges of the sources of one block.
#[derive(Default)]
pub(crate) struct AdjacencyBlock {
    pages: Vec<Page>,
    words: Vec<u64>,
    edge_count: usize,
    /// The mean bit length of the targets.
    target_length: u32,
}

/// Up to [`PAGE_SIZE`] consecutive edges. A list may continue in the next page.
struct Page {
    first_edge: Edge,
    bit_offset: usize,
}

impl AdjacencyBlock {
    /// Compresses the sorted and distinct `edges`.
    fn encode(edges: &[Edge]) -> Self {
        let mut writer = NumberWriter::default();
        let target_lengths = edges
            .iter()
            .map(|edge| (edge.target() | 1).ilog2() as usize + 1);
        let target_length = (target_lengths.sum::<usize>() / edges.len().max(1)) as u32;
        let encode_page = |edges: &[Edge]| {
            let page = Page {
                first_edge: edges[0],
                bit_offset: writer.bit_count(),
            };
            let [mut sources, mut lengths] = INITIAL_LENGTHS;
            let mut source = page.first_edge.source();
            for list in edges.chunk_by(|left, right| left.source() == right.source()) {
                writer.write_number((list[0].source() - source) as u64, &mut sources);
                writer.write_number(list.len() as u64 - 1, &mut lengths);
                let mut gaps = estimate_gap_length(target_length, list.len());
                writer.write_number(list[0].target() as u64, &mut gaps);
                for pair in list.windows(2) {
                    writer.write_number(pair[1].0 - pair[0].0, &mut gaps);
                }
                source = list[0].source();
            }
            page
        };
        Self {
            pages: edges.chunks(PAGE_SIZE).map(encode_page).collect(),
            words: writer.finish(),
            edge_count: edges.len(),
            target_length,
        }
    }

    #[inline(always)]
    fn visit_page(&self, page_index: usize, visit_edge: &mut impl FnMut(Edge)) {
        let page = &self.pages[page_index];
        let mut reader = NumberReader::new(&self.words, page.bit_offset);
        let [mut sources, mut lengths] = INITIAL_LENGTHS;
        let mut source = page.first_edge.source() as u32;
        let mut remaining_count = PAGE_SIZE.min(self.edge_count - page_index * PAGE_SIZE);
        while remaining_count > 0 {
            source += reader.read_number(&mut sources) as u32;
            let gap_count = reader.read_number(&mut lengths) as usize;
            let mut gaps = estimate_gap_length(self.target_length, gap_count + 1);
            let mut edge = Edge::new(source, reader.read_number(&mut gaps) as u32);
            visit_edge(edge);
            for _ in 0..gap_count {
                edge.0 += reader.read_number(&mut gaps);
                visit_edge(edge);
            }
            remaining_count -= gap_count + 1;
        }
    }

    /// Calls `visit_edge` for each edge, in ascending order.
    pub fn visit_edges(&self, mut visit_edge: impl FnMut(Edge)) {
        for page_index in 0..self.pages.len() {
            self.visit_page(page_index, &mut visit_edge);
        }
    }

    pub fn list_edges(&self) -> Vec<Edge> {
        let mut edges = Vec::with_capacity(self.edge_count);
        self.visit_edges(|edge| edges.push(edge));
        edges
    }

    pub fn edge_count(&self) -> usize {
        self.edge_count
    }

    pub fn contains(&self, edge: Edge) -> bool {
        let page_count = self.pages.partition_point(|page| page.first_edge <= edge);
        let mut is_found = false;
        if let Some(page_index) = page_count.checked_sub(1) {
            self.visit_page(page_index, &mut |other_edge| is_found |= other_edge == edge);
        }
        is_found
    }

    /// Returns a copy in which `is_present` decides about the sorted and distinct `changed_edges`.
    pub fn merge_changes(&self, changed_edges: &[Edge], is_present: impl Fn(Edge) -> bool) -> Self {
        let mut edges = Vec::with_capacity(self.edge_count + changed_edges.len());
        let mut changed_edges = changed_edges.iter().copied().peekable();
        self.visit_edges(|old_edge| {
            while let Some(edge) = changed_edges.next_if(|&edge| edge < old_edge) {
                edges.extend(is_present(edge).then_some(edge));
            }
            if changed_edges.peek() != Some(&old_edge) {
                edges.push(old_edge);
            }
        });
        edges.extend(changed_edges.filter(|&edge| is_present(edge)));
        Self::encode(&edges)
    }
}

/// Returns the expected length of the first of `target_count` gaps between targets of `target_length`
/// bits.
#[inline(always)]
fn estimate_gap_length(target_length: u32, target_count: usize) -> ExpectedLength {
    ExpectedLength(target_length.saturating_sub(target_count.ilog2()).max(1))
}

#[cfg(test)]
mod tests {
    use gyre_model::mix;

    use super::*;

    #[test]
    fn uniform_targets_among_a_billion_vertices_round_trip_in_under_30_bits() {
        let create_edge =
            |index: u32| Edge::new(index / 20, (mix(index.into()) % 1_000_000_000) as u32);
        let mut edges: Vec<_> = (0..100_000).map(create_edge).collect();
        edges.sort_unstable();
        let block = AdjacencyBlock::encode(&edges);
        assert!(block.list_edges() == edges);
        for &edge in &edges[..1000] {
            assert!(block.contains(edge) && !block.contains(Edge(edge.0 + 1)));
        }
        let bit_count = 8 * (size_of_val(&block.words[..]) + size_of_val(&block.pages[..]));
        assert!(bit_count < 30 * edges.len(), "bit_count is {bit_count}");
    }
}

//! Personalized PageRank in integer arithmetic.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gyre_model::{AccountId, RankScale, RankSettings, dither};
use rayon::prelude::*;

use crate::adjacency::{AdjacencyBlock, BLOCK_SIZE};
use crate::graph::Graph;
use crate::number_code::NumberSequence;

/// The number of additions whose targets are loaded together.
const ADDITION_GROUP_SIZE: usize = 256;

/// Returns the seed scale and `units_per_seed` of an epoch, given the seed scale of the previous epoch
/// (0 for epoch 0).
pub(crate) fn choose_scale_and_units(
    settings: &RankSettings,
    previous_scale: u64,
    edge_count: u64,
    seed_count: u64,
) -> (u64, u64) {
    if seed_count == 0 {
        return (0, 0);
    }
    if let Some(pinned_units) = settings.limit_pinned_units(seed_count) {
        return (pinned_units, pinned_units);
    }
    let previous_total = u128::from(previous_scale) * u128::from(seed_count);
    let choose_scale = |min_total: u128| match (min_total..4 * min_total).contains(&previous_total)
    {
        true => previous_scale,
        false => min_total.div_ceil(seed_count.into()).next_power_of_two() as u64,
    };
    let edge_count = u128::from(edge_count.max(1 << 20));
    match settings.get_scale() {
        RankScale::Proportional => {
            let scale = choose_scale(1 << 22);
            (scale, ((u128::from(scale) * edge_count) >> 20) as u64)
        }
        RankScale::Stepwise => {
            let units = choose_scale(4 * edge_count);
            (units, units)
        }
    }
}

/// Returns the `rank_units` of each vertex.
pub(crate) fn compute_rank_units(
    graph: &Graph,
    seed_vertices: &[usize],
    units_per_seed: u64,
    settings: &RankSettings,
) -> Vec<u64> {
    let totals: Vec<_> = graph.par_vertices().map(|_| AtomicU64::new(0)).collect();
    for &vertex in seed_vertices {
        totals[vertex].store(units_per_seed, Relaxed);
    }
    let mut blocks: Vec<_> = (&graph.blocks, graph.ids().par_chunks(BLOCK_SIZE))
        .into_par_iter()
        .with_max_len(1)
        .map(|(lists, ids)| SourceBlock::new(lists, ids))
        .collect();
    for iteration in 0..settings.iterations {
        (blocks.par_iter_mut().zip(totals.par_chunks(BLOCK_SIZE)))
            .for_each(|(block, totals)| block.compute_shares(totals, iteration.into(), settings));
        (blocks.par_iter().with_max_len(1)).for_each(|block| block.add_shares(&totals));
    }
    totals.into_iter().map(AtomicU64::into_inner).collect()
}

/// The vertices of one [`AdjacencyBlock`].
///
/// A vertex's *total* is the sum of its masses so far, so its latest mass is the growth of its total.
/// Only the totals need random access, and everything else is compressed.
struct SourceBlock<'a> {
    lists: &'a AdjacencyBlock,
    ids: &'a [AccountId],
    degrees: NumberSequence,
    previous_totals: NumberSequence,
    /// The mass that each vertex passes to each of its targets in this iteration.
    shares: NumberSequence,
}

impl<'a> SourceBlock<'a> {
    fn new(lists: &'a AdjacencyBlock, ids: &'a [AccountId]) -> Self {
        let mut degrees = vec![0; ids.len()];
        lists.visit_edges(|edge| degrees[edge.source() % BLOCK_SIZE] += 1);
        let zeros = NumberSequence::encode(std::iter::repeat_n(0, ids.len()));
        Self {
            lists,
            ids,
            degrees: NumberSequence::encode(degrees.into_iter()),
            previous_totals: zeros.clone(),
            shares: zeros,
        }
    }

    /// Computes the shares of `iteration` from the `totals` of this block's vertices.
    fn compute_shares(&mut self, totals: &[AtomicU64], iteration: u64, settings: &RankSettings) {
        let (degrees, previous_totals) = (self.degrees.decode(), self.previous_totals.decode());
        let compute_share = |index: usize| {
            let mass = totals[index]
                .load(Relaxed)
                .wrapping_sub(previous_totals[index]);
            let divisor = 100 * u128::from(degrees[index]);
            let damped_mass = u128::from(settings.damping_percent) * u128::from(mass);
            let dither = u128::from(dither(self.ids[index], iteration));
            (damped_mass + ((dither * divisor) >> 32))
                .checked_div(divisor)
                .unwrap_or(0) as u64
        };
        self.shares = NumberSequence::encode((0..totals.len()).map(compute_share));
        self.previous_totals =
            NumberSequence::encode(totals.iter().map(|total| total.load(Relaxed)));
    }

    /// Adds each vertex's share to its targets' elements of `totals`, which covers all blocks.
    fn add_shares(&self, totals: &[AtomicU64]) {
        let apply_additions = |additions: &[(usize, u64)]| {
            // Plain loads overlap their cache misses, which atomic additions do not.
            let old_totals = additions
                .iter()
                .map(|&(target, _)| totals[target].load(Relaxed));
            std::hint::black_box(old_totals.fold(0, u64::wrapping_add));
            for &(target, share) in additions {
                totals[target].fetch_add(share, Relaxed);
            }
        };
        let shares = self.shares.decode();
        let (mut additions, mut addition_count) = ([(0, 0); ADDITION_GROUP_SIZE], 0);
        self.lists.visit_edges(|edge| {
            let share = shares[edge.source() % BLOCK_SIZE];
            additions[addition_count] = (edge.target(), share);
            addition_count += usize::from(share != 0);
            if addition_count == ADDITION_GROUP_SIZE {
                apply_additions(&additions);
                addition_count = 0;
            }
        });
        apply_additions(&additions[..addition_count]);
    }
}

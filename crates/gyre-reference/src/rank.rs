//! Personalized PageRank in integer arithmetic.

use gyre_model::{AccountId, RankScale, RankSettings, dither};
use rayon::prelude::*;

use crate::follower_sums::FollowerSums;
use crate::graph::Graph;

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
    seeds: &[AccountId],
    units_per_seed: u64,
    settings: &RankSettings,
) -> Vec<u64> {
    // Each iteration turns the masses into shares, and those into the next masses.
    let mut values = vec![0; graph.ids().len()];
    for &seed in seeds {
        values[graph.find_vertex(seed).expect("every seed is a vertex")] = units_per_seed;
    }
    let mut rank_units: Vec<_> = graph.par_vertices().map(|vertex| values[vertex]).collect();
    let mut sums = FollowerSums::new(graph);
    for iteration in 0..settings.iterations {
        let compute_share = |vertex: usize, mass: u64| {
            let divisor = 100 * graph.get_targets(vertex).len() as u128;
            let damped_mass = u128::from(settings.damping_percent) * u128::from(mass);
            let dither = u128::from(dither(graph.ids()[vertex], iteration.into()));
            (damped_mass + ((dither * divisor) >> 32))
                .checked_div(divisor)
                .unwrap_or(0) as u64
        };
        (graph.par_vertices().zip(&mut values))
            .for_each(|(vertex, value)| *value = compute_share(vertex, *value));
        sums.propagate_values(graph, &mut values);
        (graph.par_vertices().zip(&mut rank_units))
            .for_each(|(vertex, units)| *units = units.wrapping_add(values[vertex]));
    }
    rank_units
}

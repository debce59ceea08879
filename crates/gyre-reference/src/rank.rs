//! Personalized PageRank in integer arithmetic.

use std::collections::BTreeSet;

use gyre_model::{AccountId, RankSettings, dither};
use rayon::prelude::*;

use crate::graph::Graph;

/// Returns `units_per_seed` for an epoch, given its value in the previous epoch (0 for epoch 0).
pub(crate) fn choose_units_per_seed(
    settings: &RankSettings,
    previous_units: u64,
    edge_count: u64,
    seed_count: u64,
) -> u64 {
    if seed_count == 0 {
        return 0;
    }
    let scale = u128::from(edge_count.max(1 << 20));
    let previous_total = u128::from(previous_units) * u128::from(seed_count);
    match settings.units_per_seed {
        Some(pinned_units) => pinned_units,
        None if (4 * scale..16 * scale).contains(&previous_total) => previous_units,
        None => (4 * scale).div_ceil(seed_count.into()).next_power_of_two() as u64,
    }
}

/// Returns the `rank_units` of each vertex.
pub(crate) fn compute_rank_units(
    graph: &Graph,
    seeds: &BTreeSet<AccountId>,
    units_per_seed: u64,
    settings: &RankSettings,
) -> Vec<u64> {
    let mut masses = vec![0; graph.ids.len()];
    for &seed in seeds {
        masses[graph.find_vertex(seed).expect("every seed is a vertex")] = units_per_seed;
    }
    let mut rank_units = masses.clone();
    let mut shares = Vec::new();
    for iteration in 0..settings.iterations {
        let compute_share = |vertex: usize| {
            let divisor = 100 * u128::from(graph.out_degrees[vertex]);
            let damped_mass = u128::from(settings.damping_percent) * u128::from(masses[vertex]);
            let offset = (u128::from(dither(graph.ids[vertex], iteration.into())) * divisor) >> 32;
            (damped_mass + offset).checked_div(divisor).unwrap_or(0) as u64
        };
        graph
            .par_vertices()
            .map(compute_share)
            .collect_into_vec(&mut shares);
        let sum_shares = |vertex| {
            let followers = graph.get_followers(vertex).iter();
            followers.fold(0u64, |mass, &follower| {
                mass.wrapping_add(shares[follower as usize])
            })
        };
        graph
            .par_vertices()
            .map(sum_shares)
            .collect_into_vec(&mut masses);
        rank_units
            .par_iter_mut()
            .zip(&masses)
            .for_each(|(units, mass)| *units = units.wrapping_add(*mass));
    }
    rank_units
}

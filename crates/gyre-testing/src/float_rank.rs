//! Floating-point personalized rank, against which the integer rank's accuracy is measured.

/// Returns the ranks of the accounts `0..account_count`, which add up to 1, after 30 iterations
/// with a damping factor of 0.85 over the `(source, target)` pairs of `edges`.
pub fn compute_float_ranks(
    account_count: usize,
    edges: &[(usize, usize)],
    seeds: impl IntoIterator<Item = usize>,
) -> Vec<f64> {
    let mut out_degrees = vec![0.0; account_count];
    for &(source, _) in edges {
        out_degrees[source] += 1.0;
    }
    let mut masses = vec![0.0; account_count];
    for seed in seeds {
        masses[seed] = 1.0;
    }
    let mut ranks = masses.clone();
    for _ in 0..30 {
        let previous_masses = std::mem::replace(&mut masses, vec![0.0; account_count]);
        for &(source, target) in edges {
            masses[target] += 0.85 * previous_masses[source] / out_degrees[source];
        }
        for (rank, mass) in ranks.iter_mut().zip(&masses) {
            *rank += mass;
        }
    }
    let total: f64 = ranks.iter().sum();
    ranks.iter().map(|rank| rank / total).collect()
}

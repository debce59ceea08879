//! Communities, rank and trending on differential dataflow.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use differential_dataflow::VecCollection;
use differential_dataflow::algorithms::graphs::propagate::propagate_at;
use differential_dataflow::operators::{CountTotal, ThresholdTotal};
use gyre_model::{JobSettings, dither, mix, weight};
use timely::dataflow::ProbeHandle;

use crate::input::TopicIndex;
use crate::top::select_least;

pub type Time = u32;
pub type Collection<'scope, D, R = i64> = VecCollection<'scope, Time, D, R>;

/// The digests of communities, rank and trending, summed over all workers and epochs so far.
pub type Digests = Arc<[AtomicU64; 3]>;

/// The input collections of the job.
pub struct Inputs<'scope> {
    pub edges: Collection<'scope, (u64, u64)>,
    /// The seeds, with their initial mass as the multiplicity.
    pub seeds: Collection<'scope, u64>,
    pub mentions: Collection<'scope, (u64, TopicIndex)>,
}

/// Builds the three results, and attaches `probe` to each of them.
pub fn build_job(
    inputs: Inputs<'_>,
    settings: &JobSettings,
    topic_hashes: Arc<Vec<u64>>,
    digests: &Digests,
    probe: &ProbeHandle<Time>,
) {
    let Inputs {
        edges,
        seeds,
        mentions,
    } = inputs;
    let top_k = settings.trending.top_k;
    let add_to_digest = |index: usize, terms: Collection<'_, u64>| {
        let digests = digests.clone();
        let add_batch = move |_: &_, batch: &[(u64, Time, i64)]| {
            let products = batch
                .iter()
                .map(|&(term, _, count)| term.wrapping_mul(count as u64));
            digests[index].fetch_add(products.fold(0, u64::wrapping_add), Ordering::Relaxed);
        };
        terms.inspect_batch(add_batch).probe_with(probe);
    };

    let ranks = compute_rank(edges.clone(), seeds, settings).count_total_core::<i64>();
    add_to_digest(
        1,
        ranks
            .clone()
            .map(|(account, units)| mix(account).wrapping_mul(units as u64)),
    );
    let ranks = ranks.map(|(account, units)| ((), (Reverse(units), account)));
    select_least(ranks, top_k).probe_with(probe);

    // An author without edges is a community of its own.
    let undirected = edges.flat_map(|(source, target)| [(source, target), (target, source)]);
    let accounts = undirected
        .clone()
        .concat(mentions.clone().map(|(author, _)| (author, 0)));
    let accounts = accounts
        .map(|(account, _)| account)
        .distinct_total_core::<i64>();
    // Hashed labels enter in order of magnitude, so that few propagate before the least one.
    let labels = propagate_at(
        undirected,
        accounts.map(|account| (account, mix(account))),
        |&label| label,
    );
    let labels = labels.arrange_by_key();
    let members = labels
        .clone()
        .as_collection(|&account, &label| (label, account));
    let names = select_least(members.clone(), 1).arrange_by_key();

    let totals = members.explode(|(label, account)| Some((label, (1_i64, mix(account) as i64))));
    let totals = totals
        .count_total_core::<i64>()
        .filter(|(_, (size, _))| *size > 1);
    let communities = totals.join_core(names.clone(), |_, &(size, sum), &name| {
        Some((name, size, sum))
    });
    add_to_digest(
        0,
        communities
            .clone()
            .map(|(name, _, sum)| weight(name).wrapping_mul(sum as u64)),
    );
    let sizes = communities.map(|(name, size, _)| ((), (Reverse(size), name)));
    select_least(sizes, top_k).probe_with(probe);

    let topics = mentions.join_core(labels, |_, &topic, &label| Some((label, topic)));
    let checksums = (topics.clone())
        .explode(move |(label, topic)| Some((label, topic_hashes[topic as usize] as i64)))
        .consolidate_stream()
        .count_total_core::<i64>();
    add_to_digest(
        2,
        checksums.join_core(names, |_, sum, &name| {
            Some(weight(name).wrapping_mul(*sum as u64))
        }),
    );
    let counts = topics
        .count_total_core::<i64>()
        .map(|((label, topic), count)| (label, (Reverse(count), topic)));
    select_least(counts, top_k).probe_with(probe);
}

/// Returns the accounts with `rank_units` as their multiplicity.
///
/// The iterations are unrolled over one arrangement of the edges, so that time stays totally
/// ordered. Mass, degree and share travel in the difference.
fn compute_rank<'scope>(
    edges: Collection<'scope, (u64, u64)>,
    seeds: Collection<'scope, u64>,
    settings: &JobSettings,
) -> Collection<'scope, u64> {
    let damping_percent = u64::from(settings.rank.damping_percent);
    let edges = edges.arrange_by_key();
    let degrees = edges
        .clone()
        .as_collection(|&source, _| source)
        .consolidate_stream();
    let degrees = degrees.explode(|source| Some((source, (0_i64, 1_i64))));
    let mut levels = vec![seeds];
    for iteration in 0..u64::from(settings.rank.iterations) {
        let compute_share = move |&account: &u64, &(mass, degree): &(i64, i64)| {
            let divisor = 100 * degree as u64;
            let scaled_mass =
                damping_percent * mass as u64 + ((dither(account, iteration) * divisor) >> 32);
            scaled_mass.checked_div(divisor).unwrap_or(0) as i64
        };
        let masses = levels[levels.len() - 1]
            .clone()
            .explode(|account| Some((account, (1_i64, 0_i64))));
        let shares = masses
            .concat(degrees.clone())
            .threshold_total(compute_share);
        levels.push(
            shares
                .arrange_by_self()
                .join_core(edges.clone(), |_, (), &target| Some(target)),
        );
    }
    let first = levels.swap_remove(0);
    first.concatenate(levels)
}

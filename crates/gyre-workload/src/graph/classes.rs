//! The degree distributions, as expected link counts between classes of similar accounts.

use std::ops::Range;

use libm::pow;

/// A power law with exponent 2.2 gives the account of rank `r` a weight of `r^(-1 / 1.2)`.
const IN_DEGREE_RANK_EXPONENT: f64 = 1.0 / 1.2;
const OUT_DEGREE_RANK_EXPONENT: f64 = 0.6;
/// The share of all accounts that follow the top account one-way; mutual follows and new
/// accounts bring it to about 5%.
const TOP_ACCOUNT_FOLLOWER_SHARE: f64 = 0.048;
/// The share of all accounts that a bulk follower follows: 500,000 of 100 million.
const BULK_FOLLOWER_SHARE: f64 = 0.005;
const BULK_FOLLOWER_COUNT: u64 = 5;
/// The largest share of a block's account pairs that one kind of link takes in one direction.
const MAX_BLOCK_DENSITY: f64 = 0.125;

/// Core accounts, numbered by decreasing popularity, and the expected links between them.
pub(super) struct ClassModel {
    /// The account ranks of each class. The last class holds the bulk followers.
    pub classes: Vec<Range<u64>>,
    /// Expected one-way links, indexed by source class and target class.
    pub one_way_links: Vec<Vec<f64>>,
    /// Expected mutual links, indexed likewise.
    pub mutual_links: Vec<Vec<f64>>,
}

impl ClassModel {
    /// Fits the model for `core_count` of `account_count` accounts.
    pub fn fit(account_count: u64, core_count: u64, one_way_count: u64, mutual_count: u64) -> Self {
        let classes = build_classes(core_count);
        let max_degree = (account_count as f64 / 1000.0).clamp(50.0, 2000.0);

        let mut out_totals = distribute_degrees(&classes, one_way_count as f64, max_degree);
        let bulk_total = BULK_FOLLOWER_COUNT as f64 * BULK_FOLLOWER_SHARE * account_count as f64;
        *out_totals.last_mut().expect("classes is not empty") += bulk_total;
        let fit_one_way = |rank_offset: f64| {
            let weights = weigh_classes(&classes, rank_offset, IN_DEGREE_RANK_EXPONENT);
            fit_rows(&classes, &out_totals, &weights)
        };
        // A larger offset flattens the head of the distribution and leaves its tail unchanged.
        let rank_offset = bisect(0.1..1e4, |rank_offset| {
            let follower_count: f64 = fit_one_way(rank_offset).iter().map(|row| row[0]).sum();
            follower_count < TOP_ACCOUNT_FOLLOWER_SHARE * account_count as f64
        });
        let one_way_links = fit_one_way(rank_offset);

        let mutual_totals = distribute_degrees(&classes, mutual_count as f64, max_degree / 2.0);
        let mutual_links = fit_rows(&classes, &mutual_totals, &mutual_totals);
        Self {
            classes,
            one_way_links,
            mutual_links,
        }
    }
}

/// Returns the number of unordered account pairs that links between two classes can use.
pub(super) fn count_pairs(first: &Range<u64>, second: &Range<u64>) -> u64 {
    let size = first.end - first.start;
    if first == second {
        size * ((size - 1) / 2)
    } else {
        size * (second.end - second.start)
    }
}

/// Cuts the ranks into classes that grow geometrically, starting with the top account alone.
fn build_classes(core_count: u64) -> Vec<Range<u64>> {
    let bulk_start = core_count - BULK_FOLLOWER_COUNT;
    let mut classes = Vec::new();
    let mut start = 0;
    while start < bulk_start {
        let end = (start + 1 + start / 3).min(bulk_start);
        classes.push(start..end);
        start = end;
    }
    classes.push(bulk_start..core_count);
    classes
}

/// Returns the total weight of each class, where rank `r` weighs `(r + rank_offset)^-exponent`.
fn weigh_classes(classes: &[Range<u64>], rank_offset: f64, exponent: f64) -> Vec<f64> {
    let integrate = |rank: u64| pow(rank as f64 + rank_offset, 1.0 - exponent);
    classes
        .iter()
        .map(|class| integrate(class.end) - integrate(class.start))
        .collect()
}

/// Divides `link_count` among the classes by a power law that is cut off at `max_degree`.
fn distribute_degrees(classes: &[Range<u64>], link_count: f64, max_degree: f64) -> Vec<f64> {
    let weights = weigh_classes(classes, 1.0, OUT_DEGREE_RANK_EXPONENT);
    let limits: Vec<_> = classes
        .iter()
        .map(|class| (class.end - class.start) as f64 * max_degree)
        .collect();
    distribute(link_count, &weights, &limits)
}

/// Divides each source class's total among the target classes in proportion to their weights.
fn fit_rows(classes: &[Range<u64>], totals: &[f64], target_weights: &[f64]) -> Vec<Vec<f64>> {
    let fit_row = |(source, &total)| {
        let limits: Vec<_> = classes
            .iter()
            .map(|target| count_pairs(source, target) as f64 * MAX_BLOCK_DENSITY)
            .collect();
        distribute(total, target_weights, &limits)
    };
    classes.iter().zip(totals).map(fit_row).collect()
}

/// Divides `total` in proportion to `weights`, giving no part more than its limit.
fn distribute(total: f64, weights: &[f64], limits: &[f64]) -> Vec<f64> {
    let compute_parts = |scale: f64| {
        weights
            .iter()
            .zip(limits)
            .map(move |(weight, limit)| limit.min(weight * scale))
    };
    let scale = bisect(1e-12..1e18, |scale| {
        compute_parts(scale).sum::<f64>() >= total
    });
    compute_parts(scale).collect()
}

/// Returns the value in `range` at which the monotone `is_too_large` becomes true.
fn bisect(mut range: Range<f64>, is_too_large: impl Fn(f64) -> bool) -> f64 {
    while range.end > range.start * 1.0001 {
        let middle = (range.start * range.end).sqrt();
        if is_too_large(middle) {
            range.end = middle;
        } else {
            range.start = middle;
        }
    }
    range.end
}

//! The memory that a view's owner keeps free, because one event can make any set of accounts match.

use gyre_dataflow::MemoryReserve;
use gyre_model::ViewRule;

/// The peak memory of an epoch in which all members arrive or are replaced, with its checkpoint.
const BYTES_PER_MEMBER: u64 = 750;
const BYTES_PER_GROUP: u64 = 900;
const BYTES_PER_EDGE_END: u64 = 40;

/// The least part of [`BYTES_PER_MEMBER`] that the owner holds between such epochs.
const RESIDENT_BYTES_PER_MEMBER: u64 = 150;

/// The accounts that have an edge, and the sum of their degrees.
#[derive(Clone, Copy, Debug)]
pub struct GraphSize {
    /// The number of accounts.
    pub account_count: u64,
    /// Twice the number of edges.
    pub degree_sum: u64,
}

fn estimate_peak_bytes(rule: &ViewRule, account_count: u64, degree_sum: u64) -> u64 {
    let member_count = rule.max_degree_sum.min(account_count);
    member_count * BYTES_PER_MEMBER
        + member_count * BYTES_PER_GROUP / rule.min_size
        + rule.max_degree_sum.min(degree_sum) * BYTES_PER_EDGE_END
}

/// Returns the reserve for a view with `rule`, whose owner has `member_count` accounts of `graph`.
pub fn compute_reserve(rule: &ViewRule, graph: GraphSize, member_count: u64) -> MemoryReserve {
    let [byte_count, max_byte_count] = [
        estimate_peak_bytes(rule, graph.account_count, graph.degree_sum),
        estimate_peak_bytes(rule, u64::MAX, u64::MAX),
    ]
    .map(|peak_bytes| peak_bytes.saturating_sub(member_count * RESIDENT_BYTES_PER_MEMBER));
    MemoryReserve {
        byte_count,
        // An edge can add two accounts.
        bytes_per_event: match byte_count < max_byte_count {
            true => estimate_peak_bytes(rule, 2, 2),
            false => 0,
        },
        max_byte_count,
    }
}

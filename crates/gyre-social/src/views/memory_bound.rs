//! The most memory that the owner of a view can need. See `journal/views.md`.

use gyre_model::ViewRule;

/// The peak memory of an epoch in which all members arrive or are replaced, with its checkpoint.
const BYTES_PER_MEMBER: u64 = 750;
const BYTES_PER_GROUP: u64 = 900;
const BYTES_PER_EDGE_END: u64 = 40;

/// The least part of [`BYTES_PER_MEMBER`] that the owner holds between such epochs.
const RESIDENT_BYTES_PER_MEMBER: u64 = 150;

/// Returns the bytes by which a view with `rule` and `member_count` accounts can grow on any graph.
pub fn estimate_max_growth_bytes(rule: &ViewRule, member_count: u64) -> u64 {
    let peak_bytes = rule.max_degree_sum * (BYTES_PER_MEMBER + BYTES_PER_EDGE_END)
        + rule.max_degree_sum * BYTES_PER_GROUP / rule.min_size;
    peak_bytes.saturating_sub(member_count * RESIDENT_BYTES_PER_MEMBER)
}

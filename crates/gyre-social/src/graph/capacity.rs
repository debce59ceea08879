//! The sizes at which a worker refuses input, so that its 32-bit indexes never run out.

use super::VertexSpace;

/// Offsets have 32 bits. The rest is for unused slots and for input that is already saved.
const MAX_NEIGHBOR_COUNT: usize = 1 << 31;

/// Checks a worker with `account_count` accounts and `neighbor_count` neighbors in one direction.
///
/// # Errors
///
/// Returns the reason for refusing input if either count has reached its limit.
pub(super) fn check_capacity(
    space: VertexSpace,
    account_count: usize,
    neighbor_count: usize,
) -> Result<(), String> {
    // The last quarter is for input that is already saved.
    let max_account_count = space.index_capacity() / 4 * 3;
    if account_count as u64 >= max_account_count {
        Err(format!(
            "a worker has reached the limit of {max_account_count} accounts; remove the edges of some accounts"
        ))
    } else if neighbor_count >= MAX_NEIGHBOR_COUNT {
        Err(format!(
            "a worker has reached the limit of {MAX_NEIGHBOR_COUNT} edges; remove edges, or create a cluster with more workers"
        ))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_is_refused_before_handles_or_offsets_run_out() {
        let check = |account_count, neighbor_count| {
            check_capacity(VertexSpace::new(400), account_count, neighbor_count)
        };
        assert_eq!(check(6_291_455, MAX_NEIGHBOR_COUNT - 1), Ok(()));
        assert!(
            check(6_291_456, 0)
                .unwrap_err()
                .contains("6291456 accounts")
        );
        assert!(check(0, MAX_NEIGHBOR_COUNT).unwrap_err().contains("edges"));
    }
}

//! The sizes at which a worker refuses input, so that its 32-bit indexes never run out.

use gyre_dataflow::LoadLimits;

use super::VertexSpace;

/// Offsets have 32 bits. The rest is for unused slots and for input that is already saved.
const MAX_NEIGHBOR_COUNT: usize = 1 << 31;

/// The peak memory in the load of a sparse graph, with all results but without the edges.
const PEAK_BYTES_PER_ACCOUNT: u64 = 230;

fn get_max_account_count(space: VertexSpace) -> u64 {
    // The last quarter is for input that is already saved.
    space.index_capacity() / 4 * 3
}

/// Returns the limits of [`check_capacity`] for all of `worker_count` workers. Those see an initial
/// load only after all of it is saved.
pub(crate) fn get_load_limits(worker_count: usize) -> LoadLimits {
    LoadLimits {
        bytes_per_key: PEAK_BYTES_PER_ACCOUNT,
        max_key_count: get_max_account_count(VertexSpace::new(worker_count)) * worker_count as u64,
        max_event_count: MAX_NEIGHBOR_COUNT as u64 * worker_count as u64,
    }
}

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
    let max_account_count = get_max_account_count(space);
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

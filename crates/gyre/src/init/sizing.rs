//! The number of hosts that run workers.

use gyre_dataflow::Grid;

use crate::layout_plan::MAX_DEDICATED_WORKERS_PER_NODE;

/// From this many hosts on, a round is limited by the slowest worker rather than by computation, so
/// only some hosts run workers by default.
const MIN_DEDICATED_NODE_COUNT: usize = 48;

/// Returns the default number of nodes with workers. In a large cluster of small machines that is
/// the count with the cheapest grid between 60% and two thirds of them. With fewer, the slowest
/// worker saturates at the standard load; see `journal/coordination.md`.
pub fn choose_compute_node_count(node_count: usize, workers_per_node: usize) -> usize {
    if node_count < MIN_DEDICATED_NODE_COUNT || workers_per_node > MAX_DEDICATED_WORKERS_PER_NODE {
        return node_count;
    }
    (node_count * 3 / 5..=node_count * 2 / 3)
        .rev()
        .min_by_key(|&count| Grid::for_worker_count(count).round_cost())
        .expect("the range is not empty")
}

/// Returns a slightly lower number of active nodes whose grid is much cheaper, if there is one.
pub fn find_cheaper_node_count(active_count: usize) -> Option<usize> {
    let get_cost = |node_count| Grid::for_worker_count(node_count).round_cost();
    let candidates = (active_count - active_count / 10..active_count).rev();
    let best_count = candidates.min_by_key(|&node_count| get_cost(node_count))?;
    (3 * get_cost(best_count) < 2 * get_cost(active_count)).then_some(best_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn up_to_two_thirds_of_many_small_hosts_compute() {
        let counts = [47, 48, 100, 400, 1000].map(|count| choose_compute_node_count(count, 1));
        assert_eq!(counts, [47, 30, 64, 252, 648]);
        assert_eq!(choose_compute_node_count(400, 8), 400);
    }

    #[test]
    fn only_a_poorly_factoring_worker_count_gets_a_suggestion() {
        assert!(find_cheaper_node_count(397).is_some_and(|count| (358..397).contains(&count)));
        for active_count in [1, 3, 16, 392] {
            assert_eq!(find_cheaper_node_count(active_count), None);
        }
    }
}

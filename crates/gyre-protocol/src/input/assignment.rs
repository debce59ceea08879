//! Which base worker reads which log partitions.

use std::ops::Range;

/// Divides the partitions among the base workers in consecutive ranges.
///
/// A cluster keeps its partition count when its workers change, so a worker may read several
/// partitions or none. A later worker always has later partitions, and takes their batches in the
/// order (partition, offset). Records that are ordered by sender are therefore in the order of the log.
#[derive(Clone, Copy, Debug)]
pub struct PartitionAssignment {
    /// The number of log partitions.
    pub partition_count: usize,
    /// The number of workers in the base group.
    pub base_worker_count: usize,
}

impl PartitionAssignment {
    /// Returns the worker that reads `partition`.
    pub fn get_reader(self, partition: usize) -> usize {
        partition * self.base_worker_count / self.partition_count
    }

    /// Returns the partitions that `worker` reads. The range of worker 0 is never empty.
    pub fn get_partitions(self, worker: usize) -> Range<usize> {
        let get_start = |worker: usize| {
            (worker.min(self.base_worker_count) * self.partition_count)
                .div_ceil(self.base_worker_count)
        };
        get_start(worker)..get_start(worker + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_in_order_read_every_partition_once_in_order() {
        for (partition_count, base_worker_count) in
            (1..12).flat_map(|it| [it; 11].into_iter().zip(1..))
        {
            let assignment = PartitionAssignment {
                partition_count,
                base_worker_count,
            };
            let actual = (0..base_worker_count + 2).flat_map(|worker| {
                assignment
                    .get_partitions(worker)
                    .map(move |it| (worker, it))
            });
            let expected = (0..partition_count).map(|it| (assignment.get_reader(it), it));
            assert!(actual.eq(expected), "{assignment:?}");
        }
    }
}

//! Divides the leadership of log partitions between two machines that run the same workers.
//!
//! A leader receives its partition's input and sends it twice, and both copies of a worker wait for its seals.
//! Two busy machines therefore lead half of their partitions each, unless one of them is much slower.
//! See `journal/commit-path.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::{Instant, NodeId};

use super::primaries::MIN_BUSY_FRACTION;
use crate::controller::draft::Draft;

/// Both copies do the same work, so a machine that is this many times as busy is much slower.
const MIN_SLOW_RATIO: f32 = 1.35;

/// It stays so until the ratio is below this one, and for at least [`MIN_RELIEF_TIME`]. Each move of a
/// leader makes the former one forward the batches of its clients.
const MAX_RECOVERED_RATIO: f32 = 1.15;
const MIN_RELIEF_TIME: Duration = Duration::from_secs(60);

/// The busy time of a pair that one decision covers.
const SAMPLE_TIME: Duration = Duration::from_secs(4);

/// Two nodes, ascending.
type Pair = [NodeId; 2];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Balance {
    /// The pair has not been busy under this controller, so its leaders stay where they are.
    #[default]
    Unknown,
    Even,
    /// The index of the slower node in its pair, and when it was last found to be much slower.
    Uneven(usize, Instant),
}

#[derive(Default)]
struct PairHistory {
    balance: Balance,
    /// The time that the current sample covers, and each node's busy seconds per worker in it.
    sampled_time: Duration,
    busy_seconds: [f32; 2],
}

impl PairHistory {
    fn record_load(&mut self, now: Instant, elapsed_time: Duration, busy_fractions: [f32; 2]) {
        if busy_fractions.iter().all(|&it| it < MIN_BUSY_FRACTION) {
            return;
        }
        self.sampled_time += elapsed_time;
        for (seconds, fraction) in self.busy_seconds.iter_mut().zip(busy_fractions) {
            *seconds += fraction * elapsed_time.as_secs_f32();
        }
        if self.sampled_time < SAMPLE_TIME {
            return;
        }
        self.sampled_time = Duration::ZERO;
        let seconds = std::mem::take(&mut self.busy_seconds);
        let exceeds_ratio = |index: usize, ratio| seconds[index] >= ratio * seconds[1 - index];
        let slow_index = (0..2).find(|&index| exceeds_ratio(index, MIN_SLOW_RATIO));
        self.balance = match (slow_index, self.balance) {
            (Some(index), _) => Balance::Uneven(index, now),
            (None, Balance::Uneven(index, found_at))
                if now < found_at + MIN_RELIEF_TIME
                    || exceeds_ratio(index, MAX_RECOVERED_RATIO) =>
            {
                self.balance
            }
            (None, _) => Balance::Even,
        };
    }
}

#[derive(Default)]
pub(crate) struct LeaderPlanner {
    pairs: BTreeMap<Pair, PairHistory>,
    planned_at: Option<Instant>,
}

impl LeaderPlanner {
    /// Returns for each partition the host of its reader that should lead it, other things being equal.
    ///
    /// That is the primary, unless the same two nodes hold and read further partitions.
    pub fn choose_hosts(&mut self, draft: &Draft) -> Vec<NodeId> {
        let (view, now) = (&draft.view, draft.state.now);
        let elapsed_time = now - self.planned_at.replace(now).unwrap_or(now);
        let assignment = view.get_partition_assignment();
        let (mut hosts, mut shared_partitions) = (Vec::new(), BTreeMap::<Pair, Vec<_>>::new());
        for (partition, placement) in view.partitions.iter().enumerate() {
            let worker = &view.workers[assignment.get_reader(partition)];
            hosts.push(worker.primary);
            if let Some(copy) = worker.copy.filter(|_| draft.has_permanent_copies())
                && let pair = [worker.primary.min(copy), worker.primary.max(copy)]
                && pair.iter().all(|node| placement.replicas.contains(node))
            {
                shared_partitions.entry(pair).or_default().push(partition);
            }
        }
        shared_partitions.retain(|_, partitions| partitions.len() > 1);
        (self.pairs).retain(|pair, _| shared_partitions.contains_key(pair));
        for (pair, partitions) in shared_partitions {
            let history = self.pairs.entry(pair).or_default();
            let readers = partitions.iter().map(|&it| assignment.get_reader(it));
            let compute_busy_fraction = |node| {
                let instances = readers.clone().map(|it| draft.get_instance(node, it));
                let fractions = instances.map(|it| Some(it?.load.busy_fraction));
                Some(fractions.sum::<Option<f32>>()? / partitions.len() as f32)
            };
            if let [Some(first), Some(second)] = pair.map(compute_busy_fraction) {
                history.record_load(now, elapsed_time, [first, second]);
            }
            for (index, &partition) in partitions.iter().enumerate() {
                let leader = view.partitions[partition].preferred_leader;
                hosts[partition] = match history.balance {
                    Balance::Unknown if pair.contains(&leader) => leader,
                    Balance::Unknown => hosts[partition],
                    Balance::Even => pair[index % 2],
                    Balance::Uneven(slow_index, _) => pair[1 - slow_index],
                };
            }
        }
        hosts
    }
}

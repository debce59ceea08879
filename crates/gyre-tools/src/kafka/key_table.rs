//! Checks that the merged records of a key are in one partition, or have a proven order.
//!
//! No timestamp is a proof: producers can choose it, and brokers' clocks differ. A round is: once the
//! merge has passed end offsets that were requested after the round's last record existed, every
//! further record was appended after all records of that round.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use xxhash_rust::xxh3::xxh3_64;

use super::partitioner::Partitioner;

/// A merge lasts this long after a growth or a misplaced key, since a producer may still use the
/// former partition count. It proves nothing: afterwards, such a producer stops the bridge.
pub(super) const MIN_MERGE_DURATION: Duration = Duration::from_secs(15 * 60);
/// The distinct keys that must agree with a partitioner before it replaces the merge.
const MIN_MATCHING_KEY_COUNT: usize = 64;

/// What must happen before a record is saved.
pub(super) enum KeyCheck {
    Ordered,
    /// All earlier records must be saved in sealed epochs.
    NeedsBarrier {
        has_moved: bool,
    },
    /// Only timestamps would decide the order, for this reason.
    Unproven(String),
}

#[derive(Clone, Copy)]
struct KeyLocation {
    partition: i32,
    round: u64,
}

/// How well one partitioner explains the merged keys.
#[derive(Default)]
struct PartitionerMatch {
    /// The hashes of the first keys since the last mismatch.
    matching_keys: HashSet<u64>,
    last_mismatch_round: Option<u64>,
    /// Whether a mismatch has followed the last [`KeyTable::find_partitioner`].
    has_new_mismatch: bool,
    usable_at: Option<Instant>,
}

pub(super) struct KeyTable {
    partition_count: i32,
    trusts_timestamps: bool,
    /// The number of keys above which all are forgotten that need not be kept.
    max_key_count: usize,
    /// The keys that the last barrier had to keep.
    kept_key_count: usize,
    round: u64,
    /// Every record that is not merged yet follows those of the rounds before this one.
    first_unproven_round: u64,
    /// By key hash: each key since the last barrier, and each of an unproven round.
    locations: HashMap<u64, KeyLocation>,
    /// The last round whose keys were forgotten without a barrier, because a partitioner explained all.
    forgotten_round: Option<u64>,
    matches: [PartitionerMatch; Partitioner::ALL.len()],
}

impl KeyTable {
    pub fn new(partition_count: i32, trusts_timestamps: bool, max_key_count: usize) -> Self {
        Self {
            partition_count,
            trusts_timestamps,
            max_key_count,
            kept_key_count: 0,
            round: 0,
            first_unproven_round: 0,
            locations: HashMap::new(),
            forgotten_round: None,
            matches: Default::default(),
        }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn begin_round(&mut self) {
        self.round += 1;
    }

    /// Records that every further record follows those of all rounds before the current one.
    pub fn prove_earlier_rounds(&mut self) {
        self.first_unproven_round = self.round;
    }

    /// Returns whether the merge has passed the records that existed when it began.
    pub fn has_proven_round(&self) -> bool {
        self.first_unproven_round > 0
    }

    /// Returns whether a key of `round` may be in another partition afterwards.
    pub fn is_ordered(&self, round: u64) -> bool {
        self.trusts_timestamps || round < self.first_unproven_round
    }

    /// Adds a record with `key` in `partition`. After a barrier, add the same record again.
    pub fn add_key(&mut self, key: &[u8], partition: i32) -> KeyCheck {
        let (hash, round) = (xxh3_64(key), self.round);
        for (partitioner, state) in Partitioner::ALL.into_iter().zip(&mut self.matches) {
            if !partitioner.allows_partition(key, self.partition_count, partition) {
                state.matching_keys.clear();
                (state.last_mismatch_round, state.has_new_mismatch) = (Some(round), true);
            } else if state.matching_keys.len() < MIN_MATCHING_KEY_COUNT {
                state.matching_keys.insert(hash);
            }
        }
        let has_partitioner = (self.matches.iter()).any(|it| it.last_mismatch_round.is_none());
        let forgotten_round = self.forgotten_round.take_if(|_| !has_partitioner);
        if forgotten_round.is_some_and(|round| !self.is_ordered(round)) {
            return KeyCheck::Unproven(format!(
                "is not where the partitioner of over {} earlier keys puts it",
                self.max_key_count
            ));
        }
        let previous = (self.locations).insert(hash, KeyLocation { partition, round });
        // An empty key has no order while librdkafka's default partitioner explains all keys.
        let is_unordered = key.is_empty()
            && (Partitioner::ALL.into_iter().zip(&self.matches)).any(|(partitioner, state)| {
                partitioner == Partitioner::Crc32 && state.last_mismatch_round.is_none()
            });
        let previous = previous.filter(|previous| previous.partition != partition && !is_unordered);
        if let Some(previous) = previous.filter(|previous| !self.is_ordered(previous.round)) {
            return KeyCheck::Unproven(format!("is in partition {} too", previous.partition));
        }
        let needs_barrier = previous.is_some() || forgotten_round.is_some();
        let key_count = self.locations.len();
        if !needs_barrier && key_count <= self.max_key_count.max(2 * self.kept_key_count) {
            return KeyCheck::Ordered;
        }
        if has_partitioner {
            self.locations.clear();
            self.forgotten_round = Some(round);
            return KeyCheck::Ordered;
        }
        let mut locations = std::mem::take(&mut self.locations);
        locations.retain(|_, location| !self.is_ordered(location.round));
        (self.kept_key_count, self.locations) = (locations.len(), locations);
        match needs_barrier || self.kept_key_count < key_count {
            true => KeyCheck::NeedsBarrier {
                has_moved: previous.is_some(),
            },
            false => KeyCheck::Ordered,
        }
    }

    /// Returns a partitioner that can replace the merge, because it explains every key of the unproven
    /// rounds. The flag says whether a barrier must come first, because it fails for an earlier key.
    pub fn find_partitioner(&mut self, now: Instant) -> Option<(Partitioner, bool)> {
        let mut result = None;
        for (partitioner, state) in Partitioner::ALL.into_iter().zip(&mut self.matches) {
            if std::mem::take(&mut state.has_new_mismatch) {
                state.usable_at = Some(now + MIN_MERGE_DURATION);
            }
            if state.matching_keys.len() == MIN_MATCHING_KEY_COUNT
                && state.last_mismatch_round.unwrap_or(0) < self.first_unproven_round
                && state.usable_at <= Some(now)
            {
                result = Some((partitioner, state.last_mismatch_round.is_some()));
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Adds `keys` where `Murmur2` puts them among 2 partitions, or else in the other one. Returns
    /// `.` for each ordered key, `|` for a barrier and `!` for a stop.
    fn add_keys(table: &mut KeyTable, keys: Range<u32>, is_matching: bool) -> String {
        let add_key = |key: u32| {
            let partition = Partitioner::Murmur2.select_partition(&key.to_be_bytes(), 2);
            match table.add_key(&key.to_be_bytes(), partition ^ i32::from(!is_matching)) {
                KeyCheck::Ordered => '.',
                KeyCheck::NeedsBarrier { .. } => '|',
                KeyCheck::Unproven(_) => '!',
            }
        };
        keys.map(add_key).collect()
    }

    fn prove_round(table: &mut KeyTable) {
        table.begin_round();
        table.prove_earlier_rounds();
    }

    #[test]
    fn unproven_keys_outlast_the_limit_and_a_barrier() {
        let mut table = KeyTable::new(2, false, 50);
        assert_eq!(add_keys(&mut table, 0..500, false), ".".repeat(500));
        prove_round(&mut table);
        let steps = add_keys(&mut table, 500..1500, false);
        assert_eq!(steps.replace('.', ""), "|");
        assert_eq!(add_keys(&mut table, 499..501, true), ".!");
    }

    #[test]
    fn empty_key_has_an_order_once_other_keys_exclude_librdkafka() {
        let mut table = KeyTable::new(2, false, 1000);
        for partition in [0, 1] {
            assert!(matches!(table.add_key(b"", partition), KeyCheck::Ordered));
        }
        add_keys(&mut table, 0..64, true);
        assert!(matches!(table.add_key(b"", 0), KeyCheck::Unproven(_)));
    }

    #[test]
    fn keys_of_one_partitioner_need_no_memory() {
        for (is_proven, expected) in [(false, "!"), (true, "|")] {
            let mut table = KeyTable::new(2, false, 50);
            assert_eq!(add_keys(&mut table, 0..500, true), ".".repeat(500));
            assert!(table.locations.len() <= 50);
            if is_proven {
                prove_round(&mut table);
            }
            assert_eq!(add_keys(&mut table, 0..1, false), expected);
        }
    }

    #[test]
    fn partitioner_is_found_only_after_its_last_mismatch_is_proven_and_old() {
        let (mut table, now) = (KeyTable::new(2, false, 1000), Instant::now());
        add_keys(&mut table, 0..64, true);
        assert_eq!(table.find_partitioner(now), None);
        prove_round(&mut table);
        let expected = Partitioner::Murmur2;
        assert_eq!(table.find_partitioner(now), Some((expected, false)));

        add_keys(&mut table, 64..65, false);
        add_keys(&mut table, 0..64, true);
        let later = now + MIN_MERGE_DURATION;
        assert_eq!([now, later].map(|it| table.find_partitioner(it)), [None; 2]);
        prove_round(&mut table);
        assert_eq!(table.find_partitioner(now), None);
        assert_eq!(table.find_partitioner(later), Some((expected, true)));
    }
}

//! Merges the partitions of a topic by timestamp, so that a key that has moved keeps its order.
//!
//! Adding partitions moves keys, between old partitions too, and Kafka does not record at which
//! offsets. Events of different producers apply in order only if their epochs differ, so a record
//! whose key was last seen in another partition must follow a barrier.
//!
//! Only a broker's timestamps prove an order. Without them, the merge relies on the points at which it
//! has caught up: no later record precedes a merged one. Between two such points, which bound a round,
//! no key may be in two partitions.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap, VecDeque};

use xxhash_rust::xxh3::xxh3_64;

use super::batch::Record;
use super::consumer::Offsets;
use super::messages::print_warning;

/// Above this memory of queued records, the partitions that exceed an equal share of it pause.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The records for which an empty queue keeps memory.
const IDLE_QUEUE_CAPACITY: usize = 64;
/// The warning about moved keys is printed at the first barrier, and then once in this many.
const WARNING_MOVE_COUNT: u64 = 100;

/// What the caller must do next.
pub(super) enum MergeStep {
    /// Save this record of this partition.
    Save(i32, Record),
    /// Wait until all earlier records are saved in sealed epochs.
    Barrier,
    /// Stop, because timestamps that producers have set would decide the order, for this reason.
    Unproven(String),
    /// Supply more records, or end offsets if [`RecordMerger::needs_end_offsets`].
    Wait,
    /// Every partition has been merged up to its final end offset, or as far as
    /// [`MergeConfig::stops_at_first_end_offsets`] requires.
    Finish,
}

#[derive(Clone, Copy)]
pub(super) struct MergeConfig {
    /// Whether records pass at once, so that only the end offsets are tracked.
    pub ignores_keys: bool,
    /// Whether the timestamps that producers have set count as proof of the order.
    pub trusts_producer_timestamps: bool,
    /// Whether the merge finishes once the records before the first end offsets are saved. Brokers
    /// answer at different times, so records beyond those offsets may have to precede them.
    pub stops_at_first_end_offsets: bool,
    /// The number of remembered keys that causes a barrier, which forgets them.
    pub max_key_count: usize,
}

#[derive(Default)]
struct PartitionQueue {
    records: VecDeque<Record>,
    byte_count: usize,
    /// The offset after the last received record.
    next_offset: i64,
    /// The latest known high watermark.
    end_offset: i64,
    /// The records before this offset existed when the current end offsets were requested, so every
    /// record that precedes them lies before those end offsets.
    mergeable_offset: i64,
    /// The `end_offset` without [`RecordMerger::extend_end_offsets`].
    ordered_end_offset: i64,
    is_paused: bool,
}

/// Where a key was last merged.
#[derive(Clone, Copy)]
struct KeyLocation {
    partition: i32,
    round: u32,
}

pub(super) struct RecordMerger {
    config: MergeConfig,
    queues: Vec<PartitionQueue>,
    byte_count: usize,
    /// The timestamp and partition of each queue's first record. An older partition wins a tie.
    heads: BinaryHeap<Reverse<(Option<i64>, i32)>>,
    /// The partitions that have no queued record, but one before their end offset.
    awaited_partitions: BTreeSet<i32>,
    are_end_offsets_final: bool,
    /// The first end offset of each partition that has not been saved up to it, once it is known
    /// and if [`MergeConfig::stops_at_first_end_offsets`].
    stop_offsets: Option<Offsets>,
    has_pausing_changed: bool,
    /// The number of times that the merge has caught up.
    round: u32,
    /// Whether a timestamp that proves no order takes part in this round.
    has_untrusted_timestamps: bool,
    /// Each key hash since the last barrier, and with `has_untrusted_timestamps` each of this round.
    key_locations: HashMap<u64, KeyLocation>,
    /// Whether `key_locations` accepts new keys.
    adds_keys: bool,
    /// The number of barriers that moved keys have caused.
    move_count: u64,
}

impl RecordMerger {
    /// `next_offsets` has each partition's cursor. Call [`Self::set_end_offsets`] next.
    pub fn new(config: MergeConfig, next_offsets: impl Iterator<Item = i64>) -> Self {
        let create_queue = |next_offset| PartitionQueue {
            next_offset,
            ..PartitionQueue::default()
        };
        Self {
            config,
            queues: next_offsets.map(create_queue).collect(),
            byte_count: 0,
            heads: BinaryHeap::new(),
            awaited_partitions: BTreeSet::new(),
            are_end_offsets_final: false,
            stop_offsets: None,
            has_pausing_changed: false,
            round: 0,
            has_untrusted_timestamps: false,
            key_locations: HashMap::new(),
            adds_keys: true,
            move_count: 0,
        }
    }

    /// Sets the high watermarks, which were requested after the last [`Self::push_record`]. With
    /// `is_final`, the merge ends at them.
    pub fn set_end_offsets(&mut self, end_offsets: &Offsets, is_final: bool) {
        self.are_end_offsets_final = is_final;
        if self.config.stops_at_first_end_offsets && self.stop_offsets.is_none() {
            let mut offsets = end_offsets.clone();
            offsets.retain(|&index, offset| self.queues[index as usize].next_offset < *offset);
            self.stop_offsets = Some(offsets);
        }
        for (&partition, &end_offset) in end_offsets {
            let queue = &mut self.queues[partition as usize];
            queue.mergeable_offset = queue.next_offset.max(queue.end_offset);
            queue.ordered_end_offset = end_offset;
        }
        self.extend_end_offsets(end_offsets);
    }

    /// Makes the merge read up to `end_offsets`, without a change to [`Self::orders_offset`]. If they
    /// were requested after the final ones, it then sees every record that precedes an ordered one.
    pub fn extend_end_offsets(&mut self, end_offsets: &Offsets) {
        for (&partition, &end_offset) in end_offsets {
            let queue = &mut self.queues[partition as usize];
            queue.end_offset = end_offset;
            if queue.records.is_empty() {
                self.update_head(partition);
            }
        }
    }

    pub fn push_record(&mut self, partition: i32, record: Record) {
        self.has_untrusted_timestamps |= record.has_producer_timestamp
            && !(self.config.trusts_producer_timestamps || self.config.ignores_keys)
            && self.queues.len() > 1;
        let max_byte_count = MAX_QUEUED_BYTES / self.queues.len();
        let queue = &mut self.queues[partition as usize];
        queue.next_offset = record.offset + 1;
        queue.byte_count += record.count_bytes();
        self.byte_count += record.count_bytes();
        queue.records.push_back(record);
        if self.byte_count > MAX_QUEUED_BYTES && queue.byte_count > max_byte_count {
            self.has_pausing_changed |= !std::mem::replace(&mut queue.is_paused, true);
        }
        if queue.records.len() == 1 {
            self.awaited_partitions.remove(&partition);
            self.update_head(partition);
        }
    }

    /// Returns whether the merge cannot continue without [`Self::set_end_offsets`].
    pub fn needs_end_offsets(&self) -> bool {
        !self.are_end_offsets_final
            && self.awaited_partitions.is_empty()
            && self.heads.peek().is_some_and(|&Reverse((_, partition))| {
                let queue = &self.queues[partition as usize];
                queue.records[0].offset >= queue.mergeable_offset
            })
    }

    /// Returns whether a record since the last barrier has a key that another partition can have.
    pub fn has_movable_keys(&self) -> bool {
        self.queues.len() > 1 && !self.key_locations.is_empty()
    }

    /// Returns whether only the remembered keys prove the order of this round.
    pub fn has_untrusted_timestamps(&self) -> bool {
        self.has_untrusted_timestamps
    }

    /// Returns whether the record at `offset` of `partition` is merged with all earlier records.
    pub fn orders_offset(&self, partition: i32, offset: i64) -> bool {
        !self.config.ignores_keys
            && (!self.are_end_offsets_final
                || offset < self.queues[partition as usize].ordered_end_offset)
    }

    /// Limits barriers to the keys that are already remembered. Call it once no key can move again.
    pub fn stop_adding_keys(&mut self) {
        self.adds_keys = false;
    }

    pub fn are_end_offsets_final(&self) -> bool {
        self.are_end_offsets_final
    }

    pub fn awaited_partitions(&self) -> &BTreeSet<i32> {
        &self.awaited_partitions
    }

    /// Returns whether `partition` must not be fetched, because it is too far ahead.
    pub fn is_paused(&self, partition: i32) -> bool {
        self.queues[partition as usize].is_paused
    }

    /// Returns whether [`Self::is_paused`] has changed since the last call.
    pub fn take_pausing_change(&mut self) -> bool {
        std::mem::take(&mut self.has_pausing_changed)
    }

    pub fn take_step(&mut self) -> MergeStep {
        let is_awaiting = !self.awaited_partitions.is_empty();
        if self.heads.is_empty() && !is_awaiting {
            (self.round, self.has_untrusted_timestamps) = (self.round.wrapping_add(1), false);
        }
        if self.stop_offsets.as_ref().is_some_and(Offsets::is_empty) {
            return MergeStep::Finish;
        }
        let Some(&Reverse((_, partition))) = self.heads.peek() else {
            return match self.are_end_offsets_final && !is_awaiting {
                true => MergeStep::Finish,
                false => MergeStep::Wait,
            };
        };
        if !self.config.ignores_keys {
            if is_awaiting || self.needs_end_offsets() {
                return MergeStep::Wait;
            }
            if let Some(step) = self.record_key(partition) {
                return step;
            }
        }
        let queue = &mut self.queues[partition as usize];
        let record = queue.records.pop_front().expect("a head has a record");
        queue.byte_count -= record.count_bytes();
        self.byte_count -= record.count_bytes();
        self.heads.pop();
        self.update_head(partition);
        if let Some(offsets) = &mut self.stop_offsets
            && (offsets.get(&partition)).is_some_and(|&offset| record.offset + 1 >= offset)
        {
            offsets.remove(&partition);
        }
        MergeStep::Save(partition, record)
    }

    /// Remembers the key of the first record of `partition`, or returns the step that must precede it.
    fn record_key(&mut self, partition: i32) -> Option<MergeStep> {
        let record = &self.queues[partition as usize].records[0];
        let (hash, round) = (xxh3_64(record.key.as_deref()?), self.round);
        let previous = match self.adds_keys {
            true => (self.key_locations).insert(hash, KeyLocation { partition, round }),
            false => self.key_locations.get(&hash).copied(),
        };
        let max_key_count = self.config.max_key_count;
        match previous.filter(|previous| previous.partition != partition) {
            Some(previous) if self.has_untrusted_timestamps && previous.round == round => {
                return Some(MergeStep::Unproven(format!(
                    "the key at offset {} of partition {partition} is in partition {} too",
                    record.offset, previous.partition
                )));
            }
            Some(_) => self.report_move(),
            None if self.key_locations.len() > max_key_count => {}
            None => return None,
        }
        let keeps_round = self.has_untrusted_timestamps;
        (self.key_locations).retain(|_, location| keeps_round && location.round == round);
        Some(match self.key_locations.len() > max_key_count {
            true => MergeStep::Unproven(format!(
                "the merge has over {max_key_count} keys, too many to check that none has moved"
            )),
            false => MergeStep::Barrier,
        })
    }

    fn report_move(&mut self) {
        self.move_count += 1;
        if self.move_count == 1 || self.move_count.is_multiple_of(WARNING_MOVE_COUNT) {
            print_warning(
                "a key has changed its partition, and each change waits for a seal, which can limit the merge to one record per epoch; pass --ignore-keys if keys do not determine partitions",
            );
        }
    }

    /// Adds the first record of `partition` to `heads`, which has none of that partition.
    fn update_head(&mut self, partition: i32) {
        let queue = &mut self.queues[partition as usize];
        if let Some(record) = queue.records.front() {
            let timestamp = record.fingerprint.and_then(|record| record.timestamp);
            return self.heads.push(Reverse((timestamp, partition)));
        }
        self.has_pausing_changed |= std::mem::take(&mut queue.is_paused);
        queue.records.shrink_to(IDLE_QUEUE_CAPACITY);
        if queue.next_offset < queue.end_offset {
            self.awaited_partitions.insert(partition);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::cursor::Fingerprint;
    use super::*;

    fn create_merger(end_offsets: [i64; 2], is_final: bool) -> RecordMerger {
        let config = MergeConfig {
            ignores_keys: false,
            trusts_producer_timestamps: false,
            stops_at_first_end_offsets: false,
            max_key_count: 2,
        };
        let mut merger = RecordMerger::new(config, [0, 0].into_iter());
        merger.set_end_offsets(&(0..).zip(end_offsets).collect(), is_final);
        merger
    }

    /// A negative `timestamp` counts as set by the producer.
    fn push_record(merger: &mut RecordMerger, partition: i32, key: &str, timestamp: i64) {
        let offset = merger.queues[partition as usize].next_offset;
        let record = Record {
            offset,
            fingerprint: Some(Fingerprint::new(offset, Some(timestamp), b"", b"")),
            has_producer_timestamp: timestamp < 0,
            key: Some(key.into()),
            value: Vec::new(),
        };
        merger.push_record(partition, record);
    }

    /// Returns the partition of each saved record, `|` for a barrier, `!` for a stop and `.` for the finish.
    fn take_steps(merger: &mut RecordMerger) -> String {
        let mut steps = String::new();
        loop {
            match merger.take_step() {
                MergeStep::Save(partition, _) => steps += &partition.to_string(),
                MergeStep::Barrier => steps += "|",
                MergeStep::Unproven(_) => return steps + "!",
                MergeStep::Wait => return steps,
                MergeStep::Finish => return steps + ".",
            }
        }
    }

    #[test]
    fn new_record_waits_for_a_partition_that_seemed_idle() {
        let mut merger = create_merger([0, 0], false);
        push_record(&mut merger, 1, "a", 2);
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        merger.set_end_offsets(&[(0, 1), (1, 1)].into(), false);
        assert!(take_steps(&mut merger).is_empty() && !merger.needs_end_offsets());
        push_record(&mut merger, 0, "a", 2);
        // This record is also newer than the last request for end offsets.
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        merger.set_end_offsets(&[(0, 1), (1, 1)].into(), false);
        assert_eq!(take_steps(&mut merger), "0|1");
    }

    #[test]
    fn dropped_record_cannot_overtake_an_unread_one() {
        let mut merger = create_stopping_merger([1, 2]);
        push_record(&mut merger, 0, "a", 0);
        for timestamp in 1..4 {
            push_record(&mut merger, 1, "b", timestamp);
        }
        merger.set_end_offsets(&[(0, 1), (1, 3)].into(), false);
        assert_eq!(take_steps(&mut merger), "011.");
    }

    fn create_stopping_merger(end_offsets: [i64; 2]) -> RecordMerger {
        let mut merger = create_merger([0, 0], false);
        merger.config.stops_at_first_end_offsets = true;
        merger.set_end_offsets(&(0..).zip(end_offsets).collect(), false);
        merger
    }

    #[test]
    fn older_record_beyond_the_first_end_offsets_is_saved_first() {
        let mut merger = create_stopping_merger([0, 1]);
        push_record(&mut merger, 1, "a", 2);
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        merger.set_end_offsets(&[(0, 2), (1, 1)].into(), false);
        push_record(&mut merger, 0, "a", 1);
        push_record(&mut merger, 0, "b", 3);
        merger.set_end_offsets(&[(0, 9), (1, 1)].into(), false);
        assert_eq!(take_steps(&mut merger), "0|1.");
    }

    #[test]
    fn extended_end_offsets_are_awaited_but_not_ordered() {
        let mut merger = create_merger([0, 1], true);
        merger.extend_end_offsets(&[(0, 1), (1, 1)].into());
        push_record(&mut merger, 1, "a", 2);
        assert!(take_steps(&mut merger).is_empty());
        assert!(merger.orders_offset(1, 0) && !merger.orders_offset(0, 0));
    }

    #[test]
    fn partition_that_is_far_ahead_pauses_until_its_queue_is_empty() {
        let mut merger = create_merger([1, 1], true);
        push_record(&mut merger, 1, &"a".repeat(MAX_QUEUED_BYTES), 1);
        assert!(merger.take_pausing_change() && merger.is_paused(1));
        push_record(&mut merger, 0, "b", 0);
        assert!(!merger.take_pausing_change());
        assert_eq!(take_steps(&mut merger), "01.");
        assert!(merger.take_pausing_change() && !merger.is_paused(1));
    }

    #[test]
    fn barrier_bounds_the_remembered_keys() {
        let mut merger = create_merger([5, 0], true);
        for key in ["a", "b", "a", "c", "d"] {
            push_record(&mut merger, 0, key, 0);
        }
        assert_eq!(take_steps(&mut merger), "000|00.");
    }

    #[test]
    fn keys_with_producer_timestamps_are_not_forgotten_within_a_round() {
        let mut merger = create_merger([3, 0], true);
        for key in ["a", "b", "c"] {
            push_record(&mut merger, 0, key, -1);
        }
        assert_eq!(take_steps(&mut merger), "00!");
    }

    #[test]
    fn key_with_producer_timestamps_may_move_only_between_rounds() {
        let mut merger = create_merger([1, 0], true);
        push_record(&mut merger, 0, "a", -1);
        assert_eq!(take_steps(&mut merger), "0.");
        // The barrier for "a" lies between the two records of "b".
        for (partition, key, timestamp) in [(0, "b", -4), (1, "a", -3), (1, "b", -2)] {
            push_record(&mut merger, partition, key, timestamp);
        }
        merger.set_end_offsets(&[(0, 2), (1, 2)].into(), false);
        assert_eq!(take_steps(&mut merger), "0|1!");
    }

    #[test]
    fn every_move_of_a_key_causes_a_barrier() {
        let mut merger = create_merger([6, 6], true);
        for timestamp in 0..12 {
            push_record(&mut merger, timestamp as i32 % 2, "a", timestamp);
        }
        assert_eq!(take_steps(&mut merger), "0|1|0|1|0|1|0|1|0|1|0|1.");
    }
}

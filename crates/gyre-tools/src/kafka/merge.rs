//! Merges the partitions of a topic, so that a key that has moved keeps its order or stops the bridge.
//!
//! Adding partitions moves keys, between old partitions too, and Kafka does not record at which
//! offsets. Events of different producers apply in order only if their epochs differ, so a record
//! whose key was last seen in another partition must follow a barrier.
//!
//! Only the [`KeyTable`] decides whether a record may be saved. Records are offered to it by timestamp,
//! so that after a stop, a run with `--assume ordered-timestamps` finds none that was overtaken.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use super::batch::Record;
use super::consumer::Offsets;
use super::cursor::{Cursor, Fingerprint};
use super::key_table::{KeyCheck, KeyTable};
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
    /// Stop, because only timestamps would order this record.
    Unproven {
        partition: i32,
        offset: i64,
        reason: String,
    },
    /// Supply more records, or end offsets if [`RecordMerger::needs_end_offsets`].
    Wait,
    /// The records before the first end offsets are saved. Brokers answer at different times, so
    /// records beyond those offsets may have preceded them.
    Finish,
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
    is_paused: bool,
    /// The position of the last merged record, without its key and value.
    last_merged: Record,
    /// Each unproven round with a key in this partition, and the first such record.
    round_starts: VecDeque<(u64, Fingerprint)>,
}

impl PartitionQueue {
    /// Returns the value of [`Cursor::unproven_record`].
    fn find_unproven_record(&mut self, keys: &KeyTable) -> Option<Fingerprint> {
        (self.round_starts).retain(|&(round, _)| !keys.is_ordered(round));
        self.round_starts.front().map(|&(_, record)| record)
    }
}

pub(super) struct RecordMerger {
    /// Without it, records pass at once, so that only the end offsets are tracked.
    keys: Option<KeyTable>,
    queues: Vec<PartitionQueue>,
    byte_count: usize,
    /// The timestamp and partition of each queue's first record.
    heads: BinaryHeap<Reverse<(Option<i64>, i32)>>,
    /// The partitions that have no queued record, but one before their end offset.
    awaited_partitions: BTreeSet<i32>,
    stops_at_first_end_offsets: bool,
    /// The first end offsets that the merge has not passed, if `stops_at_first_end_offsets`.
    stop_offsets: Option<Offsets>,
    /// The end offsets from the start of the current round that the merge has not passed.
    proof_offsets: Option<Offsets>,
    has_pausing_changed: bool,
    /// The number of barriers that moved keys have caused.
    move_count: u64,
}

impl RecordMerger {
    /// `keys` must have the keys from the [`Cursor::unproven_record`] of each of `cursors`. Call
    /// [`Self::set_end_offsets`] next.
    pub fn new<'a>(
        keys: Option<KeyTable>,
        cursors: impl Iterator<Item = &'a Cursor>,
        stops_at_first_end_offsets: bool,
    ) -> Self {
        let create_queue = |cursor: &Cursor| PartitionQueue {
            next_offset: cursor.next_offset,
            last_merged: Record::from_cursor(cursor),
            round_starts: cursor.unproven_record.iter().map(|&it| (0, it)).collect(),
            ..PartitionQueue::default()
        };
        Self {
            keys,
            queues: cursors.map(create_queue).collect(),
            byte_count: 0,
            heads: BinaryHeap::new(),
            awaited_partitions: BTreeSet::new(),
            stops_at_first_end_offsets,
            stop_offsets: None,
            proof_offsets: None,
            has_pausing_changed: false,
            move_count: 0,
        }
    }

    /// Sets the high watermarks, which were requested after the last [`Self::push_record`].
    pub fn set_end_offsets(&mut self, end_offsets: &Offsets) {
        let mut unmerged_offsets = end_offsets.clone();
        unmerged_offsets
            .retain(|&index, offset| self.queues[index as usize].last_merged.offset + 1 < *offset);
        if self.stops_at_first_end_offsets && self.stop_offsets.is_none() {
            self.stop_offsets = Some(unmerged_offsets.clone());
        }
        if let Some(keys) = self.keys.as_mut().filter(|_| self.proof_offsets.is_none()) {
            keys.begin_round();
            self.proof_offsets = Some(unmerged_offsets);
        }
        for (&partition, &end_offset) in end_offsets {
            let queue = &mut self.queues[partition as usize];
            queue.mergeable_offset = queue.next_offset.max(queue.end_offset);
            queue.end_offset = end_offset;
            if queue.records.is_empty() {
                self.update_head(partition);
            }
        }
    }

    pub fn push_record(&mut self, partition: i32, record: Record) {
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
        self.keys.is_some()
            && self.awaited_partitions.is_empty()
            && self.heads.peek().is_some_and(|&Reverse((_, partition))| {
                let queue = &self.queues[partition as usize];
                queue.records[0].offset >= queue.mergeable_offset
            })
    }

    /// Returns whether every received record, and every record before the end offsets, is merged.
    pub fn has_caught_up(&self) -> bool {
        self.heads.is_empty() && self.awaited_partitions.is_empty()
    }

    pub fn keys_mut(&mut self) -> Option<&mut KeyTable> {
        self.keys.as_mut()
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

    /// Returns an empty record for each partition whose [`Cursor::unproven_record`] is outdated.
    pub fn take_cursor_updates(&mut self) -> Vec<(i32, Record)> {
        let update_cursor = |(partition, queue): (i32, &mut PartitionQueue)| {
            let record = queue.find_unproven_record(self.keys.as_ref()?);
            let previous = std::mem::replace(&mut queue.last_merged.unproven_record, record);
            (previous != record).then(|| (partition, queue.last_merged.copy_position()))
        };
        let queues = (0..).zip(&mut self.queues);
        queues.filter_map(update_cursor).collect()
    }

    pub fn take_step(&mut self) -> MergeStep {
        let is_awaiting = !self.awaited_partitions.is_empty();
        let has_caught_up = self.has_caught_up();
        if let Some(keys) = &mut self.keys {
            // Every merged record existed before the current end offsets were requested.
            if has_caught_up {
                keys.begin_round();
                self.proof_offsets = Some(Offsets::new());
            }
            if self.proof_offsets.take_if(|it| it.is_empty()).is_some() {
                keys.prove_earlier_rounds();
            }
        }
        if self.stop_offsets.as_ref().is_some_and(Offsets::is_empty)
            && (self.keys.is_some() || self.heads.is_empty())
        {
            return MergeStep::Finish;
        }
        let Some(&Reverse((_, partition))) = self.heads.peek() else {
            return MergeStep::Wait;
        };
        if self.keys.is_some() && (is_awaiting || self.needs_end_offsets()) {
            return MergeStep::Wait;
        }
        if let Some(step) = self.record_key(partition) {
            return step;
        }
        let queue = &mut self.queues[partition as usize];
        let mut record = queue.records.pop_front().expect("a head has a record");
        record.unproven_record = (self.keys.as_ref()).and_then(|it| queue.find_unproven_record(it));
        queue.last_merged = record.copy_position();
        queue.byte_count -= record.count_bytes();
        self.byte_count -= record.count_bytes();
        self.heads.pop();
        self.update_head(partition);
        for offsets in self.stop_offsets.iter_mut().chain(&mut self.proof_offsets) {
            if (offsets.get(&partition)).is_some_and(|&offset| record.offset + 1 >= offset) {
                offsets.remove(&partition);
            }
        }
        MergeStep::Save(partition, record)
    }

    /// Remembers the key of the first record of `partition`, or returns the step that must precede it.
    fn record_key(&mut self, partition: i32) -> Option<MergeStep> {
        let (keys, queue) = (self.keys.as_mut()?, &mut self.queues[partition as usize]);
        let record = &queue.records[0];
        match keys.add_key(record.get_ordering_key()?, partition) {
            KeyCheck::Ordered => {
                if (queue.round_starts.back()).is_none_or(|&(round, _)| round < keys.round()) {
                    (queue.round_starts).push_back((keys.round(), record.fingerprint?));
                }
                None
            }
            KeyCheck::NeedsBarrier { has_moved } => {
                if has_moved {
                    self.report_move();
                }
                Some(MergeStep::Barrier)
            }
            KeyCheck::Unproven(reason) => Some(MergeStep::Unproven {
                partition,
                offset: record.offset,
                reason,
            }),
        }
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
    use super::*;

    fn create_merger(trusts_timestamps: bool, stops_at_end: bool) -> RecordMerger {
        let (keys, cursor) = (KeyTable::new(2, trusts_timestamps, 100), Cursor::default());
        RecordMerger::new(Some(keys), [&cursor; 2].into_iter(), stops_at_end)
    }

    fn push_records(merger: &mut RecordMerger, records: &[(i32, &str, i64)]) {
        for &(partition, key, timestamp) in records {
            let offset = merger.queues[partition as usize].next_offset;
            let record = Record {
                offset,
                fingerprint: Some(Fingerprint::new(offset, Some(timestamp), b"", b"")),
                key: Some(key.into()),
                ..Record::default()
            };
            merger.push_record(partition, record);
        }
    }

    /// Returns the partition of each saved record, `|` for a barrier, `!` for a stop and `.` for the finish.
    fn take_steps(merger: &mut RecordMerger) -> String {
        let mut steps = String::new();
        loop {
            match merger.take_step() {
                MergeStep::Save(partition, _) => steps += &partition.to_string(),
                MergeStep::Barrier => steps += "|",
                MergeStep::Unproven { .. } => return steps + "!",
                MergeStep::Wait => return steps,
                MergeStep::Finish => return steps + ".",
            }
        }
    }

    fn merge_up_to(merger: &mut RecordMerger, end_offsets: [i64; 2]) -> String {
        merger.set_end_offsets(&(0..).zip(end_offsets).collect());
        take_steps(merger)
    }

    #[test]
    fn new_record_waits_for_a_partition_that_seemed_idle() {
        let mut merger = create_merger(true, false);
        merge_up_to(&mut merger, [0, 0]);
        push_records(&mut merger, &[(1, "a", 2)]);
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        assert!(merge_up_to(&mut merger, [1, 1]).is_empty() && !merger.needs_end_offsets());
        push_records(&mut merger, &[(0, "a", 2)]);
        // This record is also newer than the last request for end offsets.
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        assert_eq!(merge_up_to(&mut merger, [1, 1]), "0|1");
    }

    #[test]
    fn dropped_record_cannot_overtake_an_unread_one() {
        let mut merger = create_merger(false, true);
        merge_up_to(&mut merger, [1, 2]);
        let records = [(0, "a", 0), (1, "b", 1), (1, "b", 2), (1, "b", 3)];
        push_records(&mut merger, &records);
        assert_eq!(merge_up_to(&mut merger, [1, 3]), "011.");
    }

    #[test]
    fn older_record_beyond_the_first_end_offsets_is_saved_first() {
        let mut merger = create_merger(true, true);
        merge_up_to(&mut merger, [0, 1]);
        push_records(&mut merger, &[(1, "a", 2)]);
        assert!(take_steps(&mut merger).is_empty() && merger.needs_end_offsets());
        merge_up_to(&mut merger, [2, 1]);
        push_records(&mut merger, &[(0, "a", 1), (0, "b", 3)]);
        assert_eq!(merge_up_to(&mut merger, [9, 1]), "0|1.");
    }

    #[test]
    fn partition_that_is_far_ahead_pauses_until_its_queue_is_empty() {
        let mut merger = create_merger(false, true);
        push_records(&mut merger, &[(1, &"a".repeat(MAX_QUEUED_BYTES), 1)]);
        assert!(merger.take_pausing_change() && merger.is_paused(1));
        push_records(&mut merger, &[(0, "b", 0)]);
        assert!(!merger.take_pausing_change());
        assert_eq!(merge_up_to(&mut merger, [1, 1]), "01.");
        assert!(merger.take_pausing_change() && !merger.is_paused(1));
    }

    #[test]
    fn no_difference_of_timestamps_orders_a_key() {
        for timestamp in [0, 5, 86_400_000] {
            let mut merger = create_merger(false, false);
            push_records(&mut merger, &[(0, "a", 0), (1, "a", timestamp)]);
            assert_eq!(merge_up_to(&mut merger, [1, 1]), "0!");
        }
    }

    #[test]
    fn key_may_move_only_between_rounds() {
        let mut merger = create_merger(false, false);
        push_records(&mut merger, &[(0, "a", 9)]);
        assert_eq!(merge_up_to(&mut merger, [1, 0]), "0");
        // The barrier for "a" lies between the two records of "b".
        push_records(&mut merger, &[(0, "b", 1), (1, "a", 2), (1, "b", 3)]);
        assert_eq!(merge_up_to(&mut merger, [2, 2]), "0|1!");
    }

    #[test]
    fn rounds_end_although_the_merge_never_catches_up() {
        let mut merger = create_merger(false, false);
        push_records(&mut merger, &[(0, "a", 0)]);
        assert_eq!(merge_up_to(&mut merger, [2, 0]), "0");
        for offset in 1..6 {
            push_records(&mut merger, &[(0, "b", offset)]);
            assert_eq!(merge_up_to(&mut merger, [offset + 2, 0]), "0");
        }
        merger.take_cursor_updates();
        let unproven_record = merger.queues[0].last_merged.unproven_record;
        assert!(unproven_record.unwrap().offset > 1);
        push_records(&mut merger, &[(0, "b", 8), (1, "a", 6), (1, "b", 9)]);
        assert_eq!(merge_up_to(&mut merger, [7, 2]), "|10!");
    }

    #[test]
    fn every_move_of_a_key_causes_a_barrier() {
        let mut merger = create_merger(true, true);
        for timestamp in 0..6 {
            push_records(&mut merger, &[(timestamp as i32 % 2, "a", timestamp)]);
        }
        assert_eq!(merge_up_to(&mut merger, [3, 3]), "0|1|0|1|0|1.");
    }
}

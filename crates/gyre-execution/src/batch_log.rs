//! The batches that a worker instance has produced since the committed checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use gyre_dataflow::{Epoch, SortedMap};
use gyre_fs::File;
use gyre_protocol::execution::RoundPosition;

use super::spill::{SpillFiles, SpillLocation};

/// Bounds the memory that an epoch wastes if it has fewer batches than expected.
const MAX_RESERVED_BATCHES: usize = 4096;

enum Payload {
    Resident(Bytes),
    Spilled(SpillLocation),
}

struct RetainedBatch {
    hop: u8,
    length: u64,
    payload: Payload,
}

/// The batches of one epoch, by round and receiving worker. A hop appends to it, and so touches few cache lines.
type EpochBatches = SortedMap<(u32, u32), RetainedBatch>;

#[derive(Default)]
struct Batches(SortedMap<Epoch, EpochBatches>);

impl Batches {
    fn get(&self, receiver: usize, position: RoundPosition) -> &RetainedBatch {
        (self.0.get(&position.epoch))
            .and_then(|batches| batches.get(&(position.round, receiver as u32)))
            .unwrap_or_else(|| panic!("no batch for receiver {receiver} at {position:?}"))
    }

    fn get_epoch_mut(&mut self, epoch: Epoch) -> &mut EpochBatches {
        // Most epochs have as many batches as the oldest, and growing a map copies it.
        let oldest_length = self.0.range(..).next().map_or(0, |entry| entry.1.len());
        let capacity = oldest_length.min(MAX_RESERVED_BATCHES);
        (self.0).get_or_insert_with(epoch, || SortedMap::with_capacity(capacity))
    }
}

/// Retains batches for subscribers that start later, the newest in memory and the rest on disk.
pub struct BatchLog {
    batches: Batches,
    /// One more than the greatest receiver of any batch so far.
    receiver_count: usize,
    /// The keys and lengths of the resident batches, in order of production.
    resident: VecDeque<(usize, RoundPosition, usize)>,
    resident_byte_count: u64,
    max_resident_bytes: u64,
    spill_files: SpillFiles,
}

impl BatchLog {
    /// Creates a log that spills to `spill_files` beyond `max_resident_bytes`.
    pub fn new(spill_files: SpillFiles, max_resident_bytes: u64) -> Self {
        Self {
            batches: Batches::default(),
            receiver_count: 0,
            resident: VecDeque::new(),
            resident_byte_count: 0,
            max_resident_bytes,
            spill_files,
        }
    }

    /// Returns the payload bytes in memory.
    pub fn resident_byte_count(&self) -> u64 {
        self.resident_byte_count
    }

    /// Returns the bytes on disk.
    pub fn count_spilled_bytes(&self) -> u64 {
        self.spill_files.count_bytes()
    }

    /// See [`SpillFiles::has_failed_read`].
    pub fn has_failed_read(&self) -> bool {
        self.spill_files.has_failed_read()
    }

    /// See [`SpillFiles::take_removed_files`].
    pub fn take_removed_files(&mut self) -> Vec<Box<dyn File>> {
        self.spill_files.take_removed_files()
    }

    /// Retains the batch for `receiver` at `position`.
    ///
    /// # Panics
    ///
    /// Panics if there is one already.
    pub fn insert(&mut self, receiver: usize, position: RoundPosition, hop: u8, payload: Bytes) {
        self.receiver_count = self.receiver_count.max(receiver + 1);
        self.resident_byte_count += payload.len() as u64;
        self.resident.push_back((receiver, position, payload.len()));
        let batch = RetainedBatch {
            hop,
            length: payload.len() as u64,
            payload: Payload::Resident(payload),
        };
        let previous = self
            .batches
            .get_epoch_mut(position.epoch)
            .insert((position.round, receiver as u32), batch);
        assert!(
            previous.is_none(),
            "second batch for receiver {receiver} at {position:?}"
        );
    }

    /// Returns the positions of the batches for `receiver`, from `start` on.
    pub fn list_positions(
        &self,
        receiver: usize,
        start: RoundPosition,
    ) -> impl Iterator<Item = RoundPosition> {
        (self.batches.0.range(start.epoch..)).flat_map(move |&(epoch, ref batches)| {
            let first_round = if epoch == start.epoch { start.round } else { 0 };
            (batches.range((first_round, 0)..))
                .filter(move |(key, _)| key.1 as usize == receiver)
                .map(move |&((round, _), _)| RoundPosition { epoch, round })
        })
    }

    /// Returns whether a batch for `receiver` at `position` is retained.
    pub fn has_batch(&self, receiver: usize, position: RoundPosition) -> bool {
        (self.batches.0.get(&position.epoch))
            .is_some_and(|batches| batches.contains_key(&(position.round, receiver as u32)))
    }

    /// Returns the hop and payload of the retained batch for `receiver` at `position`.
    pub fn read_batch(&self, receiver: usize, position: RoundPosition) -> io::Result<(u8, Bytes)> {
        let batch = self.batches.get(receiver, position);
        let payload = match &batch.payload {
            Payload::Resident(payload) => payload.clone(),
            Payload::Spilled(location) => self.spill_files.read_payload(*location)?,
        };
        Ok((batch.hop, payload))
    }

    /// Moves the oldest batches to disk until the rest fit in memory, or the disk has no space.
    pub fn spill_excess(&mut self) -> io::Result<()> {
        while self.resident_byte_count > self.max_resident_bytes {
            let payloads = self.resident.iter().map(|&(receiver, position, _)| {
                match &self.batches.get(receiver, position).payload {
                    Payload::Resident(payload) => payload,
                    Payload::Spilled(_) => {
                        unreachable!("a batch at {position:?} was spilled twice")
                    }
                }
            });
            let first_epoch = self.resident.front().map_or(0, |batch| batch.1.epoch);
            let locations = match self.spill_files.write_payloads(first_epoch, payloads) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => break,
                result => result?,
            };
            let spilled = self.resident.drain(..locations.len());
            for ((receiver, position, length), location) in spilled.zip(locations) {
                let batches = self.batches.get_epoch_mut(position.epoch);
                let batch = batches.get_mut(&(position.round, receiver as u32));
                batch.expect("a resident batch is retained").payload = Payload::Spilled(location);
                self.resident_byte_count -= length as u64;
            }
        }
        Ok(())
    }

    /// Sets the priority of the next writes to the spill files.
    pub fn set_write_class(&mut self, write_class: gyre_protocol::WriteClass) {
        self.spill_files.write_class = write_class;
    }

    /// Returns the payload bytes in memory beyond `max_resident_bytes`.
    pub fn count_excess_bytes(&self) -> u64 {
        (self.resident_byte_count).saturating_sub(self.max_resident_bytes)
    }

    /// Moves all spilled batches back to memory, and removes their files.
    pub fn load_spilled_batches(&mut self) -> io::Result<()> {
        for (&epoch, batches) in self.batches.0.iter_mut().rev() {
            for (&(round, receiver), batch) in batches.iter_mut().rev() {
                if let Payload::Spilled(location) = batch.payload {
                    batch.payload = Payload::Resident(self.spill_files.read_payload(location)?);
                    self.spill_files.release_payload(location);
                    let position = RoundPosition { epoch, round };
                    (self.resident).push_front((
                        receiver as usize,
                        position,
                        batch.length as usize,
                    ));
                    self.resident_byte_count += batch.length;
                }
            }
        }
        self.spill_files.remove_released_segments()
    }

    /// Removes each receiver's batches before `get_end(receiver)`, and returns the last removed
    /// position of each receiver that had any.
    pub fn remove_before(
        &mut self,
        get_end: impl Fn(usize) -> RoundPosition,
    ) -> io::Result<BTreeMap<usize, RoundPosition>> {
        let ends = Vec::from_iter((0..self.receiver_count).map(get_end));
        let Some(last_end) = ends.iter().max() else {
            return Ok(BTreeMap::new());
        };
        let mut last_positions = vec![None; ends.len()];
        for (&epoch, batches) in self.batches.0.iter_mut() {
            if RoundPosition::start_of(epoch) >= *last_end {
                break;
            }
            batches.retain(|&(round, receiver), batch| {
                let position = RoundPosition { epoch, round };
                if position >= ends[receiver as usize] {
                    return true;
                }
                last_positions[receiver as usize] = Some(position);
                match batch.payload {
                    Payload::Resident(_) => self.resident_byte_count -= batch.length,
                    Payload::Spilled(location) => self.spill_files.release_payload(location),
                }
                false
            });
        }
        if last_positions.iter().any(Option::is_some) {
            self.batches.0.retain(|_, batches| !batches.is_empty());
            (self.resident).retain(|&(receiver, position, _)| position >= ends[receiver]);
            self.spill_files.remove_released_segments()?;
        }
        let last_positions = last_positions.into_iter().enumerate();
        Ok(BTreeMap::from_iter(last_positions.filter_map(
            |(receiver, position)| Some((receiver, position?)),
        )))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;

    use super::*;

    const PAYLOAD_LENGTH: usize = 300 << 10;
    const MAX_RESIDENT_BYTES: u64 = 2 << 20;

    fn create_payload(epoch: Epoch) -> Bytes {
        vec![epoch as u8; PAYLOAD_LENGTH].into()
    }

    fn create_log(disk: &SimulatedFileSystem, epoch_count: Epoch) -> BatchLog {
        let spill_files = SpillFiles::open_without_reserve(Arc::new(disk.clone()));
        let mut log = BatchLog::new(spill_files, MAX_RESIDENT_BYTES);
        for epoch in 0..epoch_count {
            log.insert(1, RoundPosition::start_of(epoch), 0, create_payload(epoch));
            log.spill_excess().unwrap();
        }
        log
    }

    fn assert_retains(log: &BatchLog, epochs: std::ops::Range<Epoch>) {
        let positions: Vec<_> = log.list_positions(1, RoundPosition::start_of(0)).collect();
        assert_eq!(
            positions,
            epochs.map(RoundPosition::start_of).collect::<Vec<_>>()
        );
        for position in positions {
            assert_eq!(
                log.read_batch(1, position).unwrap().1,
                create_payload(position.epoch)
            );
        }
    }

    #[test]
    fn spilled_batches_stay_readable_until_released() {
        let mut log = create_log(&SimulatedFileSystem::new(0), 200);
        assert!(log.resident_byte_count() <= MAX_RESIDENT_BYTES);
        assert_retains(&log, 0..200);

        let spilled_byte_count = log.count_spilled_bytes();
        log.remove_before(|_| RoundPosition::start_of(150)).unwrap();
        assert_retains(&log, 150..200);
        assert!(log.count_spilled_bytes() < spilled_byte_count);

        log.remove_before(|_| RoundPosition::start_of(200)).unwrap();
        assert_eq!(
            (log.resident_byte_count(), log.count_spilled_bytes()),
            (0, 0)
        );
    }

    #[test]
    fn payload_for_several_receivers_is_spilled_once_and_kept_for_the_last() {
        let disk = Arc::new(SimulatedFileSystem::new(0));
        let mut log = BatchLog::new(SpillFiles::open_without_reserve(disk), 0);
        for epoch in 0..4 {
            let payload = create_payload(epoch);
            for receiver in [0, 2, 1] {
                log.insert(receiver, RoundPosition::start_of(epoch), 0, payload.clone());
            }
        }
        log.spill_excess().unwrap();
        assert_eq!(log.count_spilled_bytes() as usize / PAYLOAD_LENGTH, 4);

        let get_end = |receiver| RoundPosition::start_of(if receiver == 1 { 0 } else { 4 });
        log.remove_before(get_end).unwrap();
        assert_retains(&log, 0..4);
    }

    #[test]
    fn short_segment_does_not_keep_released_batches_for_long() {
        let disk = SimulatedFileSystem::new(0);
        let spill_files = SpillFiles::open_without_reserve(Arc::new(disk.clone()));
        let mut log = BatchLog::new(spill_files, 0);
        for epoch in 0..600 {
            log.insert(1, RoundPosition::start_of(epoch), 0, vec![1].into());
            log.spill_excess().unwrap();
            log.remove_before(|_| RoundPosition::start_of(epoch))
                .unwrap();
        }
        let paths = Vec::from_iter(disk.list_files().into_iter().map(|file| file.0));
        assert!(
            matches!(&paths[..], [path] if path.ends_with("1_from_512.spill")),
            "{paths:?}"
        );
    }

    #[test]
    fn spilling_leaves_space_for_a_checkpoint() {
        let disk = SimulatedFileSystem::new(0);
        disk.set_capacity(100 << 20);
        let spill_files = SpillFiles::open_without_reserve(Arc::new(disk));
        let mut log = BatchLog::new(spill_files.with_checkpoint_reserve(|| 70 << 20), 0);
        for epoch in 0..200 {
            log.insert(1, RoundPosition::start_of(epoch), 0, create_payload(epoch));
            log.spill_excess().unwrap();
        }
        assert_eq!(log.count_spilled_bytes() >> 20, 32);
        assert_retains(&log, 0..200);
    }

    #[test]
    fn full_disk_keeps_batches_in_memory() {
        let disk = SimulatedFileSystem::new(0);
        disk.set_capacity(3 << 20);
        let log = create_log(&disk, 40);
        assert!(log.resident_byte_count() > MAX_RESIDENT_BYTES);
        assert_retains(&log, 0..40);
    }
}

//! The batches that a worker instance has produced since the committed checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use gyre_dataflow::{Epoch, SortedMap};
use gyre_service::execution::RoundPosition;
use gyre_storage::File;

use super::spill::{SpillFiles, SpillLocation};

/// Bounds the memory that an epoch wastes if it has fewer rounds than expected.
const MAX_RESERVED_ROUNDS: usize = 48;

enum Payload {
    Resident(Bytes),
    Spilled(SpillLocation),
}

struct RetainedBatch {
    hop: u8,
    length: u64,
    payload: Payload,
}

/// Batches by receiving worker, epoch and round. Each map grows at its end.
#[derive(Default)]
struct Batches(SortedMap<usize, SortedMap<Epoch, SortedMap<u32, RetainedBatch>>>);

impl Batches {
    fn get(&self, receiver: usize, position: RoundPosition) -> &RetainedBatch {
        let rounds = (self.0.get(&receiver)).and_then(|epochs| epochs.get(&position.epoch));
        (rounds.and_then(|rounds| rounds.get(&position.round)))
            .unwrap_or_else(|| panic!("no batch for receiver {receiver} at {position:?}"))
    }

    fn get_rounds_mut(
        &mut self,
        receiver: usize,
        epoch: Epoch,
    ) -> &mut SortedMap<u32, RetainedBatch> {
        let epochs = self.0.get_or_insert_with(receiver, SortedMap::default);
        // Most epochs have as many rounds as the oldest, and growing a map copies it.
        let oldest_length = epochs.range(..).next().map_or(0, |entry| entry.1.len());
        let capacity = oldest_length.min(MAX_RESERVED_ROUNDS);
        epochs.get_or_insert_with(epoch, || SortedMap::with_capacity(capacity))
    }
}

/// Retains batches for subscribers that start later, the newest in memory and the rest on disk.
pub struct BatchLog {
    batches: Batches,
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
        self.resident_byte_count += payload.len() as u64;
        self.resident.push_back((receiver, position, payload.len()));
        let batch = RetainedBatch {
            hop,
            length: payload.len() as u64,
            payload: Payload::Resident(payload),
        };
        let previous = self
            .batches
            .get_rounds_mut(receiver, position.epoch)
            .insert(position.round, batch);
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
        (self.batches.0.get(&receiver).into_iter())
            .flat_map(move |epochs| epochs.range(start.epoch..))
            .flat_map(|&(epoch, ref rounds)| {
                rounds
                    .keys()
                    .map(move |&round| RoundPosition { epoch, round })
            })
            .skip_while(move |&position| position < start)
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
            let locations = match self.spill_files.write_payloads(payloads) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => break,
                result => result?,
            };
            let spilled = self.resident.drain(..locations.len());
            for ((receiver, position, length), location) in spilled.zip(locations) {
                let rounds = self.batches.get_rounds_mut(receiver, position.epoch);
                let batch = rounds.get_mut(&position.round);
                batch.expect("a resident batch is retained").payload = Payload::Spilled(location);
                self.resident_byte_count -= length as u64;
            }
        }
        Ok(())
    }

    /// Lets spilling leave only `reserved_bytes` free. `None` restores the normal reserves.
    pub fn set_urgent_reserve(&mut self, reserved_bytes: Option<u64>) {
        self.spill_files.urgent_reserved_bytes = reserved_bytes;
    }

    /// Returns the payload bytes in memory beyond `max_resident_bytes`.
    pub fn count_excess_bytes(&self) -> u64 {
        (self.resident_byte_count).saturating_sub(self.max_resident_bytes)
    }

    /// Moves all spilled batches back to memory, and removes their files.
    pub fn load_spilled_batches(&mut self) -> io::Result<()> {
        for receiver in Vec::from_iter(self.batches.0.keys().copied()) {
            let positions =
                Vec::from_iter(self.list_positions(receiver, RoundPosition::start_of(0)));
            for position in positions.into_iter().rev() {
                let rounds = self.batches.get_rounds_mut(receiver, position.epoch);
                let batch = (rounds.get_mut(&position.round)).expect("a listed batch is retained");
                if let Payload::Spilled(location) = batch.payload {
                    batch.payload = Payload::Resident(self.spill_files.read_payload(location)?);
                    self.spill_files.release_payload(location);
                    self.resident
                        .push_front((receiver, position, batch.length as usize));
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
        let mut last_positions = BTreeMap::new();
        for receiver in Vec::from_iter(self.batches.0.keys().copied()) {
            let (end, mut last_position) = (get_end(receiver), None);
            let mut release_batch = |epoch, (round, batch): (u32, RetainedBatch)| {
                last_position = Some(RoundPosition { epoch, round });
                match batch.payload {
                    Payload::Resident(_) => self.resident_byte_count -= batch.length,
                    Payload::Spilled(location) => self.spill_files.release_payload(location),
                }
            };
            let epochs = self
                .batches
                .0
                .get_or_insert_with(receiver, SortedMap::default);
            for (epoch, mut rounds) in epochs.drain(..end.epoch) {
                rounds.drain(..).for_each(|it| release_batch(epoch, it));
            }
            if let Some(rounds) = epochs.get_mut(&end.epoch) {
                (rounds.drain(..end.round)).for_each(|it| release_batch(end.epoch, it));
            }
            last_positions.extend(last_position.map(|position| (receiver, position)));
        }
        if !last_positions.is_empty() {
            (self.resident)
                .retain(|(receiver, position, _)| Some(position) > last_positions.get(receiver));
            self.spill_files.remove_released_segments()?;
        }
        Ok(last_positions)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_storage::SimulatedFileSystem;

    use super::*;

    const PAYLOAD_LENGTH: usize = 300 << 10;
    const MAX_RESIDENT_BYTES: u64 = 2 << 20;

    fn create_payload(epoch: Epoch) -> Bytes {
        vec![epoch as u8; PAYLOAD_LENGTH].into()
    }

    fn create_log(disk: &SimulatedFileSystem, epoch_count: Epoch) -> BatchLog {
        let spill_files = SpillFiles::open(Arc::new(disk.clone()), 0, Default::default()).unwrap();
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
    fn spilling_leaves_space_for_a_checkpoint() {
        let disk = SimulatedFileSystem::new(0);
        disk.set_capacity(100 << 20);
        let spill_files = SpillFiles::open(Arc::new(disk), 0, Default::default()).unwrap();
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

//! The batches that a worker instance has produced since the committed checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use gyre_storage::File;

use super::Position;
use super::spill::{SpillFiles, SpillLocation};

enum Payload {
    Resident(Bytes),
    Spilled(SpillLocation),
}

struct RetainedBatch {
    hop: u8,
    payload: Payload,
}

/// Retains batches for subscribers that start later, the newest in memory and the rest on disk.
pub struct BatchLog {
    /// The batches by receiving worker and position.
    batches: BTreeMap<usize, BTreeMap<Position, RetainedBatch>>,
    /// The keys and payloads of the resident batches, in order of production.
    resident: VecDeque<(usize, Position, Bytes)>,
    resident_byte_count: u64,
    max_resident_bytes: u64,
    spill_files: SpillFiles,
}

impl BatchLog {
    /// Creates a log that spills to `spill_files` beyond `max_resident_bytes`.
    pub fn new(spill_files: SpillFiles, max_resident_bytes: u64) -> Self {
        Self {
            batches: BTreeMap::new(),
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

    /// See [`SpillFiles::take_removed_files`].
    pub fn take_removed_files(&mut self) -> Vec<Box<dyn File>> {
        self.spill_files.take_removed_files()
    }

    /// Retains the batch for `receiver` at `position`.
    ///
    /// # Panics
    ///
    /// Panics if there is one already.
    pub fn insert(&mut self, receiver: usize, position: Position, hop: u8, payload: Bytes) {
        self.resident_byte_count += payload.len() as u64;
        self.resident
            .push_back((receiver, position, payload.clone()));
        let batch = RetainedBatch {
            hop,
            payload: Payload::Resident(payload),
        };
        let previous = self
            .batches
            .entry(receiver)
            .or_default()
            .insert(position, batch);
        assert!(
            previous.is_none(),
            "second batch for receiver {receiver} at {position:?}"
        );
    }

    /// Returns the positions of the batches for `receiver`, from `start` on.
    pub fn list_positions(
        &self,
        receiver: usize,
        start: Position,
    ) -> impl Iterator<Item = Position> {
        let batches = self.batches.get(&receiver).into_iter();
        batches
            .flat_map(move |batches| batches.range(start..))
            .map(|(&position, _)| position)
    }

    /// Returns the hop and payload of the retained batch for `receiver` at `position`.
    pub fn read_batch(&self, receiver: usize, position: Position) -> io::Result<(u8, Bytes)> {
        let batch = &self.batches[&receiver][&position];
        let payload = match &batch.payload {
            Payload::Resident(payload) => payload.clone(),
            Payload::Spilled(location) => self.spill_files.read_payload(*location)?,
        };
        Ok((batch.hop, payload))
    }

    /// Moves the oldest batches to disk until the rest fit in memory, and returns whether the disk
    /// had room for them.
    pub fn spill_excess(&mut self) -> io::Result<bool> {
        while self.resident_byte_count > self.max_resident_bytes {
            let payloads = self
                .resident
                .iter()
                .map(|(_, position, payload)| (*position, payload));
            let locations = match self.spill_files.write_payloads(payloads) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(false),
                result => result?,
            };
            let spilled = self.resident.drain(..locations.len());
            for ((receiver, position, payload), location) in spilled.zip(locations) {
                let batches = self.batches.get_mut(&receiver);
                let batch = batches.and_then(|batches| batches.get_mut(&position));
                batch.expect("a resident batch is retained").payload = Payload::Spilled(location);
                self.resident_byte_count -= payload.len() as u64;
            }
        }
        Ok(true)
    }

    /// Removes the batches before `end`.
    pub fn remove_before(&mut self, end: Position) -> io::Result<()> {
        for batches in self.batches.values_mut() {
            *batches = batches.split_off(&end);
        }
        self.resident.retain(|(_, position, _)| *position >= end);
        self.resident_byte_count = self
            .resident
            .iter()
            .map(|(.., data)| data.len() as u64)
            .sum();
        self.spill_files.remove_before(end)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_dataflow::Epoch;
    use gyre_storage::SimulatedFileSystem;

    use super::*;

    const PAYLOAD_LENGTH: usize = 300 << 10;
    const MAX_RESIDENT_BYTES: u64 = 2 << 20;

    fn create_payload(epoch: Epoch) -> Bytes {
        vec![epoch as u8; PAYLOAD_LENGTH].into()
    }

    fn create_log(disk: &SimulatedFileSystem, epoch_count: Epoch) -> BatchLog {
        let spill_files = SpillFiles::open(Arc::new(disk.clone()), 0, 0).unwrap();
        let mut log = BatchLog::new(spill_files, MAX_RESIDENT_BYTES);
        for epoch in 0..epoch_count {
            log.insert(1, Position::start_of(epoch), 0, create_payload(epoch));
            log.spill_excess().unwrap();
        }
        log
    }

    fn assert_retains(log: &BatchLog, epochs: std::ops::Range<Epoch>) {
        let positions: Vec<_> = log.list_positions(1, Position::start_of(0)).collect();
        assert_eq!(
            positions,
            epochs.map(Position::start_of).collect::<Vec<_>>()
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
        log.remove_before(Position::start_of(150)).unwrap();
        assert_retains(&log, 150..200);
        assert!(log.count_spilled_bytes() < spilled_byte_count);

        log.remove_before(Position::start_of(200)).unwrap();
        assert_eq!(
            (log.resident_byte_count(), log.count_spilled_bytes()),
            (0, 0)
        );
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

//! The contents of one simulated file, in the page cache and on the device.

use rand::Rng;

/// The unit in which a power loss keeps or drops unsynced data.
const SECTOR_LENGTH: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// `cached` has not been modified before this offset since the last sync.
    clean_length: usize,
}

impl Inode {
    pub(super) fn contents(&self) -> &[u8] {
        &self.cached
    }

    pub(super) fn write(&mut self, bytes: &[u8], offset: usize) {
        let end = offset + bytes.len();
        self.resize(self.cached.len().max(end));
        self.cached[offset..end].copy_from_slice(bytes);
        self.clean_length = self.clean_length.min(offset);
    }

    pub(super) fn resize(&mut self, length: usize) {
        self.cached.resize(length, 0);
        self.clean_length = self.clean_length.min(length);
    }

    pub(super) fn sync(&mut self) {
        self.durable.resize(self.clean_length, 0);
        self.durable
            .extend_from_slice(&self.cached[self.clean_length..]);
        self.clean_length = self.cached.len();
    }

    /// Marks dirty data clean without writing it, as Linux does when writeback fails.
    pub(super) fn fail_sync(&mut self) {
        self.durable.resize(self.cached.len(), 0);
        self.clean_length = self.cached.len();
    }

    /// Writes a random subset of the dirty sectors, and a random part of the change in length.
    pub(super) fn write_back_partially(&mut self, random: &mut impl Rng) {
        let (old_length, new_length) = (self.durable.len(), self.cached.len());
        let length = match random.random_range(0..3) {
            0 => old_length,
            1 => new_length,
            _ => random.random_range(old_length.min(new_length)..=old_length.max(new_length)),
        };
        self.durable.resize(length, 0);
        let write_probability = [0.5, 0.9, 1.0][random.random_range(0..3)];
        let limit = length.min(new_length);
        let mut start = self.clean_length;
        while start < limit {
            let end = (start + 1).next_multiple_of(SECTOR_LENGTH).min(limit);
            if random.random_bool(write_probability) {
                self.durable[start..end].copy_from_slice(&self.cached[start..end]);
            }
            start = end;
        }
    }

    pub(super) fn drop_cache(&mut self) {
        self.cached.clone_from(&self.durable);
        self.clean_length = self.cached.len();
    }

    pub(super) fn flip_bit(&mut self, offset: usize, bit: u8) {
        for contents in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = contents.get_mut(offset) {
                *byte ^= 1 << bit;
            }
        }
    }
}

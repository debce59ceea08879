//! The assignment of keys to workers.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Assigns keys to workers by a hash that is keyed with the cluster's secret seed, so that chosen
/// keys cannot be made to collide on one worker.
///
/// Checkpoints depend on the assignment: changing the hash is a change of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitioner {
    secrets: [u64; 2],
    worker_count: usize,
}

impl Partitioner {
    /// Creates the partitioner that every worker of a cluster with this `seed` uses.
    pub fn new(seed: u64, worker_count: usize) -> Self {
        let secrets = [b"0", b"1"].map(|label| xxh3_64_with_seed(label, seed));
        Self {
            secrets,
            worker_count,
        }
    }

    /// Returns the number of workers.
    pub fn worker_count(&self) -> usize {
        self.worker_count
    }

    /// Returns the keyed hash of `key`.
    ///
    /// The high bits select the worker, so a worker's own tables must not index by them.
    #[inline]
    pub fn hash(&self, key: u64) -> u64 {
        let mixed = multiply_folded(key ^ self.secrets[0], 0x9E37_79B9_7F4A_7C15);
        multiply_folded(mixed ^ self.secrets[1], 0xD6E8_FEB8_6659_FD93)
    }

    /// Returns the keyed hash of `bytes`, for use as the key of a text or composite value.
    #[inline]
    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.secrets[0])
    }

    /// Returns the index of the worker that owns `key`.
    #[inline]
    pub fn worker_for(&self, key: u64) -> usize {
        ((u128::from(self.hash(key)) * self.worker_count as u128) >> 64) as usize
    }
}

#[inline]
fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn structured_keys_spread_evenly() {
        for stride in [1, 8, 392, 1 << 22, 1 << 47] {
            let partitioner = Partitioner::new(stride, 8);
            let mut key_counts = [0_u32; 8];
            for index in 0..80_000 {
                key_counts[partitioner.worker_for(index * stride)] += 1;
            }
            assert!(
                key_counts
                    .iter()
                    .all(|count| (9_500..10_500).contains(count)),
                "stride {stride} gave key_counts {key_counts:?}",
            );
        }
    }
}

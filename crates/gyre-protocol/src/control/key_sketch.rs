//! An estimate of the number of distinct keys in an initial load.

use serde::{Deserialize, Serialize};

const REGISTER_BITS: u32 = 10;
const REGISTER_COUNT: usize = 1 << REGISTER_BITS;

/// A HyperLogLog sketch, with a standard error of 3.3%.
///
/// Nodes receive overlapping sets of keys, so their counts cannot be added, but their sketches can.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySketch {
    /// Empty until the first key.
    registers: Vec<u8>,
}

impl KeySketch {
    /// Returns whether the sketch has no key.
    pub fn is_empty(&self) -> bool {
        self.registers.is_empty()
    }

    /// Adds the key with `hash`, which must be uniform and the same on all nodes.
    #[inline]
    pub fn insert_hash(&mut self, hash: u64) {
        if self.is_empty() {
            self.registers = vec![0; REGISTER_COUNT];
        }
        let register = &mut self.registers[hash as usize % REGISTER_COUNT];
        *register = (hash.leading_zeros() as u8 + 1).max(*register);
    }

    /// Adds the keys of `other`.
    pub fn merge(&mut self, other: &Self) {
        if self.is_empty() {
            return self.clone_from(other);
        }
        for (register, &other_register) in self.registers.iter_mut().zip(&other.registers) {
            *register = other_register.max(*register);
        }
    }

    /// Returns the approximate number of distinct keys.
    pub fn estimate_key_count(&self) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let register_count = self.registers.len() as f64;
        let inverse_powers = (self.registers.iter()).map(|&rank| 0.5_f64.powi(rank.into()));
        let estimate = 0.72 * register_count.powi(2) / inverse_powers.sum::<f64>();
        // The estimate above is biased for few keys, where the unused registers give a better one.
        let unused_count = self.registers.iter().filter(|&&rank| rank == 0).count();
        if estimate < 2.5 * register_count && unused_count > 0 {
            return (register_count * (register_count / unused_count as f64).ln()) as u64;
        }
        estimate as u64
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn merged_sketches_count_common_keys_once() {
        let mut random = StdRng::seed_from_u64(1);
        for key_count in [0, 100, 3000, 300_000] {
            let hashes = Vec::from_iter((0..key_count).map(|_| random.random::<u64>()));
            let mut union = KeySketch::default();
            for part in [&hashes[..key_count * 3 / 4], &[], &hashes[key_count / 4..]] {
                let mut sketch = KeySketch::default();
                part.iter().for_each(|&hash| sketch.insert_hash(hash));
                union.merge(&sketch);
            }
            let estimate = union.estimate_key_count() as usize;
            assert!(
                estimate.abs_diff(key_count) <= key_count / 10,
                "estimate {estimate} for key_count {key_count}"
            );
        }
    }
}

//! A set of local indexes.

use fixedbitset::FixedBitSet;

/// Ascending insertions grow the set by this many bits at a time.
const GROWTH_STEP: usize = 4096;

/// A set of local indexes that takes one bit per index and grows on demand.
#[derive(Debug, Default)]
pub struct Bitmap(FixedBitSet);

impl Bitmap {
    /// Adds `index`, and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, index: u32) -> bool {
        let index = index as usize;
        if index >= self.0.len() {
            self.0.grow((index + 1).next_multiple_of(GROWTH_STEP));
        }
        !self.0.put(index)
    }

    /// Returns whether the set has `index`.
    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.0.contains(index as usize)
    }

    /// Adds or removes `index`, and returns whether it was present.
    #[inline]
    pub fn replace(&mut self, index: u32, is_present: bool) -> bool {
        let was_present = self.contains(index);
        if is_present {
            self.insert(index);
        } else if was_present {
            self.remove(index);
        }
        was_present
    }

    /// Removes `index`, which must have been added at some time.
    #[inline]
    pub fn remove(&mut self, index: u32) {
        self.0.remove(index as usize);
    }
}

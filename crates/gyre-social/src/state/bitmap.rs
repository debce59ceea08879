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

    /// Removes `index`, which must have been added at some time.
    #[inline]
    pub fn remove(&mut self, index: u32) {
        self.0.remove(index as usize);
    }

    /// Empties the set, and passes its elements to `visit` in ascending order.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(u32)) {
        self.0.ones().for_each(|index| visit(index as u32));
        self.0.clear();
    }
}

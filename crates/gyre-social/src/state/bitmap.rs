//! A set of local indexes.

use super::grow_to;

/// A set of local indexes that takes one bit per index and grows on demand.
#[derive(Debug, Default)]
pub struct Bitmap {
    words: Vec<u64>,
}

impl Bitmap {
    /// Adds `index`, and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, index: u32) -> bool {
        grow_to(&mut self.words, index as usize / 64 + 1);
        let word = &mut self.words[index as usize / 64];
        let was_absent = *word >> (index % 64) & 1 == 0;
        *word |= 1 << (index % 64);
        was_absent
    }

    /// Removes `index`, which must have been added at some time.
    #[inline]
    pub fn remove(&mut self, index: u32) {
        self.words[index as usize / 64] &= !(1 << (index % 64));
    }

    /// Empties the set, and passes its elements to `visit` in ascending order.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(u32)) {
        for (position, word) in self.words.iter_mut().enumerate() {
            let mut bits = std::mem::take(word);
            while bits != 0 {
                visit(position as u32 * 64 + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
    }
}

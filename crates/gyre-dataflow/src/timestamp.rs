//! Structured timestamps: an epoch and one counter per enclosing loop.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The number of a sealed unit of input. Epochs count from 0.
pub type Epoch = u64;

/// The greatest number of loops that can enclose an operator.
pub const MAX_LOOP_DEPTH: usize = 4;

/// The loop counters of a timestamp, outermost first.
///
/// [`Iteration::less_equal`] is the product order that progress tracking uses. `Ord` is the
/// lexicographic order, which extends it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Iteration {
    /// Entries from index `depth` on are zero.
    pub(crate) counters: [u64; MAX_LOOP_DEPTH],
    pub(crate) depth: u8,
}

impl Iteration {
    /// The iteration of operators outside any loop.
    pub const ROOT: Self = Self::zero(0);

    /// Returns the first iteration of a scope inside `depth` loops.
    pub(crate) const fn zero(depth: u8) -> Self {
        Self {
            counters: [0; MAX_LOOP_DEPTH],
            depth,
        }
    }

    /// Returns the iteration with these `counters`, or `None` beyond [`MAX_LOOP_DEPTH`].
    pub fn from_counters(counters: &[u64]) -> Option<Self> {
        let mut iteration = Self::zero(counters.len() as u8);
        iteration
            .counters
            .get_mut(..counters.len())?
            .copy_from_slice(counters);
        Some(iteration)
    }

    /// Returns one counter per enclosing loop, outermost first.
    pub fn counters(&self) -> &[u64] {
        &self.counters[..usize::from(self.depth)]
    }

    /// Returns the innermost loop's counter, or 0 outside any loop.
    pub fn counter(&self) -> u64 {
        self.counters().last().copied().unwrap_or(0)
    }

    /// Returns this iteration with the innermost loop's counter set to `counter`.
    ///
    /// # Panics
    ///
    /// Panics outside any loop.
    pub fn with_counter(mut self, counter: u64) -> Self {
        assert!(
            self.depth > 0,
            "cannot set counter {counter} outside a loop"
        );
        self.counters[usize::from(self.depth) - 1] = counter;
        self
    }

    /// Returns the next iteration of the innermost loop.
    pub fn next(self) -> Self {
        self.with_counter(self.counter() + 1)
    }

    /// Returns whether every counter is at most the matching counter of `other`.
    #[inline]
    pub fn less_equal(&self, other: &Self) -> bool {
        if self.depth <= 1 {
            return self.counters[0] <= other.counters[0];
        }
        let pairs = self.counters.iter().zip(&other.counters);
        pairs.fold(true, |result, (left, right)| result & (left <= right))
    }

    /// Returns the least iteration that both `self` and `other` are [`Self::less_equal`] to.
    pub fn join(mut self, other: &Self) -> Self {
        for (counter, other_counter) in self.counters.iter_mut().zip(&other.counters) {
            *counter = (*counter).max(*other_counter);
        }
        self
    }
}

impl Ord for Iteration {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        // Most iterations have at most one counter, and a comparison of arrays is a call.
        self.counters[0]
            .cmp(&other.counters[0])
            .then_with(|| match self.depth | other.depth {
                0 | 1 => self.depth.cmp(&other.depth),
                _ => (self.counters, self.depth).cmp(&(other.counters, other.depth)),
            })
    }
}

impl PartialOrd for Iteration {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Iteration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counters().fmt(formatter)
    }
}

impl Serialize for Iteration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.counters().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Iteration {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct CounterVisitor;

        impl<'de> de::Visitor<'de> for CounterVisitor {
            type Value = Iteration;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "at most {MAX_LOOP_DEPTH} loop counters")
            }

            #[inline]
            fn visit_seq<A: de::SeqAccess<'de>>(
                self,
                mut counters: A,
            ) -> Result<Iteration, A::Error> {
                let mut iteration = Iteration::ROOT;
                while let Some(counter) = counters.next_element()? {
                    let slot = iteration.counters.get_mut(usize::from(iteration.depth));
                    *slot.ok_or_else(|| de::Error::invalid_length(MAX_LOOP_DEPTH + 1, &self))? =
                        counter;
                    iteration.depth += 1;
                }
                Ok(iteration)
            }
        }

        deserializer.deserialize_seq(CounterVisitor)
    }
}

/// The logical time of a record. `Ord` is lexicographic, as for [`Iteration`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    /// The epoch whose input caused the record.
    pub epoch: Epoch,
    /// The counters of the enclosing loops.
    pub iteration: Iteration,
}

impl Timestamp {
    /// Returns whether `self` is at most `other` in the product order.
    pub fn less_equal(&self, other: &Self) -> bool {
        self.epoch <= other.epoch && self.iteration.less_equal(&other.iteration)
    }
}

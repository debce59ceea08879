//! Loop counters as types, so that an index stores only the counters of its own scope.

use std::collections::BTreeMap;

use gyre_dataflow::{Context, Iteration, MAX_LOOP_DEPTH, Record};
use serde::{Deserialize, Serialize};

/// The loop counters of a scope: [`Root`], `Nested<Root>`, `Nested<Nested<Root>>` and so on.
///
/// A function that is generic over `L: Time` works inside any loop. `Ord` is the lexicographic
/// order, in which operators run.
pub trait Time: Record + Copy + Ord {
    /// The number of enclosing loops.
    const DEPTH: usize;

    /// Returns the counter of the loop at `index`, outermost first, or 0 from [`Self::DEPTH`] on.
    fn get_counter(self, index: usize) -> u64;

    /// Returns the time whose counter at each index is `counter` of that index.
    fn from_fn(counter: impl Fn(usize) -> u64) -> Self;
}

/// The scope outside all loops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Root;

/// The scope of a loop directly inside the scope `Outer`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nested<Outer = Root> {
    outer: Outer,
    counter: u64,
}

impl<Outer> Nested<Outer> {
    pub(crate) fn with_counter(self, counter: u64) -> Self {
        Self { counter, ..self }
    }
}

impl Time for Root {
    const DEPTH: usize = 0;

    #[inline]
    fn get_counter(self, _: usize) -> u64 {
        0
    }

    #[inline]
    fn from_fn(_: impl Fn(usize) -> u64) -> Self {
        Self
    }
}

impl<Outer: Time> Time for Nested<Outer> {
    const DEPTH: usize = Outer::DEPTH + 1;

    #[inline]
    fn get_counter(self, index: usize) -> u64 {
        if index == Outer::DEPTH {
            self.counter
        } else {
            self.outer.get_counter(index)
        }
    }

    #[inline]
    fn from_fn(counter: impl Fn(usize) -> u64) -> Self {
        Self {
            counter: counter(Outer::DEPTH),
            outer: Outer::from_fn(counter),
        }
    }
}

/// Returns the loop counters of the run of `context`.
pub(crate) fn get_time<L: Time>(context: &Context) -> L {
    L::from_fn(|index| context.iteration().counters()[index])
}

/// Returns whether `earlier`, entered into the scope of `later`, is at most `later` in the product
/// order.
#[inline]
pub(crate) fn is_less_equal<O: Time, L: Time>(earlier: O, later: L) -> bool {
    (0..O::DEPTH).fold(true, |result, index| {
        result & (earlier.get_counter(index) <= later.get_counter(index))
    })
}

/// Returns the least time that both `time` and `other` are [`is_less_equal`] to.
#[inline]
pub(crate) fn find_upper_bound<L: Time, O: Time>(time: L, other: O) -> L {
    L::from_fn(|index| time.get_counter(index).max(other.get_counter(index)))
}

/// Work that an operator has postponed to later iterations of its current epoch.
///
/// It is empty between epochs, so it needs no checkpoint.
pub(crate) struct DelayQueue<L, T> {
    items: BTreeMap<L, Vec<T>>,
    /// The times of `items` at which the operator holds no capability yet.
    new_times: Vec<L>,
}

impl<L: Time, T> DelayQueue<L, T> {
    pub(crate) fn new() -> Self {
        Self {
            items: BTreeMap::new(),
            new_times: Vec::new(),
        }
    }

    /// Returns the items postponed to `time`, to append more.
    #[inline]
    pub(crate) fn get_mut(&mut self, time: L) -> &mut Vec<T> {
        self.items.entry(time).or_insert_with(|| {
            self.new_times.push(time);
            Vec::new()
        })
    }

    /// Removes and returns the items postponed to `time`.
    pub(crate) fn take(&mut self, time: L) -> Vec<T> {
        self.items.remove(&time).unwrap_or_default()
    }

    /// Makes the operator run at every time that has items. Call it at the end of each run.
    pub(crate) fn request_notifications(&mut self, context: &mut Context) {
        for time in self.new_times.drain(..) {
            let counters: [u64; MAX_LOOP_DEPTH] =
                std::array::from_fn(|index| time.get_counter(index));
            let iteration = Iteration::from_counters(&counters[..L::DEPTH]);
            context.notify_at(iteration.expect("new_loop limits the depth"));
        }
    }
}

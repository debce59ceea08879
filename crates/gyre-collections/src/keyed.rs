//! The operators on collections of key-value pairs.

use crate::collection::Partitioning;
use crate::join::{build_antijoin, build_join};
use crate::reduce::build_reduce;
use crate::{Arrangement, Collection, Data, Diff, Time, Values};

/// The operators on key-value pairs in the scope `L`, for a [`Collection`] or an [`Arrangement`].
///
/// Each of them indexes a collection that it is given, and reuses the index of an arrangement.
pub trait Keyed<K: Data, V: Data, L: Time> {
    /// The scope in which the index is built.
    type Origin: Time;

    /// Returns the pairs partitioned and indexed by key.
    fn arrange(&self) -> Arrangement<K, V, L, Self::Origin>;

    /// Pairs each value with each value of the same key in `other`. Multiplicities multiply.
    ///
    /// ```
    /// # use gyre_collections::{Collection, Keyed, testing::evaluate_program};
    /// // For each account, a follower and an account that it follows.
    /// let program = |follows: Collection<(u32, u32)>| follows.map(|(a, b)| (b, a)).join(&follows);
    /// let results = evaluate_program(program, [vec![((1, 2), 1), ((2, 3), 1)], vec![((1, 2), -1)]]);
    /// assert_eq!(results, [vec![(2, (1, 3))], vec![]]);
    /// ```
    fn join<W: Data>(&self, other: &impl Keyed<K, W, L>) -> Collection<(K, (V, W)), L> {
        let pair = |key: &K, left: &V, right: &W| [(key.clone(), (left.clone(), right.clone()))];
        build_join(&self.arrange(), &other.arrange(), Partitioning::ByKey, pair)
    }

    /// Like [`Self::join`], but emits `combine` of the key and the two values.
    fn join_map<W: Data, T: Data>(
        &self,
        other: &impl Keyed<K, W, L>,
        combine: impl Fn(&K, &V, &W) -> T + 'static,
    ) -> Collection<T, L> {
        self.join_flat_map(other, move |key, left, right| [combine(key, left, right)])
    }

    /// Like [`Self::join`], but emits the items of `combine` of the key and the two values.
    fn join_flat_map<W: Data, I: IntoIterator<Item: Data>>(
        &self,
        other: &impl Keyed<K, W, L>,
        combine: impl Fn(&K, &V, &W) -> I + 'static,
    ) -> Collection<I::Item, L> {
        let (left, right) = (self.arrange(), other.arrange());
        build_join(&left, &right, Partitioning::Unknown, combine)
    }

    /// Keeps the pairs whose key is in `keys`. Multiplicities multiply, so `keys` is usually
    /// [`distinct`](Collection::distinct).
    fn semijoin(&self, keys: &Collection<K, L>) -> Collection<(K, V), L> {
        let (pairs, keys) = (self.arrange(), keys.map_to_keys().arrange());
        let select_pair = |key: &K, value: &V, _: &()| [(key.clone(), value.clone())];
        build_join(&pairs, &keys, Partitioning::ByKey, select_pair)
    }

    /// Keeps the pairs whose key is not in `keys`, in which no key may occur twice.
    ///
    /// ```
    /// # use gyre_collections::{Collection, Keyed, testing::evaluate_program};
    /// // The edges of the accounts without followers.
    /// let program = |follows: Collection<(u32, u32)>| {
    ///     follows.antijoin(&follows.map(|(_, target)| target).distinct())
    /// };
    /// assert_eq!(evaluate_program(program, [vec![((1, 2), 1), ((2, 3), 1)]]), [[(1, 2)]]);
    /// ```
    fn antijoin(&self, keys: &Collection<K, L>) -> Collection<(K, V), L> {
        build_antijoin(&self.arrange(), &keys.map_to_keys().arrange())
    }

    /// Replaces the values of each key by those that `logic` appends, with their multiplicities.
    ///
    /// `logic` is called only for keys that have values, whenever they may have changed.
    ///
    /// ```
    /// # use gyre_collections::{Collection, Keyed, testing::evaluate_program};
    /// let program = |scores: Collection<(char, u32)>| {
    ///     let medians = scores.reduce(|_, values, output| {
    ///         let values: Vec<u32> = values.map(|(&value, _count)| value).collect();
    ///         output.push((values[values.len() / 2], 1));
    ///     });
    ///     medians.into_collection()
    /// };
    /// let scores = vec![(('a', 9), 1), (('a', 1), 1), (('a', 4), 1)];
    /// assert_eq!(evaluate_program(program, [scores]), [[('a', 4)]]);
    /// ```
    fn reduce<W: Data>(
        &self,
        logic: impl Fn(&K, Values<'_, V, L, Self::Origin>, &mut Vec<(W, Diff)>) + 'static,
    ) -> Arrangement<K, W, L> {
        build_reduce(&self.arrange(), "reduce", logic)
    }

    /// Keeps the least value of each key, once. Use [`Reverse`](std::cmp::Reverse) for the
    /// greatest.
    fn min(&self) -> Arrangement<K, V, L> {
        build_reduce(&self.arrange(), "min", |_, values, output| {
            append_least(values, 1, output);
        })
    }

    /// Keeps the `limit` least values of each key, counting repetitions. An update costs time in
    /// proportion to `limit`, however many values the key has.
    ///
    /// ```
    /// # use gyre_collections::{Collection, Keyed, testing::evaluate_program};
    /// let program = |times: Collection<(char, u32)>| times.top_k_per_key(2).into_collection();
    /// let times = vec![(('a', 9), 1), (('a', 1), 1), (('a', 4), 1)];
    /// let results = evaluate_program(program, [times, vec![(('a', 1), -1)]]);
    /// assert_eq!(results, [[('a', 1), ('a', 4)], [('a', 4), ('a', 9)]]);
    /// ```
    fn top_k_per_key(&self, limit: usize) -> Arrangement<K, V, L> {
        let limit = Diff::try_from(limit).unwrap_or(Diff::MAX);
        build_reduce(&self.arrange(), "top_k", move |_, values, output| {
            append_least(values, limit, output);
        })
    }
}

/// Appends the first `limit` occurrences of `values`, and reads no further.
#[inline]
fn append_least<'a, V: Data>(
    mut values: impl Iterator<Item = (&'a V, Diff)>,
    mut limit: Diff,
    output: &mut Vec<(V, Diff)>,
) {
    while limit > 0
        && let Some((value, count)) = values.find(|(_, count)| *count > 0)
    {
        output.push((value.clone(), count.min(limit)));
        limit -= count;
    }
}

impl<K: Data, V: Data, L: Time> Keyed<K, V, L> for Collection<(K, V), L> {
    type Origin = L;

    fn arrange(&self) -> Arrangement<K, V, L> {
        Arrangement::from_collection(self)
    }
}

impl<K: Data, V: Data, L: Time, Origin: Time> Keyed<K, V, L> for Arrangement<K, V, L, Origin> {
    type Origin = Origin;

    fn arrange(&self) -> Self {
        self.clone()
    }
}

//! The types that can be the keys of a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use gyre_model::text_format::AccountId;
use serde::Serialize;

/// A key of [`enable_snapshots`](crate::JobBuilder::enable_snapshots): an ordered type whose values
/// have equal encodings exactly if they are equal. No other crate can implement it.
///
/// Write a struct as a tuple of its fields. Write an enum as a tuple that starts with the variant's
/// name, with an `Option` for each field that some variants lack:
///
/// ```
/// # use gyre_job::{Application, EventEffect};
/// # use std::collections::{BTreeSet, HashSet};
/// # Application::new("groups", |groups, job| {
/// job.enable_snapshots(&groups, 1, |members: HashSet<u64>| {
///     EventEffect::Assign(("group", BTreeSet::from_iter(members)))
/// });
/// # });
/// ```
///
/// A `Vec` is no key, because it may have the order of a hash table. Use a `BTreeSet`, or a `BTreeMap`
/// from the index to the element if the order matters.
///
/// ```compile_fail,E0277
/// # use gyre_job::{Application, EventEffect};
/// # use std::collections::HashSet;
/// # Application::new("groups", |groups, job| {
/// job.enable_snapshots(&groups, 1, |members: HashSet<u64>| {
///     EventEffect::Assign(("group", Vec::from_iter(members)))
/// });
/// # });
/// ```
///
/// Nor is a type with its own `Serialize`, which may omit or reorder what tells two keys apart:
///
/// ```compile_fail,E0277
/// #[derive(PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
/// #[serde(untagged)]
/// enum Owner {
///     User(u64),
///     Group(u64),
/// }
/// impl gyre_job::SnapshotKey for Owner {}
/// ```
#[diagnostic::on_unimplemented(
    note = "a key consists of integers, bool, char, strings, AccountId, tuples, arrays, Option, BTreeSet and BTreeMap"
)]
pub trait SnapshotKey: sealed::Sealed + Ord + Serialize + 'static {}

mod sealed {
    pub trait Sealed {}
}

macro_rules! implement_key {
    ($([$($parameters:tt)*] $key:ty),* $(,)?) => {$(
        impl<$($parameters)*> sealed::Sealed for $key {}
        impl<$($parameters)*> SnapshotKey for $key {}
    )*};
}

macro_rules! implement_tuple_keys {
    () => {};
    ($first:ident $($other:ident)*) => {
        implement_key!([$first: SnapshotKey, $($other: SnapshotKey),*] ($first, $($other),*));
        implement_tuple_keys!($($other)*);
    };
}

implement_key! {
    [] u8, [] u16, [] u32, [] u64, [] u128, [] usize,
    [] i8, [] i16, [] i32, [] i64, [] i128, [] isize,
    [] (), [] bool, [] char, [] String, [] &'static str, [] AccountId,
    [T: SnapshotKey] Option<T>,
    [T: SnapshotKey] BTreeSet<T>,
    [K: SnapshotKey, V: SnapshotKey] BTreeMap<K, V>,
}
implement_tuple_keys!(A B C D E F G H I J K L);

impl<T: SnapshotKey, const N: usize> sealed::Sealed for [T; N] {}
impl<T: SnapshotKey, const N: usize> SnapshotKey for [T; N] where Self: Serialize {}

//! Incremental collections on the Gyre runtime.
//!
//! A [`Collection`] is a multiset that changes from epoch to epoch. A program derives collections
//! from its input with [`map`](Collection::map), [`join`](Keyed::join), [`reduce`](Keyed::reduce),
//! [`iterate`](Collection::iterate) and others. After each epoch, every collection equals the
//! result of running the program on the whole input, at a cost that follows the changes. State is
//! partitioned by key and checkpointed incrementally.
//!
//! The functions passed to operators must be deterministic.
//!
//! ```
//! use gyre_collections::testing::evaluate_program;
//! use gyre_collections::{Collection, Keyed};
//!
//! /// Returns the vertices that vertex 0 reaches, with their distance.
//! fn find_distances(edges: Collection<(u64, u64)>) -> Collection<(u64, u32)> {
//!     let first_hops = edges.flat_map(|(source, target)| (source == 0).then_some((target, 1)));
//!     first_hops.iterate("distances", |scope, distances| {
//!         distances
//!             .join_map(&edges.arrange().enter(scope), |_, distance, &to| (to, distance + 1))
//!             .concat(&first_hops.enter(scope))
//!             .min()
//!             .into_collection()
//!     })
//! }
//!
//! let insertions = vec![((0, 1), 1), ((1, 2), 1), ((0, 2), 1)];
//! let deletions = vec![((0, 2), -1)];
//! let results = evaluate_program(find_distances, [insertions, deletions]);
//! assert_eq!(results, [[(1, 1), (2, 1)], [(1, 1), (2, 2)]]);
//! ```

mod aggregate;
mod arrangement;
mod collection;
mod delayed_entry;
mod exchange;
mod index;
mod iterate;
mod join;
mod keyed;
mod reduce;
mod shared_value;
mod state_codec;
pub mod testing;
mod time;
mod update;
mod window;

pub use arrangement::Arrangement;
pub use collection::Collection;
pub use exchange::exchange_by_key;
pub use iterate::{Loop, Variable};
pub use keyed::Keyed;
pub use reduce::Values;
pub use time::{Nested, Root, Time};
pub use update::{Data, Diff, consolidate, hash_key};

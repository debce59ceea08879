//! The from-scratch single-machine run that defines the expected results.
//!
//! [`Reference`] keeps only the input: the edges, the seeds and the window of messages. Results
//! are recomputed from them, for the epochs that the caller asks for, on all cores. The crate
//! shares no algorithm with the distributed job.
//!
//! ```
//! use gyre_model::{Event, JobSettings};
//! use gyre_reference::Reference;
//!
//! let mut reference = Reference::new(&JobSettings::default());
//! reference.apply_epoch([Event::Follow { source: 2, target: 1 }, Event::AddSeed { source: 2 }]);
//! let results = reference.compute_results();
//! assert_eq!(results.summary().content.community_count, 1);
//! assert_eq!(results.get_account(2).community, 1);
//! ```

mod accounts;
mod adjacency;
mod changes;
mod chunk;
mod communities;
mod edge_set;
mod graph;
mod number_code;
mod rank;
mod reference;
mod results;
mod traversal;
mod trending;
mod views;

pub use chunk::EventChunk;
pub use reference::Reference;
pub use results::{AccountResult, Results};
pub use views::{ViewResult, list_view_changes, satisfies_condition};

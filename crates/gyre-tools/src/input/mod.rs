//! Readers of edge lists, seeds files and event files. They parse in parallel, in bounded memory.
//!
//! Every byte, part and column is loaded, is skipped under a rule that cannot hide an edge, or causes
//! an error that names it.

mod blocks;
mod columns;
mod commit_markers;
mod configuration;
mod delimited;
mod directory;
mod edge_list_args;
mod edge_type;
mod events;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod parquet;
mod parts;
mod position;
mod rounding;
mod row_marks;
mod source;
mod summary_rows;
mod table;
#[cfg(test)]
mod tests;

pub use configuration::{read_job_settings, read_text};
pub use edge_list_args::EdgeListArgs;
pub(crate) use events::{EventReader, read_event_batches};
pub(crate) use parts::{OpenTable, Part, PartList, visit_parts};
pub(crate) use position::TextPosition;
pub(crate) use source::{InputSource, can_read_twice, is_standard_input};
pub(crate) use table::Table;

/// Returns the start of untrusted `text` in quotes, with control characters escaped.
fn quote_excerpt(text: &[u8]) -> String {
    let excerpt: String = String::from_utf8_lossy(text).chars().take(60).collect();
    format!("{excerpt:?}")
}

//! Readers of edge lists, seeds files and event files. They parse in parallel, in bounded memory.

mod blocks;
mod columns;
mod configuration;
mod declaration;
mod detection;
mod edge_type;
mod events;
mod fields;
mod layout;
mod position;
mod source;
mod table;
#[cfg(test)]
mod tests;

pub use configuration::{read_job_settings, read_text};
pub(crate) use events::{EventReader, read_event_batches};
pub(crate) use position::TextPosition;
pub(crate) use source::{InputSource, can_read_twice, is_standard_input};
pub use table::EdgeListArgs;
pub(crate) use table::Table;

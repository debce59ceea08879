//! Readers of edge lists, seeds files and event files. They parse in parallel, in bounded memory.

mod blocks;
mod columns;
mod events;
mod fields;
mod layout;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use blocks::{can_read_twice, is_standard_input};
pub(crate) use events::{read_batches_to_send, read_event_batches};
pub(crate) use table::{EdgeListArgs, Table};

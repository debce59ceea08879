//! The Log service's use of the archive. Nothing here waits for the store.

mod reader;
mod writer;

use std::time::Duration;

pub(super) use reader::ArchiveReader;
pub(super) use writer::ArchiveWriter;

/// The time between two checks of a running task.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

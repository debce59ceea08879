//! The Log service's use of the archive. Nothing here waits for the store.

mod binding;
mod confirmation;
mod led_partition;
mod reader;
mod writer;

use std::time::Duration;

pub(super) use reader::{ArchiveReader, ReadOutcome};
pub(super) use writer::ArchiveWriter;

/// The time between two checks of a running task.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The time before a failed change of the archive is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(3);

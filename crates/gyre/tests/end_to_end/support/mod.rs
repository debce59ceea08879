//! Starting processes, sending requests and checking results.

mod bucket;
mod bundles;
mod deployment;
mod load;
mod sockets;
mod webhook_receiver;

pub use bucket::Bucket;
pub use bundles::spawn_with_edited_bundle;
pub use deployment::Deployment;
pub use gyre_testing::*;
pub use load::{Load, assert_summary_equals, generate_event};
pub use sockets::{open_connection, read_status, start_get};
pub use webhook_receiver::WebhookReceiver;

/// Returns the length of all log segments below `directory`.
pub fn count_segment_bytes(directory: &std::path::Path) -> u64 {
    let paths = list_files(directory).into_iter();
    let segments = paths.filter(|path| path.extension() == Some("segment".as_ref()));
    segments
        .flat_map(|path| path.metadata())
        .map(|metadata| metadata.len())
        .sum()
}

//! Readers of the positional (`postcard`) metadata of releases 0.1.0 to 0.3.0.
//!
//! The types of the submodules are frozen, and share none with the live code. Each is read by position
//! and written with the names of the first [tagged] format. The live types then read it like any other
//! tagged value, so a new field or variant changes nothing here.

mod conversions;
mod release_0_1;
mod release_0_3;

use std::io;

use gyre_protocol::tagged;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::release_0_3::{
    ClusterView, Command, DeltaBase, State, SummaryRecord, ViewDelta, ViewFile,
};

/// Returns the tagged encoding of a command, or `None` if no release has its version.
pub fn convert_command(bytes: &[u8]) -> Option<io::Result<Vec<u8>>> {
    type FirstCommand =
        Command<release_0_1::ClusterView, release_0_1::ViewDelta, release_0_1::SummaryRecord>;
    match bytes {
        [4, body @ ..] => Some(transcode::<FirstCommand>(body)),
        [5, body @ ..] => Some(transcode::<Command<ClusterView, ViewDelta, SummaryRecord>>(
            body,
        )),
        _ => None,
    }
}

/// Like [`convert_command`], for the replicated state.
pub fn convert_state(bytes: &[u8]) -> Option<io::Result<Vec<u8>>> {
    match bytes {
        // Version 1 has no version field, and starts with the tag of an `Option`.
        [0 | 1, ..] => Some(transcode::<State<release_0_1::ClusterView, ()>>(bytes)),
        [2, body @ ..] => Some(transcode::<State<ClusterView, ()>>(body)),
        [3, body @ ..] => Some(transcode::<State<ClusterView, Option<DeltaBase>>>(body)),
        _ => None,
    }
}

/// Like [`convert_command`], for the `payload` of a `view` file of `version`.
pub fn convert_view_file(version: u32, payload: &[u8]) -> Option<io::Result<Vec<u8>>> {
    match version {
        3 => Some(transcode::<release_0_1::ViewFile>(payload)),
        4 => Some(transcode::<ViewFile<()>>(payload)),
        5 => Some(transcode::<ViewFile<Option<u64>>>(payload)),
        _ => None,
    }
}

fn transcode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let value: T = postcard::from_bytes_exact(bytes).map_err(io::Error::other)?;
    Ok(tagged::encode(&value))
}

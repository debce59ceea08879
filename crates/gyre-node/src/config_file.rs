//! The small text files of a data directory or a bundle.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use gyre_fs::OsFileSystem;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 4;

/// The start of a file. The checksum covers every byte after its own digits.
const CHECKSUM_PREFIX: &str = "{\n  \"checksum\": \"";
const CHECKSUM_LENGTH: usize = 16;

/// What is wrong with a file whose checksum does not match, and the remedy.
pub(crate) const CHECKSUM_MISMATCH: &str = "its checksum does not match, so it is corrupt or has been \
    edited; restore the file, or empty the node's data directory and add the node again \
    (`gyre settings` and `gyre token` change a cluster's settings)";

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    content: T,
}

/// Returns the checksum of `text`, as hexadecimal digits.
pub(crate) fn compute_checksum(text: &str) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
    format!("{hash:0CHECKSUM_LENGTH$x}")
}

/// Returns a `checksum`, a `format_version` and the fields of `content` as a JSON object.
///
/// # Panics
///
/// Panics unless `content` serializes to a JSON object.
pub fn encode_json(content: &impl Serialize) -> String {
    let document = Versioned {
        format_version: FORMAT_VERSION,
        content,
    };
    let object = serde_json::to_string_pretty(&document).expect("content must be a JSON object");
    let suffix = format!("\",{}\n", &object[1..]);
    [CHECKSUM_PREFIX, &compute_checksum(&suffix), &suffix].concat()
}

/// Parses the result of [`encode_json`].
///
/// # Errors
///
/// Fails if `text` has a wrong checksum or an unknown `format_version`, or is malformed.
pub fn decode_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    #[derive(Deserialize)]
    struct Unparsed {}

    let has_valid_checksum = (text.strip_prefix(CHECKSUM_PREFIX))
        .and_then(|rest| rest.split_at_checked(CHECKSUM_LENGTH))
        .map(|(checksum, suffix)| checksum == compute_checksum(suffix));
    if has_valid_checksum == Some(false) {
        return Err(Error::custom(CHECKSUM_MISMATCH));
    }
    match serde_json::from_str::<Versioned<Unparsed>>(text)?.format_version {
        2..=FORMAT_VERSION if has_valid_checksum.is_none() => Err(Error::custom(CHECKSUM_MISMATCH)),
        // Versions 2 and 3 lack only optional fields, and version 1 also the checksum.
        // A flattened field cannot hold a map with integer keys.
        1..=FORMAT_VERSION => serde_json::from_str(text),
        version => Err(Error::custom(format_args!(
            "format_version is {version}, but this build reads {FORMAT_VERSION}"
        ))),
    }
}

/// Replaces the file at `path` atomically and durably, creating its directory if necessary.
///
/// Only the owner can read the file.
pub fn write_private_file(path: &Path, text: &str) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    OsFileSystem::new(directory)?;
    let temporary_path = path.with_added_extension("tmp");
    // A file that an interrupted call has left would keep its permissions.
    _ = fs::remove_file(&temporary_path);
    let mut options = File::options();
    options.write(true).create_new(true).mode(0o600);
    let mut file = options.open(&temporary_path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&temporary_path, &path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_format_version_is_named_in_the_error() {
        let result = decode_json::<crate::NodeConfig>(r#"{"format_version":5,"other":1}"#);
        assert_eq!(
            result.unwrap_err().to_string(),
            "format_version is 5, but this build reads 4"
        );
    }
}

//! The file of invalid records, one JSON object per line.
//!
//! An entry is synced before the cursor passes its record, so none is lost. After a crash the same
//! record may be read again, and is then recognized in the file, so none is repeated.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::batch::Record;
use super::cursor::Fingerprint;
use crate::parallel::run_blocking;

/// How every line starts.
const ENTRY_PREFIX: &[u8] = br#"{"topic":"#;

#[derive(Serialize, Deserialize)]
pub(super) struct DeadLetter {
    topic: String,
    partition: i32,
    offset: i64,
    timestamp: Option<jiff::Timestamp>,
    reason: String,
    key: Option<Text>,
    value: Text,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Text {
    Utf8(String),
    Binary { base64: String },
}

impl From<Vec<u8>> for Text {
    fn from(bytes: Vec<u8>) -> Self {
        String::from_utf8(bytes).map_or_else(
            |error| Self::Binary {
                base64: BASE64_STANDARD.encode(error.as_bytes()),
            },
            Self::Utf8,
        )
    }
}

impl DeadLetter {
    pub fn new(topic: &str, partition: i32, record: Record, reason: String) -> Self {
        Self {
            topic: topic.to_owned(),
            partition,
            offset: record.offset,
            timestamp: record.fingerprint.and_then(Fingerprint::get_time),
            reason,
            key: record.key.map(Text::from),
            value: record.value.into(),
        }
    }

    /// Identifies the record. Its offset does not, after a truncation or in a recreated topic.
    fn compute_id(&self) -> Result<u128> {
        let identity = (
            &self.topic,
            self.partition,
            self.offset,
            self.timestamp,
            &self.key,
            &self.value,
        );
        Ok(xxh3_128(&serde_json::to_vec(&identity)?))
    }
}

#[derive(Clone)]
pub(super) struct DeadLetterFile {
    path: PathBuf,
    /// `None` after a failed write, which may have left part of a line.
    file: Arc<Mutex<Option<File>>>,
    /// The entries that the file holds.
    known_ids: Arc<Mutex<HashSet<u128>>>,
}

impl DeadLetterFile {
    /// Opens or creates the file, locks it, and removes a last line that a crash left incomplete.
    pub fn open(path: &Path) -> Result<Self> {
        let (file, known_ids) = recover_file(path)
            .with_context(|| format!("cannot open --dead-letter {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            file: Arc::new(Mutex::new(Some(file))),
            known_ids: Arc::new(Mutex::new(known_ids)),
        })
    }

    /// Durably appends those of `entries` that the file lacks.
    pub async fn append_entries(&self, entries: Vec<DeadLetter>) -> Result<()> {
        let (file, known_ids) = (Arc::clone(&self.file), Arc::clone(&self.known_ids));
        let result = run_blocking(move || {
            let mut known_ids = known_ids.lock().expect("no writer panics");
            let mut lines = Vec::new();
            for entry in entries {
                if known_ids.insert(entry.compute_id()?) {
                    serde_json::to_writer(&mut lines, &entry)?;
                    lines.push(b'\n');
                }
            }
            let mut slot = file.lock().expect("no writer panics");
            let mut file = slot.take().context("an earlier write failed")?;
            file.write_all(&lines)?;
            file.sync_data()?;
            *slot = Some(file);
            anyhow::Ok(())
        });
        (result.await).with_context(|| format!("cannot write to {}", self.path.display()))
    }
}

fn recover_file(path: &Path) -> Result<(File, HashSet<u128>)> {
    let file = (File::options().read(true).append(true).create(true)).open(path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another `gyre kafka` is using it"),
        result => result?,
    }
    let (mut reader, mut line) = (BufReader::new(&file), Vec::new());
    let (mut known_ids, mut valid_length) = (HashSet::new(), 0);
    for line_number in 1_u64.. {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        let describe_error = || format!("line {line_number} is not a dead letter");
        if !line.ends_with(b"\n") {
            // After a power loss, the last write may end in zeros.
            while line.pop_if(|byte| *byte == 0).is_some() {}
            line.truncate(ENTRY_PREFIX.len());
            ensure!(ENTRY_PREFIX.starts_with(&line), describe_error());
            break;
        }
        let entry: DeadLetter = serde_json::from_slice(&line).with_context(describe_error)?;
        known_ids.insert(entry.compute_id()?);
        valid_length += line.len() as u64;
    }
    file.set_len(valid_length)?;
    file.sync_all()?;
    let absolute_path = path.canonicalize()?;
    File::open(absolute_path.parent().unwrap_or(&absolute_path))?.sync_all()?;
    Ok((file, known_ids))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entries() -> Vec<DeadLetter> {
        let create_entry = |(offset, value): (i64, &[u8])| {
            let record = Record {
                offset,
                value: value.to_vec(),
                ..Record::default()
            };
            DeadLetter::new("events", 0, record, "invalid".into())
        };
        [(3, &b"a\n\0"[..]), (4, b"\xff")].map(create_entry).into()
    }

    #[tokio::test]
    async fn repeating_an_interrupted_write_gives_the_same_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("dead");
        let append = async || {
            let file = DeadLetterFile::open(&path).unwrap();
            file.append_entries(create_entries()).await.unwrap();
            std::fs::read(&path).unwrap()
        };
        let expected = append().await;
        assert!(expected.ends_with(b"\"value\":{\"base64\":\"/w==\"}}\n"));
        for length in (0..=expected.len()).step_by(3) {
            for suffix in [&b""[..], b"\0\0\0"] {
                std::fs::write(&path, [&expected[..length], suffix].concat()).unwrap();
                assert_eq!(append().await, expected, "length {length}");
            }
        }
    }

    #[tokio::test]
    async fn records_at_one_offset_are_distinguished_by_key_and_timestamp() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("dead");
        for (key, timestamp) in [("a", 1), ("b", 1), ("a", 2), ("a", 1)] {
            let record = Record {
                fingerprint: Some(Fingerprint::new(0, Some(timestamp), key.as_bytes(), b"")),
                key: Some(key.into()),
                ..Record::default()
            };
            let entry = DeadLetter::new("events", 0, record, "invalid".into());
            let file = DeadLetterFile::open(&path).unwrap();
            file.append_entries(vec![entry]).await.unwrap();
        }
        assert_eq!(std::fs::read_to_string(&path).unwrap().lines().count(), 3);
    }

    #[test]
    fn unrelated_and_locked_files_are_refused_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("dead");
        for content in ["notes", "notes\n"] {
            std::fs::write(&path, content).unwrap();
            assert!(DeadLetterFile::open(&path).is_err());
            assert_eq!(std::fs::read_to_string(&path).unwrap(), content);
        }
        std::fs::write(&path, "").unwrap();
        let _owner = DeadLetterFile::open(&path).unwrap();
        assert!(DeadLetterFile::open(&path).is_err());
    }
}

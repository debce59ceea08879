//! The epochs that a sink has read but not delivered, as files.
//!
//! The workers keep only the last 300 epochs, so the sink must read on while its receiver is down.

mod reader;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::{Context, Result, bail, ensure};
use gyre_model::Epoch;
use xxhash_rust::xxh3::Xxh3;

pub(crate) use self::reader::{FeedReader, ReadOutcome};
use crate::replacement::Replacement;

/// The least space that a file is assumed to take.
const MIN_FILE_BYTES: u64 = 4096;

/// What the rows of an epoch start from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Baseline {
    PreviousEpoch,
    EmptyResults,
}

impl Baseline {
    fn get_extension(self) -> &'static str {
        match self {
            Self::PreviousEpoch => "changes",
            Self::EmptyResults => "state",
        }
    }
}

/// A file with the rows of the last of `epochs`, as JSON Lines. The earlier ones have no changes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SpoolEntry {
    pub epochs: RangeInclusive<Epoch>,
    pub baseline: Baseline,
    /// The hash of the file's content.
    checksum: u64,
}

/// Hashes all of `file`, and rewinds it.
fn compute_checksum(mut file: &File) -> io::Result<u64> {
    file.rewind()?;
    let (mut reader, mut hasher) = (BufReader::with_capacity(64 << 10, file), Xxh3::new());
    while let bytes @ [_, ..] = reader.fill_buf()? {
        hasher.update(bytes);
        let byte_count = bytes.len();
        reader.consume(byte_count);
    }
    file.rewind()?;
    Ok(hasher.digest())
}

impl SpoolEntry {
    fn format_name(&self) -> String {
        let (first_epoch, last_epoch) = (self.epochs.start(), self.epochs.end());
        format!(
            "{first_epoch}-{last_epoch}.{:016x}.{}",
            self.checksum,
            self.baseline.get_extension()
        )
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (range, suffix) = name.split_once('.')?;
        let (checksum, extension) = suffix.split_once('.')?;
        let (first_epoch, last_epoch) = range.split_once('-')?;
        let mut baselines = [Baseline::PreviousEpoch, Baseline::EmptyResults].into_iter();
        Some(Self {
            epochs: first_epoch.parse().ok()?..=last_epoch.parse().ok()?,
            baseline: baselines.find(|it| it.get_extension() == extension)?,
            checksum: u64::from_str_radix(checksum, 16).ok()?,
        })
    }
}

/// A directory of entries, which one process has locked.
pub(crate) struct Spool {
    directory: PathBuf,
    lock: File,
    byte_count: AtomicU64,
}

impl Spool {
    /// Opens or creates the spool of the position file at `position_path`.
    pub fn open(position_path: &Path) -> Result<Self> {
        let directory = position_path.with_added_extension("spool");
        let lock = match DirBuilder::new().mode(0o700).create(&directory) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => File::open(&directory),
        };
        let lock = lock.with_context(|| format!("cannot create {}", directory.display()))?;
        // Some file systems cannot lock a directory.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            bail!(
                "another sink uses {}; stop it, or pass another --position-file",
                position_path.display()
            );
        }
        Ok(Self {
            directory,
            lock,
            byte_count: AtomicU64::new(0),
        })
    }

    /// Returns the intact entries that continue without a gap from `next_epoch`, and deletes all others.
    pub fn recover_entries(&self, mut next_epoch: Option<Epoch>) -> Result<Vec<SpoolEntry>> {
        let mut entries = Vec::new();
        for file in fs::read_dir(&self.directory)? {
            entries.extend(SpoolEntry::parse_name(&file?.file_name().to_string_lossy()));
        }
        entries.sort_by_key(|entry| *entry.epochs.end());
        let mut recovered_entries = Vec::new();
        for entry in entries {
            if next_epoch.is_some_and(|epoch| entry.epochs.contains(&epoch))
                && self.open_entry(&entry).is_ok()
            {
                next_epoch = Some(entry.epochs.end() + 1);
                self.byte_count
                    .fetch_add(self.get_entry_bytes(&entry)?, SeqCst);
                recovered_entries.push(entry);
            } else {
                fs::remove_file(self.get_path(&entry))?;
            }
        }
        self.lock.sync_all()?;
        Ok(recovered_entries)
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_path(&self, entry: &SpoolEntry) -> PathBuf {
        self.directory.join(entry.format_name())
    }

    /// Opens the file of `entry`, unless its content has changed.
    pub fn open_entry(&self, entry: &SpoolEntry) -> Result<File> {
        let file = File::open(self.get_path(entry))?;
        ensure!(
            compute_checksum(&file)? == entry.checksum,
            "the file is corrupt; a restart reads its epoch from the cluster again"
        );
        Ok(file)
    }

    fn get_entry_bytes(&self, entry: &SpoolEntry) -> Result<u64> {
        Ok(fs::metadata(self.get_path(entry))?
            .len()
            .max(MIN_FILE_BYTES))
    }

    pub fn is_empty(&self) -> bool {
        self.byte_count.load(SeqCst) == 0
    }

    /// Returns whether the entries take more space than the file system has left.
    pub fn is_full(&self) -> Result<bool> {
        let space = rustix::fs::fstatvfs(&self.lock)?;
        Ok(self.byte_count.load(SeqCst) > space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// Returns a file for [`Self::add_entry`].
    pub fn create_content(&self) -> io::Result<Replacement> {
        Replacement::new(&self.directory.join("next"))
    }

    /// Makes `content` durable as the entry of `epochs`.
    pub fn add_entry(
        &self,
        epochs: RangeInclusive<Epoch>,
        baseline: Baseline,
        content: Replacement,
    ) -> Result<SpoolEntry> {
        let checksum = compute_checksum(&content.file)?;
        let entry = SpoolEntry {
            epochs,
            baseline,
            checksum,
        };
        content.with_file_name(&entry.format_name()).persist()?;
        self.byte_count
            .fetch_add(self.get_entry_bytes(&entry)?, SeqCst);
        Ok(entry)
    }

    pub fn delete_entry(&self, entry: &SpoolEntry) -> Result<()> {
        self.byte_count
            .fetch_sub(self.get_entry_bytes(entry)?, SeqCst);
        Ok(fs::remove_file(self.get_path(entry))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_entry_and_its_successors_are_not_used() {
        for damaged_content in ["", "[60]\n"] {
            let directory = tempfile::tempdir().unwrap();
            let spool = Spool::open(&directory.path().join("position")).unwrap();
            let entries = [1, 2, 3].map(|epoch| {
                let mut content = spool.create_content().unwrap();
                io::Write::write_all(&mut content.file, b"[20]\n").unwrap();
                (spool.add_entry(epoch..=epoch, Baseline::PreviousEpoch, content)).unwrap()
            });
            fs::write(spool.get_path(&entries[1]), damaged_content).unwrap();
            assert!(spool.open_entry(&entries[1]).is_err());
            let file = spool.open_entry(&entries[0]).unwrap();
            assert_eq!(io::read_to_string(file).unwrap(), "[20]\n");
            assert_eq!(spool.recover_entries(Some(1)).unwrap(), entries[..1]);
        }
    }

    #[test]
    fn recovery_keeps_only_the_entries_that_continue_the_position() {
        let entries = [3..=5, 6..=6, 7..=10, 12..=12].map(|epochs| SpoolEntry {
            epochs,
            baseline: Baseline::PreviousEpoch,
            checksum: Xxh3::new().digest(),
        });
        for (next_epoch, expected_range) in [
            (None, 0..0),
            (Some(2), 0..0),
            (Some(4), 0..3),
            (Some(6), 1..3),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let position_path = directory.path().join("position");
            let spool = Spool::open(&position_path).unwrap();
            assert!(Spool::open(&position_path).is_err());
            for entry in &entries {
                fs::write(spool.get_path(entry), "").unwrap();
            }
            let expected = &entries[expected_range];
            assert_eq!(spool.recover_entries(next_epoch).unwrap(), expected);
            expected
                .iter()
                .for_each(|entry| spool.delete_entry(entry).unwrap());
            assert!(spool.is_empty() && !spool.is_full().unwrap());
            assert_eq!(fs::read_dir(spool.directory()).unwrap().count(), 0);
        }
    }
}

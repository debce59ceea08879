//! The files of a backup.
//!
//! Each is one checksummed frame: the format's header, and LZ4-compressed content. A stream is a
//! directory of numbered files whose content starts with the backup's id and the file's own path.
//! The manifest counts them. It is written last, so a backup without one is unfinished.
//!
//! The streams of each attempt have their own parent directory, so that a write which the store applies
//! late cannot replace a file of another attempt. It is named after the attempt's random id, and holds
//! `summaries/N`, `partition-P/records-N` and `partition-P/state-N`. The file `started` reserves the
//! location. It and the manifest are created with a conditional write, so only one of two concurrent
//! commands succeeds. On a store without such writes, the location holds either's complete backup.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gyre_archive::{ArchiveError, Location};
use gyre_control::RetainedHistory;
use gyre_fs::FileFormat;
use gyre_fs::frame::{append_frame_with, split_frame};
use gyre_model::Epoch;
use gyre_protocol::ClusterConfig;
use gyre_protocol::control::SettingValues;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_BAK",
    version: 3,
};
const MANIFEST_PATH: &str = "manifest";
/// A file with a random number, which reserves the location for one command.
const MARKER_PATH: &str = "started";
const MAX_CONCURRENT_READS: usize = 8;

/// The delays in seconds before a request to the store is repeated. The S3 client itself gives up
/// within a second, which would end a backup of hours for a short outage.
const RETRY_DELAYS: [u64; 4] = [1, 2, 4, 8];

/// The description of a backup. It is stored as JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    /// A random number that every other file repeats.
    pub backup_id: u64,
    /// Precedes the path of every stream's file. It is empty in version 1.
    #[serde(default)]
    pub path_prefix: String,
    /// The configuration of the original cluster.
    pub cluster: ClusterConfig,
    /// The job file with which that was created.
    pub job_file: String,
    pub settings: SettingValues,
    pub history: RetainedHistory,
    /// The epoch of the last summary, if there is one.
    pub complete_epoch: Option<Epoch>,
    /// The epoch that is open in every partition.
    pub open_epoch: Epoch,
    /// The number of files of each stream.
    pub file_counts: Vec<(BackupStream, u64)>,
    /// The length of all items, before compression.
    pub byte_count: u64,
}

/// A sequence of byte strings in a backup.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum BackupStream {
    /// Consecutive summaries, each as (epoch, `sealed_at`, payload).
    Summaries,
    /// The records of a partition.
    Records(usize),
    /// One item: the state of a partition after its records.
    State(usize),
}

impl BackupStream {
    fn format_path(self, prefix: &str, file_index: u64) -> String {
        match self {
            Self::Summaries => format!("{prefix}summaries/{file_index:08}"),
            Self::Records(partition) => {
                format!("{prefix}partition-{partition}/records-{file_index:08}")
            }
            Self::State(partition) => {
                format!("{prefix}partition-{partition}/state-{file_index:08}")
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StreamFile {
    backup_id: u64,
    path: String,
    items: Vec<Bytes>,
}

async fn retry_request<T>(send_request: impl AsyncFn() -> Result<T, ArchiveError>) -> Result<T> {
    for seconds in RETRY_DELAYS {
        match send_request().await {
            Err(ArchiveError::Store(_)) => tokio::time::sleep(Duration::from_secs(seconds)).await,
            result => return Ok(result?),
        }
    }
    Ok(send_request().await?)
}

fn encode_file(content: &[u8]) -> Bytes {
    let mut bytes = Vec::new();
    append_frame_with(&mut bytes, |buffer| {
        FORMAT.append_header(buffer);
        buffer.extend(lz4_flex::block::compress_prepend_size(content));
    });
    bytes.into()
}

async fn write_file(location: &Location, path: &str, content: Vec<u8>) -> Result<()> {
    let bytes = spawn_blocking(move || encode_file(&content)).await?;
    let result = retry_request(async || location.write_file(path, bytes.clone()).await).await;
    result.with_context(|| format!("cannot write {}/{path}", location.name()))
}

/// Returns whether the file at `path` holds `bytes` afterwards. An existing one is not replaced.
async fn create_file(location: &Location, path: &str, bytes: Bytes) -> Result<bool> {
    let result = retry_request(async || location.create_file(path, bytes.clone()).await).await;
    result.with_context(|| format!("cannot write {}/{path}", location.name()))
}

async fn read_file(location: &Location, path: &str) -> Result<Option<Vec<u8>>> {
    let name = format!("{}/{path}", location.name());
    let result = retry_request(async || location.read_file(path).await).await;
    let Some(bytes) = result.with_context(|| format!("cannot read {name}"))? else {
        return Ok(None);
    };
    let decode_file = move || {
        let description = format!("{name} is damaged; copy it again, or use another backup");
        let (payload, rest) = split_frame(&bytes).context(description.clone())?;
        ensure!(rest.is_empty(), "{description}: it has trailing bytes");
        let content = FORMAT.strip_compatible_header(1, name.as_ref(), payload)?;
        lz4_flex::block::decompress_size_prepended(content).context(description)
    };
    spawn_blocking(decode_file).await?.map(Some)
}

/// Returns a bar that counts bytes on standard error, if that is a terminal.
pub(super) fn create_progress_bar(activity: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} {bytes}, {bytes_per_sec}");
    (ProgressBar::no_length().with_style(style.expect("the template is valid")))
        .with_message(activity)
        .with_finish(ProgressFinish::AndClear)
}

/// Divides the items of a stream into files.
pub(super) struct StreamWriter<'a> {
    backup: &'a Backup,
    stream: BackupStream,
    items: Vec<Bytes>,
    buffered_bytes: usize,
    file_count: u64,
}

impl StreamWriter<'_> {
    pub async fn append_items(&mut self, items: Vec<Bytes>) -> Result<()> {
        self.buffered_bytes += items
            .iter()
            .map(|item| size_of::<Bytes>() + item.len())
            .sum::<usize>();
        self.items.extend(items);
        // All partitions are written at once, so they share this much memory.
        let partition_count = self.backup.manifest.cluster.partition_count();
        if self.buffered_bytes >= ((256 << 20) / partition_count).clamp(1 << 20, 8 << 20) {
            self.flush_items().await?;
        }
        Ok(())
    }

    /// Returns the stream's entry of [`Manifest::file_counts`].
    pub async fn finish(mut self) -> Result<(BackupStream, u64)> {
        self.flush_items().await?;
        Ok((self.stream, self.file_count))
    }

    async fn flush_items(&mut self) -> Result<()> {
        let file = StreamFile {
            backup_id: self.backup.manifest.backup_id,
            path: self
                .stream
                .format_path(&self.backup.manifest.path_prefix, self.file_count),
            items: std::mem::take(&mut self.items),
        };
        (self.file_count, self.buffered_bytes) = (self.file_count + 1, 0);
        write_file(&self.backup.location, &file.path, postcard::to_vec(&file)?).await
    }
}

/// A backup and its location.
pub struct Backup {
    pub(super) location: Location,
    pub(super) manifest: Manifest,
}

impl Backup {
    /// Prepares the location `text` for the files of `manifest`.
    pub(super) fn create(text: &str, manifest: Manifest) -> Result<Self> {
        let location = Location::create(text).context("cannot create the backup's location")?;
        Ok(Self { location, manifest })
    }

    /// Marks the location as used, and fails if it already is.
    pub(super) async fn reserve_location(&self) -> Result<()> {
        let (location, name) = (&self.location, self.location.name());
        let read_manifest = async || match location.read_file(MANIFEST_PATH).await {
            // If this hides a backup, the conditional writes protect it.
            Err(ArchiveError::Denied(_)) => Ok(None),
            result => result,
        };
        ensure!(
            retry_request(read_manifest).await?.is_none(),
            "{name} already holds a backup; choose another location"
        );
        let contents = format!("{:016x}\n", self.manifest.backup_id);
        ensure!(
            create_file(location, MARKER_PATH, contents.into()).await?,
            "{name} holds a backup that is running or was interrupted; delete it, or choose another location"
        );
        Ok(())
    }

    /// Deletes the files of an attempt that will not be committed.
    pub(super) async fn discard_files(self) {
        // A file that remains only takes space, and the credentials need not permit deletion.
        _ = self
            .location
            .delete_directory(&self.manifest.path_prefix)
            .await;
    }

    /// Reads the files back, and then marks the backup as finished.
    pub(super) async fn commit(&self) -> Result<()> {
        self.verify_files().await?;
        let bytes = encode_file(&serde_json::to_vec(&self.manifest)?);
        ensure!(
            create_file(&self.location, MANIFEST_PATH, bytes).await?,
            "another command has written a backup to {} meanwhile; choose another location",
            self.location.name()
        );
        Ok(())
    }

    /// Reads the manifest at the location `text`.
    pub async fn open(text: &str) -> Result<Self> {
        let location = Location::open(text).context("cannot open the backup's location")?;
        let name = location.name();
        let content = read_file(&location, MANIFEST_PATH).await?.with_context(|| {
            format!("{name} has no {MANIFEST_PATH}, so it holds no backup or an unfinished one; check the location, or run `gyre backup` again")
        })?;
        let manifest = serde_json::from_slice(&content)
            .with_context(|| format!("{name}/{MANIFEST_PATH} is invalid"))?;
        Ok(Self { location, manifest })
    }

    /// Opens the backup at the location `text`, and checks all of its files.
    pub async fn open_and_verify(text: &str) -> Result<Self> {
        let backup = Self::open(text).await?;
        backup.verify_files().await?;
        Ok(backup)
    }

    /// Returns the random number that identifies the backup at any location.
    pub fn get_id(&self) -> u64 {
        self.manifest.backup_id
    }

    pub(super) fn create_writer(&self, stream: BackupStream) -> StreamWriter<'_> {
        StreamWriter {
            backup: self,
            stream,
            items: Vec::new(),
            buffered_bytes: 0,
            file_count: 0,
        }
    }

    /// Passes each item of `stream` to `consume_item`, in order. It reads one file at a time, because
    /// a node runs it within its memory limit.
    pub(super) async fn read_stream(
        &self,
        stream: BackupStream,
        consume_item: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        self.read_streams(|other| other == stream, 1, consume_item)
            .await
    }

    async fn verify_files(&self) -> Result<()> {
        let bar = create_progress_bar("Verifying");
        let count_item = |item: Bytes| {
            bar.inc(item.len() as u64);
            Ok(())
        };
        self.read_streams(|_| true, MAX_CONCURRENT_READS, count_item)
            .await
    }

    async fn read_streams(
        &self,
        is_selected: impl Fn(BackupStream) -> bool,
        max_concurrent_reads: usize,
        mut consume_item: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let paths = (self.manifest.file_counts.iter())
            .filter(|(stream, _)| is_selected(*stream))
            .flat_map(|&(stream, count)| {
                (0..count).map(move |index| stream.format_path(&self.manifest.path_prefix, index))
            });
        let mut files = stream::iter(paths)
            .map(|path| self.read_items(path))
            .buffered(max_concurrent_reads);
        while let Some(items) = files.try_next().await? {
            items.into_iter().try_for_each(&mut consume_item)?;
        }
        Ok(())
    }

    async fn read_items(&self, path: String) -> Result<Vec<Bytes>> {
        let name = self.location.name();
        let content = read_file(&self.location, &path).await?.with_context(|| {
            format!("{name}/{path} is missing; copy it again, or use another backup")
        })?;
        let file = postcard::from_bytes::<StreamFile>(&content).ok();
        let file = file.filter(|it| it.backup_id == self.manifest.backup_id && it.path == path);
        file.map(|it| it.items).with_context(|| {
            format!("{name}/{path} belongs to another backup or path; copy it again, or use another backup")
        })
    }
}

impl fmt::Display for Backup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let manifest = &self.manifest;
        let complete_epochs = match manifest.complete_epoch {
            Some(epoch) => format!(
                "complete epochs {} to {epoch}",
                manifest.history.oldest_epoch
            ),
            None => "no complete epoch".to_owned(),
        };
        write!(
            formatter,
            "the backup in {}: {complete_epochs}, open epoch {}, {} before compression",
            self.location.name(),
            manifest.open_epoch,
            HumanBytes(manifest.byte_count)
        )
    }
}

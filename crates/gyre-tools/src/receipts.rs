//! The receipts file: which generated events each epoch received.
//!
//! It is gzipped JSON. With the generator, it replaces the input log for verification.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use gyre_model::{Epoch, JobSettings, Summary};
use gyre_workload::WorkloadConfig;
use serde::{Deserialize, Serialize};

use crate::job_versions::JobVersions;

/// Covers the file's layout and the generator's output, because the file is useless without both.
pub(crate) const FORMAT_VERSION: u32 = 1;

/// What one shard of one bench run sent.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Receipts {
    pub format_version: u32,
    pub workload: WorkloadConfig,
    /// The settings at the start of the run.
    pub settings: JobSettings,
    /// The job versions that were known at the end of the run. Release 0.2.0 did not record them.
    #[serde(default)]
    pub job_versions: JobVersions,
    pub streams: Vec<StreamReceipts>,
    /// Summaries that the cluster announced during the run: a sample, and the last one.
    pub summaries: Vec<Summary>,
    /// The `event_count` of every summary that the cluster announced during the run.
    #[serde(default)]
    pub announced_event_counts: BTreeMap<Epoch, u64>,
}

/// The epochs of consecutive events of one stream.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamReceipts {
    pub stream_index: u64,
    /// The index of the first event. It is positive if an earlier run sent the preceding ones.
    pub first_index: u64,
    /// The epoch of the first element of `event_counts`.
    pub first_epoch: Epoch,
    /// The number of events in each consecutive epoch.
    pub event_counts: Vec<u64>,
    /// Whether the run ended before the outcome of one further batch was known.
    pub has_unknown_outcome: bool,
    /// The start and the event count of each run of events that are adjacent in the log. It is empty
    /// in a closed loop, where each epoch is one batch in the order of the streams.
    #[serde(default)]
    pub log_ranges: Vec<(LogPosition, u64)>,
}

/// A partition and an offset, which order the events within an epoch.
pub(crate) type LogPosition = (u32, u64);

impl StreamReceipts {
    pub fn record_batch(&mut self, epoch: Epoch, event_count: u64) {
        if self.event_counts.is_empty() {
            self.first_epoch = epoch;
        }
        assert!(
            Some(epoch) >= self.last_epoch(),
            "epoch {epoch} precedes the producer's previous one"
        );
        let index = (epoch - self.first_epoch) as usize;
        self.event_counts.resize(index + 1, 0);
        self.event_counts[index] += event_count;
    }

    /// Records that the next `event_count` events start at `position`.
    pub fn record_position(&mut self, position: LogPosition, event_count: u64) {
        match self.log_ranges.last_mut() {
            Some(((partition, offset), count)) if (*partition, *offset + *count) == position => {
                *count += event_count;
            }
            _ => self.log_ranges.push((position, event_count)),
        }
    }

    /// Splits the ranges of [`Self::iter_epochs`] where other events lie in between, and adds the
    /// position of each part if it is recorded.
    pub fn list_adjacent_ranges(&self) -> Vec<(Epoch, Option<LogPosition>, Range<u64>)> {
        let mut log_ranges = self.log_ranges.iter().copied().filter(|it| it.1 > 0);
        let (mut parts, mut remainder) = (Vec::new(), None);
        for (epoch, Range { mut start, end }) in self.iter_epochs() {
            while start < end {
                let Some(((partition, offset), count)) = remainder.or_else(|| log_ranges.next())
                else {
                    parts.push((epoch, None, start..end));
                    break;
                };
                let part_count = count.min(end - start);
                parts.push((epoch, Some((partition, offset)), start..start + part_count));
                remainder = (part_count < count).then(|| {
                    (
                        (partition, offset.saturating_add(part_count)),
                        count - part_count,
                    )
                });
                start += part_count;
            }
        }
        parts
    }

    pub fn last_epoch(&self) -> Option<Epoch> {
        (self.event_counts.len() as u64)
            .checked_sub(1)
            .map(|index| self.first_epoch + index)
    }

    /// Returns each epoch with the indexes of its events.
    pub fn iter_epochs(&self) -> impl Iterator<Item = (Epoch, Range<u64>)> {
        (self.first_epoch..).zip(&self.event_counts).scan(
            self.first_index,
            |end, (epoch, count)| {
                *end += count;
                Some((epoch, *end - count..*end))
            },
        )
    }
}

impl Receipts {
    pub fn write(&self, file: File) -> Result<()> {
        let mut encoder = GzEncoder::new(BufWriter::new(file), Compression::best());
        encoder.write_all(&serde_json::to_vec(self)?)?;
        Ok(encoder.finish()?.flush()?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let mut receipts: Self =
                serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?;
            let version = receipts.format_version;
            ensure!(
                version == FORMAT_VERSION,
                "format_version is {version}, expected {FORMAT_VERSION}"
            );
            let versions = receipts
                .job_versions
                .iter_mut()
                .map(|(_, settings)| settings);
            for settings in versions.chain([&mut receipts.settings]) {
                *settings = std::mem::take(settings).migrate_stored();
            }
            Ok(receipts)
        };
        read().with_context(|| format!("cannot read the receipts file {}", path.display()))
    }
}

//! Downloads the cluster's input log to files, and reads them back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use gyre_model::api::SavedBatchHeader;
use gyre_model::{Epoch, Event, EventBatch};
use reqwest::Method;

use crate::cluster::Cluster;

const EPOCHS_PER_FILE: usize = 200;
const CONCURRENT_DOWNLOADS: usize = 8;
const MAX_ATTEMPTS: usize = 20;
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// One batch of the log.
#[derive(Clone, Debug)]
pub struct SavedBatch {
    /// The epoch.
    pub epoch: Epoch,
    /// The partition.
    pub partition: u32,
    /// The number of earlier events in the partition.
    pub offset: u64,
    /// The events.
    pub events: Vec<Event>,
}

/// Extends `directory/log` through `last_epoch`, reading through random nodes.
pub async fn download_log(cluster: &Cluster, directory: &Path, last_epoch: Epoch) -> Result<()> {
    let directory = &directory.join("log");
    std::fs::create_dir_all(directory)?;
    let last_file = list_files(directory)?.pop_last();
    let downloads = (last_file.map_or(0, |(to_epoch, _)| to_epoch + 1)..=last_epoch)
        .step_by(EPOCHS_PER_FILE)
        .map(|from_epoch| async move {
            let to_epoch = last_epoch.min(from_epoch + EPOCHS_PER_FILE as u64 - 1);
            let path =
                format!("/v1/events?format=batches&from_epoch={from_epoch}&to_epoch={to_epoch}");
            let output_path = directory.join(format!("{to_epoch:020}.part"));
            let mut result = download_file(cluster, &path, &output_path).await;
            for _ in 1..MAX_ATTEMPTS {
                if result.is_err() {
                    result = download_file(cluster, &path, &output_path).await;
                }
            }
            (result.map(|()| output_path)).with_context(|| format!("cannot download {path}"))
        });
    // The files get their final names in order, so an interrupted download leaves no gap.
    futures::stream::iter(downloads)
        .buffered(CONCURRENT_DOWNLOADS)
        .try_for_each(|path| async move { Ok(std::fs::rename(&path, path.with_extension(""))?) })
        .await
}

/// Returns the finished files in `log_directory`, by their last epoch.
fn list_files(log_directory: &Path) -> Result<BTreeMap<Epoch, PathBuf>> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(log_directory)? {
        let entry = entry?;
        if let Ok(to_epoch) = entry.file_name().to_string_lossy().parse() {
            files.insert(to_epoch, entry.path());
        }
    }
    Ok(files)
}

async fn download_file(cluster: &Cluster, path: &str, output_path: &Path) -> Result<()> {
    let request = cluster.build_request(Method::GET, cluster.choose_node(), path);
    let mut response = tokio::time::timeout(READ_TIMEOUT, request.send())
        .await??
        .error_for_status()?;
    let mut file = File::create(output_path)?;
    while let Some(chunk) = tokio::time::timeout(READ_TIMEOUT, response.chunk()).await?? {
        file.write_all(&chunk)?;
    }
    Ok(())
}

/// Returns the batches in `directory/log` in their saved order. Another thread decodes them.
pub fn read_log(directory: &Path) -> Result<impl Iterator<Item = Result<SavedBatch>> + use<>> {
    let files =
        list_files(&directory.join("log")).context("cannot list the log; run download first")?;
    let (sender, receiver) = std::sync::mpsc::sync_channel(64);
    std::thread::spawn(move || {
        let result = files.values().try_for_each(|path| {
            let mut reader = BufReader::new(File::open(path)?);
            while let Some(batch) =
                read_batch(&mut reader).with_context(|| format!("invalid batch in {path:?}"))?
            {
                sender.send(Ok(batch))?;
            }
            anyhow::Ok(())
        });
        // Sending fails only if the receiver has stopped reading.
        let _ = result.map_err(|error| sender.send(Err(error)));
    });
    Ok(receiver.into_iter())
}

/// Returns `None` at the header that ends a download.
fn read_batch(reader: &mut impl Read) -> Result<Option<SavedBatch>> {
    let mut bytes = [0; SavedBatchHeader::ENCODED_BYTES];
    reader.read_exact(&mut bytes)?;
    let SavedBatchHeader {
        epoch,
        partition,
        offset,
        byte_count,
    } = SavedBatchHeader::decode(&bytes);
    if byte_count == 0 {
        return Ok(None);
    }
    let mut payload = vec![0; byte_count as usize];
    reader.read_exact(&mut payload)?;
    let events = EventBatch::validate(&payload)?.events().collect();
    Ok(Some(SavedBatch {
        epoch,
        partition,
        offset,
        events,
    }))
}

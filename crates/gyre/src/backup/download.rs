//! Copies a running cluster into a backup.
//!
//! The cluster keeps no state for it: every request names its position, so any node can continue.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use gyre_client::{Client, ClientError, Method};
use gyre_http::{ClusterDescription, HistoryDescription};
use gyre_log::partition::{CapturedState, PartitionCopy};
use gyre_model::api::ErrorCode;
use gyre_protocol::control::EncodedSummary;
use indicatif::ProgressBar;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use super::files::{Backup, BackupStream, Manifest, StreamWriter, create_progress_bar};

/// The number of times that a backup starts over because the cluster has pruned what it needs.
const MAX_ATTEMPT_COUNT: usize = 8;
const MAX_CONCURRENT_REQUESTS: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a partition may lack a seal that another one has.
const SEAL_TIMEOUT: Duration = Duration::from_secs(60);

/// Writes and verifies a backup at `location`, reading at most `max_bytes_per_second`.
pub(super) async fn create_backup(
    client: &Client,
    location: &str,
    max_bytes_per_second: u64,
) -> Result<Backup> {
    let mut is_reserved = false;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let download = Download::new(client, max_bytes_per_second);
        let Some((manifest, states)) = download.capture_cluster().await? else {
            continue;
        };
        let mut backup = Backup::create(location, manifest)?;
        if !std::mem::replace(&mut is_reserved, true) {
            backup.reserve_location().await?;
        }
        // Pruning deletes the oldest data, so all streams start at once and then stay ahead of it.
        let partitions = (states.iter().enumerate())
            .map(|(partition, state)| download.copy_partition(&backup, partition, state));
        let (summaries, partitions) =
            match try_join(download.copy_summaries(&backup), try_join_all(partitions)).await {
                Err(error)
                    if error.downcast_ref().and_then(ClientError::code)
                        == Some(ErrorCode::EpochPruned) =>
                {
                    backup.discard_files().await;
                    continue;
                }
                result => result?,
            };
        backup.manifest.file_counts = [&[summaries], partitions.as_flattened()].concat();
        backup.manifest.byte_count = download.bar.position();
        drop(download);
        backup.commit().await?;
        return Ok(backup);
    }
    bail!(
        "the cluster pruned its history during each of {MAX_ATTEMPT_COUNT} attempts; raise --max-rate or \
         retention.max_age, or pin the oldest epoch during the backup"
    )
}

struct Download<'a> {
    client: &'a Client,
    permits: Semaphore,
    max_bytes_per_second: u64,
    next_request_at: Mutex<Instant>,
    bar: ProgressBar,
}

impl<'a> Download<'a> {
    fn new(client: &'a Client, max_bytes_per_second: u64) -> Self {
        Self {
            client,
            permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            max_bytes_per_second,
            next_request_at: Mutex::new(Instant::now()),
            bar: create_progress_bar("Copying"),
        }
    }

    /// Chooses where the backup ends. Returns `None` if the retained history has changed meanwhile.
    async fn capture_cluster(&self) -> Result<Option<(Manifest, Vec<CapturedState>)>> {
        let ClusterDescription {
            cluster, job_file, ..
        } = self.client.request(Method::GET, "/v1/cluster").await?;
        let capture_state = async |partition| {
            let path = format!("/v1/backup/partitions/{partition}/state");
            self.fetch_value::<CapturedState>(self.client, &path).await
        };
        let states = try_join_all((0..cluster.partition_count()).map(capture_state)).await?;
        let open_epoch = states.iter().map(|it| it.open_epoch).max().unwrap_or(0);
        ensure!(
            open_epoch > 0,
            "epoch 0 is still open; run `gyre load --finish` before the first backup"
        );

        let path = format!("/v1/backup/history?epoch={}", open_epoch - 1);
        let description: HistoryDescription = self.client.request(Method::GET, &path).await?;
        ensure!(
            description.software_version == env!("CARGO_PKG_VERSION"),
            "the cluster runs release {:?}; make the backup with that release",
            description.software_version
        );
        let complete_epoch = description.complete_epoch.min(Some(open_epoch - 1));
        // A prune may have relied on a summary that the copy lacks.
        if complete_epoch < description.complete_epoch
            && description.history.may_need_later_summary(complete_epoch)
        {
            return Ok(None);
        }
        let history =
            (description.history.truncate(complete_epoch, open_epoch)).filter(|history| {
                states
                    .iter()
                    .all(|it| it.open_epoch >= history.first_log_epoch)
            });
        let backup_id: u64 = rand::random();
        let manifest = history.map(|history| Manifest {
            backup_id,
            path_prefix: format!("{backup_id:016x}/"),
            cluster,
            job_file,
            settings: description.settings,
            history,
            complete_epoch,
            open_epoch,
            file_counts: Vec::new(),
            byte_count: 0,
        });
        Ok(manifest.map(|manifest| (manifest, states)))
    }

    async fn copy_summaries(&self, backup: &Backup) -> Result<(BackupStream, u64)> {
        let mut writer = backup.create_writer(BackupStream::Summaries);
        let (mut epoch, last_epoch) = (
            backup.manifest.history.first_summary_epoch,
            backup.manifest.complete_epoch,
        );
        while let Some(last_epoch) = last_epoch.filter(|&it| epoch <= it) {
            let path = format!("/v1/backup/summaries?from_epoch={epoch}&to_epoch={last_epoch}");
            let summaries: Vec<EncodedSummary> = self.fetch_value(self.client, &path).await?;
            ensure!(
                !summaries.is_empty(),
                "the cluster lacks the summary of the complete epoch {epoch}"
            );
            epoch += summaries.len() as u64;
            let items = (summaries.iter())
                .map(|it| Ok(postcard::to_vec(&(it.epoch, it.sealed_at, &it.payload))?.into()));
            self.write_items(&mut writer, items.collect::<Result<_>>()?)
                .await?;
        }
        writer.finish().await
    }

    async fn copy_partition(
        &self,
        backup: &Backup,
        partition: usize,
        captured: &CapturedState,
    ) -> Result<[(BackupStream, u64); 2]> {
        let (first_epoch, open_epoch) = (
            backup.manifest.history.first_log_epoch,
            backup.manifest.open_epoch,
        );
        let client = self.client.with_first_node(partition);
        let path = format!(
            "/v1/backup/partitions/{partition}/records?from_epoch={first_epoch}&to_epoch={open_epoch}"
        );
        let mut copy = PartitionCopy::new(captured, first_epoch, open_epoch)?;
        let mut writer = backup.create_writer(BackupStream::Records(partition));
        let mut idle_time = Duration::ZERO;
        let state = loop {
            let cursor = copy.cursor();
            let parameter = cursor.map_or_else(String::new, |it| format!("&cursor={it}"));
            let page = self
                .fetch_value(&client, &format!("{path}{parameter}"))
                .await?;
            self.write_items(&mut writer, copy.consume_page(page)?)
                .await?;
            if let Some(state) = copy.encode_final_state() {
                break state;
            }
            if copy.cursor() == cursor {
                ensure!(
                    idle_time < SEAL_TIMEOUT,
                    "partition {partition} has not opened epoch {open_epoch}; see `gyre status`"
                );
                sleep(POLL_INTERVAL).await;
                idle_time += POLL_INTERVAL;
            }
        };
        let mut state_writer = backup.create_writer(BackupStream::State(partition));
        self.write_items(&mut state_writer, vec![state]).await?;
        Ok([writer.finish().await?, state_writer.finish().await?])
    }

    async fn write_items(&self, writer: &mut StreamWriter<'_>, items: Vec<Bytes>) -> Result<()> {
        self.bar
            .inc(items.iter().map(|item| item.len() as u64).sum());
        writer.append_items(items).await
    }

    async fn fetch_value<T: DeserializeOwned>(&self, client: &Client, path: &str) -> Result<T> {
        let permit = self.permits.acquire().await?;
        let bytes = client.get_bytes(path).await?;
        // The rate limit must not delay another stream's first page, which pruning reaches first.
        drop(permit);
        let duration =
            Duration::from_secs_f64(bytes.len() as f64 / self.max_bytes_per_second as f64);
        let deadline = {
            let mut next_request_at = self.next_request_at.lock().await;
            *next_request_at = Instant::now().max(*next_request_at) + duration;
            *next_request_at
        };
        sleep_until(deadline).await;
        Ok(postcard::from_bytes(&bytes)?)
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use gyre_client::ClientConfig;
    use gyre_control::RetainedHistory;
    use gyre_model::Epoch;
    use gyre_protocol::control::{ClusterView, JobVersion, StateReset};
    use gyre_protocol::testing::build_cluster;
    use serde_json::json;

    use super::*;

    async fn start_server(router: axum::Router) -> Client {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        Client::new(ClientConfig::new([url])).unwrap()
    }

    /// Serves a cluster with the job `version`, whose partitions were captured in `open_epoch`, and
    /// which has since completed `complete_epoch`.
    fn create_router(
        version: JobVersion,
        open_epoch: Epoch,
        complete_epoch: Epoch,
    ) -> axum::Router {
        let cluster = json!(ClusterDescription {
            cluster: build_cluster(1, 0, 1),
            access: Default::default(),
            job_file: String::new(),
            binaries: Vec::new(),
            certificates: None,
        });
        let mut description = json!(HistoryDescription {
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            complete_epoch: Some(complete_epoch),
            history: RetainedHistory::from_view(&ClusterView::default()),
            settings: Default::default(),
        });
        description["history"]["job_versions"] = json!([version]);
        // These are the fields of a `CapturedState`.
        let state = postcard::to_vec(&(open_epoch, 0_u64, Bytes::new())).unwrap();
        axum::Router::new()
            .route("/v1/cluster", get(cluster.to_string()))
            .route("/v1/backup/history", get(description.to_string()))
            .route("/v1/backup/partitions/{partition}/state", get(state))
    }

    #[tokio::test]
    async fn capture_is_repeated_if_it_lacks_the_complete_first_epoch_of_a_reset() {
        for (has_reset, open_epoch, complete_epoch, expected_epoch) in [
            (true, 10, 10, None),
            (true, 11, 11, Some(10)),
            (true, 10, 9, Some(9)),
            (false, 10, 10, Some(9)),
        ] {
            let key = "scale_epoch".to_owned();
            let version = JobVersion {
                first_epoch: 10,
                job_file: String::new(),
                identity: Vec::new(),
                binary_index: 0,
                window_epochs: 5,
                state_reset: has_reset.then_some(StateReset { key, epoch: 7 }),
            };
            let client = start_server(create_router(version, open_epoch, complete_epoch)).await;
            let capture = Download::new(&client, u64::MAX).capture_cluster().await;
            assert_eq!(
                (capture.unwrap()).map(|(manifest, _)| manifest.complete_epoch.unwrap()),
                expected_epoch,
                "has_reset {has_reset}, open_epoch {open_epoch}, complete_epoch {complete_epoch}"
            );
        }
    }

    #[tokio::test]
    async fn rate_limit_delays_no_first_request() {
        let stream_count = 2 * MAX_CONCURRENT_REQUESTS;
        let (sender, mut request_count) = tokio::sync::watch::channel(0);
        let router = axum::Router::new().fallback(async move || {
            sender.send_modify(|count| *count += 1);
            vec![0_u8; 3600]
        });
        let client = start_server(router).await;
        let download = Download::new(&client, 1);
        let requests = (0..stream_count).map(|_| download.fetch_value::<u8>(&client, "/page"));
        tokio::select! {
            _ = request_count.wait_for(|&count| count >= stream_count) => {}
            result = try_join_all(requests) => panic!("the rate limit was ignored: {result:?}"),
            () = sleep(Duration::from_secs(60)) => panic!("a first request waits for the rate limit"),
        }
    }
}

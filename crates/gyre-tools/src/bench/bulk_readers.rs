//! Closed-loop clients that read pages, exports and old epochs as fast as the cluster answers.

use std::sync::Arc;
use std::time::Duration;

use gyre_client::{Client, ClientError, EpochSelector, ExportFormat, Method};
use gyre_model::Epoch;
use gyre_workload::Workload;
use serde::Deserialize;
use tokio::io::AsyncBufReadExt;
use tokio::time::{sleep, sleep_until};

use super::recorder::Recorder;
use super::report::Counts;

/// The age of an old epoch, which is near the oldest that the workers retain.
const OLD_EPOCH_AGE: Epoch = 200;
/// The time after which a reader starts again at a newer epoch, so that its pages need no rebuild.
const MAX_LISTING_TIME: Duration = Duration::from_secs(5);
const ACCOUNTS_PER_LOOKUP: u64 = 100;
const DELAY_AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct PageCursor {
    next_after: Option<String>,
}

/// One client, which has one request in flight.
pub(super) struct BulkReader {
    /// The index among the readers of all shards, which selects the kind of read.
    pub index: u64,
    pub client: Client,
    pub workload: Arc<Workload>,
    pub recorder: Recorder,
}

impl BulkReader {
    /// Reads until it is cancelled. Failures are counted, and do not end the run.
    pub async fn run(self) -> anyhow::Result<()> {
        sleep_until(self.recorder.started_at).await;
        for iteration in self.index / 4.. {
            if let Err(error) = self.read_once(iteration).await {
                self.recorder.lock().bulk_failures.record_error(&error);
                sleep(DELAY_AFTER_FAILURE).await;
            }
        }
        Ok(())
    }

    async fn read_once(&self, iteration: u64) -> Result<(), ClientError> {
        let summary = self.client.get_summary(EpochSelector::Latest).await?;
        let (epoch, content) = (summary.epoch, summary.content);
        let old_epoch = epoch.saturating_sub(OLD_EPOCH_AGE);
        let community = (content.top_communities.first()).map_or(0, |row| row.community);
        let members = format!("communities/{community}/members");
        match (self.index % 4, iteration % 4) {
            (0 | 1, _) => self.read_pages(epoch, &members).await,
            (2, 0 | 2) => self.read_export(ExportFormat::Results).await,
            (2, _) => self.read_export(ExportFormat::Edges).await,
            (_, 0) => self.read_pages(old_epoch, &members).await,
            (_, 1) => self.read_pages(old_epoch, "communities").await,
            (_, 2) => {
                let account = content.top_ranks.first().map_or(0, |row| row.account);
                let followers = format!("accounts/{account}/followers");
                self.read_pages(old_epoch, &followers).await
            }
            _ => {
                let accounts = (0..ACCOUNTS_PER_LOOKUP)
                    .map(|offset| iteration * ACCOUNTS_PER_LOOKUP + offset)
                    .map(|index| self.workload.get_queried_account(index));
                let lookup = (self.client).get_accounts(old_epoch.into(), accounts.collect());
                lookup.await?;
                self.update_counts(|counts| counts.bulk_pages += 1);
                Ok(())
            }
        }
    }

    async fn read_pages(&self, epoch: Epoch, list_path: &str) -> Result<(), ClientError> {
        let deadline = self.recorder.elapsed() + MAX_LISTING_TIME;
        let mut query = String::new();
        while self.recorder.elapsed() < deadline {
            let path = format!("/v1/epochs/{epoch}/{list_path}{query}");
            let page: PageCursor = self.client.request(Method::GET, &path).await?;
            self.update_counts(|counts| counts.bulk_pages += 1);
            let Some(after) = page.next_after else { break };
            query = format!("?after={after}");
        }
        Ok(())
    }

    async fn read_export(&self, format: ExportFormat) -> Result<(), ClientError> {
        let mut reader = self.client.export(EpochSelector::Latest, format).await?;
        let describe_error =
            |error| ClientError::InvalidReply(format!("the export is truncated: {error}"));
        while let byte_count @ 1.. = reader.fill_buf().await.map_err(describe_error)?.len() {
            reader.consume(byte_count);
            self.update_counts(|counts| counts.exported_bytes += byte_count as u64);
        }
        self.update_counts(|counts| counts.finished_exports += 1);
        Ok(())
    }

    fn update_counts(&self, update: impl FnOnce(&mut Counts)) {
        update(self.recorder.lock().get_counts(self.recorder.elapsed()));
    }
}

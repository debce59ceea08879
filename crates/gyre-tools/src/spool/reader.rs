//! Copies the change feed to the spool, at the cluster's pace.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::{Client, ClientError, Subscription, SubscriptionEvent, SubscriptionOptions};
use gyre_model::Epoch;
use gyre_model::api::{Change, ChangeSelection, ErrorCode};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{Instant, sleep};

use super::{Baseline, Spool, SpoolEntry};
use crate::backoff::Backoff;
use crate::output::print_diagnostic;
use crate::replacement::Replacement;

/// The time after which an epoch without changes gets an entry, if earlier ones are undelivered.
const EMPTY_ENTRY_INTERVAL: Duration = Duration::from_secs(5);

const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);

const REPLACED_BINARY_REMEDY: &str = "to skip that binary's epochs, use a new position file or topic, and \
    pass the next of `job_epochs` in GET /v1/deployments as --from-epoch; its changes begin with a reset";

/// What the reader has done with an epoch.
pub(crate) enum ReadOutcome {
    Spooled(SpoolEntry),
    Unchanged(Epoch),
}

/// The part of a complete event that the sink needs.
#[derive(Deserialize)]
struct ChangeEvent {
    /// `None` if they are too large for an event.
    changes: Option<Vec<Change>>,
}

pub(crate) struct FeedReader {
    client: Client,
    selection: ChangeSelection,
    spool: Arc<Spool>,
    outcomes: UnboundedSender<ReadOutcome>,
    next_epoch: Epoch,
    /// The epoch after the last entry, and when that was written.
    entry_start: Epoch,
    spooled_at: Instant,
}

impl FeedReader {
    pub fn new(
        client: Client,
        selection: ChangeSelection,
        spool: Arc<Spool>,
        outcomes: UnboundedSender<ReadOutcome>,
        next_epoch: Epoch,
    ) -> Self {
        Self {
            client,
            selection,
            spool,
            outcomes,
            next_epoch,
            entry_start: next_epoch,
            spooled_at: Instant::now(),
        }
    }

    /// Reads epochs until a permanent error. If it `starts_with_groups`, the rows of the first one are
    /// the groups that exist in it.
    pub async fn read_epochs(mut self, starts_with_groups: bool) -> Result<Infallible> {
        let (mut backoff, mut subscription) = (Backoff::default(), None);
        let first_epoch = self.next_epoch;
        loop {
            self.wait_for_space().await?;
            let epoch = self.next_epoch;
            let result = match starts_with_groups && epoch == first_epoch {
                true => self.download_groups().await,
                false => self.read_epoch(&mut subscription).await,
            };
            let Err(error) = result.with_context(|| format!("cannot read epoch {epoch}")) else {
                backoff = Backoff::default();
                continue;
            };
            match error.downcast_ref::<ClientError>() {
                Some(cause) if cause.is_transient() => backoff.wait_after(&error).await,
                Some(cause) if cause.code() == Some(ErrorCode::JobVersionUnavailable) => {
                    anyhow::bail!("{error:#}; {REPLACED_BINARY_REMEDY}")
                }
                _ => return Err(error),
            }
        }
    }

    async fn wait_for_space(&self) -> Result<()> {
        if self.spool.is_full()? {
            print_diagnostic(format_args!(
                "{} takes half of the free disk space; epoch {} waits for the receiver",
                self.spool.directory().display(),
                self.next_epoch
            ));
            while self.spool.is_full()? {
                sleep(SPACE_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Reads the next epoch. `slot` keeps the subscription only if that continues with the one after.
    async fn read_epoch(&mut self, slot: &mut Option<Subscription>) -> Result<()> {
        let mut subscription = slot.take().unwrap_or_else(|| {
            self.client.subscribe(SubscriptionOptions {
                from_epoch: Some(self.next_epoch),
                changes: Some(self.selection.clone()),
                omits_large_changes: true,
                ..SubscriptionOptions::default()
            })
        });
        let result = match subscription.read_next_as::<ChangeEvent, IgnoredAny>().await {
            Ok(SubscriptionEvent::Complete(ChangeEvent {
                changes: Some(rows),
            })) => self.save_changes(&rows),
            Ok(SubscriptionEvent::Complete(_)) => {
                (self.download_rows(&self.selection.clone(), Baseline::PreviousEpoch, true)).await
            }
            Ok(SubscriptionEvent::Provisional(_)) => Ok(()),
            Err(error) => Err(error.into()),
        };
        match result {
            Ok(()) => *slot = Some(subscription),
            // All rows need neither the previous epoch, nor memory for the accounts that have moved.
            Err(error)
                if matches!(
                    error.downcast_ref().and_then(ClientError::code),
                    Some(ErrorCode::EpochPruned | ErrorCode::InsufficientMemory)
                ) =>
            {
                (self.download_rows(&self.selection.clone(), Baseline::EmptyResults, true)).await?
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Spools the groups of all views. A receiver that has had no row needs no reset.
    async fn download_groups(&mut self) -> Result<()> {
        let selection = ChangeSelection {
            results: vec![ChangeSelection::VIEWS.to_owned()],
            min_rank_change: None,
        };
        (self.download_rows(&selection, Baseline::EmptyResults, false)).await
    }

    async fn download_rows(
        &mut self,
        selection: &ChangeSelection,
        baseline: Baseline,
        keeps_reset: bool,
    ) -> Result<()> {
        let (client, epoch) = (&self.client, self.next_epoch);
        let mut reader = match baseline {
            Baseline::PreviousEpoch => client.open_changes(epoch, selection).await?,
            Baseline::EmptyResults => client.open_changes_from_empty(epoch, selection).await?,
        };
        let reset_line = serde_json::to_string(&Change::Reset)? + "\n";
        let mut content = self.create_content()?;
        while let Some(lines) = reader.read_lines().await? {
            let rows = lines.strip_prefix(&reset_line).filter(|_| !keeps_reset);
            (content.file.write_all(rows.unwrap_or(&lines).as_bytes()))
                .with_context(|| self.describe_write_failure())?;
        }
        self.add_entry(baseline, content)
    }

    fn save_changes(&mut self, changes: &[Change]) -> Result<()> {
        // While the position waits for the receiver, only an entry tells a restart where to continue.
        let is_entry_due =
            !self.spool.is_empty() && self.spooled_at.elapsed() >= EMPTY_ENTRY_INTERVAL;
        if changes.is_empty() && !is_entry_due {
            self.report_outcome(ReadOutcome::Unchanged(self.next_epoch));
            return Ok(());
        }
        let mut lines = Vec::new();
        for change in changes {
            serde_json::to_writer(&mut lines, change)?;
            lines.push(b'\n');
        }
        let mut content = self.create_content()?;
        (content.file.write_all(&lines)).with_context(|| self.describe_write_failure())?;
        self.add_entry(Baseline::PreviousEpoch, content)
    }

    fn create_content(&self) -> Result<Replacement> {
        (self.spool.create_content()).with_context(|| self.describe_write_failure())
    }

    fn add_entry(&mut self, baseline: Baseline, content: Replacement) -> Result<()> {
        let epochs = self.entry_start..=self.next_epoch;
        let entry = (self.spool.add_entry(epochs, baseline, content))
            .with_context(|| self.describe_write_failure())?;
        self.report_outcome(ReadOutcome::Spooled(entry));
        (self.entry_start, self.spooled_at) = (self.next_epoch, Instant::now());
        Ok(())
    }

    fn report_outcome(&mut self, outcome: ReadOutcome) {
        self.next_epoch += 1;
        // This fails only while the command ends.
        _ = self.outcomes.send(outcome);
    }

    fn describe_write_failure(&self) -> String {
        format!("cannot write to {}", self.spool.directory().display())
    }
}

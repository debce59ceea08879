//! Spools the changes while the sink's commits are stalled, as in a broker's outage.
//!
//! The spool is temporary, because Kafka holds the position. An epoch that it lacks is read from the cluster.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::Client;
use gyre_model::Epoch;
use gyre_model::api::ChangeSelection;
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::backoff::Backoff;
use crate::kafka::messages::print_message;
use crate::spool::{Baseline, FeedReader, ReadOutcome, Spool, SpoolEntry};

/// The time without a commit after which the sink counts as stalled.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The uncommitted epochs that a stalled sink needs to start a spool.
const MIN_BACKLOG_EPOCH_COUNT: Epoch = 20;

/// The changes of an epoch in the spool.
pub(super) struct SpooledEpoch {
    /// It is pinned to the history of the rows.
    pub client: Client,
    /// The rows as JSON Lines, or `None` if there are none.
    pub file: Option<File>,
}

struct SpooledEpochs {
    client: Client,
    spool: Arc<Spool>,
    entries: BTreeMap<Epoch, Option<SpoolEntry>>,
}

#[derive(Default)]
struct BacklogState {
    first_uncommitted_epoch: Option<Epoch>,
    spooled: Option<SpooledEpochs>,
}

#[derive(Default)]
pub(super) struct Backlog(Mutex<BacklogState>);

impl Backlog {
    fn lock_state(&self) -> MutexGuard<'_, BacklogState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn set_first_uncommitted_epoch(&self, epoch: Epoch) {
        self.lock_state().first_uncommitted_epoch = Some(epoch);
    }

    /// Returns `None` unless the spool has `epoch` intact.
    pub fn open_epoch(&self, epoch: Epoch) -> Option<SpooledEpoch> {
        let state = self.lock_state();
        let spooled = state.spooled.as_ref()?;
        let file =
            (spooled.entries.get(&epoch)?.as_ref()).map(|entry| spooled.spool.open_entry(entry));
        Some(SpooledEpoch {
            client: spooled.client.clone(),
            file: file.transpose().ok()?,
        })
    }

    /// Starts a spool for the `selection` whenever the sink is stalled.
    pub async fn watch_commits(&self, client: &Client, selection: ChangeSelection) -> Infallible {
        // A request that fails must not make those of the sink fail over.
        let (client, mut backoff) = (client.with_first_node(0), Backoff::default());
        loop {
            let first_epoch = self.lock_state().first_uncommitted_epoch;
            sleep(POLL_INTERVAL).await;
            let is_stalled = || first_epoch == self.lock_state().first_uncommitted_epoch;
            if let Some(first_epoch) = first_epoch
                && is_stalled()
                && let Ok(latest_epoch) = client.find_first_epoch(false).await
                && latest_epoch >= first_epoch.saturating_add(MIN_BACKLOG_EPOCH_COUNT)
            {
                let result = self
                    .spool_epochs(client.pin_history(), selection.clone(), first_epoch)
                    .await;
                self.lock_state().spooled = None;
                if let Err(error) = result {
                    backoff
                        .wait_after(&error.context("cannot spool the changes"))
                        .await;
                }
            }
        }
    }

    /// Spools the epochs from `first_epoch` on, until all that have been read are committed.
    async fn spool_epochs(
        &self,
        client: Client,
        selection: ChangeSelection,
        first_epoch: Epoch,
    ) -> Result<()> {
        let directory = tempfile::tempdir().context("set TMPDIR to a writable directory")?;
        let spool = Arc::new(Spool::open(&directory.path().join("changes"))?);
        print_message(format_args!(
            "epoch {first_epoch} is not committed yet; keeping the changes in {}",
            spool.directory().display()
        ));
        let (sender, mut outcomes) = unbounded_channel();
        let reader = FeedReader::new(
            client.clone(),
            selection,
            Arc::clone(&spool),
            sender,
            first_epoch,
        );
        let mut reader_task = JoinSet::from_iter([reader.read_epochs(false)]);
        let entries = BTreeMap::new();
        self.lock_state().spooled = Some(SpooledEpochs {
            client,
            spool,
            entries,
        });
        let mut timer = interval(POLL_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(outcome) = outcomes.recv() => self.add_outcome(outcome),
                _ = timer.tick() => if let Some(next_epoch) = self.delete_committed_entries()? {
                    if let Some(result) = reader_task.try_join_next() {
                        result??;
                    }
                    if next_epoch > first_epoch {
                        // It must not add a file while the directory is deleted.
                        reader_task.shutdown().await;
                        return Ok(());
                    }
                },
            }
        }
    }

    fn add_outcome(&self, outcome: ReadOutcome) {
        let (epoch, entry) = match outcome {
            ReadOutcome::Unchanged(epoch) => (epoch, None),
            ReadOutcome::Spooled(entry) if entry.baseline == Baseline::PreviousEpoch => {
                (*entry.epochs.end(), Some(entry))
            }
            // The sink cannot check its last marker after a prune.
            ReadOutcome::Spooled(_) => return,
        };
        if let Some(spooled) = &mut self.lock_state().spooled {
            spooled.entries.insert(epoch, entry);
        }
    }

    /// Returns the first uncommitted epoch if no entry remains.
    fn delete_committed_entries(&self) -> Result<Option<Epoch>> {
        let state = &mut *self.lock_state();
        let (Some(next_epoch), Some(spooled)) = (state.first_uncommitted_epoch, &mut state.spooled)
        else {
            return Ok(None);
        };
        for (_, entry) in spooled.entries.extract_if(..next_epoch, |_, _| true) {
            entry.map_or(Ok(()), |entry| spooled.spool.delete_entry(&entry))?;
        }
        Ok(spooled.entries.is_empty().then_some(next_epoch))
    }
}

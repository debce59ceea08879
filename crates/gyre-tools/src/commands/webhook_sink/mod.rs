//! `gyre webhook-sink`: posts the change feed to a URL, in order and at least once.

mod position;
mod receiver;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gyre_client::{Client, ClientError};
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use reqwest::Url;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{MissedTickBehavior, interval};
use xxhash_rust::xxh3::xxh3_64;

use self::position::{DEFAULT_FILE_PREFIX, Position, PositionFile, check_no_default_file_exists};
use self::receiver::Receiver;
use crate::changes::SelectionArgs;
use crate::connection::ConnectionArgs;
use crate::output::print_diagnostic;
use crate::spool::{FeedReader, ReadOutcome, Spool};

/// How often the position is saved while no epoch has changes.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// The arguments of `gyre webhook-sink`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre webhook-sink --results views http://127.0.0.1:9000/alerts
  gyre webhook-sink --results views --header 'Authorization: Bearer TOKEN' --position-file alerts.json URL")]
pub struct WebhookSinkArgs {
    /// Where to post {"epoch":N,"changes":[...]} for each epoch that has changes
    #[arg(value_name = "URL", value_parser = parse_destination)]
    destination: Url,
    #[command(flatten)]
    selection: SelectionArgs,
    /// The first epoch of the first run [default: the latest complete one, after the existing groups of selected views]
    #[arg(long, value_name = "EPOCH")]
    from_epoch: Option<Epoch>,
    /// Where the next epoch is saved for a restart. Unposted epochs wait in FILE.spool [default: gyre-webhook-HASH.json in the working directory]
    #[arg(long, value_name = "FILE")]
    position_file: Option<PathBuf>,
    /// A further header of each request
    #[arg(long = "header", value_name = "NAME: VALUE", value_parser = parse_header)]
    headers: Vec<(HeaderName, HeaderValue)>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

fn parse_destination(text: &str) -> Result<Url> {
    let url = Url::parse(text)
        .ok()
        .filter(|url| ["http", "https"].contains(&url.scheme()));
    url.context("expected a URL that starts with http:// or https://")
}

fn parse_header(text: &str) -> Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').context("expected NAME: VALUE")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}

impl WebhookSinkArgs {
    pub(super) async fn run(self) -> Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut position_file = None;
        // Stopping at any point is as safe as a crash.
        let result = tokio::select! {
            result = self.post_epochs(&mut position_file) => result,
            result = tokio::signal::ctrl_c() => result.map_err(Into::into),
            _ = terminate.recv() => Ok(()),
        };
        result.and(position_file.map_or(Ok(()), |mut file| file.save_position()))
    }

    /// Returns the saved position, or else the first one, and its file.
    async fn find_position(&self, client: &Client) -> Result<PositionFile> {
        let default_epoch = client.find_first_epoch(true).await?;
        let feed = (client.get_history_id(), self.selection.to_selection());
        let feed = format!("{:016x}", xxh3_64(&serde_json::to_vec(&feed)?));
        let path = self.position_file.clone().unwrap_or_else(|| {
            let hash = xxh3_64(format!("{feed}{}", self.destination).as_bytes());
            format!("{DEFAULT_FILE_PREFIX}{hash:016x}.json").into()
        });
        let position = Position::read_file(&path)
            .with_context(|| format!("cannot read --position-file {}", path.display()))?;
        if position.is_none() && self.position_file.is_none() {
            check_no_default_file_exists()?;
        }
        let saved_epoch = position.as_ref().map(|position| position.next_epoch);
        // A group that never changes again would have no alert. The changes of epoch 0 have all groups.
        let starts_with_groups = self.from_epoch.is_none()
            && default_epoch > 0
            && self.selection.to_selection().includes_views();
        let position = position.unwrap_or_else(|| Position {
            feed: feed.clone(),
            next_epoch: (self.from_epoch).unwrap_or(default_epoch - u64::from(starts_with_groups)),
            starts_with_groups,
        });
        ensure!(
            position.feed == feed,
            "{} is from another cluster or selection; delete it, or pass another --position-file",
            path.display()
        );
        Ok(PositionFile {
            position,
            path,
            saved_epoch,
        })
    }

    /// Keeps the position in `position_file`, so that it can be saved after a cancellation.
    async fn post_epochs(&self, position_file: &mut Option<PositionFile>) -> Result<()> {
        let client = self
            .connection
            .discover_cluster()
            .await?
            .client
            .pin_history();
        let file = self.find_position(&client).await?;
        let spool = Arc::new(Spool::open(&file.path)?);
        let entries = (spool.recover_entries(file.saved_epoch))
            .with_context(|| format!("cannot read {}", spool.directory().display()))?;
        let file = position_file.insert(file);
        let headers = HeaderMap::from_iter(self.headers.clone());
        let receiver = Receiver::new(
            self.destination.clone(),
            headers,
            file.position.feed.clone(),
        )?;
        file.save_position()?;
        print_diagnostic(format_args!(
            "posting from epoch {}; the position is in {}",
            file.position.next_epoch,
            file.path.display()
        ));

        let (next_epoch, starts_with_groups) = match entries.last() {
            Some(entry) => (entry.epochs.end() + 1, false),
            None => (file.position.next_epoch, file.position.starts_with_groups),
        };
        let (sender, outcomes) = unbounded_channel();
        for entry in entries {
            sender.send(ReadOutcome::Spooled(entry))?;
        }
        let selection = self.selection.to_selection();
        let reader = FeedReader::new(client, selection, Arc::clone(&spool), sender, next_epoch);
        let reader_spool = Arc::clone(&spool);
        let reader_task = tokio::spawn(async move {
            let Err(mut error) = reader.read_epochs(starts_with_groups).await;
            if error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::EpochPruned) {
                error = error.context(
                    "changes are lost; delete the position file to continue at the present",
                );
            }
            if !reader_spool.is_empty() {
                print_diagnostic(format_args!("{error:#}; stopping after the earlier epochs"));
            }
            error
        });
        post_entries(outcomes, &spool, receiver, file).await?;
        Err(reader_task.await?)
    }
}

/// Posts the entries among `outcomes` and advances `file`, until the reader has failed.
async fn post_entries(
    mut outcomes: UnboundedReceiver<ReadOutcome>,
    spool: &Spool,
    mut receiver: Receiver,
    file: &mut PositionFile,
) -> Result<()> {
    let mut save_timer = interval(IDLE_SAVE_INTERVAL);
    save_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = save_timer.tick() => file.save_position()?,
            outcome = outcomes.recv() => match outcome {
                None => return Ok(()),
                Some(ReadOutcome::Unchanged(epoch)) => file.advance_past(epoch),
                Some(ReadOutcome::Spooled(entry)) => {
                    let (epoch, path) = (*entry.epochs.end(), spool.get_path(&entry));
                    let describe_failure = || format!("cannot read {}", path.display());
                    spool.open_entry(&entry).with_context(describe_failure)?;
                    let result = receiver.post_epoch(epoch, entry.baseline, &path).await;
                    result.with_context(describe_failure)?;
                    file.advance_past(epoch);
                    file.save_position()?;
                    spool.delete_entry(&entry)?;
                }
            },
        }
    }
}

//! `gyre webhook-sink`: posts the change feed to a URL, in order and at least once.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gyre_client::{Client, ClientError, SubscriptionEvent, SubscriptionOptions};
use gyre_model::Epoch;
use gyre_model::api::Change;
use reqwest::Url;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{MissedTickBehavior, interval, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::changes::SelectionArgs;
use crate::connection::ConnectionArgs;
use crate::output::print_diagnostic;
use crate::replacement::Replacement;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The first delay before a retry. It doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

/// How often the position is saved while no epoch has changes.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(5);

const DEFAULT_FILE_PREFIX: &str = "gyre-webhook-";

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
    /// The first epoch of the first run [default: the latest complete one]
    #[arg(long, value_name = "EPOCH")]
    from_epoch: Option<Epoch>,
    /// Where the next epoch is saved for a restart [default: gyre-webhook-HASH.json in the working directory]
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

/// The body of a request, and the part of a complete event that it needs.
#[derive(Serialize, Deserialize)]
struct EpochChanges {
    epoch: Epoch,
    changes: Vec<Change>,
}

impl EpochChanges {
    /// Returns the body of the request. The order of the cluster's rows depends on its layout, so
    /// they are sorted, because an `Idempotency-Key` must have one body.
    fn encode_body(&mut self) -> serde_json::Result<Vec<u8>> {
        self.changes.sort_by_cached_key(|change| {
            let precedence = match change {
                Change::Reset | Change::Rename { .. } => 0,
                Change::ResultRemoved(_) => 1,
                _ => 2,
            };
            (precedence, serde_json::to_vec(change).ok())
        });
        serde_json::to_vec(self)
    }
}

#[derive(Serialize, Deserialize)]
struct Position {
    /// Identifies the cluster's history and the selection. It starts each `Idempotency-Key`.
    feed: String,
    next_epoch: Epoch,
}

impl Position {
    fn read_file(path: &Path) -> Result<Option<Self>> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        }
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        let write_atomically = || {
            let mut replacement = Replacement::new(path)?;
            replacement.file.write_all(&serde_json::to_vec(self)?)?;
            replacement.persist()
        };
        write_atomically()
            .with_context(|| format!("cannot write --position-file {}", path.display()))
    }
}

/// A position and its file, which may lag behind it by epochs without changes.
struct PositionFile {
    position: Position,
    path: PathBuf,
    saved_epoch: Option<Epoch>,
}

impl PositionFile {
    fn save_position(&mut self) -> Result<()> {
        if self.saved_epoch != Some(self.position.next_epoch) {
            self.position.write_file(&self.path)?;
            self.saved_epoch = Some(self.position.next_epoch);
        }
        Ok(())
    }
}

/// Fails if the working directory has any default position file. The name of that depends on the
/// history, the selection and the URL, so it may be this sink's from before a change of those.
fn check_no_default_file_exists() -> Result<()> {
    for entry in fs::read_dir(".").context("cannot list the working directory")? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let hash = (name.strip_prefix(DEFAULT_FILE_PREFIX)).and_then(|it| it.strip_suffix(".json"));
        ensure!(
            hash.is_none_or(|hash| hash.len() != 16 || u64::from_str_radix(hash, 16).is_err()),
            "{name} is from another cluster, selection or URL. After a restore, discard what the \
             receiver has, and delete that file; after a change of the URL, pass it as \
             --position-file; for a further sink, pass a new --position-file"
        );
    }
    Ok(())
}

/// Repeats `attempt` until it does not fail with an error that `is_transient`.
async fn retry_request<T, E: Into<anyhow::Error>>(
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
    is_transient: impl Fn(&E) -> bool,
) -> Result<T> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        match attempt().await {
            Err(error) if is_transient(&error) => {
                print_diagnostic(format_args!("{:#}; retrying", error.into()))
            }
            result => return result.map_err(Into::into),
        }
        sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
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
        let position = position.unwrap_or_else(|| Position {
            feed: feed.clone(),
            next_epoch: self.from_epoch.unwrap_or(default_epoch),
        });
        ensure!(
            position.feed == feed,
            "{} is from another cluster or selection; delete it, or pass another --position-file",
            path.display()
        );
        Ok(PositionFile {
            position,
            path,
            saved_epoch: None,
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
        let selection = self.selection.to_selection();
        let file = position_file.insert(self.find_position(&client).await?);
        let mut builder = reqwest::Client::builder()
            .default_headers(HeaderMap::from_iter(self.headers.clone()))
            .timeout(REQUEST_TIMEOUT)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none());
        if self.destination.scheme() == "http" {
            // Loading the system's roots fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        let http = builder.build().context("cannot set up TLS")?;
        file.save_position()?;
        let mut save_timer = interval(IDLE_SAVE_INTERVAL);
        save_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        print_diagnostic(format_args!(
            "posting from epoch {}; the position is in {}",
            file.position.next_epoch,
            file.path.display()
        ));
        let mut subscription = client.subscribe(SubscriptionOptions {
            from_epoch: Some(file.position.next_epoch),
            changes: Some(selection),
            ..SubscriptionOptions::default()
        });
        loop {
            let read_event = async || {
                subscription
                    .read_next_as::<EpochChanges, IgnoredAny>()
                    .await
            };
            let mut next_event = pin!(retry_request(read_event, ClientError::is_transient));
            let event = loop {
                tokio::select! {
                    event = &mut next_event => break event?,
                    _ = save_timer.tick() => file.save_position()?,
                }
            };
            let SubscriptionEvent::Complete(mut event) = event else {
                continue;
            };
            if !event.changes.is_empty() {
                let request = (http.post(self.destination.clone()))
                    .header(CONTENT_TYPE, "application/json")
                    .header(
                        "idempotency-key",
                        format!("{}-{}", file.position.feed, event.epoch),
                    )
                    .body(event.encode_body()?);
                let post_epoch = async || {
                    let reply =
                        send_request(request.try_clone().expect("the body is no stream")).await;
                    reply.with_context(|| format!("cannot post epoch {}", event.epoch))
                };
                retry_request(post_epoch, |_| true).await?;
            }
            file.position.next_epoch = event.epoch + 1;
            if !event.changes.is_empty() {
                file.save_position()?;
            }
        }
    }
}

/// Fails unless `request` gets a 2xx reply. The error omits the URL, which may hold a secret.
async fn send_request(request: reqwest::RequestBuilder) -> Result<()> {
    let status = request
        .send()
        .await
        .map_err(reqwest::Error::without_url)?
        .status();
    ensure!(status.is_success(), "the reply has status {status}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_does_not_depend_on_the_order_of_rows_and_starts_with_renames() {
        let rename = Change::Rename {
            previous_community: 7,
            community: 1,
        };
        let bodies = [[2, 3], [3, 2]].map(|accounts| {
            let rows = accounts.map(|account| Change::Added { account });
            let changes = std::iter::once(rename.clone()).chain(rows).collect();
            EpochChanges { epoch: 1, changes }.encode_body().unwrap()
        });
        assert_eq!(bodies[0], bodies[1]);
        let body: EpochChanges = serde_json::from_slice(&bodies[0]).unwrap();
        assert_eq!(body.changes[0], rename);
    }
}

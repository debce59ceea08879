//! Posts the rows of an epoch, in as many requests as their size needs.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use gyre_model::Epoch;
use gyre_model::api::Change;
use reqwest::header::{CONTENT_TYPE, HeaderMap};
use reqwest::{StatusCode, Url};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::backoff::Backoff;
use crate::output::print_diagnostic;
use crate::spool::Baseline;

/// The timeout of a request. It doubles after each attempt that exceeds it, up to the maximum.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(480);

/// The rows of one request, within nginx's default limit of 1 MiB. A 413 reply halves it.
const MAX_PART_BYTES: usize = 1_000_000;

pub(super) struct Receiver {
    http: reqwest::Client,
    url: Url,
    /// Starts each `Idempotency-Key`.
    feed: String,
    part_bytes: usize,
}

/// A 413 reply to a request with several rows.
struct OversizedPart {
    byte_count: usize,
}

impl Receiver {
    pub fn new(url: Url, headers: HeaderMap, feed: String) -> Result<Self> {
        let mut builder = reqwest::Client::builder()
            .default_headers(headers)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none());
        if url.scheme() == "http" {
            // Loading the system's roots fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.build().context("cannot set up TLS")?,
            url,
            feed,
            part_bytes: MAX_PART_BYTES,
        })
    }

    /// Posts the JSON Lines at `path`, and returns once the receiver has accepted all of them.
    pub async fn post_epoch(
        &mut self,
        epoch: Epoch,
        baseline: Baseline,
        path: &Path,
    ) -> Result<()> {
        while let Err(OversizedPart { byte_count }) = self.post_parts(epoch, baseline, path).await?
        {
            self.part_bytes = byte_count / 2;
            print_diagnostic(format_args!(
                "the reply for epoch {epoch} has status 413; starting it over in parts of {} bytes",
                self.part_bytes
            ));
        }
        Ok(())
    }

    async fn post_parts(
        &self,
        epoch: Epoch,
        baseline: Baseline,
        path: &Path,
    ) -> Result<Result<(), OversizedPart>> {
        let (mut part_count, mut digest) = (0, 0);
        for rows in read_parts(path, self.part_bytes)? {
            (part_count, digest) = (part_count + 1, xxh3_64_with_seed(rows?.as_bytes(), digest));
        }
        for (part_index, rows) in read_parts(path, self.part_bytes)?.enumerate() {
            let (rows, mut key) = (rows?, format!("{}-{epoch}", self.feed));
            // A key must have one body, although these rows depend on the cluster's layout or its pruning.
            if part_count > 1 || baseline == Baseline::EmptyResults {
                key += &format!("-{digest:016x}-{part_index}");
            }
            let body = match part_count {
                1 => format!(r#"{{"epoch":{epoch},"changes":{}}}"#, sort_rows(&rows)?),
                _ => format!(
                    r#"{{"epoch":{epoch},"part":{part_index},"part_count":{part_count},"changes":[{}]}}"#,
                    rows.trim_end().replace('\n', ",")
                ),
            };
            let is_divisible = rows.lines().nth(1).is_some();
            if !self.post_body(epoch, &key, body, is_divisible).await {
                return Ok(Err(OversizedPart {
                    byte_count: rows.len(),
                }));
            }
        }
        Ok(Ok(()))
    }

    /// Repeats a request until it gets a 2xx reply. Returns `false` after a 413 reply if `body` `is_divisible`.
    async fn post_body(&self, epoch: Epoch, key: &str, body: String, is_divisible: bool) -> bool {
        let (mut backoff, mut timeout) = (Backoff::default(), MIN_REQUEST_TIMEOUT);
        loop {
            let request = (self.http.post(self.url.clone()).timeout(timeout))
                .header(CONTENT_TYPE, "application/json")
                .header("idempotency-key", key)
                .body(body.clone());
            let error = match request.send().await.map(|response| response.status()) {
                Ok(status) if status.is_success() => return true,
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if is_divisible => return false,
                Ok(status) => anyhow!("the reply has status {status}"),
                Err(error) => {
                    if error.is_timeout() {
                        timeout = MAX_REQUEST_TIMEOUT.min(2 * timeout);
                    }
                    // The URL may hold a secret.
                    error.without_url().into()
                }
            };
            (backoff.wait_after(&error.context(format!("cannot post epoch {epoch}")))).await;
        }
    }
}

/// Returns the lines at `path` in parts of at most `part_bytes`, or of one longer line.
fn read_parts(
    path: &Path,
    part_bytes: usize,
) -> io::Result<impl Iterator<Item = io::Result<String>>> {
    let mut lines = BufReader::new(File::open(path)?).lines().peekable();
    Ok(std::iter::from_fn(move || {
        let mut part = String::new();
        while let Some(line) = lines.next_if(|line| {
            part.is_empty()
                || line
                    .as_ref()
                    .is_ok_and(|line| part.len() + line.len() < part_bytes)
        }) {
            match line {
                Ok(line) => part.extend([&line, "\n"]),
                Err(error) => return Some(Err(error)),
            }
        }
        (!part.is_empty()).then_some(Ok(part))
    }))
}

/// Returns the JSON array of `lines`, in an order that does not depend on the cluster's layout.
fn sort_rows(lines: &str) -> serde_json::Result<String> {
    let rows = lines.lines().map(serde_json::from_str);
    let mut changes: Vec<Change> = rows.collect::<Result<_, _>>()?;
    changes.sort_by_cached_key(|change| {
        let precedence = match change {
            Change::Reset | Change::Rename { .. } => 0,
            Change::ResultRemoved(_) => 1,
            _ => 2,
        };
        (precedence, serde_json::to_vec(change).ok())
    });
    serde_json::to_string(&changes)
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
            let changes = std::iter::once(rename.clone()).chain(rows);
            let lines = changes.map(|change| serde_json::to_string(&change).unwrap() + "\n");
            sort_rows(&String::from_iter(lines)).unwrap()
        });
        assert_eq!(bodies[0], bodies[1]);
        let changes: Vec<Change> = serde_json::from_str(&bodies[0]).unwrap();
        assert_eq!(changes[0], rename);
    }
}

//! The changes of one epoch.

use std::time::Duration;

use bytes::BytesMut;
use gyre_model::Epoch;
use gyre_model::api::{Change, ChangeSelection, END_OF_CHANGES};
use reqwest::Response;
use tokio::time::{Instant, timeout};

use crate::http::{encode_path, parse_json};
use crate::{Client, ClientError};

/// The least silence after which a reply counts as interrupted. The split of a huge community
/// searches all accounts, and may find no row for seconds.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads the changes of one epoch from one node, in bounded memory.
pub struct ChangeReader {
    client: Client,
    /// `None` after the last line.
    response: Option<Response>,
    buffer: BytesMut,
}

impl Client {
    /// Returns the `selection` of the changes of the complete `epoch`.
    ///
    /// # Errors
    ///
    /// Retries and fails as [`Client::request`] does.
    pub async fn get_changes(
        &self,
        epoch: Epoch,
        selection: &ChangeSelection,
    ) -> Result<Vec<Change>, ClientError> {
        parse_json(self.download_changes(epoch, selection).await?.as_bytes())
    }

    /// Like [`Self::get_changes`], for changes that may not fit in memory.
    pub async fn open_changes(
        &self,
        epoch: Epoch,
        selection: &ChangeSelection,
    ) -> Result<ChangeReader, ClientError> {
        self.open_reader(epoch, list_parameters(selection)).await
    }

    /// Like [`Self::open_changes`], for a reset and all rows of `epoch`. It needs no earlier epoch.
    pub async fn open_changes_from_empty(
        &self,
        epoch: Epoch,
        selection: &ChangeSelection,
    ) -> Result<ChangeReader, ClientError> {
        let mut parameters = list_parameters(selection);
        parameters.push(("from_empty", true.to_string()));
        self.open_reader(epoch, parameters).await
    }

    async fn open_reader(
        &self,
        epoch: Epoch,
        parameters: Vec<(&str, String)>,
    ) -> Result<ChangeReader, ClientError> {
        let path = encode_path(&format!("/v1/epochs/{epoch}/changes"), &[], parameters);
        Ok(ChangeReader {
            client: self.clone(),
            response: Some(self.open_stream(&path).await?),
            buffer: BytesMut::new(),
        })
    }

    /// Returns the changes as a JSON array.
    pub(crate) async fn download_changes(
        &self,
        epoch: Epoch,
        selection: &ChangeSelection,
    ) -> Result<String, ClientError> {
        let mut first_failure_time = None;
        loop {
            let mut reader = self.open_changes(epoch, selection).await?;
            let mut lines = String::new();
            let error = loop {
                match reader.read_lines().await {
                    Ok(Some(next_lines)) => lines += &next_lines,
                    Ok(None) => return Ok(format!("[{}]", lines.trim_end().replace('\n', ","))),
                    Err(error) => break error,
                }
            };
            let retry_time = first_failure_time.get_or_insert(Instant::now()).elapsed();
            if !error.is_transient() || retry_time >= self.retry_timeout() {
                return Err(error);
            }
        }
    }
}

impl ChangeReader {
    /// Returns zero or more further lines, each the JSON of a [`Change`], or `None` after the last.
    ///
    /// # Errors
    ///
    /// Returns a transient error if the reply is cut off. Another attempt may order the rows
    /// differently, so the caller must discard those that it has read.
    pub async fn read_lines(&mut self) -> Result<Option<String>, ClientError> {
        let Some(response) = &mut self.response else {
            return Ok(None);
        };
        let silence_timeout = self.client.attempt_timeout().max(MIN_SILENCE_TIMEOUT);
        let node_index = self.client.find_node_index(response);
        let chunk = (self.client).wait_for_reply(node_index, 0, silence_timeout, response.chunk());
        let Ok(Ok(Some(chunk))) = chunk.await else {
            self.client.leave_node(node_index);
            return Err(ClientError::Interrupted {
                url: response.url().origin().ascii_serialization(),
                reason: "the changes lack their last line".to_owned(),
            });
        };
        self.buffer.extend_from_slice(&chunk);
        let partial_length = chunk.iter().rev().position(|&byte| byte == b'\n');
        let length = partial_length.map_or(0, |it| self.buffer.len() - it);
        let mut lines = String::from_utf8(self.buffer.split_to(length).into())
            .map_err(|error| ClientError::InvalidReply(error.to_string()))?;
        if lines.lines().next_back() == Some(END_OF_CHANGES) {
            lines.truncate(lines.len() - END_OF_CHANGES.len() - 1);
            // A connection is reused only if its reply has been read to the end.
            _ = timeout(silence_timeout, response.chunk()).await;
            self.response = None;
        }
        Ok(Some(lines))
    }
}

/// Returns the query parameters of `selection`.
pub(crate) fn list_parameters(selection: &ChangeSelection) -> Vec<(&'static str, String)> {
    let results = (!selection.results.is_empty()).then(|| ("results", selection.results.join(",")));
    let min_rank_change = (selection.min_rank_change).map(|it| ("min_rank_change", it.to_string()));
    results.into_iter().chain(min_rank_change).collect()
}

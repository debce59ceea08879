//! Streamed replies that fail instead of hanging or ending early.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use gyre_model::api::EDGE_LIST_END_LINE;
use reqwest::Response;
use tokio::time::timeout;

use crate::{Client, ExportFormat};

/// The silence after which a download fails, even if its node answers probes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

const JSON_END_LINE: &[u8] = b"{\"end\":true}\n";

pub(crate) type Chunks = BoxStream<'static, io::Result<Bytes>>;

impl Client {
    /// Streams the body of `response`. After a silence of `probe_delay`, it fails if the node hangs.
    /// Any failure makes the client move on to the next node.
    pub(crate) fn stream_body(&self, response: Response, probe_delay: Duration) -> Chunks {
        let node_index = self.find_node_index(&response);
        let read_chunk = move |(client, mut response): (Self, Response)| async move {
            let result = match timeout(probe_delay, response.chunk()).await {
                Ok(result) => Ok(result),
                Err(_) => {
                    (client.wait_for_reply(node_index, 0, SILENCE_TIMEOUT, response.chunk())).await
                }
            };
            let chunk = (result.map_err(io::Error::other))
                .and_then(|chunk| chunk.map_err(io::Error::other))
                .inspect_err(|_| client.leave_node(node_index))?;
            Ok(chunk.map(|chunk| (chunk, (client, response))))
        };
        stream::try_unfold((self.clone(), response), read_chunk).boxed()
    }
}

/// Passes `chunks` on, and fails after the last unless they have the end line of `format`, because a
/// proxy can end a truncated body regularly. The end line of an edge list is removed.
pub(crate) fn check_export_end(chunks: Chunks, format: ExportFormat) -> Chunks {
    let end_line = match format {
        ExportFormat::Results | ExportFormat::ResultsWithDegrees => JSON_END_LINE,
        ExportFormat::Edges => EDGE_LIST_END_LINE,
    };
    let read_chunk = move |(mut chunks, mut tail): (Chunks, Vec<u8>)| async move {
        let Some(mut chunk) = chunks.try_next().await? else {
            let error = io::Error::new(io::ErrorKind::UnexpectedEof, "its last line is missing");
            return if tail == end_line {
                Ok(None)
            } else {
                Err(error)
            };
        };
        tail.extend_from_slice(&chunk[chunk.len().saturating_sub(end_line.len())..]);
        tail.drain(..tail.len().saturating_sub(end_line.len()));
        if format == ExportFormat::Edges
            && let Some(index) = tail.iter().position(|&byte| byte == end_line[0])
        {
            chunk.truncate(chunk.len().saturating_sub(tail.len() - index));
        }
        Ok(Some((chunk, (chunks, tail))))
    };
    stream::try_unfold((chunks, Vec::new()), read_chunk).boxed()
}

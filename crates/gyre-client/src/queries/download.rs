//! Streamed replies that fail instead of hanging or ending early.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use reqwest::Response;
use tokio::time::timeout;

use crate::Client;

/// The silence after which a download fails, even if its node answers probes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

const END_LINE: &[u8] = b"{\"end\":true}\n";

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

/// What shows that an export is whole. A proxy can end a truncated body regularly.
#[derive(Clone, Copy)]
pub(crate) enum ExportEnd {
    EndLine,
    LineCount(u64),
}

impl ExportEnd {
    /// Passes `chunks` on, and fails after the last unless they have this end.
    pub fn verify_chunks(self, chunks: Chunks) -> Chunks {
        let read_chunk = move |(mut chunks, mut line_count, mut tail): (Chunks, u64, Vec<u8>)| async move {
            if let Some(chunk) = chunks.try_next().await? {
                line_count += chunk.iter().filter(|&&byte| byte == b'\n').count() as u64;
                tail.extend_from_slice(&chunk[chunk.len().saturating_sub(END_LINE.len())..]);
                tail.drain(..tail.len().saturating_sub(END_LINE.len()));
                return Ok(Some((chunk, (chunks, line_count, tail))));
            }
            let message = match self {
                Self::EndLine if tail != END_LINE => "its last line is missing".to_owned(),
                Self::LineCount(expected_count) if line_count != expected_count => {
                    format!("expected {expected_count} lines, got {line_count}")
                }
                _ => return Ok(None),
            };
            Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
        };
        stream::try_unfold((chunks, 0, Vec::new()), read_chunk).boxed()
    }
}

//! Reading the input log.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use gyre_model::Epoch;
use gyre_model::api::SavedBatchHeader;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;

use crate::{Client, ClientError};

/// A retry repeats the current epoch, which can be large, so a reply outlasts a pause of this length.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// The number of consecutive replies that may break before they yield a new batch.
const MAX_FAILURE_COUNT: u32 = 5;

/// The saved batches of a range of epochs, in the order in which they apply.
pub struct SavedBatches {
    client: Client,
    epochs: RangeInclusive<Epoch>,
    reader: Option<Box<dyn AsyncRead + Send + Unpin>>,
    /// The node that `reader` reads from.
    node_index: usize,
    /// The epoch, partition and offset of the last returned batch.
    position: Option<(Epoch, u32, u64)>,
}

impl Client {
    /// Reads the input log of the sealed `epochs`, resuming on another node after a failure.
    pub fn read_saved_batches(&self, epochs: RangeInclusive<Epoch>) -> SavedBatches {
        SavedBatches {
            client: self.pin_history(),
            epochs,
            reader: None,
            node_index: 0,
            position: None,
        }
    }
}

impl SavedBatches {
    /// Returns the next batch that has events, for [`gyre_model::EventBatch`], or `None` at the end.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError`] if the epochs are pruned or no node completes the reply.
    pub async fn read_next(&mut self) -> Result<Option<(SavedBatchHeader, Vec<u8>)>, ClientError> {
        let mut failure_count = 0;
        loop {
            let mut reader = match self.reader.take() {
                Some(reader) => reader,
                None => {
                    let from_epoch = self
                        .position
                        .map_or(*self.epochs.start(), |(epoch, ..)| epoch);
                    let to_epoch = self.epochs.end();
                    let path = format!(
                        "/v1/events?format=batches&from_epoch={from_epoch}&to_epoch={to_epoch}"
                    );
                    let response = self.client.open_stream(&path).await?;
                    self.node_index = self.client.find_node_index(&response);
                    Box::new(StreamReader::new(
                        self.client.stream_body(response, PROBE_DELAY),
                    ))
                }
            };
            match read_frame(&mut reader).await {
                Ok((header, _)) if header.byte_count == 0 => return Ok(None),
                Ok((header, payload)) => {
                    self.reader = Some(reader);
                    let position = Some((header.epoch, header.partition, header.offset));
                    let batch = gyre_model::EventBatch::new(&payload)
                        .map_err(|error| ClientError::InvalidReply(error.to_string()))?;
                    // An empty batch has the same offset as its successor.
                    if position > self.position && batch.event_count() > 0 {
                        self.position = position;
                        return Ok(Some((header, payload)));
                    }
                }
                Err(error) if failure_count == MAX_FAILURE_COUNT => {
                    return Err(ClientError::InvalidReply(format!(
                        "the input log ended early: {error}"
                    )));
                }
                Err(_) => {
                    failure_count += 1;
                    self.client.leave_node(self.node_index);
                }
            }
        }
    }
}

async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<(SavedBatchHeader, Vec<u8>)> {
    let mut header_bytes = [0; SavedBatchHeader::ENCODED_BYTES];
    reader.read_exact(&mut header_bytes).await?;
    let header = SavedBatchHeader::decode(&header_bytes);
    let mut payload = vec![0; header.byte_count as usize];
    reader.read_exact(&mut payload).await?;
    Ok((header, payload))
}

//! Event files in the JSON Lines format.

use std::path::Path;

use anyhow::{Result, anyhow};
use gyre_client::EventBatch;
use gyre_model::{BatchWriter, EventFormat, LineError, parse_json_lines};

use super::blocks::{Block, BlockReader, Framing};
use super::source::{InputSource, can_read_twice};
use crate::parallel::map_in_parallel;
use crate::upload::CountedBatch;

type Batches<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// Returns the social job's events in `path` as batches, in order.
pub(crate) fn read_event_batches(path: &Path) -> Result<Batches<BatchWriter>> {
    parse_blocks(path, |text| parse_json_lines(&text))
}

/// Returns the events in `path` as validated batches of `format`, in order.
pub(crate) fn read_batches_to_send(
    path: &Path,
    format: EventFormat,
) -> Result<Batches<CountedBatch>> {
    parse_blocks(path, move |text| match format {
        EventFormat::Social => parse_json_lines(&text).map(CountedBatch::from),
        EventFormat::Json(events) => Ok(CountedBatch {
            event_count: events.count_events(&text)?,
            batch: EventBatch::from_json_lines(text),
        }),
    })
}

/// Applies `parse` to each block of lines. Lines from a pipe are parsed as they arrive.
fn parse_blocks<T: Send + 'static>(
    path: &Path,
    parse: impl Fn(Vec<u8>) -> Result<T, LineError> + Send + Sync + 'static,
) -> Result<Batches<T>> {
    let is_file = can_read_twice(path);
    let blocks = BlockReader::open(
        InputSource::open(path)?,
        if is_file {
            Framing::Lines
        } else {
            Framing::LiveLines
        },
    )?;
    let name = blocks.name.clone();
    let parse_block = move |block: Result<Block>| {
        let block = block?;
        parse(block.text).map_err(|error| {
            anyhow!(
                "{name}:{}: {}",
                block.first_line_number + error.line_number - 1,
                error.reason
            )
        })
    };
    Ok(if is_file {
        Box::new(map_in_parallel(blocks, parse_block))
    } else {
        Box::new(blocks.map(parse_block))
    })
}

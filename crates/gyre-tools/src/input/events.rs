//! Event files in the JSON Lines format.

use std::path::Path;

use anyhow::{Result, anyhow};
use gyre_model::{BatchWriter, parse_json_lines};

use super::blocks::{Block, BlockReader, Framing, can_read_twice};
use crate::parallel::map_in_parallel;

/// Returns the events of `path` as batches, in order. Lines from a pipe are returned as they arrive.
pub(crate) fn read_event_batches(
    path: &Path,
) -> Result<Box<dyn Iterator<Item = Result<BatchWriter>> + Send>> {
    let is_file = can_read_twice(path);
    let blocks = BlockReader::open(
        path,
        if is_file {
            Framing::Lines
        } else {
            Framing::LiveLines
        },
    )?;
    let name = blocks.name.clone();
    let parse_block = move |block: Result<Block>| {
        let block = block?;
        parse_json_lines(&block.text).map_err(|error| {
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

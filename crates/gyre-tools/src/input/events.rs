//! Event files in the JSON Lines format.

use std::path::Path;

use anyhow::{Result, anyhow};
use gyre_client::EventBatch;
use gyre_model::{BatchWriter, EventFormat, LineError, parse_json_lines, split_typed_lines};

use super::blocks::{Block, BlockReader, Framing};
use super::position::{PositionTracker, TextPosition};
use super::source::{InputSource, can_read_twice};
use crate::parallel::map_in_parallel;
use crate::upload::CountedBatch;

type Batches<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// Returns the social job's events in `path` as batches, in order.
pub(crate) fn read_event_batches(path: &Path) -> Result<Batches<BatchWriter>> {
    let batches = parse_blocks(open_blocks(path)?, parse_json_lines);
    Ok(Box::new(batches.map(|result| Ok(result?.1))))
}

/// Reads the events of a file or pipe as validated batches, in order.
pub(crate) struct EventReader {
    blocks: BlockReader,
    format: EventFormat,
    tracker: PositionTracker,
}

impl EventReader {
    pub fn open(path: &Path, format: EventFormat) -> Result<Self> {
        Ok(Self {
            blocks: open_blocks(path)?,
            format,
            tracker: PositionTracker::default(),
        })
    }

    /// Skips the text through the batch at `position`. Returns that batch and the number of skipped
    /// events, or `None` if the text is not the one that `position` describes.
    pub fn skip_through(&mut self, position: TextPosition) -> Result<Option<(EventBatch, u64)>> {
        let mut event_count = 0;
        while self.tracker.offset < position.start {
            let text = (self.blocks).read_lines_within(position.start - self.tracker.offset)?;
            if text.is_empty() {
                return Ok(None);
            }
            self.tracker.append_text(&text);
            event_count += split_typed_lines(&text).count() as u64;
        }
        let text = self.blocks.read_bytes(position.end - position.start)?;
        let mut is_same_text = self.tracker.append_text(&text) == position;
        // A last line without a line break has changed unless only whitespace was added to it.
        let mut is_line_complete = text.ends_with(b"\n");
        while is_same_text
            && !is_line_complete
            && let [byte] = self.blocks.read_bytes(1)?[..]
        {
            self.tracker.append_text(&[byte]);
            (is_same_text, is_line_complete) = (byte.is_ascii_whitespace(), byte == b'\n');
        }
        let parsed = (parse_batch(self.format, &text).ok()).filter(|_| is_same_text);
        Ok(parsed.map(|it| (it.batch, event_count + u64::from(it.event_count))))
    }

    /// Returns the remaining batches, each with its position.
    pub fn into_batches(mut self) -> Batches<(TextPosition, CountedBatch)> {
        let batches = parse_blocks(self.blocks, move |text| parse_batch(self.format, text));
        Box::new(batches.map(move |result| {
            let (text, batch) = result?;
            Ok((self.tracker.append_text(&text), batch))
        }))
    }
}

fn parse_batch(format: EventFormat, text: &[u8]) -> Result<CountedBatch, LineError> {
    match format {
        EventFormat::Social => parse_json_lines(text).map(CountedBatch::from),
        EventFormat::Json(events) => Ok(CountedBatch {
            event_count: events.count_events(text)?,
            batch: EventBatch::from_json_lines(text.to_vec()),
        }),
    }
}

fn open_blocks(path: &Path) -> Result<BlockReader> {
    let framing = if can_read_twice(path) {
        Framing::Lines
    } else {
        Framing::LiveLines
    };
    BlockReader::open(InputSource::open(path)?, framing)
}

/// Returns each block of lines with the result of `parse`. Lines from a pipe are parsed as they
/// arrive. An invalid line ends its block, and its error follows that block.
fn parse_blocks<T: Send + 'static>(
    blocks: BlockReader,
    parse: impl Fn(&[u8]) -> Result<T, LineError> + Send + Sync + 'static,
) -> Batches<(Vec<u8>, T)> {
    let name = blocks.name.clone();
    let parse_block = move |block: Result<Block>| {
        let mut block = match block {
            Ok(block) => block,
            Err(error) => return vec![Err(error)],
        };
        let error = match parse(&block.text) {
            Ok(parsed) => return vec![Ok((block.text, parsed))],
            Err(error) => error,
        };
        let lines = block.text.split_inclusive(|&byte| byte == b'\n');
        let valid_byte_count = lines.take(error.line_number - 1).map(<[u8]>::len).sum();
        block.text.truncate(valid_byte_count);
        let valid_lines = parse(&block.text).map(|parsed| Ok((block.text, parsed)));
        let line_number = block.first_line_number + error.line_number - 1;
        let error = anyhow!("{name}:{line_number}: {}", error.reason);
        valid_lines.into_iter().chain([Err(error)]).collect()
    };
    if blocks.framing == Framing::LiveLines {
        Box::new(blocks.flat_map(parse_block))
    } else {
        Box::new(map_in_parallel(blocks, parse_block).flatten())
    }
}

//! JSON Lines whose events are a user's own type.

use serde::de::DeserializeOwned;

use super::{LineError, describe_json_error};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The events that a job accepts.
#[derive(Clone, Copy, Debug)]
pub enum EventFormat {
    /// The events of the social job.
    Social,
    /// An application's own event type.
    Json(JsonEvents),
}

/// Validates JSON Lines against an application's event type.
#[derive(Clone, Copy, Debug)]
pub struct JsonEvents {
    check_line: fn(&[u8], usize) -> Result<(), LineError>,
}

impl JsonEvents {
    /// Creates the validator of the event type `E`.
    pub fn new<E: DeserializeOwned>() -> Self {
        Self {
            check_line: |line, line_number| parse_typed_line::<E>(line, line_number).map(drop),
        }
    }

    /// Returns the number of events in `body`.
    ///
    /// # Errors
    ///
    /// Returns the first line that is not an event.
    pub fn count_events(&self, body: &[u8]) -> Result<u32, LineError> {
        split_typed_lines(body).try_fold(0, |count, (line, line_number)| {
            self.check_line(line, line_number).map(|()| count + 1)
        })
    }

    /// Checks an item of [`split_typed_lines`].
    ///
    /// # Errors
    ///
    /// Fails if `line` is not an event.
    pub fn check_line(&self, line: &[u8], line_number: usize) -> Result<(), LineError> {
        (self.check_line)(line, line_number)
    }
}

/// Returns each line of `body` that is not blank, without a byte order mark, and its number.
pub fn split_typed_lines(body: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    (body.split(|&byte| byte == b'\n').zip(1..))
        .map(|(line, number)| (line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line), number))
        .filter(|(line, _)| !line.trim_ascii().is_empty())
}

/// Parses each line of `body` as an `E`. Blank lines, CRLF and a byte order mark are ignored.
pub fn parse_typed_lines<E: DeserializeOwned>(
    body: &[u8],
) -> impl Iterator<Item = Result<E, LineError>> {
    split_typed_lines(body).map(|(line, line_number)| parse_typed_line(line, line_number))
}

fn parse_typed_line<E: DeserializeOwned>(line: &[u8], line_number: usize) -> Result<E, LineError> {
    serde_json::from_slice(line).map_err(|error| LineError {
        line_number,
        reason: describe_json_error(&error),
    })
}

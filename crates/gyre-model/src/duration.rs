//! Durations as users write them, such as `7d` or `100ms`.

use std::time::Duration;

use humantime::DurationError;
use serde::{Deserialize, Deserializer};

/// Parses `text` in the syntax of the `humantime` crate.
///
/// # Errors
///
/// Fails if `text` is malformed, or exceeds [`Duration::MAX`].
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // humantime 2.4 panics if the fractions add up to exactly one second above `u64::MAX` seconds.
    std::panic::catch_unwind(|| humantime::parse_duration(text))
        .unwrap_or(Err(DurationError::NumberOverflow))
}

pub(crate) fn deserialize_optional_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    let parse_text = |text: String| {
        parse_duration(&text).map_err(|error| {
            serde::de::Error::custom(format!("{text:?} is not a duration: {error}"))
        })
    };
    Option::deserialize(deserializer)?
        .map(parse_text)
        .transpose()
}

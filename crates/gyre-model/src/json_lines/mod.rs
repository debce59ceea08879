//! Parsing of the JSON Lines input format.

mod fast_path;
mod typed;

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;

pub use self::typed::{EventFormat, JsonEvents, parse_typed_lines, split_typed_lines};
use crate::text_format::parse_account_id;
use crate::{AccountId, BatchWriter, GraphEvent};

/// The media type of JSON Lines.
pub const JSON_LINES_CONTENT_TYPE: &str = "application/x-ndjson";

/// A line of input is not a valid event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct LineError {
    /// The line, counted from 1, blank lines included.
    pub line_number: usize,
    /// What is wrong, naming the field if there is one.
    pub reason: String,
}

/// Parses all lines of `body` into one batch.
///
/// Blank lines, CRLF and a byte order mark are ignored. So are unknown fields, except in a seed event
/// or a deletion.
///
/// # Errors
///
/// Returns a [`LineError`] for the first invalid line.
pub fn parse_json_lines(body: &[u8]) -> Result<BatchWriter, LineError> {
    let mut writer = BatchWriter::new();
    let mut line_start = 0;
    let line_ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    for (index, line_end) in line_ends.enumerate() {
        parse_json_line(&body[line_start..line_end], index + 1, &mut writer)?;
        line_start = line_end + 1;
    }
    Ok(writer)
}

/// Appends the event on `line` to `writer`. A blank line appends nothing.
///
/// # Errors
///
/// Returns a [`LineError`] with `line_number`, and leaves `writer` unchanged, if the line is
/// invalid.
pub fn parse_json_line(
    line: &[u8],
    line_number: usize,
    writer: &mut BatchWriter,
) -> Result<(), LineError> {
    let result = match str::from_utf8(line) {
        Ok(line) if fast_path::append_event(line, writer).is_some() => Ok(()),
        Ok(line) => append_event(line, writer),
        Err(error) => Err(format!(
            "invalid UTF-8 at column {}",
            error.valid_up_to() + 1
        )),
    };
    result.map_err(|reason| LineError {
        line_number,
        reason,
    })
}

/// Returns the [`LineError::reason`] for the `error` of parsing one line.
fn describe_json_error(error: &serde_json::Error) -> String {
    const MAX_CHARACTERS: usize = 400;
    // serde_json sees one line, so its own line number is always 1.
    let cause = error.to_string().replace(" at line 1 column", " at column");
    let subject = if error.is_data() { "event" } else { "JSON" };
    format!("invalid {subject}: {:.MAX_CHARACTERS$}", Excerpt(&cause))
}

/// The known fields of a line. They stay unparsed until the type says which of them apply.
#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    r#type: Option<&'a RawValue>,
    #[serde(borrow)]
    source: Option<&'a RawValue>,
    #[serde(borrow)]
    target: Option<&'a RawValue>,
    #[serde(borrow)]
    topics: Option<&'a RawValue>,
}

/// The general parser. Its error is the reason why `line` is invalid.
fn append_event(line: &str, writer: &mut BatchWriter) -> Result<(), String> {
    let line = line.strip_prefix('\u{feff}').unwrap_or(line);
    match line.trim_ascii_start().as_bytes().first() {
        None => return Ok(()),
        Some(b'{') => {}
        Some(_) => {
            let excerpt = Excerpt(line);
            return Err(format!("expected one JSON object per line, got {excerpt}"));
        }
    }
    let fields: Fields = serde_json::from_str(line).map_err(|error| describe_json_error(&error))?;

    let event_type = require_field("type", fields.r#type)?;
    let source = || parse_id_field("source", fields.source);
    let target = || parse_id_field("target", fields.target);
    let only_source = |explanation| check_account_fields(line, explanation).and_then(|()| source());
    let seed =
        || only_source("a seed event has no options, because a job has one set of equal seeds");
    let graph_event = match parse_string(event_type).as_deref() {
        Some("message") => {
            return append_message(source()?, require_field("topics", fields.topics)?, writer);
        }
        Some("follow") => GraphEvent::Follow {
            source: source()?,
            target: target()?,
        },
        Some("unfollow") => GraphEvent::Unfollow {
            source: source()?,
            target: target()?,
        },
        Some("add_seed") => GraphEvent::AddSeed { source: seed()? },
        Some("remove_seed") => GraphEvent::RemoveSeed { source: seed()? },
        Some("delete_account") => GraphEvent::DeleteAccount {
            source: only_source("a deletion has no options, and removes all edges of \"source\"")?,
        },
        _ => {
            return Err(format!(
                "\"type\" must be follow, unfollow, message, add_seed, remove_seed or delete_account, got {}",
                Excerpt(event_type)
            ));
        }
    };
    writer.push_graph_event(graph_event);
    Ok(())
}

/// All fields that a seed event or a deletion may have. `GET /v1/events` adds the last three.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "only the names are checked")]
struct AccountFields {
    r#type: IgnoredAny,
    source: Option<IgnoredAny>,
    epoch: Option<IgnoredAny>,
    partition: Option<IgnoredAny>,
    offset: Option<IgnoredAny>,
}

/// Fails with `explanation` if the event on `line` has an unknown field, because its sender may expect
/// that field to restrict the event's effect.
fn check_account_fields(line: &str, explanation: &str) -> Result<(), String> {
    serde_json::from_str::<AccountFields>(line)
        .map(drop)
        .map_err(|error| format!("{}; {explanation}", describe_json_error(&error)))
}

fn require_field<'a>(name: &str, value: Option<&'a RawValue>) -> Result<&'a str, String> {
    value
        .map(RawValue::get)
        .ok_or_else(|| format!("\"{name}\" is missing or null"))
}

/// Returns the content of the JSON value `json` if it is a string.
fn parse_string(json: &str) -> Option<Cow<'_, str>> {
    let content = json.strip_prefix('"')?.strip_suffix('"')?;
    if content.contains('\\') {
        serde_json::from_str(json).ok()
    } else {
        Some(Cow::Borrowed(content))
    }
}

fn parse_id_field(name: &str, value: Option<&RawValue>) -> Result<AccountId, String> {
    let json = require_field(name, value)?;
    parse_account_id(parse_string(json).as_deref().unwrap_or(json)).ok_or_else(|| {
        let excerpt = Excerpt(json);
        let number = json.trim_matches('"');
        let remedy = if number.contains(['e', 'E']) && number.parse::<f64>().is_ok() {
            "; a spreadsheet or a floating-point number has rounded this id, so send the original digits"
        } else {
            ""
        };
        format!("\"{name}\" must be an unsigned 64-bit integer, got {excerpt}{remedy}")
    })
}

fn append_message(source: AccountId, json: &str, writer: &mut BatchWriter) -> Result<(), String> {
    let topics = serde_json::Deserializer::from_str(json)
        .deserialize_seq(TopicListVisitor)
        .map_err(|_| {
            let excerpt = Excerpt(json);
            format!(
                "\"topics\" must be an array of at most {} Unicode strings, got {excerpt}",
                crate::MAX_TOPICS_PER_MESSAGE
            )
        })?;
    writer
        .push_message(source, topics.iter().map(|topic| &topic.0))
        .map_err(|error| error.to_string())
}

type TopicList<T> = smallvec::SmallVec<[T; 4]>;

#[derive(Deserialize)]
struct Topic<'a>(#[serde(borrow)] Cow<'a, str>);

/// Reads at most `MAX_TOPICS_PER_MESSAGE` topics; serde_json then rejects any that remain.
struct TopicListVisitor;

impl<'a> Visitor<'a> for TopicListVisitor {
    type Value = TopicList<Topic<'a>>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array of strings")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut topics = Self::Value::new();
        while topics.len() < crate::MAX_TOPICS_PER_MESSAGE
            && let Some(topic) = elements.next_element()?
        {
            topics.push(topic);
        }
        Ok(topics)
    }
}

/// Displays the start of untrusted text, with control characters escaped. The precision is the
/// number of characters.
struct Excerpt<'a>(&'a str);

impl fmt::Display for Excerpt<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let max_count = formatter.precision().unwrap_or(48);
        let mut characters = self.0.chars();
        for character in characters.by_ref().take(max_count) {
            if character.is_control() {
                write!(formatter, "{}", character.escape_default())?;
            } else {
                write!(formatter, "{character}")?;
            }
        }
        formatter.write_str(characters.next().map_or("", |_| "..."))
    }
}

//! Formatting for terminals and programs.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};

use comfy_table::{Table, presets};
use gyre_model::api::ResultSummary;
use gyre_model::{Summary, TopicCount};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::value::RawValue;

use crate::terminal::escape_controls;

/// Writes a line about what a command did to standard output. A closed pipe is not an error, so that
/// the command finishes its work and keeps its exit code.
///
/// # Errors
///
/// Returns any other error of the write.
pub fn print_outcome(text: impl Display) -> io::Result<()> {
    print_line(text).or_else(ignore_closed_pipe)
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if that fails.
pub fn print_diagnostic(text: impl Display) {
    _ = writeln!(io::stderr(), "{}", escape_controls(&text.to_string()));
}

pub(crate) fn ignore_closed_pipe(error: io::Error) -> io::Result<()> {
    match error.kind() {
        io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    }
}

/// Writes a line to standard output. The error of a closed pipe ends the command with success, so
/// a command with work left uses [`print_outcome`] or `ignore_closed_pipe`.
///
/// # Errors
///
/// Returns the error of the write.
pub fn print_line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape_controls(&text.to_string()))
}

pub(crate) fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints `value` as JSON if `is_json` is set, and otherwise `text`.
pub(crate) fn print_report(
    is_json: bool,
    value: &impl serde::Serialize,
    text: impl Display,
) -> io::Result<()> {
    if is_json {
        print_json(value)
    } else {
        print_line(text)
    }
}

/// Escapes line breaks, tabs and invisible characters too, so that untrusted `text` stays in its cell.
pub(crate) fn escape_text(text: &str) -> String {
    text.escape_debug().to_string()
}

/// Returns equivalent JSON without the control characters that JSON allows in a string.
pub(crate) fn escape_json(json: &RawValue) -> String {
    escape_controls(json.get()).into_owned()
}

pub(crate) fn format_result_summaries(results: &BTreeMap<String, ResultSummary>) -> String {
    let rows = results.iter().map(|(name, result)| {
        let row_count = HumanCount(result.row_count).to_string();
        [
            escape_text(name),
            row_count,
            format!("{:016x}", result.digest),
        ]
    });
    format_table(["RESULT", "ROWS", "DIGEST"], rows)
}

pub(crate) fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table
        .column_iter_mut()
        .for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub(crate) fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| escape_text(&value.to_string()))
}

pub(crate) fn format_topics(topics: &[TopicCount]) -> String {
    let format_topic = |row: &TopicCount| format!("{} ({})", escape_text(&row.topic), row.count);
    topics
        .iter()
        .map(format_topic)
        .collect::<Vec<_>>()
        .join(", ")
}

pub(crate) fn format_counts(summary: &Summary) -> String {
    let content = &summary.content;
    format!(
        "{} events, {} edges, {} accounts, {} communities",
        HumanCount(content.event_count),
        HumanCount(content.edge_count),
        HumanCount(content.account_count),
        HumanCount(content.community_count),
    )
}

/// Returns a bar that counts events on standard error, if that is a terminal.
pub(crate) fn create_progress_bar(event_count: Option<u64>) -> ProgressBar {
    let (bar, template) = match event_count {
        Some(count) => (
            ProgressBar::new(count),
            "{wide_bar} {human_pos}/{human_len} events, {per_sec:0}, {eta} left",
        ),
        None => (
            ProgressBar::no_length(),
            "{spinner} {human_pos} events, {per_sec:0}",
        ),
    };
    bar.with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_finish(indicatif::ProgressFinish::AndClear)
}

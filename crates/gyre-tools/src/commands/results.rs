//! `query` and `watch` for the named results of a user's job.

use anyhow::Result;
use gyre_client::{Client, EpochSelector, SubscriptionEvent, SubscriptionOptions};
use gyre_model::Epoch;
use gyre_model::api::{Change, Complete, JobSummary};
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::watch::WatchedRangeArgs;
use crate::changes::{WatchedChangeArgs, format_change};
use crate::connection::ConnectionArgs;
use crate::output::{escape_json, format_result_summaries, print_json, print_line, print_report};

/// The arguments of `query` in a job with its own events.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre query                       # the latest summary, which lists the results
  gyre query NAME                  # all rows of a result
  gyre query NAME 42 --epoch 1200 --json
  gyre query NAME 42 --provisional")]
pub struct JobQueryArgs {
    /// The result [default: print the summary]
    name: Option<String>,
    #[command(flatten)]
    selection: KeySelection,
    /// Epoch number, or latest
    #[arg(long, default_value = "latest", conflicts_with = "provisional")]
    epoch: EpochSelector,
    /// Print JSON, one page per line
    #[arg(long)]
    json: bool,
    /// Read what the node knows; latest may lag. Without tokens, it needs no metadata quorum
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl JobQueryArgs {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.connect()?;
        let client = client.with_stale_reads(self.allow_stale);
        if let Some(name) = &self.name {
            return (self
                .selection
                .print_result(&client, name, self.epoch, self.json))
            .await;
        }
        let summary = client.get_job_summary(self.epoch).await?;
        Ok(print_report(
            self.json,
            &summary,
            format!(
                "epoch {}: {} events\n\n{}",
                summary.epoch,
                HumanCount(summary.totals.event_count),
                format_result_summaries(&summary.totals.results)
            ),
        )?)
    }
}

const TRUNCATION_NOTE: &str = " (only the first values)";

/// The part of a result to print.
#[derive(clap::Args)]
pub(super) struct KeySelection {
    /// The key: the text of a string, or else JSON [default: print all rows]
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    /// Print the estimate of the epochs in flight
    #[arg(long, requires = "key")]
    provisional: bool,
}

impl KeySelection {
    /// Prints the selected part of the result `name`. All pages are from the epoch of the first.
    ///
    /// As text, each line has a value, after its key and a tab if all rows are selected. An estimate
    /// starts with a line that labels it.
    pub async fn print_result(
        &self,
        client: &Client,
        name: &str,
        mut epoch: EpochSelector,
        is_json: bool,
    ) -> Result<()> {
        if let Some(key) = self.key.as_ref().filter(|_| self.provisional) {
            let estimate = client.get_provisional_values(name, key).await?;
            let mut label = format!("epoch {} provisional", estimate.epoch);
            label.extend(
                estimate
                    .iteration
                    .map(|iteration| format!("  iteration {iteration}")),
            );
            label.extend(estimate.is_truncated.then_some(TRUNCATION_NOTE));
            let lines = [vec![label], format_values(&estimate.values)].concat();
            return print_page(&estimate, lines, is_json);
        }
        let mut after = None;
        loop {
            let (page_epoch, next_after) = if let Some(key) = &self.key {
                let page = client.get_result_values(epoch, name, key, after).await?;
                print_page(&page, format_values(&page.value.values), is_json)?;
                (page.epoch, page.value.next_after)
            } else {
                let page = client.list_result_rows(epoch, name, after).await?;
                let lines =
                    page.value.rows.iter().map(|row| {
                        format!("{}\t{}", escape_json(&row.key), escape_json(&row.value))
                    });
                print_page::<Complete<_>>(&page, lines.collect(), is_json)?;
                (page.epoch, page.value.next_after)
            };
            if next_after.is_none() {
                return Ok(());
            }
            (epoch, after) = (page_epoch.into(), next_after);
        }
    }
}

fn format_values(values: &[Box<RawValue>]) -> Vec<String> {
    values.iter().map(|value| escape_json(value)).collect()
}

fn print_page<T: Serialize>(page: &T, lines: Vec<String>, is_json: bool) -> Result<()> {
    if is_json {
        print_json(page)?;
    } else if !lines.is_empty() {
        print_line(lines.join("\n"))?;
    }
    Ok(())
}

/// The arguments of `watch` in a job with its own events.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre watch
  gyre watch --key NAME/42         # also that key's estimates and final values
  gyre watch --results NAME        # also the rows that a result gains and loses
  gyre watch --from-epoch 0 --count 10 --json")]
pub struct JobWatchArgs {
    #[command(flatten)]
    range: WatchedRangeArgs,
    /// Also show this key of a result; can be repeated
    #[arg(long = "key", value_name = "NAME/KEY")]
    keys: Vec<String>,
    #[command(flatten)]
    changes: WatchedChangeArgs,
    /// Print one JSON object per event
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// The values of one key in a `provisional` event, or in the `keys` of a `complete` event.
#[derive(Deserialize)]
struct KeyValues {
    result: String,
    key: Box<RawValue>,
    values: Box<RawValue>,
    /// Set in a `complete` event if the key has more values.
    next_after: Option<String>,
    /// Set in a `provisional` event if the key has more values.
    #[serde(default)]
    is_truncated: bool,
}

impl std::fmt::Display for KeyValues {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (key, values) = (escape_json(&self.key), escape_json(&self.values));
        let is_truncated = self.is_truncated || self.next_after.is_some();
        let note = if is_truncated { TRUNCATION_NOTE } else { "" };
        write!(formatter, "{} {key}: {values}{note}", self.result)
    }
}

impl JobWatchArgs {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.discover_cluster().await?.client;
        let mut subscription = client.subscribe(SubscriptionOptions {
            keys: self.keys,
            changes: self.changes.to_selection(),
            ..self.range.to_options()
        });
        let mut complete_count = 0;
        while !self.range.is_finished(complete_count) {
            let event = subscription
                .read_next_as::<Box<RawValue>, Box<RawValue>>()
                .await?;
            complete_count += u64::from(matches!(event, SubscriptionEvent::Complete(_)));
            match event {
                SubscriptionEvent::Complete(json) | SubscriptionEvent::Provisional(json)
                    if self.json =>
                {
                    print_line(json)
                }
                SubscriptionEvent::Complete(json) => print_line(format_complete_event(json.get())?),
                SubscriptionEvent::Provisional(json) => print_line(format_estimate(json.get())?),
            }?;
        }
        Ok(())
    }
}

fn format_complete_event(json: &str) -> Result<String> {
    #[derive(Deserialize)]
    struct AddedRows {
        #[serde(default)]
        keys: Vec<KeyValues>,
        #[serde(default)]
        changes: Vec<Change>,
    }

    let JobSummary { epoch, totals, .. } = serde_json::from_str(json)?;
    let mut text = format!(
        "epoch {epoch} complete     {} events",
        HumanCount(totals.event_count)
    );
    for (name, result) in &totals.results {
        text += &format!(", {name} {} rows", HumanCount(result.row_count));
    }
    let AddedRows { keys, changes } = serde_json::from_str(json)?;
    for key_values in keys {
        text += &format!("\n  {key_values}");
    }
    for change in &changes {
        text += &format!("\n{}", format_change(change));
    }
    Ok(text)
}

fn format_estimate(json: &str) -> Result<String> {
    #[derive(Deserialize)]
    struct Label {
        epoch: Epoch,
        iteration: u32,
    }

    let Label { epoch, iteration } = serde_json::from_str(json)?;
    let key_values: KeyValues = serde_json::from_str(json)?;
    Ok(format!(
        "epoch {epoch} provisional  iteration {iteration:<2}  {key_values}"
    ))
}

#[cfg(test)]
mod tests {
    use super::KeyValues;

    #[test]
    fn watched_key_says_that_it_omits_values() {
        for (field, expected) in [
            (r#""next_after":null"#, "a 1: [2]"),
            (r#""next_after":"00""#, "a 1: [2] (only the first values)"),
            (r#""is_truncated":true"#, "a 1: [2] (only the first values)"),
        ] {
            let json = format!(r#"{{"result":"a","key":1,"values":[2],{field}}}"#);
            let values: KeyValues = serde_json::from_str(&json).unwrap();
            assert_eq!(values.to_string(), expected);
        }
    }
}

//! Comparing a cluster's summaries with the reference.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use gyre_model::{Epoch, JobSettings, Summary};
use gyre_reference::{EventChunk, Reference};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::Value;

use crate::output::{
    create_progress_bar, escape_text, format_counts, ignore_closed_pipe, print_json, print_line,
};

/// Feeds the reference and prints the result for each epoch that has a summary to check.
pub(super) struct EpochVerifier {
    reference: Reference,
    summaries: BTreeMap<Epoch, Summary>,
    prints_json: bool,
    mismatch_count: usize,
    progress_bar: ProgressBar,
}

#[derive(Serialize)]
struct EpochComparison {
    epoch: Epoch,
    matches: bool,
    differences: Vec<Difference>,
}

#[derive(Serialize)]
struct Difference {
    field: String,
    cluster: Value,
    reference: Value,
}

impl EpochVerifier {
    /// Creates a checker for the cluster's `summaries`, of which there is at least one.
    pub fn new(
        settings: &JobSettings,
        summaries: BTreeMap<Epoch, Summary>,
        prints_json: bool,
    ) -> Self {
        let progress_bar = create_progress_bar(None);
        Self {
            reference: Reference::new(settings),
            summaries,
            prints_json,
            mismatch_count: 0,
            progress_bar,
        }
    }

    pub fn open_epoch(&self) -> Epoch {
        self.reference.open_epoch()
    }

    pub fn last_epoch(&self) -> Epoch {
        *self
            .summaries
            .keys()
            .next_back()
            .expect("summaries must not be empty")
    }

    /// Adds `chunk` to `epoch`, after finishing and checking all earlier epochs.
    pub fn apply_chunk(&mut self, epoch: Epoch, chunk: EventChunk) -> Result<()> {
        self.advance_to(epoch)?;
        self.progress_bar.inc(chunk.event_count());
        self.reference.apply_chunk(chunk);
        Ok(())
    }

    /// Checks the remaining epochs, and returns an error if any epoch differed.
    pub fn finish(mut self) -> Result<()> {
        self.advance_to(self.last_epoch() + 1)?;
        let (mismatch_count, epoch_count) = (self.mismatch_count, self.summaries.len());
        ensure!(
            mismatch_count == 0,
            "{mismatch_count} of {epoch_count} checked epochs differ from the reference"
        );
        Ok(())
    }

    fn advance_to(&mut self, open_epoch: Epoch) -> Result<()> {
        while self.open_epoch() < open_epoch {
            let epoch = self.reference.finish_epoch();
            let Some(summary) = self.summaries.get(&epoch) else {
                continue;
            };
            let expected_content = self.reference.compute_summary().content;
            let mut differences = Vec::new();
            let [cluster, reference] =
                [&summary.content, &expected_content].map(serde_json::to_value);
            collect_differences("", &cluster?, &reference?, &mut differences);
            let comparison = EpochComparison {
                epoch,
                matches: differences.is_empty(),
                differences,
            };
            self.mismatch_count += usize::from(!comparison.matches);
            let printed = self.progress_bar.suspend(|| {
                if self.prints_json {
                    print_json(&comparison)
                } else {
                    print_line(format_comparison(&comparison, summary))
                }
            });
            // A closed standard output must not turn a mismatch into success.
            printed.or_else(ignore_closed_pipe)?;
        }
        Ok(())
    }
}

fn collect_differences(
    field: &str,
    cluster: &Value,
    reference: &Value,
    differences: &mut Vec<Difference>,
) {
    if let Value::Object(members) = reference {
        for (name, member) in members {
            let field = if field.is_empty() {
                name.clone()
            } else {
                format!("{field}.{name}")
            };
            collect_differences(&field, &cluster[name], member, differences);
        }
    } else if cluster != reference {
        differences.push(Difference {
            field: field.to_owned(),
            cluster: cluster.clone(),
            reference: reference.clone(),
        });
    }
}

fn format_comparison(comparison: &EpochComparison, summary: &Summary) -> String {
    if comparison.matches {
        return format!(
            "epoch {} matches the reference: {}",
            comparison.epoch,
            format_counts(summary)
        );
    }
    let mut text = format!("epoch {} DIFFERS from the reference", comparison.epoch);
    for Difference {
        field,
        cluster,
        reference,
    } in &comparison.differences
    {
        let [cluster, reference] =
            [cluster, reference].map(|value| escape_text(&value.to_string().replace('"', "")));
        text += &format!("\n  {field}: cluster {cluster}, reference {reference}");
    }
    text
}

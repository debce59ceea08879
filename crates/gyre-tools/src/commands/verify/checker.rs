//! Comparing a cluster's summaries with the reference.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use gyre_model::api::ResultSummary;
use gyre_model::{Epoch, JobSettings, Summary, SummaryContent};
use gyre_reference::{EventChunk, Reference, ViewResult};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::Value;

use super::views::describe_views;
use super::{ExtensionFactory, ExtensionReplay};
use crate::output::{
    create_progress_bar, escape_text, format_counts, ignore_closed_pipe, print_json, print_line,
};

/// Feeds the reference and prints the result for each epoch that has a summary to check, or whose
/// event count differs.
pub(super) struct EpochVerifier {
    reference: Reference,
    /// Present if the summaries have named results that are to be checked.
    extension: Option<Box<dyn ExtensionReplay>>,
    summaries: BTreeMap<Epoch, Summary>,
    /// The cluster's views at some epochs of `summaries`.
    pub views: BTreeMap<Epoch, Vec<ViewResult>>,
    /// The cluster's event counts, which reveal lost and repeated events that change no result.
    event_counts: BTreeMap<Epoch, u64>,
    /// The number of events in the reference's open epoch.
    open_event_count: u64,
    prints_json: bool,
    reported_epoch_count: usize,
    mismatch_count: usize,
    progress_bar: ProgressBar,
}

#[derive(Serialize)]
struct EpochComparison {
    epoch: Epoch,
    matches: bool,
    differences: Vec<Difference>,
    /// The named results of an extended job, under `--built-in-only`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_results: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    checked_views: Vec<String>,
}

#[derive(Serialize)]
struct Difference {
    field: String,
    cluster: Value,
    reference: Value,
}

impl EpochVerifier {
    /// Creates a checker for the cluster's `summaries`, of which there is at least one.
    ///
    /// Without `start_extension`, their named results are not checked.
    pub fn new(
        settings: &JobSettings,
        summaries: BTreeMap<Epoch, Summary>,
        start_extension: Option<&ExtensionFactory>,
        prints_json: bool,
    ) -> Result<Self> {
        let last_summary = summaries.values().rfind(|it| !it.results.is_empty());
        let extension = start_extension.zip(last_summary).map(|(start_extension, summary)| {
            let names = Vec::from_iter(summary.results.keys().map(String::as_str));
            start_extension(settings, &names).with_context(|| {
                format!(
                    "cannot recompute the results {names:?} of epoch {}; run `verify` with the binary \
                     that computed them, or pass --built-in-only",
                    summary.epoch
                )
            })
        });
        let progress_bar = create_progress_bar(None);
        Ok(Self {
            reference: Reference::new(settings),
            extension: extension.transpose()?,
            summaries,
            views: BTreeMap::new(),
            event_counts: BTreeMap::new(),
            open_event_count: 0,
            prints_json,
            reported_epoch_count: 0,
            mismatch_count: 0,
            progress_bar,
        })
    }

    /// Adds `event_counts` of the cluster. Those up to [`Self::last_epoch`] are checked.
    pub fn add_event_counts(
        &mut self,
        event_counts: impl IntoIterator<Item = (Epoch, u64)>,
    ) -> Result<()> {
        for (epoch, event_count) in event_counts {
            let first_count = *self.event_counts.entry(epoch).or_insert(event_count);
            ensure!(
                first_count == event_count,
                "epoch {epoch} has two different event counts, {first_count} and {event_count}"
            );
        }
        Ok(())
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
        self.open_event_count += chunk.event_count();
        self.reference.apply_chunk(chunk);
        Ok(())
    }

    pub fn has_extension(&self) -> bool {
        self.extension.is_some()
    }

    /// Passes the events of the last chunk to the extension, as the `payload` of a batch.
    pub fn apply_payload(&mut self, event_count: u32, payload: Vec<u8>) {
        if let Some(extension) = &mut self.extension {
            extension.push_batch(event_count, payload);
        }
    }

    /// Checks the remaining epochs, and returns an error if any epoch differed.
    pub fn finish(mut self) -> Result<()> {
        self.advance_to(self.last_epoch() + 1)?;
        let (mismatch_count, epoch_count) = (self.mismatch_count, self.reported_epoch_count);
        ensure!(
            mismatch_count == 0,
            "{mismatch_count} of {epoch_count} checked epochs differ from the reference"
        );
        Ok(())
    }

    /// Compares the summary of the just finished `epoch`, or else its event count.
    fn compare_epoch(&mut self, epoch: Epoch) -> Result<EpochComparison> {
        let (mut differences, mut unchecked_results) = (Vec::new(), Vec::new());
        let expected_results = (self
            .extension
            .as_mut()
            .map(|it| it.finish_epoch())
            .transpose())
        .with_context(|| format!("cannot recompute the named results of epoch {epoch}"))?;
        let views = self.views.remove(&epoch).unwrap_or_default();
        if let Some(summary) = self.summaries.get(&epoch) {
            let expected_content = match views.is_empty() {
                true => self.reference.compute_summary().content,
                false => compare_views(&mut self.reference, &views, &mut differences),
            };
            let [cluster, reference] =
                [&summary.content, &expected_content].map(serde_json::to_value);
            collect_differences("", &cluster?, &reference?, &mut differences);
            match expected_results {
                Some(results) => compare_results(&summary.results, &results, &mut differences)?,
                None => unchecked_results.extend(summary.results.keys().cloned()),
            }
        } else if let Some(&event_count) = self.event_counts.get(&epoch) {
            let [cluster, reference] = [event_count, self.open_event_count].map(Value::from);
            collect_differences("event_count", &cluster, &reference, &mut differences);
        }
        Ok(EpochComparison {
            epoch,
            matches: differences.is_empty(),
            differences,
            unchecked_results,
            checked_views: views.into_iter().map(|view| view.definition.name).collect(),
        })
    }

    fn advance_to(&mut self, open_epoch: Epoch) -> Result<()> {
        while self.open_epoch() < open_epoch {
            let epoch = self.reference.finish_epoch();
            let comparison = self.compare_epoch(epoch)?;
            self.open_event_count = 0;
            let summary = self.summaries.get(&epoch);
            if comparison.matches && summary.is_none() {
                continue;
            }
            self.reported_epoch_count += 1;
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

/// Compares the cluster's `views` with those of `reference`, and returns its summary.
fn compare_views(
    reference: &mut Reference,
    views: &[ViewResult],
    differences: &mut Vec<Difference>,
) -> SummaryContent {
    let results = reference.compute_results();
    for view in views {
        let [cluster, expected] =
            describe_views(view, &reference.compute_view(&results, &view.definition));
        collect_differences(
            &format!("views.{}", view.definition.name),
            &cluster,
            &expected,
            differences,
        );
    }
    results.summary().content.clone()
}

fn compare_results(
    cluster: &BTreeMap<String, ResultSummary>,
    reference: &BTreeMap<String, ResultSummary>,
    differences: &mut Vec<Difference>,
) -> Result<()> {
    for (name, result) in cluster {
        let [cluster, reference] = [Some(result), reference.get(name)].map(serde_json::to_value);
        collect_differences(
            &format!("results.{name}"),
            &cluster?,
            &reference?,
            differences,
        );
    }
    Ok(())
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

fn format_comparison(comparison: &EpochComparison, summary: Option<&Summary>) -> String {
    if let Some(summary) = summary.filter(|_| comparison.matches) {
        let (epoch, mut counts) = (comparison.epoch, format_counts(summary));
        if !comparison.checked_views.is_empty() {
            counts += &format!(
                "; views: {}",
                escape_text(&comparison.checked_views.join(", "))
            );
        }
        if comparison.unchecked_results.is_empty() {
            return format!("epoch {epoch} matches the reference: {counts}");
        }
        let names = escape_text(&comparison.unchecked_results.join(", "));
        return format!(
            "the built-in results of epoch {epoch} match the reference: {counts}\n  \
             NOT CHECKED, because of --built-in-only: {names}"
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn create_results(digest: u64) -> BTreeMap<String, ResultSummary> {
        let row_count = 1;
        [("mutual".to_owned(), ResultSummary { row_count, digest })].into()
    }

    struct ConstantReplay;

    impl ExtensionReplay for ConstantReplay {
        fn push_batch(&mut self, _: u32, _: Vec<u8>) {}

        fn finish_epoch(&mut self) -> Result<BTreeMap<String, ResultSummary>> {
            Ok(create_results(7))
        }
    }

    #[test]
    fn named_result_that_differs_fails_the_check() {
        let settings = JobSettings::default();
        let factory: ExtensionFactory = Arc::new(|_, _| Ok(Box::new(ConstantReplay)));
        for digest in [7, 8] {
            let mut reference = Reference::new(&settings);
            reference.finish_epoch();
            let mut summary = reference.compute_summary();
            summary.results = create_results(digest);
            let verifier =
                EpochVerifier::new(&settings, [(0, summary)].into(), Some(&factory), true);
            assert_eq!(verifier.unwrap().finish().is_ok(), digest == 7);
        }
    }
}

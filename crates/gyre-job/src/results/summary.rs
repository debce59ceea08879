//! Each epoch's output: the event count, and the size and digest of every named result.
//!
//! The output is the base job's summary, if there is one, then an encoded [`JobTotals`],
//! then the length of that encoding as a little-endian `u32`.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream, codec,
};
use gyre_model::api::{ResultSummary, ResultTotals};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::PublishedResult;

/// Wrapping sums over a result's rows, or a change of them. They are independent of partitioning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Totals {
    row_count: i64,
    digest: u64,
}

impl Totals {
    /// Counts the addition or the removal of a row.
    pub fn record_change(&mut self, encoded_row: &[u8], is_addition: bool) {
        let sign = if is_addition { 1 } else { -1 };
        self.add(Self {
            row_count: sign,
            digest: xxh3_64(encoded_row).wrapping_mul(sign as u64),
        });
    }

    fn add(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

/// The totals of all results, or a change of them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct JobTotals {
    event_count: u64,
    results: Vec<Totals>,
}

impl JobTotals {
    fn new(result_count: usize, event_count: u64) -> Self {
        Self {
            event_count,
            results: vec![Totals::default(); result_count],
        }
    }

    fn add(&mut self, other: Self) {
        self.event_count += other.event_count;
        for (totals, change) in self.results.iter_mut().zip(other.results) {
            totals.add(change);
        }
    }
}

/// Builds the output of `dataflow` from `results`, after each epoch's record of `prefixes`.
pub(crate) fn build_summary(
    dataflow: &Dataflow,
    results: &[PublishedResult],
    prefixes: Option<&Stream<Vec<u8>>>,
) {
    let result_count = results.len();
    let mut changes =
        (dataflow.input()).map(move |batch| JobTotals::new(result_count, batch.event_count.into()));
    for (index, result) in results.iter().enumerate() {
        changes = changes.concat(&result.changes.map(move |change| {
            let mut totals = JobTotals::new(result_count, 0);
            totals.results[index] = change;
            totals
        }));
    }
    let changes = changes.gather(JobTotals::add);
    let mut builder = dataflow.root().new_operator("results.summary");
    let (output, payloads) = builder.new_output();
    let operator = Summarize {
        is_publisher: dataflow.worker_index() == 0,
        changes: builder.new_input(&changes),
        prefixes: prefixes.map(|prefixes| builder.new_input(prefixes)),
        output,
        totals: JobTotals::new(result_count, 0),
    };
    builder.run_every_epoch();
    builder.build(operator);
    dataflow.output(&payloads);
}

/// Returns the part of `output` that follows the summary of the base job.
pub(crate) fn find_encoded_totals(output: &[u8]) -> Option<&[u8]> {
    let (body, length) = output.split_last_chunk()?;
    body.get((body.len()).checked_sub(u32::from_le_bytes(*length) as usize)?..)
}

fn decode_job_totals(output: &[u8]) -> Result<JobTotals, DecodeError> {
    let encoding = find_encoded_totals(output);
    codec::decode(encoding.ok_or_else(|| DecodeError::new("the summary has no result totals"))?)
}

/// Decodes the event count from an `output` of any version of a job with named results.
pub(crate) fn decode_event_count(output: &[u8]) -> Result<u64, DecodeError> {
    Ok(decode_job_totals(output)?.event_count)
}

/// Decodes the event count and the summaries of the results with `names` from an epoch's `output`.
///
/// # Errors
///
/// Fails unless `output` is from a job with as many named results.
pub fn decode_totals(output: &[u8], names: &[&str]) -> Result<ResultTotals, DecodeError> {
    let totals = decode_job_totals(output)?;
    if totals.results.len() != names.len() {
        let count = totals.results.len();
        return Err(DecodeError::new(format!(
            "the summary has {count} results, expected {names:?}"
        )));
    }
    let summarize = |(&name, totals): (&&str, Totals)| {
        let summary = ResultSummary {
            row_count: totals.row_count as u64,
            digest: totals.digest,
        };
        (name.to_owned(), summary)
    };
    Ok(ResultTotals {
        event_count: totals.event_count,
        results: names.iter().zip(totals.results).map(summarize).collect(),
    })
}

struct Summarize {
    /// Whether this is worker 0. The others receive nothing.
    is_publisher: bool,
    changes: Input<JobTotals>,
    prefixes: Option<Input<Vec<u8>>>,
    output: Output<Vec<u8>>,
    totals: JobTotals,
}

impl Operator for Summarize {
    fn run(&mut self, context: &mut Context) {
        if !self.is_publisher {
            return;
        }
        self.totals.event_count = 0;
        for change in self.changes.take(context) {
            self.totals.add(change);
        }
        let prefix = self
            .prefixes
            .as_ref()
            .map(|input| input.take(context).concat());
        let mut payload = prefix.unwrap_or_default();
        let encoding = codec::encode(&self.totals);
        payload.extend(&encoding);
        payload.extend((encoding.len() as u32).to_le_bytes());
        self.output.send(payload);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        if self.is_publisher {
            writer.table(0).set_sole_record(&self.totals);
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.totals = codec::decode(value)?;
        Ok(())
    }
}

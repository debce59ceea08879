//! Compares announcements, summaries and query results with the reference.

use gyre_dataflow::Epoch;
use gyre_model::api::AccountRow;
use gyre_model::{CommunityRow, EventBatch, JobSettings, SummaryPayload, ViewCatalog};
use gyre_protocol::control::JobVersion;
use gyre_reference::{Reference, Results, ViewResult};

use super::InputHistory;
use gyre_model::api::{PathReply, PathRequest, RankReply, RankRequest};

use super::DAMPING_PERCENT;
use crate::{Scenario, Violation};

/// The expected results of every epoch that the cluster has claimed to have finished.
pub struct ResultHistory {
    partition_count: usize,
    reference: Reference,
    expected: Vec<Results>,
}

impl ResultHistory {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            partition_count: scenario.count_partitions(),
            reference: Reference::new(&scenario.job),
            expected: Vec::new(),
        }
    }

    /// Returns the expected results of `epoch`, whose input must have been delivered everywhere.
    pub fn compute_expected(
        &mut self,
        input: &InputHistory,
        epoch: Epoch,
    ) -> Result<&Results, Violation> {
        for next_epoch in self.reference.open_epoch()..=epoch {
            for partition in 0..self.partition_count {
                let Some(batches) = input.get_epoch(partition, next_epoch) else {
                    return Err(Violation::WrongResult(format!(
                        "epoch {epoch} finished before partition {partition} delivered epoch {next_epoch}"
                    )));
                };
                for batch in batches {
                    if let Some(catalog) = ViewCatalog::from_payload(&batch.payload) {
                        self.reference.apply_catalog(catalog);
                    }
                    let batch =
                        EventBatch::new(&batch.payload).expect("a client encoded the payload");
                    batch
                        .events()
                        .for_each(|event| self.reference.apply_event(&event));
                }
            }
            self.reference.finish_epoch();
            if next_epoch == self.expected.len() as Epoch {
                self.expected.push(self.reference.compute_results());
            }
        }
        Ok(&self.expected[epoch as usize])
    }

    /// Expects the results of `job`, run from epoch 0, in the epochs from its first one on.
    pub fn change_job(&mut self, input: &InputHistory, job: &JobVersion) -> Result<(), Violation> {
        if let Some(last_epoch) = job.first_epoch.checked_sub(1) {
            self.compute_expected(input, last_epoch)?;
        }
        self.expected.truncate(job.first_epoch as usize);
        self.reference =
            Reference::new(&JobSettings::from_toml(&job.job_file).expect("job_file is valid"));
        Ok(())
    }

    /// Returns the expected summary payload of the complete `epoch`.
    pub fn encode_summary(&self, epoch: Epoch) -> Vec<u8> {
        build_payload(&self.expected[epoch as usize]).encode()
    }

    /// Checks the payload of a summary.
    pub fn check_payload(
        &mut self,
        input: &InputHistory,
        epoch: Epoch,
        payload: &[u8],
    ) -> Result<(), Violation> {
        let expected = &build_payload(self.compute_expected(input, epoch)?);
        let actual = SummaryPayload::decode(payload).ok();
        compare_values("the summary", epoch, &actual.as_ref(), &Some(expected))
    }

    /// Returns the expected views of the complete `epoch`.
    pub fn get_views(&self, epoch: Epoch) -> &[ViewResult] {
        self.expected[epoch as usize].views()
    }

    /// Checks an account at the complete `epoch`.
    pub fn check_account(&self, epoch: Epoch, row: &AccountRow) -> Result<(), Violation> {
        let expected = self.expected[epoch as usize].get_account(row.account);
        compare_values(
            &format!("account {}", row.account),
            epoch,
            &[
                row.community,
                row.community_size,
                row.rank_units,
                row.in_degree,
                row.out_degree,
            ],
            &[
                expected.community,
                expected.community_size,
                expected.rank_units,
                expected.in_degree,
                expected.out_degree,
            ],
        )
    }

    /// Checks the `replies` to a rank query with [`DAMPING_PERCENT`] and to a path query.
    pub fn check_traversals(
        &self,
        epoch: Epoch,
        requests: &(RankRequest, PathRequest),
        replies: &(RankReply, PathReply),
    ) -> Result<(), Violation> {
        let results = &self.expected[epoch as usize];
        let expected = (
            results.compute_rank(&requests.0, DAMPING_PERCENT),
            results.find_path(&requests.1),
        );
        compare_values(&format!("{requests:?}"), epoch, replies, &expected)
    }

    /// Checks the community of `member` at the complete `epoch`.
    pub fn check_community(
        &self,
        epoch: Epoch,
        member: u64,
        row: &CommunityRow,
    ) -> Result<(), Violation> {
        let expected = self.expected[epoch as usize].get_community(member);
        compare_values(&format!("the community of {member}"), epoch, row, &expected)
    }
}

fn build_payload(results: &Results) -> SummaryPayload {
    SummaryPayload {
        content: results.summary().content.clone(),
        state_digests: results.get_state_digests().clone(),
        views: results.views().iter().map(ViewResult::summarize).collect(),
    }
}

pub fn compare_values<T: PartialEq + std::fmt::Debug>(
    name: &str,
    epoch: Epoch,
    actual: &T,
    expected: &T,
) -> Result<(), Violation> {
    if actual == expected {
        return Ok(());
    }
    Err(Violation::WrongResult(format!(
        "{name} at epoch {epoch} is {actual:?}, expected {expected:?}"
    )))
}

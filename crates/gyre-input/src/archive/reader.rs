//! Completes the reads that a partition's leader has referred to the archive.

use std::sync::Arc;
use std::time::Duration;

use gyre_archive::{Archive, ArchiveError, Task};
use gyre_log::partition::{ArchivedRange, PartitionResponse, RecordPage};
use gyre_protocol::input::LogError;
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Epoch, Instant, ServiceContext};

use super::POLL_INTERVAL;
use crate::router::PartitionResult;

const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// A failure is reported this late, because a worker's feed repeats its read at once.
const FAILURE_DELAY: Duration = Duration::from_millis(500);

/// How a read of the archive has ended.
pub(crate) enum ReadOutcome {
    Finished(PartitionResult),
    /// An object is missing, but an erasure may just have replaced it. The caller must ask the leader again.
    ChainInDoubt(ArchivedRange),
}

struct PendingRead<Owner> {
    owner: Owner,
    archived: ArchivedRange,
    /// Whether the leader has named the same replacement after an object was found missing.
    is_chain_confirmed: bool,
    task: Option<Task<RecordPage>>,
    /// Whether the store has answered that an object does not exist. No other failure implies pruning.
    is_missing: bool,
    /// The result at `deadline`.
    failure: LogError,
    deadline: Instant,
}

/// `Owner` tells the caller what a result belongs to.
pub(crate) struct ArchiveReader<Owner> {
    archive: Option<Arc<Archive>>,
    reads: Vec<PendingRead<Owner>>,
    read_pages: Metric,
    failed_reads: Metric,
}

impl<Owner> ArchiveReader<Owner> {
    pub fn new(context: &ServiceContext) -> Self {
        let register_counter = |name, help| context.metrics.register_counter(name, help, &[]);
        Self {
            archive: context.archive.clone(),
            reads: Vec::new(),
            read_pages: register_counter("archive_read_pages", "Pages read from the archive."),
            failed_reads: register_counter(
                "archive_failed_reads",
                "Reads from the archive that failed or timed out.",
            ),
        }
    }

    /// Replaces the archive. The reads in progress end with the previous one, and time out.
    pub fn set_archive(&mut self, archive: Option<Arc<Archive>>) {
        self.reads.iter_mut().for_each(|read| read.task = None);
        self.archive = archive;
    }

    pub fn start_read(
        &mut self,
        now: Instant,
        owner: Owner,
        archived: ArchivedRange,
        is_chain_confirmed: bool,
    ) {
        let ArchivedRange {
            partition,
            chain,
            range,
        } = archived;
        let archive = self.archive.as_ref();
        let task = archive.map(|archive| archive.read_page(partition, chain, range));
        let (reason, delay) = match task {
            Some(_) => ("the store did not answer in time", READ_TIMEOUT),
            None => (
                "archive_url is unset, or this node has no credentials for it",
                FAILURE_DELAY,
            ),
        };
        self.reads.push(PendingRead {
            owner,
            archived,
            is_chain_confirmed,
            task,
            is_missing: false,
            failure: LogError::Refused(format_failure(reason)),
            deadline: now + delay,
        });
    }

    /// Returns the finished reads. The epochs before `first_epoch` have been pruned.
    pub fn poll(&mut self, now: Instant, first_epoch: Epoch) -> Vec<(Owner, ReadOutcome)> {
        let mut results = Vec::new();
        for mut read in std::mem::take(&mut self.reads) {
            let epoch = read.archived.range.from_epoch;
            match read.task.as_mut().and_then(Task::take_result) {
                Some(Ok(page)) => {
                    self.read_pages.add(1);
                    results.push((
                        read.owner,
                        ReadOutcome::Finished(Ok(PartitionResponse::Records(page))),
                    ));
                }
                Some(Err(ArchiveError::Missing(_))) if epoch < first_epoch => {
                    results.push((
                        read.owner,
                        ReadOutcome::Finished(Err(LogError::Pruned { epoch })),
                    ));
                }
                Some(Err(ArchiveError::Missing(_))) if !read.is_chain_confirmed => {
                    results.push((read.owner, ReadOutcome::ChainInDoubt(read.archived)));
                }
                Some(Err(error)) => self.reads.push(PendingRead {
                    task: None,
                    is_missing: matches!(error, ArchiveError::Missing(_)),
                    failure: match error {
                        ArchiveError::Missing(_) | ArchiveError::Corrupt(_) => {
                            LogError::Lost(format_failure(error))
                        }
                        _ => LogError::Refused(format_failure(error)),
                    },
                    deadline: now + FAILURE_DELAY,
                    ..read
                }),
                // The leader may prune an object before this node's view says so.
                None if now >= read.deadline && read.is_missing && epoch < first_epoch => {
                    results.push((
                        read.owner,
                        ReadOutcome::Finished(Err(LogError::Pruned { epoch })),
                    ));
                }
                None if now >= read.deadline => {
                    self.failed_reads.add(1);
                    tracing::warn!(epoch, "{}", read.failure);
                    results.push((read.owner, ReadOutcome::Finished(Err(read.failure))));
                }
                None => self.reads.push(read),
            }
        }
        results
    }

    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        (!self.reads.is_empty()).then(|| now + POLL_INTERVAL)
    }
}

fn format_failure(reason: impl std::fmt::Display) -> String {
    format!("cannot read archived input: {reason}")
}

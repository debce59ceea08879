//! Copies runs from another node's store.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, StorePeerMessage};
use gyre_protocol::{Instant, NodeId};

use super::SLICE_LENGTH;
use super::directory::RunDirectory;
use super::pacing::{TransferMode, TransferPacer};
use super::run::{PendingFile, RunError, RunReader, RunVerifier, SealedRun};

/// The silence after which a download is interrupted.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);

/// The timeout doubles up to this value with each interruption. A store answers only between its
/// syncs, so on slow disks every reply can be late although both nodes work.
const MAX_TRANSFER_TIMEOUT: Duration = Duration::from_secs(32);

/// A transfer of consecutive runs. The receiver paces it by delaying its reads.
pub struct Download {
    source: NodeId,
    /// The runs that are not stored yet, oldest first. The first one is in transfer.
    runs: VecDeque<RunInfo>,
    file: Option<PendingFile>,
    requested_length: u64,
    verifier: Option<RunVerifier>,
    pacer: TransferPacer,
    /// The rate that the source has last stated for a repair.
    pub source_bytes_per_second: Option<u64>,
    timeout: Duration,
    deadline: Instant,
}

impl Download {
    /// Starts to copy `runs`, which are not empty, from `source`.
    ///
    /// If `interrupted` stopped within the first of `runs`, the transfer continues from there. Its
    /// source may have been another node, because a run's id and length determine its bytes.
    pub fn new(
        now: Instant,
        source: NodeId,
        runs: &[RunInfo],
        checkpoint_interval: Duration,
        interrupted: Option<Self>,
    ) -> Self {
        let byte_count = runs.iter().map(|run| run.byte_count).sum();
        let timeout = (interrupted.as_ref()).map_or(TRANSFER_TIMEOUT, |it| {
            MAX_TRANSFER_TIMEOUT.min(2 * it.timeout)
        });
        let resumed = interrupted.filter(|interrupted| interrupted.runs[0] == runs[0]);
        let file = resumed.and_then(|resumed| resumed.file);
        Self {
            source,
            runs: runs.iter().copied().collect(),
            requested_length: file.as_ref().map_or(0, PendingFile::length),
            file,
            verifier: None,
            pacer: TransferPacer::new(now, byte_count, checkpoint_interval),
            source_bytes_per_second: None,
            timeout,
            deadline: now + timeout,
        }
    }

    /// Returns the [origin](gyre_protocol::checkpoint::RunId::origin_epoch) of the run in transfer.
    pub fn get_origin_epoch(&self) -> Option<gyre_dataflow::Epoch> {
        self.runs.front().map(|run| run.id.origin_epoch)
    }

    /// Returns the node that the runs come from.
    pub fn source(&self) -> NodeId {
        self.source
    }

    /// Returns when [`Self::advance`] has work, or else when the download times out.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let Some(file) = self.file.as_ref().filter(|_| self.is_waiting()) else {
            return now;
        };
        let read_time = (self.pacer).get_read_time(now, self.requested_length - file.length());
        read_time
            .filter(|_| self.requested_length < self.runs[0].byte_count)
            .map_or(self.deadline, |read_time| read_time.min(self.deadline))
    }

    /// Returns whether the source has been silent for the timeout.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        self.is_waiting() && now >= self.deadline
    }

    /// Returns whether part of the run in transfer has yet to arrive.
    fn is_waiting(&self) -> bool {
        self.file
            .as_ref()
            .is_some_and(|file| file.length() < self.runs[0].byte_count)
    }

    /// Returns whether all runs have been stored.
    pub fn is_finished(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns the checkpoint that the run in transfer applies to.
    pub fn get_parent(&self) -> Option<CheckpointId> {
        self.runs.front()?.id.parent
    }

    /// Stores a chunk if it is the next one. Others belong to an interrupted download.
    pub fn handle_chunk(
        &mut self,
        now: Instant,
        run: RunId,
        offset: u64,
        data: &[u8],
    ) -> io::Result<()> {
        if let Some(file) = &mut self.file
            && (run, offset) == (self.runs[0].id, file.length())
        {
            file.append(data)?;
            self.requested_length = self.requested_length.max(file.length());
            self.deadline = now + self.timeout;
        }
        Ok(())
    }

    /// Passes the reads that are due to `send`, or verifies a slice of a run that has arrived.
    /// Returns the run once it is verified.
    ///
    /// # Errors
    ///
    /// [`RunError::Corrupt`] concerns the received copy, which has not been stored.
    pub fn advance(
        &mut self,
        now: Instant,
        directory: &RunDirectory,
        mode: TransferMode,
        mut send: impl FnMut(StorePeerMessage),
    ) -> Result<Option<SealedRun>, RunError> {
        let run = self.runs[0];
        self.pacer.mode = mode;
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                self.deadline = now + self.timeout;
                self.file.insert(directory.create_file(
                    "download",
                    run.id.origin_epoch,
                    run.byte_count,
                )?)
            }
        };
        if file.length() < run.byte_count {
            while self.requested_length < run.byte_count
                && let Some(length) = self.pacer.start_read(
                    now,
                    self.requested_length - file.length(),
                    run.byte_count - self.requested_length,
                )
            {
                let offset = self.requested_length;
                send(StorePeerMessage::Read {
                    run: run.id,
                    offset,
                    length: length as u32,
                    is_repair: matches!(mode, TransferMode::Repair { .. }),
                });
                self.requested_length += length;
            }
            return Ok(None);
        }
        let verifier = match &mut self.verifier {
            Some(verifier) => verifier,
            None => {
                let path = run.id.build_path(directory.path());
                let reader = RunReader::new(file.file().clone(), path, directory.owner(), run.id)?;
                self.verifier.insert(RunVerifier::new(reader))
            }
        };
        if !verifier.verify_slice(SLICE_LENGTH)? {
            return Ok(None);
        }
        self.runs.pop_front();
        self.requested_length = 0;
        self.verifier = None;
        let file = self.file.take().expect("the file was created above");
        Ok(Some(file.seal(run.id)))
    }
}

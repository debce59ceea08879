//! Copies runs from another node's store.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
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

/// The bytes of later runs at which reads pause until the first run is stored.
const MAX_BUFFERED_BYTES: u64 = 8 << 20;

/// A transfer of consecutive runs. The receiver paces it by delaying its reads.
///
/// The reads of later runs continue while the first one is verified and synced.
pub struct Download {
    source: NodeId,
    /// The runs that are not stored yet, oldest first. The first one is in transfer.
    runs: VecDeque<RunInfo>,
    file: Option<PendingFile>,
    /// Both lengths count from the start of the first run, and continue through the later ones.
    requested_length: u64,
    received_length: u64,
    /// The received bytes that follow those of `file`. No chunk spans two runs.
    buffered_chunks: VecDeque<Bytes>,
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
        let received_length = file.as_ref().map_or(0, PendingFile::length);
        Self {
            source,
            runs: runs.iter().copied().collect(),
            requested_length: received_length,
            received_length,
            buffered_chunks: VecDeque::new(),
            file,
            verifier: None,
            pacer: TransferPacer::new(now, byte_count, checkpoint_interval),
            source_bytes_per_second: None,
            timeout,
            deadline: now + timeout,
        }
    }

    /// Replaces the runs that have not been requested by those of a later `offer` of the source, and
    /// returns whether that leads through the checkpoints that the download depends on.
    pub fn extend_to_offer(&mut self, offer: &[RunInfo]) -> bool {
        let last_byte = self.locate_byte(self.requested_length.saturating_sub(1));
        let find_position = |runs: &[RunInfo], run: RunInfo| {
            (runs.iter()).position(|it| it.id.checkpoint == run.id.checkpoint)
        };
        let runs = self.runs.make_contiguous();
        if let Some((run, _)) = last_byte
            && let Some(position) = find_position(runs, run)
            && let Some(offer_position) = find_position(offer, run)
            && find_position(offer, runs[runs.len() - 1]).is_some()
        {
            self.runs.truncate(position + 1);
            self.runs.extend(&offer[offer_position + 1..]);
            return true;
        }
        false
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
        if !self.is_waiting() {
            return now;
        }
        let read_time = (self.pacer).get_read_time(now, self.count_outstanding_bytes());
        read_time
            .filter(|_| self.find_next_read().is_some())
            .map_or(self.deadline, |read_time| read_time.min(self.deadline))
    }

    /// Returns whether the source has been silent for the timeout.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        self.is_waiting() && now >= self.deadline
    }

    /// Returns whether part of the first run has yet to arrive, and all that has is stored.
    fn is_waiting(&self) -> bool {
        self.file.is_some()
            && self.buffered_chunks.is_empty()
            && self.received_length < self.runs[0].byte_count
    }

    fn count_outstanding_bytes(&self) -> u64 {
        self.requested_length - self.received_length
    }

    /// Returns the run and the offset of the byte that follows the first `length` bytes of all runs.
    fn locate_byte(&self, mut length: u64) -> Option<(RunInfo, u64)> {
        for &run in &self.runs {
            match length.checked_sub(run.byte_count) {
                Some(remainder) => length = remainder,
                None => return Some((run, length)),
            }
        }
        None
    }

    /// Returns the run and the offset of the next read, unless none remains or the buffer is full.
    fn find_next_read(&self) -> Option<(RunInfo, u64)> {
        (self.locate_byte(self.requested_length))
            .filter(|_| self.requested_length < self.runs[0].byte_count + MAX_BUFFERED_BYTES)
    }

    /// Returns whether all runs have been stored.
    pub fn is_finished(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns the checkpoint that the run in transfer applies to.
    pub fn get_parent(&self) -> Option<CheckpointId> {
        self.runs.front()?.id.parent
    }

    /// Keeps a chunk for [`Self::advance`] if it is the next one. Others belong to an interrupted download.
    pub fn handle_chunk(&mut self, now: Instant, run: RunId, offset: u64, data: Bytes) {
        let expected = self.locate_byte(self.received_length);
        if expected.is_some_and(|it| (it.0.id, it.1) == (run, offset)) {
            self.received_length += data.len() as u64;
            self.requested_length = self.requested_length.max(self.received_length);
            self.buffered_chunks.push_back(data);
            self.deadline = now + self.timeout;
        }
    }

    /// Passes the reads that are due to `send`, stores the chunks of the first run, and verifies a
    /// slice of it once it has arrived. Returns the run once it is verified.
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
        if self.file.is_none() {
            self.deadline = now + self.timeout;
            self.file =
                Some(directory.create_file("download", run.id.origin_epoch, run.byte_count)?);
        }
        while let Some((run, offset)) = self.find_next_read()
            && let Some(length) = (self.pacer).start_read(
                now,
                self.count_outstanding_bytes(),
                run.byte_count - offset,
            )
        {
            send(StorePeerMessage::Read {
                run: run.id,
                offset,
                length: length as u32,
                is_repair: matches!(mode, TransferMode::Repair { .. }),
            });
            self.requested_length += length;
        }
        let file = self.file.as_mut().expect("the file was created above");
        while file.length() < run.byte_count {
            let Some(chunk) = self.buffered_chunks.pop_front() else {
                return Ok(None);
            };
            file.append(&chunk)?;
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
        self.requested_length -= run.byte_count;
        self.received_length -= run.byte_count;
        self.verifier = None;
        let file = self.file.take().expect("the file was created above");
        Ok(Some(file.seal(run.id)))
    }
}

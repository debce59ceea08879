//! The record that marks a checkpoint before the first exact epoch.
//!
//! Such a checkpoint is valid only for the [resumed](gyre_dataflow::Job::resume_from_snapshot) job that
//! wrote it. So it holds the arguments of that job, and needs neither the view nor a stored summary.

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, StateDelta, codec};

/// What determines a resumed job and its input.
pub struct ResumePoint {
    /// The epoch from which the job's results and checkpoints are those of the ordinary job.
    pub first_exact_epoch: Epoch,
    /// The epoch of `stored_output`.
    pub resumed_epoch: Epoch,
    pub stored_output: Bytes,
}

impl ResumePoint {
    fn encode_record(&self) -> Vec<u8> {
        codec::encode(&(
            self.first_exact_epoch,
            self.resumed_epoch,
            &self.stored_output,
        ))
    }

    /// Returns the point in a checkpoint's `record`, which is empty from the first exact epoch on.
    pub fn decode_record(record: &[u8]) -> Result<Option<Self>, DecodeError> {
        if record.is_empty() {
            return Ok(None);
        }
        let (first_exact_epoch, resumed_epoch, stored_output) = codec::decode(record)?;
        Ok(Some(Self {
            first_exact_epoch,
            resumed_epoch,
            stored_output,
        }))
    }
}

/// Keeps a [`ResumePoint`] in an instance's checkpoints until its `first_exact_epoch`.
pub struct ResumePointWriter {
    point: ResumePoint,
    /// Whether the instance's last checkpoint has `point`.
    is_stored: bool,
}

impl ResumePointWriter {
    pub fn new(point: ResumePoint, is_stored: bool) -> Self {
        Self { point, is_stored }
    }

    pub fn get_first_exact_epoch(&self) -> Epoch {
        self.point.first_exact_epoch
    }

    /// Makes the instance's next `delta` add or remove the point, if that is due.
    pub fn update_delta(&mut self, delta: &mut StateDelta) {
        self.is_stored &= delta.previous_epoch.is_some();
        let is_needed = delta.epoch < self.point.first_exact_epoch;
        if std::mem::replace(&mut self.is_stored, is_needed) != is_needed {
            let record = is_needed.then(|| self.point.encode_record());
            gyre_checkpoint::set_instance_record(delta, record.as_deref());
        }
    }
}

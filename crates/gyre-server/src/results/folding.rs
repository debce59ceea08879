//! Compacts a job's own events to the last assignment of each key.

use std::collections::BTreeMap;

use gyre_dataflow::InputBatch;
use gyre_dataflow::codec::{decode, encode};
use gyre_job::{EventEffect, SnapshotRule};
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, split_typed_lines};
use serde_bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::BATCH_BYTES;
use crate::{ApiError, InputCompactor, InputFolding};

/// A key, and the line that assigns it unless it is removed.
type Change<'a> = (&'a Bytes, Option<&'a Bytes>);

/// The [`InputFolding`] of a job with this rule, which must classify events. It is not given the window.
pub(crate) struct KeyedFolding(pub SnapshotRule);

impl InputFolding for KeyedFolding {
    fn get_window_start(&self, epoch: Epoch) -> Epoch {
        (epoch + 1).saturating_sub(self.0.window_epochs)
    }

    fn split_batch(
        &self,
        _: Epoch,
        _: Epoch,
        payload: &[u8],
        emit: &mut dyn FnMut(u64, &[u8]),
    ) -> Result<(), ApiError> {
        let classify_event = (self.0.classify_event.as_ref()).expect("the job has its own events");
        for (line, _) in split_typed_lines(payload) {
            let effect =
                classify_event(line).map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
            let change: Change = match &effect {
                EventEffect::Assign(key) => (Bytes::new(key), Some(Bytes::new(line))),
                EventEffect::Remove(key) => (Bytes::new(key), None),
                EventEffect::Transient => continue,
            };
            emit(xxh3_64(change.0), &encode(&change));
        }
        Ok(())
    }

    fn create_compactor(&self) -> Box<dyn InputCompactor> {
        Box::new(Compactor::default())
    }
}

#[derive(Default)]
struct Compactor {
    lines: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl InputCompactor for Compactor {
    fn push_event(&mut self, event: &[u8]) -> Result<(), ApiError> {
        match decode::<Change>(event)? {
            (key, Some(line)) => self.lines.insert(key.to_vec(), line.to_vec()),
            (key, None) => self.lines.remove(&key[..]),
        };
        Ok(())
    }

    fn finish(self: Box<Self>) -> Vec<InputBatch> {
        let (mut batches, mut lines) = (Vec::new(), self.lines.into_values());
        while lines.len() > 0 {
            let mut payload = Vec::new();
            while payload.len() < BATCH_BYTES
                && let Some(line) = lines.next()
            {
                payload.extend(line);
                payload.push(b'\n');
            }
            batches.push(InputBatch::new(0, 0, payload));
        }
        batches
    }
}

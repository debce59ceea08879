//! Replaces the input of many epochs with the few events that still have an effect.
//!
//! ```text
//! input ─► split ─► exchange by key ─► compact ─┬─► the job
//!            └─ the epochs of the job's window ──┘
//! ```

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode_next, encode_into};
use crate::{
    Context, Dataflow, Epoch, InputBatch, InputMerging, Job, KeyReader, QueryError, QueryHandler,
    Stream,
};

/// The size at which an [`InputCompactor`] ends a batch.
pub const COMPACTED_BATCH_BYTES: usize = 1 << 20;

/// A job's declaration of the input that its results depend on.
#[derive(Clone)]
pub struct SnapshotRule {
    /// The number of epochs up to a result whose events all count. It is at least 1.
    pub window_epochs: Epoch,
    /// Compacts the earlier events.
    pub folding: Arc<dyn InputFolding>,
    /// Set only if the results are the same whenever the lasting events arrive, and the job accepts
    /// [deferred batches](InputBatch::new_deferred). Those of the window can then be applied at once.
    pub filters: Option<EventFilters>,
}

/// Separates the events that count only within the window from those that outlast it.
#[derive(Clone, Copy)]
pub struct EventFilters {
    /// Returns the events of a batch that a snapshot drops, with the batch's `event_count`.
    pub select_expiring_events: fn(&InputBatch) -> InputBatch,
    /// Returns the other events of a payload, if there are any.
    pub select_lasting_events: fn(&Bytes) -> Option<Bytes>,
}

/// Compacts input on any number of workers. Its methods panic if a saved event is invalid.
pub trait InputFolding: Send + Sync {
    /// Calls `emit` with a key and an encoding of each event in `payload` that outlasts the window.
    /// Events with equal keys reach the same compactor, and an event without a key reaches all.
    fn split_batch(&self, payload: &[u8], emit: &mut dyn FnMut(Option<u64>, &[u8]));

    /// Creates a compactor for the events of some keys.
    fn create_compactor(&self) -> Box<dyn InputCompactor>;

    /// Returns `None` if all versions of the job have the same keys.
    fn create_key_reader(&self) -> Option<KeyReader> {
        None
    }

    /// Returns the merge that writes snapshots in place of a [`CompactedJob`], if the job has one.
    fn get_merging(&self) -> Option<Arc<dyn InputMerging>> {
        None
    }
}

/// Reduces a sequence of events to those that still have an effect.
pub trait InputCompactor {
    /// Applies an `event` from [`InputFolding::split_batch`]. Events arrive in the order of the log.
    fn push_event(&mut self, event: &[u8]);

    /// Returns the remaining events, in payloads of about [`COMPACTED_BATCH_BYTES`].
    fn finish(self: Box<Self>) -> Vec<Bytes>;
}

/// A job behind the operators that compact its input.
///
/// Through `compacted_epoch`, an epoch may hold the batches of several epochs of the log, and the
/// `offset` of a batch must be its epoch in the log.
pub struct CompactedJob {
    /// Without a job, each query takes the next compacted payload, which is empty at the end.
    pub job: Option<Arc<dyn Job>>,
    /// The job's rule.
    pub rule: SnapshotRule,
    /// The last epoch that is compacted. The job receives the outcome as input of that epoch.
    pub compacted_epoch: Epoch,
}

/// Consecutive events of the log for one compactor.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct LogSection {
    receiver: usize,
    /// The epoch in the log, the sender, and the number of batches that it has split before.
    position: (Epoch, usize, u64),
    /// The events, each with its length.
    events: Bytes,
}

impl CompactedJob {
    /// Returns the sections of the compacted epochs, and the input that bypasses the compactors.
    fn split_input(&self, dataflow: &Dataflow) -> (Stream<LogSection>, Stream<InputBatch>) {
        let mut builder = dataflow.root().new_operator("compaction.split");
        let input = builder.new_input(&dataflow.input());
        let ((section_output, sections), (batch_output, batches)) =
            (builder.new_output(), builder.new_output());
        let (rule, scope) = (self.rule.clone(), dataflow.root());
        let compacted_epoch = self.compacted_epoch;
        let (mut pending_batches, mut batch_count) = (VecDeque::new(), 0);
        builder.build(move |context: &mut Context| {
            let (batches, partitioner) = (input.take(context), scope.partitioner());
            if context.epoch() > compacted_epoch {
                return batch_output.send_all(batches);
            }
            pending_batches.extend(batches);
            let mut byte_count = 0;
            while byte_count < scope.part_bytes()
                && let Some(log_epoch) = pending_batches.front().map(|batch| batch.offset)
            {
                let position = (log_epoch, scope.worker_index(), batch_count);
                let mut buffers = vec![Vec::new(); partitioner.worker_count()];
                while byte_count < scope.part_bytes()
                    && let Some(batch) = pending_batches.pop_front_if(|it| it.offset == log_epoch)
                {
                    (rule.folding).split_batch(&batch.payload, &mut |key, event| {
                        let receivers = match key.map(|key| partitioner.worker_for(key)) {
                            Some(receiver) => &mut buffers[receiver..=receiver],
                            None => &mut buffers[..],
                        };
                        for buffer in receivers {
                            encode_into(serde_bytes::Bytes::new(event), buffer);
                        }
                    });
                    (byte_count, batch_count) = (byte_count + batch.payload.len(), batch_count + 1);
                }
                for (receiver, events) in buffers.into_iter().enumerate() {
                    if !events.is_empty() {
                        section_output.send(LogSection {
                            receiver,
                            position,
                            events: events.into_boxed_slice().into(),
                        });
                    }
                }
            }
            if !pending_batches.is_empty() {
                context.resume_next_round();
            }
        });
        (sections.send_to(|section| section.receiver), batches)
    }

    /// Returns the compacted input of `sections`, in `compacted_epoch`.
    fn compact_sections(&self, sections: &Stream<LogSection>) -> Stream<InputBatch> {
        let scope = sections.scope();
        let mut builder = scope.new_operator("compaction.compact");
        let input = builder.new_input(sections);
        let (output, batches) = builder.new_output();
        let (mut compactor, compacted_epoch) = (
            Some(self.rule.folding.create_compactor()),
            self.compacted_epoch,
        );
        let mut pending_sections = VecDeque::new();
        builder.run_every_epoch();
        builder.build(move |context: &mut Context| {
            let mut sections = input.take(context);
            sections.sort_unstable_by_key(|section| section.position);
            pending_sections.extend(sections);
            let mut byte_count = 0;
            while byte_count < scope.part_bytes()
                && let Some(LogSection { events, .. }) = pending_sections.pop_front()
            {
                let compactor = compactor.as_mut().expect("no later epoch has sections");
                byte_count += events.len();
                let mut events = &events[..];
                while !events.is_empty() {
                    compactor.push_event(decode_next(&mut events).expect("a section is valid"));
                }
            }
            if !pending_sections.is_empty() {
                context.resume_next_round();
            } else if let Some(compactor) =
                compactor.take_if(|_| context.epoch() == compacted_epoch)
            {
                for payload in compactor.finish() {
                    output.send(InputBatch::new(0, 0, payload));
                }
            }
        });
        batches
    }
}

impl Job for CompactedJob {
    fn identity(&self) -> Vec<(String, String)> {
        self.job.iter().flat_map(|job| job.identity()).collect()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        let (sections, other_batches) = self.split_input(dataflow);
        let batches = self.compact_sections(&sections);
        if let Some(job) = &self.job {
            return job.build(&dataflow.with_input(batches.concat(&other_batches)));
        }
        let mut builder = dataflow.root().new_operator("compaction.store");
        let (input, stored) = (builder.new_input(&batches), StoredBatches::default());
        let queue = Rc::clone(&stored.0);
        builder.build(move |context: &mut Context| queue.borrow_mut().extend(input.take(context)));
        Box::new(stored)
    }
}

#[derive(Default)]
struct StoredBatches(Rc<RefCell<VecDeque<InputBatch>>>);

impl QueryHandler for StoredBatches {
    fn answer(&mut self, _: Option<Epoch>, _: &[u8]) -> Result<Vec<u8>, QueryError> {
        let batch = self.0.borrow_mut().pop_front();
        Ok(batch.map_or_else(Vec::new, |batch| batch.payload.into()))
    }
}

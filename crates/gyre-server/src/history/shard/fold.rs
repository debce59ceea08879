//! Compacts the input across all shards.
//!
//! Each shard reads some partitions, and sends each event to the shard of its key. That happens in
//! steps, in each of which every shard sends every shard one [`Step`]. A receiver holds events back
//! until all shards have read past their epoch, so that it applies them in the order of the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::codec::{decode, decode_next, encode, encode_into};
use gyre_dataflow::{InputBatch, Partitioner};
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use gyre_service::control::InputSnapshot;
use serde::{Deserialize, Serialize};

use super::RebuildShard;
use crate::history::protocol::RebuildKind;
use crate::history::snapshot::SnapshotReader;
use crate::log_scan::{BatchKind, LogScan};
use crate::{ApiError, InputCompactor, InputFolding};

/// A step ends with the first epoch after this much input.
const STEP_BYTES: usize = 8 << 20;

/// The number of events that are applied between two checks of the limits.
const EVENTS_PER_CHECK: usize = 4096;

/// The epoch and the partition of events.
type Origin = (Epoch, usize);

/// The events that a receiver has not applied yet.
type Sections = BTreeMap<Origin, Bytes>;

/// What one shard sends to another in one step.
#[derive(Serialize, Deserialize)]
struct Step<'a> {
    /// The first epoch that the sender has not read, or the number of snapshot parts that it has.
    position: u64,
    /// Events, each with its length.
    #[serde(borrow)]
    sections: Vec<(Origin, &'a serde_bytes::Bytes)>,
}

/// Sorts the events of one step by receiver.
struct Splitter<'a> {
    folding: &'a dyn InputFolding,
    result_epoch: Epoch,
    partitioner: Partitioner,
    sections: Vec<Vec<(Origin, Vec<u8>)>>,
}

impl Splitter<'_> {
    fn split_batch(&mut self, origin: Origin, payload: &[u8]) -> Result<(), ApiError> {
        let mut emit = |key, event: &[u8]| {
            let sections = &mut self.sections[self.partitioner.worker_for(key)];
            if sections.last().is_none_or(|(last, _)| *last != origin) {
                sections.push((origin, Vec::new()));
            }
            let (_, events) = sections.last_mut().expect("sections is not empty");
            encode_into(serde_bytes::Bytes::new(event), events);
        };
        (self.folding).split_batch(self.result_epoch, origin.0, payload, &mut emit)
    }
}

impl RebuildShard {
    /// Returns this shard's share of the compacted input of the epochs through `last_epoch`.
    pub(super) async fn fold_input(
        &mut self,
        folding: &dyn InputFolding,
        last_epoch: Epoch,
    ) -> Result<Vec<InputBatch>, ApiError> {
        let shard_count = self.plan.hosts.len();
        let mut splitter = Splitter {
            folding,
            result_epoch: match self.plan.task.goal {
                RebuildKind::Replica { .. }
                    if self.environment.is_folded(self.plan.task.summary.epoch) =>
                {
                    self.plan.task.summary.epoch
                }
                // A snapshot holds only what outlasts every window.
                _ => Epoch::MAX - 1,
            },
            partitioner: Partitioner::new(self.environment.node.cluster().seed, shard_count),
            sections: vec![Vec::new(); shard_count],
        };
        let mut compactor = folding.create_compactor();
        let base = self.plan.task.base;
        if let Some(snapshot) = base {
            let sections = self.shuffle_snapshot(snapshot, &mut splitter).await?;
            self.apply_sections(sections, &mut *compactor)?;
        }

        let first_epoch = base.map_or(0, |snapshot| snapshot.next_epoch);
        let (node, epochs) = (self.environment.node.clone(), first_epoch..=last_epoch);
        let mut scan =
            LogScan::open(node, self.list_partitions(), epochs, BatchKind::Events).await?;
        let get_position = |scan: &LogScan| scan.peek_epoch().unwrap_or(last_epoch + 1);
        let mut sections = Sections::new();
        // Where this shard's last step that read anything began, and what all shards have read.
        let (mut step_start, mut applied_end) = (0, 0);
        while applied_end <= last_epoch {
            // Waiting for slower shards bounds what the receivers hold back to two steps.
            if step_start <= applied_end {
                step_start = get_position(&scan);
                self.split_step(&mut scan, &mut splitter).await?;
            }
            let positions = self
                .exchange_step(&mut splitter, get_position(&scan), &mut sections)
                .await?;
            applied_end = positions.into_iter().min().expect("a plan has a shard");
            let later_sections = sections.split_off(&(applied_end, 0));
            self.apply_sections(
                std::mem::replace(&mut sections, later_sections),
                &mut *compactor,
            )?;
            self.update_progress(|progress| progress.replayed_epoch = applied_end.checked_sub(1));
        }
        Ok(compactor.finish())
    }

    /// Returns the partitions that this shard reads.
    fn list_partitions(&self) -> Vec<usize> {
        let partition_count = self.environment.node.cluster().partition_count();
        let partitions = (self.index..partition_count).step_by(self.plan.hosts.len());
        partitions.collect()
    }

    async fn shuffle_snapshot(
        &mut self,
        snapshot: InputSnapshot,
        splitter: &mut Splitter<'_>,
    ) -> Result<Sections, ApiError> {
        let node = self.environment.node.clone();
        let mut reader = SnapshotReader::open(node, snapshot, self.list_partitions()).await?;
        let mut part_count = 0;
        while let Some(payload) = reader.read_part().await? {
            self.split_batch(splitter, (0, self.index), &payload)?;
            part_count += 1;
        }
        let mut sections = Sections::new();
        let part_counts = self
            .exchange_step(splitter, part_count, &mut sections)
            .await?;
        let part_count: u64 = part_counts.into_iter().sum();
        if part_count != u64::from(snapshot.part_count) {
            let message = format!("the input log has {part_count} parts of {snapshot:?}");
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        Ok(sections)
    }

    /// Splits whole epochs of `scan` until they amount to [`STEP_BYTES`].
    async fn split_step(
        &mut self,
        scan: &mut LogScan,
        splitter: &mut Splitter<'_>,
    ) -> Result<(), ApiError> {
        let mut byte_count = 0;
        while let Some((partition, batch)) = scan.read_batch().await? {
            self.split_batch(splitter, (batch.epoch, partition), &batch.payload)?;
            byte_count += batch.payload.len();
            if byte_count >= STEP_BYTES && scan.peek_epoch() != Some(batch.epoch) {
                break;
            }
        }
        Ok(())
    }

    fn split_batch(
        &mut self,
        splitter: &mut Splitter<'_>,
        origin: Origin,
        payload: &[u8],
    ) -> Result<(), ApiError> {
        splitter.split_batch(origin, payload)?;
        self.update_progress(|progress| progress.replayed_bytes += payload.len() as u64);
        self.check_limits()
    }

    /// Sends the events of `splitter`, adds those of all shards to `sections`, and returns each
    /// shard's position.
    async fn exchange_step(
        &mut self,
        splitter: &mut Splitter<'_>,
        position: u64,
        sections: &mut Sections,
    ) -> Result<Vec<u64>, ApiError> {
        for (receiver, outgoing) in splitter.sections.iter_mut().map(std::mem::take).enumerate() {
            let sections = (outgoing.iter())
                .map(|(origin, events)| (*origin, serde_bytes::Bytes::new(events)))
                .collect();
            self.exchange
                .send_message(receiver, encode(&Step { position, sections }));
            self.check_limits()?;
        }
        let mut positions = Vec::new();
        for sender in 0..self.plan.hosts.len() {
            let message = self.exchange.receive_message(sender).await?;
            let step: Step = decode(&message)?;
            positions.push(step.position);
            for (origin, events) in step.sections {
                sections.insert(origin, message.slice_ref(events));
            }
            self.check_limits()?;
        }
        Ok(positions)
    }

    fn apply_sections(
        &mut self,
        sections: Sections,
        compactor: &mut dyn InputCompactor,
    ) -> Result<(), ApiError> {
        for section in sections.into_values() {
            let mut events = &section[..];
            let mut event_count = 0;
            while !events.is_empty() {
                compactor.push_event(decode_next(&mut events)?)?;
                if event_count % EVENTS_PER_CHECK == 0 {
                    self.check_limits()?;
                }
                event_count += 1;
            }
        }
        Ok(())
    }
}

//! How the bridges of a topic keep the order of its keys, saved as the cursor of one more producer.

use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::{EventBatch, Producer};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::key_table::MIN_MERGE_DURATION;
use super::partition::{Destination, is_sequence_taken, retry_request};
use super::partitioner::Partitioner;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What proves that a record with a key does not overtake one in another partition.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum KeyProof {
    /// Nothing does, so the next such record begins a merge.
    #[default]
    Missing,
    /// One bridge merges all partitions.
    Merge,
    /// Every such record must be where this function puts it, so no key has two partitions.
    Partitioner(Partitioner),
}

/// The [`KeyProof::Partitioner`] under which records were saved before a growth.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FormerProof {
    pub partitioner: Partitioner,
    pub partition_count: i32,
}

impl FormerProof {
    /// Returns whether a record with `key` in `partition` agrees with the proof, or can have been
    /// appended after the growth to `new_count` partitions.
    pub fn allows_partition(self, key: &[u8], new_count: i32, partition: i32) -> bool {
        partition >= self.partition_count
            || [self.partition_count, new_count]
                .into_iter()
                .any(|count| self.partitioner.allows_partition(key, count, partition))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MergeState {
    pub partition_count: i32,
    #[serde(default)]
    pub key_proof: KeyProof,
    /// Is set until a merge has passed the records that were unread at the growth. No merge knows the
    /// keys that were saved under that proof, so those records must still be checked against it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub former_proof: Option<FormerProof>,
    /// The time before which no partitioner replaces the merge.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_merge_end: Option<Timestamp>,
    /// Is set if a release before 0.5.0 left a merge unfinished. Its cursors do not say which of their
    /// records are unproven, so all are until a round has ended.
    pub merge_until: Option<Timestamp>,
}

impl MergeState {
    /// Adapts the state to a bridge that sees `partition_count` partitions.
    pub fn open_topic(&mut self, partition_count: i32, ignores_keys: bool) {
        if self.partition_count < partition_count {
            if let KeyProof::Partitioner(partitioner) = self.key_proof {
                self.former_proof = Some(FormerProof {
                    partitioner,
                    partition_count: self.partition_count,
                });
            }
            let has_grown = std::mem::replace(&mut self.partition_count, partition_count) > 0;
            self.min_merge_end = has_grown.then(|| Timestamp::now() + MIN_MERGE_DURATION);
            if self.key_proof != KeyProof::Merge {
                self.key_proof = KeyProof::Missing;
            }
        }
        if ignores_keys {
            (self.key_proof, self.merge_until) = (KeyProof::Missing, None);
            self.former_proof = None;
        }
    }
}

/// Waits until the saved proof is not `known_proof`.
pub(super) async fn wait_for_other_proof(
    destination: &Destination,
    known_proof: KeyProof,
) -> Result<()> {
    while load_state(destination).await?.1.key_proof == known_proof {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn load_state(destination: &Destination) -> Result<(Producer, MergeState)> {
    let name = format!("{}@merge", destination.producer_group);
    let producer = retry_request!(destination.cluster.client.open_producer(&name))?;
    let state = producer.cursor().map(serde_json::from_str).transpose();
    let state = state.ok().with_context(|| {
        format!("the cursor of producer {name:?} is not a merge state; pass another --name")
    })?;
    Ok((producer, state.unwrap_or_default()))
}

/// Applies the idempotent `update` to the saved state, and returns the result.
pub(super) async fn update_state(
    destination: &Destination,
    update: impl Fn(&mut MergeState),
) -> Result<MergeState> {
    // Another bridge can take the sequence, so the loop ends only at a state that it has read.
    loop {
        let (mut producer, saved) = load_state(destination).await?;
        let mut state = saved;
        update(&mut state);
        if state == saved {
            return Ok(state);
        }
        let mut batch = EventBatch::from_json_lines(Vec::new());
        batch.cursor = Some(serde_json::to_string(&state)?);
        match retry_request!(producer.send(&batch)) {
            Err(error) if !is_sequence_taken(&error) => return Err(error.into()),
            _ => {}
        }
    }
}

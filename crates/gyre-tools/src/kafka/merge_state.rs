//! Whether the partitions of a topic must be merged, saved as the cursor of one more producer.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::{EventBatch, Producer};
use gyre_model::Epoch;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::StartPosition;
use super::consumer::TopicConsumer;
use super::messages::print_message;
use super::partition::{Destination, is_sequence_taken, retry_request};

/// Producers learn of new partitions within this time, by the default of `metadata.max.age.ms` plus
/// that of `delivery.timeout.ms`.
const TRANSITION_DURATION: Duration = Duration::from_secs(7 * 60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A wait for another bridge's merge is reported once in this many polls.
const POLLS_PER_REPORT: u64 = 150;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct MergeState {
    partition_count: i32,
    /// The time after which no key moves. `None` once all earlier records have been merged.
    merge_until: Option<Timestamp>,
    /// The `merge_until` of a further merge, which begins before any record with a key is saved
    /// unmerged. A first run sets it if producers may not know all partitions yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    deferred_until: Option<Timestamp>,
    /// The epoch that was open when a merge of keyed records finished without a barrier.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_merged_epoch: Option<Epoch>,
    /// The [`RoundLock`] that is held.
    #[serde(skip_serializing_if = "Option::is_none")]
    round_lock_id: Option<u32>,
}

impl MergeState {
    fn is_finished_for(self, partition_count: i32) -> bool {
        self.partition_count >= partition_count && self.merge_until.is_none()
    }
}

/// A merge that has not finished.
#[derive(Clone, Copy)]
pub(super) struct PendingMerge {
    /// The time after which no key moves.
    pub deadline: Timestamp,
    /// Whether the open epoch may hold records of keys that have moved since.
    pub needs_barrier: bool,
}

/// The merges that a topic needs.
#[derive(Clone, Copy)]
pub(super) struct MergePlan {
    pub pending: Option<PendingMerge>,
    /// Whether a record with a key needs [`begin_deferred_merge`] once `pending` has finished.
    pub has_deferred_merge: bool,
    /// The epoch that must be sealed before a record with a key is saved.
    pub last_merged_epoch: Option<Epoch>,
}

/// Saves and returns the merges that `partition_count` partitions need.
pub(super) async fn begin_merge(
    destination: &Destination,
    consumer: TopicConsumer,
    partition_count: i32,
    has_new_partitions: bool,
) -> Result<MergePlan> {
    let is_first_run = !has_new_partitions && load_state(destination).await?.1.is_none();
    let now = Timestamp::now();
    let transition_end = now + TRANSITION_DURATION;
    let may_have_grown = is_first_run
        && partition_count > 1
        && !has_record_before(
            destination,
            consumer,
            partition_count - 1,
            now - TRANSITION_DURATION,
        )
        .await?;
    let state = update_state(destination, |saved| match saved {
        Some(state) if state.partition_count >= partition_count => Some(MergeState {
            merge_until: state.merge_until.map(|time| time.min(transition_end)),
            ..state
        }),
        // The backlog may span an earlier change of the partition count.
        None if is_first_run => Some(MergeState {
            partition_count,
            merge_until: Some(now),
            deferred_until: may_have_grown.then_some(transition_end),
            last_merged_epoch: None,
            round_lock_id: None,
        }),
        _ => Some(MergeState {
            partition_count,
            merge_until: Some(transition_end),
            deferred_until: None,
            last_merged_epoch: None,
            round_lock_id: saved.and_then(|state| state.round_lock_id),
        }),
    });
    let state = state.await?;
    let deadline = state.and_then(|state| state.merge_until);
    Ok(MergePlan {
        pending: deadline.map(|deadline| PendingMerge {
            deadline,
            needs_barrier: !is_first_run,
        }),
        has_deferred_merge: state.is_some_and(|state| state.deferred_until.is_some()),
        last_merged_epoch: state.and_then(|state| state.last_merged_epoch),
    })
}

/// Returns whether the first record of `partition` proves that the partition existed at `time`.
async fn has_record_before(
    destination: &Destination,
    consumer: TopicConsumer,
    partition: i32,
    time: Timestamp,
) -> Result<bool> {
    let fetch_offset = async |position| {
        let offsets = consumer.fetch_offsets(&destination.monitor, [partition], position);
        anyhow::Ok(offsets.await?.remove(&partition))
    };
    // In this order, neither a concurrent append nor a deletion makes the result `true`.
    let end_offset = fetch_offset(StartPosition::Latest).await?;
    let later_offset = fetch_offset(StartPosition::Time(time)).await?;
    let first_offset = fetch_offset(StartPosition::Earliest).await?;
    Ok(first_offset.is_some() && first_offset < later_offset.or(end_offset))
}

/// Records that `partition_count` partitions have been merged up to `deadline`. `last_epoch` is the
/// last epoch that may hold unsealed records of that merge with keys.
pub(super) async fn finish_merge(
    destination: &Destination,
    partition_count: i32,
    deadline: Timestamp,
    last_epoch: Option<Epoch>,
) -> Result<()> {
    let finish = |mut state: MergeState| {
        // Another bridge may have begun a later merge.
        if state.partition_count <= partition_count {
            state.merge_until.take_if(|time| *time <= deadline);
        }
        state.round_lock_id = state.merge_until.and(state.round_lock_id);
        state.last_merged_epoch = state.last_merged_epoch.max(last_epoch);
        state
    };
    update_state(destination, |saved| saved.map(finish)).await?;
    Ok(())
}

/// Makes the deferred merge pending, unless another bridge has done that, and returns its deadline.
pub(super) async fn begin_deferred_merge(destination: &Destination) -> Result<Timestamp> {
    let begin = |state: MergeState| MergeState {
        merge_until: state.deferred_until.or(state.merge_until),
        deferred_until: None,
        ..state
    };
    let state = update_state(destination, |saved| saved.map(begin)).await?;
    let deadline = state.and_then(|state| state.merge_until);
    Ok(deadline.unwrap_or_else(Timestamp::now))
}

/// Returns whether a deferred merge exists that no bridge has begun.
pub(super) async fn is_merge_deferred(destination: &Destination) -> Result<bool> {
    let (_, state) = load_state(destination).await?;
    Ok(state.is_some_and(|state| state.deferred_until.is_some()))
}

/// Waits until the first of `shard_count` bridges has merged `partition_count` partitions.
pub(super) async fn wait_for_merge(
    destination: &Destination,
    partition_count: i32,
    shard_count: u64,
) -> Result<()> {
    for poll_count in 0.. {
        let (_, state) = load_state(destination).await?;
        if state.is_some_and(|state| state.is_finished_for(partition_count)) {
            break;
        }
        if poll_count % POLLS_PER_REPORT == 0 {
            print_message(format_args!(
                "waiting until the bridge with --shard 0/{shard_count} has merged the {partition_count} partitions of {}",
                destination.topic
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Is held while only the keys in one merger's memory prove that no saved record has overtaken an
/// unsaved one. It outlasts its process, so that a restart cannot hide a moved key.
pub(super) struct RoundLock {
    id: u32,
    is_held: bool,
}

impl RoundLock {
    pub fn new() -> Self {
        Self {
            id: RandomState::new().hash_one(()) as u32,
            is_held: false,
        }
    }

    /// Returns whether any merger holds the lock.
    pub async fn is_taken(destination: &Destination) -> Result<bool> {
        let (_, state) = load_state(destination).await?;
        Ok(state.is_some_and(|state| state.round_lock_id.is_some()))
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Takes the lock, or returns `false` if another merger holds it.
    pub async fn try_acquire(&mut self, destination: &Destination) -> Result<bool> {
        let acquire = |state: MergeState| MergeState {
            // A finished merge needs no lock.
            round_lock_id: state.merge_until.and(state.round_lock_id.or(Some(self.id))),
            ..state
        };
        let state = update_state(destination, |saved| saved.map(acquire)).await?;
        self.is_held = (state.and_then(|state| state.round_lock_id)).is_none_or(|id| id == self.id);
        Ok(self.is_held)
    }

    /// Releases the lock. The merger must have caught up, and its records must be saved.
    pub async fn release(&mut self, destination: &Destination) -> Result<()> {
        let release = |state: MergeState| MergeState {
            round_lock_id: state.round_lock_id.filter(|&id| id != self.id),
            ..state
        };
        update_state(destination, |saved| saved.map(release)).await?;
        self.is_held = false;
        Ok(())
    }
}

async fn load_state(destination: &Destination) -> Result<(Producer, Option<MergeState>)> {
    let name = format!("{}@merge", destination.producer_group);
    let producer = retry_request!(destination.cluster.client.open_producer(&name))?;
    let state = producer.cursor().map(serde_json::from_str).transpose();
    let state = state.ok().with_context(|| {
        format!("the cursor of producer {name:?} is not a merge state; pass another --name")
    })?;
    Ok((producer, state))
}

/// Applies the idempotent `update` to the saved state, and returns the result.
async fn update_state(
    destination: &Destination,
    update: impl Fn(Option<MergeState>) -> Option<MergeState>,
) -> Result<Option<MergeState>> {
    // Another bridge can take the sequence, so the loop ends only at a state that it has read.
    loop {
        let (mut producer, saved) = load_state(destination).await?;
        let state = update(saved);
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

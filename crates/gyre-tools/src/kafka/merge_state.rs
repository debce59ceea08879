//! Whether the partitions of a topic must be merged, saved as the cursor of one more producer.

use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::{EventBatch, Producer};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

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

/// Saves and returns the merge that `partition_count` partitions need, if they need one.
pub(super) async fn begin_merge(
    destination: &Destination,
    partition_count: i32,
    has_new_partitions: bool,
) -> Result<Option<PendingMerge>> {
    let (_, state) = load_state(destination).await?;
    let now = Timestamp::now();
    let merge_until = match state {
        Some(state) if state.partition_count >= partition_count => state.merge_until,
        // The backlog may span an earlier change of the partition count.
        None if !has_new_partitions => Some(now),
        _ => Some(Timestamp::MAX),
    };
    let Some(deadline) = merge_until.map(|time| time.min(now + TRANSITION_DURATION)) else {
        return Ok(None);
    };
    save_state(destination, partition_count, Some(deadline)).await?;
    Ok(Some(PendingMerge {
        deadline,
        needs_barrier: has_new_partitions || state.is_some(),
    }))
}

/// Records that `partition_count` partitions need no further merge.
pub(super) async fn finish_merge(destination: &Destination, partition_count: i32) -> Result<()> {
    save_state(destination, partition_count, None).await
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

async fn load_state(destination: &Destination) -> Result<(Producer, Option<MergeState>)> {
    let name = format!("{}@merge", destination.producer_group);
    let producer = retry_request!(destination.cluster.client.open_producer(&name))?;
    let state = producer.cursor().map(serde_json::from_str).transpose();
    let state = state.ok().with_context(|| {
        format!("the cursor of producer {name:?} is not a merge state; pass another --name")
    })?;
    Ok((producer, state))
}

/// Saves the state, unless another bridge has finished the merge or knows more partitions.
async fn save_state(
    destination: &Destination,
    partition_count: i32,
    merge_until: Option<Timestamp>,
) -> Result<()> {
    let state = MergeState {
        partition_count,
        merge_until,
    };
    let mut batch = EventBatch::from_json_lines(Vec::new());
    batch.cursor = Some(serde_json::to_string(&state)?);
    // Another bridge's empty batch gets the same receipt, so only reading back proves the save.
    loop {
        let (mut producer, saved) = load_state(destination).await?;
        if let Some(saved) = saved
            && (saved == state
                || saved.partition_count > partition_count
                || saved.is_finished_for(partition_count))
        {
            return Ok(());
        }
        match retry_request!(producer.send(&batch)) {
            Err(error) if !is_sequence_taken(&error) => return Err(error.into()),
            _ => {}
        }
    }
}

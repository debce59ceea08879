//! Copies a fixed number of partitions: from the reader, through a merge if needed, to the writers.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::{OptionFuture, try_join_all};
use jiff::Timestamp;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::assumptions::Assumption;
use super::batch::Record;
use super::consumer::{Offsets, TopicConsumer};
use super::cursor::Cursor;
use super::key_table::KeyTable;
use super::lookup::OffsetLookups;
use super::merge::{MergeStep, RecordMerger};
use super::merge_state::{KeyProof, MergeState, update_state, wait_for_other_proof};
use super::messages::{print_message, print_warning};
use super::monitor::TopicMonitor;
use super::partition::{Destination, PartitionWriter, retry_request};
use super::scheduler::{PartitionScheduler, SCHEDULER_INTERVAL};
use super::topic::{TopicReader, get_offset};
use super::unproven_keys::{explain_unproven_key, read_unproven_keys};
use super::unsealed_keys::UnsealedKeys;
use super::writers::Writers;
use super::{KafkaArgs, StartPosition};
use crate::shard::Shard;

/// The time between two checks for new partitions.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two requests of a merge for the high watermarks.
const END_OFFSETS_INTERVAL: Duration = Duration::from_millis(20);
/// The time between two checks of the partitions that a merge waits for.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The keys that a merge remembers, if [`Destination::has_short_epochs`]. Otherwise a barrier costs
/// more than the memory that it frees.
const MAX_KEY_COUNT: usize = 1_500_000;

/// Why [`Copier::run`] has returned.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CopyOutcome {
    /// With `--until-end`, every record is saved unless the topic has gained partitions.
    Finished,
    /// Records remain that the next copier must merge.
    MergeRequired,
}

pub(super) struct Copier<'a> {
    args: &'a KafkaArgs,
    destination: Arc<Destination>,
    partition_count: i32,
    reader: TopicReader<'a>,
    /// It exists during a merge, and with `--until-end` up to the end offsets.
    merger: Option<RecordMerger>,
    /// Is empty after the first barrier.
    unsealed_keys: UnsealedKeys,
    /// It pauses partitions only while no merge does.
    scheduler: PartitionScheduler,
    state: MergeState,
    /// That of `state`, unless keys need no proof.
    key_proof: Option<KeyProof>,
    outcome: CopyOutcome,
    writers: Writers,
}

impl<'a> Copier<'a> {
    /// Returns `None` if it has waited for another bridge's merge instead.
    pub async fn open(
        args: &'a KafkaArgs,
        consumer: TopicConsumer,
        destination: Arc<Destination>,
        partition_count: i32,
    ) -> Result<Option<Self>> {
        destination.progress.retain_cursors(|_| false);
        // The cursors are read first, because another bridge saves a proof before it relies on it.
        let open_writer = |index| PartitionWriter::open(Arc::clone(&destination), index);
        let mut writers = try_join_all((0..partition_count).map(open_writer)).await?;
        let is_first_run = writers[0].get_cursor()?.is_none();
        let open_topic =
            |state: &mut MergeState| state.open_topic(partition_count, args.ignore_keys);
        let state = update_state(&destination, open_topic).await?;
        let key_proof = (!args.ignore_keys && partition_count > 1).then_some(state.key_proof);
        let is_merging = key_proof == Some(KeyProof::Merge);
        // A merge needs all partitions in one process. The bridge of shard 0 may have exited before
        // one with `--until-end` starts, so that one does not wait for it.
        if is_merging && args.shard.index > 0 && !args.until_end {
            destination.progress.retain_cursors(|_| false);
            print_warning(format_args!(
                "waiting while the bridge with --shard 0/{} merges the {partition_count} partitions of {}, which lasts until their keys match a common partitioner; if no key can change its partition, pass --ignore-keys",
                args.shard.count, args.topic
            ));
            wait_for_other_proof(&destination, KeyProof::Merge).await?;
            return Ok(None);
        }
        if is_first_run || is_merging {
            report_leaderless_partitions(&destination, partition_count)?;
        }
        let monitor = &destination.monitor;
        let all_cursors = initialize_cursors(&mut writers, consumer, monitor, args.start).await?;
        let mut sealed_epoch_count = None;
        if !destination.has_short_epochs() {
            let epochs = retry_request!(destination.cluster.client.get_log_epochs())?;
            (writers.iter_mut()).for_each(|writer| writer.set_open_epoch(epochs.open_epoch));
            sealed_epoch_count = Some(epochs.sealed_epoch_count);
        }

        let shard = if is_merging { Shard::WHOLE } else { args.shard };
        let is_copied = |index: i32| shard.owns(index as u64);
        let mut cursors = all_cursors.clone();
        cursors.retain(|&index, _| is_copied(index));
        destination.progress.retain_cursors(is_copied);
        let writers = (0..).zip(writers).filter(|&(index, _)| is_copied(index));
        let mut writers =
            Writers::spawn(Arc::clone(&destination), writers.collect(), partition_count);
        let (mut keys, mut unsealed_keys) = (None, UnsealedKeys::default());
        if is_merging {
            if cursors.values().any(Cursor::may_follow_key) {
                // A growth moves keys of a partitioner, so they need a barrier anyway.
                let sealed_epoch_count =
                    sealed_epoch_count.filter(|_| state.former_proof.is_none());
                let read = OptionFuture::from(sealed_epoch_count.map(|count| {
                    UnsealedKeys::read_from_topic(args, consumer, &destination, &cursors, count)
                }));
                match read.await {
                    Some(Ok(saved_keys)) => unsealed_keys = saved_keys,
                    // No writer can have stopped, because none has received a record.
                    _ => _ = writers.pass_barrier().await?,
                }
            }
            let trusts_timestamps = args.has_assumption(Assumption::OrderedTimestamps);
            let max_key_count = match destination.has_short_epochs() {
                true => MAX_KEY_COUNT,
                false => usize::MAX,
            };
            let keys = keys.insert(KeyTable::new(
                partition_count,
                trusts_timestamps,
                max_key_count,
            ));
            if !trusts_timestamps {
                let reads_all = state.merge_until.is_some();
                read_unproven_keys(args, consumer, &destination, &cursors, reads_all, keys).await?;
            }
        } else if key_proof != Some(KeyProof::Missing) {
            // A later merge must not read the records of an earlier one again.
            for (&index, cursor) in &cursors {
                let mut record = Record::from_cursor(cursor);
                if record.unproven_record.take().is_some() {
                    writers.queue_record(index, record).await?;
                }
            }
        }

        let lookups = OffsetLookups::new(consumer, Arc::clone(&destination));
        let mut copier = Self {
            args,
            destination,
            partition_count,
            reader: TopicReader::open(args, consumer, lookups, &cursors)?,
            merger: (is_merging || args.until_end)
                .then(|| RecordMerger::new(keys, all_cursors.values(), args.until_end)),
            unsealed_keys,
            scheduler: PartitionScheduler::new(Instant::now()),
            state,
            key_proof,
            outcome: CopyOutcome::Finished,
            writers,
        };
        copier.refresh_end_offsets().await?;
        let (topic, copied_count) = (&args.topic, cursors.len());
        print_message(format_args!("reading {copied_count} partitions of {topic}"));
        Ok(Some(copier))
    }

    /// Copies records until the topic gains partitions, until a merge begins or ends, or with
    /// `--until-end` until all partitions have ended.
    pub async fn run(mut self) -> Result<CopyOutcome> {
        let mut discovery = JoinSet::new();
        let destination = Arc::clone(&self.destination);
        discovery.spawn(wait_for_more_partitions(destination, self.partition_count));
        if let Some(proof) = self.key_proof.filter(|_| !self.args.until_end) {
            let destination = Arc::clone(&self.destination);
            discovery.spawn(async move { wait_for_other_proof(&destination, proof).await });
        }
        let [mut end_offsets_timer, mut stall_timer, mut scheduler_timer] = [
            END_OFFSETS_INTERVAL,
            STALL_CHECK_INTERVAL,
            SCHEDULER_INTERVAL,
        ]
        .map(interval);
        end_offsets_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        scheduler_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);

        while self.forward_records().await?.is_continue() {
            self.writers.flush_records().await?;
            let merger = self.merger.as_ref();
            if self.args.until_end && merger.is_none() && self.reader.has_reached_end() {
                break;
            }
            let idle_since = Instant::now();
            tokio::select! {
                biased;
                result = self.writers.wait_for_stop() => {
                    result?;
                    break;
                }
                Some(result) = discovery.join_next() => {
                    result??;
                    break;
                }
                _ = end_offsets_timer.tick(), if merger.is_some_and(RecordMerger::needs_end_offsets) => {
                    self.refresh_end_offsets().await?;
                }
                _ = stall_timer.tick(), if merger.is_some() => {
                    for &index in merger.into_iter().flat_map(RecordMerger::awaited_partitions) {
                        self.reader.check_stalled_partition(index).await?;
                    }
                    if !self.args.until_end && self.save_proofs().await?.is_break() {
                        break;
                    }
                    // A slow check must leave time for the consumer's events.
                    stall_timer.reset();
                }
                _ = scheduler_timer.tick(), if merger.is_none() => {
                    self.scheduler.add_idle_time(idle_since.elapsed());
                    self.schedule_partitions()?;
                }
                event = self.reader.receive_event() => {
                    self.scheduler.add_idle_time(idle_since.elapsed());
                    self.reader.handle_events(event?).await?;
                }
            }
        }
        self.writers.close().await?;
        Ok(self.outcome)
    }

    fn schedule_partitions(&mut self) -> Result<()> {
        let (scheduler, reader) = (&mut self.scheduler, &mut self.reader);
        if scheduler.advance_time(Instant::now(), reader.list_lagging_partitions()) {
            reader.pause_partitions(|index| scheduler.is_suspended(index))?;
        }
        Ok(())
    }

    async fn refresh_end_offsets(&mut self) -> Result<()> {
        if let Some(merger) = &mut self.merger {
            let (monitor, indexes) = (&self.destination.monitor, self.reader.partition_indexes());
            merger.set_end_offsets(&monitor.fetch_high_watermarks(indexes).await?);
        }
        Ok(())
    }

    /// Passes the reader's records on. It breaks if no further record may be saved.
    async fn forward_records(&mut self) -> Result<ControlFlow<()>> {
        let mut unproven_position = None;
        for (index, record) in self.reader.drain_records() {
            let is_proven = |key| match self.key_proof {
                None => true,
                Some(KeyProof::Merge) => (self.state.former_proof).is_none_or(|proof| {
                    proof.allows_partition(key, self.state.partition_count, index)
                }),
                Some(KeyProof::Missing) => false,
                Some(KeyProof::Partitioner(partitioner)) => {
                    partitioner.allows_partition(key, self.state.partition_count, index)
                }
            };
            if !record.key.as_deref().is_none_or(is_proven) && record.get_ordering_key().is_some() {
                unproven_position = Some((index, record.offset));
                break;
            }
            match &mut self.merger {
                Some(merger) => merger.push_record(index, record),
                None => {
                    self.scheduler.mark_served(index);
                    self.writers.queue_record(index, record).await?;
                }
            }
        }
        if let Some((index, offset)) = unproven_position {
            self.handle_unproven_key(index, offset).await?;
            self.outcome = CopyOutcome::MergeRequired;
            return Ok(ControlFlow::Break(()));
        }
        while let Some(merger) = &mut self.merger {
            match merger.take_step() {
                MergeStep::Save(index, record) => {
                    let keys = &self.unsealed_keys;
                    if !keys.is_empty()
                        && (record.get_ordering_key()).is_some_and(|key| keys.has_moved(key, index))
                        && !self.pass_barrier().await?
                    {
                        return Ok(ControlFlow::Break(()));
                    }
                    self.writers.queue_record(index, record).await?;
                }
                MergeStep::Unproven {
                    partition,
                    offset,
                    reason,
                } => bail!(explain_unproven_key(self.args, partition, offset, &reason)),
                MergeStep::Barrier => {
                    // A restart must not find the key in two partitions.
                    self.update_cursors().await?;
                    if !self.pass_barrier().await? {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                _ if merger.take_pausing_change() => {
                    let is_paused = |index| merger.is_paused(index);
                    self.reader.pause_partitions(is_paused)?;
                }
                MergeStep::Wait => {
                    // At lag 0 the topic may grow, so the proofs are saved with the last records.
                    if merger.has_caught_up() {
                        self.update_cursors().await?;
                    }
                    break;
                }
                MergeStep::Finish if self.key_proof == Some(KeyProof::Merge) => {
                    _ = self.save_proofs().await?;
                    return Ok(ControlFlow::Break(()));
                }
                MergeStep::Finish => self.merger = None,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Handles the unmerged record at `offset` of partition `index`, which `key_proof` does not cover.
    /// Fails unless a merge can order it.
    async fn handle_unproven_key(&self, index: i32, offset: i64) -> Result<()> {
        let (monitor, partition_count) = (&self.destination.monitor, self.partition_count);
        let (partitioner, counts, affected_keys) = match (self.key_proof, self.state.former_proof) {
            (Some(KeyProof::Partitioner(partitioner)), _) => {
                (partitioner, partition_count.to_string(), "their keys")
            }
            (Some(KeyProof::Merge), Some(proof)) => (
                proof.partitioner,
                format!("{} or {partition_count}", proof.partition_count),
                "all keys that this run saves",
            ),
            _ => {
                let begin_merge = |state: &mut MergeState| {
                    if state.key_proof == KeyProof::Missing {
                        state.key_proof = KeyProof::Merge;
                    }
                };
                return update_state(&self.destination, begin_merge).await.map(drop);
            }
        };
        let observation = monitor.confirm_partition_count(Instant::now(), partition_count);
        if observation.await?.partition_count() > partition_count {
            return Ok(());
        }
        bail!(
            "the key at offset {offset} of {} partition {index} is not where the {partitioner:?} partitioner of the earlier keys puts it among {counts} partitions, so a later record of that key may be saved already; restart the producers that use another partition count or partitioner, run the bridge once with --ignore-keys --until-end, and resend the last events of {affected_keys}",
            self.args.topic
        )
    }

    /// See [`Writers::pass_barrier`].
    async fn pass_barrier(&mut self) -> Result<bool> {
        let has_passed = self.writers.pass_barrier().await?;
        if has_passed {
            self.unsealed_keys = UnsealedKeys::default();
        }
        Ok(has_passed)
    }

    async fn update_cursors(&mut self) -> Result<()> {
        let updates = self.merger.as_mut().map(RecordMerger::take_cursor_updates);
        for (index, record) in updates.into_iter().flatten() {
            self.writers.queue_record(index, record).await?;
        }
        Ok(())
    }

    /// Saves what the merge has proven. It breaks if a partitioner replaces the merge.
    async fn save_proofs(&mut self) -> Result<ControlFlow<()>> {
        self.update_cursors().await?;
        let keys = self.merger.as_mut().and_then(RecordMerger::keys_mut);
        let Some(keys) = keys.filter(|keys| keys.has_proven_round()) else {
            return Ok(ControlFlow::Continue(()));
        };
        if self.state.merge_until.take().is_some() {
            update_state(&self.destination, |state| state.merge_until = None).await?;
        }
        if let Some(proof) = self.state.former_proof.take() {
            let remove_proof = |state: &mut MergeState| {
                state.former_proof.take_if(|saved| *saved == proof);
            };
            update_state(&self.destination, remove_proof).await?;
        }
        let result = keys.find_partitioner(std::time::Instant::now());
        let Some((partitioner, needs_barrier)) =
            result.filter(|_| self.state.min_merge_end <= Some(Timestamp::now()))
        else {
            return Ok(ControlFlow::Continue(()));
        };
        let needs_barrier = needs_barrier || !self.unsealed_keys.matches_partitioner(partitioner);
        if !needs_barrier || self.pass_barrier().await? {
            let end_merge = |state: &mut MergeState| {
                // Another bridge may have seen more partitions.
                if state.partition_count == self.partition_count {
                    state.key_proof = KeyProof::Partitioner(partitioner);
                }
            };
            update_state(&self.destination, end_merge).await?;
        }
        Ok(ControlFlow::Break(()))
    }
}

fn report_leaderless_partitions(destination: &Destination, partition_count: i32) -> Result<()> {
    let observation = destination.monitor.get_observation()?;
    if let Some(group) = observation.group_by_leader(0..partition_count).get(&None) {
        print_warning(format_args!(
            "{} partitions {group:?} have no leader; a first run or a merge waits for all partitions",
            destination.topic
        ));
    }
    Ok(())
}

/// Gives a cursor to each of `writers` that has none, and returns all cursors.
async fn initialize_cursors(
    writers: &mut [PartitionWriter],
    consumer: TopicConsumer,
    monitor: &TopicMonitor,
    start: StartPosition,
) -> Result<BTreeMap<i32, Cursor>> {
    let indexes = 0..writers.len() as i32;
    // Partition 0 gets its cursor last, so that cursor proves that `--start` has been applied.
    // A partition that is added later starts at offset 0, so that deleted records are noticed.
    let mut start_offsets: Offsets = indexes.clone().map(|index| (index, 0)).collect();
    if writers[0].get_cursor()?.is_none() {
        let fetch_offsets = |position| consumer.fetch_offsets(monitor, indexes.clone(), position);
        start_offsets = fetch_offsets(StartPosition::Latest).await?;
        start_offsets.extend(fetch_offsets(start).await?);
    }
    // These records were saved for fewer partitions, because a copier first saves all its cursors.
    let mut last_timestamp = None;
    for writer in &*writers {
        let timestamp = (writer.get_cursor()?).and_then(|cursor| cursor.last_record?.timestamp);
        last_timestamp = last_timestamp.max(timestamp);
    }
    let initialize_cursor = async |(index, writer): (i32, &mut PartitionWriter)| {
        let start_offset = *get_offset(&start_offsets, index)?;
        let cursor = writer.initialize_cursor(start_offset, last_timestamp);
        anyhow::Ok((index, cursor.await?))
    };
    let later_writers = indexes.zip(&mut *writers).skip(1);
    let mut cursors =
        BTreeMap::from_iter(try_join_all(later_writers.map(&initialize_cursor)).await?);
    cursors.extend([initialize_cursor((0, &mut writers[0])).await?]);
    Ok(cursors)
}

async fn wait_for_more_partitions(destination: Arc<Destination>, known_count: i32) -> Result<()> {
    loop {
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
        let observation = destination.monitor.confirm_topic(Instant::now()).await?;
        if observation.partition_count() > known_count {
            return Ok(());
        }
    }
}

//! Copies a fixed number of partitions: from the reader, through a merge if needed, to the writers.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use gyre_model::Epoch;
use jiff::Timestamp;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::assumptions::Assumption;
use super::consumer::{Offsets, TopicConsumer};
use super::cursor::Cursor;
use super::lookup::OffsetLookups;
use super::merge::{MergeConfig, MergeStep, RecordMerger};
use super::merge_state::{
    RoundLock, begin_deferred_merge, begin_merge, finish_merge, is_merge_deferred, wait_for_merge,
};
use super::messages::{print_message, print_warning};
use super::monitor::TopicMonitor;
use super::partition::{Destination, PartitionWriter};
use super::scheduler::{PartitionScheduler, SCHEDULER_INTERVAL};
use super::topic::{TopicReader, get_offset};
use super::writers::Writers;
use super::{KafkaArgs, StartPosition};
use crate::shard::Shard;

/// The time between two checks for new partitions.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two requests of a merge for the high watermarks.
const END_OFFSETS_INTERVAL: Duration = Duration::from_millis(20);
/// The time between two checks of the partitions that a merge waits for.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The keys that a merge remembers, if epochs last at most [`MAX_SHORT_EPOCH_INTERVAL`]. Otherwise a
/// barrier costs more than the memory that it frees.
const MAX_KEY_COUNT: usize = 1_500_000;
const MAX_SHORT_EPOCH_INTERVAL: Duration = Duration::from_secs(1);
const FOREIGN_ROUND_REASON: &str =
    "a merge is partly saved, and this run lacks its keys to check that none has moved";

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
    merger: Option<RecordMerger>,
    round_lock: RoundLock,
    /// It pauses partitions only while no merge does.
    scheduler: PartitionScheduler,
    /// The time after which no key moves, if the saved state has an unfinished merge.
    merge_deadline: Option<Timestamp>,
    /// See [`MergeConfig::stops_at_first_end_offsets`]. Copying then ends with the merge.
    stops_at_first_end_offsets: bool,
    /// The last epoch of the finished merge. While it is set, `merger` remains to detect moved keys.
    unsealed_epoch: Option<Epoch>,
    /// Whether a record with a key must not be saved unless `merger` orders it.
    has_deferred_merge: bool,
    outcome: CopyOutcome,
    writers: Writers,
}

impl<'a> Copier<'a> {
    pub async fn open(
        args: &'a KafkaArgs,
        consumer: TopicConsumer,
        destination: Arc<Destination>,
        partition_count: i32,
    ) -> Result<Self> {
        destination.progress.retain_cursors(|_| false);
        // A merge needs all partitions in one process. The bridge of shard 0 may have exited before
        // one with `--until-end` starts, so that one does not wait for it.
        if args.shard.index > 0 && !args.ignore_keys && !args.until_end {
            wait_for_merge(&destination, partition_count, args.shard.count).await?;
        }
        let open_writer = |index| PartitionWriter::open(Arc::clone(&destination), index);
        let mut writers = try_join_all((0..partition_count).map(open_writer)).await?;
        let is_first_run = writers[0].get_cursor()?.is_none();
        let has_new_partitions =
            !is_first_run && writers[writers.len() - 1].get_cursor()?.is_none();
        if is_first_run {
            report_leaderless_partitions(&destination, partition_count)?;
        }
        let plan = begin_merge(&destination, consumer, partition_count, has_new_partitions).await?;
        let merge = plan.pending.filter(|_| !args.ignore_keys);
        if !is_first_run && merge.is_some() {
            report_leaderless_partitions(&destination, partition_count)?;
        }
        let monitor = &destination.monitor;
        let mut cursors = initialize_cursors(&mut writers, consumer, monitor, args.start).await?;
        // The cursors are read first, because another bridge takes the lock before it advances them.
        if merge.is_some() && RoundLock::is_taken(&destination).await? {
            require_ordered_timestamps(args, FOREIGN_ROUND_REASON)?;
        }
        let has_read_records = cursors.values().any(|cursor| cursor.last_record.is_some());
        let next_offsets: Vec<_> = cursors.values().map(|cursor| cursor.next_offset).collect();

        let shard = merge.map_or(args.shard, |_| Shard::WHOLE);
        let is_copied = |index: i32| shard.owns(index as u64);
        cursors.retain(|&index, _| is_copied(index));
        destination.progress.retain_cursors(is_copied);
        let writers = (0..).zip(writers).filter(|&(index, _)| is_copied(index));
        let mut writers =
            Writers::spawn(Arc::clone(&destination), writers.collect(), partition_count);
        writers.set_required_epoch(plan.last_merged_epoch.filter(|_| !args.ignore_keys));
        if has_read_records && merge.is_some_and(|merge| merge.needs_barrier) {
            // No writer can have stopped, because none has received a record.
            writers.pass_barrier().await?;
        }

        let config = MergeConfig {
            ignores_keys: merge.is_none(),
            trusts_producer_timestamps: args.has_assumption(Assumption::OrderedTimestamps),
            // The next run merges the records that arrive while keys can still move.
            stops_at_first_end_offsets: args.until_end
                && merge.is_some_and(|merge| merge.deadline > Timestamp::now()),
            max_key_count: match destination.epoch_interval {
                Some(interval) if interval <= MAX_SHORT_EPOCH_INTERVAL => MAX_KEY_COUNT,
                _ => usize::MAX,
            },
        };
        let lookups = OffsetLookups::new(consumer, Arc::clone(&destination));
        let mut copier = Self {
            args,
            destination,
            partition_count,
            reader: TopicReader::open(args, consumer, lookups, &cursors)?,
            merger: (merge.is_some() || args.until_end)
                .then(|| RecordMerger::new(config, next_offsets.into_iter())),
            round_lock: RoundLock::new(),
            scheduler: PartitionScheduler::new(Instant::now()),
            merge_deadline: merge.map(|merge| merge.deadline),
            stops_at_first_end_offsets: config.stops_at_first_end_offsets,
            has_deferred_merge: plan.has_deferred_merge && !args.ignore_keys,
            unsealed_epoch: None,
            outcome: CopyOutcome::Finished,
            writers,
        };
        copier.refresh_end_offsets().await?;
        let (topic, copied_count) = (&args.topic, cursors.len());
        print_message(format_args!("reading {copied_count} partitions of {topic}"));
        Ok(copier)
    }

    /// Copies records until the topic gains partitions, until a merge begins or returns partitions
    /// to the other shards, or with `--until-end` until all have ended.
    pub async fn run(mut self) -> Result<CopyOutcome> {
        let mut discovery = JoinSet::new();
        let destination = Arc::clone(&self.destination);
        discovery.spawn(wait_for_more_partitions(destination, self.partition_count));
        let mut merge_discovery = JoinSet::new();
        if self.has_deferred_merge && !self.args.until_end {
            merge_discovery.spawn(wait_for_deferred_merge(Arc::clone(&self.destination)));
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
            let is_merging = merger.is_some() && self.unsealed_epoch.is_none();
            if self.args.until_end && !is_merging && self.reader.has_reached_end() {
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
                Some(result) = merge_discovery.join_next(), if self.has_deferred_merge => {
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
                    // A merge that lags must not extend to the records that follow its deadline.
                    if self.has_merge_deadline_passed() && !merger.is_some_and(RecordMerger::are_end_offsets_final) {
                        self.refresh_end_offsets().await?;
                    }
                    if let Some(epoch) = self.unsealed_epoch
                        && !self.has_deferred_merge
                        && self.writers.is_epoch_sealed(epoch).await?
                    {
                        self.unsealed_epoch = None;
                    }
                    self.release_round_lock().await?;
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

    fn has_merge_deadline_passed(&self) -> bool {
        (self.merge_deadline).is_none_or(|time| time <= Timestamp::now())
    }

    async fn refresh_end_offsets(&mut self) -> Result<()> {
        let is_final = (self.args.until_end && !self.stops_at_first_end_offsets)
            || self.has_merge_deadline_passed();
        let Some(merger) = &mut self.merger else {
            return Ok(());
        };
        let monitor = &self.destination.monitor;
        let fetch_end_offsets = || monitor.fetch_high_watermarks(self.reader.partition_indexes());
        merger.set_end_offsets(&fetch_end_offsets().await?, is_final);
        // A key may have moved between two brokers' replies. Its older record then lies beyond the
        // final end offsets, and must begin the deferred merge before the newer one is saved.
        if is_final && self.has_deferred_merge && self.merge_deadline.is_some() {
            merger.extend_end_offsets(&fetch_end_offsets().await?);
        }
        Ok(())
    }

    /// Passes the reader's records on. It breaks if no further record may be saved.
    async fn forward_records(&mut self) -> Result<ControlFlow<()>> {
        let Some(merger) = &mut self.merger else {
            for (index, record) in self.reader.drain_records() {
                if self.has_deferred_merge && record.key.is_some() {
                    begin_deferred_merge(&self.destination).await?;
                    self.outcome = CopyOutcome::MergeRequired;
                    return Ok(ControlFlow::Break(()));
                }
                self.scheduler.mark_served(index);
                self.writers.queue_record(index, record).await?;
            }
            return Ok(ControlFlow::Continue(()));
        };
        let mut has_unordered_key = false;
        for (index, record) in self.reader.drain_records() {
            has_unordered_key |=
                record.key.is_some() && !merger.orders_offset(index, record.offset);
            merger.push_record(index, record);
        }
        if self.has_deferred_merge && has_unordered_key {
            let deadline = begin_deferred_merge(&self.destination).await?;
            if self.args.until_end {
                self.outcome = CopyOutcome::MergeRequired;
                return Ok(ControlFlow::Break(()));
            }
            // `merger` has the keys of all unsealed records, so it continues without a barrier.
            self.merge_deadline = Some(deadline);
            (self.has_deferred_merge, self.unsealed_epoch) = (false, None);
            self.refresh_end_offsets().await?;
        }
        while let Some(merger) = &mut self.merger {
            match merger.take_step() {
                MergeStep::Save(index, record) => {
                    if record.key.is_some()
                        && merger.has_untrusted_timestamps()
                        && self.merge_deadline.is_some()
                        && !self.round_lock.is_held()
                        && !self.round_lock.try_acquire(&self.destination).await?
                    {
                        require_ordered_timestamps(self.args, FOREIGN_ROUND_REASON)?;
                    }
                    self.writers.queue_record(index, record).await?;
                }
                MergeStep::Unproven(reason) => require_ordered_timestamps(self.args, &reason)?,
                MergeStep::Barrier if self.writers.pass_barrier().await? => {}
                MergeStep::Barrier => return Ok(ControlFlow::Break(())),
                _ if merger.take_pausing_change() => {
                    let is_paused = |index| merger.is_paused(index);
                    self.reader.pause_partitions(is_paused)?;
                }
                MergeStep::Wait => return Ok(ControlFlow::Continue(())),
                MergeStep::Finish => break,
            }
        }
        self.complete_merge().await
    }

    /// Releases `round_lock` if the merge has caught up.
    async fn release_round_lock(&mut self) -> Result<()> {
        if self.round_lock.is_held()
            && !(self.merger.as_ref()).is_some_and(RecordMerger::has_untrusted_timestamps)
            && self.writers.wait_until_saved().await?.is_some()
        {
            self.round_lock.release(&self.destination).await?;
        }
        Ok(())
    }

    /// Handles [`MergeStep::Finish`]. It breaks if no further record may be saved.
    async fn complete_merge(&mut self) -> Result<ControlFlow<()>> {
        self.release_round_lock().await?;
        if self.stops_at_first_end_offsets {
            return Ok(ControlFlow::Break(()));
        }
        if let Some(deadline) = self.merge_deadline.take() {
            // Unmerged records, of any shard or after a restart, must not overtake the merged ones.
            let is_sharded = self.args.shard != Shard::WHOLE;
            if is_sharded {
                if !self.writers.pass_barrier().await? {
                    return Ok(ControlFlow::Break(()));
                }
            } else if (self.merger.as_ref()).is_some_and(RecordMerger::has_movable_keys) {
                self.unsealed_epoch = self.writers.wait_until_saved().await?;
                if self.unsealed_epoch.is_none() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if let Some(merger) = self.merger.as_mut().filter(|_| !self.has_deferred_merge) {
                merger.stop_adding_keys();
            }
            let last_epoch = self.unsealed_epoch;
            finish_merge(
                &self.destination,
                self.partition_count,
                deadline,
                last_epoch,
            )
            .await?;
            if is_sharded && !self.args.until_end {
                return Ok(ControlFlow::Break(()));
            }
        }
        if self.unsealed_epoch.is_none() {
            self.merger = None;
        }
        Ok(ControlFlow::Continue(()))
    }
}

fn require_ordered_timestamps(args: &KafkaArgs, reason: &str) -> Result<()> {
    args.require_assumption(
        Assumption::OrderedTimestamps,
        format_args!(
            "cannot prove the order of the records of topic {}, which lack LogAppendTime: {reason}",
            args.topic
        ),
    )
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

/// Waits until some bridge has begun the deferred merge.
async fn wait_for_deferred_merge(destination: Arc<Destination>) -> Result<()> {
    while is_merge_deferred(&destination).await? {
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
    Ok(())
}

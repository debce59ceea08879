//! Follows the partitions of a topic, and hands their records to the writers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rdkafka::Message;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use super::batch::Record;
use super::consumer::{ConsumerEvent, Offsets, TopicConsumer};
use super::partition::{Destination, PartitionWriter, QueuedRecord};
use super::progress::{print_message, print_warning};
use super::{KafkaArgs, StartPosition};

/// The memory of the records that have been read and not saved.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// The time between two checks for new partitions.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);

struct Partition {
    queue: mpsc::UnboundedSender<QueuedRecord>,
    /// The offset after the last queued record.
    next_offset: i64,
    has_reached_end: bool,
}

pub(super) struct TopicReader<'a> {
    args: &'a KafkaArgs,
    consumer: TopicConsumer,
    destination: Arc<Destination>,
    partitions: BTreeMap<i32, Partition>,
    writers: JoinSet<Result<()>>,
    memory_budget: Arc<Semaphore>,
}

impl<'a> TopicReader<'a> {
    pub fn new(args: &'a KafkaArgs, consumer: TopicConsumer, destination: Destination) -> Self {
        Self {
            args,
            consumer,
            destination: Arc::new(destination),
            partitions: BTreeMap::new(),
            writers: JoinSet::new(),
            memory_budget: Arc::new(Semaphore::new(MAX_PENDING_BYTES)),
        }
    }

    /// Copies records until an error, or with `--until-end` until all partitions have ended.
    pub async fn run(mut self) -> Result<()> {
        let consumer = self.consumer;
        let partition_count = tokio::select! {
            count = consumer.fetch_partition_count() => count?,
            // Polling prints why a connection fails.
            Err(error) = consumer.receive_event() => return Err(error),
        };
        self.add_partitions(0..partition_count).await?;
        let progress = Arc::clone(&self.destination.progress);
        tokio::spawn(async move { progress.report_periodically(consumer).await });
        let mut partition_counts = watch_partition_count(consumer, partition_count);

        loop {
            tokio::select! {
                biased;
                Some(result) = self.writers.join_next() => result??,
                Ok(()) = partition_counts.changed() => {
                    let count = *partition_counts.borrow();
                    self.add_partitions(self.partitions.len() as i32..count).await?;
                }
                result = self.consumer.receive_event() => {
                    if self.handle_event(result?).await? {
                        break;
                    }
                }
            }
        }
        self.partitions.clear();
        while let Some(result) = self.writers.join_next().await {
            result??;
        }
        Ok(())
    }

    /// Returns whether reading has finished.
    async fn handle_event(&mut self, event: ConsumerEvent) -> Result<bool> {
        match event {
            ConsumerEvent::Record(message) => {
                let record = Record {
                    offset: message.offset(),
                    timestamp: message.timestamp().to_millis(),
                    key: message.key().map(Vec::from),
                    value: message.payload().map(Vec::from).unwrap_or_default(),
                };
                self.queue_record(message.partition(), record).await?;
            }
            ConsumerEvent::EndOfPartition(index) => {
                // If the cursor stayed before a last transaction marker, deleting the marker would
                // look like the loss of a record.
                if let Some(position) = self.consumer.get_position(index)? {
                    self.skip_to_offset(index, position).await?;
                }
                self.get_partition(index)?.has_reached_end = true;
                let mut partitions = self.partitions.values();
                return Ok(self.args.until_end && partitions.all(|other| other.has_reached_end));
            }
            ConsumerEvent::OffsetOutOfRange => {
                self.check_partition_lengths().await?;
                let has_skipped = self.assign_partitions().await?;
                ensure!(
                    has_skipped || self.args.skip_deleted,
                    "Kafka has truncated a partition of {} that was being read; restart to continue",
                    self.args.topic
                );
            }
        }
        Ok(false)
    }

    fn get_partition(&mut self, index: i32) -> Result<&mut Partition> {
        let partition = self.partitions.get_mut(&index);
        partition.with_context(|| format!("partition {index} is not assigned"))
    }

    async fn queue_record(&mut self, index: i32, record: Record) -> Result<()> {
        let byte_count = record.count_bytes().min(MAX_PENDING_BYTES) as u32;
        // A writer that fails releases its memory, so this cannot wait forever.
        let permit = Arc::clone(&self.memory_budget).acquire_many_owned(byte_count);
        let permit = permit.await?;
        let partition = self.get_partition(index)?;
        if record.offset >= partition.next_offset {
            partition.next_offset = record.offset + 1;
            // If the writer has failed, `run` returns its error.
            _ = partition.queue.send((record, permit));
        }
        Ok(())
    }

    /// Advances the cursor of partition `index` to `next_offset`, unless it has passed that.
    async fn skip_to_offset(&mut self, index: i32, next_offset: i64) -> Result<()> {
        let record = Record {
            offset: next_offset - 1,
            ..Record::default()
        };
        self.queue_record(index, record).await
    }

    /// Starts copying the partitions `indexes`, each from its cursor.
    async fn add_partitions(&mut self, indexes: Range<i32>) -> Result<()> {
        let open_writer = |index| PartitionWriter::open(Arc::clone(&self.destination), index);
        let writers = try_join_all(indexes.clone().map(open_writer)).await?;

        // Partition 0 gets its cursor last, so that cursor proves that `--start` has been applied.
        // Partitions that are added later are read in full.
        let is_first_run = indexes.start == 0 && writers[0].get_cursor()?.is_none();
        let position = if is_first_run {
            self.args.start
        } else {
            StartPosition::Earliest
        };
        let fetch_offsets = |position| self.consumer.fetch_offsets(indexes.clone(), position);
        let mut start_offsets = fetch_offsets(StartPosition::Latest).await?;
        start_offsets.extend(fetch_offsets(position).await?);
        for (index, mut writer) in indexes.clone().zip(writers).rev() {
            let start_offset = *get_offset(&start_offsets, index)?;
            let (queue, receiver) = mpsc::unbounded_channel();
            let partition = Partition {
                queue,
                next_offset: writer.initialize_cursor(start_offset).await?,
                has_reached_end: false,
            };
            self.partitions.insert(index, partition);
            self.writers.spawn(writer.save_records(receiver));
        }
        self.assign_partitions().await?;
        let (count, topic) = (indexes.end, &self.args.topic);
        print_message(format_args!("reading {count} partitions of {topic}"));
        Ok(())
    }

    /// Fails if a partition ends before its next offset.
    async fn check_partition_lengths(&self) -> Result<()> {
        let (topic, indexes) = (&self.args.topic, self.partitions.keys().copied());
        let end_offsets = (self.consumer.fetch_offsets(indexes, StartPosition::Latest)).await?;
        for (&index, Partition { next_offset, .. }) in &self.partitions {
            let end_offset = get_offset(&end_offsets, index)?;
            ensure!(
                next_offset <= end_offset,
                "{topic} partition {index} ends at offset {end_offset}, but offset {next_offset} is next; if the topic was recreated, pass another --name"
            );
        }
        Ok(())
    }

    /// Checks that Kafka still has each partition's next offset, and fetches from there. Returns
    /// whether deleted records were skipped.
    async fn assign_partitions(&mut self) -> Result<bool> {
        let (topic, indexes) = (&self.args.topic, 0..self.partitions.len() as i32);
        let first_offsets = (self
            .consumer
            .fetch_offsets(indexes.clone(), StartPosition::Earliest))
        .await?;
        let (mut next_offsets, mut has_skipped) = (Offsets::new(), false);
        for index in indexes {
            let offset = self.get_partition(index)?.next_offset;
            let first_offset = *get_offset(&first_offsets, index)?;
            if offset < first_offset {
                let loss = format!(
                    "Kafka deleted offsets {offset} to {} of {topic} partition {index} before they were read",
                    first_offset - 1
                );
                ensure!(
                    self.args.skip_deleted,
                    "{loss}; pass --skip-deleted to continue without them"
                );
                print_warning(loss);
                self.skip_to_offset(index, first_offset).await?;
                has_skipped = true;
            }
            next_offsets.insert(index, offset.max(first_offset));
        }
        self.consumer.assign_partitions(&next_offsets)?;
        Ok(has_skipped)
    }
}

fn get_offset(offsets: &Offsets, partition: i32) -> Result<&i64> {
    (offsets.get(&partition))
        .with_context(|| format!("Kafka reported no offset for partition {partition}"))
}

/// Returns a channel that changes whenever the topic has more partitions than before.
fn watch_partition_count(consumer: TopicConsumer, initial_count: i32) -> watch::Receiver<i32> {
    let (sender, receiver) = watch::channel(initial_count);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
            match consumer.fetch_partition_count().await {
                Ok(count) if count > *sender.borrow() => _ = sender.send(count),
                Ok(_) => {}
                Err(error) => print_warning(format_args!("{error:#}")),
            }
        }
    });
    receiver
}

//! Spares a restarted merge its first barrier, unless a key of an unsealed epoch has moved.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::consumer::{Offsets, TopicConsumer};
use super::cursor::Cursor;
use super::partition::Destination;
use super::partitioner::Partitioner;
use super::topic::get_offset;
use super::unproven_keys::read_keys;
use super::{KafkaArgs, StartPosition};

/// The keys that were saved before a merge started, in epochs that may not be sealed.
#[derive(Default)]
pub(super) struct UnsealedKeys {
    /// By key hash. `None` stands for several partitions.
    partitions: HashMap<u64, Option<i32>>,
    /// The partitioners that put some key elsewhere.
    mismatched_partitioners: Vec<Partitioner>,
}

impl UnsealedKeys {
    /// Reads the keys before `cursors`, which has every partition, from the last position of each that
    /// lies in the first `sealed_epoch_count` epochs.
    ///
    /// # Errors
    ///
    /// Fails if a cursor has no such position, or if Kafka may lack one of the records.
    pub async fn read_from_topic(
        args: &KafkaArgs,
        consumer: TopicConsumer,
        destination: &Arc<Destination>,
        cursors: &BTreeMap<i32, Cursor>,
        sealed_epoch_count: u64,
    ) -> Result<Self> {
        ensure!(!args.skip_deleted, "--skip-deleted hides deleted keys");
        let (mut starts, mut end_offsets) = (BTreeMap::new(), Offsets::new());
        for (&index, cursor) in cursors.iter().filter(|(_, it)| it.may_follow_key()) {
            let bound = (cursor.epoch_bounds.iter())
                .rfind(|bound| bound.max_epoch < Some(sealed_epoch_count))
                .with_context(|| format!("partition {index} has no sealed position"))?;
            if bound.next_offset < cursor.next_offset {
                let start = Cursor {
                    next_offset: bound.next_offset,
                    last_record: bound.last_record,
                    ..Cursor::default()
                };
                starts.insert(index, start);
                end_offsets.insert(index, cursor.next_offset);
            }
        }
        let (monitor, indexes) = (&destination.monitor, || cursors.keys().copied());
        let first_offsets = consumer.fetch_offsets(monitor, indexes(), StartPosition::Earliest);
        let first_offsets = first_offsets.await?;
        let high_watermarks = monitor.fetch_high_watermarks(indexes()).await?;
        for (&index, start) in &starts {
            let start_offset = start.last_record.map_or(start.next_offset, |it| it.offset);
            ensure!(
                *get_offset(&first_offsets, index)? <= start_offset
                    && end_offsets[&index] <= *get_offset(&high_watermarks, index)?,
                "Kafka has deleted saved records of partition {index}"
            );
        }
        let mut keys = Self::default();
        let add_key = |key: &[u8], partition, _| {
            keys.add_key(key, partition, cursors.len() as i32);
            Ok(())
        };
        read_keys(args, consumer, destination, &starts, end_offsets, add_key).await?;
        Ok(keys)
    }

    fn add_key(&mut self, key: &[u8], partition: i32, partition_count: i32) {
        let known_partition = (self.partitions.entry(xxh3_64(key))).or_insert(Some(partition));
        known_partition.take_if(|known_partition| *known_partition != partition);
        for partitioner in Partitioner::ALL {
            if self.matches_partitioner(partitioner)
                && !partitioner.allows_partition(key, partition_count, partition)
            {
                self.mismatched_partitioners.push(partitioner);
            }
        }
    }

    /// Returns whether a record with `key` in `partition` must follow a barrier.
    pub fn has_moved(&self, key: &[u8], partition: i32) -> bool {
        (self.partitions.get(&xxh3_64(key))).is_some_and(|&known| known != Some(partition))
    }

    /// Returns whether `partitioner` can replace the merge without a barrier for these keys.
    pub fn matches_partitioner(&self, partitioner: Partitioner) -> bool {
        !self.mismatched_partitioners.contains(&partitioner)
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }
}

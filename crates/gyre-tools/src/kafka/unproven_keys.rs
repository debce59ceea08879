//! Gives a restarted merge the keys of the saved records that an unsaved one may precede.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Error, Result, bail};

use super::assumptions::Assumption;
use super::consumer::{Offsets, TopicConsumer};
use super::cursor::Cursor;
use super::key_table::{KeyCheck, KeyTable};
use super::lookup::OffsetLookups;
use super::partition::Destination;
use super::topic::{TopicReader, get_offset};
use super::{KafkaArgs, StartPosition};

/// Reads each partition from the [`Cursor::unproven_record`] of its entry in `cursors`, or with
/// `reads_all` from its start, and adds the keys to `keys`. That may forget a key without a barrier,
/// so the records must be in sealed epochs or in an [`UnsealedKeys`](super::unsealed_keys::UnsealedKeys).
pub(super) async fn read_unproven_keys(
    args: &KafkaArgs,
    consumer: TopicConsumer,
    destination: &Arc<Destination>,
    cursors: &BTreeMap<i32, Cursor>,
    reads_all: bool,
    keys: &mut KeyTable,
) -> Result<()> {
    let (monitor, indexes) = (&destination.monitor, || cursors.keys().copied());
    let first_offsets = consumer.fetch_offsets(monitor, indexes(), StartPosition::Earliest);
    let first_offsets = first_offsets.await?;
    let high_watermarks = monitor.fetch_high_watermarks(indexes()).await?;
    let (mut starts, mut end_offsets) = (BTreeMap::new(), Offsets::new());
    for (&index, cursor) in cursors {
        let first_offset = *get_offset(&first_offsets, index)?;
        let last_record = cursor.unproven_record.filter(|_| !reads_all);
        let next_offset = match last_record {
            Some(record) if record.offset < first_offset => {
                let reason = "is saved, but Kafka deleted it before the merge had checked it";
                bail!(explain_unproven_key(args, index, record.offset, reason))
            }
            Some(record) => record.offset,
            None if reads_all => first_offset,
            None => continue,
        };
        // The caller's reader reports a truncation.
        let end_offset = (cursor.next_offset).min(*get_offset(&high_watermarks, index)?);
        if next_offset < end_offset {
            let start = Cursor {
                next_offset,
                last_record,
                ..Cursor::default()
            };
            starts.insert(index, start);
            end_offsets.insert(index, end_offset);
        }
    }
    let add_key = |key: &[u8], index, offset| match keys.add_key(key, index) {
        KeyCheck::Unproven(reason) => Err(explain_unproven_key(args, index, offset, &reason)),
        _ => Ok(()),
    };
    read_keys(args, consumer, destination, &starts, end_offsets, add_key).await
}

/// Calls `add_key` with the key, the partition and the offset of each record from `starts` up to
/// `end_offsets`. Those ranges must not be empty.
pub(super) async fn read_keys(
    args: &KafkaArgs,
    consumer: TopicConsumer,
    destination: &Arc<Destination>,
    starts: &BTreeMap<i32, Cursor>,
    mut end_offsets: Offsets,
    mut add_key: impl FnMut(&[u8], i32, i64) -> Result<()>,
) -> Result<()> {
    let lookups = OffsetLookups::new(consumer, Arc::clone(destination));
    let mut reader = TopicReader::open(args, consumer, lookups, starts)?;
    while !end_offsets.is_empty() {
        let (event, partition_count) = (reader.receive_event().await?, end_offsets.len());
        reader.handle_events(event).await?;
        for (index, record) in reader.drain_records() {
            let end_offset = end_offsets.get(&index).copied().unwrap_or(0);
            if let Some(key) = record
                .get_ordering_key()
                .filter(|_| record.offset < end_offset)
            {
                add_key(key, index, record.offset)?;
            }
            if record.offset + 1 >= end_offset {
                end_offsets.remove(&index);
            }
        }
        if end_offsets.len() < partition_count {
            reader.pause_partitions(|index| !end_offsets.contains_key(&index))?;
        }
    }
    Ok(())
}

/// Returns the error for the record at `offset` of `partition`, whose key `reason` describes.
pub(super) fn explain_unproven_key(
    args: &KafkaArgs,
    partition: i32,
    offset: i64,
    reason: &str,
) -> Error {
    Assumption::OrderedTimestamps.create_error(format_args!(
        "cannot prove the order of the records of topic {}: the key at offset {offset} of partition {partition} {reason} (to add partitions without this stop, stop the producers, wait for lag 0, add them, and start the producers again)",
        args.topic
    ))
}

//! One partition of the fake broker.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::{AbortedTransaction, PartitionData};
use kafka_protocol::records::*;

use crate::kafka::bridge::format_event;

const TRANSACTIONAL_PRODUCER_ID: i64 = 7;
/// The position of the checksum in a record batch. The attributes follow it.
const CHECKSUM_RANGE: Range<usize> = 17..21;
const LOG_APPEND_TIME_ATTRIBUTE: u8 = 8;

#[derive(Default)]
pub struct PartitionLog {
    /// A small value makes the partition fall behind the others.
    pub max_fetch_record_count: Option<usize>,
    /// The batch at this offset has no records, as after compaction, and a wrong checksum.
    pub emptied_offset: Option<i64>,
    /// The high watermark that `Fetch` sees, as on a lagging replica. `ListOffsets` ignores it.
    pub replica_end_offset: Option<i64>,
    /// The error of the next `Fetch`.
    pub next_fetch_error: Option<ResponseError>,
    /// Whether the timestamp type is `LogAppendTime` instead of Kafka's default, `CreateTime`.
    pub has_append_times: bool,
    pub fetch_count: u64,
    records: Vec<Record>,
    /// From the log start offset to the high watermark.
    offsets: Range<i64>,
    /// The first offset of the open transaction.
    transaction_offset: Option<i64>,
    /// Each range includes its marker.
    aborted_ranges: Vec<Range<i64>>,
}

impl PartitionLog {
    /// Appends the events of `partition` with `numbers`, in the open transaction if there is one.
    pub fn append_events(&mut self, partition: i32, numbers: Range<u64>) {
        for number in numbers {
            self.append_record(None, format_event(partition, number).into());
        }
    }

    /// Appends the event with `number` whose source is `key`.
    pub fn append_keyed_event(&mut self, key: i32, number: u64, timestamp: i64) {
        self.append_record(None, format_event(key, number).into());
        let record = self.records.last_mut().unwrap();
        (record.key, record.timestamp) = (Some(key.to_string().into()), timestamp);
    }

    /// Replaces the key of the last record.
    pub fn set_last_key(&mut self, key: &'static str) {
        self.records.last_mut().unwrap().key = Some(key.into());
    }

    /// Appends `record_count` records of `byte_count` bytes that hold no events.
    pub fn append_blank_records(&mut self, record_count: usize, byte_count: usize) {
        let value = Bytes::from(vec![b' '; byte_count]);
        (0..record_count).for_each(|_| self.append_record(None, value.clone()));
    }

    pub fn begin_transaction(&mut self) {
        self.transaction_offset = Some(self.offsets.end);
    }

    /// Returns the number of records in the open transaction, if there is one.
    pub fn count_pending_records(&self) -> Option<i64> {
        Some(self.offsets.end - self.transaction_offset?)
    }

    /// Returns the values that a consumer with `read_committed` gets.
    pub fn list_committed_values(&self) -> Vec<Bytes> {
        let is_aborted = |offset| self.aborted_ranges.iter().any(|it| it.contains(&offset));
        (self.records.iter())
            .filter(|it| {
                !it.control && it.offset < self.get_end_offset(true) && !is_aborted(it.offset)
            })
            .filter_map(|record| record.value.clone())
            .collect()
    }

    pub fn end_transaction(&mut self, is_committed: bool) {
        // The key has a version and the marker's type, and the value a version and an epoch.
        let key = vec![0, 0, 0, u8::from(is_committed)];
        self.append_record(Some(key.into()), vec![0; 6].into());
        let first_offset = self.transaction_offset.take().unwrap();
        if !is_committed {
            self.aborted_ranges.push(first_offset..self.offsets.end);
        }
    }

    pub fn append_record(&mut self, marker_key: Option<Bytes>, value: Bytes) {
        let producer_id = self.transaction_offset.map(|_| TRANSACTIONAL_PRODUCER_ID);
        self.records.push(Record {
            transactional: producer_id.is_some(),
            control: marker_key.is_some(),
            delete_horizon: false,
            partition_leader_epoch: NO_PARTITION_LEADER_EPOCH,
            producer_id: producer_id.unwrap_or(NO_PRODUCER_ID),
            producer_epoch: NO_PRODUCER_EPOCH,
            timestamp_type: TimestampType::Creation,
            offset: self.offsets.end,
            sequence: NO_SEQUENCE,
            timestamp: 1000 + self.offsets.end / 3,
            key: marker_key,
            value: Some(value),
            headers: Default::default(),
        });
        self.offsets.end += 1;
    }

    /// Deletes the records before `offsets` as retention does, and those after it as an unclean
    /// leader election does.
    pub fn truncate_to(&mut self, offsets: Range<i64>) {
        self.records
            .retain(|record| offsets.contains(&record.offset));
        self.aborted_ranges
            .retain(|range| range.start < offsets.end);
        self.offsets = offsets;
    }

    /// Deletes the records at `offsets` as compaction does, which leaves both ends of the log.
    pub fn compact_records(&mut self, offsets: Range<i64>) {
        self.records
            .retain(|record| !offsets.contains(&record.offset));
    }

    pub fn get_end_offset(&self, is_read_committed: bool) -> i64 {
        (self.transaction_offset.filter(|_| is_read_committed)).unwrap_or(self.offsets.end)
    }

    /// Answers `ListOffsets`.
    pub(super) fn find_offset(&self, timestamp: i64, is_read_committed: bool) -> i64 {
        match timestamp {
            -2 => self.offsets.start,
            -1 => self.get_end_offset(is_read_committed),
            _ => (self.records.iter())
                .find(|record| record.timestamp >= timestamp)
                .map_or(-1, |record| record.offset),
        }
    }

    /// Answers `Fetch`.
    pub(super) fn read_records(&mut self, offset: i64, is_read_committed: bool) -> PartitionData {
        self.fetch_count += 1;
        if let Some(error) = self.next_fetch_error.take() {
            return create_fetch_error(error);
        }
        let get_end_offset = |is_read_committed| {
            (self.replica_end_offset).unwrap_or(self.get_end_offset(is_read_committed))
        };
        if offset < self.offsets.start || offset > self.offsets.end {
            return create_fetch_error(ResponseError::OffsetOutOfRange);
        }
        let offsets = offset..get_end_offset(is_read_committed);
        let records = (self.records.iter()).filter(|record| offsets.contains(&record.offset));
        let (mut bytes, compression) = (BytesMut::new(), Compression::None);
        let options = RecordEncodeOptions {
            version: 2,
            compression,
        };
        for record in records.take(self.max_fetch_record_count.unwrap_or(usize::MAX)) {
            let start = bytes.len();
            RecordBatchEncoder::encode(&mut bytes, [record], &options).unwrap();
            if self.has_append_times {
                set_log_append_time(&mut bytes[start..]);
            }
            if self.emptied_offset == Some(record.offset) {
                // Of the header's 61 bytes, 49 follow the length, and the last 4 count the records.
                bytes.truncate(start + 61);
                bytes[start + 8..][..4].copy_from_slice(&49_i32.to_be_bytes());
                bytes[start + 57..].fill(0);
            }
        }
        let transactions = (self.aborted_ranges.iter())
            .filter(|range| is_read_committed && range.end > offset)
            .map(|range| {
                AbortedTransaction::default()
                    .with_producer_id(TRANSACTIONAL_PRODUCER_ID.into())
                    .with_first_offset(range.start)
            });
        PartitionData::default()
            .with_log_start_offset(self.offsets.start)
            .with_last_stable_offset(get_end_offset(true))
            .with_high_watermark(get_end_offset(false))
            .with_aborted_transactions(Some(transactions.collect()))
            .with_records(Some(bytes.freeze()))
    }
}

/// Sets the timestamp type of `batch`, which the encoder ignores.
fn set_log_append_time(batch: &mut [u8]) {
    batch[CHECKSUM_RANGE.end + 1] |= LOG_APPEND_TIME_ATTRIBUTE;
    let checksum = crc_fast::crc32_iscsi(&batch[CHECKSUM_RANGE.end..]);
    batch[CHECKSUM_RANGE].copy_from_slice(&checksum.to_be_bytes());
}

pub(super) fn create_fetch_error(error: ResponseError) -> PartitionData {
    PartitionData::default()
        .with_error_code(error.code())
        .with_high_watermark(-1)
}

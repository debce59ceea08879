//! The transactions of one `transactional.id`, which writes to partition 0.

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_response::*;
use kafka_protocol::messages::produce_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::records::RecordBatchDecoder;

use super::{BrokerState, TOPIC};

#[derive(Default)]
pub struct Coordinator {
    /// Whether `EndTxn` closes its connection before it takes effect.
    pub drops_commit_requests: bool,
    /// Whether `EndTxn` closes its connection after it has taken effect.
    pub drops_commit_replies: bool,
    /// Whether the next `EndTxn` fails with an error that requires an abort.
    pub refuses_next_commit: bool,
    producer_epoch: i16,
    next_sequence: i32,
}

impl BrokerState {
    fn get_error_code(&self, producer_epoch: i16) -> i16 {
        match producer_epoch == self.transactions.producer_epoch {
            true => 0,
            false => ResponseError::InvalidProducerEpoch.code(),
        }
    }

    fn close_transaction(&mut self, is_committed: bool) {
        if self.partitions[0].count_pending_records().is_some() {
            self.partitions[0].end_transaction(is_committed);
        }
    }

    /// Aborts the open transaction and fences its producer, as after `transaction.timeout.ms`.
    pub fn fence_producer(&mut self) {
        self.close_transaction(false);
        self.transactions.producer_epoch += 1;
        self.transactions.next_sequence = 0;
    }

    pub(super) fn start_producer(&mut self) -> InitProducerIdResponse {
        self.fence_producer();
        InitProducerIdResponse::default()
            .with_producer_id(1.into())
            .with_producer_epoch(self.transactions.producer_epoch)
    }

    pub(super) fn add_partition(
        &self,
        request: AddPartitionsToTxnRequest,
    ) -> AddPartitionsToTxnResponse {
        let partition = AddPartitionsToTxnPartitionResult::default()
            .with_partition_error_code(self.get_error_code(request.v3_and_below_producer_epoch));
        let topic = AddPartitionsToTxnTopicResult::default()
            .with_name(TopicName(TOPIC.into()))
            .with_results_by_partition(vec![partition]);
        AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(vec![topic])
    }

    pub(super) fn append_batch(&mut self, mut request: ProduceRequest) -> Result<ProduceResponse> {
        let mut bytes = request.topic_data[0].partition_data[0]
            .records
            .take()
            .unwrap();
        let records = RecordBatchDecoder::decode(&mut bytes)?.records;
        let mut values = records.iter().flat_map(|record| &record.value);
        let error_code = match self.max_value_length {
            Some(limit) if values.any(|value| value.len() > limit) => {
                ResponseError::MessageTooLarge.code()
            }
            _ => match self.get_error_code(records[0].producer_epoch) {
                0 if records[0].sequence > self.transactions.next_sequence => {
                    ResponseError::OutOfOrderSequenceNumber.code()
                }
                error_code => error_code,
            },
        };
        let log = &mut self.partitions[0];
        let partition = PartitionProduceResponse::default()
            .with_error_code(error_code)
            .with_base_offset(log.get_end_offset(false));
        if error_code == 0 && records[0].sequence == self.transactions.next_sequence {
            self.transactions.next_sequence += records.len() as i32;
            if log.count_pending_records().is_none() {
                log.begin_transaction();
            }
            for record in records {
                log.append_record(None, record.value.unwrap());
            }
        }
        let topic = TopicProduceResponse::default()
            .with_name(TopicName(TOPIC.into()))
            .with_partition_responses(vec![partition]);
        Ok(ProduceResponse::default().with_responses(vec![topic]))
    }

    pub(super) fn end_transaction(&mut self, request: EndTxnRequest) -> Result<EndTxnResponse> {
        ensure!(!self.transactions.drops_commit_requests);
        let error_code = match std::mem::take(&mut self.transactions.refuses_next_commit) {
            true => ResponseError::UnknownServerError.code(),
            false => self.get_error_code(request.producer_epoch),
        };
        if error_code == 0 {
            self.close_transaction(request.committed);
        }
        ensure!(!self.transactions.drops_commit_replies);
        Ok(EndTxnResponse::default().with_error_code(error_code))
    }
}

//! Interprets the results of polling a librdkafka consumer.

use std::sync::Mutex;

use rdkafka::ClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::BorrowedMessage;

use super::messages::WarningPrinter;

pub(super) enum ConsumerEvent<'a> {
    Record(BorrowedMessage<'a>),
    /// Every record of `partition` before `offset` has been delivered, and one replica ends there.
    /// A follower or a new leader can end before an offset that a leader has reported.
    EndOfPartition {
        partition: i32,
        offset: i64,
    },
    /// The broker lacks the next offset of some partition, which librdkafka no longer fetches.
    OffsetOutOfRange,
    /// A broker's metadata lacks some partition, which librdkafka no longer fetches.
    UnknownPartition,
}

/// The context of a consumer that one task polls.
#[derive(Default)]
pub(super) struct EventDecoder {
    /// The offset of the end-of-partition event that the current poll returns. `rdkafka` exposes
    /// it only in the text that it passes to [`ClientContext::error`].
    end_offset: Mutex<Option<i64>>,
}

impl EventDecoder {
    /// Converts the `result` of the last poll. Returns `None` for an error that librdkafka retries.
    pub fn decode_event<'a>(
        &self,
        result: KafkaResult<BorrowedMessage<'a>>,
    ) -> KafkaResult<Option<ConsumerEvent<'a>>> {
        Ok(Some(match result {
            Ok(message) => ConsumerEvent::Record(message),
            Err(error @ KafkaError::PartitionEOF(partition)) => {
                let offset = self.end_offset.lock().expect("no update panics").take();
                let offset = offset.ok_or(error)?;
                ConsumerEvent::EndOfPartition { partition, offset }
            }
            Err(KafkaError::MessageConsumption(Code::AutoOffsetReset)) => {
                ConsumerEvent::OffsetOutOfRange
            }
            Err(KafkaError::MessageConsumption(
                Code::UnknownPartition | Code::UnknownTopic | Code::UnknownTopicOrPartition,
            )) => ConsumerEvent::UnknownPartition,
            Err(KafkaError::MessageConsumption(code)) if is_retriable(code) => return Ok(None),
            Err(error) => return Err(error),
        }))
    }
}

/// Returns whether librdkafka fetches the same offset again after `code`, and that can succeed.
fn is_retriable(code: Code) -> bool {
    match code {
        Code::BrokerTransportFailure
        | Code::AllBrokersDown
        | Code::Resolve
        | Code::SSL
        | Code::Authentication
        | Code::OperationTimedOut => true,
        Code::InvalidMessage
        | Code::InvalidRecord
        | Code::MessageSizeTooLarge
        | Code::TopicAuthorizationFailed
        | Code::UnsupportedCompressionType
        | Code::UnsupportedVersion => false,
        // Lower codes are librdkafka's own. After some, such as a wrong checksum, it skips records.
        _ => code as i32 >= Code::Unknown as i32,
    }
}

fn parse_end_offset(reason: &str) -> Option<i64> {
    let (_, suffix) = reason.split_once("end of partition at offset ")?;
    suffix.split(' ').next()?.parse().ok()
}

impl ClientContext for EventDecoder {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        WarningPrinter.log(level, facility, message);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() == Some(Code::PartitionEOF) {
            *self.end_offset.lock().expect("no update panics") = parse_end_offset(reason);
        } else {
            WarningPrinter.error(error, reason);
        }
    }
}

impl ConsumerContext for EventDecoder {}

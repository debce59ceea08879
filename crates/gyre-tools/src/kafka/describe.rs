//! librdkafka's `DescribeTopics` and `DescribeConfigs`. `rdkafka` does not wrap the first, the only
//! call that returns a topic's id, and discards a topic's error in the second.

use std::ffi::{CStr, c_char};
use std::time::Duration;

use rdkafka::bindings::*;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{IsError, RDKafkaErrorCode};

pub(super) struct TopicDescription {
    /// 32 hexadecimal digits. Brokers before Kafka 2.8 have none.
    pub id: Option<String>,
    /// The broker that leads each partition.
    pub leader_ids: Vec<Option<i32>>,
}

/// An object of librdkafka, and its destructor.
struct Owned<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: this is the only owner of the object.
        unsafe { self.1(self.0) }
    }
}

/// Asks the broker `broker_id` about `topic`. It blocks until the reply or `timeout`.
pub(super) fn describe_topic(
    client: &BaseConsumer,
    broker_id: i32,
    topic: &CStr,
    timeout: Duration,
) -> Result<TopicDescription, RDKafkaErrorCode> {
    // SAFETY: the constructor aborts instead of returning null, and the request copies `topics`.
    // The pointers into `event` are not used after it is dropped.
    unsafe {
        let topics = rd_kafka_TopicCollection_of_topic_names(&mut topic.as_ptr(), 1);
        let topics = Owned(topics, rd_kafka_TopicCollection_destroy);
        let operation = rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS;
        let send =
            |client, options, queue| rd_kafka_DescribeTopics(client, topics.0, options as _, queue);
        let event = run_request(client, broker_id, operation, timeout, send)?;
        let (mut topic_count, mut partition_count) = (0, 0);
        let result = rd_kafka_event_DescribeTopics_result(event.0);
        let descriptions = rd_kafka_DescribeTopics_result_topics(result, &mut topic_count);
        if topic_count != 1 {
            return Err(RDKafkaErrorCode::BadMessage);
        }
        let error = rd_kafka_TopicDescription_error(*descriptions);
        check_code(rd_kafka_error_code(error))?;
        let partitions = rd_kafka_TopicDescription_partitions(*descriptions, &mut partition_count);
        let get_leader_id = |index| {
            let leader = rd_kafka_TopicPartitionInfo_leader(*partitions.add(index));
            let leader_id = (!leader.is_null()).then(|| rd_kafka_Node_id(leader));
            leader_id.filter(|&leader_id| leader_id >= 0)
        };
        let id = rd_kafka_TopicDescription_topic_id(*descriptions);
        let high_bits = rd_kafka_Uuid_most_significant_bits(id);
        let low_bits = rd_kafka_Uuid_least_significant_bits(id);
        Ok(TopicDescription {
            id: (high_bits | low_bits != 0).then(|| format!("{high_bits:016x}{low_bits:016x}")),
            leader_ids: (0..partition_count).map(get_leader_id).collect(),
        })
    }
}

/// Asks the broker `broker_id` for the property `key` of `topic`. It blocks until the reply or
/// `timeout`.
pub(super) fn describe_property(
    client: &BaseConsumer,
    broker_id: i32,
    topic: &CStr,
    key: &str,
    timeout: Duration,
) -> Result<Option<String>, RDKafkaErrorCode> {
    // SAFETY: the request copies `resource`. The pointers into `event` are not used after it is
    // dropped, and of an entry's strings only the value can be null.
    unsafe {
        let resource_type = rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC;
        let resource = rd_kafka_ConfigResource_new(resource_type, topic.as_ptr());
        if resource.is_null() {
            return Err(RDKafkaErrorCode::InvalidArgument);
        }
        let mut resource = Owned(resource, rd_kafka_ConfigResource_destroy);
        let operation = rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS;
        let send = |client, options, queue| {
            rd_kafka_DescribeConfigs(client, &mut resource.0, 1, options as _, queue)
        };
        let event = run_request(client, broker_id, operation, timeout, send)?;
        let (mut resource_count, mut entry_count) = (0, 0);
        let result = rd_kafka_event_DescribeConfigs_result(event.0);
        let resources = rd_kafka_DescribeConfigs_result_resources(result, &mut resource_count);
        if resource_count != 1 {
            return Ok(None);
        }
        check_code(rd_kafka_ConfigResource_error(*resources))?;
        let entries = rd_kafka_ConfigResource_configs(*resources, &mut entry_count);
        Ok((0..entry_count)
            .map(|index| *entries.add(index))
            .find(|&entry| CStr::from_ptr(rd_kafka_ConfigEntry_name(entry)).to_str() == Ok(key))
            .map(|entry| rd_kafka_ConfigEntry_value(entry))
            .filter(|value| !value.is_null())
            .map(|value| CStr::from_ptr(value).to_string_lossy().into_owned()))
    }
}

/// Calls `send` to start `operation` on the broker `broker_id`, and waits for the result's event.
fn run_request(
    client: &BaseConsumer,
    broker_id: i32,
    operation: rd_kafka_admin_op_t,
    timeout: Duration,
    send: impl FnOnce(*mut rd_kafka_t, *mut rd_kafka_AdminOptions_t, *mut rd_kafka_queue_t),
) -> Result<Owned<rd_kafka_event_t>, RDKafkaErrorCode> {
    let (client, timeout_ms) = (client.client().native_ptr(), timeout.as_millis() as i32);
    let mut error_text = [0 as c_char; 256];
    let (text, text_length) = (error_text.as_mut_ptr(), error_text.len());
    // SAFETY: the constructors abort instead of returning null for these arguments, and the request
    // copies `options`.
    unsafe {
        let options = rd_kafka_AdminOptions_new(client, operation);
        let options = Owned(options, rd_kafka_AdminOptions_destroy);
        let codes = [
            rd_kafka_AdminOptions_set_broker(options.0, broker_id, text, text_length),
            rd_kafka_AdminOptions_set_request_timeout(options.0, timeout_ms, text, text_length),
        ];
        codes.into_iter().try_for_each(check_code)?;
        let queue = Owned(rd_kafka_queue_new(client), rd_kafka_queue_destroy);
        send(client, options.0, queue.0);

        let event = rd_kafka_queue_poll(queue.0, 2 * timeout_ms);
        if event.is_null() {
            return Err(RDKafkaErrorCode::OperationTimedOut);
        }
        let event = Owned(event, rd_kafka_event_destroy);
        check_code(rd_kafka_event_error(event.0))?;
        Ok(event)
    }
}

fn check_code(code: rd_kafka_resp_err_t) -> Result<(), RDKafkaErrorCode> {
    match code.is_error() {
        true => Err(code.into()),
        false => Ok(()),
    }
}

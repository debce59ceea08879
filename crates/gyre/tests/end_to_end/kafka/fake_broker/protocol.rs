//! The requests that the fake broker answers.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::describe_configs_response::*;
use kafka_protocol::messages::fetch_response::FetchableTopicResponse;
use kafka_protocol::messages::list_offsets_response::*;
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, decode_request_header_from_buffer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::log::create_fetch_error;
use super::sasl::SaslSession;
use super::{BrokerState, TOPIC};

const BROKER_ID: BrokerId = BrokerId(1);
const TOPIC_RESOURCE_TYPE: i8 = 2;
const GROUP_KEY_TYPE: i8 = 0;
const READ_COMMITTED: i8 = 1;
/// A real broker delays only the fetches that find no record.
const FETCH_DELAY: Duration = Duration::from_millis(20);

/// librdkafka infers the record format from the versions of `Produce`.
const MAX_VERSIONS: [(ApiKey, i16); 12] = [
    (ApiKey::FindCoordinator, 2),
    (ApiKey::InitProducerId, 1),
    (ApiKey::AddPartitionsToTxn, 0),
    (ApiKey::EndTxn, 1),
    (ApiKey::DescribeConfigs, 1),
    (ApiKey::ApiVersions, 3),
    (ApiKey::Produce, 9),
    (ApiKey::Fetch, 16),
    (ApiKey::ListOffsets, 7),
    (ApiKey::Metadata, 12),
    (ApiKey::SaslHandshake, 1),
    (ApiKey::SaslAuthenticate, 1),
];

pub async fn serve_client(mut socket: TcpStream, state: Arc<Mutex<BrokerState>>) -> Result<()> {
    socket.set_nodelay(true)?;
    let (address, mut session) = (socket.local_addr()?, SaslSession::default());
    loop {
        let mut request = vec![0; socket.read_u32().await? as usize];
        socket.read_exact(&mut request).await?;
        if request.starts_with(&(ApiKey::Fetch as i16).to_be_bytes()) {
            tokio::time::sleep(FETCH_DELAY).await;
        }
        let response = answer_request(
            &mut state.lock().unwrap(),
            address,
            &mut session,
            request.into(),
        )?;
        socket.write_u32(response.len() as u32).await?;
        socket.write_all(&response).await?;
    }
}

fn answer_request(
    state: &mut BrokerState,
    address: SocketAddr,
    session: &mut SaslSession,
    mut request: Bytes,
) -> Result<BytesMut> {
    let is_down = state.is_last_broker_down && state.addresses.last() == Some(&address);
    ensure!(!(is_down || state.is_down), "the broker is down");
    let header = decode_request_header_from_buffer(&mut request)?;
    let api_key = ApiKey::try_from(header.request_api_key).ok();
    let (api_key, version) = (api_key.context("unknown API")?, header.request_api_version);
    let mut response = BytesMut::new();
    let (request, output) = (&mut request, &mut response);
    (ResponseHeader::default().with_correlation_id(header.correlation_id))
        .encode(output, api_key.response_header_version(version))?;
    match api_key {
        ApiKey::ApiVersions => list_versions().encode(output, version),
        ApiKey::SaslHandshake => SaslHandshakeResponse::default().encode(output, version),
        ApiKey::SaslAuthenticate => {
            authenticate_client(state, session, Decodable::decode(request, version)?)
                .encode(output, version)
        }
        _ if state.password.is_some() && !session.is_authenticated => bail!("no login"),
        ApiKey::Metadata => describe_topic(state, address).encode(output, version),
        ApiKey::DescribeConfigs => describe_configs(state).encode(output, version),
        ApiKey::ListOffsets => {
            list_offsets(state, Decodable::decode(request, version)?).encode(output, version)
        }
        ApiKey::Fetch => {
            fetch_records(state, Decodable::decode(request, version)?).encode(output, version)
        }
        ApiKey::FindCoordinator => {
            find_coordinator(state, Decodable::decode(request, version)?).encode(output, version)
        }
        ApiKey::InitProducerId => state.start_producer().encode(output, version),
        ApiKey::AddPartitionsToTxn => {
            (state.add_partition(Decodable::decode(request, version)?)).encode(output, version)
        }
        ApiKey::Produce => {
            (state.append_batch(Decodable::decode(request, version)?)?).encode(output, version)
        }
        ApiKey::EndTxn => {
            (state.end_transaction(Decodable::decode(request, version)?)?).encode(output, version)
        }
        _ => bail!("{api_key:?} is not supported"),
    }?;
    Ok(response)
}

fn list_versions() -> ApiVersionsResponse {
    let versions = MAX_VERSIONS.map(|(api_key, version)| {
        ApiVersion::default()
            .with_api_key(api_key as i16)
            .with_max_version(version)
    });
    ApiVersionsResponse::default().with_api_keys(versions.into())
}

fn authenticate_client(
    state: &BrokerState,
    session: &mut SaslSession,
    request: SaslAuthenticateRequest,
) -> SaslAuthenticateResponse {
    let message = String::from_utf8_lossy(&request.auth_bytes);
    let response = SaslAuthenticateResponse::default();
    match session.answer_message(&message, state.password.unwrap_or_default()) {
        Some(reply) => response.with_auth_bytes(reply.into()),
        None => response
            .with_error_code(ResponseError::SaslAuthenticationFailed.code())
            .with_error_message(Some("invalid credentials".into())),
    }
}

fn find_coordinator(
    state: &BrokerState,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let is_denied = state.denies_groups && request.key_type == GROUP_KEY_TYPE;
    let error = is_denied.then(|| ResponseError::GroupAuthorizationFailed.code());
    FindCoordinatorResponse::default()
        .with_error_code(error.unwrap_or(0))
        .with_node_id(BROKER_ID)
        .with_host(state.addresses[0].ip().to_string().into())
        .with_port(state.addresses[0].port().into())
}

fn describe_topic(state: &mut BrokerState, address: SocketAddr) -> MetadataResponse {
    state.metadata_request_count += 1;
    let topic = MetadataResponseTopic::default().with_name(Some(TopicName(TOPIC.into())));
    if state.lacks_metadata {
        let topic = topic.with_error_code(ResponseError::UnknownTopicOrPartition.code());
        return MetadataResponse::default().with_topics(vec![topic]);
    }
    let brokers = (BROKER_ID.0..).zip(&state.addresses).map(|(id, address)| {
        MetadataResponseBroker::default()
            .with_node_id(id.into())
            .with_host(address.ip().to_string().into())
            .with_port(address.port().into())
    });
    let brokers = brokers.take(state.addresses.len() - usize::from(state.is_last_broker_unlisted));
    let stale_count = (state.stale_partition_count).filter(|_| address == state.addresses[0]);
    let partitions = (0..stale_count.unwrap_or(state.partitions.len()) as i32).map(|index| {
        MetadataResponsePartition::default()
            .with_partition_index(index)
            .with_leader_id(BROKER_ID)
    });
    let topic = topic
        .with_topic_id(format!("{:032x}", state.topic_id).parse().unwrap())
        .with_partitions(partitions.collect());
    MetadataResponse::default()
        .with_controller_id(BROKER_ID)
        .with_brokers(brokers.collect())
        .with_topics(vec![topic])
}

fn describe_configs(state: &BrokerState) -> DescribeConfigsResponse {
    let policy = ["delete", "compact,delete"][usize::from(state.is_compacted)];
    let entry = DescribeConfigsResourceResult::default()
        .with_name("cleanup.policy".into())
        .with_config_source(1)
        .with_value(Some(policy.into()));
    let error = (state.denies_configs).then(|| ResponseError::TopicAuthorizationFailed.code());
    let result = DescribeConfigsResult::default()
        .with_error_code(error.unwrap_or(0))
        .with_resource_type(TOPIC_RESOURCE_TYPE)
        .with_resource_name(TOPIC.into())
        .with_configs(Vec::from_iter(error.is_none().then_some(entry)));
    DescribeConfigsResponse::default().with_results(vec![result])
}

fn list_offsets(state: &mut BrokerState, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let (topic, is_read_committed) = (
        &request.topics[0],
        request.isolation_level == READ_COMMITTED,
    );
    let partitions = topic.partitions.iter().map(|partition| {
        let log = &state.partitions[partition.partition_index as usize];
        let error = (state.lacks_offsets).then(|| ResponseError::OffsetNotAvailable.code());
        let is_stale = !is_read_committed && partition.partition_index == 0;
        let offset = (state.stale_high_watermark.take_if(|_| is_stale))
            .unwrap_or_else(|| log.find_offset(partition.timestamp, is_read_committed));
        ListOffsetsPartitionResponse::default()
            .with_error_code(error.unwrap_or(0))
            .with_partition_index(partition.partition_index)
            .with_offset(offset)
    });
    let topic = ListOffsetsTopicResponse::default()
        .with_name(topic.name.clone())
        .with_partitions(partitions.collect());
    ListOffsetsResponse::default().with_topics(vec![topic])
}

fn fetch_records(state: &mut BrokerState, request: FetchRequest) -> FetchResponse {
    let (topic, is_read_committed) = (
        &request.topics[0],
        request.isolation_level == READ_COMMITTED,
    );
    let partitions = topic.partitions.iter().map(|partition| {
        let data = match topic.topic_id.is_nil() || topic.topic_id.as_u128() == state.topic_id {
            true => state.partitions[partition.partition as usize]
                .read_records(partition.fetch_offset, is_read_committed),
            false => create_fetch_error(ResponseError::UnknownTopicId),
        };
        data.with_partition_index(partition.partition)
    });
    let topic = FetchableTopicResponse::default()
        .with_topic(topic.topic.clone())
        .with_topic_id(topic.topic_id)
        .with_partitions(partitions.collect());
    FetchResponse::default().with_responses(vec![topic])
}

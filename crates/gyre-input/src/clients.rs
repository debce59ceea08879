//! Translates client requests into partition requests, and their results into replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_log::partition::{
    PRODUCER_PAGE_LENGTH, PartitionRequest, PartitionResponse, ProducerSelection, RecordPage,
    RecordRange, SavedRecord, validate_producer_name,
};
use gyre_protocol::control::ClusterView;
use gyre_protocol::input::{
    ClientKey, LogError, LogReply, LogRequest, LogResponse, REQUEST_TIMEOUT, ReadPage, ReadRequest,
    Receipt,
};
use gyre_protocol::{ClusterConfig, Epoch, Instant, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::router::PartitionResult;

/// The payload bytes that a node holds for batches that are on their way to a leader.
const MAX_FORWARDED_BYTES: usize = 128 << 20;

/// The partitions that one listing of producers reads at a time. Each replies with up to 1.3 MB.
const MAX_CONCURRENT_LISTING_COUNT: usize = 8;

/// What to do next for a client request.
pub(super) enum Action {
    /// Submit these requests, each to its partition, and report every result.
    Submit {
        requests: Vec<(usize, PartitionRequest)>,
        deadline: Instant,
    },
    Wait,
    Reply(LogReply),
}

struct PendingClient {
    deadline: Instant,
    payload_bytes: usize,
    missing_result_count: usize,
    /// Each is submitted when the result of another has arrived.
    queued_requests: Vec<(usize, PartitionRequest)>,
    /// Present for a seal, and for a batch with a `seal_epoch`.
    seal_phase: Option<SealPhase>,
    /// The combined responses so far, for a request to all partitions that is not a seal.
    combined_response: Option<LogResponse>,
}

/// The steps of a requested seal.
#[derive(Clone, Copy)]
enum SealPhase {
    /// The highest open epoch anywhere covers every acknowledged batch.
    FindOpenEpoch {
        requested_epoch: Option<Epoch>,
        open_epoch: Epoch,
    },
    /// Partition 0 goes first, because its leader finishes the seal if this node fails.
    SealFirstPartition(Epoch),
    /// The reply waits for all partitions, so that later batches get later epochs.
    SealAllPartitions(Epoch),
    /// A batch with this `seal_epoch` seals its own partition first.
    AppendLastBatch(Epoch),
    /// The batch is saved, and its receipt waits for the seals of all partitions.
    SealAfterBatch(Receipt),
}

pub(super) struct Clients {
    cluster: Arc<ClusterConfig>,
    anonymous_partition: usize,
    pending: BTreeMap<ClientKey, PendingClient>,
    forwarded_bytes: usize,
}

impl Clients {
    pub fn new(node: NodeId, initial_view: &ClusterView, cluster: Arc<ClusterConfig>) -> Self {
        // A node always uses the same partition, which keeps its anonymous batches in order.
        let mut placements = initial_view.partitions.iter();
        let led_partition = placements.position(|placement| placement.preferred_leader == node);
        Self {
            anonymous_partition: led_partition
                .unwrap_or(node.0 as usize % cluster.partition_count()),
            cluster,
            pending: BTreeMap::new(),
            forwarded_bytes: 0,
        }
    }

    pub fn start_request(&mut self, now: Instant, key: ClientKey, request: LogRequest) -> Action {
        let payload_bytes = match &request {
            LogRequest::Append(append) => append.payload.len(),
            _ => 0,
        };
        let seal_phase = match request {
            LogRequest::Seal { epoch } => Some(SealPhase::FindOpenEpoch {
                requested_epoch: epoch,
                open_epoch: 0,
            }),
            LogRequest::Append(ref append) => append.seal_epoch.map(SealPhase::AppendLastBatch),
            _ => None,
        };
        let combined_response = match request {
            LogRequest::CountSealedEpochs => Some(LogResponse::SealedEpochCount(Epoch::MAX)),
            LogRequest::GetOpenEpoch => Some(LogResponse::OpenEpoch(0)),
            LogRequest::ListProducers(_) => Some(LogResponse::Producers(BTreeMap::new())),
            LogRequest::GetGeneration { .. } => Some(LogResponse::Generation(0)),
            LogRequest::DeleteProducers {
                selection: ProducerSelection::Prefix(_),
                ..
            } => Some(LogResponse::Deleted),
            _ => None,
        };
        let max_submitted_count = match request {
            LogRequest::ListProducers(_) => MAX_CONCURRENT_LISTING_COUNT,
            _ => usize::MAX,
        };
        let mut requests = match self.translate_request(request) {
            Ok(requests) => requests,
            Err(error) => return Action::Reply(Err(error)),
        };
        let deadline = now + REQUEST_TIMEOUT;
        let client = PendingClient {
            deadline,
            payload_bytes,
            missing_result_count: requests.len(),
            queued_requests: requests.split_off(max_submitted_count.min(requests.len())),
            seal_phase,
            combined_response,
        };
        self.forwarded_bytes += payload_bytes;
        self.pending.insert(key, client);
        Action::Submit { requests, deadline }
    }

    fn translate_request(
        &self,
        request: LogRequest,
    ) -> Result<Vec<(usize, PartitionRequest)>, LogError> {
        let partition_count = self.cluster.partition_count();
        let find_partition = |name: &str| find_producer_partition(name, &self.cluster);
        let single_request = match request {
            LogRequest::Append(append) => {
                append.validate()?;
                if self.forwarded_bytes >= MAX_FORWARDED_BYTES && !append.is_sequence_used {
                    return Err(LogError::Overloaded {
                        reason: format!(
                            "forwarded_bytes {} has reached the limit of {MAX_FORWARDED_BYTES}",
                            self.forwarded_bytes
                        ),
                        retry_after: Duration::from_millis(100),
                    });
                }
                let partition = match &append.producer {
                    Some(producer) => find_partition(&producer.name),
                    None => (append.find_part_partition(partition_count))
                        .unwrap_or(self.anonymous_partition),
                };
                (partition, PartitionRequest::Append(append))
            }
            LogRequest::GetProducer { name } => {
                (find_partition(&name), PartitionRequest::GetProducer(name))
            }
            LogRequest::RegisterProducer { name } => {
                validate_producer_name(&name)?;
                (
                    find_partition(&name),
                    PartitionRequest::RegisterProducer(name),
                )
            }
            LogRequest::GetGeneration { name: Some(name) } => {
                (find_partition(&name), PartitionRequest::GetGeneration)
            }
            LogRequest::GetGeneration { name: None } => {
                let request = PartitionRequest::GetGeneration;
                return Ok(repeat_request(partition_count, &request));
            }
            LogRequest::DeleteProducers { selection, fence } => {
                validate_producer_name(selection.as_str())?;
                let request = PartitionRequest::DeleteProducers {
                    selection: selection.clone(),
                    fence,
                };
                match selection {
                    ProducerSelection::Name(name) => (find_partition(&name), request),
                    ProducerSelection::Prefix(_) => {
                        return Ok(repeat_request(partition_count, &request));
                    }
                }
            }
            LogRequest::ListProducers(range) => {
                let request = PartitionRequest::ListProducers(range);
                return Ok(repeat_request(partition_count, &request));
            }
            LogRequest::Read(ReadRequest { partition, .. })
            | LogRequest::ReadCommands(ReadRequest { partition, .. })
            | LogRequest::CountParts { partition, .. }
            | LogRequest::CaptureState { partition }
                if partition >= partition_count =>
            {
                return Err(LogError::Invalid(format!(
                    "partition {partition} must be less than partition_count {partition_count}"
                )));
            }
            LogRequest::EraseBefore(_) => unreachable!("the service answers an erasure itself"),
            LogRequest::CaptureState { partition } => (partition, PartitionRequest::CaptureState),
            LogRequest::CountParts {
                partition,
                selection,
            } => (partition, PartitionRequest::CountParts(selection)),
            LogRequest::Read(read) | LogRequest::ReadCommands(read) => {
                let range = convert_read(read, matches!(request, LogRequest::ReadCommands(_)));
                (read.partition, PartitionRequest::Read(range))
            }
            LogRequest::Seal { .. } | LogRequest::CountSealedEpochs | LogRequest::GetOpenEpoch => {
                return Ok(repeat_request(
                    partition_count,
                    &PartitionRequest::GetOpenEpoch,
                ));
            }
        };
        Ok(vec![single_request])
    }

    pub fn handle_result(&mut self, key: ClientKey, result: PartitionResult) -> Action {
        // A seal is answered at its first error, and its other results arrive later.
        let Some(client) = self.pending.get_mut(&key) else {
            return Action::Wait;
        };
        let action = match result {
            Err(error) => Action::Reply(Err(client.qualify_error(error))),
            Ok(response) if client.combined_response.is_some() => client.combine_response(response),
            Ok(PartitionResponse::Appended(receipt)) => match client.seal_phase {
                Some(SealPhase::AppendLastBatch(epoch)) if epoch == receipt.epoch => {
                    let phase = SealPhase::SealAfterBatch(receipt);
                    client.submit_seals(phase, epoch, self.cluster.partition_count())
                }
                _ => Action::Reply(Ok(LogResponse::Appended(receipt))),
            },
            Ok(PartitionResponse::ClaimDecision { .. }) => {
                unreachable!("only a leader claims a seal")
            }
            Ok(PartitionResponse::Producer(status)) => {
                Action::Reply(Ok(LogResponse::Producer(status)))
            }
            Ok(PartitionResponse::PartCount(count)) => {
                Action::Reply(Ok(LogResponse::PartCount(count)))
            }
            Ok(PartitionResponse::State(state)) => Action::Reply(Ok(LogResponse::State(state))),
            Ok(PartitionResponse::Records(page)) if page.commands.is_some() => {
                Action::Reply(Ok(LogResponse::Commands(page)))
            }
            Ok(PartitionResponse::Records(page)) => {
                Action::Reply(Ok(LogResponse::Page(convert_page(page))))
            }
            Ok(PartitionResponse::Deleted) => Action::Reply(Ok(LogResponse::Deleted)),
            Ok(PartitionResponse::Producers(_) | PartitionResponse::Generation(_)) => {
                unreachable!("the request has a combined_response")
            }
            Ok(PartitionResponse::OpenEpoch(epoch)) => {
                if let Some(SealPhase::FindOpenEpoch { open_epoch, .. }) = &mut client.seal_phase {
                    *open_epoch = epoch.max(*open_epoch);
                }
                client.advance_seal(self.cluster.partition_count())
            }
            Ok(
                response @ (PartitionResponse::Archived(_) | PartitionResponse::ArchiveChain(_)),
            ) => {
                unreachable!("the service resolves {response:?}")
            }
            Ok(PartitionResponse::Sealed) => client.advance_seal(self.cluster.partition_count()),
        };
        if let Action::Reply(_) = action {
            self.forwarded_bytes -= client.payload_bytes;
            self.pending.remove(&key);
        }
        action
    }
}

impl PendingClient {
    /// Adds one partition's `response` to `combined_response`, and replies after the last.
    fn combine_response(&mut self, response: PartitionResponse) -> Action {
        match (&mut self.combined_response, response) {
            (Some(LogResponse::SealedEpochCount(count)), PartitionResponse::OpenEpoch(epoch)) => {
                *count = epoch.min(*count);
            }
            (Some(LogResponse::OpenEpoch(maximum)), PartitionResponse::OpenEpoch(value))
            | (Some(LogResponse::Generation(maximum)), PartitionResponse::Generation(value)) => {
                *maximum = value.max(*maximum);
            }
            (Some(LogResponse::Producers(page)), PartitionResponse::Producers(mut producers)) => {
                page.append(&mut producers);
                while page.len() > PRODUCER_PAGE_LENGTH {
                    page.pop_last();
                }
            }
            (Some(LogResponse::Deleted), PartitionResponse::Deleted) => {}
            (combined, response) => unreachable!("cannot add {response:?} to {combined:?}"),
        }
        self.missing_result_count -= 1;
        if let Some(request) = self.queued_requests.pop() {
            let (requests, deadline) = (vec![request], self.deadline);
            return Action::Submit { requests, deadline };
        }
        let response = (self.combined_response).take_if(|_| self.missing_result_count == 0);
        response.map_or(Action::Wait, |response| Action::Reply(Ok(response)))
    }

    /// Counts one result of the current phase, and starts the next phase after the last.
    fn advance_seal(&mut self, partition_count: usize) -> Action {
        self.missing_result_count -= 1;
        let Some(phase) = self.seal_phase.filter(|_| self.missing_result_count == 0) else {
            return Action::Wait;
        };
        let (next_phase, epoch, partition_count) = match phase {
            SealPhase::FindOpenEpoch {
                requested_epoch,
                open_epoch,
            } => {
                let epoch = requested_epoch.unwrap_or(open_epoch);
                if epoch > open_epoch {
                    return Action::Reply(Err(LogError::EpochNotOpen { epoch, open_epoch }));
                }
                (SealPhase::SealFirstPartition(epoch), epoch, 1)
            }
            SealPhase::SealFirstPartition(epoch) => {
                (SealPhase::SealAllPartitions(epoch), epoch, partition_count)
            }
            SealPhase::SealAllPartitions(epoch) => {
                return Action::Reply(Ok(LogResponse::Sealed(epoch)));
            }
            SealPhase::AppendLastBatch(_) => unreachable!("a batch is answered with its receipt"),
            SealPhase::SealAfterBatch(receipt) => {
                return Action::Reply(Ok(LogResponse::Appended(receipt)));
            }
        };
        self.submit_seals(next_phase, epoch, partition_count)
    }

    /// Starts `phase`, which seals `epoch` on the first `partition_count` partitions.
    fn submit_seals(&mut self, phase: SealPhase, epoch: Epoch, partition_count: usize) -> Action {
        self.seal_phase = Some(phase);
        self.missing_result_count = partition_count;
        Action::Submit {
            requests: repeat_request(partition_count, &PartitionRequest::SealThrough(epoch)),
            deadline: self.deadline,
        }
    }

    /// Returns the error for the client when one partition has failed with `error`.
    fn qualify_error(&self, error: LogError) -> LogError {
        match self.seal_phase {
            Some(SealPhase::SealFirstPartition(epoch) | SealPhase::SealAllPartitions(epoch)) => {
                LogError::OutcomeUnknown(format!("{error}; retry with epoch={epoch}"))
            }
            Some(SealPhase::SealAfterBatch(Receipt { epoch, .. })) => {
                LogError::OutcomeUnknown(format!(
                    "the batch is saved, but epoch {epoch} is not yet sealed on every partition: {error}"
                ))
            }
            _ if self.combined_response == Some(LogResponse::Deleted)
                && !matches!(error, LogError::FenceRequired(_)) =>
            {
                LogError::OutcomeUnknown(format!("{error}; some producers may have been deleted"))
            }
            _ => error,
        }
    }
}

/// Returns the range of `read`, which yields undecoded commands if it `is_raw`.
pub(super) fn convert_read(read: ReadRequest, is_raw: bool) -> RecordRange {
    RecordRange {
        from_epoch: read.from_epoch,
        to_epoch: read.to_epoch,
        cursor: read.cursor,
        is_blocking: false,
        is_raw,
        omits_batches: false,
    }
}

/// Returns the batches of `page`.
pub(super) fn convert_page(page: RecordPage) -> ReadPage {
    let batches = page.records.into_iter().filter_map(|record| match record {
        SavedRecord::Batch(batch) => Some(batch),
        SavedRecord::Seal(_) => None,
    });
    ReadPage {
        batches: batches.collect(),
        next_cursor: page.cursor.filter(|_| !page.is_last),
    }
}

/// A name that ends in `@N` selects partition `N` modulo the partition count. Others are hashed.
fn find_producer_partition(name: &str, cluster: &ClusterConfig) -> usize {
    let number = name
        .rsplit_once('@')
        .and_then(|(_, suffix)| suffix.parse().ok());
    let number = number.unwrap_or_else(|| xxh3_64_with_seed(name.as_bytes(), cluster.seed));
    (number % cluster.partition_count() as u64) as usize
}

fn repeat_request(
    partition_count: usize,
    request: &PartitionRequest,
) -> Vec<(usize, PartitionRequest)> {
    (0..partition_count)
        .map(|partition| (partition, request.clone()))
        .collect()
}

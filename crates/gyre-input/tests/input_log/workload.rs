//! Clients that append, seal and query, and check each reply against the replies before it.

use std::time::Duration;

use bytes::Bytes;
use gyre_protocol::input::BatchKind;
use gyre_protocol::input::*;
use gyre_protocol::{Epoch, Instant, RequestId, Settings};
use rand::Rng;

use crate::cluster::Cluster;

/// Returns a stream batch of one event.
pub fn create_batch(producer: Option<(&str, u64)>, payload: impl Into<Bytes>) -> AppendRequest {
    AppendRequest {
        kind: BatchKind::Events,
        is_removal: false,
        writer_id: None,
        matches_any_writer: false,
        is_sequence_used: false,
        generation: None,
        producer: producer.map(|(name, sequence)| ProducerSequence {
            name: name.to_owned(),
            sequence,
            cursor: None,
        }),
        is_initial: false,
        seal_epoch: None,
        event_count: 1,
        payload: payload.into(),
    }
}

impl Cluster {
    /// Starts a cluster and seals its empty epoch 0.
    pub fn start(seed: u64, node_count: usize, partition_count: usize, settings: Settings) -> Self {
        let mut cluster = Self::new(seed, node_count, partition_count, settings);
        assert_eq!(cluster.seal(0, Some(0)), Ok(0));
        cluster.run_until("a healthy cluster", Self::is_healthy);
        cluster
    }

    pub fn append(&mut self, node: usize, batch: AppendRequest) -> Result<Receipt, LogError> {
        match self.call(node, LogRequest::Append(batch))? {
            LogResponse::Appended(receipt) => Ok(receipt),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub fn seal(&mut self, node: usize, epoch: Option<Epoch>) -> Result<Epoch, LogError> {
        match self.call(node, LogRequest::Seal { epoch })? {
            LogResponse::Sealed(epoch) => Ok(epoch),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub fn wait_until_complete(&mut self, epoch: Epoch) -> Duration {
        self.run_until("a complete epoch", |cluster| {
            cluster.complete_epoch() >= Some(epoch)
        })
    }

    /// Makes every worker read its partition from the start, which checks it against the history.
    pub fn replay_log(&mut self, node: usize) {
        for partition in 0..self.view.partitions.len() {
            self.subscribe(partition, node, self.view.oldest_epoch);
        }
        self.run_until("the replay", Self::are_subscribers_current);
    }
}

enum Role {
    /// Retries each batch on random nodes until it is saved.
    Producer {
        name: String,
    },
    /// Sends each batch once, always to the same node.
    Anonymous {
        node: usize,
    },
    Sealer,
    /// Asks for the position of the first producer.
    Observer,
}

struct Client {
    role: Role,
    sequence: u64,
    batch: Option<AppendRequest>,
    last_receipt: Option<Receipt>,
    outstanding: Option<Outstanding>,
    next_request_at: Instant,
}

/// A request, and what had been acknowledged when it was sent.
struct Outstanding {
    request_id: RequestId,
    sent_at: Instant,
    sealed_epoch: Epoch,
    acknowledged_epoch: Epoch,
    first_producer_sequence: u64,
}

pub struct Workload {
    clients: Vec<Client>,
    acknowledged: Vec<(Bytes, Receipt)>,
    rejected: Vec<Bytes>,
    sealed_epoch: Epoch,
    acknowledged_epoch: Epoch,
}

impl Workload {
    pub fn new(cluster: &Cluster) -> Self {
        let roles = (0..4)
            .map(|index| Role::Producer {
                name: format!("producer@{index}"),
            })
            .chain((0..cluster.nodes.len()).map(|node| Role::Anonymous { node }))
            .chain([Role::Sealer, Role::Observer]);
        let clients = roles.map(|role| Client {
            role,
            sequence: 0,
            batch: None,
            last_receipt: None,
            outstanding: None,
            next_request_at: Instant::ZERO,
        });
        Self {
            clients: clients.collect(),
            acknowledged: Vec::new(),
            rejected: Vec::new(),
            sealed_epoch: 0,
            acknowledged_epoch: 0,
        }
    }

    pub fn count_acknowledged_batches(&self) -> usize {
        self.acknowledged.len()
    }

    pub fn run_for(&mut self, cluster: &mut Cluster, duration_millis: u64) {
        for _ in 0..duration_millis {
            cluster.step();
            for index in 0..self.clients.len() {
                self.check_reply(cluster, index);
                self.send_request(cluster, index);
            }
        }
    }

    fn send_request(&mut self, cluster: &mut Cluster, index: usize) {
        let first_producer_sequence = self.clients[0].sequence;
        let client = &mut self.clients[index];
        if client.outstanding.is_some() || cluster.now() < client.next_request_at {
            return;
        }
        let random = &mut cluster.random;
        let mut node = random.random_range(0..cluster.nodes.len());
        let mut create_request = |producer| {
            let mut payload = format!("{index}-{}", client.sequence).into_bytes();
            // Occasional large batches fill archive blocks and rotate the write-ahead log.
            payload.resize(
                if random.random_ratio(1, 30) {
                    100_000
                } else {
                    50
                },
                0,
            );
            let batch = AppendRequest {
                event_count: random.random_range(1..5),
                ..create_batch(producer, payload)
            };
            LogRequest::Append(client.batch.get_or_insert(batch).clone())
        };
        let request = match &client.role {
            Role::Producer { name } => create_request(Some((name.as_str(), client.sequence))),
            Role::Anonymous { node: fixed_node } => {
                node = *fixed_node;
                create_request(None)
            }
            Role::Sealer => LogRequest::Seal { epoch: None },
            Role::Observer => LogRequest::GetProducer {
                name: "producer@0".to_owned(),
            },
        };
        client.outstanding = Some(Outstanding {
            request_id: cluster.send_request(node, request),
            sent_at: cluster.now(),
            sealed_epoch: self.sealed_epoch,
            acknowledged_epoch: self.acknowledged_epoch,
            first_producer_sequence,
        });
    }

    fn check_reply(&mut self, cluster: &mut Cluster, index: usize) {
        let client = &mut self.clients[index];
        let Some(request) = &client.outstanding else {
            return;
        };
        let is_anonymous = matches!(client.role, Role::Anonymous { .. });
        let reply = match cluster.take_reply(request.request_id) {
            Some(reply) => reply,
            None if cluster.now() - request.sent_at < Duration::from_millis(1500) => return,
            None => Err(LogError::OutcomeUnknown("client timeout".to_owned())),
        };
        match reply {
            Ok(LogResponse::Appended(receipt)) => {
                assert!(
                    receipt.epoch > request.sealed_epoch || !is_anonymous,
                    "violation: {receipt:?} is in a sealed epoch"
                );
                let get_order =
                    |receipt: Receipt| (receipt.epoch, receipt.partition, receipt.offset);
                let previous = client.last_receipt.replace(receipt);
                assert!(
                    previous.map(get_order) < Some(get_order(receipt)),
                    "violation: {receipt:?} precedes {previous:?}"
                );
                self.acknowledged_epoch = self.acknowledged_epoch.max(receipt.epoch);
                self.acknowledged
                    .push((client.batch.take().unwrap().payload, receipt));
                client.sequence += 1;
            }
            Ok(LogResponse::Sealed(epoch)) => {
                let is_covering =
                    epoch >= request.acknowledged_epoch && epoch > request.sealed_epoch;
                assert!(
                    is_covering,
                    "violation: the seal of epoch {epoch} is too early"
                );
                self.sealed_epoch = epoch;
            }
            Ok(LogResponse::Producer(status)) => {
                assert!(
                    status.next_sequence >= request.first_producer_sequence,
                    "violation: {status:?} is stale"
                );
            }
            Err(
                error @ (LogError::Overloaded { .. }
                | LogError::Refused(_)
                | LogError::OutcomeUnknown(_)),
            ) => {
                if let Some(batch) = client.batch.take_if(|_| is_anonymous) {
                    client.sequence += 1;
                    if !matches!(error, LogError::OutcomeUnknown(_)) {
                        self.rejected.push(batch.payload);
                    }
                }
            }
            reply => panic!("violation: client {index} got {reply:?}"),
        }
        let max_delay = if matches!(client.role, Role::Sealer) {
            600
        } else {
            60
        };
        client.next_request_at =
            cluster.now() + Duration::from_millis(cluster.random.random_range(0..max_delay));
        client.outstanding = None;
    }

    /// Reads the whole log of a healthy cluster, and compares it with every receipt and refusal.
    pub fn check_log(&self, cluster: &mut Cluster) {
        let epoch = cluster.seal(0, None).unwrap();
        assert!(
            epoch >= self.acknowledged_epoch,
            "violation: open_epoch is back at {epoch}"
        );
        cluster.wait_until_complete(epoch);
        cluster.replay_log(0);
        for (payload, receipt) in &self.acknowledged {
            assert_eq!(
                cluster.history.find_batch(payload),
                Some(*receipt),
                "violation: an acknowledged batch is lost"
            );
        }
        for payload in &self.rejected {
            assert_eq!(
                cluster.history.find_batch(payload),
                None,
                "violation: a rejected batch is saved"
            );
        }
    }
}

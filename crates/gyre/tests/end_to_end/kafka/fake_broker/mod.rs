//! A broker whose log the test edits. It has what Tansu and librdkafka's mock lack: aborted
//! transactions, compaction, truncation, new partitions and SASL. It accepts one transactional producer.

mod log;
mod protocol;
mod sasl;
mod transactions;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::net::TcpListener;
use tokio::runtime::Runtime;

pub use self::log::PartitionLog;
use super::broker::TOPIC;

#[derive(Default)]
pub struct BrokerState {
    /// Brokers before Kafka 2.8 have 0.
    pub topic_id: u128,
    pub partitions: Vec<PartitionLog>,
    /// If it is set, clients must log in.
    pub password: Option<&'static str>,
    /// Whether the broker closes every connection instead of answering.
    pub is_down: bool,
    /// Like `is_down`, for the broker with the highest id.
    pub is_last_broker_down: bool,
    /// Whether `Metadata` omits the broker with the highest id.
    pub is_last_broker_unlisted: bool,
    /// Whether `ListOffsets` fails, as it does during a leader election.
    pub lacks_offsets: bool,
    /// The high watermark of partition 0 in the next `ListOffsets` reply, as if its leader had
    /// answered before the others.
    pub stale_high_watermark: Option<i64>,
    /// Whether the topic's `cleanup.policy` includes compaction.
    pub is_compacted: bool,
    /// Whether `DescribeConfigs` fails for lack of a permission.
    pub denies_configs: bool,
    /// Whether `FindCoordinator` fails for a consumer group, for lack of a permission.
    pub denies_groups: bool,
    /// Whether `Metadata` lists no brokers and no topic, as a starting broker's does.
    pub lacks_metadata: bool,
    pub metadata_request_count: u64,
    /// The partition count that broker 1 reports instead of the actual one.
    pub stale_partition_count: Option<usize>,
    /// The length of the longest value that `Produce` accepts.
    pub max_value_length: Option<usize>,
    /// The address of each broker. The first has id 1 and leads all partitions.
    addresses: Vec<SocketAddr>,
    pub transactions: transactions::Coordinator,
}

pub struct FakeBroker {
    state: Arc<Mutex<BrokerState>>,
    runtime: Runtime,
}

impl FakeBroker {
    /// Starts a broker whose topic has one empty partition.
    pub fn start() -> Self {
        let state = Arc::new(Mutex::new(BrokerState {
            topic_id: 0xa,
            partitions: vec![PartitionLog::default()],
            ..BrokerState::default()
        }));
        let runtime = Runtime::new().unwrap();
        let broker = Self { state, runtime };
        broker.add_broker();
        broker
    }

    /// Serves the same state under the next broker id.
    pub fn add_broker(&self) {
        let listener = (self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))).unwrap();
        (self.lock_state().addresses).push(listener.local_addr().unwrap());
        let state = Arc::clone(&self.state);
        self.runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(protocol::serve_client(socket, Arc::clone(&state)));
            }
        });
    }

    /// Returns the options with which `gyre kafka` reaches the topic.
    pub fn format_options(&self) -> String {
        format!(
            "--brokers {} --topic {TOPIC}",
            self.lock_state().addresses[0]
        )
    }

    /// Like [`Self::format_options`], for a topic with transactions.
    pub fn format_transactional_options(&self) -> String {
        self.format_options() + " --assume no-compaction"
    }

    /// Clients see all changes under one guard at once.
    pub fn lock_state(&self) -> MutexGuard<'_, BrokerState> {
        self.state.lock().unwrap()
    }
}

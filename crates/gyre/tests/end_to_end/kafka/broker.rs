//! Kafka-protocol brokers on loopback, and a producer for them.

use std::net::TcpStream;

use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::mocking::MockCluster;
use rdkafka::producer::{BaseProducer, BaseRecord, DefaultProducerContext, Producer};

use crate::support::{PortRange, Process, TIMEOUT, find_test_program, wait_until};

pub const TOPIC: &str = "events";

/// The broker in librdkafka. It keeps only the last 5 MiB of each partition.
pub type MockBroker = MockCluster<'static, DefaultProducerContext>;

pub fn start_mock_broker(partition_count: i32) -> (MockBroker, Topic) {
    let broker = MockCluster::new(1).unwrap();
    broker.create_topic(TOPIC, partition_count, 1).unwrap();
    let topic = Topic::new(broker.bootstrap_servers());
    (broker, topic)
}

/// Starts the Tansu broker that `GYRE_TEST_TANSU` names.
pub fn start_tansu(partition_count: i32) -> Option<((Process, PortRange), Topic)> {
    let program = find_test_program("GYRE_TEST_TANSU")?;
    let ports = PortRange::reserve();
    let address = ports.get_address(0);
    let arguments = format!(
        "broker --silent --listener-url tcp://{address} --advertised-listener-url tcp://{address}"
    );
    let process = Process::spawn_program(&program, &std::env::temp_dir(), &arguments);
    wait_until("the broker", || TcpStream::connect(&address).is_ok());
    let mut config = ClientConfig::new();
    let admin: AdminClient<DefaultClientContext> =
        config.set("bootstrap.servers", &address).create().unwrap();
    let topics = [NewTopic::new(
        TOPIC,
        partition_count,
        TopicReplication::Fixed(1),
    )];
    let request = admin.create_topics(&topics, &AdminOptions::new());
    futures::executor::block_on(request)
        .unwrap()
        .remove(0)
        .unwrap();
    Some(((process, ports), Topic::new(address)))
}

pub struct Topic {
    pub brokers: String,
    producer: BaseProducer,
}

impl Topic {
    pub fn new(brokers: String) -> Self {
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", &brokers)
            .set("compression.codec", "zstd")
            .set("max.in.flight", "1");
        let producer = config.create().unwrap();
        Self { brokers, producer }
    }

    /// Appends records with `values` to `partition`. An empty value is a tombstone.
    pub fn produce(&self, partition: i32, values: impl IntoIterator<Item: AsRef<[u8]>>) {
        for value in values {
            let mut record = BaseRecord::<(), [u8]>::to(TOPIC).partition(partition);
            record.payload = Some(value.as_ref()).filter(|value| !value.is_empty());
            self.producer.send(record).unwrap();
        }
        self.producer.flush(TIMEOUT).unwrap();
    }
}

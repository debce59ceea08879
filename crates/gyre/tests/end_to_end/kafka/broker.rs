//! Kafka-protocol brokers on loopback, and a producer for them.

use std::ops::Range;

use gyre_http::create_tls_acceptor;
use gyre_transport::{CertificateAuthority, Credentials};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::mocking::MockCluster;
use rdkafka::producer::{BaseProducer, BaseRecord, DefaultProducerContext, Producer};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use super::bridge::format_event;
use crate::support::{PortRange, Process, TIMEOUT, find_test_program, wait_until};

pub const TOPIC: &str = "events";

/// The broker in librdkafka. It keeps only the last 5 MiB of each partition.
pub type MockBroker = MockCluster<'static, DefaultProducerContext>;

pub fn start_mock_broker(partition_count: i32) -> (MockBroker, Topic) {
    start_mock_brokers(1, partition_count)
}

pub fn start_mock_brokers(broker_count: i32, partition_count: i32) -> (MockBroker, Topic) {
    let broker = MockCluster::new(broker_count).unwrap();
    broker.create_topic(TOPIC, partition_count, 1).unwrap();
    let topic = Topic::new(broker.bootstrap_servers(), Vec::new());
    (broker, topic)
}

/// The broker that `GYRE_TEST_TANSU` names. It has no TLS, so a proxy in front of it adds that.
pub struct Tansu {
    _process: Process,
    proxy: Runtime,
    _ports: PortRange,
    _directory: TempDir,
}

impl Tansu {
    pub fn create_topic(&self, topic: &Topic, partition_count: i32) {
        let topics = [NewTopic::new(
            TOPIC,
            partition_count,
            TopicReplication::Fixed(1),
        )];
        let admin = topic.create_admin_client();
        let request = admin.create_topics(&topics, &AdminOptions::new());
        self.proxy.block_on(request).unwrap().remove(0).unwrap();
    }

    pub fn delete_topic(&self, topic: &Topic) {
        let admin = topic.create_admin_client();
        let request = admin.delete_topics(&[TOPIC], &AdminOptions::new());
        self.proxy.block_on(request).unwrap().remove(0).unwrap();
    }
}

pub fn start_tansu(partition_count: i32) -> Option<(Tansu, Topic)> {
    let program = find_test_program("GYRE_TEST_TANSU")?;
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let (address, tls_address) = (ports.get_address(0), ports.get_address(1));
    let arguments = format!(
        "broker --silent --listener-url tcp://{address} --advertised-listener-url tcp://{tls_address}"
    );
    let process = Process::spawn_program(&program, directory.path(), &arguments);
    wait_until("the broker", || {
        std::net::TcpStream::connect(&address).is_ok()
    });

    let authority = CertificateAuthority::generate().unwrap();
    let credentials = authority.issue_credentials(&["127.0.0.1"]).unwrap();
    let ca_path = directory.path().join("ca.pem");
    std::fs::write(&ca_path, &credentials.authority_certificate).unwrap();
    let proxy = start_tls_proxy(&credentials, &tls_address, address);
    let properties = vec![
        ("security.protocol", "SSL".to_owned()),
        ("ssl.ca.location", ca_path.display().to_string()),
    ];
    let topic = Topic::new(tls_address, properties);
    let broker = Tansu {
        _process: process,
        proxy,
        _ports: ports,
        _directory: directory,
    };
    broker.create_topic(&topic, partition_count);
    Some((broker, topic))
}

fn start_tls_proxy(credentials: &Credentials, address: &str, target: String) -> Runtime {
    let (runtime, acceptor) = (
        Runtime::new().unwrap(),
        create_tls_acceptor(credentials).unwrap(),
    );
    let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (handshake, connection) =
                (acceptor.accept(socket), TcpStream::connect(target.clone()));
            tokio::spawn(async {
                tokio::io::copy_bidirectional(&mut handshake.await?, &mut connection.await?).await
            });
        }
    });
    runtime
}

pub struct Topic {
    /// The options with which `gyre kafka` reaches the topic.
    pub options: String,
    config: ClientConfig,
    pub producer: BaseProducer,
}

impl Topic {
    fn new(brokers: String, properties: Vec<(&str, String)>) -> Self {
        let mut options = format!("--brokers {brokers} --topic {TOPIC}");
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", brokers)
            .set("compression.codec", "zstd")
            .set("max.in.flight", "1");
        for (key, value) in properties {
            options += &format!(" -X {key}={value}");
            config.set(key, value);
        }
        let producer = config.create().unwrap();
        Self {
            options,
            config,
            producer,
        }
    }

    /// Replaces the producer with one that has the additional `properties`.
    pub fn reconnect_producer(&mut self, properties: &[(&str, &str)]) {
        for &(key, value) in properties {
            self.config.set(key, value);
        }
        self.producer = self.config.create().unwrap();
    }

    fn create_admin_client(&self) -> AdminClient<DefaultClientContext> {
        self.config.create().unwrap()
    }

    pub fn produce_events(&self, partition: i32, offsets: Range<u64>) {
        self.produce(
            partition,
            offsets.map(|offset| format_event(partition, offset)),
        );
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

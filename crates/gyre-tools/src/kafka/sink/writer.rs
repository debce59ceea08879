//! A transactional producer for one partition.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::SinkDestination;
use crate::kafka::bootstrap::BootstrapBrokers;
use crate::kafka::messages::{WarningPrinter, print_warning};
use crate::parallel::run_blocking;

const TRANSACTION_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The properties that the user may override.
const DEFAULT_PROPERTIES: [(&str, &str); 5] = [
    // The most that brokers accept by default. A transaction may hold a whole initial load.
    ("transaction.timeout.ms", "900000"),
    // No limit. An expired record requires a new producer epoch, which is fatal before Kafka 2.5.
    ("message.timeout.ms", "0"),
    ("queue.buffering.max.kbytes", "65536"),
    ("compression.codec", "lz4"),
    // The maximum, so that the topic's limit applies. `batch.size` still limits a record batch.
    ("message.max.bytes", "1000000000"),
];

fn add_default_properties(config: &mut ClientConfig) {
    for (key, value) in DEFAULT_PROPERTIES {
        // librdkafka gets a property and its alias in no particular order.
        let has_alias = key == "message.timeout.ms" && config.get("delivery.timeout.ms").is_some();
        if config.get(key).is_none() && !has_alias {
            config.set(key, value);
        }
    }
}

#[derive(Default)]
struct DeliveryMonitor {
    /// The length of the first value that a broker has refused as too large.
    refused_length: OnceLock<usize>,
    /// Whether a record has exceeded `message.timeout.ms` since the last commit.
    has_expired_record: AtomicBool,
}

impl ClientContext for DeliveryMonitor {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        WarningPrinter.log(level, facility, message);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        WarningPrinter.error(error, reason);
    }
}

impl ProducerContext for DeliveryMonitor {
    type DeliveryOpaque = ();

    /// A failed delivery fails its transaction's commit.
    fn delivery(&self, result: &DeliveryResult<'_>, (): ()) {
        match result {
            Err((KafkaError::MessageProduction(Code::MessageSizeTooLarge), record)) => {
                _ = (self.refused_length).set(record.payload().map_or(0, <[u8]>::len));
            }
            Err((KafkaError::MessageProduction(Code::MessageTimedOut), _)) => {
                self.has_expired_record.store(true, Relaxed);
            }
            _ => {}
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum TransactionState {
    Closed,
    Open,
    /// A commit has an unknown outcome. librdkafka permits no call except another commit.
    Committing,
}

pub(super) struct TransactionWriter {
    producer: ThreadedProducer<DeliveryMonitor>,
    destination: SinkDestination,
    state: TransactionState,
    transaction_timeout: Duration,
    /// The time after which a commit is attempted again.
    commit_timeout: Duration,
    /// When the last transaction began.
    began_at: Instant,
}

impl TransactionWriter {
    /// Fences every earlier writer of `destination`, and waits until its last transaction has ended.
    pub async fn open(config: &ClientConfig, destination: &SinkDestination) -> KafkaResult<Self> {
        let (mut config, SinkDestination { topic, partition }) = (config.clone(), destination);
        add_default_properties(&mut config);
        config
            .set("transactional.id", format!("gyre-sink:{topic}:{partition}"))
            .set("allow.auto.create.topics", "false");
        let timeout_ms = config
            .create_native_config()?
            .get("transaction.timeout.ms")?;
        let writer = Self {
            transaction_timeout: timeout_ms
                .parse()
                .map_or(Duration::MAX, Duration::from_millis),
            commit_timeout: TRANSACTION_REQUEST_TIMEOUT,
            began_at: Instant::now(),
            producer: config.create_with_context(DeliveryMonitor::default())?,
            state: TransactionState::Closed,
            destination: destination.clone(),
        };
        let producer = writer.producer.clone();
        run_blocking(move || producer.init_transactions(TRANSACTION_REQUEST_TIMEOUT)).await?;
        Ok(writer)
    }

    /// Runs [`BootstrapBrokers::watch_client`] until the returned value is dropped.
    pub fn watch_brokers(&self, config: &ClientConfig) -> Result<JoinSet<()>> {
        let (brokers, producer) = (BootstrapBrokers::new(config)?, self.producer.clone());
        brokers.restore_brokers(producer.client());
        let task = async move { brokers.watch_client(producer.client()).await };
        Ok(JoinSet::from_iter([task]))
    }

    /// Ends the transaction that an error has interrupted, if there is one.
    pub async fn resolve_transaction(&mut self) -> KafkaResult<()> {
        match self.state {
            TransactionState::Closed => {}
            TransactionState::Committing => self.commit_transaction().await?,
            TransactionState::Open => {
                let producer = self.producer.clone();
                run_blocking(move || producer.abort_transaction(TRANSACTION_REQUEST_TIMEOUT))
                    .await?;
                self.state = TransactionState::Closed;
            }
        }
        Ok(())
    }

    pub fn begin_transaction(&mut self) -> KafkaResult<()> {
        self.producer.begin_transaction()?;
        (self.state, self.began_at) = (TransactionState::Open, Instant::now());
        Ok(())
    }

    /// Queues a record with `value`, as soon as the queue has capacity.
    pub async fn send_record(&self, value: &str) -> Result<()> {
        let SinkDestination { topic, partition } = &self.destination;
        let mut was_queue_full = false;
        loop {
            let record = BaseRecord::<(), _>::to(topic).partition(*partition);
            let is_queue_empty = was_queue_full && self.producer.in_flight_count() == 0;
            match self.producer.send(record.payload(value)) {
                Err((KafkaError::MessageProduction(Code::QueueFull), _)) => was_queue_full = true,
                result => return Ok(result.map_err(|(error, _)| error)?),
            }
            ensure!(
                !is_queue_empty,
                "a row of {} bytes exceeds queue.buffering.max.kbytes; raise it with --property",
                value.len()
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits for unreachable brokers without a limit, as the delivery of records does.
    pub async fn commit_transaction(&mut self) -> KafkaResult<()> {
        // The library's own flush waits in steps of 100 ms.
        while self.producer.in_flight_count() > 0 {
            sleep(POLL_INTERVAL).await;
        }
        let result = loop {
            let (producer, timeout) = (self.producer.clone(), self.commit_timeout);
            match run_blocking(move || producer.commit_transaction(timeout)).await {
                Err(KafkaError::Transaction(error))
                    if error.is_retriable() && error.code() == Code::OperationTimedOut =>
                {
                    print_warning(format_args!(
                        "a commit to {} has had no reply for {timeout:?}; retrying",
                        self.destination
                    ));
                }
                result => break result,
            }
        };
        self.state = match &result {
            Ok(()) => {
                (self.producer.context().has_expired_record).store(false, Relaxed);
                TransactionState::Closed
            }
            Err(KafkaError::Transaction(error)) if error.txn_requires_abort() => {
                TransactionState::Open
            }
            Err(_) => TransactionState::Committing,
        };
        result
    }

    /// Returns whether the producer is unusable, and a timeout of its transaction explains that.
    pub fn has_expired(&self) -> bool {
        match self.producer.client().fatal_error() {
            Some((Code::Fenced, _)) => {
                self.state != TransactionState::Closed
                    && self.began_at.elapsed() >= self.transaction_timeout
            }
            Some(_) => self.producer.context().has_expired_record.load(Relaxed),
            None => false,
        }
    }

    /// Fails if another attempt would be futile.
    pub fn check_fatal_error(&self) -> Result<()> {
        let destination = &self.destination;
        if let Some(length) = self.producer.context().refused_length.get() {
            bail!(
                "{destination} has refused a record batch that starts with a row of {length} bytes; raise the topic's max.message.bytes"
            );
        }
        match self.producer.client().fatal_error() {
            Some((Code::Fenced, _)) => bail!("another sink has taken over {destination}"),
            Some((_, reason)) => bail!("cannot write to {destination}: {reason}"),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rdkafka::mocking::MockCluster;
    use rdkafka::producer::DefaultProducerContext;
    use rdkafka::util::Timeout;

    use super::*;
    use crate::kafka::properties::create_base_config;

    #[test]
    fn default_does_not_compete_with_an_alias() {
        let mut config = ClientConfig::new();
        add_default_properties(config.set("delivery.timeout.ms", "2000"));
        assert_eq!(config.get("message.timeout.ms"), None);
    }

    /// Returns a broker, and a writer with an open transaction.
    async fn begin_mock_transaction() -> (
        MockCluster<'static, DefaultProducerContext>,
        TransactionWriter,
    ) {
        let broker = MockCluster::new(1).unwrap();
        broker.create_topic("changes", 1, 1).unwrap();
        let mut config = create_base_config(&broker.bootstrap_servers());
        config.set("queue.buffering.max.kbytes", "2048");
        let destination = SinkDestination {
            topic: "changes".into(),
            partition: 0,
        };
        let mut writer = TransactionWriter::open(&config, &destination)
            .await
            .unwrap();
        writer.begin_transaction().unwrap();
        (broker, writer)
    }

    #[tokio::test]
    async fn commit_outlasts_an_outage_of_the_brokers() {
        let (broker, mut writer) = begin_mock_transaction().await;
        writer.send_record("row").await.unwrap();
        writer.producer.flush(Timeout::Never).unwrap();
        writer.commit_timeout = Duration::from_millis(100);
        broker.broker_down(1).unwrap();
        let end_outage = async {
            sleep(Duration::from_secs(2)).await;
            broker.broker_up(1).unwrap();
        };
        let (result, ()) = tokio::join!(writer.commit_transaction(), end_outage);
        result.unwrap();
    }

    #[tokio::test]
    async fn large_row_is_committed_unless_it_exceeds_the_queue() {
        let (_broker, mut writer) = begin_mock_transaction().await;
        writer.send_record(&"x".repeat(1_100_000)).await.unwrap();
        writer.commit_transaction().await.unwrap();
        writer.begin_transaction().unwrap();
        let error = writer.send_record(&"x".repeat(3 << 20)).await.unwrap_err();
        assert!(error.to_string().contains("queue.buffering.max.kbytes"));
    }
}

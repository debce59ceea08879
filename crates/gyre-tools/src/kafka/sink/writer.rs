//! A transactional producer for one partition.

use std::time::Duration;

use anyhow::{Result, bail};
use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use tokio::time::sleep;

use super::SinkDestination;
use crate::kafka::consumer::WarningPrinter;
use crate::parallel::run_blocking;

const TRANSACTION_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The properties that the user may override.
const DEFAULT_PROPERTIES: [(&str, &str); 4] = [
    // The most that brokers accept by default. A transaction may hold a whole initial load.
    ("transaction.timeout.ms", "900000"),
    ("message.timeout.ms", "60000"),
    ("queue.buffering.max.kbytes", "65536"),
    ("compression.codec", "lz4"),
];

impl ProducerContext for WarningPrinter {
    type DeliveryOpaque = ();

    /// A failed delivery fails its transaction's commit.
    fn delivery(&self, _: &DeliveryResult<'_>, (): ()) {}
}

pub(super) struct TransactionWriter {
    producer: ThreadedProducer<WarningPrinter>,
    destination: SinkDestination,
}

impl TransactionWriter {
    /// Fences every earlier writer of `destination`, and waits until its last transaction has ended.
    pub async fn open(config: &ClientConfig, destination: &SinkDestination) -> KafkaResult<Self> {
        let (mut config, SinkDestination { topic, partition }) = (config.clone(), destination);
        for (key, value) in DEFAULT_PROPERTIES {
            if config.get(key).is_none() {
                config.set(key, value);
            }
        }
        config
            .set("transactional.id", format!("gyre-sink:{topic}:{partition}"))
            .set("allow.auto.create.topics", "false");
        let writer = Self {
            producer: config.create_with_context(WarningPrinter)?,
            destination: destination.clone(),
        };
        let producer = writer.producer.clone();
        run_blocking(move || producer.init_transactions(TRANSACTION_REQUEST_TIMEOUT)).await?;
        Ok(writer)
    }

    pub fn begin_transaction(&self) -> KafkaResult<()> {
        self.producer.begin_transaction()
    }

    /// Queues a record with `value`, as soon as the queue has capacity.
    pub async fn send_record(&self, value: &str) -> KafkaResult<()> {
        let SinkDestination { topic, partition } = &self.destination;
        loop {
            let record = BaseRecord::<(), _>::to(topic).partition(*partition);
            match self.producer.send(record.payload(value)) {
                Err((KafkaError::MessageProduction(Code::QueueFull), _)) => {}
                result => return result.map_err(|(error, _)| error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn commit_transaction(&self) -> KafkaResult<()> {
        // The library's own flush waits in steps of 100 ms.
        while self.producer.in_flight_count() > 0 {
            sleep(POLL_INTERVAL).await;
        }
        let producer = self.producer.clone();
        run_blocking(move || producer.commit_transaction(TRANSACTION_REQUEST_TIMEOUT)).await
    }

    /// Fails if another attempt would be futile, or would fence the sink that has replaced this one.
    pub fn check_fatal_error(&self) -> Result<()> {
        let destination = &self.destination;
        match self.producer.client().fatal_error() {
            Some((Code::Fenced, _)) => bail!(
                "another sink has taken over {destination}, or a transaction has exceeded \
                 transaction.timeout.ms"
            ),
            Some((_, reason)) => bail!("cannot write to {destination}: {reason}"),
            None => Ok(()),
        }
    }
}

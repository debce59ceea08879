//! Gives a librdkafka client its bootstrap brokers again.
//!
//! A starting broker can list no brokers in its metadata. librdkafka 2.16 then removes all of its
//! brokers, including the bootstrap brokers, and may never connect again.

use std::ffi::CString;
use std::time::Duration;

use anyhow::Result;
use rdkafka::bindings::{rd_kafka_brokers_add, rd_kafka_brokers_learned_ids, rd_kafka_mem_free};
use rdkafka::client::Client;
use rdkafka::{ClientConfig, ClientContext};

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles up to this in an outage, because librdkafka keeps each added list.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(16);

/// The value of `bootstrap.servers`.
pub(super) struct BootstrapBrokers(CString);

impl BootstrapBrokers {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        let brokers = config.get("bootstrap.servers").unwrap_or_default();
        Ok(Self(CString::new(brokers)?))
    }

    /// Adds the brokers to `client` if its metadata has none, and returns whether it did.
    pub fn restore_brokers(&self, client: &Client<impl ClientContext>) -> bool {
        let (client, mut broker_count) = (client.native_ptr(), 0);
        // SAFETY: all pointers outlive the calls. The caller owns the list of ids.
        unsafe {
            let broker_ids = rd_kafka_brokers_learned_ids(client, &mut broker_count);
            rd_kafka_mem_free(client, broker_ids.cast());
            if broker_count == 0 {
                rd_kafka_brokers_add(client, self.0.as_ptr());
            }
        }
        broker_count == 0
    }

    /// Calls [`Self::restore_brokers`] periodically.
    pub async fn watch_client(self, client: &Client<impl ClientContext>) {
        let mut interval = MIN_CHECK_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            interval = match self.restore_brokers(client) {
                true => MAX_CHECK_INTERVAL.min(2 * interval),
                false => MIN_CHECK_INTERVAL,
            };
        }
    }
}

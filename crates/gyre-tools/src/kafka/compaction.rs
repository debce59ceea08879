//! Refuses compacted topics, before a record is lost, and even if `--assume no-compaction` hides the gaps.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use rdkafka::error::RDKafkaErrorCode as Code;
use tokio::time::sleep;

use super::RETRY_DELAY;
use super::messages::print_warning;
use super::monitor::TopicMonitor;

const POLICY_KEY: &str = "cleanup.policy";
/// A third of the default time between two runs of a broker's log cleaner.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Fails if Kafka compacts `topic` or refuses to report its policy. It outlasts an outage.
pub(super) async fn check_cleanup_policy(monitor: &TopicMonitor, topic: &str) -> Result<()> {
    loop {
        match monitor.fetch_property(POLICY_KEY).await? {
            Ok(Some(policy)) if policy.contains("compact") => bail!(
                "topic {topic} has {POLICY_KEY} {policy:?}, so Kafka may delete records before they are read; set it to \"delete\", or pass --skip-deleted"
            ),
            // Apache Kafka always reports the policy. Other brokers omit it unless it is set.
            Ok(_) | Err(Code::UnsupportedFeature) => return Ok(()),
            Err(Code::TopicAuthorizationFailed | Code::ClusterAuthorizationFailed) => bail!(
                "Kafka refuses to report the {POLICY_KEY} of topic {topic}, so compaction could delete unread records unnoticed; grant the DescribeConfigs permission on the topic, or pass --skip-deleted"
            ),
            Err(code) => print_warning(format_args!(
                "cannot read the {POLICY_KEY} of topic {topic}: {code}; retrying"
            )),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Repeats [`check_cleanup_policy`] until it fails.
pub(super) async fn watch_cleanup_policy(
    monitor: &TopicMonitor,
    topic: &str,
) -> Result<Infallible> {
    loop {
        sleep(CHECK_INTERVAL).await;
        check_cleanup_policy(monitor, topic).await?;
    }
}

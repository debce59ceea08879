//! Refuses compacted topics. A gap that compaction leaves looks like an aborted transaction, so the
//! loss could not be reported when it happens.

use anyhow::{Result, bail};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;

use super::REQUEST_TIMEOUT;
use super::messages::print_warning;

const POLICY_KEY: &str = "cleanup.policy";

/// Fails if the broker `broker_id` reports that it compacts `topic`.
pub(super) async fn check_cleanup_policy(
    config: &ClientConfig,
    broker_id: i32,
    topic: &str,
) -> Result<()> {
    let client: AdminClient<DefaultClientContext> = config.create()?;
    let options = AdminOptions::new()
        .broker_id(Some(broker_id))
        .request_timeout(Some(REQUEST_TIMEOUT));
    let specifier = ResourceSpecifier::Topic(topic);
    let reply = client.describe_configs([&specifier], &options);
    // The request needs a permission that a consumer may lack.
    let mut resources = reply.await.into_iter().flatten().flatten();
    match resources.find_map(|resource| resource.get(POLICY_KEY)?.value.clone()) {
        Some(policy) if policy.contains("compact") => bail!(
            "topic {topic} has {POLICY_KEY} {policy:?}, so Kafka may delete records before they are read; set it to \"delete\", or pass --skip-deleted"
        ),
        Some(_) => {}
        None => print_warning(format_args!(
            "Kafka did not report the {POLICY_KEY} of topic {topic}; assuming \"delete\""
        )),
    }
    Ok(())
}

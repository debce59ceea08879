//! The input of a stored cluster, which the example `store_social_cluster` shares with the tests.

use std::collections::BTreeMap;
use std::path::Path;

use gyre_model::api::Receipt;
use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;
use gyre_testing::Api;
use serde::{Deserialize, Serialize};

use crate::support::{assert_summary_equals, generate_event};

pub const BATCHES_FILE: &str = "batches.json";
pub const BACKUP_DIRECTORY: &str = "backup";
pub const BUCKET_DIRECTORY: &str = "bucket";
pub const PINNED_EPOCH: u64 = 7;
pub const OLDEST_EPOCH: u64 = 10;

/// The batches of a producer whose receipts the log remembers.
const REMEMBERED_BATCH_COUNT: usize = 64;

/// Every batch that the cluster has acknowledged, by producer. The empty name is anonymous.
#[derive(Default, Serialize, Deserialize)]
pub struct Batches(pub BTreeMap<String, Vec<(Vec<Event>, Receipt)>>);

impl Batches {
    pub fn send_batch(&mut self, api: &Api, producer: &str, events: Vec<Event>) -> u64 {
        let batches = self.0.entry(producer.to_owned()).or_default();
        let receipt = post_batch(api, producer, batches.len(), &events);
        batches.push((events, receipt));
        receipt.epoch
    }

    /// Sends new events of every type to several partitions, and returns their epoch.
    pub fn send_mixed_events(&mut self, api: &Api) -> u64 {
        ["", "first@0", "hashed", "last@5"].map(|producer| {
            let start = 15 * self.0.values().map(Vec::len).sum::<usize>() as u64;
            self.send_batch(
                api,
                producer,
                (start..start + 15).map(generate_event).collect(),
            )
        })[0]
    }

    /// Completes an epoch with mixed events, and `topic_count` long topics in partition 0.
    ///
    /// The topics fill segments of that partition and of the metadata, and compress well.
    pub fn complete_epoch(&mut self, api: &Api, topic_count: u64) -> u64 {
        let epoch = self.send_mixed_events(api);
        if topic_count > 0 {
            self.send_batch(api, "bulk@0", create_long_messages(topic_count));
        }
        api.seal_epoch(epoch);
        api.wait_for_summary(epoch);
        epoch
    }

    pub fn assert_retries_are_deduplicated(&self, api: &Api) {
        for (producer, batches) in self.0.iter().filter(|(name, _)| !name.is_empty()) {
            let last_batches = batches.iter().enumerate().rev();
            for (sequence, (events, receipt)) in last_batches.take(REMEMBERED_BATCH_COUNT) {
                assert_eq!(post_batch(api, producer, sequence, events), *receipt);
            }
        }
    }

    /// Compares the retained epochs with a run of the job file in `directory`.
    pub fn assert_summaries_match_reference(&self, directory: &Path, api: &Api, last_epoch: u64) {
        let job = std::fs::read_to_string(directory.join("job.toml")).unwrap();
        let mut batches = Vec::from_iter(self.0.values().flatten());
        batches.sort_by_key(|(_, receipt)| (receipt.partition, receipt.offset));
        let mut reference = Reference::new(&JobSettings::from_toml(&job).unwrap());
        for epoch in 0..=last_epoch {
            let batches = batches.iter().filter(|(_, receipt)| receipt.epoch == epoch);
            reference.apply_epoch(batches.flat_map(|(events, _)| events));
            if epoch == PINNED_EPOCH || epoch >= OLDEST_EPOCH {
                assert_summary_equals(api, &reference.compute_summary());
            }
        }
    }
}

fn post_batch(api: &Api, producer: &str, sequence: usize, events: &[Event]) -> Receipt {
    let path = match producer {
        "" => "/v1/events".to_owned(),
        _ => format!("/v1/events?producer={producer}&sequence={sequence}&cursor=line-{sequence}"),
    };
    serde_json::from_value(api.send_events(&path, events)).unwrap()
}

pub fn create_long_messages(topic_count: u64) -> Vec<Event> {
    let create_message = |index| Event::Message {
        source: 1000,
        topics: vec![format!("{:0250}", index % 200)],
    };
    (0..topic_count).map(create_message).collect()
}

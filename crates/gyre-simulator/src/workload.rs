//! Random events over few accounts, so that communities keep merging and splitting.

use bytes::Bytes;
use gyre_model::{
    AccountId, BatchWriter, GraphEvent, MAX_TOPIC_BYTES, MAX_TOPICS_PER_MESSAGE, mix,
};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

const TOPICS: [&str; 6] = ["rust", "café", "go", "zig", "ocaml", "c"];

/// An encoded batch.
pub struct GeneratedBatch {
    pub payload: Bytes,
    pub event_count: u32,
    /// A topic that occurs only in this batch, by which it can be found on a disk.
    pub marker: String,
}

/// Returns the sparse id of the account with `index`.
pub fn get_account_id(index: u64) -> AccountId {
    mix(index) >> 8
}

/// Generates a batch of `event_count` random events, about `padding_bytes` of unique topics, and
/// one marker message.
pub fn generate_batch(
    random: &mut SmallRng,
    account_count: u64,
    event_count: u64,
    padding_bytes: usize,
    has_deletions: bool,
) -> GeneratedBatch {
    let mut writer = BatchWriter::new();
    for _ in 0..event_count {
        // Each account has three possible targets, one of them a hub. About a third of those edges
        // exist at any time, which is near the threshold at which a giant community appears.
        let index = random.random_range(0..account_count);
        let targets = [index + 1, mix(index), index % 3];
        let source = get_account_id(index);
        let target = get_account_id(targets[random.random_range(0..targets.len())] % account_count);
        let seed = get_account_id(index % 4);
        match random.random_range(0..100) {
            0..25 => writer.push_graph_event(GraphEvent::Follow { source, target }),
            25..28 if has_deletions => {
                writer.push_graph_event(GraphEvent::DeleteAccount { source: target });
            }
            25..70 => writer.push_graph_event(GraphEvent::Unfollow { source, target }),
            70..73 => writer.push_graph_event(GraphEvent::AddSeed { source: seed }),
            73..74 => writer.push_graph_event(GraphEvent::RemoveSeed { source: seed }),
            _ => {
                let topics = [(); 2].map(|()| TOPICS[random.random_range(0..TOPICS.len())]);
                writer
                    .push_message(source, topics)
                    .expect("the topics are valid");
            }
        }
    }
    for _ in 0..padding_bytes / (MAX_TOPICS_PER_MESSAGE * MAX_TOPIC_BYTES) {
        let author = get_account_id(random.random_range(0..account_count));
        let topics = (0..MAX_TOPICS_PER_MESSAGE)
            .map(|_| Alphanumeric.sample_string(random, MAX_TOPIC_BYTES));
        writer
            .push_message(author, topics.collect::<Vec<_>>())
            .expect("the topics are valid");
    }
    let marker = format!("{:016x}", random.random::<u64>());
    writer
        .push_message(get_account_id(0), [&marker])
        .expect("the marker is a valid topic");
    GeneratedBatch {
        event_count: writer.event_count(),
        payload: writer.finish().into(),
        marker,
    }
}

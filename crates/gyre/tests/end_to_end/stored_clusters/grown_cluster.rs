//! The input of a pruned cluster of release 0.3.0 whose graph has grown through a rescale.
//!
//! Its `units_per_seed` depends on pruned epochs: the retained graph and seeds alone would select
//! half of it. The example `store_grown_cluster` shares this module with the tests.

use gyre_model::Event;

pub const STORED_GROWN_DIRECTORY: &str = "tests/stored_grown";
pub const GROWN_JOB: &str =
    "epochs.interval_ms = 0\ntrending.window_epochs = 2\nrank.iterations = 2\n";
/// The last stored epoch that has events.
pub const LAST_INPUT_EPOCH: u64 = 8;
/// The stepwise `units_per_seed` from epoch 1 on.
pub const GROWN_UNITS_PER_SEED: u64 = 1 << 23;

/// Returns the events of `epoch`. Epoch 1 raises the edge count above 2^20.
pub fn list_grown_events(epoch: u64) -> Vec<Event> {
    let follow = |index: u64| Event::Follow {
        source: index / 1024,
        target: 1024 + index % 1024,
    };
    let add_seed = |source| Event::AddSeed { source };
    match epoch {
        0 => (0..1 << 20).map(follow).chain([add_seed(1)]).collect(),
        1 => (0..100).map(|index| follow((1 << 20) + index)).collect(),
        2 => vec![add_seed(2)],
        3..=LAST_INPUT_EPOCH => vec![
            Event::Unfollow {
                source: 1,
                target: 1024 + epoch,
            },
            Event::Message {
                source: 2,
                topics: vec![format!("topic-{epoch}")],
            },
        ],
        _ => Vec::new(),
    }
}

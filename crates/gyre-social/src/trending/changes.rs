//! The lists that one epoch changed on one worker, derived from the undo log.

use gyre_dataflow::Epoch;
use gyre_model::{AccountId, TopicCount};

use super::TrendingHandler;
use super::topic::to_topic_counts;
use crate::accounts::Chunk;

/// A page ends once it has copied this many topics or searched this many epochs of the undo log.
const MAX_STEP_COUNT: usize = 1 << 14;

impl TrendingHandler {
    /// Returns some of the new lists of `epoch`, which must be above 0, and the `start` of the next page.
    pub(crate) fn list_changes(
        &self,
        epoch: Epoch,
        start: usize,
    ) -> Chunk<(AccountId, Vec<TopicCount>), usize> {
        let store = self.0.borrow();
        let later_epoch_count = store.history.iterate_after(epoch).count();
        let (mut lists, mut step_count) = (Vec::new(), 0);
        for (name, _) in store.history.get_changes(epoch).iter().skip(start) {
            if step_count >= MAX_STEP_COUNT {
                let next_start = start + lists.len();
                return (lists, Some(next_start));
            }
            let topics = (store.history.get(epoch, name)).or_else(|| store.current.get(name));
            let topics = to_topic_counts(topics.map_or(&[], Vec::as_slice));
            step_count += 1 + later_epoch_count + topics.len();
            lists.push((*name, topics));
        }
        (lists, None)
    }
}

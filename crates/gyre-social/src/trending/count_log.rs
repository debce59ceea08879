//! The counts that changed since the last checkpoint.

use gyre_dataflow::TableDelta;

use super::topic::Topic;
use crate::communities::Group;

/// The entries that one deferred call encodes.
const CHUNK_LENGTH: usize = 2048;

/// The number of a count's entry among all entries ever logged. The default refers to none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogPosition(u64);

/// The current value of each changed count. A checkpoint takes them without a lookup.
#[derive(Default)]
pub(super) struct CountLog {
    chunks: Vec<Vec<((Group, Topic), u64)>>,
    /// The greatest position that an earlier checkpoint may have taken.
    saved_position: u64,
}

impl CountLog {
    /// Records the `count` of `topic` in `group`. The caller keeps `position` with the count.
    #[inline]
    pub fn record(&mut self, group: Group, topic: &Topic, count: u64, position: &mut LogPosition) {
        if let Some(index) = position.0.checked_sub(self.saved_position + 1) {
            let index = index as usize;
            self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH].1 = count;
            return;
        }
        if self
            .chunks
            .last()
            .is_none_or(|chunk| chunk.len() == CHUNK_LENGTH)
        {
            self.chunks.push(Vec::new());
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        chunk.push(((group, topic.clone()), count));
        position.0 = self.saved_position + (chunk_index * CHUNK_LENGTH + chunk.len()) as u64;
    }

    /// Hands the entries to `table`. A count of 0 deletes its record.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        for chunk in self.chunks.drain(..) {
            self.saved_position += chunk.len() as u64;
            table.defer(move |table| {
                for (key, count) in &chunk {
                    table.set_encoded(key, (*count > 0).then_some(count));
                }
            });
        }
    }
}

//! The order and the identity of the batches of a load from files.

use anyhow::Result;
use gyre_model::GraphEvent;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::input::Part;
use crate::parallel::map_in_parallel;
use crate::upload::encode_graph_events;

struct ValidatedPart<const N: usize> {
    part: Part<N>,
    /// The number of events in each batch.
    event_counts: Vec<u32>,
    /// A hash of all its batches.
    fingerprint: u64,
}

impl<const N: usize> ValidatedPart<N> {
    fn new(part: Part<N>) -> Result<Self> {
        let blocks = part.open()?.read_events();
        let (mut event_counts, mut fingerprint) = (Vec::new(), 0);
        for batch in map_in_parallel(blocks, |events| events.map(encode_graph_events)) {
            let batch = batch?;
            event_counts.push(batch.event_count());
            fingerprint = xxh3_64_with_seed(&batch.finish(), fingerprint);
        }
        Ok(Self {
            part,
            event_counts,
            fingerprint,
        })
    }
}

/// The parts that have rows, whose batches are numbered consecutively.
///
/// They are ordered by fingerprint, so shards agree on each batch's index whatever the files' names
/// and the order in which a shell lists them.
pub(super) struct LoadPlan<const N: usize>(Vec<ValidatedPart<N>>);

impl<const N: usize> LoadPlan<N> {
    /// Reads and validates all rows of `parts`.
    pub fn new(parts: Vec<Part<N>>) -> Result<Self> {
        let mut parts = (parts.into_iter().map(ValidatedPart::new)).collect::<Result<Vec<_>>>()?;
        parts.retain(|part| part.event_counts.iter().any(|&count| count > 0));
        parts.sort_by_key(|part| part.fingerprint);
        Ok(Self(parts))
    }

    /// Returns a hash of all batches of all shards, if there are any. Only a load of the same batches
    /// resumes this one. Stored producer names contain it, so it must not change between releases.
    pub fn compute_fingerprint(&self) -> Option<u64> {
        (self.0.iter().map(|part| part.fingerprint))
            .reduce(|hash, fingerprint| xxh3_64_with_seed(&fingerprint.to_le_bytes(), hash))
    }

    /// Returns the number of events in the batches for whose index `is_selected` holds.
    pub fn count_events(&self, is_selected: impl Fn(u64) -> bool) -> u64 {
        (0..)
            .zip(self.0.iter().flat_map(|part| &part.event_counts))
            .filter(|&(index, _)| is_selected(index))
            .map(|(_, &event_count)| u64::from(event_count))
            .sum()
    }

    /// Returns the events of each batch for whose index `is_selected` holds, with that index.
    pub fn read_batches(
        self,
        is_selected: impl Fn(u64) -> bool + Copy + Send + 'static,
    ) -> impl Iterator<Item = Result<(u64, Vec<GraphEvent>)>> + Send {
        let mut end = 0;
        let selected_parts = self.0.into_iter().filter_map(move |validated| {
            let start = end;
            end += validated.event_counts.len() as u64;
            (start..end)
                .any(is_selected)
                .then_some((start, validated.part))
        });
        selected_parts.flat_map(move |(start, part)| {
            let blocks = match part.open() {
                Ok(table) => table.read_selected_blocks(move |index| is_selected(start + index)),
                Err(error) => Box::new(std::iter::once(Err(error))),
            };
            // A truncated file ends early, so the end is checked too.
            (blocks.map(Some).chain([None]))
                .filter_map(move |block| part.check_unchanged().and(block.transpose()).transpose())
                .map(move |block| block.map(|block| (start + block.index, block.events)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::{EdgeListArgs, PartList, Table};

    #[test]
    fn file_that_is_truncated_during_the_upload_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "1000000 2000000\n".repeat(300_000)).unwrap();
        let paths = [file.path().to_owned()];
        let list = PartList::open(&paths, Table::open_edges, &EdgeListArgs::default()).unwrap();
        let mut batches = LoadPlan::new(list.parts).unwrap().read_batches(|_| true);
        batches.next().unwrap().unwrap();
        file.as_file().set_len(0).unwrap();
        let error = batches.next().unwrap().unwrap_err();
        assert!(error.to_string().contains("has changed"), "{error}");
    }
}

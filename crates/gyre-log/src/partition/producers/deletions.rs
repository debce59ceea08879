//! Keeps a delayed request from crossing the deletion of its producer.
//!
//! A partition has a current *generation*, which a new producer takes. A deletion removes the selected
//! producers up to a generation, and advances the current one beyond that, so a late copy of it removes
//! nothing. Once a name has been deleted, its batches must carry the producer's generation.

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ProducerTable, is_temporary};
use crate::codec::encode;
use crate::partition::LogError;

/// The filter has 1 MiB. Both constants are part of the stored format.
const FILTER_WORD_COUNT: usize = 1 << 17;
const FILTER_HASH_COUNT: u64 = 10;

/// The producers that a deletion concerns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProducerSelection {
    /// The producer with this name.
    Name(String),
    /// The producers whose names start with this text.
    Prefix(String),
}

impl ProducerSelection {
    /// Returns the name or the prefix.
    pub fn as_str(&self) -> &str {
        let (Self::Name(text) | Self::Prefix(text)) = self;
        text
    }

    fn contains_name(&self, name: &str) -> bool {
        match self {
            Self::Name(selected_name) => name == selected_name,
            Self::Prefix(prefix) => name.starts_with(prefix),
        }
    }
}

/// A Bloom filter of every deleted name and prefix. It has no words until the first deletion.
///
/// It never forgets one. A false positive only makes a request need its generation or fence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SparseWords", into = "SparseWords")]
struct DeletionFilter(Vec<u64>);

/// The index and the value of each word that is not 0.
type SparseWords = Vec<(usize, u64)>;

impl From<SparseWords> for DeletionFilter {
    fn from(words: SparseWords) -> Self {
        let mut filter = Self::default();
        filter.set_bits(words);
        filter
    }
}

impl From<DeletionFilter> for SparseWords {
    fn from(filter: DeletionFilter) -> Self {
        let words = filter.0.into_iter().enumerate();
        words.filter(|&(_, word)| word != 0).collect()
    }
}

impl DeletionFilter {
    /// Returns the word index and the mask of each bit of `selection`.
    fn list_bits(selection: &ProducerSelection) -> impl Iterator<Item = (usize, u64)> + use<> {
        let key = encode(selection);
        (0..FILTER_HASH_COUNT).map(move |seed| {
            let hash = xxh3_64_with_seed(&key, seed);
            ((hash / 64) as usize % FILTER_WORD_COUNT, 1 << (hash % 64))
        })
    }

    fn set_bits(&mut self, bits: impl IntoIterator<Item = (usize, u64)>) {
        for (word_index, mask) in bits {
            self.0.resize(FILTER_WORD_COUNT, 0);
            self.0[word_index] |= mask;
        }
    }

    fn insert(&mut self, selection: &ProducerSelection) {
        self.set_bits(Self::list_bits(selection));
    }

    fn contains(&self, selection: &ProducerSelection) -> bool {
        Self::list_bits(selection)
            .all(|(word_index, mask)| self.0.get(word_index).is_some_and(|word| word & mask != 0))
    }
}

/// What a partition retains of its deletions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deletions {
    current_generation: u64,
    filter: DeletionFilter,
}

impl Deletions {
    /// Returns the generation of the producer `name` if it is created now.
    pub fn assign_generation(&self, name: &str) -> Generation {
        let selection = ProducerSelection::Name(name.to_owned());
        Generation {
            number: self.current_generation,
            is_required: !is_temporary(name) && self.filter.contains(&selection),
        }
    }
}

/// The generation in which a producer was created.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Generation {
    number: u64,
    /// Whether the name had been deleted before.
    is_required: bool,
}

impl Generation {
    /// Returns the `generation` of the producer's batches.
    pub fn get_batch_generation(self) -> u64 {
        if self.is_required { self.number } else { 0 }
    }
}

/// The part of a [`ProducerTable`] that releases up to 0.3.0 did not store.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::partition) struct StoredGenerations {
    deletions: Deletions,
    /// One for each producer, in order of name.
    generations: Vec<Generation>,
}

impl ProducerTable {
    pub fn current_generation(&self) -> u64 {
        self.deletions.current_generation
    }

    /// Fails unless a batch with `generation` belongs to the current producer `name`.
    pub fn check_generation(&self, name: &str, generation: Option<u64>) -> Result<(), LogError> {
        if generation.unwrap_or(0) == self.get_generation(name).get_batch_generation() {
            return Ok(());
        }
        let name = name.to_owned();
        Err(match generation {
            Some(generation) => LogError::GenerationMismatch { name, generation },
            None => LogError::GenerationRequired { name },
        })
    }

    /// Fails if a deletion of `selection` without a fence could be a late copy that has an effect.
    pub fn check_unfenced_deletion(&self, selection: &ProducerSelection) -> Result<(), LogError> {
        let is_ambiguous = match (selection, self.list_selected(selection).next()) {
            (_, None) => false,
            (ProducerSelection::Name(_), Some((_, generation))) => generation.is_required,
            (ProducerSelection::Prefix(_), Some(_)) => self.deletions.filter.contains(selection),
        };
        match is_ambiguous {
            true => Err(LogError::FenceRequired(selection.as_str().to_owned())),
            false => Ok(()),
        }
    }

    /// Deletes the producers of `selection` that were created in `last_generation` or before.
    pub fn delete_generations(&mut self, selection: &ProducerSelection, last_generation: u64) {
        let names = self.remove_producers(selection, last_generation);
        let selections = names.into_iter().map(ProducerSelection::Name);
        for selection in selections.chain([selection.clone()]) {
            if !matches!(&selection, ProducerSelection::Name(name) if is_temporary(name)) {
                self.deletions.filter.insert(&selection);
            }
        }
        self.deletions.current_generation = self.current_generation().max(last_generation + 1);
    }

    /// Removes those producers without recording the deletion, and returns their names.
    pub fn remove_producers(
        &mut self,
        selection: &ProducerSelection,
        last_generation: u64,
    ) -> Vec<String> {
        let names: Vec<_> = (self.list_selected(selection))
            .filter(|(_, generation)| generation.number <= last_generation)
            .map(|(name, _)| name.clone())
            .collect();
        for (name, producer) in (names.iter()).filter_map(|name| self.producers.remove_entry(name))
        {
            self.eviction_order.remove(&(producer.use_number, name));
        }
        names
    }

    pub fn export_generations(&self) -> StoredGenerations {
        let producers = self.producers.values();
        StoredGenerations {
            deletions: self.deletions.clone(),
            generations: producers.map(|producer| producer.generation).collect(),
        }
    }

    pub fn import_generations(&mut self, stored: StoredGenerations) {
        self.deletions = stored.deletions;
        for (producer, generation) in self.producers.values_mut().zip(stored.generations) {
            producer.generation = generation;
        }
    }

    pub(super) fn get_generation(&self, name: &str) -> Generation {
        match self.producers.get(name) {
            Some(producer) => producer.generation,
            None => self.deletions.assign_generation(name),
        }
    }

    fn list_selected(
        &self,
        selection: &ProducerSelection,
    ) -> impl Iterator<Item = (&String, Generation)> {
        let range = (Bound::Included(selection.as_str()), Bound::Unbounded);
        (self.producers.range::<str, _>(range))
            .take_while(|(name, _)| selection.contains_name(name))
            .map(|(name, producer)| (name, producer.generation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletions_are_never_forgotten_and_take_bounded_space() {
        let mut table = ProducerTable::default();
        let format_name = |index| format!("import-{index}");
        let count_refused_names = |table: &ProducerTable, indexes: std::ops::Range<u64>| {
            let names = indexes.map(format_name);
            names
                .filter(|name| table.check_generation(name, None).is_err())
                .count()
        };
        for (deleted_count, max_false_positive_count) in [(100_000, 0), (1_000_000, 3000)] {
            for index in table.current_generation()..deleted_count {
                table.delete_generations(&ProducerSelection::Name(format_name(index)), index);
            }
            assert_eq!(count_refused_names(&table, 0..100_000), 100_000);
            let false_positive_count = count_refused_names(&table, 2_000_000..2_100_000);
            let byte_count = encode(&table.export_generations()).len();
            println!(
                "{deleted_count} names: {byte_count} bytes, {false_positive_count} false positives"
            );
            assert!(false_positive_count <= max_false_positive_count);
            assert!(byte_count < 2 << 20);
        }
    }
}

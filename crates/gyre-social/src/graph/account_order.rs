//! The local indexes of one worker's accounts in ascending order of id, at about 5 bytes each.

use std::collections::BTreeMap;

/// The length at which a block is split.
const MAX_BLOCK_LENGTH: usize = 256;
/// The number of elements by which a block's capacity grows.
const CAPACITY_STEP: usize = 32;

/// A sorted list of local indexes. The parameter `ids` of each method is the id of each index.
#[derive(Debug, Default)]
pub(super) struct AccountOrder {
    /// Nonempty blocks. A block's ids are at least its key, and less than the next key.
    blocks: BTreeMap<u64, Vec<u32>>,
}

fn count_below(block: &[u32], id: u64, ids: &[u64]) -> usize {
    block.partition_point(|&index| ids[index as usize] < id)
}

impl AccountOrder {
    /// Creates the list of `accounts`, each of which is an id and its index.
    pub fn from_accounts(accounts: &mut [(u64, u32)]) -> Self {
        accounts.sort_unstable_by_key(|account| account.0);
        let blocks = (accounts.chunks(MAX_BLOCK_LENGTH - CAPACITY_STEP))
            .map(|block| (block[0].0, block.iter().map(|account| account.1).collect()));
        Self {
            blocks: blocks.collect(),
        }
    }

    pub fn insert(&mut self, index: u32, ids: &[u64]) {
        let id = ids[index as usize];
        let Some((_, block)) = self.blocks.range_mut(..=id).next_back() else {
            self.blocks.insert(0, vec![index]);
            return;
        };
        if block.len() == block.capacity() {
            block.reserve_exact(CAPACITY_STEP);
        }
        block.insert(count_below(block, id, ids), index);
        if block.len() == MAX_BLOCK_LENGTH {
            let upper_half = block.split_off(MAX_BLOCK_LENGTH / 2);
            block.shrink_to_fit();
            self.blocks.insert(ids[upper_half[0] as usize], upper_half);
        }
    }

    /// Removes `index`, which must be in the list.
    pub fn remove(&mut self, index: u32, ids: &[u64]) {
        let id = ids[index as usize];
        let (&key, block) = (self.blocks.range_mut(..=id).next_back())
            .unwrap_or_else(|| panic!("index {index} is not in the list"));
        block.remove(count_below(block, id, ids));
        if block.is_empty() {
            self.blocks.remove(&key);
        }
    }

    /// Iterates over the indexes whose id is at least `start_id`.
    pub fn iterate_from(&self, start_id: u64, ids: &[u64]) -> impl Iterator<Item = u32> {
        let first_block = (self.blocks.range(..start_id).next_back())
            .map(|(_, block)| &block[count_below(block, start_id, ids)..]);
        let later_blocks = self.blocks.range(start_id..).map(|(_, block)| &block[..]);
        first_block
            .into_iter()
            .chain(later_blocks)
            .flatten()
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn order_matches_a_sorted_map_while_blocks_split_and_empty() {
        let mut random = StdRng::seed_from_u64(1);
        let mut ids: Vec<u64> = (0..3000).map(|_| random.random()).collect();
        ids.extend([0, u64::MAX]);
        let mut expected: BTreeMap<u64, u32> = ids.iter().copied().zip(0..500).collect();
        let mut order = AccountOrder::from_accounts(&mut Vec::from_iter(expected.clone()));
        for index in (500..3002).chain(0..3002).chain(0..600) {
            let id = ids[index as usize];
            if expected.remove(&id).is_some() {
                order.remove(index, &ids);
            } else {
                expected.insert(id, index);
                order.insert(index, &ids);
            }
            let start_id = *ids.choose(&mut random).unwrap();
            let expected_indexes = expected.range(start_id..).map(|entry| *entry.1);
            assert!(order.iterate_from(start_id, &ids).eq(expected_indexes));
        }
    }
}

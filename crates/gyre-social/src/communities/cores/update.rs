//! The record that carries an account from one stage to the next on the same worker.

use std::num::NonZeroU32;

use gyre_dataflow::Epoch;

use crate::communities::labels::CoreSet;
use crate::graph::{Direction, Graph, GraphChanges, ListChange};
use crate::state::Lookahead;

/// By [`Direction`], one more than the position of an account's list among an epoch's changed lists.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::communities) struct ChangePositions([Option<NonZeroU32>; 2]);

impl ChangePositions {
    /// Returns the change to the account's list of `direction`, given the epoch's `changes`.
    #[inline]
    pub fn find_change(
        self,
        changes: Option<&GraphChanges>,
        direction: Direction,
    ) -> Option<ListChange<'_>> {
        let position = self.0[direction as usize]?.get() - 1;
        changes?.edges(direction).get(position as usize)
    }
}

/// Tells a stage about an account that the previous stage passes or passed on, and that may have
/// changed. Degrees count edges in both directions.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccountUpdate {
    pub index: u32,
    /// The degree at the end of the previous epoch.
    pub previous_degree: u32,
    pub degree: u32,
    pub change_positions: ChangePositions,
    /// Whether the previous stage now passes the account on.
    pub is_eligible: bool,
    pub contacts: CoreSet,
    pub support_difference: i32,
}

impl AccountUpdate {
    /// Returns the update of an eligible account whose edges did not change in `epoch`.
    #[inline]
    pub fn for_unchanged_account(
        graph: &Graph,
        index: u32,
        epoch: Epoch,
        contacts: CoreSet,
    ) -> Self {
        let degree = get_degree(graph, index, epoch);
        Self {
            index,
            previous_degree: degree,
            degree,
            change_positions: ChangePositions::default(),
            is_eligible: true,
            contacts,
            support_difference: 0,
        }
    }
}

/// Returns the first stage's updates: one for each account in `changes`, in order of index.
pub(super) fn list_updates(
    changes: &GraphChanges,
    graph: &Graph,
    epoch: Epoch,
) -> Vec<AccountUpdate> {
    let lists = Direction::BOTH.map(|direction| changes.edges(direction));
    let mut lookaheads = lists.map(|list| Lookahead::new(list.indexes()));
    let mut positions = [0; 2];
    let mut updates = Vec::with_capacity(lists[0].len() + lists[1].len());
    loop {
        let next_changes = [0, 1].map(|side| lists[side].get(positions[side]));
        let Some(index) = next_changes
            .iter()
            .flatten()
            .map(|change| change.index)
            .min()
        else {
            return updates;
        };
        let (mut previous_degree, mut degree, mut change_positions) = (0, 0, [None; 2]);
        for (side, direction) in Direction::BOTH.into_iter().enumerate() {
            if let Some(change) = next_changes[side].filter(|change| change.index == index) {
                lookaheads[side].advance(|later| graph.prefetch_degree(direction.reverse(), later));
                previous_degree += change.previous_degree;
                degree += change.degree();
                change_positions[side] = NonZeroU32::new(positions[side] as u32 + 1);
                positions[side] += 1;
            } else {
                let unchanged_degree = graph.degree(direction, index, epoch);
                previous_degree += unchanged_degree;
                degree += unchanged_degree;
            }
        }
        updates.push(AccountUpdate {
            index,
            previous_degree,
            degree,
            change_positions: ChangePositions(change_positions),
            is_eligible: degree > 0,
            contacts: CoreSet::default(),
            support_difference: 0,
        });
    }
}

/// Returns the number of edges of the account at `index` at the end of `epoch`.
#[inline]
pub(in crate::communities) fn get_degree(graph: &Graph, index: u32, epoch: Epoch) -> u32 {
    Direction::BOTH
        .iter()
        .map(|&direction| graph.degree(direction, index, epoch))
        .sum()
}

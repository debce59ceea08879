//! The records that follow from a change of an account's slot.

use gyre_dataflow::{Epoch, Partitioner};

use super::rule::Rule;
use super::slots::{AccountRole, Slot};
use super::support::SupportChanges;
use super::totals::{Coverage, StageTotals};
use super::update::{AccountUpdate, ChangePositions};
use crate::communities::aggregate::Aggregate;
use crate::communities::contraction::LabelChange;
use crate::communities::labels::CoreSet;
use crate::communities::parameters::Parameters;
use crate::communities::{ClusterId, Group};
use crate::graph::{Direction, Graph, GraphChanges, Vertex};

/// What a stage reads but does not own.
#[derive(Clone, Copy)]
pub(super) struct StageEnvironment<'a> {
    pub graph: &'a Graph,
    /// The epoch's changes on this worker, if it has any.
    pub changes: Option<&'a GraphChanges>,
    pub epoch: Epoch,
    pub worker: usize,
    pub partitioner: Partitioner,
    pub parameters: Parameters,
}

impl StageEnvironment<'_> {
    /// Returns a number that the cluster's secret seed determines for this epoch and the account
    /// at `index`.
    #[inline]
    pub fn draw_random(&self, index: u32) -> u16 {
        let key = self.epoch << u32::BITS | u64::from(self.graph.vertex(index).0);
        self.partitioner.hash(key) as u16
    }
}

/// The change of one account at one stage in one epoch.
#[derive(Clone, Copy)]
pub(super) struct Transition {
    pub update: AccountUpdate,
    pub old_slot: Slot,
    pub slot: Slot,
}

impl Transition {
    /// Returns 1 if the account gained `role`, -1 if it lost it, and `None` otherwise.
    pub fn get_role_difference(&self, role: AccountRole) -> Option<i64> {
        let difference = i64::from(self.slot.role == role) - i64::from(self.old_slot.role == role);
        (difference != 0).then_some(difference)
    }

    /// Returns the account's contacts before and after the epoch, while the account has `role`.
    #[inline]
    fn get_contacts(&self, role: AccountRole) -> [Option<CoreSet>; 2] {
        [self.old_slot, self.slot].map(|slot| (slot.role == role).then_some(slot.contacts))
    }

    /// Returns the update for the next stage, if the account is or was passed on.
    #[inline]
    pub fn pass_update(&self, rule: Rule) -> Option<AccountUpdate> {
        let is_outside = |slot: Slot| slot.role == AccountRole::Outside;
        let get_passed_support =
            |slot: Slot| slot.support * u32::from(is_outside(slot) && rule.passes_support());
        let [old_support, support] = [self.old_slot, self.slot].map(get_passed_support);
        (is_outside(self.old_slot) || is_outside(self.slot)).then_some(AccountUpdate {
            is_eligible: is_outside(self.slot),
            contacts: self.slot.contacts,
            support_difference: support.wrapping_sub(old_support) as i32,
            ..self.update
        })
    }
}

/// An account that is or was residual, and may have changed.
#[derive(Clone, Copy)]
pub(in crate::communities) struct ResidualChange {
    pub index: u32,
    pub change_positions: ChangePositions,
    /// The cores that have an edge to the account before and after the epoch, while it is residual.
    pub contacts: [Option<CoreSet>; 2],
}

/// The changes of one epoch to one worker's residual accounts.
#[derive(Default)]
pub(in crate::communities) struct ResidualChanges {
    /// In order of index. They are all residual accounts if `is_large` changes.
    pub accounts: Vec<ResidualChange>,
    /// Whether the residual accounts are too many to be gathered, before and after the epoch.
    pub is_large: [bool; 2],
}

impl ResidualChanges {
    /// Adds the changes of another stage. If the number of cores changes, one stage removes the
    /// accounts and another one adds them.
    pub(super) fn merge(&mut self, other: Self) {
        self.is_large = [0, 1].map(|time| self.is_large[time] || other.is_large[time]);
        if self.accounts.is_empty() {
            self.accounts = other.accounts;
        } else if !other.accounts.is_empty() {
            self.accounts.extend(other.accounts);
            self.accounts.sort_by_key(|change| change.index);
            self.accounts.dedup_by(|later, first| {
                let is_repeated = later.index == first.index;
                if is_repeated {
                    first.contacts =
                        [0, 1].map(|time| first.contacts[time].or(later.contacts[time]));
                }
                is_repeated
            });
        }
    }
}

/// Changes the number of members of the first of `cores` that have an edge to the second.
#[derive(Clone, Copy)]
pub(in crate::communities) struct ContactChange {
    pub cores: (u8, u8),
    pub difference: i64,
}

/// The records that leave one worker's stage in one epoch.
#[derive(Default)]
pub(super) struct StageOutput {
    /// `None` if the loop ends with this stage.
    pub totals: Option<StageTotals>,
    pub coverage: Option<Coverage>,
    /// The members of the core that ends before this stage.
    pub finished_core: Option<(u8, Aggregate)>,
    pub updates: Vec<AccountUpdate>,
    pub support: SupportChanges,
    /// See [`CoreStreams::labels`](super::CoreStreams::labels).
    pub labels: Vec<LabelChange>,
    pub contacts: Vec<ContactChange>,
    pub residual: ResidualChanges,
    neighbor_buffer: Vec<Vertex>,
}

impl StageOutput {
    /// Appends the records that follow from `transition` at a stage of `core`.
    #[inline]
    pub fn add_transition(
        &mut self,
        transition: &Transition,
        core: u8,
        environment: &StageEnvironment<'_>,
    ) {
        let (graph, update) = (environment.graph, &transition.update);
        let contacts = transition.get_contacts(AccountRole::Member);
        match contacts.map(|cores| cores.is_some()) {
            [false, false] => {}
            [true, true] => {
                let [losses, gains] = &mut self.support.vertices;
                for direction in Direction::BOTH {
                    if let Some(change) = update
                        .change_positions
                        .find_change(environment.changes, direction)
                    {
                        gains.extend(change.get_added(graph, &mut self.neighbor_buffer));
                        losses.extend(change.removed);
                    }
                }
            }
            [_, is_member] => {
                self.support.member_indexes[usize::from(is_member)].push(update.index);
                let group = Group::Large(ClusterId::for_core(core));
                self.labels.push(LabelChange::new(
                    graph.vertex(update.index),
                    group,
                    false,
                    is_member,
                ));
            }
        }
        if contacts[0] != contacts[1] {
            for (cores, difference) in contacts.into_iter().zip([-1, 1]) {
                let create_change = |other_core| ContactChange {
                    cores: (core, other_core),
                    difference,
                };
                (self.contacts).extend(cores.unwrap_or_default().iter().map(create_change));
            }
        }

        let contacts = transition.get_contacts(AccountRole::Residual);
        if contacts != [None; 2] {
            self.residual.accounts.push(ResidualChange {
                index: update.index,
                change_positions: update.change_positions,
                contacts,
            });
        }
    }
}

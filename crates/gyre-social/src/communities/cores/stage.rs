//! One iteration of the core loop.

use std::collections::BTreeSet;

use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use gyre_model::AccountId;

use super::census::Census;
use super::output::{Environment, StageOutput, Transition};
use super::rule::{Affected, Rule};
use super::slots::{Role, Slot, Slots};
use super::{AccountUpdate, SLOT_TABLE, get_degree};
use crate::communities::aggregate::Aggregate;
use crate::graph::{Graph, Vertex};
use crate::state::{Bitmap, PREFETCH_DISTANCE};

/// The records that reach one worker's stage in one epoch.
pub(super) struct StageInput {
    pub census: Census,
    pub updates: Vec<AccountUpdate>,
    /// The accounts that gained a neighbor among the previous stage's members, once per edge.
    pub gained_support: Vec<Vertex>,
    /// The accounts that lost one.
    pub lost_support: Vec<Vertex>,
}

/// An account whose role the stage must decide again.
struct Visit {
    update: AccountUpdate,
    old_slot: Slot,
}

/// One worker's state of one iteration.
pub(super) struct Stage {
    /// The core that the stage elects a root for or adds members to.
    core: u8,
    rule: Rule,
    slots: Slots,
    /// The accounts with [`Role::Member`].
    members: BTreeSet<AccountId>,
    member_aggregate: Aggregate,
    /// The sum of the degrees of the accounts with [`Role::Outside`].
    outside_volume: u64,
    /// The accounts that have a [`Visit`] in the current run.
    visited: Bitmap,
}

impl Stage {
    pub fn new(core: u8, rule: Rule) -> Self {
        Self {
            core,
            rule,
            slots: Slots::default(),
            members: BTreeSet::new(),
            member_aggregate: Aggregate::default(),
            outside_volume: 0,
            visited: Bitmap::default(),
        }
    }

    pub fn get_core(&self) -> u8 {
        self.core
    }

    /// Returns the core that is complete when this stage starts, if the previous stage was its last.
    pub fn get_finished_core(&self) -> Option<u8> {
        self.core
            .checked_sub(1)
            .filter(|_| matches!(self.rule, Rule::Election { .. }))
    }

    /// Applies `input` and returns the resulting changes.
    pub fn run(&mut self, input: StageInput, environment: &Environment<'_>) -> StageOutput {
        let Environment {
            graph,
            ref parameters,
            ..
        } = *environment;
        let (inherited, affected) = self.rule.apply_census(&input.census, self.core, parameters);
        // A core that has just been disabled still has members to remove.
        let is_last = matches!(
            self.rule,
            Rule::Election {
                is_core_enabled: false,
                ..
            }
        ) && matches!(affected, Affected::None);
        self.slots.grow_to(graph.index_count());

        let mut visits = Vec::with_capacity(input.updates.len());
        self.apply_updates(input.updates, &mut visits);
        self.apply_support(&input.gained_support, 1, environment, &mut visits);
        self.apply_support(&input.lost_support, -1, environment, &mut visits);
        for index in self.list_affected_indexes(affected, graph) {
            self.add_visit(index, environment, &mut visits);
        }

        let mut output = StageOutput::default();
        for visit in visits {
            self.visited.remove(visit.update.index);
            self.decide_role(visit, environment, &mut output);
        }
        self.member_aggregate.smallest_account = self.members.first().copied();

        let candidate = match &self.rule {
            Rule::Election {
                is_core_enabled: true,
                candidates,
            } => candidates.get_best(),
            _ => None,
        };
        output.census = (!is_last).then_some(Census {
            candidate,
            outside_volume: self.outside_volume,
            stage_members: self.member_aggregate,
            inherited,
        });
        output
    }

    fn apply_updates(&mut self, updates: Vec<AccountUpdate>, visits: &mut Vec<Visit>) {
        for (position, &update) in updates.iter().enumerate() {
            if let Some(later) = updates.get(position + PREFETCH_DISTANCE) {
                self.slots.prefetch(later.index);
            }
            self.visited.insert(update.index);
            visits.push(Visit {
                update,
                old_slot: self.slots.get(update.index),
            });
            if update.support_difference != 0 {
                self.slots
                    .add_support(update.index, update.support_difference);
            }
        }
    }

    fn apply_support(
        &mut self,
        vertices: &[Vertex],
        difference: i32,
        environment: &Environment<'_>,
        visits: &mut Vec<Visit>,
    ) {
        let space = environment.graph.space();
        for (position, &vertex) in vertices.iter().enumerate() {
            if let Some(&later) = vertices.get(position + PREFETCH_DISTANCE) {
                self.slots.prefetch(space.index(later));
            }
            let index = space.index(vertex);
            self.add_visit(index, environment, visits);
            self.slots.add_support(index, difference);
        }
    }

    /// Adds a visit to the account at `index` if it is eligible and has none. The previous stage
    /// sent no update for such an account, so its edges did not change.
    #[inline]
    fn add_visit(&mut self, index: u32, environment: &Environment<'_>, visits: &mut Vec<Visit>) {
        let old_slot = self.slots.get(index);
        if old_slot.role != Role::Ineligible && self.visited.insert(index) {
            let degree = get_degree(environment.graph, index, environment.epoch);
            let update = AccountUpdate {
                index,
                previous_degree: degree,
                degree,
                is_eligible: true,
                contacts: old_slot.contacts,
                support_difference: 0,
            };
            visits.push(Visit { update, old_slot });
        }
    }

    fn list_affected_indexes(&self, affected: Affected, graph: &Graph) -> Vec<u32> {
        match affected {
            Affected::None => Vec::new(),
            Affected::Roots(roots) => (roots.into_iter().flatten())
                .map(|root| (root, graph.space().index(root)))
                .filter_map(|(root, index)| (graph.vertex(index) == root).then_some(index))
                .collect(),
            Affected::All => self.slots.iter_eligible().map(|(index, _)| index).collect(),
        }
    }

    fn decide_role(
        &mut self,
        visit: Visit,
        environment: &Environment<'_>,
        output: &mut StageOutput,
    ) {
        let Environment {
            graph,
            epoch,
            ref partitioner,
            ref parameters,
            ..
        } = *environment;
        let Visit { update, old_slot } = visit;
        let vertex = graph.vertex(update.index);
        let support = self.slots.get(update.index).support;
        let mut slot = Slot {
            support,
            ..Slot::default()
        };
        if update.is_eligible {
            slot.role = self
                .rule
                .decide_role(vertex, update.degree, support, old_slot.role);
            slot.contacts = update.contacts;
            if let Some(core) = self.get_finished_core() {
                slot.contacts.set(core, support > 0);
            }
        }
        self.slots.set(update.index, slot);
        let eligible_degree = if update.is_eligible { update.degree } else { 0 };
        self.rule
            .record_degree(vertex, eligible_degree, epoch, partitioner, parameters);

        if old_slot.role == Role::Outside {
            self.outside_volume -= u64::from(update.previous_degree);
        }
        if slot.role == Role::Outside {
            self.outside_volume += u64::from(update.degree);
        }
        let transition = Transition {
            update,
            old_slot,
            slot,
        };
        if let Some(difference) = transition.get_role_difference(Role::Member) {
            self.count_member(graph.account_id(update.index), difference);
        }
        output.add_transition(&transition, self.core, &self.rule, environment);
    }

    fn count_member(&mut self, account: AccountId, difference: i64) {
        self.member_aggregate.count_account(account, difference);
        if difference > 0 {
            self.members.insert(account);
        } else {
            self.members.remove(&account);
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.slots.checkpoint(writer.table(SLOT_TABLE));
        self.rule.checkpoint(writer);
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            SLOT_TABLE => self.slots.restore(key, value),
            _ => self.rule.restore(table, key, value),
        }
    }

    /// Derives the state that is not checkpointed from the slots and from `graph` as of `epoch`.
    pub fn finish_restore(&mut self, graph: &Graph, epoch: Epoch) {
        let list_indexes = |role| {
            let slots = self.slots.iter_eligible();
            slots.filter_map(move |(index, slot)| (slot.role == role).then_some(index))
        };
        self.members = list_indexes(Role::Member)
            .map(|index| graph.account_id(index))
            .collect();
        self.member_aggregate = self.members.iter().copied().collect();
        self.outside_volume = list_indexes(Role::Outside)
            .map(|index| u64::from(get_degree(graph, index, epoch)))
            .sum();
        if let Rule::Election { candidates, .. } = &mut self.rule {
            candidates.finish_restore();
        }
    }
}

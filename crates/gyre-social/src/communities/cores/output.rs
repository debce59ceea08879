//! The records that follow from a change of an account's slot.

use gyre_dataflow::{Epoch, Partitioner};

use super::rule::Rule;
use super::slots::{AccountRole, Slot};
use super::totals::{Coverage, StageTotals};
use super::update::AccountUpdate;
use crate::communities::aggregate::Aggregate;
use crate::communities::change::Change;
use crate::communities::labels::CoreSet;
use crate::communities::parameters::Parameters;
use crate::communities::residual::{Node, ResidualUpdate};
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

    /// Iterates over the changes to the contacts of the accounts in `role`.
    fn iterate_contact_changes(&self, role: AccountRole) -> impl Iterator<Item = (CoreSet, i64)> {
        let [old, new] =
            [self.old_slot, self.slot].map(|slot| (slot.role == role).then_some(slot.contacts));
        let changes = [old.zip(Some(-1)), new.zip(Some(1))];
        changes.into_iter().flatten().filter(move |_| old != new)
    }

    /// Calls `visit(neighbors, difference)` with the changes to the edges of the accounts in `role`.
    fn visit_edge_changes(
        &self,
        role: AccountRole,
        environment: &StageEnvironment<'_>,
        mut visit: impl FnMut(&[Vertex], i64),
    ) {
        let StageEnvironment { graph, epoch, .. } = *environment;
        let index = self.update.index;
        for direction in Direction::BOTH {
            match (self.old_slot.role == role, self.slot.role == role) {
                (false, false) => {}
                (false, true) => visit(&graph.neighbors(direction, index, epoch), 1),
                (true, false) => visit(&graph.neighbors(direction, index, epoch - 1), -1),
                (true, true) => {
                    if let Some(position) = self.update.change_positions[direction as usize] {
                        let change = environment
                            .changes
                            .and_then(|it| it.edges(direction).get(position as usize));
                        let change = change.expect("the position is that of a changed list");
                        visit(change.get_added(graph, &mut Vec::new()), 1);
                        visit(change.removed, -1);
                    }
                }
            }
        }
    }
}

/// The records that leave one worker's stage in one epoch.
#[derive(Default)]
pub(super) struct StageOutput {
    /// `None` if the loop ends with this stage.
    pub totals: Option<(StageTotals, Coverage)>,
    /// The members of the core that ends before this stage.
    pub finished_core: Option<(ClusterId, Aggregate)>,
    pub updates: Vec<AccountUpdate>,
    pub gained_support: Vec<Vertex>,
    pub lost_support: Vec<Vertex>,
    /// Changes to the groups of this worker's accounts, by account id.
    pub groups: Vec<Change<Group>>,
    pub residual: ResidualUpdate,
    pub large_residual: ResidualUpdate,
}

impl StageOutput {
    /// Appends the records that follow from `transition` at a stage of `core`. `was_large` and
    /// `is_large` select [`Self::large_residual`] before and after the epoch.
    pub fn add_transition(
        &mut self,
        transition: &Transition,
        core: u8,
        rule: Rule,
        [was_large, is_large]: [bool; 2],
        environment: &StageEnvironment<'_>,
    ) {
        let roles = [transition.old_slot.role, transition.slot.role];
        if roles.contains(&AccountRole::Outside) {
            self.add_outside_transition(transition, rule);
        }
        if roles.contains(&AccountRole::Member) {
            self.add_member_transition(transition, core, environment);
        }
        if roles.contains(&AccountRole::Residual) {
            if was_large == is_large {
                self.add_residual_transition(transition, is_large, environment);
            } else {
                let (mut removal, mut insertion) = (*transition, *transition);
                (removal.slot, insertion.old_slot) = (Slot::default(), Slot::default());
                self.add_residual_transition(&removal, was_large, environment);
                self.add_residual_transition(&insertion, is_large, environment);
            }
        }
    }

    fn add_outside_transition(&mut self, transition: &Transition, rule: Rule) {
        let get_passed_support = |slot: Slot| {
            if slot.role == AccountRole::Outside && rule.passes_support() {
                slot.support
            } else {
                0
            }
        };
        let Transition {
            update,
            old_slot,
            slot,
        } = *transition;
        self.updates.push(AccountUpdate {
            is_eligible: slot.role == AccountRole::Outside,
            contacts: slot.contacts,
            support_difference: get_passed_support(slot).wrapping_sub(get_passed_support(old_slot))
                as i32,
            ..update
        });
    }

    fn add_member_transition(
        &mut self,
        transition: &Transition,
        core: u8,
        environment: &StageEnvironment<'_>,
    ) {
        transition.visit_edge_changes(AccountRole::Member, environment, |neighbors, difference| {
            let support = if difference > 0 {
                &mut self.gained_support
            } else {
                &mut self.lost_support
            };
            support.extend_from_slice(neighbors);
        });
        if let Some(difference) = transition.get_role_difference(AccountRole::Member) {
            let cluster = ClusterId::for_core(core);
            let account = environment.graph.account_id(transition.update.index);
            self.groups
                .push(Change::new(account, Group::Large(cluster), difference));
        }
        for (contacts, difference) in transition.iterate_contact_changes(AccountRole::Member) {
            let create_change = |other_core| Change::new(core.into(), other_core, difference);
            (self.residual.core_contacts).extend(contacts.iter().map(create_change));
        }
    }

    /// Reports the `members` of `core`.
    pub fn add_finished_core(
        &mut self,
        core: u8,
        members: Aggregate,
        was_present: bool,
        environment: &StageEnvironment<'_>,
    ) {
        let cluster = ClusterId::for_core(core);
        self.finished_core = Some((cluster, members));
        let difference = i64::from(members.size > 0) - i64::from(was_present);
        // All workers have the same totals.
        if difference != 0 && environment.worker == 0 {
            let change = Change::new(core.into(), core, difference);
            self.residual.core_contacts.push(change);
        }
    }

    /// Passes on all edges of a residual account. This worker cannot tell which neighbors are in a core.
    fn add_residual_transition(
        &mut self,
        transition: &Transition,
        is_large: bool,
        environment: &StageEnvironment<'_>,
    ) {
        let update = if is_large {
            &mut self.large_residual
        } else {
            &mut self.residual
        };
        let (graph, index) = (environment.graph, transition.update.index);
        let vertex = graph.vertex(index);
        transition.visit_edge_changes(
            AccountRole::Residual,
            environment,
            |neighbors, difference| {
                let edges = neighbors.iter().map(|&neighbor| (vertex, neighbor));
                update.select_edges(difference).extend(edges);
            },
        );
        for (contacts, difference) in transition.iterate_contact_changes(AccountRole::Residual) {
            let node = Node::for_account(graph.account_id(index), contacts);
            (update.nodes).push(Change::for_vertex(vertex, node, difference));
        }
    }
}

//! One iteration of the core loop.

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Epoch, StateWriter};

use super::election::Candidates;
use super::members::Members;
use super::output::{StageEnvironment, StageOutput, Transition};
use super::rule::{
    CoreKind, Rule, compute_join_divisor, compute_root_neighbor_limit, draw_promotion_divisor,
};
use super::slots::{AccountRole, Slot, Slots};
use super::totals::{Coverage, StageTotals, Volume};
use super::update::{AccountUpdate, get_degree};
use crate::communities::parameters::{Parameters, reaches_with_hysteresis};
use crate::communities::reject_table;
use crate::graph::{Graph, Vertex};
use crate::state::{Bitmap, Lookahead};

const SLOT_TABLE: u8 = 0;
const DECISION_TABLE: u8 = 1;
const CANDIDATE_TABLE: u8 = 2;

/// The records that reach one worker's stage in one epoch.
pub(super) struct StageInput {
    /// The totals of the previous stage.
    pub totals: StageTotals,
    /// The totals of the stages before that one.
    pub coverage: Coverage,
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
    /// The accounts with [`AccountRole::Member`].
    members: Members,
    /// The accounts with [`AccountRole::Outside`].
    outside: Volume,
    /// Empty except at an election stage.
    candidates: Candidates,
    /// Whether the core that ends before this stage has members.
    is_finished_core_present: bool,
    /// Whether the residual accounts go to the contraction instead of the forest.
    is_residual_large: bool,
    /// The accounts that have a [`Visit`] in the current run.
    visited: Bitmap,
}

/// A smaller base group gets the threshold of this size. The start of the contraction takes about 40
/// times the usual memory per edge, in one epoch that admission does not foresee. That must fit
/// between the use at which input is refused and the use at which workers pause.
const MIN_SHARE_COUNT: usize = 32;

/// Returns whether the accounts outside `coverage` are too many for the forest.
fn exceeds_forest(
    coverage: &Coverage,
    was_large: bool,
    environment: &StageEnvironment<'_>,
) -> bool {
    let parameters = &environment.parameters;
    let share_count = environment.partitioner.worker_count().max(MIN_SHARE_COUNT);
    let worker_volume = coverage.total_volume / share_count as u64;
    let max_volume =
        (parameters.max_forest_volume).max(worker_volume / parameters.forest_share_divisor);
    reaches_with_hysteresis(coverage.outside_volume, max_volume, was_large)
}

impl Stage {
    pub fn new(core: u8, rule: Rule) -> Self {
        Self {
            core,
            rule,
            slots: Slots::default(),
            members: Members::default(),
            outside: Volume::default(),
            candidates: Candidates::default(),
            is_finished_core_present: false,
            is_residual_large: false,
            visited: Bitmap::default(),
        }
    }

    /// Returns the core of the previous stage.
    pub fn get_previous_core(&self) -> u8 {
        self.get_finished_core().unwrap_or(self.core)
    }

    /// Returns the core of the previous stage, if that was the core's last.
    fn get_finished_core(&self) -> Option<u8> {
        self.core
            .checked_sub(1)
            .filter(|_| matches!(self.rule, Rule::Election(_)))
    }

    /// Applies `input` and returns the resulting changes.
    pub fn run(&mut self, input: StageInput, environment: &StageEnvironment<'_>) -> StageOutput {
        let (old_rule, mut coverage) = (self.rule, input.coverage);
        self.rule = old_rule.apply_totals(
            &input.totals,
            &mut coverage,
            self.core,
            &environment.parameters,
        );
        coverage.has_new_rule |= self.rule != old_rule;
        let was_large = self.is_residual_large;
        self.is_residual_large = self.rule == Rule::Election(CoreKind::Disabled)
            && exceeds_forest(&coverage, was_large, environment);
        self.slots.grow_to(environment.graph.index_count());

        let mut visits = Vec::with_capacity(input.updates.len());
        self.apply_updates(input.updates, &mut visits);
        self.apply_support(&input.gained_support, 1, environment, &mut visits);
        self.apply_support(&input.lost_support, -1, environment, &mut visits);
        for index in self.list_affected_indexes(old_rule, was_large, environment.graph) {
            self.add_visit(index, environment, &mut visits);
        }

        let mut output = StageOutput::default();
        output.updates.reserve(visits.len());
        let join_divisor = compute_join_divisor(&coverage);
        let is_after_root = coverage.members.size == 1;
        for visit in visits {
            self.visited.remove(visit.update.index);
            let is_full =
                is_after_root && self.members.count() >= compute_root_neighbor_limit(self.outside);
            let join_divisor = if is_full {
                0
            } else if visit.old_slot.role == AccountRole::Outside && !coverage.has_new_rule {
                let random = environment.draw_random(visit.update.index);
                draw_promotion_divisor(join_divisor, random, &environment.parameters)
            } else {
                join_divisor
            };
            let transition = self.decide_role(visit, join_divisor, environment.graph);
            self.count_transition(&transition, environment);
            if matches!(self.rule, Rule::Election(_)) {
                (self.candidates).apply_update(
                    &transition.update,
                    coverage.total_volume,
                    environment,
                );
            }
            let is_large = [was_large, self.is_residual_large];
            output.add_transition(&transition, self.core, self.rule, is_large, environment);
        }
        let graph = environment.graph;
        let all_members =
            (self.slots.list_indexes(AccountRole::Member)).map(|it| graph.account_id(it));
        let members = self.members.get_aggregate(all_members, graph.index_count());

        if let Some(core) = self.get_finished_core() {
            let was_present = std::mem::replace(
                &mut self.is_finished_core_present,
                coverage.members.size > 0,
            );
            output.add_finished_core(core, coverage.members, was_present, environment);
        }
        // A core that has just been disabled still has members to remove.
        if [old_rule, self.rule] != [Rule::Election(CoreKind::Disabled); 2] {
            let candidate = match self.rule {
                Rule::Election(CoreKind::Rooted) => self.candidates.nominate_by_score(),
                Rule::Election(CoreKind::Sampled) => self.candidates.nominate_by_draw(),
                _ => None,
            };
            let totals = StageTotals {
                candidate,
                outside: self.outside,
                members,
            };
            output.totals = Some((totals, coverage));
        }
        output
    }

    fn apply_updates(&mut self, updates: Vec<AccountUpdate>, visits: &mut Vec<Visit>) {
        let mut lookahead = Lookahead::new(&updates);
        for &update in &updates {
            lookahead.advance(|later| self.slots.prefetch(later.index));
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
        environment: &StageEnvironment<'_>,
        visits: &mut Vec<Visit>,
    ) {
        let space = environment.graph.space();
        let mut lookahead = Lookahead::new(vertices);
        for &vertex in vertices {
            lookahead.advance(|&later| self.slots.prefetch(space.index(later)));
            let index = space.index(vertex);
            // More support cannot change the role of a member.
            if difference < 0 || self.slots.get(index).role != AccountRole::Member {
                self.add_visit(index, environment, visits);
            }
            self.slots.add_support(index, difference);
        }
    }

    /// Adds a visit to the account at `index` if it is eligible and has none. The previous stage
    /// sent no update for such an account, so its edges did not change.
    #[inline]
    fn add_visit(
        &mut self,
        index: u32,
        environment: &StageEnvironment<'_>,
        visits: &mut Vec<Visit>,
    ) {
        let old_slot = self.slots.get(index);
        if old_slot.role != AccountRole::Ineligible && self.visited.insert(index) {
            let StageEnvironment { graph, epoch, .. } = *environment;
            let update =
                AccountUpdate::for_unchanged_account(graph, index, epoch, old_slot.contacts);
            visits.push(Visit { update, old_slot });
        }
    }

    /// Returns the accounts whose role may have changed with the replacement of `old_rule`, or whose
    /// destination has changed from `was_large`.
    fn list_affected_indexes(&self, old_rule: Rule, was_large: bool, graph: &Graph) -> Vec<u32> {
        match (old_rule, self.rule) {
            (old_rule, rule) if old_rule == rule && was_large == self.is_residual_large => {
                Vec::new()
            }
            (Rule::Root(old_root), Rule::Root(root)) => (old_root.into_iter().chain(root))
                .map(|vertex| (vertex, graph.space().index(vertex)))
                .filter_map(|(vertex, index)| (graph.vertex(index) == vertex).then_some(index))
                .collect(),
            _ => self.slots.iter_eligible().map(|(index, _)| index).collect(),
        }
    }

    #[inline]
    fn decide_role(&mut self, visit: Visit, join_divisor: u64, graph: &Graph) -> Transition {
        let Visit { update, old_slot } = visit;
        let support = self.slots.get(update.index).support;
        let mut slot = Slot {
            support,
            ..Slot::default()
        };
        if update.is_eligible {
            let vertex = graph.vertex(update.index);
            slot.role =
                self.rule
                    .decide_role(vertex, update.degree, support, old_slot.role, join_divisor);
            slot.contacts = update.contacts;
            if let Some(core) = self.get_finished_core() {
                slot.contacts.set(core, support > 0);
            }
        }
        self.slots.set(update.index, slot);
        Transition {
            update,
            old_slot,
            slot,
        }
    }

    /// Updates this worker's part of the [`StageTotals`].
    #[inline]
    fn count_transition(&mut self, transition: &Transition, environment: &StageEnvironment<'_>) {
        let Transition {
            update,
            old_slot,
            slot,
        } = transition;
        if old_slot.role == AccountRole::Outside {
            self.outside
                .remove_account(update.previous_degree, &environment.parameters);
        }
        if slot.role == AccountRole::Outside {
            self.outside
                .add_account(update.degree, &environment.parameters);
        }
        if let Some(difference) = transition.get_role_difference(AccountRole::Member) {
            let account = environment.graph.account_id(update.index);
            self.members.count_account(account, difference);
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.slots.checkpoint(writer.table(SLOT_TABLE));
        let decisions = (
            self.rule,
            self.is_finished_core_present,
            self.is_residual_large,
        );
        writer
            .table(DECISION_TABLE)
            .set_encoded(&(), Some(&decisions));
        self.candidates.checkpoint(writer.table(CANDIDATE_TABLE));
    }

    /// Loads one record. The graph's `index_count` sizes the slots at once.
    pub fn restore(
        &mut self,
        table: u8,
        key: &[u8],
        value: &[u8],
        index_count: usize,
    ) -> Result<(), DecodeError> {
        match table {
            SLOT_TABLE => {
                self.slots.grow_to(index_count);
                self.slots.restore(key, value)
            }
            DECISION_TABLE => {
                (
                    self.rule,
                    self.is_finished_core_present,
                    self.is_residual_large,
                ) = decode(value)?;
                Ok(())
            }
            CANDIDATE_TABLE => self.candidates.restore(key, value),
            _ => reject_table(table),
        }
    }

    /// Derives the state that is not checkpointed from the slots and from `graph` as of `epoch`.
    pub fn finish_restore(&mut self, graph: &Graph, epoch: Epoch, parameters: &Parameters) {
        let member_indexes = self.slots.list_indexes(AccountRole::Member);
        self.members = Members::from_accounts(member_indexes.map(|index| graph.account_id(index)));
        for index in self.slots.list_indexes(AccountRole::Outside) {
            self.outside
                .add_account(get_degree(graph, index, epoch), parameters);
        }
        self.candidates.finish_restore();
    }
}

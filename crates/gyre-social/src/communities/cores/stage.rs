//! One iteration of the core loop.

use std::collections::BTreeMap;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Epoch, StateWriter};

use super::election::{Candidates, Nomination};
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
use crate::graph::Graph;
use crate::state::{Lookahead, PREFETCH_DISTANCE, sort_by_radix};

const SLOT_TABLE: u8 = 0;
const DECISION_TABLE: u8 = 1;
const CANDIDATE_TABLE: u8 = 2;

/// The records that have reached one worker's stage in the current epoch.
#[derive(Default)]
pub(super) struct StageInput {
    /// The totals of the previous stage.
    pub totals: StageTotals,
    /// The totals of the stages before that one.
    pub coverage: Coverage,
    /// In order of index.
    pub updates: Vec<AccountUpdate>,
    /// The eligible accounts whose role must be decided again, with support that their slots lack.
    visits: Vec<(u32, i32)>,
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
    /// By worker. Empty except at the stage after an election.
    nominations: BTreeMap<usize, Option<Nomination>>,
    /// Whether the residual accounts are too many to be gathered on one worker.
    is_residual_large: bool,
    pub input: StageInput,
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
            nominations: BTreeMap::new(),
            is_residual_large: false,
            input: StageInput::default(),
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

    /// Adds `difference` to the support of each of `indexes`, which gained or lost an edge to a
    /// member of the previous stage. The sum wraps, because an epoch's differences apply in any order.
    pub fn receive_support(&mut self, indexes: &[u32], difference: i32) {
        let mut lookahead = Lookahead::new(indexes);
        for &index in indexes {
            lookahead.advance(|&later| self.slots.prefetch(later));
            let mut slot = self.slots.get(index);
            if matches!(slot.role, AccountRole::Outside | AccountRole::Residual) {
                self.input.visits.push((index, difference));
                continue;
            }
            // More support cannot change the role of a member.
            if slot.role == AccountRole::Member && difference < 0 {
                self.input.visits.push((index, 0));
            }
            slot.support = slot.support.wrapping_add_signed(difference);
            self.slots.set(index, slot);
        }
    }

    /// Applies [`Self::input`], which must be complete, and returns the resulting changes.
    pub fn run(&mut self, environment: &StageEnvironment<'_>) -> StageOutput {
        let StageEnvironment {
            graph, parameters, ..
        } = environment;
        let mut input = std::mem::take(&mut self.input);
        let (old_rule, old_nomination, mut coverage) =
            (self.rule, self.nominate_root(), input.coverage);
        self.nominations.extend(input.totals.nominations.drain(..));
        let root = (self.nominations.values().flatten().max()).map(|winner| winner.get_vertex());
        self.rule =
            old_rule.apply_totals(&input.totals, root, &mut coverage, self.core, parameters);
        coverage.has_new_rule |= self.rule != old_rule;
        let is_first = self.core == 0 && matches!(self.rule, Rule::Election(_));
        if is_first {
            // Waiting for the exact total would cost a round.
            let local_volume = (input.updates.iter()).fold(self.outside.total, |sum, update| {
                sum + u64::from(update.degree) - u64::from(update.previous_degree)
            });
            coverage.total_volume = local_volume * environment.partitioner.worker_count() as u64;
        }
        let was_large = self.is_residual_large;
        let is_last = self.rule == Rule::Election(CoreKind::Disabled);
        self.is_residual_large = is_last
            && reaches_with_hysteresis(
                coverage.outside_volume,
                parameters.max_gathered_volume,
                was_large,
            );

        let affected_indexes = self.list_affected_indexes(old_rule, was_large, graph);
        (input.visits).extend(affected_indexes.into_iter().map(|index| (index, 0)));
        self.merge_visits(input.visits, &mut input.updates, environment);
        let mut output = self.apply_updates(input.updates, &coverage, environment);
        output.residual.is_large = [was_large, self.is_residual_large];
        output.finished_core = self
            .get_finished_core()
            .map(|core| (core, coverage.members));

        // A core that has just been disabled still has members to remove.
        if !is_last || old_rule != self.rule {
            let member_indexes = self
                .slots
                .iterate_indexes(|role| role == AccountRole::Member);
            let all_members = member_indexes.map(|index| graph.account_id(index));
            let nomination = self.nominate_root();
            let is_changed = nomination != old_nomination;
            output.totals = Some(StageTotals {
                nominations: Vec::from_iter(is_changed.then_some((environment.worker, nomination))),
                outside: self.outside,
                members: self.members.get_aggregate(all_members, graph.index_count()),
            });
            output.coverage = (!is_first).then_some(coverage);
        }
        output
    }

    fn nominate_root(&self) -> Option<Nomination> {
        match self.rule {
            Rule::Election(CoreKind::Rooted) => self.candidates.nominate_by_score(),
            Rule::Election(CoreKind::Sampled) => self.candidates.nominate_by_draw(),
            _ => None,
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
            _ => self.slots.iterate_indexes(|_| true).collect(),
        }
    }

    /// Adds `visits` to `updates`. The edges of an eligible account without an update did not change.
    fn merge_visits(
        &self,
        mut visits: Vec<(u32, i32)>,
        updates: &mut Vec<AccountUpdate>,
        &StageEnvironment { graph, epoch, .. }: &StageEnvironment<'_>,
    ) {
        sort_by_radix(&mut visits, |visit| visit.0);
        let (update_count, mut position) = (updates.len(), 0);
        for visits in visits.chunk_by(|left, right| left.0 == right.0) {
            let (index, difference) = (visits[0].0, visits.iter().map(|visit| visit.1).sum());
            while position < update_count && updates[position].index < index {
                position += 1;
            }
            if position < update_count && updates[position].index == index {
                updates[position].support_difference += difference;
            } else if let slot = self.slots.get(index)
                && slot.role != AccountRole::Ineligible
            {
                updates.push(AccountUpdate {
                    support_difference: difference,
                    ..AccountUpdate::for_unchanged_account(graph, index, epoch, slot.contacts)
                });
            }
        }
        if updates.len() > update_count {
            updates.sort_by_key(|update| update.index);
        }
    }

    /// Decides the role of each of `updates`, and turns that list into the next stage's.
    fn apply_updates(
        &mut self,
        mut updates: Vec<AccountUpdate>,
        coverage: &Coverage,
        environment: &StageEnvironment<'_>,
    ) -> StageOutput {
        let (mut output, mut passed_count) = (StageOutput::default(), 0);
        let join_divisor = compute_join_divisor(coverage);
        for position in 0..updates.len() {
            if let Some(later) = updates.get(position + PREFETCH_DISTANCE) {
                self.slots.prefetch(later.index);
            }
            let transition =
                self.decide_role(updates[position], join_divisor, coverage, environment);
            self.count_transition(&transition, environment);
            if matches!(self.rule, Rule::Election(_)) {
                (self.candidates).apply_update(
                    &transition.update,
                    coverage.total_volume,
                    environment,
                );
            }
            output.add_transition(&transition, self.core, environment);
            if let Some(update) = transition.pass_update(self.rule) {
                updates[passed_count] = update;
                passed_count += 1;
            }
        }
        updates.truncate(passed_count);
        output.updates = updates;
        output
    }

    #[inline]
    fn decide_role(
        &mut self,
        update: AccountUpdate,
        join_divisor: u64,
        coverage: &Coverage,
        environment: &StageEnvironment<'_>,
    ) -> Transition {
        let old_slot = self.slots.get(update.index);
        let support = old_slot
            .support
            .wrapping_add_signed(update.support_difference);
        let mut slot = Slot {
            support,
            ..Slot::default()
        };
        if update.is_eligible {
            let select_join_divisor = || {
                let is_after_root = coverage.members.size == 1;
                if is_after_root
                    && self.members.count() >= compute_root_neighbor_limit(self.outside)
                {
                    0
                } else if old_slot.role == AccountRole::Outside && !coverage.has_new_rule {
                    let random = environment.draw_random(update.index);
                    draw_promotion_divisor(join_divisor, random, &environment.parameters)
                } else {
                    join_divisor
                }
            };
            let (vertex, degree) = (environment.graph.vertex(update.index), update.degree);
            slot.role = (self.rule).decide_role(
                vertex,
                degree,
                support,
                old_slot.role,
                select_join_divisor,
            );
            slot.contacts = update.contacts;
            if let Some(core) = self.get_finished_core() {
                slot.contacts.set(core, support > 0);
            }
        }
        if slot != old_slot {
            self.slots.set(update.index, slot);
        }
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

    /// Iterates over the residual accounts, unless they are gathered.
    pub fn iterate_distributed_indexes(&self) -> impl Iterator<Item = u32> {
        let indexes = self
            .slots
            .iterate_indexes(|role| role == AccountRole::Residual);
        self.is_residual_large
            .then_some(indexes)
            .into_iter()
            .flatten()
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.slots.checkpoint(writer.table(SLOT_TABLE));
        let decisions = (self.rule, &self.nominations, self.is_residual_large);
        writer.table(DECISION_TABLE).set_sole_record(&decisions);
        self.candidates.checkpoint(writer.table(CANDIDATE_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            SLOT_TABLE => self.slots.restore(key, value),
            DECISION_TABLE => {
                (self.rule, self.nominations, self.is_residual_large) = decode(value)?;
                Ok(())
            }
            CANDIDATE_TABLE => self.candidates.restore(key, value),
            _ => reject_table(table),
        }
    }

    /// Derives the state that is not checkpointed from the slots and from `graph` as of `epoch`.
    pub fn finish_restore(&mut self, graph: &Graph, epoch: Epoch, parameters: &Parameters) {
        let member_indexes = self
            .slots
            .iterate_indexes(|role| role == AccountRole::Member);
        self.members = Members::with_count(member_indexes.count() as u64);
        for index in self
            .slots
            .iterate_indexes(|role| role == AccountRole::Outside)
        {
            self.outside
                .add_account(get_degree(graph, index, epoch), parameters);
        }
        self.candidates.finish_restore();
    }
}

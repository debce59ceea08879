//! Evaluates the conditions for the accounts whose degrees or ranks have changed.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, SharedState, StateWriter,
    Stream, codec,
};
use gyre_model::{
    Column, Expression, MAX_VIEW_COUNT, ViewCatalog, ViewDefinition, parse_condition,
};

use super::evaluation::{AccountChunk, CHUNK_LENGTH};
use super::{ViewId, get_view_id};
use crate::graph::{Direction, Graph, GraphOutput, SharedGraph};
use crate::rank::{RankOutput, RankResults};
use crate::state::{LargeArray, prefetch};
use crate::trending::MentionHorizon;

/// A set of *slots*. A view keeps its slot while its definition stays the same.
pub(super) type SlotMask = u16;
const _: () = assert!(MAX_VIEW_COUNT <= SlotMask::BITS as usize);

/// The accounts of a scan whose ranks are read at once.
const SCAN_PAGE_LENGTH: usize = 1 << 16;

pub(super) fn iterate_slots(mut mask: SlotMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(slot)
    })
}

/// The new definition of a view, or `None` if it is deleted.
pub(super) type Redefinition = (ViewId, Option<ViewDefinition>);

/// By slot, the wrapping change of the matching accounts' sum of degrees. Trailing zeros are omitted.
pub(super) type SumChanges = Vec<u64>;

pub(super) struct ActiveView {
    pub definition: ViewDefinition,
    condition: Expression,
}

impl ActiveView {
    fn new(definition: ViewDefinition) -> Self {
        Self {
            condition: parse_condition(&definition.rule.condition).expect("a saved view is valid"),
            definition,
        }
    }
}

/// What the evaluation of one account needs besides its rank, in one cache line instead of three.
#[derive(Clone, Copy, Default)]
pub(super) struct AccountCell {
    /// The views that it matches.
    pub mask: SlotMask,
    /// By [`Direction`], saturated.
    degrees: [u8; 2],
}

impl AccountCell {
    fn set_degree(&mut self, direction: Direction, degree: u32) {
        self.degrees[direction as usize] = degree.try_into().unwrap_or(u8::MAX);
    }
}

/// The views that one worker's accounts match. A restore derives `cells` from the graph and the ranks.
#[derive(Default)]
pub(super) struct Matches {
    pub views: [Option<ActiveView>; MAX_VIEW_COUNT],
    catalog_version: u64,
    /// By local index. It is empty without views.
    pub cells: LargeArray<AccountCell>,
    /// By slot, the sum of the degrees of the matching accounts.
    degree_sums: [u64; MAX_VIEW_COUNT],
}

/// What one epoch has changed in [`Matches`].
#[derive(Clone, Default)]
pub(super) struct MatchChanges {
    /// The slots that have lost or gained a definition.
    pub reset_slots: SlotMask,
    /// The local indexes that have begun or ceased to match, with the other slots that this concerns.
    pub toggled_accounts: Vec<(u32, SlotMask)>,
}

/// The graph and the ranks as of one epoch.
#[derive(Clone, Copy)]
struct Accounts<'a> {
    graph: &'a Graph,
    ranks: &'a RankResults,
    epoch: Epoch,
}

impl Matches {
    pub fn get_active_slots(&self) -> SlotMask {
        (self.views.iter().rev()).fold(0, |mask, view| mask << 1 | SlotMask::from(view.is_some()))
    }

    /// Assigns the slots of `catalog`, and returns those that change.
    fn apply_catalog(&mut self, catalog: ViewCatalog, output: &mut Vec<Redefinition>) -> SlotMask {
        let (mut new_definitions, mut reset_slots) = (catalog.views, 0);
        self.catalog_version = catalog.version;
        for (slot, view) in self.views.iter_mut().enumerate() {
            if let Some(old) = view.take_if(|view| !new_definitions.contains(&view.definition)) {
                output.push((get_view_id(&old.definition.name), None));
                reset_slots |= 1 << slot;
            } else if let Some(view) = view {
                new_definitions.retain(|definition| *definition != view.definition);
            }
        }
        let free_slots = iterate_slots(!self.get_active_slots());
        for (slot, definition) in free_slots.zip(new_definitions) {
            output.push((get_view_id(&definition.name), Some(definition.clone())));
            self.views[slot] = Some(ActiveView::new(definition));
            reset_slots |= 1 << slot;
        }
        reset_slots
    }

    /// Updates `slots` for the local indexes in `rows`, which have their `rank_units`, and passes
    /// each change to `report`. `degree_sums` must reflect the epoch's degrees.
    fn evaluate_rows(
        &mut self,
        Accounts { graph, epoch, .. }: Accounts,
        rows: &[(u32, u64)],
        slots: SlotMask,
        mut report: impl FnMut(u32, SlotMask),
    ) {
        let mut chunk = AccountChunk::new();
        for (chunk_index, chunk_rows) in rows.chunks(CHUNK_LENGTH).enumerate() {
            for (column, direction) in [
                (Column::InDegree, Direction::In),
                (Column::OutDegree, Direction::Out),
            ] {
                let degrees = chunk_rows.iter().map(|&(index, _)| {
                    match self.cells[index as usize].degrees[direction as usize] {
                        u8::MAX => graph.degree(direction, index, epoch).into(),
                        degree => degree.into(),
                    }
                });
                chunk.fill_column(column, degrees);
            }
            chunk.fill_column(Column::RankUnits, chunk_rows.iter().map(|row| row.1));
            // The next chunk's cache misses overlap with this one's evaluation.
            for &(index, _) in rows
                .iter()
                .skip((chunk_index + 1) * CHUNK_LENGTH)
                .take(CHUNK_LENGTH)
            {
                prefetch(&self.cells, index as usize);
            }
            let mut new_masks = [0; CHUNK_LENGTH];
            for slot in iterate_slots(slots) {
                if let Some(view) = &self.views[slot] {
                    chunk.mark_matches(&view.condition, slot, &mut new_masks);
                }
            }
            for (position, (&(index, _), new_mask)) in chunk_rows.iter().zip(new_masks).enumerate()
            {
                let (mask, degree) = (
                    &mut self.cells[index as usize].mask,
                    chunk.sum_degrees(position),
                );
                let toggled_slots = (*mask ^ if degree > 0 { new_mask } else { 0 }) & slots;
                if toggled_slots != 0 {
                    *mask ^= toggled_slots;
                    for slot in iterate_slots(toggled_slots) {
                        match *mask >> slot & 1 {
                            1 => self.degree_sums[slot] += degree,
                            _ => self.degree_sums[slot] -= degree,
                        }
                    }
                    report(index, toggled_slots);
                }
            }
        }
    }

    /// Evaluates `slots` for all accounts.
    fn scan_accounts(&mut self, accounts: Accounts, slots: SlotMask) {
        for (index, cell) in (0..).zip(self.cells.iter_mut()) {
            cell.mask &= !slots;
            for direction in Direction::BOTH {
                let degree = accounts.graph.degree(direction, index, accounts.epoch);
                cell.set_degree(direction, degree);
            }
        }
        iterate_slots(slots).for_each(|slot| self.degree_sums[slot] = 0);
        let slots = slots & self.get_active_slots();
        let index_count = if slots == 0 { 0 } else { self.cells.len() };
        for start in (0..index_count).step_by(SCAN_PAGE_LENGTH) {
            let mut ranks = vec![0; SCAN_PAGE_LENGTH.min(index_count - start)];
            (accounts.ranks).read_ranks(accounts.epoch, start as u32, &mut ranks);
            let rows = Vec::from_iter((start as u32..).zip(ranks));
            self.evaluate_rows(accounts, &rows, slots, |_, _| {});
        }
    }

    /// Evaluates `slots` for the accounts that the epoch has changed, and returns those that toggle.
    fn update_accounts(&mut self, accounts: Accounts, slots: SlotMask) -> Vec<(u32, SlotMask)> {
        let (Accounts { ranks, epoch, .. }, mut edited_indexes) = (accounts, Vec::new());
        if let Some(changes) = accounts.graph.changes(epoch) {
            for direction in Direction::BOTH {
                for change in changes.edges(direction).iter() {
                    let cell = &mut self.cells[change.index as usize];
                    cell.set_degree(direction, change.degree());
                    for slot in iterate_slots(cell.mask & slots) {
                        self.degree_sums[slot] += u64::from(change.degree());
                        self.degree_sums[slot] -= u64::from(change.previous_degree);
                    }
                    edited_indexes.push(change.index);
                }
            }
        }
        edited_indexes.sort();
        let mut toggled_accounts = Vec::new();
        let mut report = |index, slots| toggled_accounts.push((index, slots));
        let rows = ranks.look_up_ranks(epoch, edited_indexes.into_iter());
        self.evaluate_rows(accounts, &rows, slots, &mut report);

        let reads_rank = |view: &ActiveView| view.condition.reads_column(Column::RankUnits);
        let rank_slots = iterate_slots(slots)
            .filter(|&slot| self.views[slot].as_ref().is_some_and(reads_rank))
            .fold(0, |mask, slot| mask | 1 << slot);
        if rank_slots != 0 {
            ranks.visit_changed_ranks(epoch, |rows| {
                self.evaluate_rows(accounts, rows, rank_slots, &mut report)
            });
        }
        toggled_accounts
    }
}

/// The outputs of [`build`].
pub(super) struct MatchStreams {
    pub matches: Rc<RefCell<Matches>>,
    /// An operator that reads `matches` declares this.
    pub state: SharedState,
    /// One record in each epoch that may have changed `matches`.
    pub changes: Stream<MatchChanges>,
    /// The total of all workers.
    pub sum_changes: Stream<SumChanges>,
    /// On all workers. The deletions of an epoch come first, and a replacement is both.
    pub redefinitions: Stream<Redefinition>,
}

pub(super) fn build(
    catalogs: &Stream<ViewCatalog>,
    graph: &GraphOutput,
    rank: &RankOutput,
    horizon: &MentionHorizon,
) -> MatchStreams {
    let triggers = (graph.changes.map(drop)).concat(&rank.local_summary.map(drop));
    let mut builder = catalogs.scope().new_operator("views.matches");
    let (changes, change_stream) = builder.new_output();
    let (sum_changes, sum_stream) = builder.new_output();
    let (redefinitions, redefinition_stream) = builder.new_output();
    let (matches, state) = (Rc::<RefCell<Matches>>::default(), builder.run_serially());
    let operator = Match {
        catalogs: builder.new_input(catalogs),
        triggers: builder.new_input(&triggers),
        changes,
        sum_changes,
        redefinitions,
        graph: graph.graph.clone(),
        ranks: rank.results.clone(),
        matches: matches.clone(),
        horizon: horizon.clone(),
        is_catalog_saved: true,
    };
    builder.build(operator);
    MatchStreams {
        matches,
        state,
        changes: change_stream,
        sum_changes: sum_stream.all_reduce(|sums: &mut SumChanges, others| {
            sums.resize(sums.len().max(others.len()), 0);
            for (sum, other) in sums.iter_mut().zip(others) {
                *sum = sum.wrapping_add(other);
            }
        }),
        redefinitions: redefinition_stream,
    }
}

struct Match {
    catalogs: Input<ViewCatalog>,
    triggers: Input<()>,
    changes: Output<MatchChanges>,
    sum_changes: Output<SumChanges>,
    redefinitions: Output<Redefinition>,
    graph: SharedGraph,
    ranks: Rc<RefCell<RankResults>>,
    matches: Rc<RefCell<Matches>>,
    horizon: MentionHorizon,
    is_catalog_saved: bool,
}

impl Match {
    /// Brings `matches` up to `epoch`, in which `reset_slots` have changed their definitions.
    fn update_matches(&self, epoch: Epoch, reset_slots: SlotMask) -> Vec<(u32, SlotMask)> {
        let (graph, ranks) = (&*self.graph.borrow(), &*self.ranks.borrow());
        let (accounts, matches) = (
            Accounts {
                graph,
                ranks,
                epoch,
            },
            &mut *self.matches.borrow_mut(),
        );
        let active_slots = matches.get_active_slots();
        self.horizon.set_has_views(active_slots != 0);
        match active_slots {
            0 => matches.cells = LargeArray::new(),
            _ => matches.cells.grow_to(graph.index_count()),
        }
        let toggled_accounts = match active_slots & !reset_slots {
            0 => Vec::new(),
            slots => matches.update_accounts(accounts, slots),
        };
        if reset_slots != 0 {
            matches.scan_accounts(accounts, reset_slots);
        }
        toggled_accounts
    }
}

impl Operator for Match {
    fn run(&mut self, context: &mut Context) {
        self.triggers.take(context);
        let (mut matches, mut reset_slots) = (self.matches.borrow_mut(), 0);
        let catalogs = self.catalogs.take(context).into_iter();
        if let Some(catalog) = catalogs.max_by_key(|catalog| catalog.version)
            && catalog.version > matches.catalog_version
        {
            reset_slots = matches.apply_catalog(catalog, &mut self.redefinitions.buffer());
            self.is_catalog_saved = false;
        }
        if matches.get_active_slots() | reset_slots == 0 {
            return;
        }
        let previous_sums = matches.degree_sums;
        drop(matches);
        self.changes.send(MatchChanges {
            reset_slots,
            toggled_accounts: self.update_matches(context.epoch(), reset_slots),
        });
        let sums = self
            .matches
            .borrow()
            .degree_sums
            .into_iter()
            .zip(previous_sums);
        let mut sum_changes = Vec::from_iter(sums.map(|(new, old)| new.wrapping_sub(old)));
        while sum_changes.pop_if(|change| *change == 0).is_some() {}
        if !sum_changes.is_empty() {
            self.sum_changes.send(sum_changes);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.is_catalog_saved &= !writer.table(0).start_rewrite();
        if !std::mem::replace(&mut self.is_catalog_saved, true) {
            let matches = self.matches.borrow();
            let definitions =
                (matches.views.each_ref()).map(|view| Some(&view.as_ref()?.definition));
            (writer.table(0)).set_sole_record(&(matches.catalog_version, definitions));
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let (version, definitions): (_, [_; MAX_VIEW_COUNT]) = codec::decode(value)?;
        let mut matches = self.matches.borrow_mut();
        matches.catalog_version = version;
        matches.views = definitions.map(|definition: Option<_>| definition.map(ActiveView::new));
        Ok(())
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.update_matches(epoch, SlotMask::MAX);
    }
}

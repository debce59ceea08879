//! One iteration of one epoch on one worker: the inner loops of rank.
//!
//! The work is split into passes over short lists, so that each pass can prefetch what the next reads.

mod dense;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use gyre_dataflow::Epoch;
use gyre_model::AccountId;

pub(super) use self::dense::DenseIteration;
use super::changes::{ChangeList, SmallChange};
use super::delta::FanOut;
use super::edit::RankGraph;
use super::masses::{MAX_CHUNK_LENGTH, MassColumn};
use super::messages::ShareBatch;
use super::placement::Placement;
use super::plan::Slot;
use super::share::{ShareFunction, Slack};
use super::share_writer::ShareWriter;
use super::sources::EpochEdits;
use crate::graph::Vertex;
use crate::state::{Bitmap, Lookahead, prefetch, sort_by_radix};

/// The number of changed shares whose lists are fetched together.
const SHARE_CHUNK_LENGTH: usize = 16;

/// Working memory for more touched accounts than this is freed after the iteration.
const MAX_RETAINED_ACCOUNT_COUNT: usize = 1 << 17;

/// An account whose share may have changed.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct TouchedAccount {
    index: u32,
    /// A mass that gives the previous epoch's share, and that the mass changes already include.
    previous_mass: u64,
}

/// A changed share whose targets are being prefetched.
struct LocatedShare<'a> {
    source: Vertex,
    difference: i64,
    newest_targets: &'a [u32],
    /// Whether a later epoch may have changed the targets.
    needs_undo: bool,
}

/// The working memory of all iterations. Reusing it keeps it in the cache.
#[derive(Debug, Default)]
pub(super) struct StepBuffers {
    /// The previous masses of the accounts whose out-edges changed, in the order of the edits.
    edited_masses: Vec<u64>,
    /// The other accounts that received more than their slack.
    touched_accounts: Vec<TouchedAccount>,
    /// The accounts of both kinds. None of them has any slack until the masses are final.
    touched_indexes: Bitmap,
    /// The messages that have not been added to the masses.
    messages: Vec<SmallChange>,
    /// The changes that a step made to the masses, by rank index.
    mass_changes: ChangeList,
}

/// The state that one iteration of one epoch reads and writes.
pub(super) struct Step<'a> {
    pub graph: &'a RankGraph,
    pub edits: &'a EpochEdits,
    pub placement: Placement,
    pub worker: usize,
    pub epoch: Epoch,
    pub iteration: u32,
    /// 0 at the last iteration, which passes nothing on.
    pub damping_percent: u32,
    pub shadow_slot: Option<Slot>,
    pub masses: &'a mut MassColumn,
    pub buffers: &'a mut StepBuffers,
    pub share_writer: &'a mut ShareWriter,
}

impl<'a> Step<'a> {
    /// Runs the whole iteration at a cost proportional to its messages, and logs and returns its mass
    /// changes.
    pub fn run_sparse(
        &mut self,
        seed_masses: &[(u32, u64)],
        batches: &[ShareBatch],
    ) -> Arc<ChangeList> {
        self.touch_edited_accounts();
        for &(index, mass) in seed_masses {
            self.assign_mass(index, mass);
        }
        self.receive_batches(batches);
        self.compare_shares();
        let changes = Arc::new(self.buffers.mass_changes.clone());
        self.buffers.mass_changes.clear();
        self.masses.log_changes(&changes);
        changes
    }

    /// Starts the iteration. Its accounts with changed out-edges need no message to be visited.
    fn touch_edited_accounts(&mut self) {
        let mut lookahead = Lookahead::new(&self.edits.sources);
        for edit in &self.edits.sources {
            lookahead.advance(|later| self.masses.prefetch(later.index));
            self.buffers.touched_indexes.insert(edit.index);
            self.buffers.edited_masses.push(self.masses.get(edit.index));
            self.masses.set_slack(edit.index, Slack::NONE);
        }
    }

    /// Sets the mass of the account at `index`.
    fn assign_mass(&mut self, index: u32, mass: u64) {
        self.add_large_message(index, mass.wrapping_sub(self.masses.get(index)) as i64);
    }

    /// Adds the corrections of `batches` to the masses, and each changed share to the masses of the
    /// local accounts that its source follows.
    fn receive_batches(&mut self, batches: &[ShareBatch]) {
        let mut shares = Vec::with_capacity(2 * SHARE_CHUNK_LENGTH);
        let mut lists = Vec::with_capacity(SHARE_CHUNK_LENGTH);
        for batch in batches {
            (batch.read_corrections(|index, difference| self.push_messages(&[index], difference)))
                .expect("rank.propagate writes valid corrections");
            let push_share = |source, difference| {
                shares.push((source, difference));
                if shares.len() % SHARE_CHUNK_LENGTH == 0 {
                    let ready_count = shares.len() - SHARE_CHUNK_LENGTH;
                    self.advance_shares(&mut shares, ready_count, &mut lists);
                }
            };
            batch
                .read_shares(push_share)
                .expect("rank.propagate writes valid changes");
        }
        let ready_count = shares.len();
        self.advance_shares(&mut shares, ready_count, &mut lists);
        self.advance_shares(&mut shares, 0, &mut lists);
    }

    /// Advances a pipeline: it turns `lists` into messages, and replaces them by those of the first
    /// `ready_count` of `shares`. Each prefetch has a loop of its own, so that page walks overlap.
    #[inline(never)]
    fn advance_shares(
        &mut self,
        shares: &mut Vec<(Vertex, i64)>,
        ready_count: usize,
        lists: &mut Vec<LocatedShare<'a>>,
    ) {
        let edges = &self.graph.edges;
        (shares.iter().rev().take(SHARE_CHUNK_LENGTH)).for_each(|it| edges.prefetch_source(it.0));
        for list in lists.drain(..) {
            if list.needs_undo {
                let targets =
                    edges.undo_later_toggles(list.source, list.newest_targets, self.epoch);
                self.push_messages(&targets, list.difference);
            } else {
                self.push_messages(list.newest_targets, list.difference);
            }
        }
        for (source, difference) in shares.drain(..ready_count) {
            let (newest_targets, needs_undo) = edges.get_newest_targets(source, self.epoch);
            lists.push(LocatedShare {
                source,
                difference,
                newest_targets,
                needs_undo,
            });
        }
        for targets in lists.iter().map(|list| list.newest_targets) {
            prefetch(targets, 0);
            prefetch(targets, targets.len().saturating_sub(1).min(31));
        }
    }

    #[inline]
    fn push_messages(&mut self, targets: &[u32], difference: i64) {
        let Ok(difference) = i32::try_from(difference) else {
            return (targets.iter()).for_each(|&index| self.add_large_message(index, difference));
        };
        let messages = &mut self.buffers.messages;
        messages.extend(
            targets
                .iter()
                .map(|&index| SmallChange { index, difference }),
        );
        if messages.len() >= 4 * MAX_CHUNK_LENGTH {
            self.add_messages();
        }
    }

    /// Adds the buffered messages to the masses.
    ///
    /// A touched account has no slack and gets one mass change when it is finished, so the mass
    /// changes of a load grow with its accounts and not with its messages.
    #[inline(never)]
    fn add_messages(&mut self) {
        let StepBuffers {
            touched_accounts,
            touched_indexes,
            messages,
            mass_changes,
            ..
        } = self.buffers;
        self.masses
            .add_messages(messages, mass_changes, |index, previous_mass| {
                if touched_indexes.insert(index) {
                    touched_accounts.push(TouchedAccount {
                        index,
                        previous_mass,
                    });
                }
            });
        messages.clear();
    }

    #[cold]
    fn add_large_message(&mut self, index: u32, difference: i64) {
        let previous_mass = self.masses.add_beyond_slack(index, difference);
        if self.buffers.touched_indexes.insert(index) {
            (self.buffers.touched_accounts).push(TouchedAccount {
                index,
                previous_mass,
            });
        }
    }

    /// Finds the shares that changed, once all input has been received.
    ///
    /// An added edge gets the previous share by a correction, and a removed edge loses it.
    /// After that, every edge of the account's current list needs the same difference.
    fn compare_shares(&mut self) {
        self.add_messages();
        self.finish_edited_accounts();
        self.share_writer.encode_shares();

        let mut accounts = std::mem::take(&mut self.buffers.touched_accounts);
        // The order in which they were touched depends on the slack, which a restore forgets.
        sort_by_radix(&mut accounts, |account| account.index);
        let mut lookahead = Lookahead::new(&accounts);
        for &account in &accounts {
            lookahead.advance(|later| {
                self.graph.sources.prefetch(later.index);
                self.masses.prefetch(later.index);
            });
            let (id, fan_out) = self.graph.sources.get(account.index, self.epoch);
            let function = self.create_share_function(id, fan_out);
            let (previous_share, _) = function.evaluate(account.previous_mass);
            self.finish_account(account, previous_share, function, fan_out);
        }
        accounts.clear();
        accounts.shrink_to(MAX_RETAINED_ACCOUNT_COUNT);
        self.buffers.touched_accounts = accounts;
    }

    #[inline(never)]
    fn finish_edited_accounts(&mut self) {
        let mut previous_masses = std::mem::take(&mut self.buffers.edited_masses);
        let mut lookahead = Lookahead::new(&self.edits.sources);
        for (edit, previous_mass) in self.edits.sources.iter().zip(previous_masses.drain(..)) {
            lookahead.advance(|later| self.masses.prefetch(later.index));
            let previous_function = self.create_share_function(edit.id, edit.previous_fan_out);
            let function = self.create_share_function(edit.id, edit.fan_out);
            let (previous_share, _) = previous_function.evaluate(previous_mass);
            if previous_share != 0 {
                let [start, removed_start, end] = edit.target_offsets;
                for position in start..end {
                    let (worker, index) = self.edits.targets[position as usize];
                    let sign = if position < removed_start { 1 } else { -1 };
                    let difference = (previous_share as i64).wrapping_mul(sign);
                    self.share_writer.push_correction(worker, index, difference);
                }
            }
            let account = TouchedAccount {
                index: edit.index,
                previous_mass,
            };
            self.finish_account(account, previous_share, function, edit.fan_out);
        }
        previous_masses.shrink_to(MAX_RETAINED_ACCOUNT_COUNT);
        self.buffers.edited_masses = previous_masses;
    }

    #[inline]
    fn create_share_function(&self, account: AccountId, fan_out: FanOut) -> ShareFunction {
        ShareFunction::new(
            self.damping_percent,
            account,
            self.iteration,
            fan_out.degree,
        )
    }

    #[inline(always)]
    fn finish_account(
        &mut self,
        TouchedAccount {
            index,
            previous_mass,
        }: TouchedAccount,
        previous_share: u64,
        function: ShareFunction,
        fan_out: FanOut,
    ) {
        self.buffers.touched_indexes.remove(index);
        let mass = self.masses.get(index);
        if mass != previous_mass {
            (self.buffers.mass_changes).push(index, mass.wrapping_sub(previous_mass) as i64);
        }
        self.update_share(index, mass, previous_share, function, fan_out);
    }

    /// Stores the slack of the final `mass` at `index`, and passes its share on if that changed.
    #[inline(always)]
    fn update_share(
        &mut self,
        index: u32,
        mass: u64,
        previous_share: u64,
        function: ShareFunction,
        fan_out: FanOut,
    ) {
        let (share, slack) = function.evaluate(mass);
        self.masses.set_slack(index, slack);
        if share != previous_share {
            let vertex = self.placement.get_vertex(self.worker, index);
            let difference = share.wrapping_sub(previous_share) as i64;
            self.share_writer
                .push_share(vertex, difference, fan_out.workers);
        }
    }
}

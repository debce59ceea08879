//! One iteration of one epoch on one worker: the inner loops of rank.
//!
//! The work is split into passes over short lists, so that each pass can prefetch what the next reads.

use std::borrow::Cow;

use gyre_dataflow::Epoch;
use gyre_model::AccountId;

use super::changes::{ChangeList, SmallChange, decode_changes};
use super::edit::RankGraph;
use super::masses::{MAX_CHUNK_LENGTH, MassColumn};
use super::messages::EdgeCorrection;
use super::placement::Placement;
use super::share::{ShareFunction, Slack};
use super::sources::EpochEdits;
use crate::graph::Vertex;
use crate::state::{Bitmap, Lookahead, prefetch};

/// The number of changed shares whose lists are fetched together.
const SHARE_CHUNK_LENGTH: usize = 64;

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

/// The working memory of all iterations. Reusing it keeps it in the cache.
#[derive(Debug, Default)]
pub(super) struct StepBuffers {
    /// The accounts whose out-edges changed, in that order, and then the accounts that received
    /// more than their slack. None of them has any slack until the masses are final.
    touched_accounts: Vec<TouchedAccount>,
    touched_indexes: Bitmap,
    /// The messages that have not been added to the masses.
    messages: Vec<SmallChange>,
    /// The result of a step: the changes of the masses by rank index, and of the shares by vertex.
    pub mass_changes: ChangeList,
    pub share_changes: ChangeList,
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
    pub masses: &'a mut MassColumn,
    pub buffers: &'a mut StepBuffers,
}

impl<'a> Step<'a> {
    /// Starts the iteration. Its accounts with changed out-edges need no message to be visited.
    pub fn touch_edited_accounts(&mut self) {
        let mut lookahead = Lookahead::new(&self.edits.sources);
        for edit in &self.edits.sources {
            lookahead.advance(|later| self.masses.prefetch(later.index));
            self.touch_account(edit.index, self.masses.get(edit.index));
            self.masses.set_slack(edit.index, Slack::NONE);
        }
    }

    /// Sets the mass of the account at `index`.
    pub fn assign_mass(&mut self, index: u32, mass: u64) {
        self.add_large_message(index, mass.wrapping_sub(self.masses.get(index)) as i64);
    }

    pub fn receive_corrections(&mut self, corrections: &[EdgeCorrection]) {
        for correction in corrections {
            self.push_messages(&[correction.index], correction.difference);
        }
    }

    /// Adds each of the encoded `share_changes` to the masses of the local accounts that its
    /// source follows.
    pub fn receive_shares<'b>(&mut self, share_changes: impl Iterator<Item = &'b [u8]>) {
        let mut shares = Vec::with_capacity(SHARE_CHUNK_LENGTH);
        let mut lists = Vec::with_capacity(SHARE_CHUNK_LENGTH);
        for bytes in share_changes {
            let push_share = |source, difference| {
                self.graph.edges.prefetch_source(Vertex(source));
                shares.push((Vertex(source), difference));
                if shares.len() == SHARE_CHUNK_LENGTH {
                    self.advance_shares(&mut shares, &mut lists);
                }
            };
            decode_changes(bytes, push_share).expect("rank.propagate writes valid changes");
        }
        self.advance_shares(&mut shares, &mut lists);
        self.advance_shares(&mut shares, &mut lists);
    }

    /// Turns the prefetched `lists` into messages, and replaces them by those of `shares`.
    #[inline(never)]
    fn advance_shares(
        &mut self,
        shares: &mut Vec<(Vertex, i64)>,
        lists: &mut Vec<(Cow<'a, [u32]>, i64)>,
    ) {
        for (targets, difference) in lists.drain(..) {
            self.push_messages(&targets, difference);
        }
        lists.extend(shares.drain(..).map(|(source, difference)| {
            let targets = self.graph.edges.get_targets(source, self.epoch);
            prefetch(&targets, 0);
            prefetch(&targets, targets.len().saturating_sub(1).min(31));
            (targets, difference)
        }));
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
        self.touch_account(index, previous_mass);
    }

    #[inline]
    fn touch_account(&mut self, index: u32, previous_mass: u64) {
        if self.buffers.touched_indexes.insert(index) {
            (self.buffers.touched_accounts).push(TouchedAccount {
                index,
                previous_mass,
            });
        }
    }

    /// Finds the shares that changed, once all input has been received.
    ///
    /// An added edge gets the previous share by one of `corrections`, and a removed edge loses it.
    /// After that, every edge of the account's current list needs the same difference.
    pub fn compare_shares(&mut self, corrections: &mut Vec<EdgeCorrection>) {
        self.add_messages();
        let mut touched_accounts = std::mem::take(&mut self.buffers.touched_accounts);
        let (edited_accounts, other_accounts) = touched_accounts.split_at(self.edits.sources.len());

        corrections.reserve(self.edits.targets.len());
        for (edit, &account) in self.edits.sources.iter().zip(edited_accounts) {
            let previous_function = self.create_share_function(edit.id, edit.previous_degree);
            let (previous_share, _) = previous_function.evaluate(account.previous_mass);
            if previous_share != 0 {
                let [start, removed_start, end] = edit.target_offsets;
                corrections.extend((start..end).map(|position| {
                    let (worker, index) = self.edits.targets[position as usize];
                    let sign = if position < removed_start { 1 } else { -1 };
                    EdgeCorrection {
                        worker,
                        index,
                        difference: (previous_share as i64).wrapping_mul(sign),
                    }
                }));
            }
            let function = self.create_share_function(edit.id, edit.degree);
            self.finish_account(account, previous_share, function);
        }

        let mut lookahead = Lookahead::new(other_accounts);
        for &account in other_accounts {
            lookahead.advance(|later| {
                self.graph.sources.prefetch(later.index);
                self.masses.prefetch(later.index);
            });
            let (id, out_degree) = self.graph.sources.get(account.index, self.epoch);
            let function = self.create_share_function(id, out_degree);
            let (previous_share, _) = function.evaluate(account.previous_mass);
            self.finish_account(account, previous_share, function);
        }
        touched_accounts.clear();
        touched_accounts.shrink_to(MAX_RETAINED_ACCOUNT_COUNT);
        self.buffers.touched_accounts = touched_accounts;
    }

    #[inline]
    fn create_share_function(&self, account: AccountId, out_degree: u32) -> ShareFunction {
        ShareFunction::new(self.damping_percent, account, self.iteration, out_degree)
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
    ) {
        self.buffers.touched_indexes.remove(index);
        let mass = self.masses.get(index);
        let (share, slack) = function.evaluate(mass);
        self.masses.set_slack(index, slack);
        if mass != previous_mass {
            (self.buffers.mass_changes).push(index, mass.wrapping_sub(previous_mass) as i64);
        }
        if share != previous_share {
            let vertex = self.placement.get_vertex(self.worker, index);
            (self.buffers.share_changes).push(vertex.0, share.wrapping_sub(previous_share) as i64);
        }
    }
}

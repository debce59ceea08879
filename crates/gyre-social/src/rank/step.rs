//! One iteration of one epoch on one worker: the inner loops of rank.
//!
//! The work is split into passes over lists, so that each pass can prefetch what it reads.

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

use super::accumulator::RankChange;
use super::masses::MassColumn;
use super::share::ShareFunction;
use crate::graph::{Direction, EdgeChanges, Graph, Vertex};
use crate::state::{Bitmap, PREFETCH_DISTANCE};

/// A round starts no further fan-out once it has this many messages, which bounds a load's memory.
const MAX_MESSAGES_PER_ROUND: usize = 1 << 18;

/// A change of the share that one edge carries to `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MassMessage {
    pub target: Vertex,
    pub difference: i64,
}

/// An account whose share may have changed.
#[derive(Clone, Copy, Debug)]
struct TouchedAccount {
    index: u32,
    previous_mass: u64,
}

/// A change of the share of the account at `index`, which all its out-neighbors must receive.
#[derive(Clone, Copy, Debug)]
struct FanOut {
    index: u32,
    difference: i64,
}

/// What an iteration reads besides its masses.
pub(super) struct StepContext<'a> {
    pub graph: &'a Graph,
    /// The changes of `epoch` to the out-neighbors.
    pub edge_changes: &'a EdgeChanges,
    pub epoch: Epoch,
    pub iteration: u32,
    pub damping_percent: u32,
}

/// The working memory of one iteration, which is empty before and after it.
#[derive(Debug, Default)]
pub(super) struct Step {
    /// The accounts whose out-neighbors changed, in that order, and then the other accounts whose
    /// mass changed, in the order of their first message.
    touched_accounts: Vec<TouchedAccount>,
    touched_indexes: Bitmap,
    fan_outs: Vec<FanOut>,
    sent_count: usize,
}

impl Step {
    /// Starts an iteration. Its accounts with changed out-neighbors need no message to be visited.
    pub fn start(&mut self, context: &StepContext, masses: &MassColumn) {
        let mut lookahead = context.edge_changes.iter().skip(PREFETCH_DISTANCE);
        for change in context.edge_changes.iter() {
            lookahead
                .next()
                .inspect(|later| masses.prefetch(later.index));
            self.touch_account(change.index, masses.get(change.index));
        }
    }

    /// Sets the mass of the account at `index`.
    pub fn assign_mass(&mut self, masses: &mut MassColumn, index: u32, mass: u64) {
        self.touch_account(index, masses.get(index));
        masses.set(index, mass);
    }

    /// Adds `messages` to the masses.
    pub fn receive_messages(
        &mut self,
        graph: &Graph,
        masses: &mut MassColumn,
        messages: &[MassMessage],
    ) {
        let space = graph.space();
        for (position, message) in messages.iter().enumerate() {
            if let Some(later) = messages.get(position + PREFETCH_DISTANCE) {
                masses.prefetch(space.index(later.target));
            }
            let index = space.index(message.target);
            let mass = masses.get(index);
            self.touch_account(index, mass);
            masses.set(index, mass.wrapping_add_signed(message.difference));
        }
    }

    /// Finds the shares that changed, once the masses are final.
    ///
    /// An added edge gets the previous share and a removed edge loses it, as `messages`. After
    /// that, every edge of the account's current list needs the same difference.
    pub fn compare_shares(
        &mut self,
        context: &StepContext,
        masses: &MassColumn,
        messages: &mut Vec<MassMessage>,
    ) {
        let &StepContext {
            graph,
            edge_changes,
            epoch,
            iteration,
            damping_percent,
        } = context;
        let create_function = |index, degree| {
            ShareFunction::new(damping_percent, graph.account_id(index), iteration, degree)
        };
        let mut record_shares = |index, previous_share: u64, share: u64| {
            if share != previous_share {
                self.fan_outs.push(FanOut {
                    index,
                    difference: share.wrapping_sub(previous_share) as i64,
                });
            }
        };

        let (edited_accounts, other_accounts) = self.touched_accounts.split_at(edge_changes.len());
        for (
            change,
            &TouchedAccount {
                index,
                previous_mass,
            },
        ) in edge_changes.iter().zip(edited_accounts)
        {
            let previous_share =
                create_function(index, change.previous_degree).evaluate(previous_mass);
            if previous_share != 0 {
                let difference = previous_share as i64;
                push_messages(messages, change.added, difference);
                push_messages(messages, change.removed, difference.wrapping_neg());
            }
            let share = create_function(index, change.degree()).evaluate(masses.get(index));
            record_shares(index, previous_share, share);
        }

        for (
            position,
            &TouchedAccount {
                index,
                previous_mass,
            },
        ) in other_accounts.iter().enumerate()
        {
            if let Some(later) = other_accounts.get(position + PREFETCH_DISTANCE) {
                graph.prefetch_account_id(later.index);
                graph.prefetch_degree(Direction::Out, later.index);
            }
            let function = create_function(index, graph.degree(Direction::Out, index, epoch));
            record_shares(
                index,
                function.evaluate(previous_mass),
                function.evaluate(masses.get(index)),
            );
        }
    }

    /// Appends the changes of the final masses to `rank_changes`, and forgets the touched accounts.
    pub fn drain_changes(&mut self, masses: &MassColumn, rank_changes: &mut Vec<RankChange>) {
        for TouchedAccount {
            index,
            previous_mass,
        } in self.touched_accounts.drain(..)
        {
            self.touched_indexes.remove(index);
            let difference = masses.get(index).wrapping_sub(previous_mass);
            if difference != 0 {
                rank_changes.push(RankChange { index, difference });
            }
        }
    }

    /// Appends the next round's part of the fan-outs to `messages`, and returns whether it was the last.
    pub fn send_fan_outs(
        &mut self,
        context: &StepContext,
        messages: &mut Vec<MassMessage>,
    ) -> bool {
        let &StepContext { graph, epoch, .. } = context;
        while let Some(&FanOut { index, difference }) = self.fan_outs.get(self.sent_count) {
            if messages.len() >= MAX_MESSAGES_PER_ROUND {
                return false;
            }
            if let Some(later) = self.fan_outs.get(self.sent_count + PREFETCH_DISTANCE / 2) {
                graph.prefetch_neighbors(Direction::Out, later.index);
            }
            push_messages(
                messages,
                &graph.neighbors(Direction::Out, index, epoch),
                difference,
            );
            self.sent_count += 1;
        }
        self.fan_outs.clear();
        self.sent_count = 0;
        true
    }

    #[inline]
    fn touch_account(&mut self, index: u32, mass: u64) {
        if self.touched_indexes.insert(index) {
            self.touched_accounts.push(TouchedAccount {
                index,
                previous_mass: mass,
            });
        }
    }
}

#[inline]
fn push_messages(messages: &mut Vec<MassMessage>, targets: &[Vertex], difference: i64) {
    messages.extend(
        targets
            .iter()
            .map(|&target| MassMessage { target, difference }),
    );
}

//! The changes of the graph, as the base group passes them to the rank workers.

use bytes::Bytes;
use gyre_dataflow::{Context, DecodeError, Epoch, Stream};
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use super::placement::Placement;
use super::plan::{MassSet, RankPlan, SeedRamp, Slot};
use super::units::Units;
use crate::graph::{Direction, Graph, SharedGraph, Vertex};
use crate::state::{Decoder, append_list, write_list, write_varint};

/// A part of one base worker's changes in one epoch. Accounts are named by their rank index.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GraphDelta {
    /// The input of [`read_source_changes`]. It is empty if the loop runs on the base group.
    pub source_changes: Bytes,
    /// The new masses of iteration 0.
    pub seed_masses: Vec<SeedMass>,
    /// Present in the first part.
    pub plan: Option<RankPlan>,
}

/// The slot of a set, and a rank index with its mass.
pub(super) type SeedMass = (Slot, (u32, u64));

/// The change of the accounts that the account at `index` follows.
pub(super) struct SourceChange<'a> {
    pub index: u32,
    /// Present if the account followed none before.
    pub id: Option<AccountId>,
    pub added: &'a [Vertex],
    pub removed: &'a [Vertex],
}

impl SourceChange<'_> {
    /// Appends the input of [`read_source_changes`].
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        write_varint(
            bytes,
            u64::from(self.index) << 1 | u64::from(self.id.is_some()),
        );
        if let Some(id) = self.id {
            write_varint(bytes, id);
        }
        write_list(self.added, bytes);
        write_list(self.removed, bytes);
    }
}

/// Returns the changes of `graph` in each epoch that has one of `plans`. They include the edges
/// only if the receiver `has_replica`.
pub(super) fn build(
    graph: &SharedGraph,
    plans: &Stream<RankPlan>,
    placement: Placement,
    has_replica: bool,
) -> Stream<GraphDelta> {
    let mut builder = plans.scope().new_operator("rank.delta");
    let plans = builder.new_input(plans);
    let (output, deltas) = builder.new_output();
    let (graph, part_bytes) = (graph.clone(), deltas.scope().part_bytes());
    // The number of changed lists that earlier rounds of the epoch have sent.
    let mut sent_count = 0;
    builder.build(move |context: &mut Context| {
        let (graph, epoch) = (&*graph.borrow(), context.epoch());
        let encoder = Encoder {
            graph,
            epoch,
            placement,
            part_bytes,
        };
        let mut delta = GraphDelta::default();
        for plan in plans.take(context) {
            let Units {
                previous,
                current,
                is_rescale,
            } = plan.units;
            if is_rescale {
                context.explain_delay(format!(
                    "recomputing all ranks: units_per_seed changes from {previous} to {current}"
                ));
            }
            let seed_masses = plan
                .iterate_sets()
                .flat_map(|set| encoder.list_seed_masses(set, &plan));
            delta.seed_masses = seed_masses.collect();
            delta.plan = Some(plan);
        }
        if has_replica {
            delta.source_changes = encoder.encode_part(&mut sent_count);
        }
        if delta.source_changes.len() >= part_bytes {
            context.resume_next_round();
        } else {
            sent_count = 0;
        }
        output.send(delta);
    });
    deltas
}

struct Encoder<'a> {
    graph: &'a Graph,
    epoch: Epoch,
    placement: Placement,
    /// A delta takes no further list once it has this many bytes of them.
    part_bytes: usize,
}

impl Encoder<'_> {
    fn get_rank_index(&self, index: u32) -> u32 {
        self.placement.locate_vertex(self.graph.vertex(index)).1
    }

    /// Returns the masses of the seeds that changed, or of all seeds if the units did.
    /// Those of the ramp of `plan` follow, and take precedence.
    fn list_seed_masses(&self, set: &MassSet, plan: &RankPlan) -> Vec<SeedMass> {
        let (slot, units) = (set.slot, plan.units);
        let mut masses = Vec::new();
        if let Some(changes) = self.graph.changes(self.epoch) {
            masses.extend(changes.removed_seeds.iter().map(|&index| (index, 0)));
            masses.extend(
                changes
                    .added_seeds
                    .iter()
                    .map(|&index| (index, units.current)),
            );
        }
        if units.current != units.previous {
            masses.extend(
                self.graph
                    .seeds(self.epoch)
                    .iter()
                    .map(|&index| (index, units.current)),
            );
        }
        if let Some(ramp) = plan.seed_ramp.as_ref().filter(|_| set.is_shadow) {
            masses.extend(self.list_ramp_masses(ramp, units.current));
        }
        (masses.into_iter())
            .map(|(index, mass)| (slot, (self.get_rank_index(index), mass)))
            .collect()
    }

    /// Returns the masses of the local accounts of `ramp`, in a set with `units` per seed.
    ///
    /// An account without out-edges keeps or regains its exact mass, because it may have no index.
    fn list_ramp_masses(&self, ramp: &SeedRamp, units: u64) -> Vec<(u32, u64)> {
        let (graph, epoch) = (self.graph, self.epoch);
        let seeds = graph.seeds(epoch);
        let moved_units = units.min((units as f64 * ramp.progress) as u64);
        let compute_mass = |&(account, is_added)| {
            let index = graph.find_index(account)?;
            let has_targets = |epoch| graph.degree(Direction::Out, index, epoch) > 0;
            let moved_units = match has_targets(epoch) {
                true => moved_units,
                false => has_targets(epoch - 1).then_some(0)?,
            };
            let mass = match (seeds.contains(&index), is_added) {
                (false, false) => 0,
                (false, true) => moved_units,
                (true, false) => units - moved_units,
                (true, true) => units,
            };
            Some((index, mass))
        };
        ramp.changes.iter().filter_map(compute_mass).collect()
    }

    /// Encodes the changed out-edges from the list at `position` on, and advances `position`.
    fn encode_part(&self, position: &mut usize) -> Bytes {
        let Some(changes) = self.graph.changes(self.epoch) else {
            return Bytes::new();
        };
        let (lists, mut buffer) = (changes.edges(Direction::Out), Vec::new());
        let mut bytes = Vec::with_capacity(self.part_bytes.min(16 * (lists.len() - *position)));
        while bytes.len() < self.part_bytes
            && let Some(change) = lists.get(*position)
        {
            *position += 1;
            let source_change = SourceChange {
                index: self.get_rank_index(change.index),
                id: (change.previous_degree == 0).then(|| self.graph.account_id(change.index)),
                added: change.get_added(self.graph, &mut buffer),
                removed: change.removed,
            };
            source_change.encode(&mut bytes);
        }
        bytes.into()
    }
}

/// Passes each change of a concatenation of [`GraphDelta::source_changes`] to `visit`.
pub(super) fn read_source_changes(
    bytes: &[u8],
    mut visit: impl FnMut(SourceChange),
) -> Result<(), DecodeError> {
    let (mut decoder, mut targets) = (Decoder::new(bytes), Vec::new());
    while !decoder.is_empty() {
        let head = decoder.read_varint()?;
        let id = (head & 1 == 1).then(|| decoder.read_varint()).transpose()?;
        targets.clear();
        let added_count = append_list(&mut decoder, &mut targets)?;
        append_list(&mut decoder, &mut targets)?;
        let (added, removed) = targets.split_at(added_count);
        visit(SourceChange {
            index: (head >> 1) as u32,
            id,
            added,
            removed,
        });
    }
    Ok(())
}

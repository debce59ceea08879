//! The changes of the graph, as the base group passes them to the rank groups.

use bytes::Bytes;
use gyre_dataflow::{Context, DecodeError, Epoch, Stream, codec};
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use super::placement::{Placement, WorkerSet};
use super::plan::{MassSet, RankPlan, SeedRamp, Slot};
use super::units::Units;
use crate::graph::{Direction, Graph, ListChange, SharedGraph, Vertex};
use crate::state::{Decoder, Lookahead, append_list, write_list, write_varint};

/// An account that follows more accounts is taken to have targets on every rank worker.
const MAX_SCANNED_DEGREE: u32 = 32;

/// A part of one base worker's changes in one epoch. Accounts are named by their rank index.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GraphDelta {
    /// The input of [`read_source_changes`].
    pub source_changes: Bytes,
    /// The input of [`read_toggled_edges`].
    pub toggled_edges: Bytes,
    /// The new masses of iteration 0.
    pub seed_masses: Vec<SeedMass>,
    /// Present in the first part.
    pub plan: Option<RankPlan>,
}

/// The slot of a set, and a rank index with its mass.
pub(super) type SeedMass = (Slot, (u32, u64));

/// What a rank worker knows of the out-edges of one of its accounts.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(2))]
pub(super) struct FanOut {
    pub degree: u32,
    /// At least the rank workers of the targets.
    pub workers: WorkerSet,
}

/// The change of the accounts that the account at `index` follows.
pub(super) struct SourceChange<'a> {
    pub index: u32,
    pub fan_out: FanOut,
    /// Present if the account followed none before. It had no share then, and the lists are empty.
    pub id: Option<AccountId>,
    pub added: &'a [Vertex],
    pub removed: &'a [Vertex],
}

/// Returns the changes of `graph` in each epoch that has one of `plans`.
pub(super) fn build(
    graph: &SharedGraph,
    plans: &Stream<RankPlan>,
    placement: Placement,
) -> Stream<GraphDelta> {
    let base_width = plans.scope().partitioner().worker_count();
    let mut builder = plans.scope().new_operator("rank.delta");
    let plans = builder.new_input(plans);
    let (output, deltas) = builder.new_output();
    let (graph, part_bytes) = (graph.clone(), deltas.scope().part_bytes());
    let rank_workers: Vec<_> = (0..base_width)
        .map(|base_worker| WorkerSet::from_worker(placement.get_rank_worker(base_worker)))
        .collect();
    // By direction, the number of changed lists that earlier rounds of the epoch have sent.
    let mut sent_counts = [0; 2];
    builder.build(move |context: &mut Context| {
        let (graph, epoch) = (&*graph.borrow(), context.epoch());
        let encoder = Encoder {
            graph,
            epoch,
            placement,
            part_bytes,
            rank_workers: &rank_workers,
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
        [delta.source_changes, delta.toggled_edges] = Direction::BOTH
            .map(|direction| encoder.encode_part(direction, &mut sent_counts[direction as usize]));
        if delta.source_changes.len().max(delta.toggled_edges.len()) >= part_bytes {
            context.resume_next_round();
        } else {
            sent_counts = [0; 2];
        }
        output.send(delta);
    });
    deltas
}

struct Encoder<'a> {
    graph: &'a Graph,
    epoch: Epoch,
    placement: Placement,
    /// A delta takes no further list of a direction once it has this many bytes of them.
    part_bytes: usize,
    /// The rank worker of each base worker.
    rank_workers: &'a [WorkerSet],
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

    /// Encodes the changed lists of `direction` from `position` on, and advances `position`.
    fn encode_part(&self, direction: Direction, position: &mut usize) -> Bytes {
        let Some(changes) = self.graph.changes(self.epoch) else {
            return Bytes::new();
        };
        let lists = changes.edges(direction);
        let mut bytes = Vec::with_capacity(self.part_bytes.min(16 * (lists.len() - *position)));
        let indexes = (*position..).map_while(|position| Some(lists.get(position)?.index));
        let mut header_lookahead = Lookahead::new(indexes.clone());
        let mut list_lookahead = Lookahead::new(indexes);
        while bytes.len() < self.part_bytes
            && let Some(change) = lists.get(*position)
        {
            if direction == Direction::Out {
                header_lookahead.advance(|later| self.graph.prefetch_degree(direction, later));
                list_lookahead.advance(|later| self.graph.prefetch_neighbors(direction, later));
            }
            *position += 1;
            self.encode_change(direction, change, &mut bytes);
        }
        bytes.into()
    }

    /// Returns [`FanOut::workers`] after `change` to an account's out-edges.
    fn find_target_workers(&self, change: ListChange) -> WorkerSet {
        if change.degree() > MAX_SCANNED_DEGREE {
            return WorkerSet(u16::MAX);
        }
        let targets = self
            .graph
            .neighbors(Direction::Out, change.index, self.epoch);
        (targets.iter())
            .map(|&target| self.rank_workers[self.graph.space().worker(target)])
            .fold(WorkerSet::default(), WorkerSet::union)
    }

    fn encode_change(&self, direction: Direction, change: ListChange, bytes: &mut Vec<u8>) {
        write_varint(bytes, self.get_rank_index(change.index).into());
        if direction == Direction::Out {
            let is_new = change.previous_degree == 0;
            write_varint(bytes, u64::from(change.degree()) << 1 | u64::from(is_new));
            bytes.extend_from_slice(&self.find_target_workers(change).0.to_le_bytes());
            if is_new {
                return write_varint(bytes, self.graph.account_id(change.index));
            }
        }
        write_list(change.get_added(self.graph, &mut Vec::new()), bytes);
        write_list(change.removed, bytes);
    }
}

/// Passes each change of a concatenation of [`GraphDelta::source_changes`] to `visit`.
pub(super) fn read_source_changes(
    bytes: &[u8],
    mut visit: impl FnMut(SourceChange),
) -> Result<(), DecodeError> {
    let (mut decoder, mut targets) = (Decoder::new(bytes), Vec::new());
    while !decoder.is_empty() {
        let (index, head) = (decoder.read_u32()?, decoder.read_varint()?);
        let workers = codec::take_array(&mut decoder.read_bytes(size_of::<WorkerSet>())?)?;
        let (mut id, mut added_count) = (None, 0);
        targets.clear();
        if head & 1 == 1 {
            id = Some(decoder.read_varint()?);
        } else {
            added_count = append_list(&mut decoder, &mut targets)?;
            append_list(&mut decoder, &mut targets)?;
        }
        let (added, removed) = targets.split_at(added_count);
        visit(SourceChange {
            index,
            fan_out: FanOut {
                degree: (head >> 1) as u32,
                workers: WorkerSet(u16::from_le_bytes(workers)),
            },
            id,
            added,
            removed,
        });
    }
    Ok(())
}

/// Passes the source and the target's rank index of each edge that a concatenation of
/// [`GraphDelta::toggled_edges`] adds or removes to `visit`.
pub(super) fn read_toggled_edges(
    bytes: &[u8],
    mut visit: impl FnMut(Vertex, u32),
) -> Result<(), DecodeError> {
    let (mut decoder, mut sources) = (Decoder::new(bytes), Vec::new());
    while !decoder.is_empty() {
        let target = decoder.read_u32()?;
        append_list(&mut decoder, &mut sources)?;
        append_list(&mut decoder, &mut sources)?;
        sources.drain(..).for_each(|source| visit(source, target));
    }
    Ok(())
}

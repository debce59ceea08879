//! Finds the nodes that delay the others, from the loads of the last second.
//!
//! An instance is compared only with those of its own region, which run the same operators. The groups
//! of a region run different iterations, so it must also be busier than its own group.
//!
//! Waiting spreads: a slow worker delays its neighbors in one hop, and they delay theirs in the
//! next. The origin is waited for much more than it waits itself. In a large cluster most of a round
//! is network latency, so no single wait is long, and the origin stands out only by the time that it
//! computes or waits for a core.

use std::collections::BTreeMap;

use gyre_protocol::NodeId;
use gyre_protocol::control::{BlockReason, WorkerLoad};

use super::slow_disks::{has_outlier_disk, shares_slow_disks};
use crate::controller::blocked_on::list_failed_instances;
use crate::controller::draft::Draft;

/// While fewer sealed epochs are incomplete, results are fresh and nothing is a straggler.
const MIN_BACKLOG_EPOCH_COUNT: u64 = 2;

/// How much longer than it waits a straggler is waited for, as a fraction of the time.
const MIN_NET_WAIT_FRACTION: f32 = 0.35;

/// A processor-bound straggler computes for this fraction of the time, and for this many times as
/// long as the median worker.
const MIN_BUSY_FRACTION: f32 = 0.6;
const MIN_BUSY_RATIO: f32 = 2.0;

/// The same for a straggler that is slower than any healthy machine, although it is not saturated.
const MIN_OUTLIER_BUSY_FRACTION: f32 = 0.2;
const MIN_OUTLIER_BUSY_RATIO: f32 = 3.0;

/// The threads of a starved straggler wait for a core during this fraction of the time.
const MIN_RUN_QUEUE_FRACTION: f32 = 0.4;

/// Their contention is at least this high, and this many times the median worker's. On a single core,
/// the node's own threads cause about 1 to 2.
const MIN_CONTENTION: f32 = 3.25;
const MIN_CONTENTION_RATIO: f32 = 1.75;

/// The factor on the thresholds if the target of a move would be just as overloaded.
const OVERLOAD_FACTOR: f32 = 1.5;

/// A lagging copy is to blame if it needs this fraction of the processor time of the busiest such copy.
/// Copies read from each other, so the others may only be waiting.
const MIN_LAGGING_DEMAND_RATIO: f32 = 0.7;

/// A worker with this many times the median's traffic, at a similar cost per byte, has a heavy key.
const HEAVY_KEY_RATIO: f32 = 1.5;

/// Why a node delays the others, or does not keep up with them.
#[derive(Clone, Copy, Debug)]
pub struct NodeScore {
    /// The worker that shows it.
    pub worker: usize,
    /// [`BlockReason::SlowMachine`], or [`BlockReason::HeavyKey`] if that worker is the cause.
    pub reason: BlockReason,
    /// The observation, for the log.
    pub sign: &'static str,
}

/// The medians of the instances of one region.
#[derive(Clone, Copy)]
struct TypicalLoad {
    busy_fraction: f32,
    contention: f32,
    sent_bytes_per_second: f32,
}

/// What an instance is compared with.
struct Baseline {
    typical: TypicalLoad,
    /// The greatest fraction of the time for which a neighbor waits for the worker.
    waited_fraction: f32,
    /// Whether some node could take the worker without being overloaded.
    has_capacity: bool,
}

/// Returns the scores of the stragglers. While results are fresh, only a lagging copy is one.
pub fn score_nodes(draft: &Draft) -> BTreeMap<NodeId, NodeScore> {
    let mut scores = BTreeMap::<NodeId, NodeScore>::new();
    // A worker that the job has stopped would stop on any other machine too.
    if !list_failed_instances(draft.state.now, &draft.view, draft.observations).is_empty() {
        return scores;
    }
    let mut add_score = |node, score: NodeScore| {
        if score.reason == BlockReason::SlowMachine || !scores.contains_key(&node) {
            scores.insert(node, score);
        }
    };

    let mut loads_by_region = vec![Vec::new(); draft.layout.workers.regions().len()];
    let mut waited_fractions = vec![0.0_f32; draft.view.workers.len()];
    let mut group_busy_fractions = vec![0.0; draft.view.workers.len()];
    let mut lagging_copies = Vec::new();
    for group in draft.layout.workers.groups() {
        let first_index = loads_by_region[group.region_index].len();
        for (node, instance) in group.workers().flat_map(|it| draft.iterate_instances(it)) {
            let worker = instance.worker;
            if instance.is_caught_up {
                loads_by_region[group.region_index].push((node, worker, &instance.load));
                for &(neighbor, fraction) in &instance.load.wait_fractions {
                    waited_fractions[neighbor] = waited_fractions[neighbor].max(fraction);
                }
            // At full speed, the slower of any two copies falls behind.
            } else if instance.has_fallen_behind && !draft.is_backlogged() {
                let load = &instance.load;
                let demand = load
                    .busy_fraction
                    .max(load.cpu_fraction + load.run_queue_fraction);
                lagging_copies.push((node, worker, demand));
            }
        }
        let loads = &loads_by_region[group.region_index][first_index..];
        // A group on one node is as slow as that node.
        if loads.iter().any(|it| it.0 != loads[0].0) {
            let median = compute_median(loads.iter().map(|it| it.2.busy_fraction));
            group_busy_fractions[group.workers()].fill(median);
        }
    }
    let demands = lagging_copies.iter().map(|&(_, _, demand)| demand);
    let min_demand = demands.fold(0.0, f32::max) * MIN_LAGGING_DEMAND_RATIO;
    for (node, worker, demand) in lagging_copies {
        if demand >= min_demand {
            let (reason, sign) = (BlockReason::SlowMachine, "its copy has fallen behind");
            add_score(
                node,
                NodeScore {
                    worker,
                    reason,
                    sign,
                },
            );
        }
    }
    if draft.backlog_epoch_count < MIN_BACKLOG_EPOCH_COUNT {
        return scores;
    }

    let nominal_count = draft.layout.nominal_worker_count;
    let count_instances = |node| draft.get_load(node).instance_count();
    let has_capacity = (draft.view.nodes.keys())
        .any(|&node| draft.view.is_up(node) && count_instances(node) < nominal_count);
    for loads in loads_by_region {
        let get_median = |get_value: fn(&WorkerLoad) -> f32| {
            compute_median(loads.iter().map(|&(_, _, load)| get_value(load)))
        };
        let typical = TypicalLoad {
            busy_fraction: get_median(|load| load.busy_fraction).max(f32::EPSILON),
            contention: get_median(WorkerLoad::get_contention),
            sent_bytes_per_second: get_median(|load| load.sent_bytes_per_second).max(1.0),
        };
        for (node, worker, load) in loads {
            // A node that has adopted workers is overloaded, which rebalancing cures if anything does.
            // That does not explain a slow disk.
            if count_instances(node) <= nominal_count || has_outlier_disk(draft, node) {
                let baseline = Baseline {
                    typical: TypicalLoad {
                        busy_fraction: typical.busy_fraction.max(group_busy_fractions[worker]),
                        ..typical
                    },
                    waited_fraction: waited_fractions[worker],
                    has_capacity,
                };
                if let Some(score) = score_instance(draft, node, worker, load, &baseline) {
                    add_score(node, score);
                }
            }
        }
    }
    scores
}

fn score_instance(
    draft: &Draft,
    node: NodeId,
    worker: usize,
    load: &WorkerLoad,
    baseline: &Baseline,
) -> Option<NodeScore> {
    let typical = baseline.typical;
    let twin = (draft.iterate_instances(worker))
        .find(|&(other, instance)| other != node && instance.is_caught_up);
    // The node is about to give up its logs, or is sending its checkpoint to a new copy.
    let has_temporary_load = (draft.is_compute_only(node)
        && draft.get_load(node).replica_count > 0)
        || (draft.has_permanent_copies() && twin.is_none());
    let factor = match baseline.has_capacity && !has_temporary_load {
        true => 1.0,
        false => OVERLOAD_FACTOR,
    };
    let own_wait_fraction = (load.wait_fractions.iter())
        .filter(|&&(neighbor, _)| !draft.view.workers[neighbor].is_hosted_on(node))
        .map(|&(_, fraction)| fraction)
        .sum::<f32>();
    let busy_ratio = load.busy_fraction / typical.busy_fraction;
    let byte_ratio = load.sent_bytes_per_second / typical.sent_bytes_per_second;
    let is_busier = |min_fraction: f32, min_ratio: f32| {
        load.busy_fraction >= min_fraction && busy_ratio >= min_ratio * factor
    };
    // If all disks are slow, the others wait for whichever node syncs last.
    let is_bottleneck = is_busier(MIN_BUSY_FRACTION, MIN_BUSY_RATIO)
        || (baseline.waited_fraction - own_wait_fraction >= MIN_NET_WAIT_FRACTION * factor
            && !shares_slow_disks(draft, node));
    let min_contention = MIN_CONTENTION.max(typical.contention * MIN_CONTENTION_RATIO * factor);
    let is_starved = !has_temporary_load
        && load.run_queue_fraction >= MIN_RUN_QUEUE_FRACTION
        && load.get_contention() >= min_contention;
    let sign = if is_starved {
        "other threads take its core"
    } else if is_busier(MIN_OUTLIER_BUSY_FRACTION, MIN_OUTLIER_BUSY_RATIO) {
        "it is much slower than the other nodes"
    // During a catch-up the slowest machine is the bottleneck even if it keeps up with the input.
    } else if is_bottleneck && !draft.is_catching_up {
        "the other nodes wait for it"
    } else {
        return None;
    };
    let is_heavy = match twin {
        // The twin does the same work.
        Some((_, twin)) => {
            !is_starved && load.busy_fraction <= twin.load.busy_fraction * HEAVY_KEY_RATIO
        }
        None => byte_ratio >= HEAVY_KEY_RATIO && busy_ratio <= byte_ratio * HEAVY_KEY_RATIO,
    };
    let reason = match is_heavy {
        true => BlockReason::HeavyKey,
        // A slow copy that keeps up costs nothing, unless the whole job falls behind.
        false if twin.is_some() && draft.has_permanent_copies() && !draft.is_backlogged() => {
            return None;
        }
        false => BlockReason::SlowMachine,
    };
    Some(NodeScore {
        worker,
        reason,
        sign,
    })
}

/// Returns the lower median of `values`, or 0 if there are none.
pub fn compute_median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<_> = values.collect();
    match values.len() {
        0 => 0.0,
        count => {
            *values
                .select_nth_unstable_by((count - 1) / 2, f32::total_cmp)
                .1
        }
    }
}

//! The example programs on differential dataflow.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use collections_benchmark::{
    Arguments, Driver, Edge, Input, Program, generate_input, hash_update, print_report, time_epochs,
};
use differential_dataflow::VecCollection;
use differential_dataflow::algorithms::graphs::{bfs, propagate, scc};
use differential_dataflow::input::{Input as _, InputSession};
use differential_dataflow::lattice::Lattice;
use differential_dataflow::operators::Iterate;
use differential_dataflow::operators::arrange::{Arranged, TraceAgent};
use differential_dataflow::operators::iterate::Variable;
use differential_dataflow::trace::implementations::{ValBuilder, ValSpine};
use timely::dataflow::ProbeHandle;
use timely::order::Product;
use timely::progress::Timestamp;
use timely::worker::Worker;

type Epoch = u32;
type Edges<'scope, T> = Arranged<'scope, TraceAgent<ValSpine<u64, u64, T, isize>>>;
type Collection<'scope, D, T = Epoch> = VecCollection<'scope, T, D>;

/// The number of updates that a worker inserts between two of its steps.
const LOAD_CHUNK_LENGTH: usize = 1 << 18;

#[derive(Parser)]
struct DifferentialArguments {
    #[command(flatten)]
    arguments: Arguments,
    /// Runs the `bfs` or `strongly_connected_at` of differential dataflow's own library instead.
    #[arg(long)]
    library: bool,
}

struct DifferentialDriver<'a> {
    worker: &'a mut Worker,
    input: &'a Input,
    edges: InputSession<Epoch, Edge, isize>,
    probe: ProbeHandle<Epoch>,
}

impl Driver for DifferentialDriver<'_> {
    fn push_epoch(&mut self, epoch: usize) {
        let updates = &self.input.epochs[epoch];
        let part_length = updates.len().div_ceil(self.worker.peers());
        let part = updates.chunks(part_length).nth(self.worker.index());
        for chunk in part.unwrap_or_default().chunks(LOAD_CHUNK_LENGTH) {
            (chunk.iter()).for_each(|&(edge, diff)| self.edges.update(edge, diff as isize));
            if chunk.len() == LOAD_CHUNK_LENGTH {
                self.edges.flush();
                self.worker.step();
            }
        }
        self.edges.advance_to(epoch as Epoch + 1);
        self.edges.flush();
    }

    fn wait_for_epoch(&mut self, epoch: usize) {
        // Spinning is the peer's fastest mode.
        (self.worker).step_while(|| self.probe.less_equal(&(epoch as Epoch)));
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let DifferentialArguments { arguments, library } = DifferentialArguments::parse();
    let input = generate_input(&arguments)?;
    let digests: Arc<[AtomicU64]> = input.epochs.iter().map(|_| AtomicU64::new(0)).collect();
    let shared_digests = digests.clone();
    let guards = timely::execute(timely::Config::process(arguments.workers), move |worker| {
        let (probe, digests) = (ProbeHandle::new(), shared_digests.clone());
        let own_sources = (input.sources.clone().into_iter())
            .skip(worker.index())
            .step_by(worker.peers());
        let edges = worker.dataflow::<Epoch, _, _>(|scope| {
            let (edge_input, edges) = scope.new_collection();
            let (_, sources) = scope.new_collection_from(own_sources);
            let add_to_digests = move |_: &_, batch: &[((u64, u64), Epoch, isize)]| {
                for updates in batch.chunk_by(|left, right| left.1 == right.1) {
                    let terms = updates.iter().map(|it| hash_update(it.0, it.2 as i64));
                    let sum = terms.fold(0, u64::wrapping_add);
                    digests[updates[0].1 as usize].fetch_add(sum, Ordering::Relaxed);
                }
            };
            let result = build_program(arguments.program, library, edges, sources);
            result.inspect_batch(add_to_digests).probe_with(&probe);
            edge_input
        });
        let mut driver = DifferentialDriver {
            worker,
            input: &input,
            edges,
            probe,
        };
        time_epochs(&mut driver, &arguments)
    })?;
    let timings = guards.join().swap_remove(0)?;
    let digests = digests.iter().map(|it| it.load(Ordering::Relaxed));
    print_report(timings, &digests.collect::<Vec<_>>());
    Ok(())
}

fn build_program<'scope>(
    program: Program,
    uses_library: bool,
    edges: Collection<'scope, Edge>,
    sources: Collection<'scope, u64>,
) -> Collection<'scope, (u64, u64)> {
    let widen = |(account, distance): (u64, u32)| (account, distance.into());
    match (program, uses_library) {
        (Program::ShortestPaths, true) => bfs::bfs(edges, sources).map(widen),
        (Program::ShortestPaths, false) => compute_distances(edges, sources).map(widen),
        (Program::StrongComponents, true) => {
            propagate_labels(scc::strongly_connected_at(edges, |&label| label).arrange_by_key())
        }
        (Program::StrongComponents, false) => {
            let cycle_edges = edges.iterate(|_, edges| trim_and_reverse(trim_and_reverse(edges)));
            propagate_labels(cycle_edges.arrange_by_key())
        }
    }
}

fn compute_distances<'scope>(
    edges: Collection<'scope, Edge>,
    sources: Collection<'scope, u64>,
) -> Collection<'scope, (u64, u32)> {
    let (outer, edges) = (sources.scope(), edges.arrange_by_key());
    outer.scoped::<Product<Epoch, u32>, _, _>("ShortestPaths", |scope| {
        let (variable, proposals) = Variable::new(scope, Product::new(0, 1));
        let distances = proposals
            .concat(sources.map(|source| (source, 0)).enter(scope))
            .reduce_abelian::<_, ValBuilder<_, _, _, _>, ValSpine<_, _, _, _>>(
                "Min",
                |_, input, output| output.push((*input[0].0, 1_isize)),
            );
        variable.set(
            distances
                .clone()
                .join_core(edges.enter(scope), |_, distance: &u32, &target: &u64| {
                    Some((target, distance + 1))
                }),
        );
        (distances.as_collection(|&account, &distance| (account, distance))).leave(outer)
    })
}

fn trim_and_reverse<T: Timestamp + Lattice + Hash>(
    edges: Collection<'_, Edge, T>,
) -> Collection<'_, Edge, T> {
    let edges = edges.arrange_by_key();
    let labels = propagate_labels(edges.clone()).arrange_by_key();
    edges
        .join_core(labels.clone(), |&source, &target, &label| {
            Some((target, (source, label)))
        })
        .join_core(labels, |&target, &(source, source_label), &label| {
            (source_label == label).then_some((target, source))
        })
}

/// The library's `propagate_core` has the form and the label order of the example.
fn propagate_labels<T: Timestamp + Lattice + Hash>(
    edges: Edges<'_, T>,
) -> Collection<'_, (u64, u64), T> {
    let targets = edges.clone().as_collection(|_, &target| target).distinct();
    propagate::propagate_core(edges, targets.map(|target| (target, target)), |&label| {
        label
    })
}

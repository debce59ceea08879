//! Loops that run to a fixed point.

use std::collections::BTreeSet;

use gyre_collections::testing::{accumulate_outputs, create_job, encode_input, evaluate_program};
use gyre_collections::{Collection, Keyed};
use gyre_dataflow::testing::{MemoryCheckpoint, TestCluster, job_from_fn};
use gyre_dataflow::{
    EpochInput, Grid, InputBatch, Route, Worker, WorkerConfig, WorkerError, WorkerLayout, codec,
};
use proptest::prelude::*;

use crate::fixture::{
    Multiset, Pair, assert_matches_reference, generate_epochs, run_with_failures,
};

/// Returns the ends of all paths, each with whether the path's length is odd.
fn list_paths(edges: &Multiset<Pair>) -> BTreeSet<(Pair, bool)> {
    let mut paths = BTreeSet::new();
    let mut worklist: Vec<_> = edges.iter().map(|&(edge, _)| (edge, true)).collect();
    while let Some(path @ ((start, end), is_odd)) = worklist.pop() {
        if paths.insert(path) {
            let successors = edges.iter().filter(|((source, _), _)| *source == end);
            worklist.extend(successors.map(|&((_, target), _)| ((start, target), !is_odd)));
        }
    }
    paths
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn mutual_recursion_finds_paths_of_even_length(epochs in generate_epochs(9), seed: u64) {
        let program = |edges: Collection<Pair>| {
            let scope = edges.new_loop("parity");
            let (odd, even) = (scope.new_variable(), scope.new_variable());
            let edges = edges.arrange().enter(&scope);
            let prepend_edge = |paths: &Collection<Pair, _>| {
                let predecessors = edges.map(|(source, target)| (target, source));
                paths.join_map(&predecessors, |_, &end, &start| (start, end))
            };
            let next_odd = prepend_edge(&even).concat(&edges).distinct();
            let next_even = prepend_edge(&odd).distinct();
            odd.set(&next_odd);
            even.set(&next_even);
            next_even.leave(&scope)
        };
        let reference = |edges: &Multiset<Pair>| {
            let even = list_paths(edges).into_iter().filter(|(_, is_odd)| !is_odd);
            even.map(|(path, _)| (path, 1)).collect()
        };
        assert_matches_reference(program, reference, &epochs, seed);
    }

    #[test]
    fn delayed_labels_reach_the_same_fixed_point(epochs in generate_epochs(12), seed: u64) {
        let program = |edges: Collection<Pair>| {
            let scope = edges.new_loop("labels");
            let proposals = scope.new_variable();
            let first_hops = edges.map(|(source, target)| (target, source));
            let delayed = first_hops.enter_at(&scope, |&(_, label)| u32::from(label % 4) * 3);
            let labels = proposals.concat(&delayed).min();
            let edges = edges.arrange().enter(&scope);
            proposals.set(&labels.join_map(&edges, |_, &label, &target| (target, label)));
            labels.leave(&scope)
        };
        let reference = |edges: &Multiset<Pair>| {
            let paths = list_paths(edges);
            let find_label = |vertex| paths.iter().find(|((_, end), _)| *end == vertex);
            (0..12).filter_map(find_label).map(|&((start, end), _)| ((end, start), 1)).collect()
        };
        assert_matches_reference(program, reference, &epochs, seed);
    }
}

#[test]
fn nested_loops_without_a_keyed_operator_terminate() {
    let program = |numbers: Collection<u32>| {
        numbers.iterate("outer", |_, numbers| {
            let odd = numbers.iterate("inner", |_, numbers| {
                numbers.map(|number| if number % 2 == 0 { number / 2 } else { number })
            });
            odd.map(|number| if number > 1 { 3 * number + 1 } else { 1 })
        })
    };
    let results = evaluate_program(program, [vec![(7, 1), (12, 1)], vec![(7, -1)]]);
    assert_eq!(results, [vec![1, 1], vec![1]]);
}

#[test]
fn rounds_follow_the_change_and_not_the_depth_of_the_loop() {
    let program = |edges: Collection<(u32, u32)>| {
        let scope = edges.new_loop("reach");
        let proposals = scope.new_variable();
        let start = edges.filter(|edge| edge.0 == 0).map_values(|_| ());
        let reached = proposals.concat(&start.enter(&scope)).min();
        let edges = edges.arrange().enter(&scope);
        proposals.set(&reached.join_map(&edges, |_, (), &target| (target, ())));
        reached.leave(&scope)
    };
    let mut cluster = TestCluster::new(create_job(program), Grid::new(&[3]), 1);
    let path: Vec<_> = (0..500_u32).map(|index| ((index, index + 1), 1)).collect();
    cluster.push_epoch(encode_input(&path, 3));
    cluster.push_epoch(encode_input(&[((400_u32, 1000_u32), 1)], 3));
    cluster.run_until_complete();
    assert!((500..510).contains(&cluster.count_rounds(0)));
    assert!(cluster.count_rounds(1) < 8);
}

#[test]
#[should_panic(expected = "every call of enter must precede")]
fn entering_a_loop_after_leaving_it_panics() {
    let program = |numbers: Collection<u32>| {
        let scope = numbers.new_loop("reentered");
        let left = numbers.enter(&scope).leave(&scope);
        left.enter(&scope).leave(&scope)
    };
    evaluate_program(program, []);
}

#[test]
fn record_that_enters_after_the_last_application_is_absent() {
    let program = |numbers: Collection<u32>| {
        numbers.iterate_times("late", 2, |scope, _| numbers.enter_at(scope, |&it| it))
    };
    let updates = vec![(0, 1), (1, 1), (2, 1), (50, 1)];
    assert_eq!(evaluate_program(program, [updates]), [[0, 1]]);
}

#[test]
fn further_variable_stops_with_the_last_application() {
    let program = |numbers: Collection<u32>| {
        numbers.iterate_times("count", 3, |scope, _| {
            let successors = scope.new_variable();
            let reached = numbers.enter(scope).concat(&successors);
            successors.set(&reached.map(|it| it + 1).filter(|&it| it < 10));
            reached
        })
    };
    assert_eq!(evaluate_program(program, [vec![(0, 1)]]), [[0, 1, 2]]);
}

/// The join holds back the `min` whose index it reads, and itself waits for the link.
#[test]
fn loop_whose_arrangement_is_joined_with_records_of_another_group_finishes() {
    let job = job_from_fn(|dataflow| {
        let (root, region) = (dataflow.root(), dataflow.new_region("side"));
        let decode_edges =
            |batch: InputBatch| codec::decode::<Multiset<Pair>>(&batch.payload).unwrap();
        let edges = Collection::new(&dataflow.input().flat_map(decode_edges));
        let targets = edges.map(|(_, target)| target).updates();
        let route = || Route::to(|_: &(u8, i64)| 0);
        let targets = Collection::new(&targets.link_to(&region, route()).link_to(&root, route()));
        let sources = edges.flat_map(|(source, _)| (source == 0).then_some((source, 0_u8)));

        let scope = edges.new_loop("distances");
        let (edges, targets) = (edges.arrange().enter(&scope), targets.enter(&scope));
        let proposals = scope.new_variable();
        let distances = proposals.concat(&sources.enter(&scope)).min();
        proposals.set(&distances.join_map(&edges, |_, distance, &target| (target, distance + 1)));
        let updates = distances.semijoin(&targets).leave(&scope).updates();
        let gathered = (updates.map_batch(|updates| vec![updates])).gather(Extend::extend);
        dataflow.output(&gathered.map(|updates| codec::encode(&updates)));
    });
    for seed in 0..12 {
        let base_count = 1 + seed as usize % 3;
        let layout = WorkerLayout::from(Grid::new(&[base_count])).with_region("side", 1, 2);
        let mut cluster = TestCluster::new(job.clone(), layout, seed);
        cluster.push_epoch(encode_input(&[((0_u8, 1_u8), 1), ((1, 2), 1)], base_count));
        cluster.push_epoch(encode_input(&[((0_u8, 1_u8), -1), ((0, 2), 1)], base_count));
        cluster.run_actions(100_000);
        let expected = [vec![((1, 1), 1), ((2, 2), 1)], vec![((2, 1), 2)]];
        assert_eq!(accumulate_outputs::<Pair>(cluster.outputs()), expected);
    }
}

/// Returns the halves of 8, which enters its loop at `iteration`, or the message of a panic.
fn list_halves_from(iteration: u32) -> Result<Vec<u8>, String> {
    let job = create_job(move |numbers: Collection<u8>| {
        numbers.filter(|_| false).iterate("halve", |scope, halves| {
            let entered = numbers.enter_at(scope, move |_| iteration);
            halves.map(|number| number / 2).concat(&entered).distinct()
        })
    });
    gyre_dataflow::catch_panic(|| {
        let mut cluster = TestCluster::new(job, Grid::new(&[2]), 0);
        cluster.push_epoch(encode_input(&[(8_u8, 1)], 2));
        cluster.run_actions(10_000);
        let updates = accumulate_outputs::<u8>(cluster.outputs()).concat();
        updates.into_iter().map(|(number, _)| number).collect()
    })
}

#[test]
fn loop_converges_after_records_enter_at_the_last_iterations() {
    for iteration in [u32::MAX - 7, u32::MAX - 1, u32::MAX] {
        assert_eq!(list_halves_from(iteration), Ok(vec![0, 1, 2, 4, 8]));
    }
}

fn enter_limited_loop(numbers: Collection<u32>) -> Collection<u32> {
    numbers.iterate_times("late", 2, |scope, _| numbers.enter_at(scope, |&it| it))
}

/// Clusters and backups store this hash.
#[test]
fn limited_loop_with_enter_at_has_the_graph_of_release_0_2() {
    let dataflow = gyre_dataflow::Dataflow::new_detached();
    enter_limited_loop(Collection::new(
        &dataflow.input().map(|batch| (batch.event_count, 1)),
    ));
    assert_eq!(dataflow.hash_graph(), 0xb91e_6c85_85b4_c779);
}

#[test]
fn unlimited_loop_with_enter_at_has_the_graph_of_release_0_2() {
    let dataflow = gyre_dataflow::Dataflow::new_detached();
    let numbers = Collection::new(&dataflow.input().map(|batch| (batch.event_count, 1)));
    numbers.iterate("late", |scope, _| numbers.enter_at(scope, |&it| it));
    assert_eq!(dataflow.hash_graph(), 0x1af0_5a52_b6ad_446d);
}

/// That release has stored no table for `enter_at`.
#[test]
fn late_retraction_stops_a_worker_with_a_checkpoint_of_release_0_2() {
    let retract_number = |number: u32| -> Result<(), WorkerError> {
        let config = WorkerConfig {
            index: 0,
            layout: Grid::new(&[1]).into(),
            seed: 0,
            max_epochs_in_flight: 1,
        };
        let mut worker = Worker::new(config, &*create_job(enter_limited_loop));
        worker.restore(0, &mut MemoryCheckpoint::default()).unwrap();
        worker.push_input(EpochInput {
            epoch: 1,
            batches: encode_input(&[(number, -1)], 1).remove(0),
            checkpoint: false,
        });
        while worker.step()? {}
        Ok(())
    };
    assert_eq!(retract_number(1), Ok(()));
    let error = retract_number(50).unwrap_err().to_string();
    assert!(error.contains("start it with --upgrade"), "{error}");
}

#[test]
fn late_records_are_dropped_after_a_restore() {
    let mut epochs = vec![Vec::new(); 4];
    epochs.extend([vec![(1_u32, 1), (50, 1)], vec![(50, -1)], vec![(60, 1)]]);
    for seed in 0..32 {
        let results = run_with_failures::<u32, u32>(create_job(enter_limited_loop), &epochs, seed);
        assert_eq!(results[6], [(1, 1)]);
    }
}

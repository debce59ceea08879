//! Checks each example against a plain reference, in process and on a cluster of real processes.

mod bot_ring;
mod reference;

use std::collections::BTreeMap;

use gyre::testing::{TestJob, TestOptions};
use gyre::{AccountId, Application};
use gyre_testing::{Cluster, MANUAL_SEAL_JOB, read_rows, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reference::Graph;
use serde_json::{Value, json};

type Rows = BTreeMap<u64, u64>;

/// A published row. Its account must be a JSON string, and its value is a number or another account.
type Row = (String, AccountId);

struct Example {
    define: fn() -> Application,
    program: &'static str,
    result: &'static str,
    reference: fn(&Graph) -> Rows,
    /// The greatest relative error of a value.
    tolerance: f64,
}

const SHORTEST_PATHS: Example = Example {
    define: gyre_examples::define_shortest_paths,
    program: env!("CARGO_BIN_EXE_shortest-paths"),
    result: "distance",
    reference: Graph::compute_distances,
    tolerance: 0.0,
};

const K_CORE: Example = Example {
    define: gyre_examples::define_k_core,
    program: env!("CARGO_BIN_EXE_k-core"),
    result: "core_degree",
    reference: |graph| graph.compute_core(3),
    tolerance: 0.0,
};

const STRONG_COMPONENTS: Example = Example {
    define: gyre_examples::define_strong_components,
    program: env!("CARGO_BIN_EXE_strong-components"),
    result: "component",
    reference: Graph::compute_components,
    tolerance: 0.0,
};

const PAGERANK: Example = Example {
    define: gyre_examples::define_pagerank,
    program: env!("CARGO_BIN_EXE_pagerank"),
    result: "pagerank",
    reference: |graph| graph.compute_ranks(20),
    tolerance: 1e-9,
};

#[track_caller]
fn assert_rows_match(actual: &[Row], expected: &Rows, tolerance: f64, description: &str) {
    let is_close = |(actual, (account, &value)): (&Row, (&u64, &u64))| {
        actual.0 == account.to_string()
            && actual.1.0.abs_diff(value) as f64 <= tolerance * value as f64
    };
    assert!(
        actual.len() == expected.len() && actual.iter().zip(expected).all(is_close),
        "{description}: got {actual:?}, expected {expected:?}",
    );
}

/// Returns each epoch's events and expected rows. The graph stays near two edges per account,
/// where components and cores form and dissolve.
fn generate_epochs(example: &Example, account_count: u64, seed: u64) -> Vec<(Vec<Value>, Rows)> {
    let mut random = StdRng::seed_from_u64(seed);
    // Ids of all magnitudes, because `enter_at` orders labels by magnitude.
    let mut draw_account = || random.random_range(0..account_count).pow(8);
    let mut candidates: Vec<_> = (0..4 * account_count)
        .map(|_| (draw_account(), draw_account()))
        .collect();
    candidates.extend([0, 1, 2, 3_u64].map(|index| (index.pow(8), index.pow(8))));
    let mut graph = Graph::default();
    let mut generate_epoch = |event_count: u64| {
        let mut toggle = |_| {
            let (source, target) = candidates[random.random_range(0..candidates.len())];
            graph.toggle(source, target)
        };
        let events = (0..event_count).map(&mut toggle).collect();
        (events, (example.reference)(&graph))
    };
    let mut epochs = vec![generate_epoch(8 * account_count)];
    epochs.extend((1..10).map(|epoch| generate_epoch(1 + epoch % 3 * account_count / 4)));
    epochs
}

fn check_in_process(example: &Example) {
    for seed in 0..6 {
        let options = TestOptions {
            worker_count: 1 + seed as usize % 3,
            seed,
            ..TestOptions::default()
        };
        let mut job = TestJob::with_options((example.define)(), options);
        job.set_full_checkpoint_interval(7);
        let epochs = generate_epochs(example, 12 + 5 * seed, seed);
        for (epoch, (events, _)) in epochs.iter().enumerate() {
            job.push_epoch(events);
            job.run_actions(1 << (8 + epoch));
            if epoch % 3 == 2 {
                job.fail_worker(epoch % options.worker_count);
            }
        }
        for (epoch, (_, expected)) in (0..).zip(&epochs) {
            let description = format!("seed {seed}, epoch {epoch}");
            let rows = job.get_rows(example.result, epoch);
            assert_rows_match(&rows, expected, example.tolerance, &description);
        }
    }
}

fn check_on_cluster(example: &Example) {
    let cluster = Cluster::start_program(example.program, 4, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_until_healthy(4);
    for (index, (events, expected)) in generate_epochs(example, 150, 1).iter().enumerate() {
        let epoch = api.send_epoch(events);
        if index == 2 {
            // The restored workers then load a checkpoint and replay the epochs after it.
            wait_until("a checkpoint", || {
                api.complete_epoch();
                let status = api.get_with_retries("/v1/status").expect_json();
                status["checkpoint_epoch"].as_u64() >= Some(epoch)
            });
        } else if index == 5 {
            cluster.kill_node(2);
        }
        assert!(!expected.is_empty(), "epoch {epoch} has no expected rows");
        let rows = api.get_rows(example.result, epoch);
        assert_rows_match(
            &rows,
            expected,
            example.tolerance,
            &format!("epoch {epoch}"),
        );
    }
}

macro_rules! check_example {
    ($name:ident, $example:expr) => {
        mod $name {
            use super::*;

            #[test]
            fn matches_the_reference_under_seeded_failures() {
                check_in_process(&$example);
            }

            #[test]
            fn matches_the_reference_on_a_cluster_with_a_killed_node() {
                check_on_cluster(&$example);
            }
        }
    };
}

check_example!(shortest_paths, SHORTEST_PATHS);
check_example!(k_core, K_CORE);
check_example!(strong_components, STRONG_COMPONENTS);
check_example!(pagerank, PAGERANK);

#[test]
fn pagerank_matches_graphalytics() {
    let cases = [
        ("pr/dir-input", "pr/dir-output", 14),
        ("pr/undir-input", "pr/undir-output", 26),
        (
            "example/example-directed-input",
            "example/example-directed-PR",
            2,
        ),
        (
            "example/example-undirected-input",
            "example/example-undirected-PR",
            2,
        ),
    ];
    for (input, output, iteration_count) in cases {
        let (Some(lists), Some(ranks)) = (
            read_rows::<u64>(&format!("graphalytics/{input}")),
            read_rows::<f64>(&format!("graphalytics/{output}")),
        ) else {
            return;
        };
        let options = TestOptions {
            job_file: &format!("parameters.iterations = {iteration_count}"),
            ..TestOptions::default()
        };
        let mut job = TestJob::with_options(gyre_examples::define_pagerank(), options);
        let follow = |source, target| json!({"type": "follow", "source": source, "target": target});
        let events =
            (lists.iter()).flat_map(|list| list[1..].iter().map(|&it| follow(list[0], it)));
        let epoch = job.push_epoch(events);
        let expected = ranks
            .iter()
            .map(|row| (row[0] as u64, (row[1] * 1e15) as u64));
        // The tolerance is the benchmark's own.
        assert_rows_match(
            &job.get_rows("pagerank", epoch),
            &expected.collect(),
            1e-4,
            input,
        );
    }
}

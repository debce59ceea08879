//! Checks named results and the test harness against plain maps.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::executor::block_on;
use gyre_collections::{Collection, Keyed};
use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Context, Grid, InputBatch, Job, Stream};
use gyre_job::testing::{TestJob, TestOptions};
use gyre_job::{Application, JobBuilder, PageRequest, upsert};
use gyre_model::JobSettings;
use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::json;

type Update = ((u8, i16), i64);

fn publish_updates(updates: Stream<Update>, job: &mut JobBuilder) {
    job.publish("rows", updates);
}

/// Returns the rows with a positive multiplicity after each of `epochs`.
fn accumulate_rows(epochs: &[Vec<Update>]) -> Vec<Vec<(u8, i16)>> {
    let mut counts = BTreeMap::<_, i64>::new();
    let apply_epoch = |updates: &Vec<Update>| {
        for &(row, count) in updates {
            *counts.entry(row).or_default() += count;
        }
        let present = counts.iter().filter(|(_, count)| **count > 0);
        present.map(|(&row, _)| row).collect()
    };
    epochs.iter().map(apply_epoch).collect()
}

fn generate_epochs() -> impl Strategy<Value = Vec<Vec<Update>>> {
    vec(vec(((0..12_u8, -15..15_i16), -2..4_i64), 0..150), 1..9)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn every_epoch_survives_failures(epochs in generate_epochs(), worker_count in 1..20_usize, seed: u64) {
        let application = Application::new("test", publish_updates);
        let options = TestOptions { worker_count, seed, ..Default::default() };
        let mut job = TestJob::with_options(application.clone(), options);
        job.set_full_checkpoint_interval(5);
        for (index, updates) in epochs.iter().enumerate() {
            job.push_epoch(updates);
            job.run_actions(seed as usize % 200);
            job.fail_worker(index % worker_count);
        }
        for (expected_rows, epoch) in accumulate_rows(&epochs).into_iter().zip(0..) {
            prop_assert_eq!(&job.get_rows("rows", epoch), &expected_rows);
            // The digest depends only on the rows, not on the workers or on earlier epochs.
            let mut fresh_job = TestJob::new(application.clone());
            fresh_job.push_epoch(expected_rows.iter().map(|row| (row, 1)));
            let totals = job.get_totals(epoch);
            prop_assert_eq!(totals.results["rows"].row_count, expected_rows.len() as u64);
            prop_assert_eq!(totals.results, fresh_job.get_totals(0).results);
        }
        job.check_determinism();
    }

    #[test]
    fn pages_of_any_size_list_each_row_once(epochs in generate_epochs(), limit in 1..60_usize) {
        let job = Application::new("test", publish_updates).configure(JobSettings::default())?;
        let mut cluster = TestCluster::new(job.clone(), Grid::new(&[2, 3]), 0);
        for updates in &epochs {
            let lines: String = updates.iter().map(|update| format!("{}\n", json!(update))).collect();
            cluster.push_epoch(vec![vec![InputBatch::new(0, updates.len() as u32, lines)]]);
        }
        cluster.run_until_complete();
        let reader = job.find_result("rows").unwrap();
        for (expected_rows, epoch) in accumulate_rows(&epochs).into_iter().zip(0..) {
            let (mut rows, mut after) = (Vec::new(), None);
            while {
                let request = PageRequest { after: after.as_deref(), limit };
                let page = block_on(reader.list_rows(&cluster, epoch, request))?;
                prop_assert!(page.rows.len() <= limit);
                rows.extend(page.rows.iter().map(|row| json!([row.key, row.value])));
                after = page.next_after;
                after.is_some()
            } {}
            prop_assert_eq!(json!(rows), json!(expected_rows));

            let mut values = Vec::new();
            while {
                let request = PageRequest { after: after.as_deref(), limit: limit % 7 + 1 };
                let page = block_on(reader.get_values(&cluster, epoch, "3", request))?;
                values.extend(page.values);
                after = page.next_after;
                after.is_some()
            } {}
            let expected_values = expected_rows.iter().filter(|row| row.0 == 3).map(|row| row.1);
            prop_assert_eq!(json!(values), json!(Vec::from_iter(expected_values)));
        }
    }

    #[test]
    fn upsert_keeps_the_last_assignment(epochs in vec(vec((0..9_u8, any::<Option<bool>>()), 0..40), 1..8)) {
        let application = Application::new("test", |assignments, job| {
            job.publish("map", upsert::<u8, bool>(&assignments));
        });
        let mut job = TestJob::with_options(application, TestOptions { worker_count: 20, ..Default::default() });
        job.set_full_checkpoint_interval(5);
        let mut expected = BTreeMap::new();
        for assignments in epochs {
            let epoch = job.push_epoch(&assignments);
            job.fail_worker(epoch as usize);
            expected.extend(assignments);
            let expected_rows = expected.iter().filter_map(|(&key, &value)| Some((key, value?)));
            prop_assert_eq!(job.get_rows("map", epoch), Vec::from_iter(expected_rows));
        }
    }
}

#[test]
fn provisional_value_follows_the_iterations_of_a_collection_loop() {
    let mut job = TestJob::new(Application::new("test", |updates: Stream<Update>, job| {
        let limits = Collection::from(updates);
        let minimums = limits.iterate("descent", |_, values| {
            let smaller = values.map_values(|value| (value - 2).max(value % 2));
            smaller.min().into_collection()
        });
        job.publish("minimums", &minimums);
    }));
    for (updates, expected_value) in [
        (vec![((1, 40), 1)], 0),
        (vec![((1, 40), -1), ((1, 41), 1)], 1),
    ] {
        job.push_epoch(updates);
        let mut estimates = Vec::new();
        while job.run_actions(1) {
            estimates.push(job.get_provisional::<i16>("minimums", "1"));
        }
        estimates.dedup();
        assert!(
            estimates.iter().all(|values| values.len() <= 1),
            "{estimates:?}"
        );
        assert!(
            estimates.contains(&vec![10 + expected_value]),
            "{estimates:?}"
        );
        assert_eq!(estimates.last(), Some(&vec![expected_value]));
    }
}

#[test]
fn identity_covers_name_version_results_parameters_and_graph() {
    let get_identity = |application: Application| {
        application
            .configure(JobSettings::default())
            .unwrap()
            .identity()
    };
    let define = |name, result, default: u8, map_count| {
        Application::new(name, move |updates: Stream<Update>, job| {
            job.get_parameter("k", default);
            job.publish(
                result,
                (0..map_count).fold(updates, |updates, _| updates.map(|it| it)),
            );
        })
    };
    let identity = get_identity(define("a", "r", 1, 0));
    assert_eq!(identity, get_identity(define("a", "r", 1, 0)));
    for (expected_key, other) in [
        ("name", define("b", "r", 1, 0)),
        ("version", define("a", "r", 1, 0).with_version(2)),
        ("results", define("a", "s", 1, 0)),
        ("parameters.k", define("a", "r", 2, 0)),
        ("operator_graph", define("a", "r", 1, 1)),
    ] {
        let mut pairs = identity.iter().zip(get_identity(other));
        assert_eq!(
            pairs.find(|(left, right)| *left != right).unwrap().1.0,
            expected_key
        );
    }
}

#[test]
fn invalid_result_names_are_refused() {
    for (names, expected_error) in [(["a", "a"], "published twice"), (["a", "b/c"], "\"b/c\"")] {
        let application = Application::new("test", move |updates: Stream<Update>, job| {
            names
                .iter()
                .for_each(|name| job.publish(name, updates.clone()));
        });
        let error = application.configure(JobSettings::default()).err().unwrap();
        assert!(error.to_string().contains(expected_error), "{error}");
    }
}

#[test]
#[should_panic(expected = "operator clock is nondeterministic")]
fn harness_names_a_nondeterministic_operator() {
    static CLOCK: AtomicU64 = AtomicU64::new(0);
    let mut job = TestJob::new(Application::new("test", |keys: Stream<u8>, job| {
        let mut builder = keys.scope().new_operator("clock");
        let (input, (output, updates)) = (builder.new_input(&keys), builder.new_output());
        builder.build(move |context: &mut Context| {
            let stamp = |key| ((key, CLOCK.fetch_add(1, Ordering::Relaxed)), 1);
            output.send_all(input.take(context).into_iter().map(stamp).collect());
        });
        job.publish("times", updates);
    }));
    job.push_epoch(0..50);
    job.check_determinism();
}

#[test]
#[should_panic(expected = "loop forever does not converge")]
fn harness_names_an_endless_loop() {
    let mut job = TestJob::new(Application::new("test", |numbers: Stream<u64>, _| {
        let scope = numbers.scope().new_loop("forever");
        let (feedback, repeated) = scope.feedback();
        feedback.connect(
            &numbers
                .enter(&scope)
                .concat(&repeated)
                .exchange(|&number| number),
        );
    }));
    job.push_epoch([1]);
    job.run_until_complete();
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
struct Report {
    account: u8,
    #[serde(skip)]
    shard: u8,
}

/// Asserts that `transform` keeps the skipped field of a report.
fn assert_shard_is_kept(transform: fn(Stream<Report>) -> Stream<Report>) {
    let mut job = TestJob::new(Application::new("reports", move |events, job| {
        let reports = transform(events.map(|(account, shard)| Report { account, shard }));
        job.publish("shards", reports.map(|it| ((it.account, it.shard), 1_i64)));
    }));
    let epoch = job.push_epoch([(1, 7)]);
    let rows: Vec<(u8, u8)> = job.get_rows("shards", epoch);
    assert_eq!(rows, [(1, 7)], "the exchange has reset the field");
}

#[test]
#[should_panic(expected = "serde(skip) must not take part in comparisons")]
fn upsert_rejects_a_value_that_would_lose_a_skipped_field() {
    assert_shard_is_kept(|reports| {
        gyre_job::upsert(&reports.map(|it| (it.account, Some(it)))).map(|((_, it), _)| it)
    });
}

#[test]
#[should_panic(expected = "serde(skip) must not take part in comparisons")]
fn exchange_of_a_plain_stream_rejects_a_value_that_would_lose_a_skipped_field() {
    assert_shard_is_kept(|reports| reports.exchange(|it| it.account.into()));
}

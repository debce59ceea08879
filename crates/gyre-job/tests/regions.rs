//! Jobs with regions, on the layouts that the test harness selects.

use std::collections::BTreeSet;

use gyre_dataflow::{Route, Stream};
use gyre_job::testing::{TestJob, TestOptions};
use gyre_job::{Application, JobBuilder};
use gyre_model::JobSettings;
use serde_json::{Value, json};

/// Publishes the first four multiples of each number.
fn build_multiples(numbers: Stream<u64>, job: &mut JobBuilder) {
    let region = job.dataflow().new_region("multiples");
    let partitioner = region.partitioner();
    let create_route = || Route::to(move |&(_, multiple)| partitioner.worker_for(multiple));
    let additions = region.new_bounded_loop("additions", 4, &numbers);
    let initial = numbers
        .map(|number| (number, 0))
        .link_to(&region, create_route());
    let (feedback, previous) = additions.feedback();
    let multiples = (additions.enter(&initial).concat(&previous))
        .map(|(number, multiple)| (number, multiple + number));
    feedback.connect(&multiples, create_route());
    let rows = multiples
        .leave()
        .link_to(&job.dataflow().root(), Route::to(|_| 0));
    job.publish("rows", rows.map(|row| (row, 1)));
}

/// Asserts that `events`, one per epoch, give `expected_rows` in layouts with and without groups.
fn assert_rows_in_random_layouts(
    application: &Application,
    events: &[Value],
    expected_rows: &[(u64, u64)],
) {
    let mut group_counts = BTreeSet::new();
    for seed in 0..16 {
        let options = TestOptions {
            seed,
            ..TestOptions::default()
        };
        let mut job = TestJob::with_options(application.clone(), options);
        group_counts.insert(job.layout().groups().count());
        let mut epoch = 0;
        for event in events {
            epoch = job.push_epoch([event]);
            job.run_actions(100);
            job.fail_worker(job.layout().worker_count() - 1);
        }
        assert_eq!(job.get_rows("rows", epoch), expected_rows, "seed {seed}");
        job.check_determinism();
    }
    assert!(group_counts.len() >= 4, "{group_counts:?}");
}

#[test]
fn bounded_loop_gives_the_same_rows_in_every_layout() {
    let expected_rows = [3, 10].map(|number| [1, 2, 3, 4].map(|factor| (number, factor * number)));
    let application = Application::new("multiples", build_multiples);
    assert_rows_in_random_layouts(
        &application,
        &[json!(3), json!(10)],
        &expected_rows.concat(),
    );
}

#[test]
fn result_inside_a_region_is_refused() {
    let application = Application::new("remote", |numbers: Stream<u64>, job| {
        let numbers = numbers.link_to(&job.dataflow().new_region("side"), Route::to(|_| 0));
        job.publish("rows", numbers.map(|number| ((number, ()), 1)));
    });
    let error = application.configure(JobSettings::default()).err().unwrap();
    assert!(
        error
            .to_string()
            .contains("rows is published in region side"),
        "{error}"
    );
}

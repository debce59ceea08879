//! The rule against bot rings.

use gyre::AccountId;
use gyre::testing::{TestJob, TestOptions};
use serde_json::{Value, json};

fn follow(source: u64, target: u64) -> Value {
    json!({"type": "follow", "source": source, "target": target})
}

/// Returns all follows among the three accounts from `first_account` on.
fn build_ring(first_account: u64) -> impl Iterator<Item = Value> {
    (0..9).map(move |index| follow(first_account + index / 3, first_account + index % 3))
}

#[test]
fn suspects_are_new_active_and_unranked() {
    let options = TestOptions {
        job_file: "[parameters]\nmin_degree = 2\nmax_age_epochs = 2",
        ..Default::default()
    };
    let mut job = TestJob::with_options(gyre_examples::define_bot_ring(), options);
    job.push_epoch(build_ring(10).chain([json!({"type": "add_seed", "source": 1})]));
    job.push_epoch(build_ring(20).chain(build_ring(30)).chain([follow(40, 20)]));
    job.push_epoch([follow(1, 20)]);
    job.push_epoch([follow(41, 30)]);
    let expected_suspects: [&[u64]; 4] = [&[], &[20, 21, 22, 30, 31, 32], &[30, 31, 32], &[]];
    for (epoch, expected) in (0..).zip(expected_suspects) {
        let rows = job.get_rows::<AccountId, ()>("suspects", epoch);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.0.0)), expected);
    }
}

#[test]
fn suspects_above_2_to_the_53_are_exact_json_strings() {
    let options = TestOptions {
        job_file: "parameters.min_degree = 2",
        ..Default::default()
    };
    let mut job = TestJob::with_options(gyre_examples::define_bot_ring(), options);
    job.push_epoch([follow(1, 2)]);
    let epoch = job.push_epoch(build_ring((1 << 53) + 1));
    let expected_ids = ["9007199254740993", "9007199254740994", "9007199254740995"];
    assert_eq!(
        job.get_rows("suspects", epoch),
        expected_ids.map(|id| (json!(id), ()))
    );
    for key in ["9007199254740993", r#""9007199254740993""#] {
        assert_eq!(job.get_provisional::<()>("suspects", key).len(), 1, "{key}");
    }
}

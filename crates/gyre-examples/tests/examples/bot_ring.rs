//! The rule against bot rings.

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
        let rows = job.get_rows::<u64, ()>("suspects", epoch);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.0)), expected);
    }
}

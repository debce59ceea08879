//! A fixed set of seeds that is quick enough for every commit.

use gyre_simulator::{Scenario, run_simulation};
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_promise() {
    (0..16u64).into_par_iter().for_each(|seed| {
        let report = run_simulation(&Scenario::generate(seed, None));
        assert!(report.violation.is_none(), "seed {seed}: {report}");
        assert!(
            report.receipt_count > 0 && report.complete_epoch > Some(0),
            "seed {seed}: {report}"
        );
    });
}

#[test]
fn seed_determines_the_whole_run() {
    for seed in [21, 22] {
        let scenario = Scenario {
            fault_count: 2,
            ..Scenario::generate(seed, None)
        };
        assert_eq!(run_simulation(&scenario), run_simulation(&scenario));
    }
}

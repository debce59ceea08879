//! A fixed set of seeds that is quick enough for every commit.

use gyre_simulator::{Scenario, run_simulation, run_simulations};

#[test]
fn fixed_seeds_keep_every_promise() {
    let scenarios = (0..16).map(|seed| Scenario::generate(seed, None));
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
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

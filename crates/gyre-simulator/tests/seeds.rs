//! A fixed set of seeds that is quick enough for every commit.

use gyre_simulator::{
    FailedRole, Outage, Scenario, run_failovers, run_scale_test, run_simulation, run_simulations,
};

#[test]
fn fixed_seeds_keep_every_promise() {
    let scenarios = (0..22).map(|seed| Scenario {
        has_deployments: seed >= 16,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
        assert!(
            report.receipt_count > 0 && report.complete_epoch > Some(0),
            "seed {seed}: {report}"
        );
    });
}

#[test]
fn fixed_seeds_with_views_keep_every_promise() {
    let scenarios = (100..110).map(|seed| Scenario {
        has_views: true,
        has_deployments: seed % 3 == 0,
        has_resource_limits: seed % 4 == 1,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    });
}

#[test]
fn seeds_with_formerly_stalled_deployments_keep_every_promise() {
    let seeds = [
        5200017, 5200057, 5200084, 92000058, 92000168, 330035, 82000262,
    ];
    let scenarios = seeds.into_iter().map(|seed| Scenario {
        has_deployments: true,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    });
}

#[test]
fn fixed_seeds_with_zone_faults_keep_every_promise() {
    let scenarios =
        [1, 2, 3, 4, 9, 19, 71531001].map(|seed| Scenario::generate_with_zones(seed, None));
    run_simulations(scenarios.into_iter(), 4, |Scenario { seed, .. }, report| {
        let has_zone_fault = (report.faults.iter()).any(|fault| fault.name.starts_with("Zone"));
        assert!(
            has_zone_fault && report.violation.is_none(),
            "seed {seed}: {report}"
        );
    });
}

#[test]
fn fixed_seeds_with_pruners_and_memory_limits_keep_every_promise() {
    let scenarios = (0..8).map(|seed| Scenario {
        has_resource_limits: true,
        has_deployments: seed >= 6,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    });
}

#[test]
fn fixed_seeds_with_few_partitions_keep_every_promise() {
    let scenarios = (30..38).map(|seed| Scenario {
        partition_count: Some(1 + seed as usize % 2),
        has_deployments: seed >= 36,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    });
}

#[test]
fn fixed_seeds_with_deletions_and_traversals_keep_every_promise() {
    let scenarios = (40..48).map(|seed| Scenario {
        has_investigations: true,
        has_views: seed % 2 == 0,
        has_deployments: seed % 4 == 3,
        has_resource_limits: seed >= 45,
        ..Scenario::generate(seed, None)
    });
    run_simulations(scenarios, 4, |Scenario { seed, .. }, report| {
        assert!(report.violation.is_none(), "seed {seed}: {report}");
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

#[test]
fn staggered_start_and_slow_first_contacts_cause_no_failover() {
    let (report, phases) = run_scale_test(&Scenario::for_scale_test(1, 60, 6));
    assert!(report.violation.is_none(), "{report}");
    assert_eq!((phases.len(), report.faults.len()), (5, 2));
    let message_rate = phases[2].get_max_message_rate("control");
    assert!((100.0..400.0).contains(&message_rate), "{}", phases[2]);
}

#[test]
fn probes_from_before_the_start_of_a_node_do_not_evict_it() {
    let (report, _) = run_scale_test(&Scenario::for_scale_test(13, 60, 6));
    assert!(report.violation.is_none(), "{report}");
}

#[test]
fn silent_failure_of_a_leader_or_relay_interrupts_announcements_only_briefly() {
    let failures = [
        (FailedRole::InnerNode, Outage::Freeze),
        (FailedRole::MetadataLeader, Outage::Freeze),
        (FailedRole::SealTimer, Outage::InboundPartition),
    ];
    let (report, gaps) = run_failovers(&Scenario::for_scale_test(1, 32, 2), failures.into());
    assert!(report.violation.is_none(), "{report}");
    assert!(
        gaps.len() == 3 && gaps.iter().all(|gap| gap.as_millis() <= 600),
        "{gaps:?}"
    );
}

fn assert_handover_from_slow_disk(seed: u64) {
    let failures = [
        (FailedRole::LogLeader, Outage::SlowDisk),
        (FailedRole::SealTimer, Outage::SlowDisk),
    ];
    let mut scenario = Scenario::for_scale_test(seed, 32, 2);
    // With the default timeout, the longest syncs cause an election, which also moves the leadership.
    scenario.settings.failure_timeout *= 3;
    let (report, gaps) = run_failovers(&scenario, failures.into());
    assert!(report.violation.is_none(), "seed {seed}: {report}");
    assert!(
        gaps.len() == 2 && gaps.iter().all(|gap| gap.as_millis() <= 300),
        "seed {seed} has the gaps {gaps:?}"
    );
}

#[test]
fn slow_disk_of_a_log_leader_delays_announcements_only_until_the_handover() {
    std::thread::scope(|scope| {
        for seed in (0..6).chain([11, 40]) {
            scope.spawn(move || assert_handover_from_slow_disk(seed));
        }
    });
}

/// Its epochs last 20 ms, and its `batch_window_bytes` is 256.
#[test]
fn new_copy_catches_up_through_a_tiny_window() {
    let report = run_simulation(&Scenario {
        has_resource_limits: true,
        ..Scenario::generate(73400185, None)
    });
    assert!(report.violation.is_none(), "{report}");
}

/// One node runs only workers with tiny checkpoints, which made every other node seem full.
#[test]
fn lost_copy_of_a_small_worker_is_replaced() {
    let report = run_simulation(&Scenario {
        has_views: true,
        has_resource_limits: true,
        has_investigations: true,
        ..Scenario::generate(93150115, None)
    });
    assert!(report.violation.is_none(), "{report}");
}

/// A known issue: a zone with two former metadata replicas fails while one of them moves to another zone.
#[test]
#[should_panic(expected = "cannot reach a leader of the metadata group")]
fn zone_may_fail_at_the_end_of_a_move_that_spreads_the_metadata_group() {
    let report = run_simulation(&Scenario::generate_with_zones(131020073, None));
    assert!(report.violation.is_none(), "{report}");
}

//! Shows that the simulator catches bugs that are deliberately compiled into the services.

use gyre_log::injected_bugs::{InjectedBug, inject_bug};
use gyre_simulator::{Profile, Scenario, SegmentFault, Violation, run_simulation};

const MAX_SEED_COUNT: u64 = 200;

/// Finds a three-node seed that passes without `bug` and has an expected violation with it.
fn assert_caught(bug: InjectedBug, profile: Profile, is_expected: fn(&Violation) -> bool) {
    assert_caught_by(
        bug,
        |seed| Scenario::generate(seed, Some(profile)),
        is_expected,
    );
}

/// Like [`assert_caught`], with the scenarios of `create_scenario`. Returns the one that catches `bug`.
fn assert_caught_by(
    bug: InjectedBug,
    create_scenario: impl Fn(u64) -> Scenario,
    is_expected: fn(&Violation) -> bool,
) -> Scenario {
    for seed in 0..MAX_SEED_COUNT {
        let scenario = create_scenario(seed);
        if scenario.node_count != 3 {
            continue;
        }
        inject_bug(Some(bug));
        let report = run_simulation(&scenario);
        inject_bug(None);
        if report.violation.as_ref().is_some_and(is_expected) {
            println!("{bug:?} is caught by seed {seed}: {report}");
            assert_eq!(
                run_simulation(&scenario).violation,
                None,
                "seed {seed} fails without the bug"
            );
            return scenario;
        }
    }
    panic!("none of {MAX_SEED_COUNT} seeds catches {bug:?}");
}

#[test]
fn acknowledging_before_fsync_loses_input() {
    assert_caught(
        InjectedBug::AcknowledgeBeforeSync,
        Profile::Sequential,
        |violation| matches!(violation, Violation::LostInput(_)),
    );
}

#[test]
fn skipped_replay_changes_batches_or_results() {
    assert_caught(InjectedBug::SkipReplay, Profile::Sequential, |violation| {
        matches!(
            violation,
            Violation::DivergentBatch(_) | Violation::WrongResult(_)
        )
    });
}

#[test]
fn early_completion_announces_a_summary_that_is_not_durable() {
    assert_caught(
        InjectedBug::CompleteEarly,
        Profile::Sequential,
        |violation| matches!(violation, Violation::WrongAnnouncement(_)),
    );
}

#[test]
fn voting_with_an_old_disk_loses_committed_entries() {
    assert_caught(
        InjectedBug::OldDiskVotes,
        Profile::Overlapping,
        |violation| {
            matches!(
                violation,
                Violation::LostInput(_) | Violation::WrongAnnouncement(_)
            )
        },
    );
}

/// Returns a scenario with no other fault than `fault` in which `bug` loses or invents input.
fn assert_segment_bug_caught(bug: InjectedBug, fault: SegmentFault) -> Scenario {
    let create_scenario = |seed| {
        let mut scenario = Scenario::for_scale_test(seed, 3, 3);
        scenario.segment_fault = Some(fault);
        scenario.job.trending.window_epochs = 4;
        scenario
    };
    assert_caught_by(bug, create_scenario, |violation| {
        matches!(
            violation,
            Violation::LostInput(_) | Violation::WrongInput(_)
        )
    })
}

#[test]
fn trusting_a_stale_segment_replaces_acknowledged_input() {
    assert_segment_bug_caught(InjectedBug::TrustSegments, SegmentFault::StaleSegment);
}

#[test]
fn forgetting_the_length_of_a_repaired_segment_revives_discarded_input() {
    let (bug, fault) = (
        InjectedBug::ForgetRepairedLength,
        SegmentFault::CrashAfterRepair,
    );
    let scenario = assert_segment_bug_caught(bug, fault);
    // The durable length alone prevents it.
    inject_bug(Some(InjectedBug::TrustSegments));
    assert_eq!(run_simulation(&scenario).violation, None);
}

#[test]
fn trusting_the_local_clock_falsifies_sealed_at() {
    assert_caught(
        InjectedBug::TrustLocalClock,
        Profile::Sequential,
        |violation| matches!(violation, Violation::WrongTime(_)),
    );
}

#[test]
fn trusting_a_jump_of_the_monotonic_clock_falsifies_sealed_at() {
    // Few schedules show the bug, so the search starts at one that does.
    assert_caught_by(
        InjectedBug::TrustMonotonicClock,
        |seed| Scenario::generate(250 + seed, Some(Profile::Sequential)),
        |violation| matches!(violation, Violation::WrongTime(_)),
    );
}

#[test]
fn trusting_a_step_of_all_wall_clocks_falsifies_sealed_at() {
    assert_caught(
        InjectedBug::TrustWallClockStep,
        Profile::Sequential,
        |violation| matches!(violation, Violation::WrongTime(_)),
    );
}

#[test]
fn trusting_the_local_settings_deletes_history() {
    assert_caught(
        InjectedBug::TrustLocalSettings,
        Profile::Sequential,
        |violation| matches!(violation, Violation::LostHistory(_)),
    );
}

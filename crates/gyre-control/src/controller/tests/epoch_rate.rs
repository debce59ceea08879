//! The status while epochs last longer than their interval.

use super::model::Model;

#[test]
fn long_epochs_are_a_capacity_issue_while_they_last() {
    let mut model = Model::start(3, 0, 3);
    model.run_for_seconds(45);
    assert_eq!(model.get_status().capacity_issues, [""; 0]);
    for step in 0..450 {
        model.has_job_failed = step % 4 != 0;
        model.run_step();
    }
    let issues = model.get_status().capacity_issues.concat();
    let expected = "recent epochs lasted 400 ms instead of epochs.interval_ms 100, so a window of epochs covers 4.0 times";
    assert!(issues.starts_with(expected), "{issues}");
    model.has_job_failed = false;
    model.run_for_seconds(45);
    assert_eq!(model.get_status().capacity_issues, [""; 0]);
}

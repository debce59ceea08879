//! Work that operators do early or late, while the worker is idle, changes no answer and no checkpoint.

use gyre_model::JobSettings;

use crate::fixture::{Fixture, add_seed, follow};

#[test]
fn retired_ranks_are_exact_at_every_step_of_later_epochs_and_after_restores() {
    for schedule_seed in 0..4 {
        let mut fixture = Fixture::new(&JobSettings::default(), &[2], schedule_seed);
        fixture.cluster.set_checkpoint_interval(1);
        let ring = (0..40).map(|source| follow(source, (source + 1) % 40));
        fixture.push_epoch(&Vec::from_iter(ring.chain([add_seed(0)])));
        fixture.cluster.run_until_complete();
        for epoch in 1..4 {
            fixture.push_epoch(&[follow(epoch, 7 * epoch)]);
        }
        while fixture.cluster.run_actions(3) {
            let oldest_epochs = (0..2).map(|worker| {
                let progress = fixture.cluster.get_progress(worker);
                progress.first().map_or(1, |oldest| oldest.epoch)
            });
            let epoch = oldest_epochs.min().unwrap() - 1;
            fixture.assert_whole_results(epoch);
            fixture.assert_account_queries(epoch, &[8, 29]);
        }
        (0..2).for_each(|worker| fixture.cluster.fail_worker(worker));
        fixture.complete_and_assert_summaries();
        (0..4).for_each(|epoch| fixture.assert_whole_results(epoch));
    }
}

//! Checkpoints that a restored worker continues.

use gyre_dataflow::HISTORY_EPOCHS;
use gyre_model::{Event, JobSettings};

use crate::fixture::{Fixture, add_seed, follow};

#[test]
fn ranks_that_are_zero_at_a_restore_stay_zero_once_their_history_expires() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    fixture.cluster.set_checkpoint_interval(1);
    fixture.push_epoch(&[follow(1, 2), add_seed(1)]);
    fixture.push_epoch(&[Event::RemoveSeed { source: 1 }]);
    fixture.complete_and_assert_summaries();
    fixture.cluster.fail_worker(0);

    for _ in 0..HISTORY_EPOCHS {
        fixture.push_unchecked_epoch(&[]);
    }
    fixture.push_epoch(&[follow(2, 3)]);
    fixture.complete_and_assert_summaries();
    fixture.cluster.fail_worker(0);
    fixture.push_epoch(&[follow(3, 4)]);
    fixture.complete_and_assert_summaries();
}

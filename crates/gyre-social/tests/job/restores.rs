//! Checkpoints that a restored worker continues.

use std::io;

use gyre_dataflow::testing::MemoryCheckpoint;
use gyre_dataflow::{
    CheckpointReader, Grid, HISTORY_EPOCHS, RecordVisitor, TableId, Worker, WorkerConfig,
    WorkerLayout, codec,
};
use gyre_model::{Event, JobSettings};
use gyre_social::SocialJob;

use crate::fixture::{Fixture, add_seed, follow, post};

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

/// A checkpoint in which the record with `record_index` has been passed to `edit_record`.
struct EditedCheckpoint<'a> {
    checkpoint: &'a mut MemoryCheckpoint,
    record_index: usize,
    edit_record: &'a dyn Fn(&mut Vec<u8>, &mut Vec<u8>),
    read_count: usize,
}

impl CheckpointReader for EditedCheckpoint<'_> {
    fn list_tables(&self) -> Vec<TableId> {
        self.checkpoint.list_tables()
    }

    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()> {
        self.checkpoint.read_table(table, &mut |key, value| {
            let (mut key, mut value) = (key.to_vec(), value.to_vec());
            if self.read_count == self.record_index {
                (self.edit_record)(&mut key, &mut value);
            }
            self.read_count += 1;
            visitor(&key, &value)
        })
    }
}

#[test]
fn block_number_within_the_allocation_limit_is_rejected() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    fixture.cluster.set_checkpoint_interval(1);
    fixture.push_epoch(&[follow(1, 2)]);
    fixture.complete_and_assert_summaries();
    let config = WorkerConfig {
        index: 0,
        layout: Grid::new(&[1]).into(),
        seed: 0,
        max_epochs_in_flight: 1,
    };
    // That record is block 0 of the account ids.
    let mut reader = EditedCheckpoint {
        checkpoint: &mut fixture.cluster.committed_checkpoint(0).clone(),
        record_index: 2,
        edit_record: &|key, _| key[7] = 0x7f,
        read_count: 0,
    };
    let job = SocialJob::new(JobSettings::default());
    let result = Worker::new(config, &job).restore(0, &mut reader);
    let error = result.expect_err("the arrays have grown for a malformed block number");
    assert!(error.to_string().contains("needs an array of"), "{error}");
}

#[test]
fn huge_number_in_a_record_is_rejected_before_its_allocation() {
    let settings = JobSettings::from_toml("rank.iterations = 2").unwrap();
    let job = SocialJob::new(settings.clone());
    let layout = WorkerLayout::from(Grid::new(&[1])).with_region("rank", 1, 1);
    let mut fixture = Fixture::with_layout(&settings, layout.clone(), 0);
    fixture.cluster.set_checkpoint_interval(1);
    fixture.push_epoch(&[follow(1, 2), follow(2, 1), add_seed(1), post(1, &["a"])]);
    fixture.push_epoch(&[follow(2, 3), post(2, &["b"])]);
    fixture.complete_and_assert_summaries();

    let mut rejection_count = 0;
    for index in 0..layout.worker_count() {
        let checkpoint = &mut fixture.cluster.committed_checkpoint(index).clone();
        let mut restore_worker = |record_index, edit_record: &dyn Fn(&mut Vec<_>, &mut Vec<_>)| {
            let config = WorkerConfig {
                index,
                layout: layout.clone(),
                seed: 0,
                max_epochs_in_flight: 1,
            };
            let mut reader = EditedCheckpoint {
                checkpoint,
                record_index,
                edit_record,
                read_count: 0,
            };
            let result = Worker::new(config, &job).restore(1, &mut reader);
            let is_rejected = result.is_err_and(|it| it.to_string().contains("needs an array of"));
            rejection_count += usize::from(is_rejected);
            reader.read_count
        };
        for record_index in 0..restore_worker(0, &|_, _| {}) {
            for offset in 0..16 {
                restore_worker(record_index, &|key, _| {
                    if offset < key.len() {
                        key[offset] = 0xff;
                    }
                });
                restore_worker(record_index, &|_, value| {
                    if offset < value.len() {
                        value.splice(offset..=offset, codec::encode(&(u32::MAX - 9)));
                    }
                });
            }
        }
    }
    assert!(rejection_count > 0);
}

//! Stops a job that would depend on the order of the events in another job's snapshot.
//!
//! A snapshot has one event per key of the job that wrote it, in no particular order. If another job
//! has one key for several of them, it cannot know which was the last.

use std::sync::Arc;

use crate::{Context, Dataflow, Epoch, Job, QueryHandler, SnapshotRule, Stream};

/// The hash of an event's key, and that of the event unless it is a removal.
type KeyedEvent = (u128, Option<u64>);

/// Returns the hashes of each event of a payload that has a key: of the key, and of an assignment.
pub type KeyReader = Box<dyn Fn(&[u8]) -> Vec<KeyedEvent>>;

/// A job followed by the operators that check its snapshot.
///
/// They keep no state and come last, so the job's checkpoints are unchanged. They exist even without a
/// `snapshot_epoch`, because all workers of a generation need the same graph.
pub struct SnapshotCheckedJob {
    /// The job that reads the snapshot.
    pub job: Arc<dyn Job>,
    /// The rule that defines the keys.
    pub rule: Option<SnapshotRule>,
    /// The epoch whose input is the snapshot, if it is to be checked.
    pub snapshot_epoch: Option<Epoch>,
}

impl SnapshotCheckedJob {
    fn read_keys(&self, dataflow: &Dataflow, key_reader: KeyReader) -> Stream<KeyedEvent> {
        let mut builder = dataflow.root().new_operator("snapshot.keys");
        let input = builder.new_input(&dataflow.input());
        let ((output, keys), snapshot_epoch) = (builder.new_output(), self.snapshot_epoch);
        builder.build_stateless(move |context: &mut Context| {
            let batches = input.take(context);
            if Some(context.epoch()) == snapshot_epoch {
                (batches.iter()).for_each(|batch| output.send_all(key_reader(&batch.payload)));
            }
        });
        keys
    }
}

/// Only removals and equal assignments commute.
fn has_ambiguous_key(mut events: Vec<KeyedEvent>) -> bool {
    events.sort_unstable();
    events.dedup();
    events.windows(2).any(|pair| pair[0].0 == pair[1].0)
}

fn check_unique_keys(keys: &Stream<KeyedEvent>) {
    let mut builder = keys.scope().new_operator("snapshot.check");
    let input = builder.new_input(&keys.exchange(|&(hash, _)| hash as u64));
    builder.build(move |context: &mut Context| {
        assert!(
            !has_ambiguous_key(input.take(context)),
            "the snapshot of the pruned input has several events for one key of this job's \
             enable_snapshots, and their order is lost; keep the former job's keys, or load the \
             input into a new cluster"
        );
    });
}

impl Job for SnapshotCheckedJob {
    fn identity(&self) -> Vec<(String, String)> {
        self.job.identity()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        let handler = self.job.build(dataflow);
        if let Some(key_reader) = (self.rule.as_ref()).and_then(|it| it.folding.create_key_reader())
        {
            check_unique_keys(&self.read_keys(dataflow, key_reader));
        }
        handler
    }
}

#[cfg(test)]
mod tests {
    use super::has_ambiguous_key;

    #[test]
    fn equal_assignments_of_one_key_are_not_ambiguous() {
        for (first, second, expected) in [
            (Some(7), Some(7), false),
            (None, None, false),
            (Some(7), Some(8), true),
            (Some(7), None, true),
        ] {
            assert_eq!(
                has_ambiguous_key(vec![(1, first), (2, Some(9)), (1, second)]),
                expected
            );
        }
    }
}

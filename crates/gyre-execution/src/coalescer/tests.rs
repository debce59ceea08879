//! Runs coalescers on workers whose partitions differ in size.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use gyre_dataflow::{
    Dataflow, Grid, Job, QueryError, QueryHandler, WorkerConfig, WorkerEvent, codec,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const WORKER_COUNT: usize = 4;
const PART_BYTES: usize = 4000;
const LAST_EPOCH: Epoch = 3000;
const WINDOW_START: Epoch = 2900;
const CHECKPOINT_INTERVAL: Epoch = 30;

/// Returns the length of the only batch of `worker` in `epoch`, or 0 if there is none.
fn get_batch_length(worker: usize, epoch: Epoch) -> usize {
    match (worker, epoch) {
        (_, 500..2700) => 0,
        (3, 100..200) => PART_BYTES,
        _ if (epoch / 50) as usize % WORKER_COUNT == worker => 700,
        _ => 10,
    }
}

fn create_input(worker: usize, epoch: Epoch) -> EpochInput {
    let mut payload = codec::encode(&(epoch, worker));
    payload.resize(get_batch_length(worker, epoch), 0);
    EpochInput {
        epoch,
        batches: Vec::from_iter((!payload.is_empty()).then(|| InputBatch::new(0, 1, payload))),
        checkpoint: worker == 0 && epoch.is_multiple_of(CHECKPOINT_INTERVAL),
    }
}

/// What the workers have received, sent and saved.
#[derive(Debug, Default, PartialEq)]
struct Trace {
    /// The payloads of the lasting events, by epoch, section and worker.
    lasting_events: BTreeMap<(Epoch, u16, usize), Bytes>,
    /// The payloads of the other events, by epoch and worker.
    counted_events: BTreeMap<(Epoch, usize), Bytes>,
    /// By epoch, round, sender and receiver.
    batches: BTreeMap<(Epoch, u32, usize, usize), Bytes>,
    checkpoint_epochs: Vec<Epoch>,
}

struct RecordingJob(Arc<Mutex<Trace>>);

impl QueryHandler for RecordingJob {
    fn answer(&mut self, _: Option<Epoch>, _: &[u8]) -> Result<Vec<u8>, QueryError> {
        Ok(Vec::new())
    }
}

impl Job for RecordingJob {
    fn identity(&self) -> Vec<(String, String)> {
        Vec::new()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        dataflow.set_part_bytes(NonZero::new(PART_BYTES).unwrap());
        let mut builder = dataflow.root().new_operator("record");
        let input = builder.new_input(&dataflow.input());
        let (trace, worker) = (Arc::clone(&self.0), dataflow.worker_index());
        builder.build(move |context: &mut gyre_dataflow::Context| {
            let (mut trace, epoch) = (trace.lock().unwrap(), context.epoch());
            for batch in input.take(context) {
                let previous = match batch.event_count {
                    0 => (trace.lasting_events)
                        .insert((epoch, batch.get_section(), worker), batch.payload),
                    _ => trace.counted_events.insert((epoch, worker), batch.payload),
                };
                assert_eq!(previous, None);
            }
        });
        Box::new(Self(Arc::clone(&self.0)))
    }
}

/// Runs the epochs from `first_epoch` through the one after [`LAST_EPOCH`]. Each worker gets its
/// required epoch, and up to `max_read_ahead` more.
fn run_workers(first_epoch: Epoch, max_read_ahead: Epoch) -> Trace {
    let job = RecordingJob(Arc::default());
    let create_worker = |index| {
        let config = WorkerConfig {
            index,
            layout: Grid::new(&[2, 2]).into(),
            seed: 0,
            max_epochs_in_flight: 1 + index,
        };
        let mut worker = Worker::new(config, &job);
        worker.skip_to_epoch(first_epoch);
        let coalescer = Coalescer {
            filters: EventFilters {
                select_expiring_events: |batch| InputBatch::new(0, batch.event_count, "expiring"),
                select_lasting_events: |payload| Some(payload.clone()),
            },
            window_start: WINDOW_START,
            last_epoch: LAST_EPOCH,
            segmenter: Segmenter::new(LAST_EPOCH + 1),
            is_checkpoint_due: false,
        };
        (worker, coalescer)
    };
    let mut workers = Vec::from_iter((0..WORKER_COUNT).map(create_worker));
    let mut random = SmallRng::seed_from_u64(first_epoch);
    while (workers.iter()).any(|(worker, _)| worker.oldest_unretired_epoch() <= LAST_EPOCH + 1) {
        let index = random.random_range(0..WORKER_COUNT);
        let (worker, coalescer) = &mut workers[index];
        coalescer.forward_inputs(worker);
        let segmenter = &mut coalescer.segmenter;
        let last_epoch =
            segmenter.get_awaited_epochs(worker).start() + random.random_range(0..=max_read_ahead);
        for epoch in segmenter.get_next_epoch(worker)..=last_epoch.min(LAST_EPOCH + 1) {
            segmenter.push_input(create_input(index, epoch));
        }
        while worker.step().unwrap() {}
        for event in Vec::from_iter(std::iter::from_fn(|| worker.poll_event())) {
            let mut trace = job.0.lock().unwrap();
            match event {
                WorkerEvent::Send(batch) => {
                    let key = (batch.epoch, batch.round, batch.sender, batch.receiver);
                    trace.batches.insert(key, batch.payload.clone());
                    workers[batch.receiver].0.handle_batch(batch).unwrap();
                }
                WorkerEvent::Checkpoint(delta) if index == 1 => {
                    trace.checkpoint_epochs.push(delta.epoch)
                }
                _ => {}
            }
        }
    }
    std::mem::take(&mut job.0.lock().unwrap())
}

fn list_log_positions(first_epoch: Epoch) -> Vec<(Epoch, usize)> {
    (first_epoch..=LAST_EPOCH)
        .flat_map(|epoch| (0..WORKER_COUNT).map(move |worker| (epoch, worker)))
        .filter(|&(epoch, worker)| get_batch_length(worker, epoch) > 0)
        .collect()
}

#[test]
fn lasting_events_keep_the_order_of_the_log_in_epochs_of_bounded_size() {
    let trace = run_workers(0, 0);
    let decode_position = |payload: &Bytes| codec::decode_next(&mut &payload[..]).unwrap();
    let positions: Vec<(Epoch, usize)> =
        trace.lasting_events.values().map(decode_position).collect();
    assert!(positions == list_log_positions(0));

    let mut byte_counts = BTreeMap::<_, usize>::new();
    for (&(epoch, _, worker), payload) in &trace.lasting_events {
        *byte_counts.entry((epoch, worker)).or_default() += payload.len();
    }
    assert!(byte_counts.values().all(|&it| it < 2 * PART_BYTES));
    assert!(2 * byte_counts.len() < positions.len());
}

#[test]
fn expiring_events_stay_in_the_window_and_later_epochs_are_unchanged() {
    let expiring = (list_log_positions(WINDOW_START).into_iter()).map(|it| (it, "expiring".into()));
    let unchanged = (0..WORKER_COUNT).map(|worker| {
        let mut input = create_input(worker, LAST_EPOCH + 1);
        ((input.epoch, worker), input.batches.remove(0).payload)
    });
    assert!(run_workers(0, 40).counted_events == expiring.chain(unchanged).collect());
}

#[test]
fn workers_repeat_their_batches_from_any_checkpoint() {
    let mut trace = run_workers(0, 0);
    let epochs = trace.checkpoint_epochs.clone();
    assert_eq!(epochs.last(), Some(&LAST_EPOCH));
    for pair in epochs.windows(2) {
        let max_distance = match pair[0] {
            ..400 => 2 * CHECKPOINT_INTERVAL,
            _ => MAX_SEGMENT_EPOCHS as Epoch + CHECKPOINT_INTERVAL,
        };
        assert!(pair[1] - pair[0] <= max_distance, "{epochs:?}");
    }
    for epoch in epochs {
        trace.batches.retain(|key, _| key.0 > epoch);
        trace.lasting_events.retain(|key, _| key.0 > epoch);
        trace.counted_events.retain(|key, _| key.0 > epoch);
        trace.checkpoint_epochs.retain(|&it| it > epoch);
        assert!(run_workers(epoch + 1, 100) == trace, "epoch {epoch}");
    }
}

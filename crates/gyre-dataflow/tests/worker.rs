//! The guarantees of exchanges, and a worker's reaction to faults in a job or in its batches.

use std::sync::atomic::{AtomicU64, Ordering};

use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::testing::{MemoryCheckpoint, TestCluster, ThreadedCluster, job_from_fn};
use gyre_dataflow::{
    Batch, CheckpointPolicy, Context, Dataflow, DecodeError, EpochInput, Grid, InputBatch,
    Iteration, Job, Message, Operator, Route, StateDelta, StateWriter, Stream, Worker,
    WorkerConfig, WorkerError, WorkerEvent, WorkerLayout, codec,
};
use proptest::prelude::*;

fn read_bytes(dataflow: &Dataflow) -> Stream<u8> {
    dataflow.input().flat_map(|batch| batch.payload)
}

fn build_input(payload: &[u8]) -> Vec<InputBatch> {
    vec![InputBatch::new(0, payload.len() as u32, payload.to_vec())]
}

fn start_worker(job: &dyn Job, index: usize, worker_count: usize) -> Worker {
    let grid = Grid::new(&[worker_count]);
    let mut worker = Worker::new(
        WorkerConfig {
            index,
            layout: grid.into(),
            seed: 1,
            max_epochs_in_flight: 4,
        },
        job,
    );
    worker.push_input(EpochInput {
        epoch: 0,
        batches: build_input(&[1, 2, 3]),
        checkpoint: false,
    });
    worker
}

#[test]
fn records_arrive_ordered_by_sender_on_every_grid() {
    let job = job_from_fn(|dataflow| {
        dataflow.output(
            &read_bytes(dataflow)
                .send_to(|_| 0)
                .map_batch(|bytes| vec![bytes]),
        );
    });
    for dimensions in [&[12][..], &[4, 3], &[2, 3, 2]] {
        let mut cluster = ThreadedCluster::new(job.clone(), Grid::new(dimensions), 1);
        cluster.push_epoch(
            (0..12)
                .map(|index| build_input(&[2 * index, 2 * index + 1]))
                .collect(),
            false,
        );
        assert_eq!(cluster.wait_for_output(), (0..24).collect::<Vec<u8>>());
    }
}

#[test]
fn broadcast_reaches_each_worker_once() {
    let job = job_from_fn(|dataflow| {
        let copies = read_bytes(dataflow).broadcast().map(u64::from);
        dataflow.output(
            &copies
                .gather(|sum, value| *sum += value)
                .map(|sum| codec::encode(&sum)),
        );
    });
    let mut cluster = TestCluster::new(job, Grid::new(&[3, 2, 2]), 5);
    cluster.push_epoch(vec![
        build_input(&[1]),
        build_input(&[]),
        build_input(&[100]),
    ]);
    cluster.run_until_complete();
    assert_eq!(codec::decode(&cluster.outputs()[0]), Ok(101 * 12_u64));
}

#[test]
fn an_iteration_costs_one_round_and_so_does_an_idle_epoch() {
    let job = job_from_fn(|dataflow| {
        let countdown = dataflow.root().new_loop("countdown");
        let (feedback, repeated) = countdown.feedback();
        let values = read_bytes(dataflow).enter(&countdown).concat(&repeated);
        feedback.connect(
            &values
                .flat_map(|value| value.checked_sub(1))
                .exchange(|&value| value.into()),
        );
    });
    let mut cluster = TestCluster::new(job, Grid::new(&[2, 2]), 5);
    cluster.push_epoch(vec![build_input(&[30])]);
    cluster.push_epoch(Vec::new());
    cluster.run_until_complete();
    // One more round establishes that no worker has a record left.
    assert_eq!([cluster.count_rounds(0), cluster.count_rounds(1)], [31, 1]);
}

#[test]
#[should_panic(expected = "operator clock is nondeterministic")]
fn replay_names_a_nondeterministic_operator() {
    static CLOCK: AtomicU64 = AtomicU64::new(0);
    let job = job_from_fn(|dataflow| {
        let mut builder = dataflow.root().new_operator("clock");
        let (output, readings) = builder.new_output();
        builder.run_every_epoch();
        builder.build(move |_: &mut Context| output.send(CLOCK.fetch_add(1, Ordering::Relaxed)));
        readings.map(|reading| reading + 1).broadcast();
    });
    let mut cluster = TestCluster::new(job, Grid::new(&[2]), 1);
    cluster.set_checkpoint_interval(100);
    cluster.push_epoch(Vec::new());
    cluster.push_epoch(Vec::new());
    cluster.run_until_complete();
    cluster.fail_worker(1);
    cluster.run_until_complete();
}

#[test]
fn a_duplicate_is_compared_before_and_after_its_original_is_consumed() {
    let job = job_from_fn(|dataflow| drop(read_bytes(dataflow).broadcast().broadcast()));
    let mut sender = start_worker(&*job, 0, 2);
    while sender.step().unwrap() {}
    let Some(WorkerEvent::Send(batch)) = sender.poll_event() else {
        panic!("the first event must be a batch");
    };
    let mut payload = batch.payload.to_vec();
    *payload.last_mut().unwrap() += 1;
    let different_batch = Batch {
        payload: payload.into(),
        ..batch.clone()
    };
    for is_consumed in [false, true] {
        let mut receiver = start_worker(&*job, 1, 2);
        receiver.handle_batch(batch.clone()).unwrap();
        while is_consumed && receiver.step().unwrap() {}
        assert_eq!(receiver.handle_batch(batch.clone()), Ok(()));
        let result = receiver.handle_batch(different_batch.clone());
        assert!(
            matches!(
                result,
                Err(WorkerError::Nondeterministic {
                    channel: Some(0),
                    ..
                })
            ),
            "is_consumed {is_consumed}: {result:?}"
        );
    }
}

#[test]
fn a_duplicate_is_compared_for_32_epochs_after_its_epoch_is_retired() {
    let job = job_from_fn(|dataflow| drop(read_bytes(dataflow).broadcast()));
    let mut workers = [0, 1].map(|index| start_worker(&*job, index, 2));
    let mut first_batch = None;
    for epoch in 0..34 {
        while workers
            .iter()
            .any(|it| it.oldest_unretired_epoch() == epoch)
        {
            for index in 0..2 {
                while workers[index].step().unwrap() {}
                while let Some(event) = workers[index].poll_event() {
                    if let WorkerEvent::Send(batch) = event {
                        first_batch.get_or_insert(batch.clone());
                        workers[1 - index].handle_batch(batch).unwrap();
                    }
                }
            }
        }
        let mut batch = first_batch.clone().unwrap();
        assert_eq!(workers[1].handle_batch(batch.clone()), Ok(()));
        let mut payload = batch.payload.to_vec();
        *payload.last_mut().unwrap() += 1;
        batch.payload = payload.into();
        match workers[1].handle_batch(batch) {
            Err(WorkerError::Nondeterministic {
                channel: Some(0),
                epoch: 0,
                ..
            }) if epoch < 32 => {}
            Ok(()) if epoch >= 32 => {}
            result => panic!("unexpected result after epoch {epoch}: {result:?}"),
        }
        for worker in &mut workers {
            worker.push_input(EpochInput {
                epoch: epoch + 1,
                checkpoint: false,
                batches: Vec::new(),
            });
        }
    }
}

#[test]
fn a_loop_that_never_converges_is_visible_and_returns_control() {
    let job = job_from_fn(|dataflow| {
        let endless = dataflow.root().new_loop("endless");
        let (feedback, repeated) = endless.feedback();
        feedback.connect(
            &read_bytes(dataflow)
                .enter(&endless)
                .concat(&repeated)
                .exchange(|_| 0),
        );
    });
    let mut worker = start_worker(&*job, 0, 1);
    assert!((0..1000).all(|_| worker.step().unwrap()));
    let progress = worker.progress();
    assert_eq!(progress[0].frontier[0].loop_name, "endless");
    assert!(progress[0].round > 100, "progress is {progress:?}");
}

#[test]
#[should_panic(expected = "cycle that advances no counter")]
fn a_cycle_that_resets_its_counter_is_rejected() {
    let job = job_from_fn(|dataflow| {
        let inner = dataflow.root().new_loop("inner");
        let (feedback, repeated) = inner.feedback::<u8>();
        feedback.connect(&repeated.leave().enter(&inner));
    });
    start_worker(&*job, 0, 1);
}

proptest! {
    #[test]
    fn a_corrupt_batch_is_an_error_or_a_valid_batch(index: prop::sample::Index, byte: u8, is_truncated: bool) {
        let job = job_from_fn(|dataflow| drop(read_bytes(dataflow).map(u64::from).broadcast()));
        let mut sender = start_worker(&*job, 0, 2);
        while sender.step().unwrap() {}
        let Some(WorkerEvent::Send(batch)) = sender.poll_event() else {
            panic!("the first event must be a batch");
        };
        let mut payload = batch.payload.to_vec();
        let index = index.index(payload.len());
        payload[index] = byte;
        if is_truncated {
            payload.truncate(index);
        }
        let mut receiver = start_worker(&*job, 1, 2);
        let mut result = receiver.handle_batch(Batch { payload: payload.into(), ..batch }).map(|()| true);
        while result == Ok(true) {
            result = receiver.step();
        }
        prop_assert!(matches!(result, Ok(false) | Err(WorkerError::InvalidBatch { .. })), "{result:?}");
    }
}

#[test]
fn round_takes_a_bounded_number_of_link_bytes() {
    let count_rounds = |part_bytes: usize| {
        let job = job_from_fn(move |dataflow| {
            dataflow.set_part_bytes(part_bytes.try_into().unwrap());
            let region = dataflow.new_region("source");
            let mut builder = region.new_operator("send parts");
            let input = builder.new_input(&read_bytes(dataflow).link_to(&region, Route::first()));
            let (output, parts) = builder.new_output();
            let mut sent_count = 0;
            builder.build(move |context: &mut Context| {
                input.take(context);
                output.send(u64::MAX);
                sent_count += 1;
                if sent_count < 20 {
                    context.resume_next_round();
                }
            });
            parts.link_to(&dataflow.root(), Route::first()).broadcast();
        });
        let layout = WorkerLayout::from(Grid::new(&[2])).with_region("source", 1, 1);
        let mut cluster = TestCluster::new(job, layout, 0);
        cluster.push_epoch(vec![build_input(&[1])]);
        cluster.run_until_complete();
        cluster.count_rounds(0)
    };
    assert_eq!(count_rounds(1), count_rounds(1000) + 19);
}

/// Its encoding is 4 GiB of zeros, and then its value.
#[derive(Clone, PartialEq)]
struct LargeRecord(u8);

const LARGE_RECORD_BYTES: usize = 4 << 30;

impl Message for LargeRecord {
    fn encode(&self, bytes: &mut Vec<u8>) {
        // Unlike `resize`, this does not touch the pages.
        let mut extended_bytes = vec![0; bytes.len() + LARGE_RECORD_BYTES + 1];
        extended_bytes[..bytes.len()].copy_from_slice(bytes);
        *extended_bytes.last_mut().unwrap() = self.0;
        *bytes = extended_bytes;
    }

    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let value = bytes[LARGE_RECORD_BYTES];
        *bytes = &bytes[LARGE_RECORD_BYTES + 1..];
        Ok(Self(value))
    }
}

#[test]
fn operator_can_send_4_gib_to_one_worker_in_one_round() {
    static RECEIVED_SUM: AtomicU64 = AtomicU64::new(0);
    let job = job_from_fn(|dataflow| {
        let records = dataflow.input().map(|_| LargeRecord(7)).send_to(|_| 1);
        records.map(|it| RECEIVED_SUM.fetch_add(it.0.into(), Ordering::Relaxed));
    });
    let mut workers = [0, 1].map(|index| start_worker(&*job, index, 2));
    for index in [0, 1] {
        while workers[index].step().unwrap() {}
        while let Some(event) = workers[index].poll_event() {
            if let WorkerEvent::Send(batch) = event {
                workers[1 - index].handle_batch(batch).unwrap();
            }
        }
    }
    assert_eq!(RECEIVED_SUM.load(Ordering::Relaxed), 14);
}

#[test]
fn loop_that_exhausts_its_counter_stops_with_the_remedy() {
    let job = job_from_fn(|dataflow| {
        let bytes = read_bytes(dataflow);
        let scope = bytes.scope().new_loop("late");
        let entered_bytes = bytes.enter(&scope);
        let mut builder = scope.new_operator("notifier");
        let input = builder.new_input(&entered_bytes);
        builder.build(move |context: &mut Context| {
            input.take(context);
            context.notify_at(context.iteration().with_counter(u64::MAX));
        });
    });
    let mut worker = start_worker(&*job, 0, 1);
    let mut results = std::iter::repeat_with(|| worker.step());
    let error = results
        .find(|it| *it != Ok(true))
        .unwrap()
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("pass lower iterations to notify_at"),
        "{error}"
    );
}

/// Runs in epoch 0 only, and passes each of its checkpoints to a function.
struct Checkpointer<F>(gyre_dataflow::Input<u8>, F);

impl<F: FnMut(&mut StateWriter) + 'static> Operator for Checkpointer<F> {
    fn run(&mut self, context: &mut Context) {
        self.0.take(context);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.1(writer);
    }
}

fn start_checkpointer(write: fn(&mut StateWriter)) -> Worker {
    let job = job_from_fn(move |dataflow| {
        let bytes = read_bytes(dataflow);
        let mut builder = bytes.scope().new_operator("checkpointer");
        let input = builder.new_input(&bytes);
        builder.build(Checkpointer(input, write));
    });
    start_worker(&*job, 0, 1)
}

/// Runs an epoch with `payload` and a checkpoint, and returns that.
fn run_checkpoint(worker: &mut Worker, payload: &[u8]) -> StateDelta {
    worker.push_input(EpochInput {
        epoch: worker.next_input_epoch(),
        batches: build_input(payload),
        checkpoint: true,
    });
    while worker.step().unwrap() {}
    let deltas = std::iter::from_fn(|| worker.poll_event()).filter_map(|event| match event {
        WorkerEvent::Checkpoint(delta) => Some(delta),
        _ => None,
    });
    deltas.last().expect("the epoch has a checkpoint")
}

#[test]
fn checkpoints_become_complete_although_spread_writes_keep_starting() {
    let mut worker = start_checkpointer(|writer| {
        if writer.table(0).may_spread(3) {
            writer.table(0).mark_incomplete();
        }
    });
    let mut run_checkpoints = |committed_epoch| {
        worker.set_checkpoint_policy(CheckpointPolicy {
            allows_spreading: true,
            committed_epoch,
        });
        [(); 4].map(|()| run_checkpoint(&mut worker, &[1]).is_complete())
    };
    assert_eq!(run_checkpoints(None), [false, false, true, true]);
    assert_eq!(run_checkpoints(Some(4)), [false, false, true, true]);
    assert_eq!(run_checkpoints(Some(7)), [false, true, true, true]);
}

#[test]
fn full_checkpoint_includes_an_idle_operator() {
    let mut worker = start_checkpointer(|writer| writer.table(0).set_sole_record(&7));
    run_checkpoint(&mut worker, &[]);
    assert!(run_checkpoint(&mut worker, &[]).tables.is_empty());
    worker.request_full_checkpoint();
    let delta = run_checkpoint(&mut worker, &[]);
    assert_eq!((delta.previous_epoch, delta.tables.len()), (None, 2));
    assert_eq!(delta.tables[0].id.operator, "checkpointer");
    assert_eq!(run_checkpoint(&mut worker, &[]).previous_epoch, Some(3));
}

/// Has an array of 2^`byte` elements for each byte of input, and saves only the index `self.1`.
struct SparseArray(gyre_dataflow::Input<u8>, usize);

impl Operator for SparseArray {
    fn run(&mut self, context: &mut Context) {
        for byte in self.0.take(context) {
            assert_array_length::<u64>(1 << byte);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        writer.table(0).set_sole_record(&self.1);
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        assert_array_length::<u64>(codec::decode(value)?);
        // Neither this array nor the next one grows by a decoded index.
        gyre_dataflow::LargeArray::default().extend_from_slice(&vec![0_u8; 17 << 20]);
        Ok(())
    }

    fn finish_restore(&mut self, _: gyre_dataflow::Epoch) {
        assert_array_length::<u64>(1 << 40);
    }
}

#[test]
fn restore_accepts_exactly_the_indexes_that_suit_the_former_arrays() {
    for (byte, index, expected) in [(31, 1 << 31, true), (10, 1, true), (10, 1 << 24, false)] {
        let job = job_from_fn(move |dataflow| {
            let bytes = read_bytes(dataflow);
            let mut builder = bytes.scope().new_operator("sparse");
            let input = builder.new_input(&bytes);
            builder.build(SparseArray(input, index));
        });
        let (mut worker, mut checkpoint) = (start_worker(&*job, 0, 1), MemoryCheckpoint::default());
        checkpoint.apply(&run_checkpoint(&mut worker, &[1]));
        checkpoint.apply(&run_checkpoint(&mut worker, &[byte]));
        // The peak outlasts a restore and a full checkpoint.
        for _ in 0..2 {
            let config = WorkerConfig {
                index: 0,
                layout: Grid::new(&[1]).into(),
                seed: 1,
                max_epochs_in_flight: 4,
            };
            let mut worker = Worker::new(config, &*job);
            let result = worker.restore(checkpoint.epoch().unwrap(), &mut checkpoint);
            assert_eq!(result.is_ok(), expected, "index {index}: {result:?}");
            if expected {
                worker.request_full_checkpoint();
                checkpoint.apply(&run_checkpoint(&mut worker, &[]));
            }
        }
    }
}

#[test]
fn table_without_a_rewrite_prevents_a_full_checkpoint() {
    let mut worker = start_checkpointer(|writer| {
        if writer.epoch() == 1 {
            writer.table(4).put(b"key", b"value");
        }
    });
    run_checkpoint(&mut worker, &[]);
    worker.request_full_checkpoint();
    assert_eq!(run_checkpoint(&mut worker, &[]).previous_epoch, Some(1));
    assert_eq!(worker.take_unrewritable_table().unwrap().table, 4);
}

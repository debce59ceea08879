//! Feeds arbitrary bytes to the decoder that the environment variable `DECODER` names.
//!
//! A decoder may reject its input, but must not panic, hang or allocate without bound.

#![no_main]

mod seeds;
mod social_checkpoint;

use std::path::Path;
use std::sync::LazyLock;

use gyre_dataflow::testing::job_from_fn;
use gyre_dataflow::{EpochInput, Grid, InputBatch, Job, Worker, WorkerConfig, WorkerEvent};
use gyre_model::{Event, EventBatch, Expression, parse_condition, parse_json_lines};

use self::social_checkpoint::restore_edited_checkpoint;

type Decoder = fn(&[u8]);

const DECODERS: [(&str, Decoder); 13] = [
    ("json-lines", check_json_lines),
    ("event-batch", check_event_batch),
    ("view-condition", check_view_condition),
    ("edge-list", gyre_tools::read_edge_list),
    ("parquet", gyre_tools::read_edge_list),
    ("worker-batch", check_worker_batch),
    ("wire-frames", gyre_transport::fuzzing::decode_frames),
    ("wire-packet", gyre_transport::fuzzing::decode_packet),
    ("checkpoint-run", gyre_checkpoint::read_run),
    ("social-checkpoint", restore_edited_checkpoint),
    ("wal", gyre_log::fuzzing::replay_wal),
    ("segment", gyre_log::fuzzing::read_segment),
    ("archive-page", gyre_log::fuzzing::read_archive_page),
];

static SELECTED_DECODER: LazyLock<Decoder> = LazyLock::new(|| {
    let name = std::env::var("DECODER").unwrap_or_default();
    match DECODERS.iter().find(|decoder| decoder.0 == name) {
        Some(decoder) => decoder.1,
        None => panic!("DECODER must be one of {:?}", DECODERS.map(|entry| entry.0)),
    }
});

libfuzzer_sys::fuzz_target!(init: { write_seeds(); tolerate_caught_panics() }, |data: &[u8]| SELECTED_DECODER(data));

/// Restricts the hook that aborts at every panic to those that the decoder's caller does not catch.
///
/// A worker rejects a checkpoint whose restore panics, and the reader of Parquet catches its library's panics.
fn tolerate_caught_panics() {
    let is_restore = std::env::var("DECODER").is_ok_and(|name| name == "social-checkpoint");
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_in_parquet = (panic.location()).is_some_and(|it| it.file().contains("/parquet-"));
        // A panic that reaches libFuzzer still aborts.
        if !is_restore && !is_in_parquet {
            abort(panic);
        }
    }));
}

/// Writes the decoder's seeds into the directory that `SEED_DIRECTORY` names, if it is set.
fn write_seeds() {
    if let (Ok(name), Ok(directory)) = (std::env::var("DECODER"), std::env::var("SEED_DIRECTORY")) {
        for (index, seed) in seeds::list_seeds(&name).iter().enumerate() {
            std::fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).unwrap();
        }
    }
}

/// An error must point into the condition, and neither letter case nor spacing may change a valid one.
fn check_view_condition(data: &[u8]) {
    let text = String::from_utf8_lossy(data);
    match parse_condition(&text) {
        Err(error) => assert!((1..=text.chars().count() + 1).contains(&error.position)),
        Ok(condition) => {
            assert!(count_operators(&condition) <= 64);
            let words = Vec::from_iter(text.split_whitespace()).join(" ");
            assert_eq!(parse_condition(&words.to_ascii_uppercase()), Ok(condition));
        }
    }
}

fn count_operators(expression: &Expression) -> usize {
    match expression {
        Expression::Integer(_) | Expression::Column(_) => 0,
        Expression::Not(operand) => 1 + count_operators(operand),
        Expression::Binary(_, operands) => 1 + operands.iter().map(count_operators).sum::<usize>(),
    }
}

/// The fast path must agree with the general parser, which an unknown first field forces.
fn check_json_lines(data: &[u8]) {
    let encode = |text: &[u8]| parse_json_lines(text).ok().map(|writer| writer.finish());
    let payload = encode(data);
    if let Some(rest) = data.strip_prefix(b"{\"") {
        assert_eq!(payload, encode(&[b"{\"unknown\":0,\"", rest].concat()));
    }
    if let Some(payload) = payload {
        EventBatch::validate(&payload).expect("a parsed batch is valid");
    }
}

/// A valid batch must hold only events that JSON can express.
fn check_event_batch(data: &[u8]) {
    let Ok(batch) = EventBatch::validate(data) else {
        return;
    };
    let events: Vec<Event> = batch.events().collect();
    assert_eq!(events.len(), batch.event_count());
    let format_line = |event| serde_json::to_string(event).unwrap() + "\n";
    let text: String = events.iter().map(format_line).collect();
    let payload = parse_json_lines(text.as_bytes()).unwrap().finish();
    assert!(EventBatch::validate(&payload).unwrap().events().eq(events));
}

/// Replaces the payload of the first batch between two workers.
fn check_worker_batch(data: &[u8]) {
    let job = job_from_fn(|dataflow| {
        let bytes = dataflow.input().flat_map(|batch| batch.payload);
        drop(bytes.map(|byte| (byte, byte.to_string())).broadcast());
    });
    let mut sender = start_worker(&*job, 0);
    while sender.step().unwrap() {}
    let Some(WorkerEvent::Send(mut batch)) = sender.poll_event() else {
        panic!("the first event must be a batch");
    };
    batch.payload = data.to_vec().into();
    let mut receiver = start_worker(&*job, 1);
    if receiver.handle_batch(batch).is_ok() {
        while receiver.step() == Ok(true) {}
    }
}

fn start_worker(job: &dyn Job, index: usize) -> Worker {
    let config = WorkerConfig {
        index,
        layout: Grid::new(&[2]).into(),
        seed: 1,
        max_epochs_in_flight: 4,
    };
    let mut worker = Worker::new(config, job);
    worker.push_input(EpochInput {
        epoch: 0,
        batches: vec![InputBatch::new(0, 1, vec![7])],
        checkpoint: false,
    });
    worker
}

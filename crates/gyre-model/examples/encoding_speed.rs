//! Times each step that an event takes between a request body and an operator.
//!
//! ```text
//! gyre generate --rate 750000 --epochs 1 --output-dir load
//! cargo run --release -p gyre-model --example encoding_speed -- load/epoch-000001.jsonl
//! ```

use std::hint::black_box;
use std::time::Instant;

use gyre_model::{EventBatch, parse_json_lines};

const REPETITIONS: usize = 51;

fn report_time<T>(step: &str, event_count: usize, run_step: impl Fn() -> T) {
    let mut nanoseconds = [(); REPETITIONS].map(|()| {
        let start = Instant::now();
        black_box(run_step());
        start.elapsed().as_nanos() as f64 / event_count as f64
    });
    nanoseconds.sort_by(f64::total_cmp);
    let (best, median) = (nanoseconds[0], nanoseconds[REPETITIONS / 2]);
    println!("{step:16} best {best:6.1} ns/event, median {median:6.1}");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let body = std::fs::read(std::env::args().nth(1).ok_or("pass a JSON Lines file")?)?;
    let payload = parse_json_lines(&body)?.finish();
    let batch = EventBatch::new(&payload)?;
    let event_count = batch.event_count();
    let [json_bytes, encoded_bytes] =
        [body.len(), payload.len()].map(|length| length as f64 / event_count as f64);
    println!(
        "{event_count} events of {json_bytes:.1} bytes as JSON and {encoded_bytes:.1} encoded"
    );

    report_time("parse JSON", event_count, || {
        parse_json_lines(black_box(&body)).map(|writer| writer.finish())
    });
    report_time("validate binary", event_count, || {
        EventBatch::validate(black_box(&payload))
    });
    report_time("iterate", event_count, || {
        let topics = batch.messages().flat_map(|message| message.topics);
        batch.graph_events().map(black_box).count() + topics.map(black_box).count()
    });
    Ok(())
}

//! The successor of `faulty-job`. It has a further event, other results and other types.

use gyre::{Application, EventEffect, JobBuilder, Stream, upsert};

#[derive(Clone, serde::Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Event {
    Set { key: String, value: Option<i64> },
    Flag { key: String },
    Count {},
    Poison,
}

fn build(events: Stream<Event>, job: &mut JobBuilder) {
    let flags = events.flat_map(|event| match event {
        Event::Flag { key } => Some((key, Some(true))),
        _ => None,
    });
    job.publish("flags", upsert(&flags));
    let assignments = events.flat_map(|event| match event {
        Event::Set { key, value } => Some((key, value.map(|value| format!("#{value}")))),
        _ => None,
    });
    job.publish("values", upsert(&assignments));
    job.enable_snapshots(&events, 1, |event| match event {
        Event::Set { key, value: None } => EventEffect::Remove(("value", key)),
        Event::Set { key, .. } => EventEffect::Assign(("value", key)),
        Event::Flag { key } => EventEffect::Assign(("flag", key)),
        Event::Count {} | Event::Poison => EventEffect::Transient,
    });
}

fn main() -> std::process::ExitCode {
    gyre::run(Application::new("faulty", build).with_version(2))
}

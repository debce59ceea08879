//! The job of the stored clusters. It has an operator with each kind of state, and those must not change.

use gyre::{Application, Collection, EventEffect, JobBuilder, Keyed, Stream, upsert};

/// The source, the target and the length of a link. Without a length, the link is removed.
type Link = (u32, u32, Option<u32>);

fn build(events: Stream<Link>, job: &mut JobBuilder) {
    let origin: u32 = job.get_parameter("origin", 0);
    let assignments = events.map(|(source, target, length)| ((source, target), length));
    let links = Collection::from(upsert(&assignments))
        .map(|((source, target), length)| (source, (target, length)));
    let direct = links.flat_map(move |(source, link)| (source == origin).then_some(link));
    let distances = direct.iterate("distances", |scope, distances| {
        distances
            .join_map(
                &links.arrange().enter(scope),
                |_, distance, (target, length)| (*target, distance + length),
            )
            .concat(&direct.enter(scope))
            .min()
            .into_collection()
    });
    job.publish("distance", &distances);
    let sources = Collection::from(events.map(|(source, ..)| (source, 1)));
    job.publish("recent_event_count", &sources.window(3).count());
    job.enable_snapshots(&events, 3, |(source, target, length)| match length {
        Some(_) => EventEffect::Assign((source, target)),
        None => EventEffect::Remove((source, target)),
    });
}

fn main() -> std::process::ExitCode {
    gyre::run(Application::new("stored", build))
}

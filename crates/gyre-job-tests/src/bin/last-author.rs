//! The social job with a result that depends on the order of the log: the last author of each topic.

use gyre::{Application, upsert};

fn main() -> std::process::ExitCode {
    gyre::run(Application::extend_social("last-author", |social, job| {
        // Tests use this parameter to make the job file large.
        job.get_parameter("padding", String::new());
        let mentions = (social.messages())
            .flat_map(|(author, topics)| topics.into_iter().map(move |it| (it, Some(author))));
        job.publish("last_author", upsert(&mentions));
        if job.get_parameter("has_snapshots", false) {
            job.enable_snapshots(&mentions, 1, |(topic, _)| gyre::EventEffect::Assign(topic));
        }
    }))
}

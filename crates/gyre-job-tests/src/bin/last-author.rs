//! The social job with a result that depends on the order of the log: the last author of each topic.

use gyre::{Application, upsert};

fn main() -> std::process::ExitCode {
    gyre::run(Application::extend_social("last-author", |social, job| {
        let mentions = (social.messages())
            .flat_map(|(author, topics)| topics.into_iter().map(move |it| (it, Some(author))));
        job.publish("last_author", upsert(&mentions));
    }))
}

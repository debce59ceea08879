//! The social job with a fourth result: the accounts that each account follows mutually.

use gyre::Application;
use gyre::collections::{Collection, Keyed};

fn main() -> std::process::ExitCode {
    gyre::run(Application::extend_social("mutual", |social, job| {
        let follows = Collection::from(social.follows());
        let reversed = follows.map(|(source, target)| (target, source));
        let mutual = follows.map(|edge| (edge, ())).semijoin(&reversed);
        job.publish("mutual", &mutual.map(|(edge, ())| edge));
    }))
}

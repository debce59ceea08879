//! The social job with a fourth result: the accounts that each account follows mutually.

use gyre::Application;
use gyre::collections::{Collection, Keyed};
use gyre::dataflow::{Route, Stream};

fn main() -> std::process::ExitCode {
    gyre::run(Application::extend_social("mutual", |social, job| {
        social.enable_snapshots(job, 1);
        let region = job.dataflow().new_region("mutual");
        let follows = Collection::from(social.follows().link_to(&region, Route::to(|_| 0)));
        let reversed = follows.map(|(source, target)| (target, source));
        let mutual = follows.map(|edge| (edge, ())).semijoin(&reversed);
        let rows = Stream::from(&mutual.map(|((source, target), ())| (source.0, target.0)));
        job.publish(
            "mutual",
            rows.link_to(&job.dataflow().root(), Route::to(|_| 0)),
        );
    }))
}

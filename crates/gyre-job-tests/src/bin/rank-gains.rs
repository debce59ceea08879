//! The social job with each account's gain of rank in the last 20 epochs.

use gyre::Application;
use gyre::collections::{Collection, Keyed};

const WINDOW_EPOCHS: u64 = 20;

fn main() -> std::process::ExitCode {
    gyre::run(Application::extend_social("gains", |social, job| {
        if job.get_parameter("has_snapshots", true) {
            social.enable_snapshots(job, WINDOW_EPOCHS);
        }
        if job.get_parameter("reads_messages", false) {
            social.messages();
        }
        let ranks = social.select_accounts(|account| Some(account.rank_units as i64));
        let ranks = Collection::from(ranks);
        let gains = if job.get_parameter("has_rank_window", true) {
            ranks.window(WINDOW_EPOCHS)
        } else {
            // The current ranks of the new accounts depend on no rank of an earlier epoch.
            ranks.semijoin(&Collection::from(social.new_accounts()).window(WINDOW_EPOCHS))
        };
        job.publish("gains", &gains.sum());
    }))
}

//! Four graph algorithms and a rule against abuse, each a result added to the social job.
//!
//! A module holds one algorithm as a function of collections. A `define_` function connects it to
//! the job's input and publishes it, and a binary of the same name runs that job:
//!
//! ```text
//! $ cargo run --release -p gyre-examples --bin k-core -- up
//! ```

pub mod k_core;
pub mod pagerank;
pub mod shortest_paths;
pub mod strong_components;

use gyre::{Application, Collection, Keyed};

/// Publishes `distance`: the least number of follows that lead from any seed to an account.
pub fn define_shortest_paths() -> Application {
    Application::extend_social("shortest-paths", |social, job| {
        let (follows, seeds) = (social.follows().into(), social.seeds().into());
        job.publish(
            "distance",
            &shortest_paths::compute_distances(&follows, &seeds),
        );
    })
}

/// Publishes `core_degree` for the accounts of the k-core. The parameter `k` is 3 by default.
pub fn define_k_core() -> Application {
    Application::extend_social("k-core", |social, job| {
        let k = job.get_parameter("k", 3);
        job.publish(
            "core_degree",
            &k_core::compute_core(&social.follows().into(), k),
        );
    })
}

/// Publishes `component` for the accounts that lie on a cycle of follows.
pub fn define_strong_components() -> Application {
    Application::extend_social("strong-components", |social, job| {
        let follows = social.follows().into();
        job.publish(
            "component",
            &strong_components::compute_components(&follows),
        );
    })
}

/// Publishes `pagerank` in units of 10^-15. The parameter `iterations` is 20 by default.
pub fn define_pagerank() -> Application {
    Application::extend_social("pagerank", |social, job| {
        let iteration_count = job.get_parameter("iterations", 20);
        let follows = social.follows().into();
        job.publish(
            "pagerank",
            &pagerank::compute_ranks(&follows, iteration_count),
        );
    })
}

/// Publishes `suspects`: the new accounts with many follows in both directions and almost no rank.
///
/// Bots follow each other to inflate their follower counts, but rank flows only from the seeds.
pub fn define_bot_ring() -> Application {
    Application::extend_social("bot-ring", |social, job| {
        let max_age_epochs = job.get_parameter("max_age_epochs", 6000);
        let min_degree = job.get_parameter("min_degree", 10);
        let min_units_per_follower: u64 = job.get_parameter("min_units_per_follower", 4);
        let unranked = social.select_accounts(move |account| {
            let min_units = min_units_per_follower.saturating_mul(account.in_degree.into());
            let is_active = account.in_degree.min(account.out_degree) >= min_degree;
            (is_active && account.rank_units < min_units).then_some(())
        });
        let recent = Collection::from(social.new_accounts()).window(max_age_epochs);
        job.publish("suspects", &Collection::from(unranked).semijoin(&recent));
        social.enable_snapshots(job, max_age_epochs);
    })
}

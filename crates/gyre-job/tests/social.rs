//! Checks the streams of the social job's results against the reference.

use gyre_collections::Collection;
use gyre_job::Application;
use gyre_job::testing::{TestJob, TestOptions};
use gyre_model::{Event, JobSettings, mix};
use gyre_reference::Reference;

fn define_application() -> Application {
    Application::extend_social("mirror", |social, job| {
        let accounts =
            social.select_accounts(|it| Some((it.in_degree, it.out_degree, it.rank_units)));
        job.publish("accounts", accounts);
        job.publish("names", social.communities());
        let new_accounts = Collection::from(social.new_accounts()).window(1);
        job.publish("new", &new_accounts.map(|account| (account, ())));
    })
}

fn generate_events(seed: u64, epoch: u64) -> Vec<Event> {
    // Accounts 28 and 29 are the hubs of stars that are large enough to be renamed as clusters.
    let stars = (100..2400)
        .filter(|_| epoch == seed % 4)
        .map(|source| Event::Follow {
            source,
            target: 28 + source % 2,
        });
    let edits = (0..[0, 3, 40][mix(seed + epoch) as usize % 3]).map(|index| {
        let random = mix(seed << 32 | epoch << 16 | index);
        let source = (random >> 8) % 30;
        let target = (source + 1 + (random >> 24) % 2) % 30;
        match random % 16 {
            0 => Event::AddSeed { source },
            1..=2 => Event::RemoveSeed { source },
            3..=8 => Event::Follow { source, target },
            _ => Event::Unfollow { source, target },
        }
    });
    stars.chain(edits).collect()
}

#[test]
fn streams_add_up_to_the_results_of_the_reference() {
    for seed in 0..6 {
        let options = TestOptions {
            seed,
            ..Default::default()
        };
        let mut job = TestJob::with_options(define_application(), options);
        let mut reference = Reference::new(&JobSettings::default());
        for epoch in 0..14 {
            job.push_epoch(generate_events(seed, epoch));
            job.run_actions(mix(epoch + seed) as usize % 2000);
            if epoch % 5 == 4 {
                job.fail_worker((seed % 4) as usize);
            }
        }
        let mut previous_names: Vec<(u64, u64)> = Vec::new();
        for epoch in 0..14 {
            reference.apply_epoch(generate_events(seed, epoch));
            let mut rows = Vec::from_iter(reference.compute_results().accounts());
            rows.sort_unstable();
            let accounts =
                (rows.iter()).map(|it| (it.account, (it.in_degree, it.out_degree, it.rank_units)));
            assert!(
                job.get_rows("accounts", epoch) == Vec::from_iter(accounts),
                "{seed}, {epoch}"
            );
            rows.retain(|it| it.community_size > 1);
            let names = Vec::from_iter(rows.iter().map(|it| (it.account, it.community)));
            assert!(job.get_rows("names", epoch) == names, "{seed}, {epoch}");
            rows.retain(|it| {
                previous_names
                    .binary_search_by_key(&it.account, |row| row.0)
                    .is_err()
            });
            let new_accounts =
                Vec::from_iter(rows.iter().filter(|_| epoch > 0).map(|it| (it.account, ())));
            assert!(
                job.get_rows("new", epoch) == new_accounts,
                "{seed}, {epoch}"
            );
            previous_names = names;
        }
        job.check_determinism();
    }
}

//! Checks the streams of the social job's results against the reference.

use std::collections::BTreeSet;

use gyre::collections::hash_key;
use gyre::dataflow::codec::encode;
use gyre::dataflow::{Dataflow, Job};
use gyre::testing::{TestJob, TestOptions};
use gyre::{AccountId, Application, Collection};
use gyre_model::{Event, JobSettings, mix};
use gyre_reference::Reference;
use gyre_social::SocialJob;
use serde_json::json;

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
            9 => Event::DeleteAccount { source },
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
        let mut previous_names: Vec<(AccountId, AccountId)> = Vec::new();
        for epoch in 0..14 {
            reference.apply_epoch(generate_events(seed, epoch));
            let mut rows = Vec::from_iter(reference.compute_results().accounts());
            rows.sort_unstable();
            let accounts = (rows.iter()).map(|it| {
                (
                    AccountId(it.account),
                    (it.in_degree, it.out_degree, it.rank_units),
                )
            });
            assert!(
                job.get_rows("accounts", epoch) == Vec::from_iter(accounts),
                "{seed}, {epoch}"
            );
            rows.retain(|it| it.community_size > 1);
            let names = Vec::from_iter(
                rows.iter()
                    .map(|it| (AccountId(it.account), AccountId(it.community))),
            );
            assert!(job.get_rows("names", epoch) == names, "{seed}, {epoch}");
            rows.retain(|it| {
                previous_names
                    .binary_search_by_key(&AccountId(it.account), |row| row.0)
                    .is_err()
            });
            let new_accounts = Vec::from_iter(
                rows.iter()
                    .filter(|_| epoch > 0)
                    .map(|it| (AccountId(it.account), ())),
            );
            assert!(
                job.get_rows("new", epoch) == new_accounts,
                "{seed}, {epoch}"
            );
            previous_names = names;
        }
        job.check_determinism();
    }
}

#[test]
fn social_streams_follow_the_built_in_semantics() {
    let mut job = TestJob::new(Application::extend_social("test", |social, job| {
        job.publish("follows", social.follows());
        job.publish(
            "seeds",
            social.seeds().map(|(seed, count)| ((seed, ()), count)),
        );
        job.publish("messages", social.messages().map(|message| (message, 1)));
    }));
    let edge = |kind, source, target| json!({"type": kind, "source": source, "target": target});
    job.push_epoch([
        edge("follow", 1, 2),
        edge("follow", 1, 2),
        edge("follow", 3, 3),
        json!({"type": "add_seed", "source": 1}),
    ]);
    job.push_epoch([
        edge("unfollow", 1, 2),
        edge("unfollow", 4, 5),
        json!({"type": "remove_seed", "source": 1}),
    ]);
    job.push_epoch([
        edge("follow", 4, 5),
        json!({"type": "message", "source": 4, "topics": ["é"]}),
    ]);
    job.push_epoch([
        json!({"type": "add_seed", "source": 5}),
        edge("follow", 5, 6),
    ]);
    job.push_epoch([
        json!({"type": "delete_account", "source": 5}),
        edge("follow", 7, 5),
    ]);
    assert_eq!(job.get_rows("follows", 4), [(json!("7"), json!("5"))]);
    assert_eq!(
        [3, 4].map(|epoch| job.get_rows("seeds", epoch)),
        [vec![(json!("5"), ())], vec![]]
    );

    let expected_follows = [
        vec![(json!("1"), json!("2"))],
        vec![],
        vec![(json!("4"), json!("5"))],
    ];
    assert_eq!(
        [0, 1, 2].map(|epoch| job.get_rows("follows", epoch)),
        expected_follows
    );
    assert_eq!(
        [0, 1].map(|epoch| job.get_rows("seeds", epoch)),
        [vec![(json!("1"), ())], vec![]]
    );
    assert_eq!(
        job.get_rows("messages", 2),
        [(json!("4"), vec!["é".to_owned()])]
    );
}

#[test]
fn extended_social_job_gives_the_same_rows_in_every_layout() {
    let application =
        Application::extend_social("edges", |social, job| job.publish("rows", social.follows()));
    let mut group_counts = BTreeSet::new();
    for seed in 0..16 {
        let options = TestOptions {
            seed,
            ..TestOptions::default()
        };
        let mut job = TestJob::with_options(application.clone(), options);
        group_counts.insert(job.layout().groups().count());
        let mut epoch = 0;
        for event in [
            json!({"type": "add_seed", "source": 1}),
            json!({"type": "follow", "source": 1, "target": 2}),
            json!({"type": "follow", "source": 2, "target": 3}),
        ] {
            epoch = job.push_epoch([event]);
            job.run_actions(100);
            job.fail_worker(job.layout().worker_count() - 1);
        }
        assert_eq!(
            job.get_rows("rows", epoch),
            [1, 2].map(|source| (AccountId(source), AccountId(source + 1))),
            "seed {seed}"
        );
        job.check_determinism();
    }
    assert!(group_counts.len() >= 4, "{group_counts:?}");
}

/// The check would encode and decode each record once more.
#[test]
fn built_in_job_checks_no_record_for_its_round_trip() {
    let dataflow = Dataflow::new_detached();
    SocialJob::new(JobSettings::default()).build(&dataflow);
    assert_eq!(dataflow.list_checked_types(), [""; 0]);
}

/// A job that is rebuilt with `AccountId` in place of `u64` keeps its checkpoints and its digests.
#[test]
fn account_id_has_the_encoding_and_the_owner_of_its_integer() {
    let partitioner = Dataflow::new_detached().root().partitioner();
    for id in [0, 300, u64::MAX] {
        assert_eq!(encode(&AccountId(id)), encode(&id));
        assert_eq!(
            hash_key(&partitioner, &(AccountId(id), 1)),
            hash_key(&partitioner, &(id, 1))
        );
    }
}

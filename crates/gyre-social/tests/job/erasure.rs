//! No table keeps a deleted account beyond the epochs that an erasure waits for.

use std::collections::BTreeSet;
use std::num::NonZero;

use gyre_dataflow::testing::list_id_patterns;
use gyre_dataflow::{CheckpointReader, EXPIRY_INTERVAL, Epoch, Grid, HISTORY_EPOCHS};
use gyre_model::{AccountId, Event, JobSettings, ViewCatalog, ViewRule};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, delete_account, follow, post, unfollow};

const ACCOUNT: AccountId = 0x9e37_79b9_7f4a_7c15;
const TOPIC: &str = "Zq7-deleted-Kx93";

/// Returns the operator and the number of each table that holds [`ACCOUNT`] or [`TOPIC`].
fn list_account_tables(fixture: &Fixture) -> BTreeSet<(String, u8)> {
    let patterns = [list_id_patterns(ACCOUNT), vec![TOPIC.into()]].concat();
    let has_account = |bytes: &[u8]| {
        (patterns.iter()).any(|pattern| bytes.windows(pattern.len()).any(|it| it == pattern))
    };
    let mut tables = BTreeSet::new();
    for worker in 0..fixture.worker_count {
        let mut checkpoint = fixture.cluster.committed_checkpoint(worker).clone();
        for id in checkpoint.list_tables() {
            let result = checkpoint.read_table(&id, &mut |key, value| {
                if has_account(key) || has_account(value) {
                    tables.insert((id.operator.clone(), id.table));
                }
                Ok(())
            });
            result.unwrap();
        }
    }
    tables
}

/// Completes all epochs, and then one whose checkpoint is a full one.
fn commit_full_checkpoint(fixture: &mut Fixture) {
    fixture.cluster.run_until_complete();
    fixture.cluster.set_checkpoint_interval(1);
    fixture.cluster.set_full_checkpoint_interval(1);
    let epoch = fixture.push_epoch(&[]);
    fixture.complete_and_assert_summaries();
    assert_eq!(fixture.cluster.committed_checkpoint(0).epoch(), Some(epoch));
    fixture.cluster.set_checkpoint_interval(50);
    fixture.cluster.set_full_checkpoint_interval(Epoch::MAX);
}

/// The bits of `seed` select whether the account has the smallest id, whether it is a hub, and whether
/// other events follow its deletion.
fn assert_account_is_dropped(seed: u64, account_count: u64, window_epochs: Epoch) {
    let [is_smallest, is_hub, is_busy] = [1, 2, 4].map(|bit| seed & bit != 0);
    let random = &mut StdRng::seed_from_u64(seed);
    let mut settings = JobSettings::default();
    (settings.rank.iterations, settings.trending.window_epochs) = (3, window_epochs);
    let layout = Grid::new(&[1 + seed as usize % 3]).into();
    let part_bytes = NonZero::new(600 * (seed as usize / 8 % 2));
    let mut fixture = Fixture::with_part_bytes(&settings, layout, seed, part_bytes);
    let mut catalog = ViewCatalog::default();
    catalog.replace_rule("all", Some(ViewRule::new("1 = 1")));
    fixture.catalogs.push(catalog);

    // The search finds the smallest and the largest id of a packed column.
    let accounts = Vec::from_iter((1..=account_count).map(|index| match is_smallest {
        true => random.random_range(ACCOUNT + 1..=AccountId::MAX),
        false => index,
    }));
    let mut draw_account = || *accounts.choose(random).unwrap();
    let mut events = vec![add_seed(ACCOUNT), add_seed(accounts[0])];
    events.extend((0..2 * account_count).map(|_| follow(draw_account(), draw_account())));
    for _ in 0..if is_hub { account_count } else { 1 } {
        events.extend([
            follow(ACCOUNT, draw_account()),
            follow(draw_account(), ACCOUNT),
        ]);
    }
    fixture.push_epoch(&events);
    fixture.push_epoch(&[
        post(ACCOUNT, &[TOPIC, "shared"]),
        post(accounts[0], &["shared"]),
    ]);
    commit_full_checkpoint(&mut fixture);
    assert!(list_account_tables(&fixture).len() >= 5, "seed {seed}");

    // Each seed deletes at another distance from the next periodic run.
    for _ in 0..seed * 29 % EXPIRY_INTERVAL {
        fixture.push_unchecked_epoch(&[]);
    }
    // The last deletion may also find an account that has lost its edges, or even its index.
    if seed % 7 >= 5 {
        fixture.push_unchecked_epoch(&[delete_account(ACCOUNT)]);
        (0..seed % 7 / 6 * 800).for_each(|_| _ = fixture.push_unchecked_epoch(&[]));
    }
    fixture.push_epoch(&[post(ACCOUNT, &[TOPIC]), delete_account(ACCOUNT)]);
    for index in 0..HISTORY_EPOCHS.max(window_epochs) + HISTORY_EPOCHS + EXPIRY_INTERVAL {
        let events: &[Event] = &[
            follow(draw_account(), draw_account()),
            unfollow(draw_account(), draw_account()),
            post(draw_account(), &["shared"]),
        ];
        fixture.push_unchecked_epoch(if is_busy && index % 16 == 0 {
            events
        } else {
            &[]
        });
        if index % 200 == 100 && seed % 5 < 2 {
            fixture.cluster.run_until_complete();
            fixture.cluster.fail_worker(0);
        }
    }
    commit_full_checkpoint(&mut fixture);
    assert_eq!(
        list_account_tables(&fixture),
        BTreeSet::new(),
        "seed {seed}"
    );
}

#[test]
fn full_checkpoint_lacks_a_deleted_account() {
    (0..16).for_each(|seed| assert_account_is_dropped(seed, 40, 3));
}

#[test]
fn full_checkpoint_lacks_a_deleted_account_of_a_large_community() {
    (0..8).for_each(|seed| assert_account_is_dropped(seed, 6000, 3));
}

#[test]
fn full_checkpoint_lacks_a_deleted_account_after_a_long_window() {
    (0..8).for_each(|seed| assert_account_is_dropped(seed, 40, 500));
}

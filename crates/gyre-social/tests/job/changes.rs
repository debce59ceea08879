//! The change feed, against the differences between the reference's epochs.

use std::cell::Cell;

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_dataflow::{Epoch, HISTORY_EPOCHS, Partitioner, QueryError, QueryTransport};
use gyre_model::api::{Change, ChangeSelection};
use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;
use gyre_social::{MoveCache, stream_changes, stream_initial_changes};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, follow, post, unfollow};

fn create_cache(
    _byte_count: usize,
) -> std::future::Ready<Result<(MoveCache, ()), gyre_dataflow::QueryError>> {
    std::future::ready(Ok(Default::default()))
}

impl Fixture {
    /// Compares the changes of `epoch` with the reference, and returns them.
    pub fn assert_changes(&self, epoch: Epoch, min_rank_change: u64) -> Vec<Change> {
        let selection = ChangeSelection {
            min_rank_change: Some(min_rank_change),
            ..Default::default()
        };
        let results = &self.expected_results[&epoch];
        let (rows, mut expected) = if epoch == 0 {
            let mut empty = Reference::new(&JobSettings::default());
            empty.apply_epoch(Vec::<Event>::new());
            let rows = stream_initial_changes(&self.cluster, epoch, &selection);
            let expected = results.list_changes(&empty.compute_results(), min_rank_change);
            (block_on(rows.try_concat()).unwrap(), expected)
        } else {
            let previous = &self.expected_results[&(epoch - 1)];
            let cache = MoveCache::default();
            let [rows, cached_rows] = [(); 2].map(|()| {
                let get_cache = |_| std::future::ready(Ok((cache.clone(), ())));
                let rows = stream_changes(&self.cluster, epoch, &selection, get_cache);
                block_on(rows.try_concat()).unwrap()
            });
            assert!(rows == cached_rows, "the cache alters epoch {epoch}");
            (rows, results.list_changes(previous, min_rank_change))
        };
        expected.retain(|row| !matches!(row, Change::Rescale { .. }));
        assert!(rows.is_sorted_by_key(|row| !matches!(row, Change::Rename { .. })));
        let [actual, expected] = [&rows, &expected].map(|rows| {
            let mut lines = Vec::from_iter(rows.iter().map(|row| format!("{row:?}")));
            lines.sort_unstable();
            lines
        });
        let difference = actual.iter().zip(&expected).find(|pair| pair.0 != pair.1);
        assert_eq!(
            (difference, actual.len()),
            (None, expected.len()),
            "epoch {epoch}"
        );
        rows
    }
}

/// Returns the edges of a star around `hub`, which is large enough to be a cluster.
fn list_star_edges(hub: u64, leaf_count: u64) -> impl Iterator<Item = (u64, u64)> {
    (1..=leaf_count).map(move |leaf| (hub + leaf, hub))
}

fn build_star(hub: u64, leaf_count: u64) -> Vec<Event> {
    Vec::from_iter(list_star_edges(hub, leaf_count).map(|(leaf, hub)| follow(leaf, hub)))
}

#[test]
fn large_merge_is_one_row_and_a_split_lists_the_smaller_side() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[3], 0);
    fixture.push_epoch(&[build_star(10_000, 1200), build_star(20_000, 3000)].concat());
    fixture.push_epoch(&[follow(10_000, 20_000)]);
    fixture.push_epoch(&[unfollow(10_000, 20_000)]);
    fixture.complete_and_assert_summaries();
    let rename = |previous_community, community| Change::Rename {
        previous_community,
        community,
    };
    assert_eq!(fixture.assert_changes(1, 1), [rename(20_000, 10_000)]);
    let rows = fixture.assert_changes(2, 1);
    assert_eq!((&rows[0], rows.len()), (&rename(10_000, 20_000), 1202));
}

struct CountingTransport<T>(T, Cell<usize>);

impl<T: QueryTransport> QueryTransport for CountingTransport<T> {
    fn partitioner(&self) -> Partitioner {
        self.0.partitioner()
    }

    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        self.1.set(self.1.get() + 1);
        self.0.query(worker, epoch, request)
    }
}

#[test]
fn epoch_takes_one_request_per_worker_and_a_second_for_splits() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[4], 0);
    let hubs = (0..100).map(|index| 10 * index);
    fixture.push_epoch(&Vec::from_iter(
        hubs.clone().flat_map(|hub| build_star(hub, 3)),
    ));
    let join_pair = |create_event: fn(u64, u64) -> Event| {
        Vec::from_iter(
            hubs.clone()
                .step_by(2)
                .map(|hub| create_event(hub, hub + 10)),
        )
    };
    fixture.push_epoch(
        &[
            join_pair(follow),
            Vec::from_iter(
                hubs.clone()
                    .skip(1)
                    .step_by(2)
                    .map(|hub| follow(hub, hub + 4)),
            ),
        ]
        .concat(),
    );
    fixture.push_epoch(&join_pair(unfollow));
    fixture.complete_and_assert_summaries();
    for (epoch, expected) in [(1, 4), (2, 8)] {
        fixture.assert_changes(epoch, 1);
        let transport = CountingTransport(&fixture.cluster, Cell::new(0));
        block_on(
            stream_changes(&transport, epoch, &ChangeSelection::default(), create_cache)
                .try_concat(),
        )
        .unwrap();
        assert_eq!(transport.1.get(), expected, "epoch {epoch}");
    }
}

#[test]
fn clusters_that_merge_split_and_dissolve_give_the_changes_of_the_reference() {
    for seed in 0..4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(&JobSettings::default(), &[2], seed);
        fixture.cluster.set_checkpoint_interval(3);
        let stars = (1..=5).map(|star| Vec::from_iter(list_star_edges(star * 10_000, 1100 + star)));
        // A long bridge keeps a star outside the core of the star at its other end.
        let bridges = (0..8).map(|bridge| {
            let [first, last] = [(); 2].map(|()| random.random_range(1..=5) * 10_000);
            let path = (0..random.random_range(0..3) * 6).map(|step| 100 * bridge + step);
            let path: Vec<u64> = [first].into_iter().chain(path).chain([last]).collect();
            Vec::from_iter(path.windows(2).map(|pair| (pair[0], pair[1])))
        });
        let parts: Vec<_> = stars.chain(bridges).collect();
        for _ in 0..16 {
            let mut events = Vec::new();
            for edges in &parts {
                let is_present = random.random_bool(if edges.len() > 100 { 0.85 } else { 0.4 });
                let create_event = if is_present { follow } else { unfollow };
                events.extend(edges.iter().map(|edge| create_event(edge.0, edge.1)));
            }
            fixture.push_epoch(&events);
        }
        fixture.complete_and_assert_summaries();
        fixture.cluster.fail_worker(0);
        fixture.cluster.run_until_complete();
        (0..16).for_each(|epoch| drop(fixture.assert_changes(epoch, 1)));
    }
}

#[test]
fn changes_that_fill_many_pages_are_complete() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    let follow_all = |hub, count| (1..=count).map(move |leaf| follow(hub, hub + leaf));
    fixture.push_epoch(&[add_seed(0)]);
    let posts = (0..9000).map(|author| post(1 << 40 | author, &["a"]));
    let follows = follow_all(0, 9000).chain(follow_all(9000, 12_000));
    fixture.push_epoch(&Vec::from_iter(follows.chain(posts)));
    fixture.push_epoch(&Vec::from_iter(follow_all(0, 9500)));
    fixture.push_epoch(&Vec::from_iter((9000..=9500).map(|leaf| unfollow(0, leaf))));
    fixture.complete_and_assert_summaries();
    (0..4).for_each(|epoch| drop(fixture.assert_changes(epoch, 1)));
}

#[test]
fn oldest_readable_epoch_has_its_changes() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    for epoch in 0..=HISTORY_EPOCHS + 2 {
        let account = 2 * epoch;
        let events = [
            follow(account, account + 1),
            add_seed(account),
            post(account, &["a"]),
        ];
        match epoch {
            0..=2 => fixture.push_epoch(&events),
            _ => fixture.push_unchecked_epoch(&events),
        };
    }
    fixture.complete_and_assert_summaries();
    assert!(block_on(fixture.reader().list_seeds(1, &|_| true)).is_err());
    fixture.assert_changes(2, 1);
}

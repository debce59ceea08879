//! The number and the size of the messages of large queries.

use std::cell::RefCell;

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Epoch, Partitioner, QueryError, QueryTransport};
use gyre_model::api::{AccountRow, ChangeSelection};
use gyre_model::{AccountId, Event, JobSettings, mix};
use gyre_social::{MoveCache, Reader, stream_changes};

use crate::fixture::{Fixture, add_seed, follow, unfollow};

/// Records the length of each request and of its reply.
pub struct RecordingTransport<'a>(pub &'a TestCluster, pub RefCell<Vec<(usize, usize)>>);

impl QueryTransport for RecordingTransport<'_> {
    fn partitioner(&self) -> Partitioner {
        QueryTransport::partitioner(self.0)
    }

    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        let request_length = request.len();
        let reply = QueryTransport::query(self.0, worker, epoch, request);
        let reply = futures::FutureExt::now_or_never(reply).unwrap();
        let reply_length = reply.as_ref().map_or(0, Vec::len);
        self.1.borrow_mut().push((request_length, reply_length));
        std::future::ready(reply)
    }
}

#[test]
fn seeds_are_listed_in_pages_also_after_their_removal() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    let mut seeds = Vec::from_iter((1..=150_000).map(mix));
    fixture.push_unchecked_epoch(&Vec::from_iter(seeds.iter().copied().map(add_seed)));
    let removals = seeds[10..]
        .iter()
        .map(|&source| Event::RemoveSeed { source });
    fixture.push_unchecked_epoch(&Vec::from_iter(removals.chain([add_seed(7)])));
    fixture.cluster.run_until_complete();
    let mut later_seeds = [&seeds[..10], &[7]].concat();
    for (epoch, expected) in [(0, &mut seeds), (1, &mut later_seeds)] {
        let transport = RecordingTransport(&fixture.cluster, RefCell::default());
        expected.sort_unstable();
        assert!(
            block_on(Reader::new(&transport).list_seeds(epoch, &|_| true)).unwrap() == *expected
        );
        let lengths = transport.1.take();
        assert!(lengths.iter().all(|it| it.1 < 700_000), "{lengths:?}");
    }
}

#[test]
fn changes_of_many_splits_send_each_transition_once_and_reserve_their_memory() {
    const CHAIN_COUNT: u64 = 10_000;
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    let first_ids = (0..CHAIN_COUNT).map(|index| 5 * index);
    let edges = first_ids.clone().flat_map(|id| id..id + 4);
    fixture.push_epoch(&Vec::from_iter(edges.map(|id| follow(id, id + 1))));
    fixture.push_epoch(&Vec::from_iter(
        first_ids.map(|id| unfollow(id + 1, id + 2)),
    ));
    fixture.complete_and_assert_summaries();
    fixture.assert_changes(1, 1);

    let transport = RecordingTransport(&fixture.cluster, RefCell::default());
    let mut reserved_bytes = 0;
    let reserve_bytes = |byte_count| {
        reserved_bytes = byte_count as u64;
        std::future::ready(Ok((MoveCache::default(), ())))
    };
    let changes = stream_changes(&transport, 1, &ChangeSelection::default(), reserve_bytes);
    block_on(changes.try_concat()).unwrap();
    let request_bytes = transport.1.take().iter().map(|it| it.0 as u64).sum::<u64>();
    assert!(
        request_bytes < 20 * CHAIN_COUNT,
        "request_bytes is {request_bytes}"
    );
    assert!(
        reserved_bytes >= 3 * CHAIN_COUNT * 100,
        "reserved_bytes is {reserved_bytes}"
    );
}

/// Returns the rows of `accounts` in epoch 0, and the number of requests that they took.
fn look_up_first_epoch(fixture: &Fixture, accounts: &[AccountId]) -> (Vec<AccountRow>, usize) {
    let transport = RecordingTransport(&fixture.cluster, RefCell::default());
    let total_rank_units = fixture.get_summary(0).total_rank_units;
    let rows = block_on(Reader::new(&transport).get_accounts(0, accounts, total_rank_units));
    (rows.unwrap(), transport.1.take().len())
}

#[test]
fn ranks_of_many_accounts_in_an_old_epoch_take_few_requests() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[1], 0);
    let edges = (0..1000).map(|id| follow(id / 4, id + 1));
    fixture.push_epoch(&Vec::from_iter(edges.chain([add_seed(0)])));
    fixture.cluster.run_until_complete();
    let accounts = Vec::from_iter((0..1010).rev().chain([3, 3]));
    let expected = fixture.get_accounts(0, &accounts);
    for id in 0..100 {
        fixture.push_unchecked_epoch(&[follow(0, 500 + id)]);
    }
    fixture.cluster.run_until_complete();
    let (rows, request_count) = look_up_first_epoch(&fixture, &accounts);
    assert_eq!(rows, expected);
    assert!(request_count <= 5, "request_count is {request_count}");
}

#[test]
fn lookups_and_changes_of_an_old_epoch_share_the_segments_of_a_long_rank_history() {
    const ACCOUNT_COUNT: u64 = 50_000;
    let mut settings = JobSettings::default();
    (settings.rank.iterations, settings.rank.units_per_seed) = (1, Some(1 << 40));
    let mut fixture = Fixture::new(&settings, &[1], 0);
    let edges = (1..ACCOUNT_COUNT).map(|id| follow(0, id));
    fixture.push_epoch(&Vec::from_iter(edges.chain([add_seed(0)])));
    fixture.cluster.run_until_complete();
    let accounts = Vec::from_iter((0..4000).map(|index| mix(index) % (ACCOUNT_COUNT + 100)));
    let expected = (accounts.chunks(200)).flat_map(|chunk| fixture.get_accounts(0, chunk));
    let expected = Vec::from_iter(expected);
    // Each of these epochs changes every rank.
    for index in 0..200 {
        fixture.push_unchecked_epoch(&[follow(0, 2 * ACCOUNT_COUNT + index)]);
    }
    fixture.cluster.run_until_complete();
    let (rows, request_count) = look_up_first_epoch(&fixture, &accounts);
    assert_eq!(rows, expected);
    assert!(request_count <= 10, "request_count is {request_count}");

    let selection = ChangeSelection {
        results: vec!["rank".to_owned()],
        min_rank_change: Some(1),
    };
    let reserve_bytes = |_| std::future::ready(Ok((MoveCache::default(), ())));
    let transport = RecordingTransport(&fixture.cluster, RefCell::default());
    let changes = stream_changes(&transport, 1, &selection, reserve_bytes);
    let rows = block_on(changes.try_concat()).unwrap();
    assert_eq!(rows.len() as u64, ACCOUNT_COUNT);
    let request_count = transport.1.take().len();
    assert!(request_count <= 40, "request_count is {request_count}");
}

//! Rank from any seeds, and shortest paths.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::executor::block_on;
use gyre_dataflow::{Epoch, QueryError};
use gyre_model::api::TraversalDirection::{Both, Forward, Reverse};
use gyre_model::api::{PathRequest, RankOrder, RankRequest};
use gyre_model::{AccountId, Event, JobSettings, mix};
use gyre_social::{Reader, TraversalError, TraversalLimits};
use rand::prelude::*;

use crate::fixture::{Fixture, delete_account, follow, unfollow};
use crate::query_costs::RecordingTransport;

fn create_fixture(dimensions: &[usize], epochs: impl IntoIterator<Item = Vec<Event>>) -> Fixture {
    let mut fixture = Fixture::new(&JobSettings::default(), dimensions, 0);
    for events in epochs {
        fixture.push_epoch(&events);
    }
    fixture.cluster.run_until_complete();
    fixture
}

/// Compares the reply to `request` with the reference, and returns its rows.
fn assert_rank(
    fixture: &Fixture,
    epoch: Epoch,
    request: &RankRequest,
    damping_percent: u64,
) -> Vec<[u64; 3]> {
    let (reader, limits) = (fixture.reader(), TraversalLimits::default());
    let reply = block_on(reader.compute_rank(epoch, request, damping_percent, limits)).unwrap();
    let expected = fixture.expected_results[&epoch].compute_rank(request, damping_percent);
    assert_eq!(reply, expected, "epoch {epoch}, {request:?}");
    (reply
        .accounts
        .iter()
        .map(|row| [row.account, row.rank_units, row.degree]))
    .collect()
}

/// Compares the reply to `request` with the reference, and returns its path.
fn assert_path(fixture: &Fixture, epoch: Epoch, request: &PathRequest) -> Option<Vec<AccountId>> {
    let reply =
        block_on((fixture.reader()).find_path(epoch, request, TraversalLimits::default())).unwrap();
    let expected = fixture.expected_results[&epoch].find_path(request);
    assert_eq!(reply, expected, "epoch {epoch}, {request:?}");
    Some(reply.path?.into_iter().map(AccountId::from).collect())
}

#[test]
fn rank_counts_a_mutual_follow_once_and_lists_isolated_seeds() {
    let edges = [(1, 2), (2, 1), (3, 1), (2, 4), (2, 5)];
    let fixture = create_fixture(
        &[2],
        [edges.map(|(source, target)| follow(source, target)).into()],
    );
    let mut request = RankRequest {
        iterations: 2,
        units_per_seed: 1000,
        ..RankRequest::new(vec![1, 9, 1])
    };
    let expected = [
        [9, 1000, 0],
        [1, 1481, 2],
        [3, 425, 1],
        [2, 425, 3],
        [4, 120, 1],
        [5, 120, 1],
    ];
    assert_eq!(assert_rank(&fixture, 0, &request, 85), expected);
    (request.direction, request.order_by, request.limit) = (Forward, RankOrder::RankUnits, 4);
    let expected = [[1, 1240, 1], [9, 1000, 0], [2, 850, 3], [4, 240, 0]];
    assert_eq!(assert_rank(&fixture, 0, &request, 85), expected);
}

#[test]
fn path_has_the_smallest_ids_from_its_start_and_avoids_inner_accounts_of_high_degree() {
    let edges = [
        (1, 5),
        (5, 9),
        (9, 2),
        (1, 6),
        (6, 3),
        (3, 2),
        (1, 7),
        (2, 7),
        (8, 7),
        (4, 7),
    ];
    let fixture = create_fixture(
        &[3],
        [edges.map(|(source, target)| follow(source, target)).into()],
    );
    let find_path = |from, to, direction, max_hops, max_degree| {
        assert_path(
            &fixture,
            0,
            &PathRequest {
                from,
                to,
                direction,
                max_hops,
                max_degree,
            },
        )
    };
    assert_eq!(find_path(1, 2, Both, 6, 4), Some(vec![1, 7, 2]));
    assert_eq!(find_path(1, 2, Both, 3, 3), Some(vec![1, 5, 9, 2]));
    assert_eq!(find_path(2, 1, Reverse, 6, 4), Some(vec![2, 3, 6, 1]));
    assert_eq!(find_path(1, 2, Forward, 2, 4), None);
    assert_eq!(find_path(2, 1, Forward, 6, 4), None);
    assert_eq!(find_path(1, 7, Forward, 1, 0), Some(vec![1, 7]));
    assert_eq!(find_path(99, 99, Both, 0, 0), Some(vec![99]));
    assert_eq!(find_path(1, 99, Both, 6, 4), None);
}

#[test]
fn random_requests_equal_the_reference_at_every_epoch() {
    let mut path_counts = [0; 8];
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let account_count = [8, 60, 400][seed as usize % 3];
        let choose_account = |random: &mut StdRng| {
            let bound = random.random_range(1..=account_count);
            mix(random.random_range(0..bound))
        };
        let epochs = Vec::from_iter((0..4).map(|_| {
            Vec::from_iter((0..account_count).map(|_| {
                let [source, target] = [(); 2].map(|()| choose_account(random));
                match random.random_range(0..40) {
                    0 => delete_account(source),
                    1..12 => unfollow(source, target),
                    _ => follow(source, target),
                }
            }))
        }));
        let fixture = create_fixture(&[1 + seed as usize % 5], epochs);
        for epoch in (0..4).cycle().take(200) {
            let direction = *[Forward, Reverse, Both].choose(random).unwrap();
            let request = RankRequest {
                seeds: (0..random.random_range(1..4))
                    .map(|_| choose_account(random))
                    .collect(),
                direction,
                iterations: random.random_range(1..10),
                units_per_seed: *[1, 10, 300, 1 << 18, 1 << 40].choose(random).unwrap(),
                limit: *[1, 3, 20, 10_000].choose(random).unwrap(),
                order_by: *[RankOrder::RankUnits, RankOrder::RankUnitsPerDegree]
                    .choose(random)
                    .unwrap(),
            };
            assert_rank(
                &fixture,
                epoch,
                &request,
                *[0, 85, 85, 100].choose(random).unwrap(),
            );
            let request = PathRequest {
                from: choose_account(random),
                to: choose_account(random),
                direction,
                max_hops: random.random_range(0..8),
                max_degree: *[0, 3, 6, 12, u64::MAX].choose(random).unwrap(),
            };
            path_counts
                [assert_path(&fixture, epoch, &request).map_or(0, |path| path.len().min(7))] += 1;
        }
    }
    assert!(
        path_counts.iter().all(|&count| count >= 10),
        "{path_counts:?}"
    );
}

/// The accounts 1 and 2 have lists of several pages, with many and with few mutual follows.
fn create_hub_fixture() -> Fixture {
    let followers = || (100..90_000).flat_map(|id| [follow(id, 1), follow(id + 60_000, 2)]);
    let followed = (50_000..120_000).step_by(2).map(|id| follow(1, id));
    let rarely_followed = (100..200_000).step_by(500).map(|id| follow(2, id));
    let edges = followers()
        .chain(followed)
        .chain(rarely_followed)
        .chain([follow(3, 100), follow(4, 149_000)]);
    let edits = (100..130_000)
        .step_by(3)
        .flat_map(|id| [unfollow(id, 1), follow(2, id)]);
    create_fixture(
        &[2],
        [edges.collect(), edits.collect(), vec![delete_account(1)]],
    )
}

#[test]
fn long_lists_are_read_in_pages_also_after_their_changes() {
    let fixture = create_hub_fixture();
    for (epoch, direction) in (0..3).flat_map(|epoch| [(epoch, Both), (epoch, Reverse)]) {
        for (seed, units_per_seed) in [(1, 1 << 22), (70_000, 1000)] {
            let request = RankRequest {
                direction,
                units_per_seed,
                iterations: 3,
                order_by: RankOrder::RankUnits,
                ..RankRequest::new(vec![seed])
            };
            assert_rank(&fixture, epoch, &request, 85);
        }
        let request = PathRequest {
            direction,
            ..PathRequest::new(1, 2)
        };
        assert_path(&fixture, epoch, &request);
    }
    assert_rank(&fixture, 1, &RankRequest::new(vec![1]), 85);
    let request = PathRequest {
        max_degree: u64::MAX,
        ..PathRequest::new(3, 4)
    };
    assert_eq!(
        assert_path(&fixture, 0, &request),
        Some(vec![3, 100, 2, 149_000, 4])
    );

    let transport = RecordingTransport(&fixture.cluster, RefCell::default());
    let (request, limits) = (RankRequest::new(vec![1]), TraversalLimits::default());
    block_on(Reader::new(&transport).compute_rank(0, &request, 85, limits)).unwrap();
    let lengths = transport.1.take();
    assert!(
        lengths
            .iter()
            .all(|lengths| lengths.0.max(lengths.1) < 140_000),
        "{lengths:?}"
    );
}

#[test]
fn work_beyond_a_limit_fails_and_long_lists_are_read_only_if_needed() {
    let fixture = create_hub_fixture();
    let (reader, default_limits) = (fixture.reader(), TraversalLimits::default());
    let limits = TraversalLimits {
        max_edge_count: 1000,
        ..default_limits
    };
    let create_error = |message: &str| Some(TraversalError::WorkLimitExceeded(message.to_owned()));
    let edge_error = create_error("the query would visit more than 1000 edges");
    let find_path = |from, to| block_on(reader.find_path(0, &PathRequest::new(from, to), limits));
    assert_eq!(find_path(1, 3).unwrap().path.unwrap().len(), 3);
    assert_eq!(find_path(1, 2).err(), edge_error);

    let compute_rank = |units_per_seed, limits| {
        let request = RankRequest {
            units_per_seed,
            limit: 2,
            ..RankRequest::new(vec![3])
        };
        block_on(reader.compute_rank(0, &request, 85, limits)).err()
    };
    assert_eq!(compute_rank(1 << 18, limits), None);
    assert_eq!(compute_rank(1 << 30, limits), edge_error);
    let limits = TraversalLimits {
        max_ranked_count: 500,
        ..default_limits
    };
    assert_eq!(
        compute_rank(1 << 30, limits),
        create_error("the query would rank more than 500 accounts")
    );

    let reserved_bytes = AtomicUsize::new(0);
    let reserve_bytes = &|byte_count| reserved_bytes.fetch_add(byte_count, Relaxed) < 4 << 20;
    let limits = TraversalLimits {
        reserve_bytes,
        ..default_limits
    };
    assert_eq!(compute_rank(1 << 18, limits), None);
    assert_eq!(
        compute_rank(1 << 30, limits),
        Some(QueryError::Overloaded.into())
    );
}

#[test]
fn rank_in_a_clique_counts_the_mutual_follows_only_of_the_accounts_in_its_reply() {
    let edges = itertools::iproduct!(0..100, 0..100).map(|(source, target)| follow(source, target));
    let fixture = create_fixture(&[2], [edges.collect()]);
    let limits = TraversalLimits {
        max_edge_count: 1000,
        ..TraversalLimits::default()
    };
    for order_by in [RankOrder::RankUnitsPerDegree, RankOrder::RankUnits] {
        let request = RankRequest {
            order_by,
            limit: 5,
            units_per_seed: 5000,
            ..RankRequest::new(vec![7])
        };
        let reply = block_on(fixture.reader().compute_rank(0, &request, 85, limits));
        let expected = fixture.expected_results[&0].compute_rank(&request, 85);
        assert_eq!(reply, Ok(expected));
    }
}

//! A test cluster paired with the reference.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Epoch, Grid, InputBatch, WorkerLayout};
use gyre_model::api::{AccountRow, CommunitySize, ExportLine};
use gyre_model::{
    AccountId, BatchWriter, Event, JobSettings, SummaryContent, SummaryPayload, ViewCatalog,
    normalize_rank,
};
use gyre_reference::{Reference, Results, ViewResult};
use gyre_social::rank::SeedHint;
use gyre_social::{Direction, Reader, SocialJob};

/// The number of events per input batch. A large epoch then has many batches per partition.
const BATCH_LENGTH: usize = 10_000;

pub fn follow(source: AccountId, target: AccountId) -> Event {
    Event::Follow { source, target }
}

pub fn unfollow(source: AccountId, target: AccountId) -> Event {
    Event::Unfollow { source, target }
}

pub fn add_seed(source: AccountId) -> Event {
    Event::AddSeed { source }
}

pub fn delete_account(source: AccountId) -> Event {
    Event::DeleteAccount { source }
}

pub fn post(source: AccountId, topics: &[&str]) -> Event {
    Event::Message {
        source,
        topics: topics.iter().map(|&topic| topic.to_owned()).collect(),
    }
}

fn encode_batch(events: &[Event]) -> InputBatch {
    let mut writer = BatchWriter::new();
    for event in events {
        writer.push_event(event).unwrap();
    }
    InputBatch::new(0, writer.event_count(), writer.finish())
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub worker_count: usize,
    /// The number of partitions that receive events; by default, all.
    pub used_partition_count: usize,
    /// The hints that the next epoch holds.
    pub seed_hints: Vec<SeedHint>,
    /// The catalogs that the next epoch holds.
    pub catalogs: Vec<ViewCatalog>,
    reference: Reference,
    pub expected_results: BTreeMap<Epoch, Results>,
}

impl Fixture {
    pub fn new(settings: &JobSettings, dimensions: &[usize], schedule_seed: u64) -> Self {
        Self::with_layout(settings, Grid::new(dimensions).into(), schedule_seed)
    }

    pub fn with_layout(settings: &JobSettings, layout: WorkerLayout, schedule_seed: u64) -> Self {
        Self::with_part_bytes(settings, layout, schedule_seed, None)
    }

    /// With few `part_bytes`, small epochs are split into parts and run dense rank iterations.
    pub fn with_part_bytes(
        settings: &JobSettings,
        layout: WorkerLayout,
        schedule_seed: u64,
        part_bytes: Option<NonZero<usize>>,
    ) -> Self {
        Self {
            worker_count: layout.worker_count(),
            used_partition_count: layout.base_worker_count(),
            cluster: TestCluster::new(
                Arc::new(SocialJob::new(settings.clone()).with_part_bytes(part_bytes)),
                layout,
                schedule_seed,
            ),
            seed_hints: Vec::new(),
            catalogs: Vec::new(),
            reference: Reference::new(settings),
            expected_results: BTreeMap::new(),
        }
    }

    /// Seals an epoch whose partitions hold consecutive parts of `events`, which keeps their order.
    pub fn push_unchecked_epoch(&mut self, events: &[Event]) -> Epoch {
        let partitions = events.chunks(events.len().div_ceil(self.used_partition_count).max(1));
        let batches =
            partitions.map(|events| events.chunks(BATCH_LENGTH).map(encode_batch).collect());
        let mut batches: Vec<Vec<_>> = batches.collect();
        for (index, hint) in self.seed_hints.drain(..).enumerate() {
            batches.resize(self.used_partition_count, Vec::new());
            batches[index % self.used_partition_count].push(InputBatch::new_hint(hint.encode()));
        }
        for catalog in self.catalogs.drain(..) {
            batches.resize(self.used_partition_count, Vec::new());
            batches[catalog.version as usize % self.used_partition_count].push(InputBatch::new(
                0,
                0,
                catalog.encode_payload(),
            ));
            self.reference.apply_catalog(catalog);
        }
        self.cluster.push_epoch(batches);
        self.reference.apply_epoch(events)
    }

    /// Like [`Self::push_unchecked_epoch`], and computes the results that the epoch must have.
    pub fn push_epoch(&mut self, events: &[Event]) -> Epoch {
        let epoch = self.push_unchecked_epoch(events);
        self.expected_results
            .insert(epoch, self.reference.compute_results());
        epoch
    }

    /// Like [`Self::push_epoch`] for the events of several epochs, each as one section of a segment.
    pub fn push_segment(&mut self, sections: &[Vec<Event>]) -> Epoch {
        let mut batches = vec![Vec::new(); self.used_partition_count];
        for (section, events) in (0..).zip(sections) {
            let partitions = events.chunks(events.len().div_ceil(batches.len()).max(1));
            for (batches, events) in batches.iter_mut().zip(partitions) {
                let batch = encode_batch(events);
                batches.push(InputBatch::new(
                    0,
                    batch.event_count,
                    BatchWriter::new().finish(),
                ));
                batches.push(InputBatch::new_deferred(section, batch.payload));
            }
        }
        self.cluster.push_epoch(batches);
        let epoch = self.reference.apply_epoch(sections.concat());
        (self.expected_results).insert(epoch, self.reference.compute_results());
        epoch
    }

    pub fn reader(&self) -> Reader<&TestCluster> {
        Reader::new(&self.cluster)
    }

    pub fn get_summary(&self, epoch: Epoch) -> SummaryContent {
        SummaryContent::decode(&self.cluster.outputs()[epoch as usize]).unwrap()
    }

    pub fn get_accounts(&self, epoch: Epoch, accounts: &[AccountId]) -> Vec<AccountRow> {
        let total_rank_units = self.get_summary(epoch).total_rank_units;
        block_on(
            self.reader()
                .get_accounts(epoch, accounts, total_rank_units),
        )
        .unwrap()
    }

    /// Completes all epochs, and compares the summaries of the checked ones with the reference.
    pub fn complete_and_assert_summaries(&mut self) {
        self.cluster.run_until_complete();
        for (&epoch, expected) in &self.expected_results {
            assert_eq!(
                self.get_summary(epoch),
                expected.summary().content,
                "epoch {epoch}"
            );
            let payload = SummaryPayload::decode(&self.cluster.outputs()[epoch as usize]).unwrap();
            assert_eq!(
                &payload.state_digests,
                expected.get_state_digests(),
                "epoch {epoch}"
            );
            let expected_views = Vec::from_iter(expected.views().iter().map(ViewResult::summarize));
            assert_eq!(payload.views, expected_views, "epoch {epoch}");
        }
    }

    /// Compares both exports of `epoch`, its seeds and its communities with the reference.
    pub fn assert_whole_results(&self, epoch: Epoch) {
        let expected = &self.expected_results[&epoch];
        let mut edges = block_on(self.reader().export_edges(epoch).try_concat()).unwrap();
        let mut expected_edges: Vec<_> = expected.edges().collect();
        edges.sort_unstable();
        expected_edges.sort_unstable();
        assert!(edges == expected_edges, "the edges of epoch {epoch} differ");

        let (mut accounts, mut trending) = (BTreeMap::new(), BTreeMap::new());
        for line in block_on(self.reader().export_results(epoch).try_concat()).unwrap() {
            let is_new = match line {
                ExportLine::Account {
                    account,
                    community,
                    rank_units,
                    in_degree,
                    out_degree,
                } => {
                    let degrees = [in_degree, out_degree].map(|degree| degree.unwrap().into());
                    accounts
                        .insert(account, (community, rank_units, degrees))
                        .is_none()
                }
                ExportLine::Community {
                    community,
                    trending: topics,
                } => trending.insert(community, topics).is_none(),
                ExportLine::End { .. } => panic!("the reader must not end the export"),
            };
            assert!(is_new, "the export of epoch {epoch} repeats a line");
        }
        let expected_accounts = expected.accounts().map(|row| {
            let degrees = [row.in_degree, row.out_degree];
            (row.account, (row.community, row.rank_units, degrees))
        });
        assert_eq!(accounts, expected_accounts.collect(), "epoch {epoch}");
        assert_eq!(&trending, expected.trending(), "epoch {epoch}");
        assert_eq!(
            block_on(self.reader().list_seeds(epoch, &|_| true)).unwrap(),
            expected.seeds()
        );

        let expected_sizes: BTreeMap<_, _> = (expected.accounts())
            .filter(|row| row.community_size > 1)
            .map(|row| (row.community, row.community_size))
            .collect();
        let sizes = collect_pages(|after| {
            let page = block_on(
                self.reader()
                    .list_communities(epoch, 0..=u64::MAX, after, 100),
            )
            .unwrap();
            (page.communities, page.next_after)
        });
        let sizes = sizes
            .into_iter()
            .map(|CommunitySize { community, size }| (community, size));
        assert!(
            sizes.eq(expected_sizes),
            "the communities of epoch {epoch} differ"
        );
    }

    /// Compares every query about each of `accounts` at `epoch` with the reference.
    pub fn assert_account_queries(&self, epoch: Epoch, accounts: &[AccountId]) {
        let (expected, reader) = (&self.expected_results[&epoch], self.reader());
        let total_rank_units = expected.summary().content.total_rank_units;
        for (&account, row) in accounts.iter().zip(self.get_accounts(epoch, accounts)) {
            let expected_row = expected.get_account(account);
            let expected_row = AccountRow {
                account,
                community: expected_row.community,
                community_size: expected_row.community_size,
                rank_units: expected_row.rank_units,
                rank: normalize_rank(expected_row.rank_units, total_rank_units),
                in_degree: expected_row.in_degree,
                out_degree: expected_row.out_degree,
            };
            assert_eq!(row, expected_row, "epoch {epoch}");
            assert_eq!(
                block_on(reader.get_community(epoch, account)).unwrap(),
                expected.get_community(account)
            );

            for direction in Direction::BOTH {
                let mut neighbors = collect_pages(|after| {
                    let page = block_on(reader.list_neighbors(epoch, account, direction, after, 3))
                        .unwrap();
                    (page.items, page.next_after)
                });
                neighbors.sort_unstable();
                let expected_neighbors: BTreeSet<_> = (expected.edges())
                    .map(|(source, target)| {
                        if direction == Direction::Out {
                            (source, target)
                        } else {
                            (target, source)
                        }
                    })
                    .filter_map(|(owner, neighbor)| (owner == account).then_some(neighbor))
                    .collect();
                assert_eq!(
                    neighbors,
                    Vec::from_iter(expected_neighbors),
                    "epoch {epoch}, account {account}"
                );
            }

            let members = collect_pages(|after| {
                let page = block_on(reader.list_members(epoch, account, after, 16)).unwrap();
                (page.members, page.next_after)
            });
            let expected_members = expected
                .accounts()
                .filter(|other| other.community == row.community);
            let expected_members: BTreeSet<_> = expected_members
                .map(|other| other.account)
                .chain([account])
                .collect();
            assert_eq!(
                members,
                Vec::from_iter(expected_members),
                "epoch {epoch}, account {account}"
            );
        }
    }
}

pub fn collect_pages<T>(get_page: impl Fn(Option<u64>) -> (Vec<T>, Option<u64>)) -> Vec<T> {
    let (mut items, mut after) = get_page(None);
    while after.is_some() {
        let page;
        (page, after) = get_page(after);
        items.extend(page);
    }
    items
}

//! Views against the reference, while their definitions change and workers fail.

use std::num::NonZero;

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_dataflow::{Epoch, Grid, HISTORY_EPOCHS, WorkerLayout};
use gyre_model::api::{GroupDetails, GroupMembership};
use gyre_model::{
    AccountId, BatchWriter, Event, EventBatch, JobSettings, SummaryPayload, ViewCatalog, ViewRule,
};
use gyre_reference::{ViewResult, list_view_changes};
use gyre_social::trending::TopicTally;
use gyre_social::views::ViewReader;
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, collect_pages, follow, post, unfollow};
use crate::query_costs::RecordingTransport;

const ACCOUNT_COUNT: AccountId = 60;

struct ViewFixture {
    fixture: Fixture,
    catalog: ViewCatalog,
    /// The encoded events of each epoch.
    log: Vec<Vec<u8>>,
}

impl ViewFixture {
    fn new(layout: WorkerLayout, seed: u64, part_bytes: usize) -> Self {
        let mut settings = JobSettings::default();
        (settings.rank.iterations, settings.trending.window_epochs) = (4, 6);
        (settings.rank.units_per_seed, settings.trending.top_k) = (Some(1 << 10), 3);
        Self {
            fixture: Fixture::with_part_bytes(&settings, layout, seed, NonZero::new(part_bytes)),
            catalog: ViewCatalog::default(),
            log: Vec::new(),
        }
    }

    fn replace_rule(&mut self, name: &str, rule: Option<ViewRule>) {
        self.catalog.replace_rule(name, rule);
        self.fixture.catalogs.push(self.catalog.clone());
    }

    fn push_epoch(&mut self, events: &[Event]) -> Epoch {
        let mut writer = BatchWriter::new();
        (events.iter()).for_each(|event| writer.push_event(event).unwrap());
        self.log.push(writer.finish());
        self.fixture.push_epoch(events)
    }

    fn assert_group(&self, epoch: Epoch, expected: &ViewResult, member: AccountId) {
        let cluster = &self.fixture.cluster;
        let reader = ViewReader::new(cluster, &expected.definition.name, epoch);
        let details = block_on(reader.find_group(member)).unwrap().map(|row| {
            let members = collect_pages(|after| {
                let page = block_on(reader.list_members(member, after, 3))
                    .unwrap()
                    .unwrap();
                (page.members, page.next_after)
            });
            assert_eq!(members, expected.list_members(row.group), "epoch {epoch}");
            let mut tally =
                block_on(TopicTally::read_window(cluster, epoch, members, &|_| true)).unwrap();
            for expired_epoch in tally.get_expired_epochs() {
                let batch = EventBatch::new(&self.log[expired_epoch as usize]).unwrap();
                tally.add_batch(&batch).unwrap();
            }
            let trending = tally.list_top_topics(3);
            GroupDetails { row, trending }
        });
        assert_eq!(details, expected.find_group(member), "epoch {epoch}");
    }

    /// Compares every query about the views at `epoch`, and its changes, with the reference.
    fn assert_queries(&self, epoch: Epoch) {
        let Fixture {
            cluster,
            expected_results,
            ..
        } = &self.fixture;
        for expected in expected_results[&epoch].views() {
            let reader = ViewReader::new(cluster, &expected.definition.name, epoch);
            assert_eq!(
                block_on(reader.get_definition()).unwrap(),
                expected.definition
            );
            if expected.overflow {
                continue;
            }
            let groups = collect_pages(|after| {
                let page = block_on(reader.list_groups(after, 2)).unwrap();
                (page.groups, page.next_after)
            });
            assert_eq!(groups, expected.groups, "epoch {epoch}");
            let accounts = collect_pages(|after| {
                let page = block_on(reader.list_accounts(after, 5)).unwrap();
                (page.accounts, page.next_after)
            });
            let expected_accounts = (expected.memberships.iter())
                .map(|(&account, &group)| GroupMembership { group, account });
            assert_eq!(accounts, Vec::from_iter(expected_accounts), "epoch {epoch}");
            for member in (epoch % 7..ACCOUNT_COUNT).step_by(7) {
                self.assert_group(epoch, expected, member);
            }
        }
        self.assert_changes(epoch);
    }

    fn assert_changes(&self, epoch: Epoch) {
        let (cluster, expected_results) = (&self.fixture.cluster, &self.fixture.expected_results);
        let Some(previous_epoch) = epoch.checked_sub(1) else {
            return;
        };
        let summaries = [previous_epoch, epoch].map(|epoch| {
            SummaryPayload::decode(&cluster.outputs()[epoch as usize])
                .unwrap()
                .views
        });
        let changes = ["a", "b", "c", "d"].map(|name| {
            let [previous, current] =
                (summaries.each_ref()).map(|views| views.iter().find(|view| view.name == name));
            let changes = ViewReader::new(cluster, name, epoch).stream_changes(previous, current);
            block_on(changes.try_concat()).unwrap()
        });
        let [previous, current] =
            [previous_epoch, epoch].map(|epoch| expected_results[&epoch].views());
        assert_eq!(
            changes.concat(),
            list_view_changes(previous, current),
            "epoch {epoch}"
        );
    }
}

fn generate_rule(random: &mut StdRng) -> ViewRule {
    let conditions = [
        "1 = 1",
        "in_degree >= 1 and rank_units < 4 * in_degree",
        "rank_units > 2",
        "not in_degree = out_degree",
        "in_degree + out_degree <= 2 or rank_units > 100",
    ];
    ViewRule {
        min_size: random.random_range(1..5),
        max_degree_sum: [0, 40, 70, 100, 1 << 20, 1 << 20][random.random_range(0..6)],
        ..ViewRule::new(*conditions.choose(random).unwrap())
    }
}

/// Keeps the graph near one edge per account, where components merge and split most often.
fn generate_events(random: &mut StdRng, edges: &mut Vec<[AccountId; 2]>) -> Vec<Event> {
    let event_count = [0, 1, 3, 10, 40][random.random_range(0..5)];
    let generate_event = |_| {
        let [source, target] = [(); 2].map(|()| random.random_range(0..ACCOUNT_COUNT));
        match random.random_range(0..40) {
            0 => add_seed(source),
            1 => Event::RemoveSeed { source },
            2..12 => post(
                source % random.random_range(1..ACCOUNT_COUNT),
                &[&format!("t{}", target % 9), &format!("u{target}")],
            ),
            _ if random.random_range(30..90) > edges.len() => {
                edges.push([source, target]);
                follow(source, target)
            }
            _ => {
                let [source, target] = edges.swap_remove(random.random_range(0..edges.len()));
                unfollow(source, target)
            }
        }
    };
    (0..event_count).map(generate_event).collect()
}

fn list_layouts() -> [WorkerLayout; 4] {
    let with_rank_groups = WorkerLayout::from(Grid::new(&[3])).with_region("rank", 2, 2);
    [
        Grid::new(&[1]).into(),
        Grid::new(&[3]).into(),
        Grid::new(&[2, 2]).into(),
        with_rank_groups,
    ]
}

#[test]
fn views_match_the_reference_while_definitions_change_and_workers_fail() {
    let (mut overflow_count, mut group_count) = (0, 0);
    for seed in 0..24 {
        let (mut random, mut edges) = (StdRng::seed_from_u64(seed), Vec::new());
        let layout = list_layouts()[seed as usize % 4].clone();
        let mut views = ViewFixture::new(layout, seed, [0, 0, 64][seed as usize % 3]);
        views
            .fixture
            .cluster
            .set_full_checkpoint_interval(5 + seed % 8);
        views.fixture.cluster.set_checkpoint_interval(5);
        for _ in 0..70 {
            while random.random_bool(0.2) {
                let rule = random.random_bool(0.8).then(|| generate_rule(&mut random));
                views.replace_rule(["a", "b", "c", "d"][random.random_range(0..4)], rule);
            }
            let epoch = views.push_epoch(&generate_events(&mut random, &mut edges));
            let worker_count = views.fixture.worker_count;
            let cluster = &mut views.fixture.cluster;
            cluster.run_actions(random.random_range(0..1500));
            if random.random_bool(0.1) {
                cluster.fail_worker(random.random_range(0..worker_count));
            }
            if random.random_bool(0.1) {
                cluster.run_until_complete();
                views.assert_queries(epoch);
            }
        }
        views.fixture.complete_and_assert_summaries();
        for (&epoch, results) in &views.fixture.expected_results {
            views.assert_queries(epoch);
            overflow_count += results.views().iter().filter(|view| view.overflow).count();
            group_count += results
                .views()
                .iter()
                .map(|view| view.groups.len())
                .sum::<usize>();
        }
    }
    assert!(
        overflow_count > 100 && group_count > 1000,
        "{overflow_count} {group_count}"
    );
}

#[test]
fn topics_of_a_frequent_author_span_several_pages() {
    let mut views = ViewFixture::new(Grid::new(&[2]).into(), 1, 0);
    views.replace_rule("a", Some(ViewRule::new("1 = 1")));
    views.push_epoch(&[follow(1, 2), post(1, &["oldest", "shared"])]);
    for _ in 0..3 {
        let mut events = vec![post(1, &["spam"]); 14_000];
        events.push(post(2, &["shared"]));
        views.push_epoch(&events);
    }
    views.fixture.complete_and_assert_summaries();
    let expected = &views.fixture.expected_results[&3].views()[0];
    assert_eq!(expected.trending[&1].len(), 3);
    views.assert_group(3, expected, 2);
}

#[test]
fn condition_sees_degrees_on_both_sides_of_one_byte() {
    let mut views = ViewFixture::new(Grid::new(&[2]).into(), 1, 0);
    for (name, degree) in [("a", 254), ("b", 255), ("c", 256)] {
        let rule = ViewRule::new(format!(
            "in_degree = {degree} and out_degree = {degree} and rank_units > 0"
        ));
        views.replace_rule(
            name,
            Some(ViewRule {
                min_size: 1,
                ..rule
            }),
        );
    }
    let list_follows = |account| [follow(0, account), follow(account, 0), add_seed(0)];
    views.push_epoch(&Vec::from_iter((1..254).flat_map(list_follows)));
    for account in 254..258 {
        views.push_epoch(&list_follows(account));
    }
    views.push_epoch(&[unfollow(0, 1), unfollow(1, 0)]);
    views.fixture.complete_and_assert_summaries();
    assert_eq!(
        views.fixture.expected_results[&5].views()[2].groups.len(),
        1
    );
}

fn count_sent_bytes(fixture: &Fixture) -> u64 {
    let statistics = (0..fixture.worker_count).map(|worker| fixture.cluster.statistics(worker));
    statistics.map(|worker| worker.data_bytes).sum()
}

#[test]
fn view_that_alternates_around_its_limit_sends_only_the_changed_accounts() {
    let mut views = ViewFixture::new(Grid::new(&[3]).into(), 1, 0);
    let rule = ViewRule {
        max_degree_sum: 2 * 2000,
        ..ViewRule::new("1 = 1")
    };
    views.replace_rule("a", Some(rule));
    views.push_epoch(&Vec::from_iter(
        (0..2000).map(|source| follow(source, source + 1)),
    ));
    views.fixture.complete_and_assert_summaries();
    let initial_bytes = count_sent_bytes(&views.fixture);
    for _ in 0..5 {
        let epoch = views.push_epoch(&[follow(9000, 9001)]);
        assert!(views.fixture.expected_results[&epoch].views()[0].overflow);
        views.push_epoch(&[unfollow(9000, 9001)]);
    }
    views.fixture.complete_and_assert_summaries();
    let byte_count = count_sent_bytes(&views.fixture) - initial_bytes;
    // Sending the accounts once more would take over 10 bytes each.
    assert!(byte_count < 10 * 2000, "byte_count is {byte_count}");
}

#[test]
fn deleted_view_costs_no_round_and_leaves_no_account_in_the_checkpoints() {
    for layout in list_layouts() {
        let [mut views, mut plain] = [(); 2].map(|()| ViewFixture::new(layout.clone(), 1, 0));
        views.fixture.cluster.set_checkpoint_interval(50);
        views.replace_rule("a", Some(ViewRule::new("rank_units > 0")));
        for fixture in [&mut views, &mut plain] {
            fixture.push_epoch(&[add_seed(1), follow(1, 2)]);
            fixture.push_epoch(&[follow(2, 3)]);
        }
        views.replace_rule("a", None);
        for fixture in [&mut views, &mut plain] {
            fixture.push_epoch(&[]);
            fixture.push_epoch(&[follow(3, 4)]);
            fixture.push_epoch(&[]);
            fixture.fixture.complete_and_assert_summaries();
        }
        let count_rounds = |views: &ViewFixture, epoch| views.fixture.cluster.count_rounds(epoch);
        assert!(count_rounds(&views, 1) <= count_rounds(&plain, 1) + 2);
        for epoch in [3, 4] {
            assert_eq!(count_rounds(&views, epoch), count_rounds(&plain, epoch));
        }
        for _ in 0..HISTORY_EPOCHS + 60 {
            views.fixture.push_unchecked_epoch(&[]);
        }
        views.fixture.cluster.run_until_complete();
        for worker in 0..views.fixture.worker_count {
            let checkpoint = views.fixture.cluster.committed_checkpoint(worker);
            for name in ["views.groups", "views.store"] {
                assert_eq!(checkpoint.count_records(name), 0, "{name}");
            }
        }
    }
}

/// Returns the result of `read` for the view `a` at epoch 0, and the number of its requests.
fn count_requests<T>(
    views: &ViewFixture,
    read: impl AsyncFnOnce(ViewReader<RecordingTransport>) -> T,
) -> (T, usize) {
    let transport = RecordingTransport(&views.fixture.cluster, Default::default());
    let result = block_on(read(ViewReader::new(&transport, "a", 0)));
    (result, transport.1.take().len())
}

#[test]
fn pages_of_an_old_epoch_have_their_full_length_if_later_epochs_change_other_keys() {
    let mut views = ViewFixture::new(Grid::new(&[1]).into(), 0, 0);
    views.replace_rule("a", Some(ViewRule::new("1 = 1")));
    let edges = (1..4000).map(|id| follow(id, if id < 2000 { 0 } else { id ^ 1 }));
    views.push_epoch(&Vec::from_iter(edges));
    for id in (10_000..).step_by(2).take(250) {
        views.fixture.push_unchecked_epoch(&[follow(id, id + 1)]);
    }
    views.fixture.cluster.run_until_complete();
    let (page, request_count) = count_requests(&views, async |reader| {
        reader.list_members(1, None, usize::MAX).await
    });
    assert_eq!(page.unwrap().unwrap().members, Vec::from_iter(0..2000));
    assert_eq!(request_count, 2);
    let (page, request_count) = count_requests(&views, async |reader| {
        reader.list_accounts(None, 5000).await
    });
    let memberships = (0..4000).map(|account| GroupMembership {
        account,
        group: if account < 2000 { 0 } else { account & !1 },
    });
    assert_eq!(page.unwrap().accounts, Vec::from_iter(memberships));
    assert_eq!(request_count, 2);
}

#[test]
fn short_page_skips_the_accounts_of_later_epochs_in_few_requests() {
    let mut views = ViewFixture::new(Grid::new(&[1]).into(), 0, 0);
    views.replace_rule("a", Some(ViewRule::new("1 = 1")));
    views.push_epoch(&[follow(1, 2)]);
    (views.fixture).push_unchecked_epoch(&Vec::from_iter((11..10_000).map(|id| follow(id, 10))));
    views.fixture.cluster.run_until_complete();
    let (page, request_count) =
        count_requests(&views, async |reader| reader.list_accounts(None, 2).await);
    let page = page.unwrap();
    assert_eq!((page.accounts.len(), page.next_after), (2, None));
    assert!(request_count <= 3, "request_count is {request_count}");
}

#[test]
fn names_and_rows_that_many_later_epochs_have_changed_are_looked_up_in_several_requests() {
    let mut views = ViewFixture::new(Grid::new(&[1]).into(), 0, 0);
    views.replace_rule("a", Some(ViewRule::new("1 = 1")));
    for epoch in 0..24 {
        let edit_edge = [follow, unfollow][epoch % 2];
        let edits = (0..4000).step_by(4).map(|id| edit_edge(id, id + 1));
        let other_edges = (2..4000).step_by(8).map(|id| follow(id, id - 1));
        views.push_epoch(&Vec::from_iter(edits.chain(other_edges)));
    }
    views.fixture.cluster.run_until_complete();
    let (page, request_count) = count_requests(&views, async |reader| {
        reader.list_accounts(None, 5000).await
    });
    let results = &views.fixture.expected_results;
    let memberships = (results[&0].views()[0].memberships.iter())
        .map(|(&account, &group)| GroupMembership { group, account });
    assert_eq!(page.unwrap().accounts, Vec::from_iter(memberships));
    assert!(request_count > 2, "request_count is {request_count}");
    views.assert_changes(1);
}

#[test]
fn topics_of_every_readable_epoch_need_no_input_log_while_a_view_is_defined() {
    let mut views = ViewFixture::new(Grid::new(&[2]).into(), 0, 0);
    views.replace_rule("a", Some(ViewRule::new("1 = 1")));
    views.push_epoch(&[follow(1, 2), follow(2, 3)]);
    views.fixture.cluster.run_until_complete();
    let last_epoch = HISTORY_EPOCHS + 30;
    for epoch in 1..=last_epoch {
        // Topics and authors leave the window of 6 epochs, so their ids and entries are reused.
        let topics = [epoch, epoch / 2, epoch / 9 % 3].map(|number| format!("topic{number}"));
        views.push_epoch(&[post(epoch / 4 % 5, &topics.each_ref().map(String::as_str))]);
    }
    views.fixture.complete_and_assert_summaries();
    let list_log_epochs = |views: &ViewFixture, epoch| {
        let tally = TopicTally::read_window(&views.fixture.cluster, epoch, vec![1], &|_| true);
        block_on(tally).unwrap().get_expired_epochs()
    };
    for epoch in 30..=last_epoch {
        assert!(list_log_epochs(&views, epoch).is_empty(), "epoch {epoch}");
        views.assert_group(epoch, &views.fixture.expected_results[&epoch].views()[0], 1);
    }

    views.replace_rule("a", None);
    for _ in 0..2 {
        views.push_epoch(&[]);
        views.fixture.cluster.run_until_complete();
    }
    assert_eq!(list_log_epochs(&views, 100), 95..101);
    views.assert_group(100, &views.fixture.expected_results[&100].views()[0], 1);
}

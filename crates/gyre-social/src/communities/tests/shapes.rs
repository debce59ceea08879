//! Adversarial graphs under the default thresholds. Costs are counted in rounds, bytes and labels.

use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::{AccountId, mix};
use gyre_workload::{Workload, WorkloadConfig};

use super::fixture::{EpochCost, Fixture};
use super::oracle::Edge;
use crate::communities::REGION_NAME;
use crate::communities::parameters::Parameters;

fn start_fixture(edges: &[Edge]) -> (Fixture, EpochCost) {
    let mut fixture = Fixture::new(Parameters::default(), &[2], 1);
    let cost = fixture.run_epoch(edges, &[]);
    (fixture, cost)
}

/// Returns a power-law graph of the standard load, with all ids congruent to `parity` modulo 2.
fn generate_social_graph(edge_count: u64, parity: u64) -> Vec<Edge> {
    let config = WorkloadConfig {
        random_seed: parity,
        ..WorkloadConfig::standard(edge_count)
    };
    let workload = Workload::new(config).unwrap();
    workload
        .initial_edges()
        .map(|(source, target)| (source & !1 | parity, target & !1 | parity))
        .collect()
}

fn generate_chain(length: u64) -> Vec<Edge> {
    (1..length).map(|account| (account, account + 1)).collect()
}

fn generate_mesh(side: u64, first_account: AccountId) -> Vec<Edge> {
    let horizontal = (0..side * side)
        .filter(|cell| (cell + 1) % side != 0)
        .map(|cell| (cell, cell + 1));
    let vertical = (side..side * side).map(|cell| (cell - side, cell));
    horizontal
        .chain(vertical)
        .map(|(from, to)| (first_account + from, first_account + to))
        .collect()
}

fn find_top_account(edges: &[Edge]) -> AccountId {
    let mut targets: Vec<AccountId> = edges.iter().map(|edge| edge.1).collect();
    targets.sort_unstable();
    targets
        .chunk_by(u64::eq)
        .max_by_key(|run| run.len())
        .unwrap()[0]
}

fn get_largest_community(fixture: &Fixture) -> Vec<AccountId> {
    let communities = fixture.expected.last().unwrap().members.values();
    communities
        .max_by_key(|members| members.len())
        .unwrap()
        .clone()
}

/// Adds and removes `edges` twice, and asserts that each epoch sends at most `1 / divisor` of the
/// bytes of `load`. Returns the greatest number of accounts that an epoch relabeled.
fn assert_toggling_is_cheap(
    fixture: &mut Fixture,
    edges: &[Edge],
    load: &EpochCost,
    divisor: u64,
) -> usize {
    let epochs = [(edges, &[][..]), (&[], edges)].repeat(2);
    let costs = epochs
        .into_iter()
        .map(|(added, removed)| fixture.run_epoch(added, removed));
    let check_cost = |cost: &EpochCost| {
        assert!(
            cost.byte_count <= load.byte_count / divisor,
            "{cost:?} against a load of {load:?}"
        );
    };
    costs
        .inspect(check_cost)
        .map(|cost| cost.relabeled_count)
        .max()
        .unwrap()
}

#[test]
fn rounds_are_bounded_on_chains_rings_trees_and_meshes() {
    const SIZE: u64 = 1 << 14;
    let chain = generate_chain(SIZE);
    let ring = [&chain[..], &[(SIZE, 1)]].concat();
    let binary_tree = (2..=SIZE).map(|child| (child, child / 2)).collect();
    let comb = (2..=SIZE).map(|child| (child, (child - 2) | 1)).collect();
    for edges in [
        chain,
        ring,
        binary_tree,
        comb,
        generate_mesh(SIZE.isqrt(), 0),
    ] {
        let (mut fixture, load) = start_fixture(&edges);
        let cut = fixture.run_epoch(&[], &[edges[edges.len() / 2]]);
        for cost in [load, cut] {
            assert!(cost.round_count <= 40, "{cost:?}");
        }
        fixture.check_queries(1, 5000);
    }
}

#[test]
fn standard_load_takes_a_constant_number_of_rounds_below_rank() {
    let workload = Workload::new(WorkloadConfig::standard(100_000)).unwrap();
    let (mut fixture, _) = start_fixture(&workload.initial_edges().collect::<Vec<_>>());
    let members = get_largest_community(&fixture);
    let round_counts: Vec<u32> = (members.windows(2).take(5))
        .map(|pair| fixture.run_epoch(&[(pair[0], pair[1])], &[]).round_count)
        .collect();
    assert!(
        round_counts
            .iter()
            .all(|&count| count == round_counts[0] && count <= 16),
        "{round_counts:?}"
    );
    assert!(fixture.run_epoch(&[], &[]).round_count <= 4);
}

#[test]
fn losing_the_smallest_id_relabels_only_that_account() {
    let (mut fixture, load) = start_fixture(&generate_social_graph(100_000, 1));
    let member = get_largest_community(&fixture)[10];
    assert_eq!(
        assert_toggling_is_cheap(&mut fixture, &[(0, member)], &load, 500),
        1
    );
}

#[test]
fn merging_two_social_graphs_does_not_cost_their_size() {
    let graphs = [0, 1].map(|parity| generate_social_graph(100_000, parity));
    let (mut fixture, load) = start_fixture(&graphs.concat());
    for position in [0, 1000, 2000] {
        let bridge = (graphs[0][position].1, graphs[1][position].0);
        let relabeled_count = assert_toggling_is_cheap(&mut fixture, &[bridge], &load, 100);
        assert!(
            relabeled_count < 100,
            "relabeled_count is {relabeled_count}"
        );
    }
}

#[test]
fn merging_two_meshes_does_not_cost_their_size() {
    let meshes = [generate_mesh(150, 0), generate_mesh(150, 1 << 20)];
    let (mut fixture, load) = start_fixture(&meshes.concat());
    let relabeled_count = assert_toggling_is_cheap(&mut fixture, &[(77, 1 << 20)], &load, 20);
    assert!(
        relabeled_count < 150 * 150 / 4,
        "relabeled_count is {relabeled_count}"
    );
}

#[test]
fn hubs_change_edges_without_visiting_their_followers() {
    let mut edges = generate_social_graph(100_000, 1);
    let member = edges[0].1;
    // More stars than there are cores, so that some hubs are left to the contraction.
    let hubs = [2, 4, 6, 8, 10, 12];
    edges.extend(
        hubs.iter()
            .flat_map(|&hub| (1..10_000).map(move |fan| (fan * 16 + hub, hub))),
    );
    let (mut fixture, load) = start_fixture(&edges);
    for hub in hubs {
        let relabeled_count = assert_toggling_is_cheap(&mut fixture, &[(hub, member)], &load, 100);
        assert!(
            relabeled_count < 2048,
            "hub {hub} relabeled {relabeled_count} accounts"
        );
    }
}

#[test]
fn removing_the_root_relabels_few_accounts() {
    let edges = generate_social_graph(100_000, 1);
    let root = find_top_account(&edges);
    let root_edges: Vec<Edge> = edges
        .iter()
        .copied()
        .filter(|edge| edge.0 == root || edge.1 == root)
        .collect();
    let (mut fixture, _) = start_fixture(&edges);
    let cost = fixture.run_epoch(&[], &root_edges);
    assert!(cost.relabeled_count < 100, "{cost:?}");
    fixture.run_epoch(&[], &edges);
    fixture.check_queries(2, 100);
}

#[test]
fn toggling_the_edge_of_a_tuned_tree_does_not_move_the_tree() {
    let mut edges = generate_social_graph(100_000, 1);
    let root = find_top_account(&edges);
    let (mut parents, mut accounts) = (vec![0], (1..).map(|number| 2 * number));
    for fan_out in [100, 3, 3, 3, 3] {
        let level = parents.iter().flat_map(|&parent| vec![parent; fan_out]);
        let level: Vec<Edge> = level
            .map(|parent| (accounts.next().unwrap(), parent))
            .collect();
        parents = level.iter().map(|edge| edge.0).collect();
        edges.extend(level);
    }
    let count_relabeled = |promotion_factor| {
        let parameters = Parameters {
            promotion_factor,
            min_core_volume: 1 << 20,
            ..Parameters::default()
        };
        let mut fixture = Fixture::new(parameters, &[2], 1);
        let load = fixture.run_epoch(&edges, &[]);
        assert_toggling_is_cheap(&mut fixture, &[(0, root)], &load, 1)
    };
    let counts = [Parameters::default().promotion_factor, 256].map(count_relabeled);
    assert!(counts[0] < counts[1] / 4, "relabeled counts are {counts:?}");
}

#[test]
fn cutting_a_tree_that_grew_gradually_relabels_a_small_part_of_it() {
    let parameters = Parameters {
        min_core_volume: u64::MAX,
        min_cluster_size: 16,
        ..Parameters::default()
    };
    let mut fixture = Fixture::new(parameters, &[2], 1);
    fixture.run_epoch(&Vec::from_iter((1..2000).map(|fan| (2 * fan, 0))), &[]);
    let get_edge = |child: u64| (2 * child + 1, 2 * (child / 2) + 1);
    let tree: Vec<Edge> = (2..4096).map(get_edge).collect();
    let mut costs: Vec<_> = (tree.chunks(64).map(|it| fixture.run_epoch(it, &[]))).collect();
    costs.extend((tree[..6].chunks(1)).map(|edges| fixture.run_epoch(&[], edges)));
    let max_count = costs.iter().map(|cost| cost.relabeled_count).max().unwrap();
    assert!(max_count < tree.len() / 8, "max_count is {max_count}");
}

#[test]
fn larger_rival_does_not_replace_a_root_of_the_highest_class() {
    let parameters = Parameters {
        unsampled_score_class: 2,
        max_score_class: 3,
        ..Parameters::default()
    };
    let mut fixture = Fixture::new(parameters, &[2], 1);
    let load = fixture.run_epoch(&generate_social_graph(100_000, 1), &[]);
    let star: Vec<Edge> = (1..1100).map(|fan| (2 * fan, 0)).collect();
    let relabeled_count = assert_toggling_is_cheap(&mut fixture, &star, &load, 5);
    assert_eq!(relabeled_count, star.len() + 1);
}

#[test]
fn isolated_hub_gets_a_core_however_small_its_share_of_all_edges() {
    let parameters = Parameters {
        core_volume_divisor: 1,
        unsampled_score_class: 1,
        hub_degree: 32,
        ..Parameters::default()
    };
    let mut fixture = Fixture::new(parameters, &[2], 1);
    fixture.run_epoch(&generate_social_graph(100_000, 1), &[]);
    let star: Vec<Edge> = (1..200).map(|fan| (2 * fan, 0)).collect();
    let cost = fixture.run_epoch(&star, &[]);
    // The contraction would send several records for each edge.
    assert!(cost.byte_count < 60 * star.len() as u64, "{cost:?}");
}

#[test]
fn sparse_random_graph_is_covered_by_extended_cores() {
    let get_account = |number| mix(number) % 30_000;
    let edges: Vec<Edge> = (0..60_000)
        .map(|it| (get_account(2 * it), get_account(2 * it + 1)))
        .collect();
    let (_, load) = start_fixture(&edges);
    assert!(load.byte_count < 60 * edges.len() as u64, "{load:?}");
}

#[test]
fn isolated_hubs_do_not_push_a_social_graph_into_the_contraction() {
    let graph = generate_social_graph(200_000, 1);
    let hubs = [2, 4, 6, 8, 10];
    let list_fans = |&hub: &u64| (1..4200).map(move |fan| (fan * 16 + hub, hub));
    let stars: Vec<Edge> = hubs.iter().flat_map(list_fans).collect();
    let (mut fixture, load) = start_fixture(&graph);
    let star_cost = fixture.run_epoch(&stars, &[]);
    assert!(
        star_cost.relabeled_count < stars.len() + 100,
        "{star_cost:?}"
    );

    // Hubs that come first keep the first core, and the social graph gets a later one.
    let (mut fixture, _) = start_fixture(&stars);
    let cost = fixture.run_epoch(&graph, &[]);
    // The stars are relabeled once. A graph in the contraction would add far more.
    assert!(
        cost.byte_count < load.byte_count + 19 * stars.len() as u64,
        "{cost:?} against {load:?}"
    );
    let relabeled_count = fixture.run_epoch(&[], &graph[..2000]).relabeled_count;
    assert!(
        relabeled_count < 500,
        "relabeled_count is {relabeled_count}"
    );
}

/// Loads `edges` with no core but the first, and with few gathered nodes on the last worker.
fn start_contracted_fixture(edges: &[Edge]) -> (Fixture, EpochCost) {
    let parameters = Parameters {
        min_core_volume: u64::MAX,
        hub_degree: u64::MAX,
        min_cluster_size: 128,
        max_gathered_volume: 512,
        ..Parameters::default()
    };
    let layout = WorkerLayout::from(Grid::new(&[4])).with_region(REGION_NAME, 1, 1);
    let mut fixture = Fixture::with_layout(parameters, layout, None, 1);
    let cost = fixture.run_epoch(edges, &[]);
    (fixture, cost)
}

#[test]
fn gathering_worker_gets_a_small_part_of_a_large_graph_of_any_shape() {
    const SIZE: u64 = 1 << 15;
    let pairs = (0..SIZE / 2).map(|it| (2 * it, 2 * it + 1)).collect();
    let binary_tree = (2..=SIZE).map(|child| (child, child / 2)).collect();
    let stars = (8..SIZE).map(|fan| (fan, fan % 8)).collect();
    // Most of these accounts follow the last stage of the core.
    let deep_fans = (8..SIZE)
        .map(|fan| (fan, 0))
        .chain((0..7).map(|it| (it, it + 1)));
    let root_fans = (SIZE..3 * SIZE).map(|fan| (fan, 7));
    for edges in [
        pairs,
        generate_chain(SIZE),
        binary_tree,
        generate_mesh(SIZE.isqrt(), 0),
        stars,
        deep_fans.chain(root_fans).collect(),
    ] {
        let (mut fixture, _) = start_contracted_fixture(&edges);
        // That worker reports over 10 bytes for each of its nodes.
        let byte_count = fixture.cluster.statistics(4).data_bytes;
        assert!(byte_count < SIZE / 2, "byte_count is {byte_count}");
        fixture.run_epoch(&[], &edges[100..]);
        let cost = fixture.run_epoch(&[], &edges[..1]);
        assert!(cost.round_count <= 16, "{cost:?}");
        (0..3).for_each(|epoch| fixture.check_queries(epoch, 5000));
    }
}

#[test]
fn gathering_ends_at_max_gathered_volume_beside_a_large_core() {
    const FIRST_PAIR_ID: AccountId = 1 << 20;
    let parameters = Parameters {
        max_gathered_volume: 4,
        ..Parameters::default()
    };
    let mut fixture = Fixture::new(parameters, &[3], 1);
    // These accounts all join the core.
    let dense_edges = Vec::from_iter((0..20_000).map(|it| (it % 100, 100 + it / 100)));
    fixture.run_epoch(&dense_edges, &[]);
    let mut add_pairs = |indexes: std::ops::Range<u64>| {
        let create_pair = |it| (FIRST_PAIR_ID + 2 * it, FIRST_PAIR_ID + 2 * it + 1);
        (fixture.run_epoch(&Vec::from_iter(indexes.map(create_pair)), &[])).round_count
    };
    let [gathered_round_count, round_count] = [0..1, 1..3].map(&mut add_pairs);
    assert!(
        round_count > gathered_round_count,
        "round_count {round_count} shows no distributed level; gathering took {gathered_round_count}"
    );
}

#[test]
fn merging_contracted_communities_does_not_cost_their_size() {
    const FIRST_STAR_ID: AccountId = 1 << 20;
    let mut edges = generate_social_graph(100_000, 1);
    let root = find_top_account(&edges);
    let hubs = [0, 2, 4].map(|it| FIRST_STAR_ID + it);
    edges.extend((3..6000).map(|fan| (FIRST_STAR_ID + 2 * fan, hubs[fan as usize % 3])));
    // The chain adds levels at which each star is one node.
    edges.extend((0..1 << 16).map(|it| (2 * it, 2 * it + 2)));
    let (mut fixture, load) = start_contracted_fixture(&edges);
    for bridge in [(hubs[0], hubs[1]), (hubs[2], 1000), (1000, root)] {
        let relabeled_count = assert_toggling_is_cheap(&mut fixture, &[bridge], &load, 100);
        assert!(
            relabeled_count < 1000,
            "relabeled_count of {bridge:?} is {relabeled_count}"
        );
    }
}

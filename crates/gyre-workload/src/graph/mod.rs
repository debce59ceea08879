//! The follower graph, as an unbounded sequence of distinct edges with random access.
//!
//! The initial graph is the static islands plus a prefix of the sequence. Follows extend the
//! prefix and unfollows remove its oldest edges, so the degree distributions hold at all times.

mod classes;
mod ids;
mod islands;
mod links;

use std::ops::Range;

use self::classes::ClassModel;
pub(crate) use self::ids::IdScheme;
use self::islands::Islands;
use self::links::LinkSequence;
use crate::random::{Interleaving, Permutation, Random, Side};
use crate::shape::EdgeSequence;

/// A directed edge: the ids of the follower and of the followed account.
pub type Edge = (u64, u64);

pub(crate) const EDGES_PER_ACCOUNT: u64 = 20;
/// The sequence repeats its pattern of edge kinds every `PERIOD` edges: 100 edges that form 50
/// mutual links, 3 edges from 2 new accounts, and 197 one-way links.
const PERIOD: u64 = 300;
const MUTUAL_LINKS_PER_PERIOD: u64 = 50;
const ONE_WAY_LINKS_PER_PERIOD: u64 = 197;
const ARRIVALS_PER_PERIOD: u64 = 2;
const ARRIVAL_EDGES: Interleaving = Interleaving::new(3, 200);

/// The kinds of accounts that sign up after all core accounts and island members.
#[derive(Clone, Copy)]
enum LateAccount {
    Arrival,
    /// Stands in for the source of a link whose block has no unused pair.
    Substitute,
    Scenario,
}

const LATE_ACCOUNT_KIND_COUNT: u64 = 3;

pub(crate) struct Graph {
    /// The number of sequence edges in the initial graph.
    pub prefix_length: u64,
    pub core_count: u64,
    one_way_links: LinkSequence,
    mutual_links: LinkSequence,
    islands: Islands,
    island_order: Permutation,
    /// The order in which the core accounts and island members signed up.
    signup_order: Permutation,
    popularity: ClassSampler,
    activity: ClassSampler,
    id_scheme: IdScheme,
    id_random: Random,
    pair_random: Random,
    arrival_random: Random,
}

impl Graph {
    pub fn new(edge_count: u64, id_scheme: IdScheme, random: Random) -> Self {
        let account_count = edge_count / EDGES_PER_ACCOUNT;
        let islands = Islands::new(account_count / 160, random.derive("islands"));
        let prefix_length = edge_count - islands.edge_count;
        let period_count = prefix_length.div_ceil(PERIOD).max(1);
        // A small graph gets more accounts, so that it stays sparse. `core_count` is even.
        let core_count = account_count
            .saturating_sub(islands.member_count + period_count * ARRIVALS_PER_PERIOD)
            .max(4 * edge_count.max(PERIOD).isqrt())
            & !1;
        let link_counts =
            [ONE_WAY_LINKS_PER_PERIOD, MUTUAL_LINKS_PER_PERIOD].map(|count| count * period_count);
        let model = ClassModel::fit(
            account_count.max(core_count),
            core_count,
            link_counts[0],
            link_counts[1],
        );
        let pair_random = random.derive("links");
        let [one_way_links, mutual_links] =
            LinkSequence::build_pair(&model, link_counts, pair_random);
        let sum_column = |matrix: &[Vec<f64>], class: usize| -> f64 {
            matrix.iter().map(|row| row[class]).sum()
        };
        let count_followers = |class| sum_column(&model.one_way_links, class);
        let count_edges = |class: usize| {
            let following_count: f64 = model.one_way_links[class].iter().sum();
            count_followers(class) + following_count + 4.0 * sum_column(&model.mutual_links, class)
        };
        Self {
            prefix_length,
            core_count,
            one_way_links,
            mutual_links,
            island_order: Permutation::new(islands.island_count, random.derive("island order")),
            signup_order: Permutation::new(
                core_count + islands.member_count,
                random.derive("signup"),
            ),
            islands,
            popularity: ClassSampler::new(&model.classes, count_followers),
            activity: ClassSampler::new(&model.classes, count_edges),
            id_scheme,
            pair_random,
            id_random: random.derive("ids"),
            arrival_random: random.derive("arrivals"),
        }
    }

    fn get_link_edge(&self, links: &LinkSequence, index: u64, position: u64) -> Edge {
        let link = links.get(index);
        let source = match link.source {
            Some(rank) => self.get_core_id(rank),
            None => self.get_late_id(LateAccount::Substitute, position),
        };
        (source, self.get_core_id(link.target))
    }

    pub fn island_count(&self) -> u64 {
        self.islands.island_count
    }

    /// Returns an edge that merges the island `index` with another island or, one time in four,
    /// with the giant community. Different islands give different edges, none in the sequence.
    pub fn get_bridge(&self, index: u64, random: Random) -> Edge {
        let get_root_id =
            |index| self.get_member_id(self.islands.get_root(self.island_order.apply(index)));
        let other_index = random.get_below(2, self.island_count());
        let target = if other_index == index || random.get_below(3, 4) == 0 {
            self.get_core_id(self.popularity.sample(random))
        } else {
            get_root_id(other_index)
        };
        (get_root_id(index), target)
    }

    /// Returns the id of the core account with popularity `rank`; rank 0 has the most followers.
    pub fn get_core_id(&self, rank: u64) -> u64 {
        self.id_scheme
            .build_id(self.signup_order.apply(rank), self.id_random)
    }

    fn get_member_id(&self, member: u64) -> u64 {
        self.get_core_id(self.core_count + member)
    }

    /// Returns the id of the `index`-th account that only scenarios and hot lists use.
    pub fn get_scenario_id(&self, index: u64) -> u64 {
        self.get_late_id(LateAccount::Scenario, index)
    }

    /// Returns the `index`-th of distinct accounts that have no sequence edge with the core
    /// account `hub_rank`, which must be alone in its class. They are half of the core accounts,
    /// taken from the pairs that the sequence uses last, and then scenario accounts.
    pub fn get_unlinked_id(&self, hub_rank: u64, index: u64) -> u64 {
        let classes = &self.popularity.classes;
        let first_rank = hub_rank + 1;
        let order = Permutation::new((self.core_count - first_rank) / 2, self.pair_random);
        if index >= order.size() {
            return self.get_scenario_id(index);
        }
        let rank = first_rank + 2 * order.apply(index);
        let class = classes.partition_point(|class| class.end <= rank);
        let pairs = links::permute_pairs(classes, hub_rank as usize, class, self.pair_random);
        let counter = pairs.size() - 1 - (rank - classes[class].start) / 2;
        self.get_core_id(classes[class].start + pairs.apply(counter))
    }

    fn get_arrival_id(&self, index: u64) -> u64 {
        self.get_late_id(LateAccount::Arrival, index)
    }

    fn get_late_id(&self, kind: LateAccount, index: u64) -> u64 {
        let ordinal = self.signup_order.size() + index * LATE_ACCOUNT_KIND_COUNT + kind as u64;
        self.id_scheme.build_id(ordinal, self.id_random)
    }
}

impl EdgeSequence for Graph {
    fn prefix_length(&self) -> u64 {
        self.prefix_length
    }

    fn get_initial_edge(&self, index: u64) -> Edge {
        let Some(island_edge) = index.checked_sub(self.prefix_length) else {
            return self.get_sequence_edge(index);
        };
        let (source, target) = self.islands.get_edge(island_edge);
        (self.get_member_id(source), self.get_member_id(target))
    }

    fn get_sequence_edge(&self, position: u64) -> Edge {
        // Of every six edges, the last two are the directions of one mutual link.
        let (group, slot) = (position / 6, position % 6);
        if slot >= 4 {
            let (source, target) = self.get_link_edge(&self.mutual_links, group, 6 * group + 4);
            return if slot == 4 {
                (source, target)
            } else {
                (target, source)
            };
        }
        match ARRIVAL_EDGES.split(4 * group + slot) {
            Side::Remaining(index) => self.get_link_edge(&self.one_way_links, index, position),
            Side::Selected(index) => {
                // An account's two edges have consecutive indexes, so their targets differ.
                let rank = self
                    .popularity
                    .sample(self.arrival_random.derive_indexed(index));
                (
                    self.get_arrival_id(index * 2 / 3),
                    self.get_core_id(rank & !1 | index & 1),
                )
            }
        }
    }

    fn sample_author(&self, sequence_length: u64, random: Random) -> u64 {
        let arrival_count = sequence_length / PERIOD * ARRIVALS_PER_PERIOD;
        match random.get_below(2, 200) {
            0 if self.islands.member_count > 0 => {
                self.get_member_id(random.get_below(3, self.islands.member_count))
            }
            1..=4 if arrival_count > 0 => {
                let recent_count = self.prefix_length / PERIOD * ARRIVALS_PER_PERIOD;
                self.get_arrival_id(arrival_count - 1 - random.get_below(3, recent_count))
            }
            _ => self.get_core_id(self.activity.sample(random)),
        }
    }

    /// Spaces the seeds evenly among the most popular tenth of the accounts.
    fn list_seeds(&self, seed_count: u64) -> Vec<u64> {
        let seed_count = seed_count.min(self.core_count / 2);
        let stride = (self.core_count / 10 / seed_count.max(1)).max(1);
        (0..seed_count)
            .map(|index| self.get_core_id(index * stride + stride / 2))
            .collect()
    }

    fn get_bridged_graph(&self) -> Option<&Graph> {
        Some(self)
    }
}

/// Draws account ranks with a probability that depends on their class.
struct ClassSampler {
    classes: Vec<Range<u64>>,
    cumulative_weights: Vec<f64>,
}

impl ClassSampler {
    fn new(classes: &[Range<u64>], get_weight: impl Fn(usize) -> f64) -> Self {
        let accumulate = |sum: &mut f64, class| {
            *sum += get_weight(class);
            Some(*sum)
        };
        let cumulative_weights = (0..classes.len()).scan(0.0, accumulate).collect();
        Self {
            classes: classes.to_vec(),
            cumulative_weights,
        }
    }

    /// Draws a rank from the values 0 and 1 of `random`.
    fn sample(&self, random: Random) -> u64 {
        let weight = random.get_fraction(0) * self.cumulative_weights[self.classes.len() - 1];
        let class = &self.classes[self.cumulative_weights.partition_point(|&sum| sum < weight)];
        class.start + random.get_below(1, class.end - class.start)
    }
}

//! The events of each scenario.

use std::ops::Range;
use std::sync::Arc;

use super::{Phase, Scenario, Script};
use crate::config::WorkloadConfig;
use crate::event::GeneratedEvent::{self, AddSeed, Follow, Message, RemoveSeed, Unfollow};
use crate::graph::{Edge, Graph, IdScheme};
use crate::random::Random;
use crate::shape::EdgeSequence;
use crate::topics::{TOPIC_COUNT, Topic, Topics};

const START_MS: u64 = 10_000;
const END_MS: u64 = 50_000;
/// The ranks of popular accounts, each alone in its class.
const CELEBRITY_RANK: u64 = 0;
const BULK_FOLLOWER_RANK: u64 = 1;
const ATTACHMENT_RANK: u64 = 2;

impl Script {
    pub fn new(scenario: Scenario, graph: &Arc<Graph>, config: &WorkloadConfig) -> Self {
        let random = Random::new(config.random_seed).derive("scenario");
        let mut builder = ScriptBuilder {
            script: Self::default(),
            graph,
            config,
            random,
        };
        match scenario {
            Scenario::Celebrity => builder.add_celebrity(),
            Scenario::BulkFollower => builder.add_bulk_follower(),
            Scenario::Chain => builder.add_path(false),
            Scenario::Ring => builder.add_path(true),
            Scenario::Tree => builder.add_tree(),
            Scenario::Mesh => builder.add_mesh(),
            Scenario::SmallestId => {
                builder.add_toggle(START_MS..END_MS, (1, graph.get_core_id(ATTACHMENT_RANK)))
            }
            Scenario::MergeSplit => builder.add_second_community(),
            Scenario::BotTree => builder.add_bot_tree(),
            Scenario::RivalHub => builder.add_rival_hub(),
            Scenario::MassDeletion => builder.add_mass_deletion(),
            Scenario::TopicSpike => builder.add_topic_spike(),
            Scenario::DominantAuthor => builder.add_dominant_author(),
            Scenario::UniqueTopics => builder.add_unique_topics(),
            Scenario::SeedChurn => builder.add_seed_churn(),
            Scenario::ManySeeds => builder.add_many_seeds(),
            Scenario::ConsecutiveIds | Scenario::SharedLowBits | Scenario::MultipleIds => {
                builder.add_extreme_ids();
            }
        }
        builder.script
    }
}

struct ScriptBuilder<'a> {
    script: Script,
    graph: &'a Arc<Graph>,
    config: &'a WorkloadConfig,
    random: Random,
}

impl ScriptBuilder<'_> {
    fn scale_size(&self, size: u64) -> u64 {
        size * self.config.scenario_size_percent / 100
    }

    fn add_phase(
        &mut self,
        time_ms: Range<u64>,
        keys: Range<u64>,
        generate: impl Fn(&Graph, u64) -> GeneratedEvent + Send + Sync + 'static,
    ) {
        let graph = Arc::clone(self.graph);
        let generate = Box::new(move |key| generate(&graph, key));
        self.script.phases.push(Phase {
            keys,
            time_ms,
            generate,
        });
    }

    fn add_event(&mut self, time_ms: u64, key: u64, event: GeneratedEvent) {
        self.add_phase(time_ms..time_ms, key..key + 1, move |_, _| event);
    }

    fn add_celebrity(&mut self) {
        let celebrity = self.graph.get_core_id(CELEBRITY_RANK);
        let get_id = |graph: &Graph, key| graph.get_unlinked_id(CELEBRITY_RANK, key);
        self.add_phase(
            START_MS..20_000,
            0..self.scale_size(1_000_000),
            move |graph, key| Follow((get_id(graph, key), celebrity)),
        );
        for (key, time_ms) in (0..).zip((20_000..END_MS).step_by(500)) {
            let edge = (celebrity, get_id(self.graph, key));
            self.add_event(time_ms, key, Follow(edge));
            self.add_event(time_ms + 250, key, Unfollow(edge));
        }
    }

    fn add_bulk_follower(&mut self) {
        let get_edge = |graph: &Graph, key| {
            (
                graph.get_core_id(BULK_FOLLOWER_RANK),
                graph.get_unlinked_id(BULK_FOLLOWER_RANK, key),
            )
        };
        let following_count = self.scale_size(500_000);
        let step_size = self.scale_size(100);
        self.add_phase(START_MS..20_000, 0..following_count, move |graph, key| {
            Follow(get_edge(graph, key))
        });
        for (step, time_ms) in (0..).zip((20_000..END_MS).step_by(100)) {
            let get_keys =
                |first_key| first_key + step * step_size..first_key + (step + 1) * step_size;
            self.add_phase(time_ms..time_ms + 50, get_keys(0), move |graph, key| {
                Unfollow(get_edge(graph, key))
            });
            self.add_phase(
                time_ms + 50..time_ms + 100,
                get_keys(following_count),
                move |graph, key| Follow(get_edge(graph, key)),
            );
        }
    }

    fn add_path(&mut self, is_ring: bool) {
        let length = self.scale_size(100_000);
        let edge_count = if is_ring { length } else { length - 1 };
        self.add_structure(edge_count, length / 2..length / 2 + 1, move |key| {
            (key, (key + 1) % length)
        });
    }

    /// Every eighth account is on the trunk, and the seven after it form a binary tree there.
    fn add_tree(&mut self) {
        let edge_count = self.scale_size(100_000) - 1;
        let cut_key = edge_count / 16 * 8 + 7;
        self.add_structure(edge_count, cut_key..cut_key + 1, |key| {
            let (trunk, offset) = (key / 8 * 8, key % 8 + 1);
            (
                if offset == 8 {
                    trunk
                } else {
                    trunk + offset / 2
                },
                key + 1,
            )
        });
    }

    /// The first half of the keys are the downward edges, row by row; the rest lead rightward.
    fn add_mesh(&mut self) {
        let side = self.scale_size(300 * 300).isqrt();
        let downward_count = side * (side - 1);
        let cut_start = (side - 1) / 2 * side;
        self.add_structure(
            2 * downward_count,
            cut_start..cut_start + side,
            move |key| match key.checked_sub(downward_count) {
                None => (key, key + side),
                Some(index) => {
                    let source = index + index / (side - 1);
                    (source, source + 1)
                }
            },
        );
    }

    /// Builds a structure of new accounts, attaches its account 0 to the giant community, removes
    /// the edges `cut_keys`, detaches it and deletes the rest, each at one instant.
    fn add_structure(
        &mut self,
        edge_count: u64,
        cut_keys: Range<u64>,
        get_endpoints: impl Fn(u64) -> (u64, u64) + Copy + Send + Sync + 'static,
    ) {
        let get_edge = move |graph: &Graph, key| {
            let (source, target) = get_endpoints(key);
            (graph.get_scenario_id(source), graph.get_scenario_id(target))
        };
        let unfollow = move |graph: &Graph, key| Unfollow(get_edge(graph, key));
        let attachment = (
            self.graph.get_core_id(ATTACHMENT_RANK),
            self.graph.get_scenario_id(0),
        );
        self.add_phase(START_MS..START_MS, 0..edge_count, move |graph, key| {
            Follow(get_edge(graph, key))
        });
        self.add_event(18_000, 0, Follow(attachment));
        self.add_phase(26_000..26_000, cut_keys.clone(), unfollow);
        self.add_event(34_000, 0, Unfollow(attachment));
        self.add_phase(42_000..42_000, 0..cut_keys.start, unfollow);
        self.add_phase(42_000..42_000, cut_keys.end..edge_count, unfollow);
    }

    fn add_toggle(&mut self, time_ms: Range<u64>, edge: Edge) {
        for time_ms in time_ms.step_by(200) {
            self.add_event(time_ms, 0, Follow(edge));
            self.add_event(time_ms + 100, 0, Unfollow(edge));
        }
    }

    fn add_second_community(&mut self) {
        let edge_count = self.config.edge_count / 4;
        let graph = Graph::new(
            edge_count,
            IdScheme::Timestamp { start_ms: 1 << 41 },
            self.random,
        );
        // Unpopular accounts keep the change of rank small beside the change of community.
        self.add_toggle(
            START_MS..END_MS,
            (
                self.graph.get_core_id(self.graph.core_count / 2),
                graph.get_core_id(graph.core_count / 2),
            ),
        );
        self.script.extra_graph = Some((Arc::new(graph), edge_count));
    }

    /// Each level's degree is just low enough for one edge to draw an account into the core of the
    /// giant community, so the single edge to the top account could move the whole tree.
    fn add_bot_tree(&mut self) {
        let fan_outs = [self.scale_size(200).max(1), 50, 3, 3, 3];
        let edge_count = fan_outs
            .iter()
            .rev()
            .fold(0, |below, fan_out| fan_out * (below + 1));
        // The account `key + 1` follows its parent. Accounts are numbered level by level.
        let get_edge = move |graph: &Graph, key: u64| {
            let (mut parents, mut fan_outs) = (0..1, fan_outs.iter());
            let parent = loop {
                let fan_out = fan_outs.next().expect("key is below edge_count");
                let children = parents.end..parents.end + (parents.end - parents.start) * fan_out;
                if key + 1 < children.end {
                    break parents.start + (key + 1 - children.start) / fan_out;
                }
                parents = children;
            };
            (
                graph.get_scenario_id(key + 1),
                graph.get_scenario_id(parent),
            )
        };
        let attachment = (
            self.graph.get_scenario_id(0),
            self.graph.get_core_id(CELEBRITY_RANK),
        );
        self.add_phase(START_MS..20_000, 0..edge_count, move |graph, key| {
            Follow(get_edge(graph, key))
        });
        self.add_toggle(20_000..40_000, attachment);
        self.add_phase(40_000..END_MS, 0..edge_count, move |graph, key| {
            Unfollow(get_edge(graph, key))
        });
    }

    /// The top account has a twentieth of the accounts as followers, and the rival a fifth.
    fn add_rival_hub(&mut self) {
        let keys = 0..self.scale_size(self.graph.core_count / 5).max(1);
        let get_edge =
            |graph: &Graph, key| (graph.get_scenario_id(key + 1), graph.get_scenario_id(0));
        for start_ms in [START_MS, 30_000] {
            let [middle_ms, end_ms] = [start_ms + 10_000, start_ms + 20_000];
            self.add_phase(start_ms..middle_ms, keys.clone(), move |graph, key| {
                Follow(get_edge(graph, key))
            });
            self.add_phase(middle_ms..end_ms, keys.clone(), move |graph, key| {
                Unfollow(get_edge(graph, key))
            });
        }
    }

    /// Deletes the newest initial edges; the standard stream deletes the oldest.
    fn add_mass_deletion(&mut self) {
        let end = self.graph.prefix_length;
        self.add_phase(
            START_MS..START_MS + 500,
            end - self.config.edge_count / 5..end,
            |graph, key| Unfollow(graph.get_sequence_edge(key)),
        );
    }

    fn add_topic_spike(&mut self) {
        let message_count = 24 * 10 * self.config.events_per_second;
        self.add_messages(20_000, message_count, None, |_, _| {
            Topics::from_fn(1, |_| Topic(TOPIC_COUNT))
        });
    }

    fn add_dominant_author(&mut self) {
        let message_count = 2 * 30 * self.config.events_per_second;
        let (author, drift_random) = (self.graph.get_core_id(CELEBRITY_RANK), self.random);
        self.add_messages(40_000, message_count, Some(author), move |_, random| {
            Topics::sample(random, 0, drift_random)
        });
    }

    fn add_unique_topics(&mut self) {
        self.add_messages(40_000, self.scale_size(1_000_000), None, |key, _| {
            Topics::from_fn(3, |index| Topic(TOPIC_COUNT + 3 * key + index))
        });
    }

    /// Adds messages until `end_ms`, by `author` or else by the authors of the standard stream.
    fn add_messages(
        &mut self,
        end_ms: u64,
        message_count: u64,
        author: Option<u64>,
        get_topics: impl Fn(u64, Random) -> Topics + Send + Sync + 'static,
    ) {
        let random = self.random;
        self.script.is_sheddable = true;
        self.add_phase(START_MS..end_ms, 0..message_count, move |graph, key| {
            let random = random.derive_indexed(key);
            let author = author.unwrap_or_else(|| graph.sample_author(graph.prefix_length, random));
            Message(author, get_topics(key, random))
        });
    }

    /// Returns the ranks of `count` accounts, or of all that are available, that are not seeds.
    fn select_seed_ranks(&self, count: u64) -> Range<u64> {
        let first_rank = self.graph.core_count / 2;
        first_rank..(first_rank + count).min(self.graph.core_count)
    }

    fn add_seed_churn(&mut self) {
        for (rank, time_ms) in self
            .select_seed_ranks(40)
            .zip((START_MS..END_MS).step_by(1000))
        {
            let account = self.graph.get_core_id(rank);
            self.add_event(time_ms, rank, AddSeed(account));
            self.add_event(time_ms + 500, rank, RemoveSeed(account));
        }
    }

    fn add_many_seeds(&mut self) {
        let ranks = self.select_seed_ranks(self.scale_size(10_000));
        self.add_phase(START_MS..START_MS, ranks.clone(), |graph, rank| {
            AddSeed(graph.get_core_id(rank))
        });
        self.add_phase(35_000..35_000, ranks, |graph, rank| {
            RemoveSeed(graph.get_core_id(rank))
        });
    }

    fn add_extreme_ids(&mut self) {
        let hub = self.graph.get_core_id(ATTACHMENT_RANK);
        let edges = [(0, u64::MAX), (hub, 0), (u64::MAX, hub)];
        let topics = Topics::from_fn(1, Topic);
        let messages = [Message(0, topics), Message(u64::MAX, topics)];
        let cycle = edges
            .map(Follow)
            .into_iter()
            .chain(messages)
            .chain(edges.map(Unfollow))
            .cycle();
        for (time_ms, event) in (START_MS..END_MS).step_by(500).zip(cycle) {
            self.add_event(time_ms, 0, event);
        }
    }
}

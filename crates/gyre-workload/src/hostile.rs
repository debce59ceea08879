//! Valid traffic that aims at the job's thresholds, and at the most work per byte.
//!
//! An episode builds components of one shape, lets some of their accounts post, moves those
//! accounts between communities in consecutive batches, and then removes its edges.

use gyre_model::{AccountId, Event, MAX_TOPIC_BYTES, mix};

use crate::graph::Edge;
use crate::random::Random;

/// The sizes at which a component becomes a cluster or stops being one, a root changes its class,
/// or a hub gets a core.
const THRESHOLD_SIZES: [u64; 9] = [3, 16, 256, 512, 1024, 4096, 16_384, 32_768, 65_536];

/// Short topics, those on both sides of the limit for inline storage, and the longest.
const TOPIC_LENGTHS: [usize; 4] = [1, 22, 23, MAX_TOPIC_BYTES];

const TOPICS_PER_MESSAGE: u64 = 64;

/// The default number of epochs in flight.
const MOVE_COUNT: u64 = 16;

/// An episode has as many bytes of topics per unit of its size.
const TOPIC_BYTES_PER_SIZE: u64 = 256;

#[derive(Clone, Copy, Debug)]
enum Shape {
    Chain,
    Tree,
    Followers,
    Following,
}

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Each component gains or loses its smallest id, which renames it.
    Rename,
    /// All components merge into one, or split again.
    Merge,
    /// Each author leaves its component, or returns.
    Detach,
    /// Each component gains or loses a seed.
    Seed,
}

/// One combination of a shape, a size, topics and a move.
#[derive(Clone, Debug)]
pub struct HostileEpisode {
    shape: Shape,
    component_count: u64,
    component_size: u64,
    /// Whether ids are consecutive, which gives the shortest encoding.
    has_short_ids: bool,
    author_count: u64,
    message_count: u64,
    topic_count: u64,
    topic_length: usize,
    move_kind: Move,
}

fn choose_item<T: Copy>(random: Random, label: &str, items: &[T]) -> T {
    items[random.derive(label).get_below(0, items.len() as u64) as usize]
}

fn create_edge_event((source, target): Edge, is_added: bool) -> Event {
    match is_added {
        true => Event::Follow { source, target },
        false => Event::Unfollow { source, target },
    }
}

impl HostileEpisode {
    /// Returns the episode of `seed`. It has up to `size` accounts, and about 256 times as many bytes
    /// of topics.
    ///
    /// # Panics
    ///
    /// Panics if `size` is less than 4.
    pub fn new(seed: u64, size: u64) -> Self {
        assert!(size >= 4, "size {size} must be at least 4");
        let random = Random::new(seed);
        let sizes = &THRESHOLD_SIZES[..THRESHOLD_SIZES.partition_point(|&limit| limit < size)];
        let component_size = choose_item(random, "size", sizes) + random.get_below(0, 3) - 1;
        let component_count = size / component_size;
        let topic_length = choose_item(random, "topic_length", &TOPIC_LENGTHS);
        let message_bytes = TOPICS_PER_MESSAGE * topic_length.max(8) as u64;
        let shapes = [
            Shape::Chain,
            Shape::Tree,
            Shape::Followers,
            Shape::Following,
        ];
        let moves = [Move::Rename, Move::Merge, Move::Detach, Move::Seed];
        Self {
            shape: choose_item(random, "shape", &shapes),
            component_count,
            component_size,
            has_short_ids: choose_item(random, "ids", &[false, true]),
            author_count: choose_item(random, "authors", &[1, 30, 1000, size]),
            message_count: size * TOPIC_BYTES_PER_SIZE / message_bytes,
            topic_count: choose_item(random, "topics", &[TOPICS_PER_MESSAGE, u64::MAX]),
            topic_length,
            move_kind: choose_item(random, "move", &moves),
        }
    }

    /// Returns the episode's batches in order. They do the most harm in consecutive epochs.
    pub fn generate_batches(&self) -> Vec<Vec<Event>> {
        let messages = (0..self.message_count).map(|index| self.generate_message(index));
        let mut batches = vec![self.generate_graph(true), messages.collect()];
        batches.extend((0..MOVE_COUNT).map(|index| self.generate_move(index % 2 == 0)));
        batches.push(self.generate_graph(false));
        batches
    }

    /// The ids below `component_count` are left for [`Move::Rename`].
    fn get_account(&self, component: u64, member: u64) -> AccountId {
        let index = self.component_count + component * self.component_size + member;
        if self.has_short_ids {
            index
        } else {
            mix(index)
        }
    }

    /// Returns the edge that attaches `member`, which must be positive, to the earlier members.
    fn get_edge(&self, (component, member): (u64, u64)) -> Edge {
        let members = match self.shape {
            Shape::Chain => [member - 1, member],
            Shape::Tree => [member / 2, member],
            Shape::Followers => [member, 0],
            Shape::Following => [0, member],
        };
        members
            .map(|member| self.get_account(component, member))
            .into()
    }

    /// Returns the component and the positive member number of the edge or author `index`.
    fn locate_member(&self, index: u64) -> (u64, u64) {
        let member = 1 + index / self.component_count % (self.component_size - 1);
        (index % self.component_count, member)
    }

    fn generate_edges(&self, edge_count: u64, is_added: bool) -> Vec<Event> {
        (0..edge_count)
            .map(|index| create_edge_event(self.get_edge(self.locate_member(index)), is_added))
            .collect()
    }

    fn generate_graph(&self, is_added: bool) -> Vec<Event> {
        self.generate_edges(self.component_count * (self.component_size - 1), is_added)
    }

    fn generate_message(&self, index: u64) -> Event {
        let (component, member) = self.locate_member(index % self.author_count);
        let numbers = index * TOPICS_PER_MESSAGE..(index + 1) * TOPICS_PER_MESSAGE;
        let format_topic =
            |number| format!("{:01$x}", number % self.topic_count, self.topic_length);
        Event::Message {
            source: self.get_account(component, member),
            topics: numbers.map(format_topic).collect(),
        }
    }

    /// Returns the events of the move, or those that undo it unless it `is_forward`.
    fn generate_move(&self, is_forward: bool) -> Vec<Event> {
        let roots = (0..self.component_count).map(|index| (self.get_account(index, 0), index));
        let change_seed = |(source, _)| match is_forward {
            true => Event::AddSeed { source },
            false => Event::RemoveSeed { source },
        };
        match self.move_kind {
            Move::Rename => roots
                .map(|edge| create_edge_event(edge, is_forward))
                .collect(),
            Move::Merge => roots
                .map(|(root, _)| create_edge_event((root, 0), is_forward))
                .collect(),
            Move::Detach => self.generate_edges(self.author_count, !is_forward),
            Move::Seed => roots.map(change_seed).collect(),
        }
    }
}

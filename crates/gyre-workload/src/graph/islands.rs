//! The long tail of small communities. Each island is a random tree.

use crate::random::Random;

/// The islands of one size.
#[derive(Clone, Copy, Default)]
struct SizeClass {
    size: u64,
    first_island: u64,
    first_member: u64,
    first_edge: u64,
}

/// Islands whose members are numbered consecutively from 0.
pub(super) struct Islands {
    size_classes: Vec<SizeClass>,
    pub island_count: u64,
    pub member_count: u64,
    pub edge_count: u64,
    random: Random,
}

impl Islands {
    /// Creates islands with at most `max_member_count` members in all. The number of islands of
    /// size `s` is proportional to about `s^-3`.
    pub fn new(max_member_count: u64, random: Random) -> Self {
        let mut size_classes = Vec::new();
        let mut next = SizeClass {
            size: 2,
            ..SizeClass::default()
        };
        loop {
            // Each class takes a third of the remaining members and is 1.5 times as large.
            let island_count = (max_member_count - next.first_member) / 3 / next.size;
            if island_count == 0 {
                break;
            }
            size_classes.push(next);
            next = SizeClass {
                size: next.size * 3 / 2,
                first_island: next.first_island + island_count,
                first_member: next.first_member + island_count * next.size,
                first_edge: next.first_edge + island_count * (next.size - 1),
            };
        }
        Self {
            size_classes,
            island_count: next.first_island,
            member_count: next.first_member,
            edge_count: next.first_edge,
            random,
        }
    }

    /// Returns the source and target member of the edge `edge_index`.
    pub fn get_edge(&self, edge_index: u64) -> (u64, u64) {
        let class = self.find_size_class(|class| class.first_edge <= edge_index);
        let ordinal = edge_index - class.first_edge;
        let root = class.first_member + ordinal / (class.size - 1) * class.size;
        let child = 1 + ordinal % (class.size - 1);
        (
            root + child,
            root + self.random.get_below(edge_index, child),
        )
    }

    /// Returns the first member of the island `island_index`.
    pub fn get_root(&self, island_index: u64) -> u64 {
        let class = self.find_size_class(|class| class.first_island <= island_index);
        class.first_member + (island_index - class.first_island) * class.size
    }

    fn find_size_class(&self, starts_before: impl Fn(&SizeClass) -> bool) -> &SizeClass {
        &self.size_classes[self.size_classes.partition_point(starts_before) - 1]
    }
}

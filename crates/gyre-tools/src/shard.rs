//! One machine's part of a job that several machines share.

use std::fmt;
use std::str::FromStr;

/// Shard `index` of `count`, written `index/count`. It owns the items congruent to `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn owns(self, item: u64) -> bool {
        item % self.count == self.index
    }

    /// Returns this shard's items among `0..item_count`.
    pub fn select_items(self, item_count: u64) -> impl Iterator<Item = u64> + Clone + Send {
        (self.index..item_count).step_by(self.count as usize)
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| {
                Some(Self {
                    index: index.parse().ok()?,
                    count: count.parse().ok()?,
                })
            })
            .filter(|shard| shard.index < shard.count && shard.count <= 10_000)
            .ok_or(
                "expected INDEX/COUNT with INDEX below COUNT and COUNT at most 10000, such as 0/4",
            )
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

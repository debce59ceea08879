//! The partitions that one of several bridges copies.

use std::str::FromStr;

use anyhow::{Context, Result};

/// The partitions whose index modulo `count` is `index`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TopicShard {
    pub index: u16,
    pub count: u16,
}

impl TopicShard {
    pub const WHOLE_TOPIC: Self = Self { index: 0, count: 1 };

    pub fn contains_partition(self, partition: i32) -> bool {
        partition % i32::from(self.count) == i32::from(self.index)
    }
}

impl FromStr for TopicShard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_shard = |(index, count): (&str, &str)| {
            let (index, count) = (index.parse().ok()?, count.parse().ok()?);
            (index < count).then_some(Self { index, count })
        };
        (text.split_once('/').and_then(parse_shard))
            .context("expected INDEX/COUNT with INDEX below COUNT, such as 0/3, 1/3 or 2/3")
    }
}

//! Input events and their limits.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::text_format::id;

/// An account id. Every `u64` is valid.
pub type AccountId = u64;

/// An epoch number. Epoch 0 holds the initial graph.
pub type Epoch = u64;

/// The maximum size of one request body, in either encoding.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

/// The maximum length of a topic in bytes.
pub const MAX_TOPIC_BYTES: usize = 256;

/// The maximum number of topics in a message, duplicates included.
pub const MAX_TOPICS_PER_MESSAGE: usize = 64;

/// An input event that owns its data.
///
/// It serializes to one line of the JSON Lines input format. To read user input, call
/// [`parse_json_lines`](crate::parse_json_lines), which checks the limits and reports better errors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// Adds the edge `source -> target`.
    Follow {
        /// The follower.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
        /// The followed account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        target: AccountId,
    },
    /// Removes the edge `source -> target`.
    Unfollow {
        /// The follower.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
        /// The followed account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        target: AccountId,
    },
    /// Records a message.
    Message {
        /// The author.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
        /// The topics. A repeated topic counts once.
        topics: Vec<String>,
    },
    /// Adds an account to the seed set.
    AddSeed {
        /// The seed.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
    },
    /// Removes an account from the seed set.
    RemoveSeed {
        /// The seed.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
    },
    /// Removes every edge to or from an account, and removes it from the seeds. Its messages stay.
    DeleteAccount {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        source: AccountId,
    },
}

impl Event {
    /// Returns whether `account` is the source or the target.
    pub fn involves_account(&self, account: AccountId) -> bool {
        match *self {
            Self::Follow { source, target } | Self::Unfollow { source, target } => {
                source == account || target == account
            }
            Self::Message { source, .. }
            | Self::AddSeed { source }
            | Self::RemoveSeed { source }
            | Self::DeleteAccount { source } => source == account,
        }
    }
}

/// An [`Event`] that changes the edges or the seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants mirror those of `Event`")]
pub enum GraphEvent {
    Follow {
        source: AccountId,
        target: AccountId,
    },
    Unfollow {
        source: AccountId,
        target: AccountId,
    },
    AddSeed {
        source: AccountId,
    },
    RemoveSeed {
        source: AccountId,
    },
    DeleteAccount {
        source: AccountId,
    },
}

impl GraphEvent {
    /// Returns whether the event can change the seed set.
    pub fn is_seed_event(self) -> bool {
        !matches!(self, Self::Follow { .. } | Self::Unfollow { .. })
    }
}

impl From<GraphEvent> for Event {
    fn from(event: GraphEvent) -> Self {
        match event {
            GraphEvent::Follow { source, target } => Self::Follow { source, target },
            GraphEvent::Unfollow { source, target } => Self::Unfollow { source, target },
            GraphEvent::AddSeed { source } => Self::AddSeed { source },
            GraphEvent::RemoveSeed { source } => Self::RemoveSeed { source },
            GraphEvent::DeleteAccount { source } => Self::DeleteAccount { source },
        }
    }
}

/// The topics of a message exceed a limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TopicError {
    /// There are more than [`MAX_TOPICS_PER_MESSAGE`] topics.
    #[error("\"topics\" must have at most {MAX_TOPICS_PER_MESSAGE} elements")]
    TooMany,
    /// A topic is empty or longer than [`MAX_TOPIC_BYTES`].
    #[error("\"topics\"[{index}] must have 1 to {MAX_TOPIC_BYTES} bytes, got {byte_count}")]
    InvalidLength {
        /// The index of the topic in its message.
        index: usize,
        /// The length of the topic.
        byte_count: usize,
    },
}

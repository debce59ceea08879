//! The change feed: the rows that turn one epoch's results into the next one's.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::GroupRow;
use crate::text_format::id;
use crate::{AccountId, TopicCount};

/// The last line of `GET /v1/epochs/{epoch}/changes`. A reply without it is truncated.
pub const END_OF_CHANGES: &str = r#"{"end":true}"#;

/// One row of an epoch's changes.
///
/// An account without edges is its own community, and an account has rank 0 until a row says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", tag = "type", rename_all = "snake_case")]
pub enum Change {
    /// A new version of the job starts at this epoch. Discard all rows; the following ones start
    /// from empty results, as those of epoch 0 do.
    Reset,
    /// Moves all members of a community. An epoch's renames apply first, and simultaneously.
    Rename {
        /// The name at the previous epoch.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        previous_community: AccountId,
        /// The name that most of those members have now; ties go to the smaller one.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
    },
    /// An account has gained its first edge.
    Added {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        account: AccountId,
    },
    /// Moves an account whose community is wrong after the renames.
    Membership {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        account: AccountId,
        /// Its community at the previous epoch. It equals `community` if only a rename has moved it.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        previous_community: AccountId,
        /// Its community now.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
    },
    /// An account has lost its last edge.
    Removed {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        account: AccountId,
    },
    /// The scale of `rank_units` has changed.
    Rescale {
        /// The new value.
        units_per_seed: u64,
    },
    /// The rank of an account has changed by at least `min_rank_change` units.
    Rank {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        account: AccountId,
        /// Its rank at the previous epoch.
        previous_rank_units: u64,
        /// Its rank now.
        rank_units: u64,
    },
    /// Replaces the topics of a community. Renames do not move topics.
    Trending {
        /// The community.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
        /// Its `top_k` topics. An empty list deletes them.
        trending: Vec<TopicCount>,
    },
    /// Replaces a group of a view. Size 0 deletes it.
    Group {
        /// The view's name.
        view: String,
        /// The group.
        #[serde(flatten)]
        row: GroupRow,
    },
    /// A view has begun or ceased to overflow. Deleting a view ends its overflow.
    Overflow {
        /// The view's name.
        view: String,
        /// Whether it overflows now.
        overflow: bool,
    },
    /// A named result has lost a row. It precedes the additions with the same key.
    ResultRemoved(ChangedRow),
    /// A named result has gained a row.
    ResultAdded(ChangedRow),
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// The derived function buffers the fields of a tagged enum, which raw JSON does not support. So it
/// parses only the variants without a [`ChangedRow`].
impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Tag {
            r#type: String,
        }

        let json = Box::<RawValue>::deserialize(deserializer)?;
        let tag = Tag::deserialize(&*json).map_err(Error::custom)?;
        match tag.r#type.as_str() {
            "result_removed" => ChangedRow::deserialize(&*json).map(Self::ResultRemoved),
            "result_added" => ChangedRow::deserialize(&*json).map(Self::ResultAdded),
            _ => Self::deserialize(&*json),
        }
        .map_err(Error::custom)
    }
}

/// A row that a named result has gained or lost.
///
/// The key and value are JSON text, because [`serde_json::Value`] rounds 128-bit integers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangedRow {
    /// The result's name.
    pub result: String,
    /// The key.
    #[schema(value_type = Value)]
    pub key: Box<RawValue>,
    /// The value.
    #[schema(value_type = Value)]
    pub value: Box<RawValue>,
}

impl PartialEq for ChangedRow {
    fn eq(&self, other: &Self) -> bool {
        self.result == other.result
            && self.key.get() == other.key.get()
            && self.value.get() == other.value.get()
    }
}

impl Eq for ChangedRow {}

/// The changes that a client asks for. The default has all but those of single ranks and of views.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSelection {
    /// [`Self::SOCIAL_RESULTS`], [`Self::VIEWS`] or named results. An empty list selects all but the views.
    pub results: Vec<String>,
    /// The least change of `rank_units` within an epoch that has a row. It must be positive.
    pub min_rank_change: Option<u64>,
}

impl ChangeSelection {
    /// The names of the built-in results.
    pub const SOCIAL_RESULTS: [&str; 3] = ["communities", "rank", "trending"];

    /// The name that selects all views.
    pub const VIEWS: &str = "views";

    /// Returns whether the views are selected, which they are only by name.
    pub fn includes_views(&self) -> bool {
        !self.results.is_empty() && self.includes(Self::VIEWS)
    }

    /// Returns whether the result `name` is selected.
    pub fn includes(&self, name: &str) -> bool {
        self.results.is_empty() || self.results.iter().any(|result| result == name)
    }
}

#[cfg(test)]
mod tests {
    use crate::Summary;
    use crate::api::CompleteEvent;

    #[test]
    fn changes_of_an_event_preserve_128_bit_integers() {
        let row = format!(
            r#""result":"a","key":{},"value":[{}]"#,
            u128::MAX,
            i128::MIN
        );
        let changes = format!(
            r#"[{{"type":"reset"}},{{"type":"result_removed",{row}}},{{"type":"result_added",{row}}}]"#
        );
        let summary = serde_json::to_string(&Summary::new(1, Default::default())).unwrap();
        let json = summary.replacen('{', &format!(r#"{{"changes":{changes},"#), 1);
        let event: CompleteEvent = serde_json::from_str(&json).unwrap();
        assert_eq!(serde_json::to_string(&event.changes).unwrap(), changes);
    }
}

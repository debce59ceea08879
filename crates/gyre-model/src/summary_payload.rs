//! The social job's output for one epoch, as the metadata group stores it.
//!
//! A payload is a version byte and a `postcard` value. A job that extends the social job appends its own
//! output, which the decoder ignores.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AccountId, CommunityRow, Digests, RankRow, SummaryContent, TopicCount, ViewSummary};

const FORMAT_VERSION: u8 = 2;

/// What a digest beside a summary covers. It is stored by index, so a new one goes last.
///
/// Each is a wrapping sum, and depends on neither the order of events nor the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StateDigest {
    /// The sum of `mix(mix(target) + (mix(source) >> 32))` over the edges.
    Edges,
    /// The sum of `mix(account)` over the seeds.
    Seeds,
}

/// The digests of one epoch. An epoch lacks those that the release that stored it did not have.
pub type StateDigests = BTreeMap<StateDigest, u64>;

/// A summary, and the digests that are committed with it. The API does not show those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SummaryPayload {
    /// The summary.
    pub content: SummaryContent,
    /// The digests.
    pub state_digests: StateDigests,
    /// The views that are defined at the epoch, in order of name.
    pub views: Vec<ViewSummary>,
}

/// A stored summary cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum SummaryDecodeError {
    /// The payload is empty or has a format version that this build cannot read.
    #[error("summary format version is {0:?}, expected 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(Option<u8>),
    /// The payload is truncated or corrupt.
    #[error("malformed summary: {0}")]
    Malformed(String),
}

/// Version 2. Ids and topics rarely change, so the log compresses them better apart from the numbers.
#[derive(Serialize, Deserialize)]
struct Columns<'a> {
    totals: Totals,
    rank_units: Vec<u64>,
    /// The size and the topics' counts of each community.
    community_counts: Vec<(u64, Vec<u64>)>,
    accounts: Vec<AccountId>,
    #[serde(borrow)]
    community_topics: Vec<(AccountId, Vec<&'a str>)>,
    state_digests: StateDigests,
    views: Vec<ViewSummary>,
}

/// Version 1, which releases up to 0.3.0 stored.
#[derive(Deserialize)]
struct Rows {
    totals: Totals,
    top_ranks: Vec<(AccountId, u64, f64)>,
    top_communities: Vec<CommunityTuple>,
}

/// The name, the size and the topics of a community.
type CommunityTuple = (AccountId, u64, Vec<(String, u64)>);

/// The numbers of a [`SummaryContent`] that are in no list.
type Totals = [u64; 9];

/// Returns the fields of `content` in the order of [`Totals`].
fn get_totals_mut(content: &mut SummaryContent) -> [&mut u64; 9] {
    let Digests {
        communities,
        rank,
        trending,
    } = &mut content.digests;
    [
        &mut content.event_count,
        &mut content.edge_count,
        &mut content.account_count,
        &mut content.community_count,
        &mut content.units_per_seed,
        &mut content.total_rank_units,
        communities,
        rank,
        trending,
    ]
}

fn build_content(
    totals: Totals,
    ranks: impl Iterator<Item = (AccountId, u64)>,
    communities: impl Iterator<Item = CommunityTuple>,
) -> SummaryContent {
    let mut content = SummaryContent::default();
    for (field, total) in get_totals_mut(&mut content).into_iter().zip(totals) {
        *field = total;
    }
    for (account, units) in ranks {
        (content.top_ranks).push(RankRow::new(account, units, content.total_rank_units));
    }
    for (community, size, topics) in communities {
        let trending = (topics.into_iter())
            .map(|(topic, count)| TopicCount { topic, count })
            .collect();
        content.top_communities.push(CommunityRow {
            community,
            size,
            trending,
        });
    }
    content
}

fn decode_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, SummaryDecodeError> {
    postcard::from_bytes(body).map_err(|error| SummaryDecodeError::Malformed(error.to_string()))
}

impl SummaryPayload {
    /// Returns the versioned binary payload.
    pub fn encode(mut self) -> Vec<u8> {
        let totals = get_totals_mut(&mut self.content).map(|total| *total);
        let ranks = self.content.top_ranks.iter();
        let (accounts, rank_units) = ranks.map(|row| (row.account, row.rank_units)).unzip();
        let (community_topics, community_counts) = (self.content.top_communities.iter())
            .map(|row| {
                let entries = row.trending.iter();
                let (topics, counts) = entries.map(|entry| (&*entry.topic, entry.count)).unzip();
                ((row.community, topics), (row.size, counts))
            })
            .unzip();
        let columns = Columns {
            totals,
            rank_units,
            community_counts,
            accounts,
            community_topics,
            state_digests: self.state_digests,
            views: self.views,
        };
        postcard::to_vec(&(FORMAT_VERSION, columns)).expect("a summary must be serializable")
    }

    /// Decodes the result of [`encode`](Self::encode) in this or an earlier release.
    ///
    /// # Errors
    ///
    /// Returns [`SummaryDecodeError`] if `payload` is corrupt or of an unknown version.
    pub fn decode(payload: &[u8]) -> Result<Self, SummaryDecodeError> {
        match payload {
            [1, body @ ..] => {
                let rows: Rows = decode_body(body)?;
                let ranks =
                    (rows.top_ranks.into_iter()).map(|(account, units, _)| (account, units));
                Ok(Self {
                    content: build_content(rows.totals, ranks, rows.top_communities.into_iter()),
                    ..Self::default()
                })
            }
            [FORMAT_VERSION, body @ ..] => {
                let columns: Columns = decode_body(body)?;
                let ranks = columns.accounts.into_iter().zip(columns.rank_units);
                let communities = (columns.community_topics.into_iter())
                    .zip(columns.community_counts)
                    .map(|((community, topics), (size, counts))| {
                        let topics = topics.into_iter().map(str::to_owned).zip(counts);
                        (community, size, topics.collect())
                    });
                Ok(Self {
                    content: build_content(columns.totals, ranks, communities),
                    state_digests: columns.state_digests,
                    views: columns.views,
                })
            }
            _ => Err(SummaryDecodeError::UnsupportedVersion(
                payload.first().copied(),
            )),
        }
    }

    /// Returns the digest of the views' definitions. It is 0 without views.
    pub fn sum_view_definitions(&self) -> u64 {
        (self.views.iter().map(|view| view.definition_hash)).fold(0, u64::wrapping_add)
    }

    /// Returns whether the views' definitions, and every state digest that both this payload and
    /// `other` have, are equal.
    pub fn has_same_state(&self, other: &Self) -> bool {
        self.sum_view_definitions() == other.sum_view_definitions()
            && (self.state_digests.iter()).all(|(subject, digest)| {
                (other.state_digests.get(subject)).is_none_or(|other_digest| other_digest == digest)
            })
    }
}

impl SummaryContent {
    /// Returns the encoded [`SummaryPayload`] with this content and no state digests.
    pub fn encode(&self) -> Vec<u8> {
        let payload = SummaryPayload {
            content: self.clone(),
            ..SummaryPayload::default()
        };
        payload.encode()
    }

    /// Returns the content of an encoded [`SummaryPayload`].
    ///
    /// # Errors
    ///
    /// See [`SummaryPayload::decode`].
    pub fn decode(payload: &[u8]) -> Result<Self, SummaryDecodeError> {
        SummaryPayload::decode(payload).map(|payload| payload.content)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_is_read_without_state_digests_and_survives_version_2() {
        let totals: Totals = [1, 2, 3, 4, 5, 80, 7, 8, 9];
        let communities = vec![(11u64, 12u64, vec![("a", 14u64), ("b", 13)])];
        let stored = (1u8, totals, vec![(10u64, 20u64, 0.25f64)], communities);
        let old_payload = SummaryPayload::decode(&postcard::to_vec(&stored).unwrap()).unwrap();
        let expected_content = serde_json::json!({
            "event_count": 1, "edge_count": 2, "account_count": 3, "community_count": 4,
            "units_per_seed": 5, "total_rank_units": 80,
            "digests": {"communities": "0000000000000007", "rank": "0000000000000008", "trending": "0000000000000009"},
            "top_ranks": [{"account": "10", "rank_units": 20, "rank": 0.25}],
            "top_communities": [{"community": "11", "size": 12, "trending": [{"topic": "a", "count": 14}, {"topic": "b", "count": 13}]}],
        });
        assert_eq!(
            serde_json::to_value(&old_payload.content).unwrap(),
            expected_content
        );

        let [payload, other_payload] = [1, 2].map(|digest| SummaryPayload {
            state_digests: [(StateDigest::Edges, u64::MAX), (StateDigest::Seeds, digest)].into(),
            ..old_payload.clone()
        });
        assert_eq!(
            SummaryPayload::decode(&payload.clone().encode()).unwrap(),
            payload
        );
        assert!(payload.has_same_state(&old_payload) && old_payload.has_same_state(&payload));
        assert!(!payload.has_same_state(&other_payload));
    }
}

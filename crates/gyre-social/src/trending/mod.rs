//! Trending topics: the most mentioned topics of each community in a sliding window of epochs.
//!
//! Messages are counted per [`Group`](crate::communities::Group), not per community, so a merge or
//! split of large communities moves no counts. The default group, which has most authors, is counted
//! as a topic's total minus the other groups, so its mentions cause no count changes.
//!
//! Each step is one exchange after the previous one:
//!
//! | Step | Partitioned by | State |
//! |---|---|---|
//! | `mentions` | input partition | the epochs that had messages |
//! | `totals` | topic | the ids of topics, and their counts per epoch |
//! | `resolve` | input partition | |
//! | `authors` | author, or input partition for a `frequent` one | the window of mentions |
//! | `counts` | topic | count per group and topic |
//! | `lists` | community name | each community's top topics, with history |
//! | `summary` | worker 0 | the digest and the largest communities' topics |

mod author_table;
mod author_topics;
mod authors;
mod changes;
mod count_change;
mod count_table;
mod counts;
mod dictionary;
mod expiring_records;
mod frequent;
mod horizon;
mod lists;
mod mentions;
mod query;
mod ranking;
mod resolve;
mod segment;
mod summary;
mod topic;
mod totals;
mod window;

pub use author_topics::TopicTally;
use gyre_dataflow::{Dataflow, Stream};
use gyre_model::TrendingSettings;
pub(crate) use horizon::MentionHorizon;
pub(crate) use query::TopicCopy;
pub use query::{TrendingHandler, export_page, get_topics};
pub use summary::TrendingSummary;

use self::author_topics::MentionHandler;
use crate::communities::Communities;
use crate::graph::GraphOutput;

/// The outputs of the trending dataflow on one worker.
pub struct Trending {
    /// On worker 0, one record in each epoch that may have changed it.
    pub summary: Stream<TrendingSummary>,
    /// Answers [`get_topics`] and [`export_page`].
    pub handler: TrendingHandler,
    pub(crate) mentions: MentionHandler,
}

/// Adds the trending operators to `dataflow`.
pub fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    communities: &Communities,
    settings: &TrendingSettings,
) -> Trending {
    let mentions = mentions::build(dataflow, settings.window_epochs);
    let horizon = MentionHorizon::default();
    let totals = totals::build(
        &mentions.requests,
        &mentions.expirations,
        &graph.totals,
        &horizon,
    );
    let packets = resolve::build(&mentions.mentions, &totals.replies);
    let authors = authors::build(&mentions, &packets, communities, &horizon);
    let (partial_lists, digest_changes) =
        counts::build(&totals, &authors, communities, settings.top_k);
    let (top_lists, store) = lists::build(&partial_lists, &communities.summary, settings.top_k);
    let summary = summary::build(&top_lists, &digest_changes, &communities.summary);
    horizon.add_operator(dataflow);
    Trending {
        summary,
        handler: TrendingHandler(store),
        mentions: MentionHandler {
            windows: authors.windows,
            topics: totals.store,
            horizon,
            window_epochs: settings.window_epochs,
            worker_count: dataflow.worker_count(),
        },
    }
}

//! Queries about trending topics: each worker's answers and the readers that ask for them.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Epoch, QueryError, QueryHandler, QueryTransport, codec};
use gyre_model::api::ExportLine;
use gyre_model::{AccountId, TopicCount};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::lists::{ListStore, TopicList};
use super::topic::{RankedTopic, keep_first, to_topic_counts};
use crate::remote::query_worker;

/// The number of communities in one page of an export.
const EXPORT_PAGE_LENGTH: usize = 16_384;

/// The bytes of topics at which a page ends early.
const EXPORT_PAGE_BYTES: usize = 4 << 20;

/// Both requests are answered with a `Vec<TopicList>`.
#[derive(Serialize, Deserialize)]
enum Request {
    GetTopics(AccountId),
    Export { after: Option<AccountId> },
}

/// Answers one worker's trending queries.
#[derive(Clone)]
pub struct TrendingHandler(pub(super) Rc<RefCell<ListStore>>);

impl QueryHandler for TrendingHandler {
    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch
            .ok_or_else(|| QueryError::Invalid("trending has no provisional results".to_owned()))?;
        let store = self.0.borrow();
        let lists = match codec::decode(request)? {
            Request::GetTopics(name) => {
                let topics = store
                    .history
                    .get(epoch, &name)
                    .or_else(|| store.current.get(&name));
                Vec::from_iter(topics.map(|topics| (name, topics)))
            }
            Request::Export { after } => list_page(&store, epoch, after),
        };
        Ok(codec::encode(&lists))
    }
}

fn list_page(
    store: &ListStore,
    epoch: Epoch,
    after: Option<AccountId>,
) -> Vec<(AccountId, &Vec<RankedTopic>)> {
    let mut lists: HashMap<&AccountId, _> = store.current.iter().collect();
    for previous_lists in store.history.iterate_after(epoch).rev() {
        lists.extend(previous_lists.iter().map(|(name, topics)| (name, topics)));
    }
    let mut page: Vec<_> = (lists.into_iter())
        .filter(|&(&name, topics)| after < Some(name) && !topics.is_empty())
        .map(|(&name, topics)| (name, topics))
        .collect();
    keep_first(&mut page, EXPORT_PAGE_LENGTH);
    if let Some(last_index) = find_page_end(page.iter().map(|(_, topics)| *topics)) {
        page.truncate(last_index + 1);
    }
    page
}

/// Returns the index of the list that fills a page, if one of `lists` does.
fn find_page_end<'a>(lists: impl Iterator<Item = &'a Vec<RankedTopic>>) -> Option<usize> {
    let mut byte_count = 0;
    lists.zip(1..).position(|(topics, list_count)| {
        let lengths = topics.iter().map(|entry| entry.topic.as_bytes().len());
        byte_count += lengths.sum::<usize>();
        list_count == EXPORT_PAGE_LENGTH || byte_count >= EXPORT_PAGE_BYTES
    })
}

/// Returns the top topics at `epoch` of the community whose name is `community`.
pub async fn get_topics(
    transport: &impl QueryTransport,
    epoch: Epoch,
    community: AccountId,
) -> Result<Vec<TopicCount>, QueryError> {
    let worker = transport.partitioner().worker_for(community);
    let lists: Vec<TopicList> = query_worker(
        transport,
        worker,
        Some(epoch),
        &Request::GetTopics(community),
    )
    .await?;
    Ok(lists
        .first()
        .map(|list| to_topic_counts(&list.topics))
        .unwrap_or_default())
}

/// Returns the lines of `worker`'s communities with topics whose names follow `after`, and the
/// value of `after` for the next page, if there may be one.
pub async fn export_page(
    transport: &impl QueryTransport,
    epoch: Epoch,
    worker: usize,
    after: Option<AccountId>,
) -> Result<(Vec<ExportLine>, Option<AccountId>), QueryError> {
    let lists: Vec<TopicList> =
        query_worker(transport, worker, Some(epoch), &Request::Export { after }).await?;
    let last_index = find_page_end(lists.iter().map(|list| &list.topics));
    let next_after = last_index.map(|index| lists[index].community);
    let to_line = |list: &TopicList| ExportLine::Community {
        community: list.community,
        trending: to_topic_counts(&list.topics),
    };
    Ok((lists.iter().map(to_line).collect(), next_after))
}

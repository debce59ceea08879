//! Queries about trending topics: each worker's answers and the readers that ask for them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;

use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler, QueryTransport, codec};
use gyre_model::api::ExportLine;
use gyre_model::{AccountId, TopicCount};
use serde::{Deserialize, Serialize};

use super::lists::{ListStore, TopicList};
use super::topic::{RankedTopic, to_topic_counts};
use crate::accounts::Chunk;
use crate::remote::query_worker;

/// The number of communities in one page of an export.
const EXPORT_PAGE_LENGTH: usize = if cfg!(test) { 4 } else { 512 };

/// The bytes of topics at which a page ends early.
const EXPORT_PAGE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Replies with at most one [`TopicList`].
    GetTopics(AccountId),
    /// Replies with a [`Chunk`] of [`TopicList`]s.
    Export { after: Option<AccountId> },
}

/// Answers one worker's trending queries.
#[derive(Clone)]
pub struct TrendingHandler(pub(super) Rc<RefCell<ListStore>>);

impl QueryHandler for TrendingHandler {
    fn classify_request(&self, _: Epoch, request: &[u8]) -> QueryClass {
        match codec::decode(request) {
            Ok(Request::Export { .. }) => QueryClass::Export,
            _ => QueryClass::Point,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch
            .ok_or_else(|| QueryError::Invalid("trending has no provisional results".to_owned()))?;
        let store = self.0.borrow();
        Ok(match codec::decode(request)? {
            Request::GetTopics(name) => {
                let topics = store
                    .history
                    .get(epoch, &name)
                    .or_else(|| store.current.get(&name));
                codec::encode(&Vec::from_iter(topics.map(|topics| (name, topics))))
            }
            Request::Export { after } => codec::encode(&list_page(&store, epoch, after)),
        })
    }
}

/// One worker's topics in an [export copy](crate::export_copy).
#[derive(Debug, Default)]
pub(crate) struct TopicCopy {
    /// The encoded replies by their `after`.
    pages: BTreeMap<Option<AccountId>, Box<[u8]>>,
    next_after: Option<AccountId>,
}

impl TopicCopy {
    /// Copies the next page of the readable `epoch`. Returns `false` if none was left.
    pub fn copy_page(&mut self, source: &TrendingHandler, epoch: Epoch) -> bool {
        if self.pages.contains_key(&self.next_after) {
            return false;
        }
        let store = source.0.borrow();
        let page = list_page(&store, epoch, self.next_after);
        (self.pages).insert(self.next_after, codec::encode(&page).into());
        self.next_after = page.1;
        true
    }

    /// Answers a request of the export. All pages must have been copied.
    pub fn answer_request(&self, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let Request::Export { after } = codec::decode(request)? else {
            return Err(QueryError::Invalid(
                "a copy answers only exports".to_owned(),
            ));
        };
        // Where a page ends depends on later epochs, so `after` may lie within one.
        let (_, page) = (self.pages.range(..=after).next_back()).expect("a page starts at None");
        let mut page: Chunk<TopicList, AccountId> = codec::decode(page)?;
        page.0.retain(|list| Some(list.community) > after);
        Ok(codec::encode(&page))
    }
}

/// Returns the lists at `epoch` of some communities after `after`, and the next value of `after`.
fn list_page(
    store: &ListStore,
    epoch: Epoch,
    after: Option<AccountId>,
) -> Chunk<(AccountId, &Vec<RankedTopic>), AccountId> {
    let range = (
        after.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    );
    let names = store.names.iterate_keys(range).take(EXPORT_PAGE_LENGTH);
    let mut lists = Vec::from_iter(names.map(|name| (name, store.current.get(&name))));
    let last_name = lists.last().map(|list| list.0);
    for changes in store.history.iterate_after(epoch).rev() {
        let [start, end] = [after, last_name.max(after)]
            .map(|name| changes.partition_point(|it| Some(it.0) <= name));
        for (name, topics) in &changes[start..end] {
            if let Ok(index) = lists.binary_search_by_key(name, |list| list.0) {
                lists[index].1 = Some(topics);
            }
        }
    }
    let next_after = last_name.filter(|_| lists.len() == EXPORT_PAGE_LENGTH);
    let (mut page, mut byte_count) = (Vec::new(), 0);
    for (name, topics) in lists {
        let Some(topics) = topics.filter(|topics| !topics.is_empty()) else {
            continue;
        };
        page.push((name, topics));
        let lengths = topics.iter().map(|entry| entry.topic.as_bytes().len());
        byte_count += lengths.sum::<usize>();
        if byte_count >= EXPORT_PAGE_BYTES {
            return (page, Some(name));
        }
    }
    (page, next_after)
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
    let (lists, next_after): Chunk<TopicList, AccountId> =
        query_worker(transport, worker, Some(epoch), &Request::Export { after }).await?;
    let to_line = |list: &TopicList| ExportLine::Community {
        community: list.community,
        trending: to_topic_counts(&list.topics),
    };
    Ok((lists.iter().map(to_line).collect(), next_after))
}

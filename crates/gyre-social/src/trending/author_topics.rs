//! The topics that some accounts have used in the window of a recent epoch.
//!
//! The workers keep expired mentions back to their [`MentionHorizon`]. The reader takes earlier ones
//! from the input log, which it needs only shortly after a restore or the definition of the first view.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::ops::Range;
use std::rc::Rc;

use futures::future::try_join_all;
use gyre_dataflow::{Epoch, QueryError, QueryHandler, QueryTransport, codec};
use gyre_model::api::TopicAuthors;
use gyre_model::{AccountId, EventBatch};
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::horizon::MentionHorizon;
use super::topic::{Topic, TopicId};
use super::totals::TopicStore;
use super::window::{MentionCursor, Window};
use crate::job::{Part, PartTransport};
use crate::remote::{MAX_LOOKUP_COUNT, query_keys, query_worker};

/// The most mentions that one request lists.
const MAX_MENTION_COUNT: usize = 1 << 13;

/// The most distinct pairs of an author and a topic in one query.
const MAX_PAIR_COUNT: usize = 1 << 20;

/// The most bytes of distinct topics in one query.
const MAX_TOPIC_BYTES: usize = 32 << 20;

/// The memory of a pair in two hash tables that double, and of its topic's id.
const BYTES_PER_PAIR: usize = 120;

/// The memory of a topic in a list and in a hash table that double, apart from two copies of its text.
const BYTES_PER_TOPIC: usize = 200;

/// Where a listing continues: at this position among all pairs of an account and a window, and at this mention.
type Cursor = (usize, Option<MentionCursor>);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Replies with a [`MentionPage`].
    ListMentions(Vec<AccountId>, Cursor),
    /// Replies with the [`MentionPage::expired_epochs`] and the text, if any, of each of the first ids.
    GetTopics(Vec<TopicId>),
}

#[derive(Serialize, Deserialize)]
struct MentionPage {
    /// The author, the topic and the epoch of mentions up to the queried epoch.
    mentions: Vec<(AccountId, TopicId, Epoch)>,
    next: Option<Cursor>,
    /// The start of the queried window. Its mentions may be missing, and their ids reassigned.
    expired_epochs: Range<Epoch>,
}

/// Answers one worker's requests of [`TopicTally::read_window`].
pub(crate) struct MentionHandler {
    pub(super) windows: Vec<Rc<RefCell<Window>>>,
    pub(super) topics: Rc<RefCell<TopicStore>>,
    pub horizon: MentionHorizon,
    pub(super) window_epochs: Epoch,
    pub(super) worker_count: usize,
}

impl MentionHandler {
    fn list_mentions(
        &self,
        accounts: &[AccountId],
        (start, mut cursor): Cursor,
        epochs: Range<Epoch>,
        mentions: &mut Vec<(AccountId, TopicId, Epoch)>,
    ) -> Option<Cursor> {
        let pairs = itertools::iproduct!(accounts, &self.windows);
        for (position, (&account, window)) in pairs.enumerate().skip(start) {
            let window = window.borrow();
            let all_mentions = window.iterate_mentions(account, cursor.take());
            for (mention, topic) in all_mentions
                .skip_while(|(mention, _)| mention.epoch >= epochs.end)
                .take_while(|(mention, _)| mention.epoch >= epochs.start)
            {
                if mentions.len() == MAX_MENTION_COUNT {
                    return Some((position, Some(mention)));
                }
                mentions.push((account, topic, mention.epoch));
            }
        }
        None
    }
}

impl QueryHandler for MentionHandler {
    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch.ok_or(QueryError::Invalid("the query needs an epoch".to_owned()))?;
        let get_start = |epoch: Epoch| (epoch + 1).saturating_sub(self.window_epochs);
        let first_epoch = get_start(self.horizon.get_epoch().max(epoch)).min(epoch + 1);
        let expired_epochs = get_start(epoch)..first_epoch;
        Ok(match codec::decode(request)? {
            Request::ListMentions(accounts, cursor) => {
                let mut mentions = Vec::new();
                let next =
                    self.list_mentions(&accounts, cursor, first_epoch..epoch + 1, &mut mentions);
                codec::encode(&MentionPage {
                    mentions,
                    next,
                    expired_epochs,
                })
            }
            Request::GetTopics(ids) => {
                let dictionary = &self.topics.borrow().dictionary;
                let find_topic =
                    |id: &TopicId| dictionary.find_topic_at(id.get_index(self.worker_count), epoch);
                let topics = ids.iter().take(MAX_LOOKUP_COUNT).map(find_topic);
                codec::encode(&Vec::from_iter(
                    topics.map(|topic| (&expired_epochs, topic)),
                ))
            }
        })
    }
}

/// Counts the distinct authors of each topic among some accounts.
pub struct TopicTally<'a> {
    /// In ascending order.
    accounts: Vec<AccountId>,
    /// The number of each topic, and its count of authors.
    topics: HashMap<Vec<u8>, (usize, u64)>,
    topic_byte_count: usize,
    budget: TallyBudget<'a>,
    pairs: HashSet<(AccountId, usize)>,
    expired_epochs: Range<Epoch>,
}

struct TallyBudget<'a> {
    reserve_bytes: &'a (dyn Fn(usize) -> bool + Sync),
    reserved_bytes: usize,
}

impl TallyBudget<'_> {
    /// Checks the limits of a tally of this size, and reserves its memory.
    fn check_limits(
        &mut self,
        pair_count: usize,
        topic_count: usize,
        topic_byte_count: usize,
    ) -> Result<(), QueryError> {
        if pair_count > MAX_PAIR_COUNT || topic_byte_count > MAX_TOPIC_BYTES {
            return Err(QueryError::Invalid(format!(
                "the members' topics exceed {MAX_PAIR_COUNT} pairs of an author and a topic or \
                 {MAX_TOPIC_BYTES} bytes; narrow the view's condition"
            )));
        }
        let byte_count =
            pair_count * BYTES_PER_PAIR + topic_count * BYTES_PER_TOPIC + 2 * topic_byte_count;
        let missing_bytes = byte_count.saturating_sub(self.reserved_bytes);
        self.reserved_bytes += missing_bytes;
        ((self.reserve_bytes)(missing_bytes).then_some(())).ok_or(QueryError::Overloaded)
    }
}

impl<'a> TopicTally<'a> {
    /// Counts the messages of the ascending `accounts` in the window of `epoch` that the workers have.
    /// The caller must [add](Self::add_batch) the batches of [`Self::get_expired_epochs`].
    ///
    /// `reserve_bytes` is called with each increase of the tally's memory. If it returns `false`, the
    /// tally fails with [`QueryError::Overloaded`].
    pub async fn read_window(
        transport: &impl QueryTransport,
        epoch: Epoch,
        accounts: Vec<AccountId>,
        reserve_bytes: &'a (dyn Fn(usize) -> bool + Sync),
    ) -> Result<Self, QueryError> {
        let mut budget = TallyBudget {
            reserve_bytes,
            reserved_bytes: 0,
        };
        let (part, worker_count) = (Part::Mentions, transport.partitioner().worker_count());
        let transport = &PartTransport { transport, part };
        let (mut newest_epochs, mut expired_epochs) = (HashMap::<_, Epoch>::new(), 0..0);
        let mut record_expiry = |epochs: Range<Epoch>| {
            expired_epochs = epochs.start..epochs.end.max(expired_epochs.end);
        };
        // Any worker can have the mentions of a frequent author.
        for accounts in accounts.chunks(MAX_LOOKUP_COUNT) {
            let mut cursors = Vec::from_iter((0..worker_count).map(|worker| (worker, (0, None))));
            while !cursors.is_empty() {
                let read_page = |(worker, cursor)| async move {
                    let request = Request::ListMentions(accounts.to_vec(), cursor);
                    let page: MentionPage =
                        query_worker(transport, worker, Some(epoch), &request).await?;
                    Ok::<_, QueryError>((worker, page))
                };
                let pages = try_join_all(std::mem::take(&mut cursors).into_iter().map(read_page));
                for (worker, page) in pages.await? {
                    for (author, id, epoch) in page.mentions {
                        let newest_epoch = newest_epochs.entry((author, id.0)).or_default();
                        *newest_epoch = epoch.max(*newest_epoch);
                    }
                    budget.check_limits(newest_epochs.len(), 0, 0)?;
                    cursors.extend(page.next.map(|cursor| (worker, cursor)));
                    record_expiry(page.expired_epochs);
                }
            }
        }
        let mut ids = Vec::from_iter(newest_epochs.keys().map(|&(_, id)| TopicId(id)));
        ids.sort_unstable();
        ids.dedup();
        let (mut topics, mut byte_count) = (Vec::new(), 0);
        for ids in ids.chunks(MAX_LOOKUP_COUNT * worker_count) {
            let get_owner = |id: TopicId| id.get_owner(worker_count);
            let answers: Vec<(_, Option<Topic>)> =
                query_keys(transport, epoch, ids, get_owner, Request::GetTopics).await?;
            for (epochs, topic) in answers {
                record_expiry(epochs);
                byte_count += topic.as_ref().map_or(0, |topic| topic.as_bytes().len());
                topics.push(topic);
            }
            budget.check_limits(newest_epochs.len(), topics.len(), byte_count)?;
        }
        let mut tally = Self {
            accounts,
            topics: HashMap::new(),
            topic_byte_count: 0,
            budget,
            pairs: HashSet::new(),
            expired_epochs,
        };
        for ((author, id), epoch) in newest_epochs {
            if epoch >= tally.expired_epochs.end {
                let topic = &topics[ids.partition_point(|other| other.0 < id)];
                let topic = topic.as_ref().expect("a topic in the window has its id");
                tally.add_mention(author, topic.as_bytes());
            }
        }
        Ok(tally)
    }

    /// Returns the epochs of the window whose messages are not counted yet.
    pub fn get_expired_epochs(&self) -> Range<Epoch> {
        self.expired_epochs.clone()
    }

    fn add_mention(&mut self, author: AccountId, topic: &[u8]) {
        let next_number = self.topics.len();
        let (number, author_count) = self.topics.entry_ref(topic).or_insert((next_number, 0));
        self.topic_byte_count += if *author_count == 0 { topic.len() } else { 0 };
        *author_count += u64::from(self.pairs.insert((author, *number)));
    }

    /// Counts the accounts' messages in `batch`.
    ///
    /// # Errors
    ///
    /// Fails if the tally exceeds its limits.
    pub fn add_batch(&mut self, batch: &EventBatch) -> Result<(), QueryError> {
        for message in batch.messages() {
            if self.accounts.binary_search(&message.source).is_ok() {
                (message.topics).for_each(|topic| self.add_mention(message.source, topic));
                (self.budget).check_limits(
                    self.pairs.len(),
                    self.topics.len(),
                    self.topic_byte_count,
                )?;
            }
        }
        Ok(())
    }

    /// Returns the `top_k` topics with the most authors. Ties go to the smaller bytes.
    pub fn list_top_topics(&self, top_k: usize) -> Vec<TopicAuthors> {
        let topics = (self.topics.iter()).map(|(topic, &(_, count))| (Reverse(count), topic));
        let describe_topic = |(Reverse(author_count), topic): (_, &Vec<u8>)| TopicAuthors {
            topic: String::from_utf8_lossy(topic).into_owned(),
            author_count,
        };
        (itertools::Itertools::k_smallest(topics, top_k).map(describe_topic)).collect()
    }
}

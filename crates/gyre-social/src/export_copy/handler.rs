//! One worker's copies.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler};

use super::{COPY_LIFETIME_EPOCHS, CopyContent, Request};
use crate::accounts::{AccountCopy, AccountHandler};
use crate::job::Part;
use crate::trending::{TopicCopy, TrendingHandler};

/// Bounds the memory of a worker's copies.
fn get_max_copy_count(content: CopyContent) -> usize {
    match content {
        CopyContent::Results => 2,
        CopyContent::Edges => 1,
    }
}

#[derive(Debug)]
struct LocalCopy {
    content: CopyContent,
    expiry_epoch: Epoch,
    accounts: AccountCopy,
    topics: TopicCopy,
    is_filled: bool,
}

/// A worker's copies by id.
#[derive(Clone, Debug, Default)]
pub(crate) struct CopyTable(Rc<RefCell<BTreeMap<u64, LocalCopy>>>);

impl CopyTable {
    /// Drops the copies that nobody has renewed by `epoch`.
    pub fn expire_copies(&self, epoch: Epoch) {
        (self.0.borrow_mut()).retain(|_, copy| copy.expiry_epoch > epoch);
    }
}

/// Answers one worker's requests about copies.
pub(crate) struct CopyHandler {
    pub copies: CopyTable,
    pub accounts: AccountHandler,
    pub trending: TrendingHandler,
}

impl QueryHandler for CopyHandler {
    fn classify_request(&self, _: Epoch, _: &[u8]) -> QueryClass {
        QueryClass::Export
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch.ok_or(QueryError::Invalid("the query needs an epoch".to_owned()))?;
        let (id, request): (u64, Request) = decode(request)?;
        let mut copies = self.copies.0.borrow_mut();
        match (request, copies.get_mut(&id)) {
            (Request::Create(content), None) => {
                let count = copies.values().filter(|it| it.content == content).count();
                if count >= get_max_copy_count(content) {
                    return Err(QueryError::Overloaded);
                }
                let copy = LocalCopy {
                    content,
                    expiry_epoch: epoch + COPY_LIFETIME_EPOCHS,
                    accounts: AccountCopy::new(content),
                    topics: TopicCopy::default(),
                    is_filled: false,
                };
                copies.insert(id, copy);
            }
            (Request::Create(_), Some(_)) => {}
            (Request::Delete, _) => drop(copies.remove(&id)),
            (Request::Renew, Some(copy)) => {
                copy.expiry_epoch = copy.expiry_epoch.max(epoch + COPY_LIFETIME_EPOCHS);
            }
            (Request::Fill, Some(copy)) => {
                if copy.accounts.copy_page(&self.accounts, epoch)
                    || copy.content == CopyContent::Results
                        && copy.topics.copy_page(&self.trending, epoch)
                {
                    return Err(QueryError::Unfinished);
                }
                copy.is_filled = true;
            }
            (Request::Read(request), Some(copy)) if copy.is_filled => {
                return match request.split_last() {
                    Some((&part, request)) if part == Part::Trending as u8 => {
                        copy.topics.answer_request(request)
                    }
                    Some((_, request)) => copy.accounts.answer_request(request),
                    None => Err(QueryError::Invalid("the request is empty".to_owned())),
                };
            }
            _ => {
                let message = "the exported epoch has expired, and the worker has no copy of it";
                return Err(QueryError::Unavailable(message.to_owned()));
            }
        }
        Ok(Vec::new())
    }
}

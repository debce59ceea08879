//! Queries about views: the owner's answers, and the reader that asks for them.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler, QueryTransport, codec};
use gyre_model::api::{
    Change, GroupMemberPage, GroupMembership, GroupPage, GroupRow, MembershipPage,
};
use gyre_model::{AccountId, ViewDefinition, ViewSummary};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::groups::Label;
use super::store::{Key, SharedStore, Value, ViewStore};
use super::{ViewId, get_view_id};
use crate::accounts::Chunk;
use crate::job::{Part, PartTransport};
use crate::remote::query_worker;

/// The most entries in one reply.
const MAX_PAGE_LENGTH: usize = 2048;

type Entry = (Key, Value);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Request {
    /// Replies with the optional [`Value`].
    Get(Key),
    /// Replies with the label and the row of an account's group, if it has one.
    FindGroup(AccountId),
    /// Replies with a [`Chunk`] of at most this many entries of the key's table. A [`Key::Label`] has
    /// the name of the group.
    List(Key, usize),
    /// Replies with a [`Chunk`] of the rows at the previous epoch, from this name on.
    ListPreviousGroups(AccountId),
    /// Like `ListPreviousGroups`, at the epoch.
    ListGroups(AccountId),
    /// Like `ListGroups`, for the changed rows. A deleted one has size 0.
    ListChangedGroups(AccountId),
}

/// Answers the queries about the views that one worker owns.
pub(crate) struct ViewHandler(pub(super) SharedStore);

impl QueryHandler for ViewHandler {
    fn classify_request(&self, _: Epoch, request: &[u8]) -> QueryClass {
        match codec::decode::<(ViewId, Request)>(request) {
            Ok((_, Request::Get(_) | Request::FindGroup(_))) => QueryClass::Point,
            Ok((_, Request::List(..))) | Err(_) => QueryClass::Page,
            Ok(_) => QueryClass::Changes,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch
            .ok_or_else(|| QueryError::Invalid("views have no provisional results".to_owned()))?;
        let ((view, request), store) = (codec::decode::<(ViewId, _)>(request)?, self.0.borrow());
        let get_value = |key| store.get(epoch, (view, key));
        let get_account = |key| get_value(key)?.get_account();
        let get_row = |name| get_value(Key::Group(name))?.get_row();
        let list_page = |epoch, start: Key, limit: usize| {
            let (start, last) = ((view, start), (view, start.get_last()));
            let (entries, next) =
                store.list_page(epoch, start, last, limit.clamp(1, MAX_PAGE_LENGTH));
            let entries = entries.into_iter().map(|((_, key), value)| (key, value));
            (entries, next.map(|(_, key)| key))
        };
        let list_groups = |epoch, start| {
            let (entries, next) = list_page(epoch, Key::Group(start), MAX_PAGE_LENGTH);
            let rows = Vec::from_iter(entries.filter_map(|(_, value)| value.get_row()));
            codec::encode(&(rows, next.map(Key::get_account)))
        };
        Ok(match request {
            Request::Get(key) => codec::encode(&get_value(key)),
            Request::FindGroup(account) => {
                let find_group = |label| Some((label, get_row(get_account(Key::Name(label))?)?));
                codec::encode(&get_account(Key::Label(account)).and_then(find_group))
            }
            Request::List(start, limit) => {
                let (entries, next) = list_page(epoch, start, limit);
                let entries = Vec::from_iter(entries);
                let get_name_key = |entry: &Entry| match entry {
                    (Key::Label(_), Value::Account(label)) => Some(Key::Name(*label)),
                    _ => None,
                };
                let name_keys = Vec::from_iter(entries.iter().map_while(get_name_key));
                if name_keys.is_empty() {
                    return Ok(codec::encode(&(entries, next)));
                }
                let names = find_first_values(&store, epoch, view, &name_keys);
                let next = entries.get(names.len()).map(|entry| entry.0).or(next);
                let entries =
                    (entries.iter().zip(names)).filter_map(|(entry, name)| Some((entry.0, name?)));
                codec::encode(&(Vec::from_iter(entries), next))
            }
            Request::ListPreviousGroups(start) => list_groups(epoch.saturating_sub(1), start),
            Request::ListGroups(start) => list_groups(epoch, start),
            Request::ListChangedGroups(start) => {
                let changes = store.iterate_changed_keys(epoch, (view, Key::Group(start)));
                let keys = changes.map_while(|key| match key {
                    (changed_view, key @ Key::Group(_)) if changed_view == view => Some(key),
                    _ => None,
                });
                let keys = Vec::from_iter(keys.take(MAX_PAGE_LENGTH + 1));
                let page_keys = &keys[..keys.len().min(MAX_PAGE_LENGTH)];
                let values = find_first_values(&store, epoch, view, page_keys);
                let describe_group = |(key, value): (&Key, Option<Value>)| {
                    let row = value.and_then(|value| value.get_row());
                    row.unwrap_or_else(|| create_deletion(key.get_account()))
                };
                let next = keys.get(values.len()).map(|key| key.get_account());
                let rows = Vec::from_iter(keys.iter().zip(values).map(describe_group));
                codec::encode(&(rows, next))
            }
        })
    }
}

/// Returns the values at `epoch` of as many leading `keys` as one request may look up, and at least one.
fn find_first_values(
    store: &ViewStore,
    epoch: Epoch,
    view: ViewId,
    mut keys: &[Key],
) -> Vec<Option<Value>> {
    loop {
        let sorted_keys = Vec::from_iter(keys.iter().map(|&key| (view, key)).sorted().dedup());
        if sorted_keys.len() <= 1 || store.is_lookup_short(epoch, &sorted_keys) {
            let values = store.find_values(epoch, &sorted_keys);
            let get_value = |key| values[sorted_keys.partition_point(|it| it.1 < key)].clone();
            return keys.iter().copied().map(get_value).collect();
        }
        keys = &keys[..keys.len() / 2];
    }
}

fn create_deletion(group: AccountId) -> GroupRow {
    GroupRow {
        group,
        ..GroupRow::default()
    }
}

/// Reads one view at one epoch. Unless a method takes summaries, the view must be defined there and must
/// not overflow, which the epoch's [`ViewSummary`] tells.
pub struct ViewReader<'a, T> {
    transport: &'a T,
    name: &'a str,
    epoch: Epoch,
}

impl<T> Clone for ViewReader<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for ViewReader<'_, T> {}

impl<'a, T: QueryTransport> ViewReader<'a, T> {
    /// Creates a reader of the view `name` at `epoch`.
    pub fn new(transport: &'a T, name: &'a str, epoch: Epoch) -> Self {
        Self {
            transport,
            name,
            epoch,
        }
    }

    async fn query_owner<Reply: DeserializeOwned>(
        self,
        request: Request,
    ) -> Result<Reply, QueryError> {
        let (transport, view) = (self.transport, get_view_id(self.name));
        let (owner, part) = (transport.partitioner().worker_for(view), Part::Views);
        let transport = PartTransport { transport, part };
        query_worker(&transport, owner, Some(self.epoch), &(view, request)).await
    }

    /// Returns the first `limit` entries from `start` on, without `start` if `is_continued`, and the
    /// account in the last one's key if more follow.
    async fn list_entries(
        self,
        start: Key,
        is_continued: bool,
        limit: usize,
    ) -> Result<Chunk<Entry, AccountId>, QueryError> {
        let (mut entries, mut next_start) = (Vec::<Entry>::new(), Some(start));
        while let Some(key) = next_start.filter(|_| entries.len() <= limit) {
            let request = Request::List(key, (limit - entries.len()).saturating_add(2));
            let page: Vec<Entry>;
            (page, next_start) = self.query_owner(request).await?;
            entries.extend((page.into_iter()).filter(|entry| !(is_continued && entry.0 == start)));
        }
        let has_more = entries.len() > limit;
        entries.truncate(limit);
        let last_entry = entries.last().filter(|_| has_more);
        let next_after = last_entry.map(|entry| entry.0.get_account());
        Ok((entries, next_after))
    }

    /// Returns the definition, also of a view that overflows.
    pub async fn get_definition(self) -> Result<ViewDefinition, QueryError> {
        match self.query_owner(Request::Get(Key::Definition)).await? {
            Some(Value::Definition(definition)) => Ok(*definition),
            _ => Err(QueryError::Invalid(format!(
                "view {:?} is not defined at epoch {}",
                self.name, self.epoch
            ))),
        }
    }

    /// Returns at most `limit` groups, largest first, from the one that follows the group `after`.
    pub async fn list_groups(
        self,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<GroupPage, QueryError> {
        let start = match after {
            None => Key::Order(0, 0),
            Some(name) => match self.query_owner(Request::Get(Key::Group(name))).await? {
                Some(Value::Row(row)) => Key::get_order(&row),
                _ => {
                    return Err(QueryError::Invalid(format!(
                        "after {name} is no group at epoch {}; request all pages at one epoch",
                        self.epoch
                    )));
                }
            },
        };
        let (entries, next_after) = self.list_entries(start, after.is_some(), limit).await?;
        Ok(GroupPage {
            overflow: false,
            groups: entries
                .iter()
                .filter_map(|entry| entry.1.get_row())
                .collect(),
            next_after,
        })
    }

    async fn find_labeled_group(
        self,
        member: AccountId,
    ) -> Result<Option<(Label, GroupRow)>, QueryError> {
        self.query_owner(Request::FindGroup(member)).await
    }

    /// Returns the group of `member`, if it has one.
    pub async fn find_group(self, member: AccountId) -> Result<Option<GroupRow>, QueryError> {
        Ok(self.find_labeled_group(member).await?.map(|(_, row)| row))
    }

    /// Returns at most `limit` ids above `after` in the group of `member`, if it has one.
    pub async fn list_members(
        self,
        member: AccountId,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<Option<GroupMemberPage>, QueryError> {
        let Some((label, row)) = self.find_labeled_group(member).await? else {
            return Ok(None);
        };
        let start = Key::Member(label, after.unwrap_or(0));
        let (entries, next_after) = self.list_entries(start, after.is_some(), limit).await?;
        Ok(Some(GroupMemberPage {
            group: row.group,
            members: entries.iter().map(|entry| entry.0.get_account()).collect(),
            next_after,
        }))
    }

    /// Returns at most `limit` accounts above `after` in all groups.
    pub async fn list_accounts(
        self,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<MembershipPage, QueryError> {
        let start = Key::Label(after.unwrap_or(0));
        let (entries, next_after) = self.list_entries(start, after.is_some(), limit).await?;
        let accounts = entries.iter().filter_map(|(key, value)| {
            let (group, account) = (value.get_account()?, key.get_account());
            Some(GroupMembership { group, account })
        });
        Ok(MembershipPage {
            overflow: false,
            accounts: accounts.collect(),
            next_after,
        })
    }

    /// Streams the rows that turn the view of the `previous` epoch into the `current` one. A summary is
    /// `None` where the view is not defined.
    pub fn stream_changes(
        self,
        previous: Option<&ViewSummary>,
        current: Option<&ViewSummary>,
    ) -> impl Stream<Item = Result<Vec<Change>, QueryError>> + use<'a, T> {
        let [did_overflow, overflow] =
            [previous, current].map(|view| view.is_some_and(|view| view.overflow));
        let [had_groups, has_groups] =
            [previous, current].map(|view| view.is_some_and(|view| view.totals.group_count > 0));
        let build_request = match (had_groups, has_groups) {
            (true, true) => Request::ListChangedGroups,
            (true, false) => Request::ListPreviousGroups,
            (false, _) => Request::ListGroups,
        };
        let read_page = move |start: Option<AccountId>| async move {
            let Some(start) = start else { return Ok(None) };
            let (rows, next): Chunk<GroupRow, _> = self.query_owner(build_request(start)).await?;
            let describe_row = |row: GroupRow| Change::Group {
                view: self.name.to_owned(),
                row: if has_groups {
                    row
                } else {
                    create_deletion(row.group)
                },
            };
            Ok(Some((rows.into_iter().map(describe_row).collect(), next)))
        };
        let view = self.name.to_owned();
        let overflow_row =
            (overflow != did_overflow).then(|| Ok(vec![Change::Overflow { view, overflow }]));
        let is_changed = previous.map(|view| view.totals) != current.map(|view| view.totals);
        let start = (is_changed && (had_groups || has_groups)).then_some(0);
        let pages = stream::try_unfold(start, read_page);
        stream::iter(overflow_row).chain(pages.into_stream())
    }
}

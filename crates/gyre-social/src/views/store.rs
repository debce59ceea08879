//! The groups of the views that one worker owns, for queries about recent epochs.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Context, DecodeError, Input, Iteration, Operator, StateWriter, Stream};
use gyre_model::api::GroupRow;
use gyre_model::{AccountId, ViewDefinition};
use serde::{Deserialize, Serialize};

use super::ViewId;
use super::groups::Label;
use super::versioned_map::{AssignmentBuffer, ChangeRun, VersionedMap};

/// An entry of one view. Each variant is a sorted table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Key {
    Definition,
    /// The row of the group with this name.
    Group(AccountId),
    /// The row of the group with this complement of its size, and this name.
    Order(u64, AccountId),
    /// The name of a group.
    Name(Label),
    /// The label of an account's group.
    Label(AccountId),
    /// A member of a group.
    Member(Label, AccountId),
}

impl Key {
    pub fn get_order(row: &GroupRow) -> Self {
        Self::Order(!row.size, row.group)
    }

    /// Returns the last field, or 0 if there is none.
    pub fn get_account(self) -> AccountId {
        match self {
            Self::Definition => 0,
            Self::Group(account)
            | Self::Order(_, account)
            | Self::Name(account)
            | Self::Label(account)
            | Self::Member(_, account) => account,
        }
    }

    /// Returns the greatest key of the same table, or for a member that of the same group.
    pub fn get_last(self) -> Self {
        match self {
            Self::Definition => self,
            Self::Group(_) => Self::Group(AccountId::MAX),
            Self::Order(..) => Self::Order(u64::MAX, AccountId::MAX),
            Self::Name(_) => Self::Name(Label::MAX),
            Self::Label(_) => Self::Label(AccountId::MAX),
            Self::Member(label, _) => Self::Member(label, AccountId::MAX),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Value {
    Definition(Box<ViewDefinition>),
    Row(GroupRow),
    Account(AccountId),
    Present,
}

impl Value {
    pub fn get_row(&self) -> Option<GroupRow> {
        match self {
            Self::Row(row) => Some(*row),
            _ => None,
        }
    }

    pub fn get_account(&self) -> Option<AccountId> {
        match self {
            Self::Account(account) => Some(*account),
            _ => None,
        }
    }
}

pub(super) type Assignments = AssignmentBuffer<(ViewId, Key), Value>;

/// A part of one epoch's [`Assignments`].
pub(super) type AssignmentRun = ChangeRun<(ViewId, Key), Value>;

pub(super) type ViewStore = VersionedMap<(ViewId, Key), Value>;

pub(super) type SharedStore = Rc<RefCell<ViewStore>>;

/// Builds the store. It runs in every epoch, so that its history expires. Its pointstamp follows that of
/// `last_records`, the last that an epoch without views exchanges, and thus adds no bytes to a round.
pub(super) fn build(assignments: &Stream<AssignmentRun>, last_records: &Stream<()>) -> SharedStore {
    let mut builder = assignments.scope().new_operator("views.store");
    builder.new_input(&last_records.without_records());
    builder.run_every_epoch();
    let store = Rc::new(RefCell::new(VersionedMap::new()));
    let operator = Store {
        assignments: builder.new_input(assignments),
        store: store.clone(),
    };
    builder.build(operator);
    store
}

struct Store {
    assignments: Input<AssignmentRun>,
    store: SharedStore,
}

impl Operator for Store {
    fn run(&mut self, context: &mut Context) {
        (self.store.borrow_mut()).apply_epoch(context.epoch(), self.assignments.take(context));
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.store.borrow_mut().checkpoint(writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.store.borrow_mut().restore(table, key, value)
    }
}

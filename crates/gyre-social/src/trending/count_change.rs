//! The record that tells a topic's owner about mentions outside the default group.

use gyre_dataflow::consolidate_by;
use serde::{Deserialize, Serialize};

use super::topic::TopicId;
use crate::communities::Group;

/// Moves `difference` mentions of `topic` from the default group to `group`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CountChange {
    pub group: Group,
    pub topic: TopicId,
    pub difference: i64,
}

/// Sorts `changes` by group and topic, sums the differences of equal pairs and drops zero sums.
pub(super) fn consolidate_changes(changes: &mut Vec<CountChange>) {
    let length = consolidate_by(
        changes,
        |left, right| (left.group, left.topic).cmp(&(right.group, right.topic)),
        |change| &mut change.difference,
    );
    changes.truncate(length);
}

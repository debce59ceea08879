//! Passes the group of each contracted node down to its accounts, at one round per level.

use gyre_dataflow::{Context, Stream};

use super::MAX_LEVEL;
use super::join::join_by_vertex;
use crate::communities::change::{Change, send_changes_to_vertex};
use crate::communities::labels::Group;
use crate::graph::VertexSpace;

/// Returns the changes to the groups of the accounts in contracted nodes, by account id.
///
/// Both streams are keyed by vertex and name a level. `child_keys` must be on the vertex's worker.
pub(in crate::communities) fn expand_groups(
    node_groups: &Stream<Change<(u8, Group)>>,
    child_keys: &Stream<Change<(u8, u64)>>,
    space: VertexSpace,
) -> Stream<Change<Group>> {
    // A loop would spend a round on each unused level, and an operator without input spends none.
    let levels = (split_by_level(node_groups).into_iter()).zip(split_by_level(child_keys));
    let mut inherited_groups: Option<Stream<_>> = None;
    for (mut groups, child_keys) in levels.rev() {
        if let Some(inherited_groups) = &inherited_groups {
            groups = groups.concat(inherited_groups);
        }
        inherited_groups = Some(join_by_vertex(
            "expand community nodes",
            &send_changes_to_vertex(&groups, space),
            &child_keys,
            |group, key, difference| Some(Change::new(key, group, difference)),
        ));
    }
    inherited_groups.expect("MAX_LEVEL is positive")
}

/// Returns a stream for each level from 1 through [`MAX_LEVEL`].
fn split_by_level<T: Clone + 'static>(changes: &Stream<Change<(u8, T)>>) -> Vec<Stream<Change<T>>> {
    let mut builder = changes.scope().new_operator("split by level");
    let input = builder.new_input(changes);
    let (outputs, streams): (Vec<_>, _) = (0..MAX_LEVEL).map(|_| builder.new_output()).unzip();
    builder.build_stateless(move |context: &mut Context| {
        for change in input.take(context) {
            let (level, value) = change.value;
            outputs[usize::from(level) - 1].send(Change::new(change.key, value, change.difference));
        }
    });
    streams
}

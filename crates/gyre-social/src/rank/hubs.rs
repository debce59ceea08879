//! The fan-outs of hubs, which every worker performs on its own [mirror](crate::graph::Mirrors).

use gyre_dataflow::{Epoch, Increment};
use serde::{Deserialize, Serialize};

use super::step::push_messages;
use crate::graph::{Graph, ListChange, MIN_MIRRORED_DEGREE, Vertex};

/// A hub with fewer changed edges in an epoch sends their messages itself.
const MIN_BROADCAST_CHANGE_COUNT: usize = 64;

/// The edges of a hub that a [`HubMessage`] concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum HubEdges {
    /// Each edge at the end of the epoch gets the difference.
    All,
    /// Each edge that the epoch added gets the difference, and each that it removed loses it.
    Changed,
}

/// One record to every worker in place of one message per edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct HubMessage {
    pub hub: Vertex,
    pub edges: HubEdges,
    pub difference: i64,
}

impl HubMessage {
    /// Returns the messages that this one stands for, for the accounts of `graph`.
    pub fn expand(self, graph: &Graph, epoch: Epoch) -> Vec<Increment> {
        let (space, mirrors) = (graph.space(), graph.mirrors());
        let mut messages = Vec::new();
        match self.edges {
            HubEdges::All => {
                let targets = mirrors.neighbors(self.hub, epoch);
                push_messages(&mut messages, space, &targets, self.difference);
            }
            HubEdges::Changed => {
                if let Some(change) = mirrors.change(self.hub, epoch) {
                    push_messages(&mut messages, space, &change.added, self.difference);
                    push_messages(
                        &mut messages,
                        space,
                        &change.removed,
                        self.difference.wrapping_neg(),
                    );
                }
            }
        }
        messages
    }
}

/// Returns whether `change` is large and the mirrors have the same change.
pub(super) fn should_broadcast_change(change: &ListChange) -> bool {
    change.previous_degree.min(change.degree()) >= MIN_MIRRORED_DEGREE
        && change.added.len() + change.removed.len() >= MIN_BROADCAST_CHANGE_COUNT
}

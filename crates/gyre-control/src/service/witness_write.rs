//! Has the witnesses store each change of the metadata replicas, and replaces witnesses.
//!
//! See [`gyre_log::Witnesses`] for the rule, and [`super::witness_read`] for its other half.

use std::collections::BTreeSet;

use gyre_log::Witnesses;
use gyre_protocol::control::{
    ClusterView, ControlPeerMessage, WitnessRecord, WitnessReply, send_to_peer,
};
use gyre_protocol::{Instant, NodeId, Outbox, Settings};

/// What a leader needs write quorums to confirm.
#[derive(PartialEq)]
struct Goal {
    /// The former and the next witnesses.
    witness_sets: [Witnesses; 2],
    /// The view that they must have stored. `None` checks that they answer, before the change is
    /// proposed, because a proposed one blocks all others until it is stored.
    view_version: Option<u64>,
}

/// A leader's progress toward the next [`WitnessRecord`].
pub(super) struct WitnessWrite {
    goal: Option<Goal>,
    goal_set_at: Instant,
    /// Differs for each goal and leadership, and from the incarnation that identifies reads.
    round_id: u64,
    /// The witnesses that have confirmed `goal`, and the removed nodes, which no read can count on.
    confirmed_nodes: BTreeSet<NodeId>,
    next_request_at: Instant,
}

impl WitnessWrite {
    pub fn new(incarnation: u64, term: u64) -> Self {
        Self {
            goal: None,
            goal_set_at: Instant::ZERO,
            round_id: incarnation.wrapping_add(term << 32),
            confirmed_nodes: BTreeSet::new(),
            next_request_at: Instant::ZERO,
        }
    }

    pub fn record_reply(&mut self, node: NodeId, reply: &WitnessReply) {
        if let Some(goal) = &self.goal
            && reply.round_id == self.round_id
            && reply.history_id.is_some()
            && Some(reply.stored_view_version) >= goal.view_version
        {
            self.confirmed_nodes.insert(node);
        }
    }

    /// Sends the requests that are due for the committed `view`. Returns the record of the next view if
    /// it is to change.
    pub fn poll_record(
        &mut self,
        now: Instant,
        view: &ClusterView,
        settings: &Settings,
        outbox: &mut Outbox,
    ) -> Option<WitnessRecord> {
        if now >= self.next_request_at {
            self.next_request_at = now + settings.heartbeat_interval;
            let goal = find_goal(view);
            if goal != self.goal {
                (self.goal, self.goal_set_at) = (goal, now);
                self.round_id = self.round_id.wrapping_add(1);
                self.confirmed_nodes.clear();
            }
            if self.goal.is_some() {
                self.confirmed_nodes.extend(view.removed_nodes());
            }
            for node in self.list_awaited_nodes() {
                let request = ControlPeerMessage::AskWitness {
                    round_id: self.round_id,
                    view_version: view.version,
                };
                send_to_peer(outbox, NodeId(node), request);
            }
        }
        let has_confirmed = |node| self.confirmed_nodes.contains(&NodeId(node));
        let Goal {
            witness_sets: [former_witnesses, witnesses],
            view_version,
        } = self.goal.take_if(|goal| {
            (goal.witness_sets.iter()).all(|witnesses| witnesses.is_write_quorum(has_confirmed))
        })?;
        self.next_request_at = now;
        Some(WitnessRecord {
            view_version: view_version.unwrap_or(view.version + 1),
            witnesses,
            former_witnesses: view_version.is_none().then_some(former_witnesses),
        })
    }

    /// Gives `next_view`, which follows `view`, the result of [`Self::poll_record`], and starts a change
    /// if it moves a metadata replica.
    pub fn update_view(
        &mut self,
        view: &ClusterView,
        next_view: &mut ClusterView,
        next_record: Option<WitnessRecord>,
    ) {
        let mut record = next_record.unwrap_or_else(|| view.get_witness_record());
        if next_view.metadata_replicas != view.metadata_replicas {
            record.view_version = view.version + 1;
            (record.former_witnesses).get_or_insert_with(|| record.witnesses.clone());
            (self.goal, self.next_request_at) = (None, Instant::ZERO);
        }
        next_view.witness_record = Some(record);
    }

    /// Returns why the metadata group cannot change its voters, if that has lasted for `failure_timeout`.
    pub fn explain_wait(&self, now: Instant, settings: &Settings) -> Option<String> {
        self.goal.as_ref()?.view_version?;
        (now - self.goal_set_at >= settings.failure_timeout).then(|| {
            format!(
                "the metadata group cannot move until more of the nodes {:?} store its placement; \
                 start them, free their disks, or remove them",
                Vec::from_iter(self.list_awaited_nodes())
            )
        })
    }

    fn list_awaited_nodes(&self) -> BTreeSet<gyre_log::NodeId> {
        (self.goal.iter().flat_map(|goal| &goal.witness_sets))
            .flat_map(|witnesses| witnesses.nodes.iter().copied())
            .filter(|&node| !self.confirmed_nodes.contains(&NodeId(node)))
            .collect()
    }
}

fn find_goal(view: &ClusterView) -> Option<Goal> {
    let record = view.get_witness_record();
    if let Some(former_witnesses) = record.former_witnesses {
        return Some(Goal {
            witness_sets: [former_witnesses, record.witnesses],
            view_version: Some(record.view_version),
        });
    }
    let next_witnesses = view.choose_witnesses();
    (next_witnesses != record.witnesses).then_some(Goal {
        witness_sets: [record.witnesses, next_witnesses],
        view_version: None,
    })
}

//! How the metadata leader turns the nodes' files and options into the cluster's settings.
//!
//! Votes are counted against all members, so that no node's absence changes a setting:
//!
//! - The first value of a key, in a new cluster or one that release 0.1.0 stored, is the majority's.
//! - An option changes a key once every member runs with it. A majority suffices to keep history
//!   longer, so that one stale node cannot keep a deletion going.
//! - An option adds a token once every live member, and at least two of three or more, runs with
//!   it, because removing a lost member takes that token.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{ClusterSettings, ClusterView, NodeState, SettingsProposal};
use gyre_protocol::{Instant, NodeId};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The last proposal of each member, with the time until which it counts as a vote.
#[derive(Default)]
pub(super) struct SettingsVote {
    proposals: BTreeMap<NodeId, (Instant, Arc<SettingsProposal>)>,
    next_warning_at: Option<Instant>,
}

/// Has the state recomputed and compared with every summary, because release 0.1.0 did not record
/// which build wrote it. No worker runs before the builds are decided.
fn discard_checkpoint_of_unknown_build(view: &mut ClusterView) {
    if view.committed_checkpoint.take().is_some() {
        tracing::info!("the checkpoint is of an unknown build of the job; recomputing the state");
        (view.generation, view.replay_epoch) = (view.version + 1, None);
        Arc::make_mut(&mut view.deployments)
            .former_generations
            .clear();
    }
}

impl SettingsVote {
    pub fn record_proposal(
        &mut self,
        node: NodeId,
        proposal: Arc<SettingsProposal>,
        expires_at: Instant,
    ) {
        self.proposals.insert(node, (expires_at, proposal));
    }

    /// Returns the view that the proposals ask for, if its settings differ from those of `view`.
    pub fn plan_view(&mut self, now: Instant, view: &ClusterView) -> Option<ClusterView> {
        let is_member = |node: &NodeId| {
            let info = view.nodes.get(node);
            info.is_some_and(|info| info.state != NodeState::Removed)
        };
        self.proposals.retain(|node, _| is_member(node));
        let votes = (self.proposals.iter()).filter(|(_, (expires_at, _))| now < *expires_at);
        let votes = BTreeMap::from_iter(votes.map(|(node, (_, proposal))| (node, &**proposal)));
        let proposals = Vec::from_iter(votes.values().copied());
        if proposals.is_empty() {
            return None;
        }
        let members = view.nodes.keys().filter(|node| is_member(node));
        let member_count = members.clone().count();
        let live_count = members
            .filter(|node| view.is_live(**node) || votes.contains_key(node))
            .count();
        let majority_count = member_count / 2 + 1;
        let token_vote_count = live_count.max(if member_count < 3 { 1 } else { 2 });

        let mut settings = view.settings.as_deref().cloned().unwrap_or_default();
        if !settings.is_final && proposals.len() >= majority_count {
            let contested_keys = settings.adopt_majority_values(&proposals, majority_count);
            settings.is_final = contested_keys.is_empty() || proposals.len() == member_count;
            if !contested_keys.is_empty() && view.settings.as_deref() != Some(&settings) {
                tracing::warn!(
                    ?contested_keys,
                    "the nodes' files have no majority for these settings, so they are unset; \
                     start the other nodes or run `gyre settings set`"
                );
            }
        } else if view.settings.is_none() {
            self.warn_of_missing_votes(now, proposals.len(), member_count);
            return None;
        }
        let mut vote_counts = BTreeMap::<_, usize>::new();
        for proposal in &proposals {
            for option in settings.list_changed_options(proposal) {
                *vote_counts.entry(option).or_default() += 1;
            }
        }
        for ((key, value), vote_count) in vote_counts {
            let required_count = if key.starts_with(ClusterSettings::TOKEN_PREFIX) {
                token_vote_count
            } else if settings.is_retention_extended(key, value) {
                majority_count
            } else {
                member_count
            };
            match vote_count >= required_count {
                true => settings.adopt_agreed_value(key, value),
                false => settings.record_pending_option(key, value),
            }
        }
        if self.proposals.len() == member_count {
            settings.retain_recorded_options(|key, value| {
                (self.proposals.values())
                    .any(|(_, it)| it.option_values.get(key).is_some_and(|it| it == value))
            });
        }
        // A declaration must not replace the build that the majority runs.
        let are_builds_decided = settings.has_job_builds();
        let mut next_view = ClusterView {
            settings: Some(Arc::new(settings)),
            ..view.clone()
        };
        for proposal in proposals.into_iter().filter(|_| are_builds_decided) {
            next_view.add_equivalent_build(proposal);
        }
        if view.list_job_builds(0).is_empty() && !next_view.list_job_builds(0).is_empty() {
            discard_checkpoint_of_unknown_build(&mut next_view);
        }
        if next_view.settings != view.settings {
            Arc::make_mut(next_view.settings.as_mut()?).version += 1;
        }
        (next_view != *view).then_some(next_view)
    }

    fn warn_of_missing_votes(&mut self, now: Instant, vote_count: usize, member_count: usize) {
        if now >= *self.next_warning_at.get_or_insert(now + WARNING_INTERVAL) {
            self.next_warning_at = None;
            tracing::warn!(
                vote_count,
                member_count,
                "the first settings need a majority of the members; start the other nodes, or \
                 run `gyre remove` for those that are lost"
            );
        }
    }
}

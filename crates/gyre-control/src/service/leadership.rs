//! What the Control service does while its node leads the metadata group.

use std::sync::Arc;
use std::time::Duration;

use gyre_log::NotLeader;
use gyre_protocol::control::{
    AdminCommand, ClusterStatus, ClusterView, ControlPeerMessage, ControlReply, NodeReport,
    SettingsProposal, ViewDelta, send_to_peer,
};
use gyre_protocol::input::LogMessage;
use gyre_protocol::{Address, Fatal, Instant, NodeId, Outbox};

use super::ControlService;
use super::commands::CommandTable;
use super::witness_write::WitnessWrite;
use crate::cluster_clock::ClusterTime;
use crate::controller::{Controller, LeaderState};
use crate::metadata::{MetadataCommand, SummaryTail};
use crate::peer_monitor::PeerMonitor;
use crate::settings_vote::SettingsVote;
use crate::tree::Tree;

/// Planning takes time proportional to the cluster's size, so a burst of reports shares one step.
const MIN_PLAN_INTERVAL: Duration = Duration::from_millis(20);

/// The heartbeat intervals for which a [`LogMessage::ThrottleSeals`] is valid. One is sent in each.
const THROTTLE_LIFETIME_HEARTBEATS: u32 = 5;

/// The state of one uninterrupted period of leadership.
pub(super) struct Leadership {
    term: u64,
    history_id: u64,
    controller: Controller,
    pub commands: CommandTable,
    pub witness_write: WitnessWrite,
    /// The summaries as they will be once all proposals are committed.
    proposed_summaries: SummaryTail,
    /// The version of the last view proposed. No other is proposed until it is committed.
    proposed_view_version: u64,
    /// The active generation in that view. Only its summaries are proposed.
    generation: u64,
    settings_vote: SettingsVote,
    max_age_checked_at: Instant,
    planned_at: Instant,
    next_plan_at: Instant,
    next_throttle_at: Instant,
    /// The replica to which the controller wants the leadership transferred.
    next_leader: Option<NodeId>,
}

impl Leadership {
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn history_id(&self) -> u64 {
        self.history_id
    }

    pub fn record_report(&mut self, now: Instant, report: NodeReport, monitor: &mut PeerMonitor) {
        if self.controller.is_new_incarnation(&report) {
            monitor.restart_probe(now, report.node);
        }
        if self.controller.record_report(now, report) {
            self.expedite_plan();
        }
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        self.controller.record_disconnect(node);
    }

    pub fn record_proposal(
        &mut self,
        node: NodeId,
        proposal: Arc<SettingsProposal>,
        expires_at: Instant,
    ) {
        self.settings_vote
            .record_proposal(node, proposal, expires_at);
        self.expedite_plan();
    }

    fn expedite_plan(&mut self) {
        self.next_plan_at = self.next_plan_at.min(self.planned_at + MIN_PLAN_INTERVAL);
    }
}

impl ControlService {
    /// Proposes what is due if this node leads, drives the local replica, and returns the deadline.
    pub(super) fn poll_metadata_group(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
    ) -> Result<Option<Instant>, Fatal> {
        if let Some(mut leadership) = self.leadership.take()
            && self.replica.get_leader_term() == Some(leadership.term)
            && self.propose_commands(now, &mut leadership, outbox).is_ok()
        {
            self.leadership = Some(leadership);
        }
        self.read_witnesses(now, outbox);
        let may_form_group = self.update_activation();
        if self.publisher.is_confirmed() {
            let next_leader = self
                .leadership
                .as_ref()
                .and_then(|leadership| leadership.next_leader);
            self.replica.follow_view(self.feed.view(), next_leader);
        } else {
            let replicas = &self.feed.view().metadata_replicas[..];
            self.replica
                .set_presumed_replicas(may_form_group.then_some(replicas));
        }

        let view_version = self.feed.view().version;
        for read_id in self.replica.poll(now, &mut self.feed, outbox)? {
            self.reads.record_reply(read_id, self.feed.position());
        }
        self.uplink
            .record_raft_leader(now, self.replica.get_leader());
        let term = self.replica.get_leader_term();
        self.leadership
            .take_if(|leadership| Some(leadership.term) != term);
        if let Some(summaries) = self.replica.get_summary_tail() {
            (self.running_clock).follow_summaries(summaries, self.leadership.is_some());
        }
        if let (Some(term), None) = (term, &self.leadership) {
            self.leadership = self.start_leadership(now, term);
            self.announce_leadership(now, outbox);
        }
        self.is_leader_metric.set(self.leadership.is_some().into());

        let Some(leadership) = &mut self.leadership else {
            return Ok(self.replica.get_deadline());
        };
        // The feed proves nothing: it may have a later leader's view with the same version.
        if self.replica.get_applied_view_version() == Some(leadership.proposed_view_version) {
            leadership.commands.record_commit();
        }
        let next_epoch = self.feed.position().next_epoch;
        if let Some(latency) = self.commit_latency.record_commit(now, next_epoch) {
            tracing::warn!(
                ?latency,
                "commits are slow; handing the metadata group over"
            );
            leadership.controller.request_handover();
            let replicas = self.feed.view().metadata_replicas.iter();
            for &node in replicas.filter(|&&node| node != self.context.node_id) {
                send_to_peer(outbox, node, ControlPeerMessage::SlowCommits(latency));
            }
        }
        let interval_factor = leadership.controller.get_interval_factor();
        if interval_factor > 1 && now >= leadership.next_throttle_at {
            let heartbeat_interval = self.context.settings.heartbeat_interval;
            leadership.next_throttle_at = now + heartbeat_interval;
            for &node in &self.feed.view().partitions[0].replicas {
                let message = LogMessage::ThrottleSeals {
                    interval_factor,
                    lifetime: heartbeat_interval * THROTTLE_LIFETIME_HEARTBEATS,
                };
                outbox.send(Address::log(node), message);
            }
        }
        let is_view_committed = self.feed.view().version >= leadership.proposed_view_version;
        let deadline = match self.feed.view().version != view_version {
            true => Some(now),
            false => is_view_committed.then_some(leadership.next_plan_at),
        };
        Ok(deadline
            .into_iter()
            .chain(self.replica.get_deadline())
            .min())
    }

    /// Returns whether this node leads, and its next poll would run a command.
    pub(super) fn has_runnable_command(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            leadership.commands.has_queued_command() && self.is_view_committed(leadership)
        })
    }

    /// Returns whether the last view that `leadership` has proposed is committed.
    fn is_view_committed(&self, leadership: &Leadership) -> bool {
        self.replica.get_applied_view_version() == Some(leadership.proposed_view_version)
    }

    fn announce_leadership(&self, now: Instant, outbox: &mut Outbox) {
        if let Some(root) = self.leadership.as_ref().and(self.get_root(now)) {
            let tree = Tree::new(self.feed.view());
            for node in tree.list_top_nodes().filter(|&node| node != root.leader) {
                send_to_peer(outbox, node, ControlPeerMessage::NewLeader(root));
            }
        }
    }

    /// Returns the cluster's status if this node leads.
    pub(super) fn build_leader_status(&self, now: Instant) -> Option<ClusterStatus> {
        let leadership = self.leadership.as_ref()?;
        let mut status =
            (leadership.controller).build_status(&self.describe_leader(now, leadership)?);
        // The wait matters only once a replica is missing or moving, which is an issue of its own.
        if !status.redundancy_issues.is_empty() {
            let issue = (leadership.witness_write).explain_wait(now, &self.context.settings);
            status.redundancy_issues.splice(..0, issue);
        }
        Some(status)
    }

    /// Returns the state of the rebuild with `generation` if this node leads.
    pub(super) fn describe_rebuild(&self, now: Instant, generation: u64) -> Option<ControlReply> {
        let controller = &self.leadership.as_ref()?.controller;
        let report = controller.describe_rebuild(now, self.feed.view(), generation);
        Some(ControlReply::Rebuild(report))
    }

    fn describe_leader(&self, now: Instant, leadership: &Leadership) -> Option<LeaderState<'_>> {
        Some(LeaderState {
            now,
            leader: self.context.node_id,
            view: self.feed.view(),
            complete_epoch: self.feed.complete_epoch(),
            next_epoch: leadership.proposed_summaries.next_epoch(),
            monitor: &self.monitor,
            min_next_node_id: self.formation_guard.get_min_next_node_id(),
            metadata_health: self.replica.get_health()?,
        })
    }

    /// Returns `None` until the whole log is applied, so that proposals start from its end.
    fn start_leadership(&mut self, now: Instant, term: u64) -> Option<Leadership> {
        let state = self.replica.get_settled_state()?;
        let (history_id, proposed_summaries) = (state.history_id, state.summaries.clone());
        let Some(proposed_view_version) =
            (state.view.as_ref().map(|view| view.version)).filter(|_| history_id != 0)
        else {
            // An imported log has a view, but every import of it starts a history of its own.
            let view = Arc::clone(state.view.as_ref().unwrap_or(&self.initial_view));
            self.replica
                .propose(&MetadataCommand::Initialize {
                    view,
                    history_id: self.context.random_seed.max(1),
                })
                .ok()?;
            return None;
        };
        if proposed_view_version < self.feed.view().version {
            return None;
        }
        tracing::info!(term, "leading the metadata group");
        self.commit_latency.start_leadership(now);
        let (layout, settings) = (Arc::clone(&self.layout), Arc::clone(&self.context.settings));
        Some(Leadership {
            term,
            history_id,
            controller: Controller::new(
                now,
                layout,
                settings,
                self.has_cluster_started,
                self.uplink.get_last_leader(),
            ),
            commands: CommandTable::new(term),
            witness_write: WitnessWrite::new(self.context.incarnation, term),
            proposed_summaries,
            proposed_view_version,
            generation: self.feed.view().generation,
            settings_vote: SettingsVote::default(),
            max_age_checked_at: now,
            planned_at: now,
            next_plan_at: now,
            next_throttle_at: now,
            next_leader: None,
        })
    }

    pub(super) fn get_cluster_time(&self, instant: Instant, now: Instant) -> Option<ClusterTime> {
        (self.cluster_clock).get_time_at(instant, now, &self.context, self.feed.view())
    }

    fn propose_commands(
        &mut self,
        now: Instant,
        leadership: &mut Leadership,
        outbox: &mut Outbox,
    ) -> Result<(), NotLeader> {
        while let Some(summary) = self
            .offers
            .get_summary(leadership.proposed_summaries.next_epoch())
            && summary.generation == leadership.generation
            && !leadership.controller.are_summaries_paused(now)
            && leadership.controller.admit_summary(
                now,
                self.feed.view(),
                summary.payload.len(),
                (summary.epoch).saturating_sub(self.feed.position().next_epoch),
            )
            && let instant = self.seal_times.find_instant(summary.epoch).unwrap_or(now)
            && let Some(seal_time) = self.get_cluster_time(instant, now)
        {
            let record = leadership.proposed_summaries.build_record(
                summary,
                seal_time,
                self.running_clock.get_running_time(),
            );
            leadership.proposed_summaries.append_record(&record);
            self.commit_latency.record_proposal(now, record.epoch);
            #[cfg(feature = "injected-bugs")]
            if gyre_log::injected_bugs::is_injected(
                gyre_log::injected_bugs::InjectedBug::CompleteEarly,
            ) {
                self.feed
                    .record_summary(gyre_protocol::control::EncodedSummary {
                        epoch: record.epoch,
                        sealed_at: record.sealed_at,
                        payload: summary.payload.clone(),
                    });
            }
            self.replica
                .propose(&MetadataCommand::AppendSummary(record))?;
        }
        if let Some(read_id) = self.reads.start_read(now) {
            self.replica.request_read(read_id)?;
        }
        let view_version = self.feed.view().version;
        // A newer view comes from a later leader, whose election this replica has yet to learn of.
        if view_version > leadership.proposed_view_version {
            return Err(NotLeader);
        }
        if !self.is_view_committed(leadership) {
            return Ok(());
        }
        let (view, settings) = (self.feed.view(), &self.context.settings);
        let next_record = (leadership.witness_write).poll_record(now, view, settings, outbox);
        let next_view = self.plan_next_view(now, leadership)?;
        let copy_view = || {
            next_record
                .as_ref()
                .map(|_| ClusterView::clone(self.feed.view()))
        };
        if let Some(mut next_view) = next_view.or_else(copy_view) {
            (leadership.witness_write).update_view(self.feed.view(), &mut next_view, next_record);
            let delta = ViewDelta::between(self.feed.view(), &next_view);
            self.replica
                .propose(&MetadataCommand::ChangeView(Arc::new(delta)))?;
            leadership.proposed_view_version += 1;
            leadership.generation = next_view.generation;
        }
        Ok(())
    }

    /// Returns the view that the oldest queued command or else the controller asks for.
    fn plan_next_view(
        &mut self,
        now: Instant,
        leadership: &mut Leadership,
    ) -> Result<Option<ClusterView>, NotLeader> {
        while let Some((number, command)) = leadership.commands.pop_command(now) {
            let state = self.describe_leader(now, leadership).ok_or(NotLeader)?;
            let outcome = match leadership.controller.plan_command(&state, &command) {
                Ok((next_view, node)) if next_view != *state.view => {
                    leadership.commands.record_proposal(number, node);
                    return Ok(Some(next_view));
                }
                result => result.map(|(_, node)| node),
            };
            leadership.commands.record_outcome(number, outcome);
        }
        if now < leadership.next_plan_at {
            return Ok(None);
        }
        if let Some(next_view) = leadership.settings_vote.plan_view(now, self.feed.view()) {
            return Ok(Some(next_view));
        }
        if let Some(next_view) = self.plan_ambiguous_times(now) {
            return Ok(Some(next_view));
        }
        let state = self.describe_leader(now, leadership).ok_or(NotLeader)?;
        if let Some(epoch) = self.poll_expired_epoch(now, &mut leadership.max_age_checked_at)
            && epoch > state.view.oldest_epoch
            && let command = AdminCommand::PruneBefore(epoch)
            && let Ok((next_view, _)) = leadership.controller.plan_command(&state, &command)
        {
            return Ok(Some(next_view));
        }
        let plan = leadership.controller.plan(&state);
        self.has_cluster_started |= leadership.controller.has_started();
        leadership.next_leader = plan.next_leader;
        leadership.planned_at = now;
        let interval = self.context.settings.heartbeat_interval;
        leadership.next_plan_at = now
            + if plan.probe_targets.is_empty() {
                interval
            } else {
                interval / 4
            };
        for node in plan.probe_targets {
            self.monitor.suspect_node(now, node);
        }
        Ok(plan.next_view)
    }
}

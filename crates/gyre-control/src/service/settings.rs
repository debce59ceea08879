//! A node's part in the cluster's settings: it proposes its own, and adopts the committed ones.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    ClusterSettings, ControlPeerMessage, ControlReply, SettingsProposal, SettingsSource,
    send_to_peer,
};
use gyre_protocol::{Fatal, Instant, NodeId, Outbox};

use super::ControlService;

/// How long a starting node looks for newer settings before it relies on the last known ones. It
/// exceeds the delay with which a new cluster or a single node forms the metadata group.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// How long after its start a node reports the options that have not taken effect.
const OPTION_WARNING_DELAY: Duration = Duration::from_secs(10);

/// A proposal is repeated once per failure timeout, and expires after this many.
const PROPOSAL_LIFETIME_IN_TIMEOUTS: u32 = 3;

/// How often a node repeats a proposal that only shows which recorded options it lacks.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct SettingsAdoption {
    started_at: Instant,
    /// Whether another node has answered a ping, and thereby passed on any newer view.
    pub has_reached_peer: bool,
    pub next_proposal_at: Instant,
    /// The leader's term and the time of the last proposal.
    last_proposal: Option<(u64, Instant)>,
    /// The active binary with which the node's declared build was last compared.
    equivalent_binary: Option<usize>,
    has_checked_options: bool,
}

impl SettingsAdoption {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            has_reached_peer: false,
            next_proposal_at: now,
            last_proposal: None,
            equivalent_binary: None,
            has_checked_options: false,
        }
    }
}

impl ControlService {
    /// Lets the publisher start once the cluster has settings that accept this node's build.
    ///
    /// # Errors
    ///
    /// Fails if the cluster runs another build of the job.
    pub(super) fn adopt_settings(&mut self, now: Instant) -> Result<(), Fatal> {
        let Some(proposal) = &self.context.settings.proposal else {
            self.publisher.accept_settings();
            return Ok(());
        };
        let Some(settings) = &self.feed.view().settings else {
            return Ok(());
        };
        let uptime = now - self.settings_adoption.started_at;
        let is_confirmed = self.publisher.is_confirmed();
        let is_current = is_confirmed || uptime >= CONFIRMATION_TIMEOUT;
        let view = self.feed.view();
        // Until the builds of a user's job are decided, the view lets every node run it.
        let is_first_build_known = !view.list_job_builds(0).is_empty()
            || !view.deployments.binaries.is_empty()
            || proposal.get_value(ClusterSettings::JOB_BUILDS).is_empty();
        let is_declared = proposal.build_declaration.is_some();
        // The stored view may precede an upgrade.
        if let Some(declaration) = &proposal.build_declaration
            && is_confirmed
            && !self.publisher.is_publishing()
            && view.find_unknown_build(proposal).is_some()
            && self.settings_adoption.equivalent_binary != Some(view.get_active_binary_index())
        {
            let index = (declaration.find_equivalent_binary(view)).map_err(Fatal::new)?;
            self.settings_adoption.equivalent_binary = Some(index);
            self.settings_adoption.next_proposal_at = now;
        }
        if is_first_build_known
            && (proposal.is_upgrade && !is_declared || view.find_unknown_build(proposal).is_none())
        {
            self.publisher.accept_settings();
        } else if settings.is_final && is_current && !is_declared && !self.publisher.is_publishing()
        {
            let build = proposal.job_build.as_deref().unwrap_or_default();
            let builds = Vec::from_iter(view.list_job_builds(view.get_current_job_version()));
            return Err(Fatal::new(format_args!(
                "this binary is build {build} of the job, but the cluster runs the builds [{}]; \
                 run one of those, or pass `--accept-build {build}` if this build computes the \
                 same results and stores the same types, or else pass `--upgrade` and deploy it",
                builds.join(",")
            )));
        }
        if is_confirmed
            && uptime >= OPTION_WARNING_DELAY
            && !std::mem::replace(&mut self.settings_adoption.has_checked_options, true)
        {
            warn_of_ignored_options(settings, proposal);
        }
        Ok(())
    }

    /// Sends this node's proposal toward the leader, for as long as it could change the settings.
    pub(super) fn propose_settings(&mut self, now: Instant, outbox: &mut Outbox) {
        if now < self.settings_adoption.next_proposal_at {
            return;
        }
        self.settings_adoption.next_proposal_at = now + self.context.settings.failure_timeout;
        let (Some(proposal), Some(root)) = (&self.context.settings.proposal, self.get_root(now))
        else {
            return;
        };
        let (view, adoption) = (self.feed.view(), &mut self.settings_adoption);
        let is_refresh_due = (adoption.last_proposal)
            .is_none_or(|(term, sent_at)| term != root.term || now - sent_at >= REFRESH_INTERVAL);
        if view.settings.as_ref().is_none_or(|settings| {
            !settings.is_final
                || !settings.list_changed_options(proposal).is_empty()
                || is_refresh_due && settings.iterate_recorded_options().next().is_some()
                || adoption.equivalent_binary.is_some()
                    && view.find_unknown_build(proposal).is_some()
        }) {
            adoption.last_proposal = Some((root.term, now));
            let proposal = Arc::new(SettingsProposal {
                equivalent_binary: adoption.equivalent_binary,
                ..SettingsProposal::clone(proposal)
            });
            self.relay_proposal(now, self.context.node_id, proposal, outbox);
        }
    }

    /// Hands the `proposal` of `node` to the local leadership, or sends it to the parent.
    pub(super) fn relay_proposal(
        &mut self,
        now: Instant,
        node: NodeId,
        proposal: Arc<SettingsProposal>,
        outbox: &mut Outbox,
    ) {
        if let Some(leadership) = &mut self.leadership {
            let lifetime = self.context.settings.failure_timeout * PROPOSAL_LIFETIME_IN_TIMEOUTS;
            leadership.record_proposal(node, proposal, now + lifetime);
        } else if let Some(parent) = self.uplink.get_root(now).and(self.uplink.parent()) {
            send_to_peer(
                outbox,
                parent,
                ControlPeerMessage::ProposeSettings(node, proposal),
            );
        }
    }

    /// Returns the newest known settings, unless they may be confirmed soon.
    pub(super) fn try_describe_settings(&self, now: Instant) -> Option<ControlReply> {
        let source = if self.publisher.is_publishing() {
            SettingsSource::Quorum
        } else if now - self.settings_adoption.started_at < CONFIRMATION_TIMEOUT {
            return None;
        } else if self.settings_adoption.has_reached_peer || self.publisher.is_confirmed() {
            SettingsSource::Peer
        } else {
            SettingsSource::Disk
        };
        let settings = self.feed.view().settings.clone();
        Some(ControlReply::Settings(settings, source))
    }
}

fn warn_of_ignored_options(settings: &ClusterSettings, proposal: &SettingsProposal) {
    for (key, option_value) in &proposal.option_values {
        let cluster_value = settings.get_value(key);
        // A node without `--allow-origin` proposes an empty list, which the user did not write.
        let is_implied = key == ClusterSettings::ALLOWED_ORIGINS && option_value.is_empty();
        if cluster_value != option_value && !is_implied {
            tracing::warn!(
                key,
                option_value,
                cluster_value,
                "the cluster's setting overrides this node's option; change it with `gyre settings`"
            );
        }
    }
}

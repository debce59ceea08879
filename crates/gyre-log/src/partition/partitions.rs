//! The partitions of which one node holds a replica.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use super::group_commit::GroupCommit;
use super::leader::{Leader, LeaderContext, SealClaim};
use super::pending_time::PendingTime;
use super::reader::{find_pruned_epoch, find_seal, read_page};
use super::{
    LedArchive, ObjectId, Outcome, PartitionEnvironment, PartitionRequest, PartitionResponse,
    PartitionState, PartitionsConfig, RecordPage, RecordRange, RequestOrigin,
};
use crate::{Epoch, GroupEvent, Groups};

/// The size of a follow event: two account ids.
const TYPICAL_EVENT_BYTES: u64 = 16;

/// Serves [`PartitionRequest`]s for the partitions that this node leads.
///
/// Partition `p` is group `p` of the wrapped [`Groups`]. The caller exchanges that value's messages
/// but polls it only through [`Partitions::poll`]. A `Ticket` accompanies each request and comes
/// back with its [`Outcome`].
pub struct Partitions<Ticket> {
    context: LeaderContext<Ticket>,
    leaders: BTreeMap<usize, Leader<Ticket>>,
    /// The last pruning target of each partition: the epoch, and the index of the seal before it.
    pruned_epochs: BTreeMap<usize, (Epoch, u64)>,
    /// The same for the last snapshot that has been measured.
    replaced_epochs: BTreeMap<usize, (Epoch, u64)>,
}

/// What an uncommitted snapshot of the input means for a node's disk. Both sizes are lower bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotSpace {
    /// The bytes of its saved parts.
    pub part_bytes: u64,
    /// The bytes of the segments that its commit deletes.
    pub replaced_bytes: u64,
}

impl<Ticket> Partitions<Ticket> {
    /// Wraps `groups`.
    pub fn new(groups: Groups<PartitionState>, config: PartitionsConfig) -> Self {
        let context = LeaderContext {
            config,
            environment: PartitionEnvironment::default(),
            groups,
            group_commit: GroupCommit::default(),
            pending_times: BTreeMap::new(),
            outcomes: Vec::new(),
            next_read_token: 0,
            last_checkpoint_at: Duration::ZERO,
            last_checkpoint_epoch: 0,
            new_claims: Vec::new(),
            claim_count: 0,
        };
        Self {
            context,
            leaders: BTreeMap::new(),
            pruned_epochs: BTreeMap::new(),
            replaced_epochs: BTreeMap::new(),
        }
    }

    /// Returns the Raft groups.
    pub fn groups(&self) -> &Groups<PartitionState> {
        &self.context.groups
    }

    /// Returns the Raft groups, for exchanging messages and setting placements.
    pub fn groups_mut(&mut self) -> &mut Groups<PartitionState> {
        &mut self.context.groups
    }

    /// Returns the limits, which the caller may change at any time.
    pub fn config_mut(&mut self) -> &mut PartitionsConfig {
        &mut self.context.config
    }

    /// Returns the clocks and conditions, which the caller keeps current.
    pub fn environment_mut(&mut self) -> &mut PartitionEnvironment {
        &mut self.context.environment
    }

    /// Returns the term in which this node serves the requests of `partition`, if it does.
    pub fn get_leader_term(&self, partition: usize) -> Option<u64> {
        self.leaders.get(&partition).map(Leader::term)
    }

    /// Returns the open epoch of a partition that this node leads, counting uncommitted seals.
    pub fn get_proposed_open_epoch(&self, partition: usize) -> Option<Epoch> {
        self.leaders.get(&partition).map(Leader::open_epoch)
    }

    /// Returns whether this node leads `partition` with a log that lacks a complete epoch.
    pub fn has_lost_records(&self, partition: usize) -> bool {
        let leader = self.leaders.get(&partition);
        leader.is_some_and(|leader| leader.check_completeness(&self.context).is_err())
    }

    /// Returns the approximate number of events of incomplete epochs in the led partitions.
    pub fn estimate_pending_event_count(&self) -> u64 {
        let first_incomplete_epoch = self.context.environment.first_incomplete_epoch;
        let states = self
            .leaders
            .keys()
            .filter_map(|&partition| self.groups().get_state(partition));
        let estimate = |state: &PartitionState| match state.open_epoch() {
            0 => state.next_offset(),
            _ => state.count_bytes_from(first_incomplete_epoch) / TYPICAL_EVENT_BYTES,
        };
        states.map(estimate).sum()
    }

    /// Measures the input and the completions of the local replicas. Call it about ten times per second.
    pub fn sample_pending_times(&mut self) {
        let context = &mut self.context;
        let (groups, environment) = (&context.groups, &context.environment);
        if !environment.is_completion_known {
            return;
        }
        (context.pending_times).retain(|&partition, _| groups.get_state(partition).is_some());
        for partition in groups.iterate_groups() {
            let projected_state = self.leaders.get(&partition).map(Leader::projected_state);
            if let Some(state) = projected_state.or(groups.get_state(partition)) {
                (context.pending_times.entry(partition))
                    .or_insert_with(|| PendingTime::new(state, environment))
                    .record_sample(state, environment, &context.config);
            }
        }
    }

    /// Returns the highest open epoch among the local replicas, counting only committed seals.
    pub fn get_highest_open_epoch(&self) -> Option<Epoch> {
        let groups = self.groups();
        let states = groups
            .iterate_groups()
            .filter_map(|group| groups.get_state(group));
        states.map(PartitionState::open_epoch).max()
    }

    /// Returns the first page of `range` if the local replica of `partition` follows a leader, and has applied a
    /// seal in the range.
    pub fn read_sealed_page(&self, partition: usize, range: RecordRange) -> Option<RecordPage> {
        if self.groups().get_leader(partition).is_none() || self.leaders.contains_key(&partition) {
            return None;
        }
        match read_page(self.groups(), partition, range) {
            Ok(PartitionResponse::Records(page)) if page.cursor != range.cursor => Some(page),
            _ => None,
        }
    }

    /// Handles `request` if this node leads `partition` in `term`.
    ///
    /// Binding a request to a term keeps a delayed copy from taking effect under a later leader,
    /// after that leader has refused a retry.
    pub fn handle_request(
        &mut self,
        ticket: Ticket,
        partition: usize,
        term: u64,
        origin: RequestOrigin,
        request: PartitionRequest,
    ) {
        match self
            .leaders
            .get_mut(&partition)
            .filter(|leader| leader.term() == term)
        {
            Some(leader) => leader.handle_request(ticket, origin, request, &mut self.context),
            None => self.context.outcomes.push((ticket, Outcome::NotLeader)),
        }
    }

    /// Seals every epoch up to `get_last_epoch(partition)` in each partition that this node leads, and
    /// releases the batches that waited for it. Call it periodically, which also ends their wait.
    pub fn seal_through(&mut self, get_last_epoch: impl Fn(usize) -> Option<Epoch>) {
        for (&partition, leader) in &mut self.leaders {
            if let Some(last_epoch) = get_last_epoch(partition) {
                leader.seal_through(last_epoch, &mut self.context);
            }
            leader.release_early_batches(&mut self.context);
        }
    }

    /// Removes and returns a claim for which the caller must send [`PartitionRequest::ClaimSeal`] to
    /// all other partitions.
    pub fn pop_new_claim(&mut self) -> Option<SealClaim> {
        self.context.new_claims.pop()
    }

    /// Reports whether all other partitions have granted `claim`.
    pub fn settle_claim(&mut self, claim: SealClaim, is_granted: bool) {
        if let Some(leader) = self.leaders.get_mut(&claim.partition) {
            leader.settle_claim(claim, is_granted, &mut self.context);
        }
    }

    /// Lets the local replicas delete the epochs before `epoch`. Call it periodically: a replica
    /// deletes records only after it has flushed them to a segment.
    pub fn prune_before(&mut self, epoch: Epoch) {
        let groups = &mut self.context.groups;
        let has_reached = |partition: &usize| {
            let state = groups.get_state(*partition);
            // If the archive has the seal before `epoch`, the replicas have dropped more already.
            let is_local = |state: &PartitionState| {
                let archived_epoch = state.archive_head().map_or(0, |head| head.end.epoch);
                archived_epoch < epoch && epoch <= state.open_epoch()
            };
            state.is_some_and(is_local)
        };
        for partition in groups
            .iterate_groups()
            .filter(has_reached)
            .collect::<Vec<_>>()
        {
            // The seal before `epoch` stays, as proof that `epoch` is retained in full.
            let target = match self.pruned_epochs.get(&partition) {
                Some(&target) if target.0 == epoch => Some(target),
                _ => find_seal(groups, partition, epoch - 1)
                    .ok()
                    .map(|index| (epoch, index)),
            };
            if let Some(target @ (_, index)) = target {
                self.pruned_epochs.insert(partition, target);
                groups.prune(partition, index);
            }
        }
    }

    /// Measures the snapshot `snapshot_id`, which replaces the epochs before `next_epoch`, in the local replicas.
    pub fn measure_snapshot(
        &mut self,
        snapshot_id: Option<u64>,
        next_epoch: Epoch,
    ) -> SnapshotSpace {
        let (groups, mut space) = (&self.context.groups, SnapshotSpace::default());
        for partition in groups.iterate_groups() {
            let Some(state) = groups
                .get_state(partition)
                .filter(|it| next_epoch <= it.open_epoch())
            else {
                continue;
            };
            space.part_bytes += snapshot_id.map_or(0, |id| state.saved_parts.count_bytes(id));
            let index = match self.replaced_epochs.get(&partition) {
                Some(&(epoch, index)) if epoch == next_epoch => index,
                _ => find_seal(groups, partition, next_epoch - 1).unwrap_or(0),
            };
            self.replaced_epochs.insert(partition, (next_epoch, index));
            space.replaced_bytes += groups.count_bytes_before(partition, index);
        }
        space
    }

    /// Returns whether the local files hold no record before `epoch`, and otherwise starts their
    /// [erasure](Groups::erase_pruned_entries) once [`Self::prune_before`] has reached `epoch`.
    pub fn erase_before(&mut self, epoch: Epoch) -> bool {
        self.prune_archived_records();
        let groups = &mut self.context.groups;
        let is_pruned = |partition| {
            let archive_head = (groups.get_state(partition)).and_then(PartitionState::archive_head);
            let pruned_epoch = self
                .pruned_epochs
                .get(&partition)
                .map_or(0, |target| target.0);
            pruned_epoch.max(archive_head.map_or(0, |head| head.end.epoch)) >= epoch
        };
        let are_all_pruned = groups.iterate_groups().all(is_pruned);
        are_all_pruned && groups.erase_pruned_entries(epoch)
    }

    /// Returns the id of each snapshot in each local partition, and the last epoch with a part of it.
    pub fn list_snapshot_parts(&self) -> Vec<(u64, Epoch)> {
        let groups = &self.context.groups;
        (groups.iterate_groups())
            .filter_map(|partition| groups.get_state(partition))
            .flat_map(|state| state.saved_parts.iterate_last_epochs())
            .collect()
    }

    /// Returns the archive of each partition that this node leads.
    pub fn list_led_archives(&self) -> Vec<LedArchive> {
        let describe_archive = |(&partition, leader): (&usize, &Leader<Ticket>)| {
            let chain = self.groups().get_state(partition)?.get_archive_chain();
            Some(LedArchive {
                partition,
                term: leader.term(),
                chain,
                has_proposal: chain != leader.get_archive_chain(),
            })
        };
        self.leaders.iter().filter_map(describe_archive).collect()
    }

    /// Declares that `object` is durably stored, so that the replicas may drop its records. This
    /// does nothing unless this node leads `partition` and `object` follows its last object.
    pub fn commit_object(&mut self, partition: usize, object: ObjectId) {
        if let Some(leader) = self.leaders.get_mut(&partition) {
            leader.commit_object(object, &mut self.context);
        }
    }

    /// Declares that `object` is durably stored and holds all retained records up to its end. This does
    /// nothing unless this node leads `partition`.
    pub fn commit_replacement(&mut self, partition: usize, object: ObjectId) {
        if let Some(leader) = self.leaders.get_mut(&partition) {
            leader.commit_replacement(object, &mut self.context);
        }
    }

    /// Lets the local replicas delete the records of committed objects. Call it periodically.
    pub fn prune_archived_records(&mut self) {
        let groups = &mut self.context.groups;
        for partition in groups.iterate_groups().collect::<Vec<_>>() {
            if let Some(head) = groups
                .get_state(partition)
                .and_then(PartitionState::archive_head)
            {
                groups.prune(partition, head.end.index);
            }
        }
    }

    /// Polls the groups and completes the requests that they have committed.
    ///
    /// # Errors
    ///
    /// See [`Groups::poll`].
    pub fn poll(&mut self) -> io::Result<()> {
        let context = &mut self.context;
        context.groups.poll(context.environment.now)?;
        for event in context.groups.drain_events() {
            let (GroupEvent::Applied { group, .. }
            | GroupEvent::ReadReady { group, .. }
            | GroupEvent::LeaderChanged { group }) = event;
            let context = &mut self.context;
            match (event, self.leaders.get_mut(&group)) {
                (GroupEvent::Applied { index, term, .. }, Some(leader))
                    if term == leader.term() =>
                {
                    leader.handle_applied(index, context);
                }
                (GroupEvent::ReadReady { token, .. }, Some(leader)) => {
                    leader.handle_read_ready(token, context);
                }
                (GroupEvent::LeaderChanged { .. }, Some(_)) => {
                    if let Some(leader) = self.leaders.remove(&group) {
                        leader.step_down(context);
                    }
                }
                _ => {}
            }
        }
        if self.context.environment.is_completion_known {
            self.start_leaders();
        }
        for leader in self.leaders.values_mut() {
            leader.serve_reads(&mut self.context);
        }
        Ok(())
    }

    /// Starts serving the partitions whose leader on this node has applied its whole log.
    fn start_leaders(&mut self) {
        let groups = &self.context.groups;
        for partition in groups.iterate_groups() {
            if let Some(term) = groups.get_leader_term(partition)
                && !self.leaders.contains_key(&partition)
                && let Some(status) = groups.get_status(partition)
                && status.applied_index == status.last_index
                && let Some(state) = groups.get_state(partition)
            {
                let pruned_epoch = find_pruned_epoch(groups, partition).unwrap_or(0);
                let leader = Leader::new(partition, term, state.clone(), pruned_epoch);
                self.leaders.insert(partition, leader);
            }
        }
    }

    /// Returns whether [`Partitions::drain_outcomes`] has anything to return.
    pub fn has_outcomes(&self) -> bool {
        !self.context.outcomes.is_empty()
    }

    /// Removes and returns the outcomes of finished requests.
    pub fn drain_outcomes(&mut self) -> Vec<(Ticket, Outcome)> {
        std::mem::take(&mut self.context.outcomes)
    }
}

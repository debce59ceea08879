//! The rule that makes a restart safe even if the disk is old, empty or cut short by corruption.
//!
//! Raft assumes that a replica remembers its votes and acknowledgements. A node cannot tell that
//! its disk has been rolled back, so every starting replica assumes that it has been. It ignores
//! Raft until every other member has answered a probe, and then
//!
//! - adopts the highest reported term and casts no new vote in it, because a candidate persists its
//!   term before it asks for a vote, so no forgotten vote lies in a later term;
//! - votes and campaigns as though its log ended at the best position that a voter reported, its
//!   *floor*, because some other voter holds every entry that was committed with its help.
//!
//! All members must answer, not just the leader, which may have been deposed with a forgotten vote.
//! A replica that is itself rejoining answers too, and the one with the best log meets every
//! floor, so a whole group can restart at once. Only a removal exempts a member.
//!
//! The members that it knows of may all have missed or forgotten a move of the group. So it also waits
//! until it is told where the group is placed, and for those nodes' answers. The group that stores the
//! placements learns its own from a leader or from its [witnesses](super::witnesses).

use std::collections::{BTreeMap, BTreeSet};

use super::message::ReplicaSummary;
use crate::NodeId;
use crate::storage::{EntryId, Membership};

/// The answers that a starting replica has collected.
#[derive(Debug, Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(super) struct Rejoin {
    /// `None` stands for a node that has no replica.
    answers: BTreeMap<NodeId, Option<ReplicaSummary>>,
    /// The last entry that any answer has called committed. It matters only if a second disk is
    /// lost before this replica has caught up: the group then stops instead of dropping entries.
    committed_position: EntryId,
}

/// The conditions under which a starting replica takes part in Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Admission {
    /// The replica may have voted in any term up to this one.
    pub term: u64,
    /// The replica may have acknowledged entries up to this position.
    pub floor: EntryId,
}

impl Rejoin {
    pub fn record_answer(&mut self, node: NodeId, mut answer: Option<ReplicaSummary>) {
        if let Some(summary) = &answer {
            self.committed_position = self.committed_position.max(summary.committed_position);
        }
        if let (Some(new), Some(Some(old))) = (&mut answer, self.answers.get(&node)) {
            // Any answer given after the restart is a valid bound. The lowest is reached soonest,
            // and a higher one may include entries that its sender has since lost in a crash.
            // A blank answer is not kept, or an initial member that has since caught up would count as blank.
            if !old.last_position.is_blank() {
                new.last_position = new.last_position.min(old.last_position);
            }
            if old.is_confirmed && !new.is_confirmed {
                return;
            }
        }
        self.answers.insert(node, answer);
    }

    pub fn committed_position(&self) -> EntryId {
        self.committed_position
    }

    /// Returns whether another replica has answered that has more than the initial log.
    pub fn is_corroborated(&self) -> bool {
        (self.answers.values().flatten()).any(|summary| !summary.last_position.is_blank())
    }

    /// Returns the newest of `own` and the reported memberships.
    pub fn find_membership<'a>(&'a self, own: &'a Membership) -> &'a Membership {
        let reported = self.answers.values().flatten();
        let memberships = reported.map(|summary| &summary.membership).chain([own]);
        memberships
            .max_by_key(|membership| membership.index)
            .unwrap_or(own)
    }

    /// Returns the members and `placed_replicas` that have yet to answer `node`, whose disk holds `own`.
    pub fn list_awaited_nodes(
        &self,
        node: NodeId,
        own: &Membership,
        lost_nodes: &[NodeId],
        placed_replicas: &[NodeId],
    ) -> BTreeSet<NodeId> {
        (self.find_membership(own).iterate_members())
            .chain(placed_replicas.iter().copied())
            .filter(|other| *other != node && !self.answers.contains_key(other))
            .filter(|other| !lost_nodes.contains(other))
            .collect()
    }

    /// Returns the conditions for `node`, whose disk holds `own`, once the answers suffice.
    ///
    /// The members in `lost_nodes` need not answer, and set no floor: the others hold every committed
    /// entry, or an operator has accepted the loss.
    /// `placed_replicas` are the nodes on which the group is placed, if that is known.
    pub fn evaluate(
        &self,
        node: NodeId,
        own: &ReplicaSummary,
        lost_nodes: &[NodeId],
        placed_replicas: Option<&[NodeId]>,
    ) -> Option<Admission> {
        // No quorum depends on a non-voter, so a current leader's word is enough for one. This lets
        // a replacement replica start while the member that it replaces is down.
        let mut summaries = self.answers.values().flatten();
        if let Some(leader) = summaries
            .find(|summary| summary.is_confirmed && !summary.membership.voters.contains(&node))
        {
            return Some(Admission {
                term: leader.term,
                floor: leader.last_position,
            });
        }

        let placed_replicas = placed_replicas?;
        let awaited_nodes =
            self.list_awaited_nodes(node, &own.membership, lost_nodes, placed_replicas);
        // Blank initial members may all have been replaced.
        let has_log = self.is_corroborated() || !own.last_position.is_blank();
        if !awaited_nodes.is_empty() || !(has_log || placed_replicas.contains(&node)) {
            return None;
        }
        let needs_no_answer = |other: &NodeId| *other == node || lost_nodes.contains(other);
        let membership = self.find_membership(&own.membership);
        // The membership on disk can be so old that all of its other members have been replaced.
        // Only another replica can then name the current ones. Of one or two voters, each has every
        // committed entry.
        let is_last_voter =
            membership.voters.len() <= 2 && membership.voters.iter().all(needs_no_answer);
        if !is_last_voter && self.answers.values().all(Option::is_none) {
            return None;
        }
        let mut admission = Admission {
            term: own.term,
            floor: self.committed_position.max(own.committed_position),
        };
        let mut blank_voters = Vec::new();
        let mut is_new_group = admission.floor.is_blank();
        for member in membership.iterate_members() {
            let summary = match self.answers.get(&member) {
                _ if member == node => Some(own),
                Some(answer) => answer.as_ref(),
                None => continue,
            };
            let (term, position) = summary.map_or_else(Default::default, |summary| {
                (summary.term, summary.last_position)
            });
            admission.term = admission.term.max(term);
            if lost_nodes.contains(&member) {
                continue;
            }
            is_new_group &= position >= EntryId::INITIAL;
            if membership.voters.contains(&member) {
                admission.floor = admission.floor.max(position);
                blank_voters.extend(position.is_blank().then_some(member));
            }
        }
        // If a quorum has lost its data, the remaining logs may lack committed entries.
        let is_data_intact =
            is_new_group || !membership.is_quorum(|node| blank_voters.contains(&node));
        (is_data_intact && !membership.voters.is_empty()).then_some(admission)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACEMENT: Option<&[NodeId]> = Some(&[0, 1, 2]);

    fn create_summary(term: u64, index: u64) -> ReplicaSummary {
        ReplicaSummary {
            term,
            last_position: EntryId { term, index },
            committed_position: EntryId { term, index },
            membership: Membership {
                index: 1,
                voters: vec![0, 1, 2],
                learners: Vec::new(),
                replacement: None,
            },
            ..Default::default()
        }
    }

    fn create_admission(term: u64, index: u64) -> Option<Admission> {
        let floor = EntryId { term, index };
        Some(Admission { term, floor })
    }

    #[test]
    fn voter_needs_both_other_members_unless_one_is_lost() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(2, 5));
        let mut leader = create_summary(3, 9);
        leader.is_confirmed = true;
        rejoin.record_answer(1, Some(leader));
        assert_eq!(rejoin.evaluate(0, &own, &[], PLACEMENT), None);
        assert_eq!(
            rejoin.evaluate(0, &own, &[2], PLACEMENT),
            create_admission(3, 9)
        );
        rejoin.record_answer(2, Some(create_summary(4, 8)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(4, 8)
        );
    }

    #[test]
    fn old_disk_waits_for_the_successor_of_a_voter_that_has_deleted_its_replica() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(2, 5));
        rejoin.record_answer(1, None);
        rejoin.record_answer(2, Some(create_summary(2, 5)));
        let placement = Some(&[0, 2, 3][..]);
        assert_eq!(rejoin.evaluate(0, &own, &[], placement), None);

        let mut summary = create_summary(3, 9);
        summary.membership.index = 8;
        summary.membership.voters = vec![0, 2, 3];
        rejoin.record_answer(3, Some(summary));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], placement),
            create_admission(3, 9)
        );
    }

    #[test]
    fn replica_whose_former_members_are_all_gone_waits_for_the_current_ones() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(2, 5));
        assert_eq!(rejoin.evaluate(0, &own, &[1, 2], PLACEMENT), None);
        rejoin.record_answer(2, None);
        assert_eq!(rejoin.evaluate(0, &own, &[1], PLACEMENT), None);

        let mut summary = create_summary(3, 9);
        summary.membership.index = 8;
        summary.membership.voters = vec![0, 3, 4];
        rejoin.record_answer(3, Some(summary));
        assert_eq!(rejoin.evaluate(0, &own, &[1, 2], PLACEMENT), None);
        rejoin.record_answer(4, Some(create_summary(3, 10)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[1, 2], PLACEMENT),
            create_admission(3, 10)
        );
    }

    #[test]
    fn sole_voter_needs_the_placement_and_the_answers_of_its_nodes() {
        for mut own in [create_summary(1, 1), create_summary(2, 5)] {
            own.membership.voters = vec![0];
            let mut rejoin = Rejoin::default();
            assert_eq!(rejoin.evaluate(0, &own, &[], None), None);
            assert_eq!(rejoin.evaluate(0, &own, &[], PLACEMENT), None);
            assert!(rejoin.evaluate(0, &own, &[], Some(&[0])).is_some());

            let mut summary = create_summary(3, 9);
            summary.membership.index = 8;
            rejoin.record_answer(1, Some(summary.clone()));
            assert_eq!(rejoin.evaluate(0, &own, &[], Some(&[0])), None);
            rejoin.record_answer(2, Some(summary));
            assert_eq!(rejoin.evaluate(0, &own, &[], None), None);
            assert_eq!(
                rejoin.evaluate(0, &own, &[], PLACEMENT),
                create_admission(3, 9)
            );
        }
    }

    #[test]
    fn blank_initial_members_do_not_form_a_group_that_is_placed_elsewhere() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(1, 1));
        rejoin.record_answer(1, Some(create_summary(1, 1)));
        rejoin.record_answer(2, Some(create_summary(1, 1)));
        for placement in [None, Some(&[3, 4, 5][..]), Some(&[0, 4, 5])] {
            assert_eq!(rejoin.evaluate(0, &own, &[], placement), None);
        }
    }

    #[test]
    fn newer_membership_adds_required_answers() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(2, 5));
        let mut summary = create_summary(3, 9);
        summary.membership.index = 8;
        summary.membership.voters = vec![0, 1, 3];
        rejoin.record_answer(1, Some(summary));
        rejoin.record_answer(2, None);
        assert_eq!(rejoin.evaluate(0, &own, &[], PLACEMENT), None);
        rejoin.record_answer(3, Some(create_summary(3, 10)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(3, 10)
        );
    }

    #[test]
    fn non_voter_needs_only_a_confirmed_leader() {
        let (mut rejoin, own) = (Rejoin::default(), ReplicaSummary::default());
        let mut leader = create_summary(3, 9);
        leader.membership.learners = vec![5];
        rejoin.record_answer(1, Some(leader.clone()));
        assert_eq!(rejoin.evaluate(5, &own, &[], None), None);
        leader.is_confirmed = true;
        rejoin.record_answer(1, Some(leader));
        assert_eq!(rejoin.evaluate(5, &own, &[], None), create_admission(3, 9));
    }

    #[test]
    fn floor_drops_to_a_lower_answer_but_not_below_a_committed_entry() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(2, 5));
        let mut leader = create_summary(2, 9);
        leader.committed_position.index = 8;
        rejoin.record_answer(1, Some(leader));
        rejoin.record_answer(2, Some(create_summary(2, 6)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(2, 9)
        );
        rejoin.record_answer(1, Some(create_summary(2, 3)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(2, 8)
        );
    }

    #[test]
    fn initial_member_is_admitted_when_the_others_have_started_without_it() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(1, 1));
        rejoin.record_answer(1, Some(create_summary(1, 1)));
        rejoin.record_answer(2, Some(create_summary(2, 3)));
        rejoin.record_answer(1, Some(create_summary(2, 3)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(2, 3)
        );
    }

    #[test]
    fn imported_log_counts_as_blank() {
        let (mut rejoin, imported) = (Rejoin::default(), create_summary(1, 50));
        rejoin.record_answer(1, Some(imported.clone()));
        rejoin.record_answer(2, Some(imported.clone()));
        assert_eq!(rejoin.evaluate(0, &imported, &[], None), None);
        assert_eq!(
            rejoin.evaluate(0, &imported, &[], PLACEMENT),
            create_admission(1, 50)
        );
        rejoin.record_answer(2, Some(create_summary(2, 51)));
        assert_eq!(rejoin.evaluate(0, &imported, &[], PLACEMENT), None);
    }

    #[test]
    fn blank_quorum_is_admitted_only_in_a_new_group() {
        let (mut rejoin, own) = (Rejoin::default(), create_summary(1, 1));
        rejoin.record_answer(1, Some(create_summary(1, 1)));
        rejoin.record_answer(2, Some(create_summary(1, 1)));
        assert_eq!(
            rejoin.evaluate(0, &own, &[], PLACEMENT),
            create_admission(1, 1)
        );

        let mut rejoin = Rejoin::default();
        rejoin.record_answer(1, Some(create_summary(1, 1)));
        rejoin.record_answer(2, Some(create_summary(2, 7)));
        assert_eq!(rejoin.evaluate(0, &own, &[], PLACEMENT), None);
    }
}

//! Chooses a leader's next step toward the desired placement of its group.

use crate::NodeId;
use crate::storage::Membership;

/// The desired members and leader of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The nodes that should be voters.
    pub replicas: Vec<NodeId>,
    /// The node that should lead whenever it is a voter and caught up.
    pub preferred_leader: NodeId,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ReconfigurationStep {
    TransferLeadership(NodeId),
    /// The new membership differs from the current one in a single node.
    ChangeMembership(Membership),
}

/// How closely a follower follows its leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FollowerProgress {
    /// It responds, and lags by at most an election timeout.
    CaughtUp,
    /// It responds, and has had a larger but bounded lag for a long time.
    Lagging,
    /// It is silent, or is still being copied.
    Behind,
}

/// Returns what `leader` should do next. `may_lead` tells whether a transfer to a follower may start,
/// for which that must hold the committed log.
///
/// A voter is removed only after its replacement has become one, so the number of copies of the
/// log never drops below the desired number. In between, a group of three is in a
/// [joint configuration](Membership::replacement), which always ends with that removal.
pub(super) fn choose_step(
    leader: NodeId,
    membership: &Membership,
    placement: &Placement,
    down_nodes: &[NodeId],
    may_lead: impl Fn(NodeId) -> bool,
    get_progress: impl Fn(NodeId) -> FollowerProgress,
) -> Option<ReconfigurationStep> {
    let is_desired = |node: &NodeId| placement.replicas.contains(node);
    let is_available =
        |node: &NodeId| *node == leader || get_progress(*node) == FollowerProgress::CaughtUp;
    let Membership {
        voters, learners, ..
    } = membership;

    let mut next = membership.clone();
    if let Some([leaving, _]) = next
        .replacement
        .take_if(|&mut [leaving, _]| leaving != leader)
    {
        next.voters.retain(|&node| node != leaving);
        return Some(ReconfigurationStep::ChangeMembership(next));
    }
    if membership.replacement.is_some() {
        let mut candidates = std::iter::once(&placement.preferred_leader).chain(voters);
        let successor = candidates.find(|&&node| {
            node != leader
                && voters.contains(&node)
                && may_lead(node)
                && !down_nodes.contains(&node)
        });
        return successor.map(|&node| ReconfigurationStep::TransferLeadership(node));
    }

    // A leader that is to be removed or is declared down hands over to any voter that stays.
    let must_hand_over = !is_desired(&leader) || down_nodes.contains(&leader);
    let fallbacks = placement.replicas.iter().filter(|_| must_hand_over);
    let mut successors = std::iter::once(&placement.preferred_leader).chain(fallbacks);
    let successor = successors.find(|node| {
        voters.contains(node)
            && (**node == leader || may_lead(**node))
            && !down_nodes.contains(node)
    });
    if let Some(&successor) = successor.filter(|&&node| node != leader) {
        return Some(ReconfigurationStep::TransferLeadership(successor));
    }

    let surplus = voters.iter().filter(|node| !is_desired(node));
    // A lagging voter is better than none, but would weaken a group whose voters are all caught up.
    let lacks_voter = voters.len() < 3 || !surplus.clone().all(is_available);
    let may_promote = |node: &NodeId| {
        is_available(node) || (lacks_voter && get_progress(*node) == FollowerProgress::Lagging)
    };
    if let Some(index) = learners.iter().position(|node| !is_desired(node)) {
        next.learners.remove(index);
    } else if let Some(&node) =
        (placement.replicas.iter()).find(|&&node| !membership.contains(node))
    {
        next.learners.push(node);
    } else if let Some(index) = learners.iter().position(may_promote) {
        let joining = next.learners.remove(index);
        let leaving = surplus.min_by_key(|&node| (is_available(node), *node == leader));
        next.voters.push(joining);
        // A smaller group needs one of the two for any quorum.
        next.replacement =
            (leaving.filter(|_| voters.len() == 3)).map(|&leaving| [leaving, joining]);
    } else if voters.len() > placement.replicas.len() {
        let surplus = surplus.filter(|&&node| node != leader);
        let removed = surplus.min_by_key(|node| is_available(node))?;
        next.voters.retain(|node| node != removed);
    } else {
        return None;
    }
    next.voters.sort_unstable();
    next.learners.sort_unstable();
    (next.voters == *voters || next.is_quorum(|node| is_available(&node)))
        .then_some(ReconfigurationStep::ChangeMembership(next))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_to_progress(is_caught_up: bool) -> FollowerProgress {
        match is_caught_up {
            true => FollowerProgress::CaughtUp,
            false => FollowerProgress::Behind,
        }
    }

    /// Follows the steps from voters 0, 1, 2 with leader 0, and returns each state.
    fn trace_steps(replicas: &[NodeId], down_nodes: &[NodeId]) -> Vec<String> {
        let placement = Placement {
            replicas: replicas.to_vec(),
            preferred_leader: replicas[0],
        };
        let mut membership = Membership {
            voters: vec![0, 1, 2],
            ..Default::default()
        };
        let (mut leader, mut trace) = (0, Vec::new());
        let is_caught_up = |node| !down_nodes.contains(&node);
        while let Some(step) =
            choose_step(leader, &membership, &placement, &[], is_caught_up, |node| {
                convert_to_progress(is_caught_up(node))
            })
        {
            match step {
                ReconfigurationStep::TransferLeadership(node) => leader = node,
                ReconfigurationStep::ChangeMembership(next) => membership = next,
            }
            trace.push(format!(
                "{leader} {:?} {:?}",
                membership.voters, membership.learners
            ));
        }
        trace
    }

    #[test]
    fn failed_voter_is_removed_after_its_replacement_is_promoted() {
        let expected = ["0 [0, 1, 2] [3]", "0 [0, 1, 2, 3] []", "0 [0, 1, 3] []"];
        assert_eq!(trace_steps(&[0, 1, 3], &[2]), expected);
    }

    #[test]
    fn unreachable_replacement_stays_a_learner() {
        assert_eq!(trace_steps(&[0, 1, 3], &[3]), ["0 [0, 1, 2] [3]"]);
    }

    #[test]
    fn leader_hands_over_before_it_is_removed() {
        let expected = [
            "1 [0, 1, 2] []",
            "1 [0, 1, 2] [3]",
            "1 [0, 1, 2, 3] []",
            "1 [1, 2, 3] []",
            "3 [1, 2, 3] []",
        ];
        assert_eq!(trace_steps(&[3, 1, 2], &[]), expected);
    }

    #[test]
    fn leader_that_is_declared_down_hands_over_to_any_reachable_voter() {
        let membership = Membership {
            voters: vec![0, 1, 2],
            ..Default::default()
        };
        let placement = Placement {
            replicas: vec![0, 1, 2],
            preferred_leader: 1,
        };
        let step = choose_step(
            0,
            &membership,
            &placement,
            &[0],
            |node| node == 2,
            |node| convert_to_progress(node == 2),
        );
        assert_eq!(step, Some(ReconfigurationStep::TransferLeadership(2)));
    }

    #[test]
    fn voter_stays_if_the_rest_lacks_a_quorum() {
        assert!(trace_steps(&[0, 1], &[1]).is_empty());
    }
}

//! Model-checks the restart rule: the real [`Rejoin`] inside an abstract Raft group of three.
//!
//! A request and its effect on the receiver are one step. The sender acts on the votes and
//! acknowledgements in a later step, by which time the receiver may have forgotten them.

mod moves;

use stateright::{Checker, Model, Property};

use super::message::ReplicaSummary;
use super::rejoin::Rejoin;
use crate::storage::{EntryId, Membership};

const MEMBER_COUNT: usize = 3;
const QUORUM_SIZE: usize = 2;
/// Terms start at 1, so this allows two elections.
const MAX_TERM: u64 = 3;
const MAX_ENTRY_COUNT: usize = 2;

/// Whose answers a starting replica waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    AllMembers,
    OneOtherMember,
    NoMember,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u64,
    vote: Option<usize>,
    /// The term of each entry after [`EntryId::INITIAL`].
    log: Vec<u64>,
}

impl Disk {
    fn get_last_position(&self) -> EntryId {
        let index = EntryId::INITIAL.index + self.log.len() as u64;
        self.log
            .last()
            .map_or(EntryId::INITIAL, |&term| EntryId { term, index })
    }

    fn summarize(&self) -> ReplicaSummary {
        ReplicaSummary {
            term: self.term,
            last_position: self.get_last_position(),
            membership: Membership {
                index: 1,
                voters: vec![0, 1, 2],
                learners: Vec::new(),
                replacement: None,
            },
            ..Default::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate {
        has_quorum: bool,
    },
    /// The entry count that each member has acknowledged.
    Leader {
        matched: [usize; MEMBER_COUNT],
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    disk: Disk,
    role: Role,
    rejoin: Option<Rejoin>,
    floor: Option<EntryId>,
}

impl Replica {
    fn has_reached_floor(&self) -> bool {
        self.floor
            .is_some_and(|floor| self.disk.get_last_position() >= floor)
    }

    fn would_vote_for(&self, candidate: &Disk) -> bool {
        let own_position = self.disk.get_last_position();
        self.floor
            .is_some_and(|floor| candidate.get_last_position() >= floor.max(own_position))
    }

    fn adopt_term(&mut self, term: u64) {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote, self.role) = (term, None, Role::Follower);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; MEMBER_COUNT],
    has_rolled_back: bool,
    has_restarted: bool,
    committed: Vec<u64>,
    /// The terms that have had a leader, as a bit set.
    led_terms: u8,
    has_two_leaders_in_a_term: bool,
    has_conflicting_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Campaign(usize),
    RequestVote(usize, usize),
    BecomeLeader(usize),
    Propose(usize),
    Replicate(usize, usize),
    Commit(usize),
    Probe(usize, usize),
    Restart(usize),
    /// Restarts replica 0, to which the others are symmetric, with this many entries, the term of
    /// the last of them, and no vote.
    RollBack(usize),
}

struct RestartModel(Rule);

impl RestartModel {
    fn restart_replica(&self, replica: &mut Replica) {
        replica.role = Role::Follower;
        (replica.rejoin, replica.floor) = match self.0 {
            Rule::NoMember => (None, Some(EntryId::INITIAL)),
            _ => (Some(Rejoin::default()), None),
        };
    }

    /// Lets replica `index` receive the answer of `peer`, as `Replica::handle_probe_reply` does.
    fn probe_peer(
        &self,
        state: &mut State,
        index: usize,
        peer: usize,
        is_third_exempt: bool,
    ) -> Option<()> {
        let answer = state.replicas[peer].disk.summarize();
        let replica = &mut state.replicas[index];
        let rejoin = replica.rejoin.as_mut()?;
        rejoin.record_answer(peer as u32, Some(answer));
        let third_member = (MEMBER_COUNT - index - peer) as u32;
        let ignored = Vec::from_iter(is_third_exempt.then_some(third_member));
        if let Some(admission) = rejoin.evaluate(
            index as u32,
            &replica.disk.summarize(),
            &ignored,
            Some(&[0, 1, 2]),
        ) {
            if replica.floor.is_none() {
                replica.adopt_term(admission.term);
                replica.disk.vote.get_or_insert(index);
            }
            replica.floor = Some(
                replica
                    .floor
                    .map_or(admission.floor, |floor| floor.min(admission.floor)),
            );
        }
        if let Role::Leader { matched } = &mut state.replicas[peer].role {
            matched[index] = 0;
        }
        Some(())
    }

    /// Applies `action`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Campaign(index) => {
                let replica = &mut state.replicas[index];
                require(replica.has_reached_floor() && replica.disk.term < MAX_TERM)?;
                replica.adopt_term(replica.disk.term + 1);
                (replica.disk.vote, replica.role) =
                    (Some(index), Role::Candidate { has_quorum: false });
            }
            Action::RequestVote(index, peer) => {
                let [candidate, voter] = state.replicas.get_disjoint_mut([index, peer]).ok()?;
                require(matches!(candidate.role, Role::Candidate { .. }))?;
                require(candidate.disk.get_last_position() >= voter.floor?)?;
                voter.adopt_term(candidate.disk.term);
                let is_free = voter.disk.term == candidate.disk.term && voter.disk.vote.is_none();
                if is_free && voter.would_vote_for(&candidate.disk) {
                    (voter.disk.vote, candidate.role) =
                        (Some(index), Role::Candidate { has_quorum: true });
                }
            }
            Action::BecomeLeader(index) => {
                let replica = &mut state.replicas[index];
                require(replica.role == Role::Candidate { has_quorum: true })?;
                replica.role = Role::Leader {
                    matched: [0; MEMBER_COUNT],
                };
                state.has_two_leaders_in_a_term |= state.led_terms & (1 << replica.disk.term) != 0;
                state.led_terms |= 1 << replica.disk.term;
            }
            Action::Propose(index) => {
                let Replica {
                    disk,
                    role: Role::Leader { matched },
                    ..
                } = &mut state.replicas[index]
                else {
                    return None;
                };
                require(disk.log.len() < MAX_ENTRY_COUNT)?;
                disk.log.push(disk.term);
                matched[index] = disk.log.len();
            }
            Action::Replicate(index, peer) => {
                let [leader, follower] = state.replicas.get_disjoint_mut([index, peer]).ok()?;
                let Role::Leader { matched } = &mut leader.role else {
                    return None;
                };
                require(follower.floor.is_some() && follower.disk.term <= leader.disk.term)?;
                follower.adopt_term(leader.disk.term);
                follower.role = Role::Follower;
                let (log, leader_log) = (&mut follower.disk.log, &leader.disk.log);
                matched[peer] = log
                    .iter()
                    .zip(leader_log)
                    .take_while(|(own, other)| own == other)
                    .count();
                if let Some(&entry) = leader_log.get(matched[peer]) {
                    log.truncate(matched[peer]);
                    log.push(entry);
                    matched[peer] += 1;
                }
            }
            Action::Commit(index) => {
                let Replica {
                    disk,
                    role: Role::Leader { matched },
                    ..
                } = &state.replicas[index]
                else {
                    return None;
                };
                let mut counts = *matched;
                counts.sort_unstable();
                let entries = &disk.log[..counts[MEMBER_COUNT - QUORUM_SIZE]];
                require(
                    entries.last() == Some(&disk.term) && !state.committed.starts_with(entries),
                )?;
                state.has_conflicting_commit |= !entries.starts_with(&state.committed);
                state.committed = entries.to_vec();
            }
            Action::Probe(index, peer) => {
                self.probe_peer(state, index, peer, self.0 == Rule::OneOtherMember)?
            }
            Action::Restart(index) => {
                require(!std::mem::replace(&mut state.has_restarted, true))?;
                self.restart_replica(&mut state.replicas[index]);
            }
            Action::RollBack(entry_count) => {
                require(!std::mem::replace(&mut state.has_rolled_back, true))?;
                let disk = &mut state.replicas[0].disk;
                disk.log = disk.log.get(..entry_count)?.to_vec();
                (disk.term, disk.vote) = (disk.get_last_position().term, None);
                self.restart_replica(&mut state.replicas[0]);
            }
        }
        for replica in state
            .replicas
            .iter_mut()
            .filter(|replica| replica.has_reached_floor())
        {
            replica.rejoin = None;
        }
        Some(())
    }

    /// Returns whether some replica could win an election once all probes have been answered, and
    /// `removed_member` has stopped for good.
    fn can_elect_leader(&self, state: &State, removed_member: Option<usize>) -> bool {
        let mut state = state.clone();
        let list_remaining_pairs = || {
            list_pairs().filter(|pair| removed_member.is_none_or(|it| it != pair.0 && it != pair.1))
        };
        for (index, peer) in list_remaining_pairs() {
            self.probe_peer(&mut state, index, peer, removed_member.is_some());
        }
        list_remaining_pairs().any(|(index, peer)| {
            let candidate = &state.replicas[index];
            candidate.has_reached_floor() && state.replicas[peer].would_vote_for(&candidate.disk)
        })
    }
}

fn list_pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..MEMBER_COUNT)
        .flat_map(|index| (1..MEMBER_COUNT).map(move |step| (index, (index + step) % MEMBER_COUNT)))
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = Disk {
            term: EntryId::INITIAL.term,
            ..Disk::default()
        };
        let replica = Replica {
            disk,
            role: Role::Follower,
            rejoin: None,
            floor: Some(EntryId::INITIAL),
        };
        vec![State {
            replicas: std::array::from_fn(|_| replica.clone()),
            has_rolled_back: false,
            has_restarted: false,
            committed: Vec::new(),
            led_terms: 0,
            has_two_leaders_in_a_term: false,
            has_conflicting_commit: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..MEMBER_COUNT {
            actions.extend([Campaign, BecomeLeader, Propose, Commit].map(|create| create(index)));
        }
        for (index, peer) in list_pairs() {
            actions.extend([RequestVote, Replicate, Probe].map(|create| create(index, peer)));
        }
        actions.extend([Restart(0), Restart(1)]);
        actions.extend((0..=MAX_ENTRY_COUNT).map(RollBack));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |_: &Self, state: &State| {
            !state.has_conflicting_commit && !state.has_two_leaders_in_a_term
        };
        let mut properties = vec![Property::always("safety", is_safe)];
        if self.0 == Rule::AllMembers {
            properties.push(Property::always(
                "a leader can be elected",
                |model: &Self, state| model.can_elect_leader(state, None),
            ));
            properties.push(Property::always(
                "a leader can be elected after any removal",
                |model: &Self, state| {
                    (0..MEMBER_COUNT).all(|it| model.can_elect_leader(state, Some(it)))
                },
            ));
        }
        properties
    }
}

#[test]
fn waiting_for_all_members_is_safe_and_live() {
    let checker = RestartModel(Rule::AllMembers)
        .checker()
        .threads(2)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn weaker_rules_are_unsafe() {
    for rule in [Rule::OneOtherMember, Rule::NoMember] {
        let checker = RestartModel(rule).checker().spawn_bfs().join();
        println!(
            "{:?}",
            checker.assert_any_discovery("safety").into_actions()
        );
    }
}

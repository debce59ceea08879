//! The rate at which several groups are copied to new members at once.

use std::sync::Arc;
use std::time::Duration;

use gyre_fs::SimulatedFileSystem;
use gyre_log::{GroupMessage, Groups, GroupsConfig, NodeId, Placement};

use crate::network::{BLOCK_BYTES, HistoryHash, TICK};

const MEMBER_COUNT: NodeId = 8;
const STEP: Duration = Duration::from_millis(5);

/// Each group's log takes one second at a node's full rate.
const COMMAND_COUNT: usize = 40;

/// Nodes on which group `i` starts on `leaders[i]` and on node 7.
struct Nodes {
    now: Duration,
    nodes: Vec<Groups<HistoryHash>>,
    leaders: Vec<NodeId>,
    /// The delay of the messages to node 7, and so of every commit.
    commit_delay: Duration,
    packets: Vec<(Duration, NodeId, NodeId, GroupMessage)>,
}

fn build_placement(leader: NodeId, learner: Option<NodeId>) -> Placement {
    Placement {
        replicas: [leader, 7].into_iter().chain(learner).collect(),
        preferred_leader: leader,
    }
}

impl Nodes {
    fn start(leaders: &[NodeId]) -> Self {
        let placements = Vec::from_iter(leaders.iter().map(|&it| build_placement(it, None)));
        let open_node = |node| {
            let config = GroupsConfig {
                node,
                incarnation: 1,
                file_system: Arc::new(SimulatedFileSystem::new(node.into())),
                directory: "log".into(),
                owner: Default::default(),
                initial_placements: placements.clone(),
                heartbeat_interval: 4 * TICK,
                election_timeout: 16 * TICK,
                random_seed: u64::from(node) << 32,
            };
            let mut groups = Groups::open(config, Duration::ZERO).unwrap();
            (placements.iter().enumerate()).for_each(|(i, it)| groups.set_placement(i, it.clone()));
            groups
        };
        let mut nodes = Self {
            now: Duration::ZERO,
            nodes: (0..MEMBER_COUNT).map(open_node).collect(),
            leaders: leaders.to_vec(),
            commit_delay: Duration::ZERO,
            packets: Vec::new(),
        };
        (0..400).for_each(|_| nodes.run_step(0));
        (0..COMMAND_COUNT).for_each(|_| nodes.run_step(BLOCK_BYTES));
        (0..100).for_each(|_| nodes.run_step(0));
        nodes
    }

    /// Proposes a command of `command_bytes` to each group, unless that is 0, and polls every node.
    fn run_step(&mut self, command_bytes: usize) {
        self.now += STEP;
        for (group, &leader) in self.leaders.iter().enumerate() {
            if command_bytes > 0 {
                let command = vec![0; command_bytes].into();
                self.nodes[leader as usize].propose(group, command).unwrap();
            }
        }
        for (_, from, to, message) in self.packets.extract_if(.., |it| it.0 <= self.now) {
            self.nodes[to as usize].handle_message(from, message);
        }
        for (from, groups) in (0..).zip(&mut self.nodes) {
            groups.poll(self.now).unwrap();
            groups.drain_events();
            for (to, message) in groups.drain_messages() {
                let delay = self.commit_delay * u32::from(to == 7);
                self.packets.push((self.now + delay, from, to, message));
            }
        }
    }

    /// Adds `learners[i]` to group `i`.
    fn add_learners(&mut self, learners: &[NodeId]) {
        for (group, (&leader, &learner)) in self.leaders.iter().zip(learners).enumerate() {
            for groups in &mut self.nodes {
                groups.set_placement(group, build_placement(leader, Some(learner)));
            }
        }
    }

    /// Adds `learners`, and returns the seconds until each has the initial commands.
    fn measure_copies(&mut self, learners: &[NodeId]) -> Vec<f64> {
        self.add_learners(learners);
        let (start_time, mut seconds) = (self.now, vec![None; learners.len()]);
        while seconds.contains(&None) {
            assert!(self.now < Duration::from_secs(60), "timeout: {seconds:?}");
            self.run_step(8 * usize::from(self.now.as_millis().is_multiple_of(20)));
            for (group, &learner) in learners.iter().enumerate() {
                let status = self.nodes[learner as usize].get_status(group);
                if status.is_some_and(|it| it.applied_index > COMMAND_COUNT as u64) {
                    seconds[group].get_or_insert((self.now - start_time).as_secs_f64());
                }
            }
        }
        seconds.into_iter().flatten().collect()
    }
}

#[track_caller]
fn assert_durations(seconds: &[f64], min_seconds: f64) {
    let expected = min_seconds - 0.2..min_seconds + 1.0;
    assert!(
        seconds.iter().all(|it| expected.contains(it)),
        "{seconds:?}"
    );
}

#[test]
fn copies_share_the_rate_of_a_common_sender_or_receiver() {
    for (leaders, learners, min_seconds) in [
        ([0, 1, 2], [3, 4, 5], 1.0),
        ([0, 0, 0], [3, 4, 5], 3.0),
        ([0, 1, 2], [3, 3, 3], 3.0),
    ] {
        assert_durations(
            &Nodes::start(&leaders).measure_copies(&learners),
            min_seconds,
        );
    }
}

#[test]
fn copy_slows_down_while_commits_are_late() {
    let mut nodes = Nodes::start(&[0]);
    nodes.commit_delay = Duration::from_millis(80);
    assert_durations(&nodes.measure_copies(&[3]), 4.0);
}

#[test]
fn copies_finish_while_the_logs_grow_faster_than_the_rate() {
    // Each group grows by 8 MiB/s, and the receiver's rate is 20 or 5 MiB/s.
    for (leaders, commit_delay_ms, min_seconds) in [(&[0, 1, 2][..], 0, 3.0), (&[0], 80, 4.0)] {
        let mut nodes = Nodes::start(leaders);
        nodes.commit_delay = Duration::from_millis(commit_delay_ms);
        nodes.add_learners(&vec![3; leaders.len()]);
        let start_time = nodes.now;
        let is_voter = |nodes: &Nodes, group| {
            (nodes.nodes[3].get_status(group)).is_some_and(|it| it.membership.voters.contains(&3))
        };
        while !(0..leaders.len()).all(|group| is_voter(&nodes, group)) {
            let seconds = (nodes.now - start_time).as_secs_f64();
            assert!(seconds < 2.0 * min_seconds, "timeout: leaders {leaders:?}");
            nodes.run_step(42_000);
        }
        assert_durations(&[(nodes.now - start_time).as_secs_f64()], min_seconds);
    }
}

#[test]
fn copy_finishes_while_large_commands_arrive() {
    // The log grows by 40 MiB/s.
    let mut nodes = Nodes::start(&[0]);
    (0..4).for_each(|_| nodes.run_step(8 << 20));
    nodes.add_learners(&[3]);
    let deadline = nodes.now + Duration::from_secs(4);
    while nodes.nodes[0]
        .get_status(0)
        .unwrap()
        .membership
        .voters
        .len()
        < 3
    {
        assert!(nodes.now < deadline, "the learner has not caught up");
        nodes.run_step((8 << 20) * usize::from(nodes.now.as_millis().is_multiple_of(200)));
    }
}

#[test]
fn copy_leaves_in_small_appends() {
    let (mut nodes, command_bytes) = (Nodes::start(&[0]), 32 << 10);
    (0..400).for_each(|_| nodes.run_step(command_bytes));
    let last_index = nodes.nodes[0].get_status(0).unwrap().last_index;
    nodes.add_learners(&[3]);
    let (mut index, mut max_entry_count) = (0, 0);
    while index < last_index {
        assert!(nodes.now < Duration::from_secs(60), "timeout at {index}");
        nodes.run_step(0);
        let next_index = nodes.nodes[3].get_status(0).map_or(0, |it| it.last_index);
        // The log starts with larger commands.
        if index > last_index - 300 {
            max_entry_count = max_entry_count.max(next_index - index);
        }
        index = next_index;
    }
    assert!((1..=8).contains(&max_entry_count), "{max_entry_count}");
}

#[test]
fn removed_learner_gets_none_of_the_waiting_appends() {
    let mut nodes = Nodes::start(&[0]);
    nodes.add_learners(&[3]);
    while (nodes.nodes[3].get_status(0)).is_none_or(|it| it.last_index < 10) {
        nodes.run_step(0);
    }
    nodes.nodes[0].set_placement(0, build_placement(0, None));
    while nodes.nodes[0].get_status(0).unwrap().membership.contains(3) {
        nodes.run_step(0);
    }
    let appends = nodes.packets.iter().filter(|it| it.3.is_bulk());
    assert_eq!(appends.count(), 0);
}

//! Nodes that run one group on simulated disks, in virtual time.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_fs::SimulatedFileSystem;
use gyre_log::{
    GroupEvent, GroupId, GroupMessage, GroupStatus, Groups, GroupsConfig, NodeId, Placement,
    StateMachine,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const GROUP: GroupId = 0;
pub const MEMBER_COUNT: NodeId = 5;
pub const TICK: Duration = Duration::from_millis(50);
/// The length of a command that fills an archive block.
pub const BLOCK_BYTES: usize = 512 << 10;
const TIMEOUT_TICKS: usize = 1000;

/// The hash of all applied commands.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct HistoryHash(pub u64);

impl StateMachine for HistoryHash {
    type Output = u64;

    fn apply(&mut self, _index: u64, command: &Bytes) -> io::Result<u64> {
        self.0 = xxh3_64_with_seed(command, self.0);
        Ok(self.0)
    }
}

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    message: GroupMessage,
}

pub struct Network {
    pub now: Duration,
    pub disks: Vec<SimulatedFileSystem>,
    /// The running nodes.
    pub nodes: BTreeMap<NodeId, Groups<HistoryHash>>,
    /// The messages that have been sent and not delivered.
    pub packets: Vec<Packet>,
    /// The node whose messages are dropped.
    pub isolated_node: Option<NodeId>,
    /// Whether the followers ask for the notices of their leader's syncs.
    pub has_early_commits: bool,
    /// The tokens of the reads that have become ready.
    pub ready_reads: Vec<u64>,
    /// The owner that nodes start with.
    pub owner: gyre_log::LogOwner,
    initial_placement: Placement,
    placement: Placement,
    /// The state after each index that any node has applied.
    applied_hashes: BTreeMap<u64, u64>,
    next_unique_value: u64,
}

fn build_placement(replicas: &[NodeId]) -> Placement {
    Placement {
        replicas: replicas.to_vec(),
        preferred_leader: replicas[0],
    }
}

impl Network {
    /// Starts a group of `replicas`, and waits until the first of them leads it.
    pub fn start(replicas: &[NodeId]) -> Self {
        Self::start_with_owner(replicas, Default::default())
    }

    /// Like [`Self::start`], with files that belong to `owner`.
    pub fn start_with_owner(replicas: &[NodeId], owner: gyre_log::LogOwner) -> Self {
        let mut network = Self {
            now: Duration::ZERO,
            disks: (0..MEMBER_COUNT.into())
                .map(SimulatedFileSystem::new)
                .collect(),
            nodes: BTreeMap::new(),
            packets: Vec::new(),
            isolated_node: None,
            has_early_commits: false,
            ready_reads: Vec::new(),
            owner,
            initial_placement: build_placement(replicas),
            placement: build_placement(replicas),
            applied_hashes: BTreeMap::new(),
            next_unique_value: 0,
        };
        (0..MEMBER_COUNT).for_each(|node| network.restart_node(node).unwrap());
        network.wait_until_converged();
        network
    }

    /// Cuts the power of `node`, and starts it from its disk.
    pub fn restart_node(&mut self, node: NodeId) -> io::Result<()> {
        self.nodes.remove(&node);
        self.get_disk(node).lose_power_with_torn_writes();
        self.restart_process(node)
    }

    /// Ends the process of `node`, and starts another on the same machine.
    pub fn restart_process(&mut self, node: NodeId) -> io::Result<()> {
        self.restart_without_placement(node)?;
        let placement = self.placement.clone();
        self.get_groups(node).set_placement(GROUP, placement);
        Ok(())
    }

    /// Like [`Self::restart_process`], for a node that cannot reach the metadata group.
    pub fn restart_without_placement(&mut self, node: NodeId) -> io::Result<()> {
        self.nodes.remove(&node);
        self.next_unique_value += 1;
        let config = GroupsConfig {
            node,
            incarnation: self.next_unique_value,
            file_system: Arc::new(self.get_disk(node).clone()),
            directory: "log".into(),
            owner: self.owner.clone(),
            initial_placements: vec![self.initial_placement.clone()],
            heartbeat_interval: 4 * TICK,
            election_timeout: 16 * TICK,
            random_seed: self.next_unique_value << 32,
        };
        self.nodes.insert(node, Groups::open(config, self.now)?);
        Ok(())
    }

    pub fn get_disk(&self, node: NodeId) -> &SimulatedFileSystem {
        &self.disks[node as usize]
    }

    pub fn get_groups(&mut self, node: NodeId) -> &mut Groups<HistoryHash> {
        self.nodes.get_mut(&node).unwrap()
    }

    pub fn get_status(&self, node: NodeId) -> GroupStatus {
        self.nodes[&node].get_status(GROUP).unwrap()
    }

    /// Returns the paths of the segments of `node`, oldest first.
    pub fn list_segments(&self, node: NodeId) -> Vec<PathBuf> {
        let paths = self
            .get_disk(node)
            .list_files()
            .into_iter()
            .map(|(path, _)| path);
        paths.filter(|path| path.extension().is_some()).collect()
    }

    pub fn set_placement(&mut self, replicas: &[NodeId]) {
        self.placement = build_placement(replicas);
        for groups in self.nodes.values_mut() {
            groups.set_placement(GROUP, self.placement.clone());
        }
    }

    /// Proposes a distinct command of `length` bytes on every node that considers itself the leader.
    pub fn propose_command(&mut self, length: usize) {
        for groups in self.nodes.values_mut() {
            if groups.get_leader_term(GROUP).is_some() {
                self.next_unique_value += 1;
                let mut command = self.next_unique_value.to_le_bytes().to_vec();
                command.resize(length, 0);
                _ = groups.propose(GROUP, command.into());
                _ = groups.expedite_commit(GROUP);
            }
        }
    }

    /// Proposes `count` commands of `length` bytes, one per tick.
    pub fn commit_commands(&mut self, count: usize, length: usize) {
        for _ in 0..count {
            self.propose_command(length);
            self.run_ticks(1);
        }
    }

    /// Polls `node` once, and checks that it applies the same commands as the other nodes.
    pub fn poll_node(&mut self, node: NodeId) {
        let Some(groups) = self.nodes.get_mut(&node) else {
            return;
        };
        groups.set_read_groups(|_| self.has_early_commits);
        groups.poll(self.now).unwrap();
        let messages = groups.drain_messages();
        self.packets.extend(messages.map(|(to, message)| Packet {
            from: node,
            to,
            message,
        }));
        for event in groups.drain_events() {
            if let GroupEvent::Applied { index, output, .. } = event {
                let expected_hash = *self.applied_hashes.entry(index).or_insert(output);
                assert_eq!(
                    output, expected_hash,
                    "node {node} diverges at index {index}"
                );
            } else if let GroupEvent::ReadReady { token, .. } = event {
                self.ready_reads.push(token);
            }
        }
    }

    pub fn deliver_packet(&mut self, Packet { from, to, message }: Packet) {
        if self
            .isolated_node
            .is_none_or(|node| node != from && node != to)
            && let Some(groups) = self.nodes.get_mut(&to)
        {
            groups.handle_message(from, message);
        }
    }

    /// Delivers all messages and polls every node once. Time advances only if nothing was due.
    pub fn run_step(&mut self) {
        let is_idle = |groups: &Groups<_>| groups.get_deadline() > self.now;
        if self.packets.is_empty() && self.nodes.values().all(is_idle) {
            self.now += TICK;
        }
        for packet in std::mem::take(&mut self.packets) {
            self.deliver_packet(packet);
        }
        (0..MEMBER_COUNT).for_each(|node| self.poll_node(node));
    }

    /// Runs for `count` ticks, and returns copies of the messages that were sent.
    pub fn run_ticks(&mut self, count: u32) -> Vec<Packet> {
        let (end_time, mut packets) = (self.now + count * TICK, Vec::new());
        while self.now < end_time {
            self.run_step();
            packets.extend_from_slice(&self.packets);
            assert!(
                packets.len() < 10_000 * count as usize,
                "the nodes exchange messages endlessly"
            );
        }
        packets
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        for _ in 0..TIMEOUT_TICKS {
            if condition(self) {
                return;
            }
            self.run_ticks(1);
        }
        let statuses: Vec<_> = (self.nodes.iter())
            .map(|(node, groups)| format!("{node}: {:?}", groups.get_status(GROUP)))
            .collect();
        panic!("timeout with {:?}\n{}", self.placement, statuses.join("\n"));
    }

    /// Waits until the group matches its placement, and every member has applied every command.
    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.wait_until(|network| {
            let Placement {
                replicas,
                preferred_leader,
            } = &network.placement;
            let last_hash = network.applied_hashes.values().next_back().unwrap_or(&0);
            let has_converged = |groups: &Groups<HistoryHash>| {
                groups.get_status(GROUP).is_some_and(|status| {
                    !status.is_rejoining
                        && status.membership.iterate_members().count() == replicas.len()
                        && replicas
                            .iter()
                            .all(|node| status.membership.voters.contains(node))
                        && groups.get_state(GROUP).unwrap().0 == *last_hash
                })
            };
            network.nodes[preferred_leader]
                .get_leader_term(GROUP)
                .is_some()
                && replicas
                    .iter()
                    .all(|node| has_converged(&network.nodes[node]))
        });
    }
}

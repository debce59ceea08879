//! Random interleavings in which any message can be lost, duplicated or delayed across restarts.

use gyre_fs::DiskImage;
use gyre_log::NodeId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::network::{BLOCK_BYTES, GROUP, MEMBER_COUNT, Network, Packet, TICK};

const PHASE_COUNT: usize = 4;
const STEPS_PER_PHASE: usize = 6000;

struct Schedule {
    network: Network,
    random: SmallRng,
    min_replica_count: usize,
    /// Messages that may be delivered at any later time, any number of times.
    delayed_packets: Vec<Packet>,
    /// Whether each prune is followed by an erasure.
    has_erasures: bool,
}

impl Schedule {
    fn run_step(&mut self) {
        let Self {
            network,
            random,
            delayed_packets,
            ..
        } = self;
        let node = random.random_range(0..MEMBER_COUNT);
        match random.random_range(0..1000) {
            0..400 => network.poll_node(node),
            400..880 if !network.packets.is_empty() => {
                let index = random.random_range(0..network.packets.len().min(4));
                let packet = network.packets.remove(index);
                if random.random_bool(0.05) {
                    delayed_packets.push(packet.clone());
                }
                if random.random_bool(0.95) {
                    network.deliver_packet(packet);
                }
            }
            880..900 => {
                if let Some(packet) = delayed_packets.choose(random) {
                    network.deliver_packet(packet.clone());
                }
            }
            900..960 => network.now += TICK,
            960..985 => network.propose_command(8),
            985..988 => network.propose_command(BLOCK_BYTES),
            988.. => self.inject_fault(node),
            _ => {}
        }
    }

    fn inject_fault(&mut self, node: NodeId) {
        let Self {
            network, random, ..
        } = self;
        match random.random_range(0..12) {
            0 => network.restart_node(node).unwrap(),
            1 => network.isolated_node = Some(node),
            2 => network.get_disk(node).set_capacity(0),
            3..6 if self.has_erasures => {
                let groups = network.get_groups(node);
                let applied_index =
                    (groups.get_status(GROUP)).map_or(0, |status| status.applied_index);
                groups.prune(
                    GROUP,
                    applied_index.saturating_sub(random.random_range(0..20)),
                );
                groups.erase_pruned_entries(random.random());
            }
            3..6 => network.get_groups(node).prune(GROUP, u64::MAX),
            6..9 => network
                .get_groups(node)
                .handle_disconnect(random.random_range(0..MEMBER_COUNT)),
            9 => {
                let mut nodes = Vec::from_iter(0..MEMBER_COUNT);
                nodes.shuffle(random);
                network.set_placement(&nodes[..random.random_range(self.min_replica_count..=3)]);
            }
            _ => self.heal_faults(),
        }
    }

    fn heal_faults(&mut self) {
        self.network.isolated_node = None;
        for disk in &self.network.disks {
            disk.set_capacity(u64::MAX);
        }
    }
}

/// Each phase ends with a healthy group, and the next one starts with one disk rolled back.
fn run_schedule(seed: u64) {
    let mut schedule = Schedule {
        network: Network::start(&[0, 1, 2]),
        random: SmallRng::seed_from_u64(seed),
        min_replica_count: if seed % 4 == 3 { 1 } else { 3 },
        delayed_packets: Vec::new(),
        has_erasures: seed % 80 >= 40,
    };
    schedule.network.has_early_commits = seed % 160 >= 80;
    let victim = schedule.random.random_range(0..MEMBER_COUNT);
    let mut images = vec![DiskImage::default()];
    for _ in 0..PHASE_COUNT {
        (0..STEPS_PER_PHASE).for_each(|_| schedule.run_step());
        schedule.heal_faults();
        let network = &mut schedule.network;
        images.push(network.get_disk(victim).capture_image());
        network.wait_until_converged();
        network.run_ticks(20);
        // A sole voter cannot survive the rollback of its disk.
        if schedule.min_replica_count == 1 {
            continue;
        }
        network
            .get_disk(victim)
            .restore_image(images.choose(&mut schedule.random).unwrap());
        network.restart_node(victim).unwrap();
    }
}

/// `GYRE_GROUP_SEEDS=FIRST..END` selects other schedules.
#[test]
fn replicas_agree_and_converge() {
    let seeds = std::env::var("GYRE_GROUP_SEEDS").unwrap_or("0..160".into());
    let bounds: Vec<u64> = seeds
        .split("..")
        .map(|text| text.parse().unwrap())
        .collect();
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| run_schedule(seed)).is_err();
    let failed_seeds: Vec<_> = (bounds[0]..bounds[1]).filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "failed_seeds: {failed_seeds:?}");
}

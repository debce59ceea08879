//! The cluster, job and fault mix that a seed selects.

use std::num::NonZero;
use std::time::Duration;

use gyre_dataflow::testing::draw_layout;
use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::JobSettings;
use gyre_protocol::{Settings, Zone};
use gyre_social::SocialJob;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::SegmentFault;
use crate::settings::MAX_AGES;

/// The delay that a tunnel can need to set up the route between two machines.
const MAX_FIRST_CONTACT_DELAY: Duration = Duration::from_secs(4);

/// How faults are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// No faults, only arbitrary delays.
    Calm,
    /// One machine fails at a time, in any way, and the next only once redundancy is full.
    Sequential,
    /// Faults overlap on any number of machines. At most one disk loses synced data at a time.
    Overlapping,
}

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every random choice of the run.
    pub seed: u64,
    /// How faults are combined.
    pub profile: Profile,
    /// The number of faults, or of bursts of overlapping faults.
    pub fault_count: usize,
    /// The number of initial members, spares included.
    pub node_count: usize,
    /// The number of initial members that start without workers.
    pub spare_count: usize,
    /// One letter for the zone of each machine, repeated as needed. It is empty without zones.
    pub zone_pattern: &'static str,
    /// The worker groups.
    pub layout: WorkerLayout,
    /// The number of permanent instances of each worker.
    pub copy_count: usize,
    /// The size at which the job splits an epoch's work, if it is not the default.
    pub part_bytes: Option<NonZero<usize>>,
    /// The number of log partitions, unless there is one per base worker.
    pub partition_count: Option<usize>,
    /// The number of distinct accounts in the workload.
    pub account_count: u64,
    /// Whether some batches are large enough to fill pages, segments and flow control windows.
    pub has_large_batches: bool,
    /// Whether the layout and the job's settings are replaced again and again.
    pub has_deployments: bool,
    /// Whether the nodes run their pruners, and have a limited memory that faults fill.
    pub has_resource_limits: bool,
    /// Whether a client defines and reads views.
    pub has_views: bool,
    /// Whether writers also delete accounts, and readers also ask for ranks from any seeds and for paths.
    pub has_investigations: bool,
    /// Whether old input moves to an archive.
    pub has_archive: bool,
    /// The fault that follows all others if they are sequential, and there are three or more nodes.
    pub segment_fault: Option<SegmentFault>,
    /// The typical one-way network delay.
    pub network_delay: Duration,
    /// The longest delay of the first connection between two machines.
    pub max_first_contact_delay: Duration,
    /// The typical duration of an fsync.
    pub sync_delay: Duration,
    /// The nodes' timers and limits.
    pub settings: Settings,
    /// The job's settings.
    pub job: JobSettings,
}

impl Scenario {
    /// Returns the number of log partitions.
    pub fn count_partitions(&self) -> usize {
        self.partition_count
            .unwrap_or(self.layout.base_worker_count())
    }

    /// Derives a scenario from `seed`, which also chooses the profile unless one is given.
    pub fn generate(seed: u64, profile: Option<Profile>) -> Self {
        Self::draw_scenario(seed, profile, false)
    }

    /// Like [`Self::generate`], for a cluster in three or more zones, which fail too.
    pub fn generate_with_zones(seed: u64, profile: Option<Profile>) -> Self {
        Self::draw_scenario(seed, profile, true)
    }

    /// Returns the zone of the machine with index `machine`.
    pub(crate) fn get_zone(&self, machine: usize) -> Option<Zone> {
        let letter = self.zone_pattern.chars().cycle().nth(machine)?;
        Some(letter.to_string().parse().expect("a letter names a zone"))
    }

    fn draw_scenario(seed: u64, profile: Option<Profile>, has_zones: bool) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let is_even = seed.is_multiple_of(2);
        let profile = profile.unwrap_or(match seed % 16 {
            0 => Profile::Calm,
            _ if is_even => Profile::Overlapping,
            _ => Profile::Sequential,
        });
        let mut node_count = match random.random_bool(0.03) {
            true => choose(random, &[12, 17, 25]),
            false => choose(random, &[1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 7, 9]),
        };
        let mut zone_pattern = "";
        if has_zones {
            node_count = choose(random, &[3, 4, 5, 6, 6, 7, 9, 9, 12]);
            zone_pattern = choose(random, &["abc", "abc", "abc", "abcab", "abca", "abcd"]);
        }
        let mut spare_count = usize::from(node_count > 3 && random.random_bool(0.5));
        let workers_per_node = if node_count < 5 {
            choose(random, &[1, 1, 2])
        } else {
            1
        };
        // One seed in five has enough nodes without workers for dedicated roles.
        if seed % 5 == 4 {
            let compute_count = (node_count - spare_count).min(6);
            spare_count = choose(random, &[4, 4, 6, compute_count + 6]);
            node_count = compute_count + spare_count;
        }
        // The other nodes of a cluster with one worker hold only replicas.
        if seed % 10 == 3 {
            spare_count = node_count - 1;
        }
        let mut job = JobSettings::default();
        // With short epochs a run outlasts the recent history, and idle accounts' indexes are reused.
        job.epochs.interval_ms = match node_count <= 4 && random.random_bool(0.1) {
            true => 20,
            false => choose(random, &[0, 100, 200, 400, 400]),
        };
        job.rank.iterations = choose(random, &[2, 5, 5, 12]);
        job.trending.window_epochs = choose(random, &[1, 4, 30]);
        job.trending.top_k = choose(random, &[2, 10]);
        job.retention.max_age = choose(random, &MAX_AGES);
        let settings = Settings {
            stop_on_job_failure: true,
            epoch_interval: Duration::from_millis(job.epochs.interval_ms),
            checkpoint_interval: Duration::from_millis(choose(random, &[300, 1000, 3000, 3000])),
            max_epochs_in_flight: choose(random, &[2, 4, 16, 16]),
            max_pending_bytes: choose(random, &[2 << 10, 64 << 20, 64 << 20]),
            ..Settings::default()
        };
        let copy_count = 1 + usize::from(random.random_bool(0.4) && node_count - spare_count > 1);
        let settings = Settings {
            shared_tick: random.random_bool(0.5),
            max_pipelined_peers: 0,
            max_resident_batch_bytes: choose(random, &[1 << 10, 64 << 10, 64 << 20]),
            checkpoint_scrub_interval: Duration::from_secs(choose(random, &[2, 5])),
            archive_object_bytes: 2 << 10,
            catch_up_timeout: Duration::from_secs(25),
            ..settings
        };
        let mut scenario = Self {
            seed,
            profile,
            fault_count: 4,
            node_count,
            spare_count,
            zone_pattern,
            layout: Grid::for_worker_count((node_count - spare_count) * workers_per_node).into(),
            copy_count,
            part_bytes: None,
            partition_count: None,
            account_count: match random.random_bool(0.04) {
                true => 3000,
                false => choose(random, &[8, 40, 200]),
            },
            has_deployments: false,
            has_resource_limits: false,
            has_views: false,
            has_investigations: false,
            has_archive: seed % 3 == 1,
            segment_fault: match seed % 12 {
                5 => Some(SegmentFault::StaleSegment),
                11 => Some(SegmentFault::CrashAfterRepair),
                _ => None,
            },
            has_large_batches: random.random_bool(0.1),
            network_delay: Duration::from_micros(choose(random, &[50, 300, 1000])),
            sync_delay: Duration::from_micros(choose(random, &[100, 1000, 5000])),
            max_first_contact_delay: choose(
                random,
                &[Duration::ZERO, Duration::ZERO, MAX_FIRST_CONTACT_DELAY],
            ),
            settings,
            job,
        };
        scenario.draw_groups(random);
        scenario.draw_size_limits(random);
        scenario
    }

    /// Gives about half of the scenarios worker groups.
    fn draw_groups(&mut self, random: &mut SmallRng) {
        if random.random_bool(0.6) {
            let base_worker_count = random.random_range(1..=self.layout.worker_count().min(4));
            let job = SocialJob::new(self.job.clone());
            self.layout = draw_layout(&job, base_worker_count, random.random());
        }
    }

    /// Lowers limits to the size of the workload's batches.
    fn draw_size_limits(&mut self, random: &mut SmallRng) {
        let small_bytes = self.account_count as usize;
        self.part_bytes = NonZero::new(choose(random, &[0, small_bytes]));
        let settings = &mut self.settings;
        settings.batch_window_bytes = choose(random, &[256, 4 << 10, settings.batch_window_bytes]);
        // The draw keeps the rest of each seed's scenario unchanged.
        choose(random, &[0, 1]);
    }

    /// Returns a cluster with default settings in which `worker_count` of `node_count` nodes run
    /// one worker each. Its graph is small and rank has few iterations, so that epochs are cheap.
    pub fn for_scale_test(seed: u64, node_count: usize, worker_count: usize) -> Self {
        let mut job = JobSettings::default();
        job.rank.iterations = 2;
        Self {
            seed,
            profile: Profile::Sequential,
            fault_count: 0,
            node_count,
            spare_count: node_count - worker_count,
            zone_pattern: "",
            layout: Grid::for_worker_count(worker_count).into(),
            copy_count: 1,
            part_bytes: None,
            partition_count: None,
            account_count: 200,
            has_deployments: false,
            has_resource_limits: false,
            has_views: false,
            has_investigations: false,
            has_archive: false,
            segment_fault: None,
            has_large_batches: false,
            network_delay: Duration::from_micros(300),
            max_first_contact_delay: MAX_FIRST_CONTACT_DELAY,
            sync_delay: Duration::from_millis(1),
            settings: Settings::default(),
            job,
        }
    }
}

/// Returns a uniformly chosen element of the non-empty `options`.
pub(crate) fn choose<T: Copy>(random: &mut SmallRng, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

//! The machines, their disks and the network between them.

mod machine;
mod memory;
mod network;
mod routing;
mod scheduler;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gyre_archive::Archive;
use gyre_control::pruner::Pruner;
use gyre_dataflow::Job;
use gyre_fs::{DiskImage, SimulatedFileSystem};
use gyre_node::PERMANENT_SERVICES;
use gyre_protocol::control::EncodedSummary;
use gyre_protocol::{
    Clock, ClusterConfig, ClusterId, Fatal, NodeDescriptor, NodeId, ServiceContext, ServiceId,
    Settings,
};
use gyre_social::SocialJob;
use rand::Rng;

use self::machine::{Machine, Process, ServiceThread, VirtualClock};
use self::network::{Listener, Network};
pub use self::scheduler::{Event, Scheduler};
pub use self::traffic::{Traffic, Volume};
use crate::checker::Checker;
use crate::settings::build_proposal;
use crate::{Scenario, Violation};

/// The index of a machine in [`World::machines`].
pub type MachineIndex = usize;

/// The true time at the start of a run, since the Unix epoch.
pub const START_TIME: Duration = Duration::from_secs(1_800_000_000);
/// The bound on [`Machine::clock_skew`].
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);

/// The typical computation between two readings of the clock.
const TIME_PER_READING: Duration = Duration::from_micros(10);

/// Part of the error with which a node stops when it learns of its removal.
const REMOVAL_ERROR: &str = "has been removed from the cluster";
/// The typical time from a delivery until the receiver's thread runs.
const WAKEUP_DELAY: Duration = Duration::from_micros(20);

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shutdown {
    /// The kernel survives: it closes the connections and keeps unsynced writes.
    Crash,
    /// Unsynced writes are lost, and the other machines are not told.
    PowerLoss,
    /// Like [`Shutdown::PowerLoss`], but some sectors of unsynced writes survive.
    TornPowerLoss,
}

/// The simulated cluster.
pub struct World {
    pub scenario: Scenario,
    pub cluster: Arc<ClusterConfig>,
    pub scheduler: Scheduler,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub checker: Checker,
    /// Present while traffic is being counted.
    pub traffic: Option<Traffic>,
    /// Whether a disk has lost synced data, so that an old batch may be left with one copy.
    pub has_damaged_disk: bool,
    /// The nodes whose removal the operator has requested.
    pub removed_nodes: BTreeSet<NodeId>,
    /// The last time at which the operator found the cluster healthy.
    pub last_healthy_time: Duration,
    /// The time until which producers send nothing.
    pub idle_until: Duration,
    /// The machine whose wall clock is wrong, and the error in microseconds.
    pub wrong_clock: Option<(MachineIndex, i64)>,
    /// The error that all wall clocks have in common.
    pub shared_clock_error_micros: i64,
    /// The machine whose job file has a `max_age` that the operator never chose.
    pub misconfigured_machine: Option<MachineIndex>,
    /// Whether a wrong clock has just been corrected, so that another would be a second failure.
    pub is_correcting_clock: bool,
    /// The machines whose process has stopped with an error and has not been started again.
    pub failed_machines: BTreeSet<MachineIndex>,
    /// The number of processes started so far, which gives each its id.
    process_count: u32,
    /// The archive of each process that starts from now on.
    pub archive: Option<Arc<Archive>>,
    job: Arc<dyn Job>,
    /// Whether a client's future has been woken since the clients last ran.
    has_woken_client: bool,
}

/// Returns the addresses and the zone of `machine`, which stay the same when it is wiped.
pub fn describe_node(
    scenario: &Scenario,
    machine: MachineIndex,
    id: NodeId,
    is_spare: bool,
) -> NodeDescriptor {
    NodeDescriptor {
        id,
        peer_address: format!("machine-{machine}:8400"),
        http_address: format!("machine-{machine}:7400"),
        is_spare,
        zone: scenario.get_zone(machine),
    }
}

impl World {
    /// Creates the initial members' machines, with empty disks and no process.
    pub fn new(scenario: &Scenario) -> Self {
        let mut scheduler = Scheduler::new(!scenario.seed);
        let job =
            Arc::new(SocialJob::new(scenario.job.clone()).with_part_bytes(scenario.part_bytes));
        let active_count = scenario.node_count - scenario.spare_count;
        let cluster = ClusterConfig {
            restored_partition_count: None,
            planned_partition_count: scenario.partition_count,
            has_mixed_roles: false,
            is_from_release_0_3_or_later: true,
            cluster_id: ClusterId(scheduler.random.random()),
            regions: scenario.layout.regions()[1..].to_vec(),
            copy_count: scenario.copy_count,
            seed: scheduler.random.random(),
            grid: scenario.layout.regions()[0].grid.clone(),
            job_identity: job.identity(),
            initial_members: (0..scenario.node_count)
                .map(|index| {
                    describe_node(scenario, index, NodeId(index as u32), index >= active_count)
                })
                .collect(),
        };
        let mut world = Self {
            scenario: scenario.clone(),
            cluster: Arc::new(cluster),
            scheduler,
            network: Network::new(scenario.network_delay, scenario.max_first_contact_delay),
            machines: Vec::new(),
            checker: Checker::new(scenario),
            traffic: None,
            has_damaged_disk: false,
            removed_nodes: BTreeSet::new(),
            last_healthy_time: Duration::ZERO,
            idle_until: Duration::ZERO,
            wrong_clock: None,
            shared_clock_error_micros: 0,
            misconfigured_machine: None,
            is_correcting_clock: false,
            process_count: 0,
            failed_machines: BTreeSet::new(),
            archive: (scenario.has_archive).then(|| Arc::new(Archive::create_in_memory())),
            job,
            has_woken_client: false,
        };
        for index in 0..scenario.node_count {
            world.add_machine(NodeId(index as u32));
        }
        world
    }

    /// Adds a machine with an empty disk.
    pub fn add_machine(&mut self, node_id: NodeId) -> MachineIndex {
        let random = &mut self.scheduler.random;
        self.machines.push(Machine {
            node_id,
            disk: SimulatedFileSystem::new(random.random()),
            initial_image: DiskImage::default(),
            process: None,
            job_build: None,
            clock_skew: random.random_range(Duration::ZERO..MAX_CLOCK_SKEW),
            slowdown: 1,
            are_workers_paused: false,
            disk_slowdown: 1,
            may_fail: false,
        });
        let index = self.machines.len() - 1;
        self.network
            .set_listener(index, Listener::Closed, &mut self.scheduler);
        index
    }

    /// Starts the node on machine `index`, unless it is running.
    pub fn start_process(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        if machine.process.is_some() {
            return;
        }
        self.failed_machines.remove(&index);
        self.process_count += 1;
        let max_age = match self.misconfigured_machine == Some(index) {
            true => Some(Duration::from_secs(1)),
            false => self.scenario.job.retention.max_age,
        };
        let clock = Arc::new(VirtualClock::default());
        let history = gyre_control::load_history(&machine.disk, machine.node_id, &self.cluster);
        let context = ServiceContext {
            history: Arc::new(history.expect("a simulated disk is readable")),
            node_id: machine.node_id,
            incarnation: self.scheduler.random.random(),
            random_seed: 0,
            cluster: Arc::clone(&self.cluster),
            settings: Arc::new(Settings {
                proposal: Some(build_proposal(
                    &self.scenario,
                    max_age,
                    machine.job_build.clone(),
                )),
                ..self.scenario.settings.clone()
            }),
            file_system: Arc::new(machine.disk.clone()),
            clock: clock.clone(),
            archive: self.archive.clone(),
            directory_marker: None,
            measure_memory: memory::measure_memory,
            process_id: self.process_count,
            disk_budget: Arc::new(gyre_protocol::DiskBudget::new(&self.scenario.settings)),
            copy_budget: Arc::default(),
            metrics: Arc::default(),
        };
        machine.process = Some(Process {
            context,
            clock,
            start_time: self.scheduler.now(),
            monotonic_clock_error: Duration::ZERO,
            is_paused: false,
            threads: PERMANENT_SERVICES
                .map(|id| (id, ServiceThread::default()))
                .into(),
            known_nodes: self
                .cluster
                .initial_members
                .iter()
                .map(|node| node.id)
                .collect(),
            view: None,
            complete_epoch: None,
            pruner: Pruner::default(),
            min_memory_percent: 0,
            is_near_limit: false,
            pending_requests: BTreeMap::new(),
        });
        self.set_paused(index, false);
    }

    /// Ends the process on machine `index`, if there is one, and applies `shutdown` to the machine.
    pub fn stop_process(&mut self, index: MachineIndex, shutdown: Shutdown) {
        let machine = &mut self.machines[index];
        machine.process = None;
        match shutdown {
            Shutdown::Crash => {}
            Shutdown::PowerLoss => machine.disk.lose_power(),
            Shutdown::TornPowerLoss => machine.disk.lose_power_with_torn_writes(),
        }
        self.has_woken_client = true;
        let listener = if shutdown == Shutdown::Crash {
            Listener::Closed
        } else {
            Listener::Silent
        };
        self.network
            .set_listener(index, listener, &mut self.scheduler);
    }

    /// Stops the process on machine `index`, and gives its disk the content of `image`.
    pub fn replace_disk(&mut self, index: MachineIndex, shutdown: Shutdown, image: &DiskImage) {
        self.stop_process(index, shutdown);
        self.has_damaged_disk = true;
        self.machines[index].disk.restore_image(image);
        (self.checker.store_reports).remove(&self.machines[index].node_id);
    }

    /// Ends the slowdown of the disk of machine `index`. Fsyncs in progress end within 30 s.
    pub fn restore_disk_speed(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        machine.disk_slowdown = 1;
        let Some(process) = &mut machine.process else {
            return;
        };
        let max_delay = Duration::from_secs(30);
        let deadline = self.scheduler.now() + max_delay;
        for (&id, thread) in &mut process.threads {
            if thread.is_busy && thread.due_time > Some(deadline) {
                let event = Event::Service(index, id);
                thread.due_time = Some(self.scheduler.schedule(max_delay, event));
            }
        }
    }

    /// Freezes or resumes the process on machine `index`, if there is one.
    pub fn set_paused(&mut self, index: MachineIndex, is_paused: bool) {
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else {
            return;
        };
        process.is_paused = is_paused;
        let listener = if is_paused {
            Listener::Paused
        } else {
            Listener::Running
        };
        self.network
            .set_listener(index, listener(machine.node_id), &mut self.scheduler);
        for (&id, thread) in &mut process.threads {
            if !thread.is_busy || thread.due_time.is_none() {
                let delay = self.scheduler.draw_delay(WAKEUP_DELAY);
                thread.due_time = Some(self.scheduler.schedule(delay, Event::Service(index, id)));
            }
        }
    }

    /// Suspends or resumes the worker threads of machine `index`, whose process is not paused.
    #[cfg(test)]
    pub fn set_workers_paused(&mut self, index: MachineIndex, is_paused: bool) {
        self.machines[index].are_workers_paused = is_paused;
        self.set_paused(index, false);
    }

    /// Ends the connections of machine `index` as a transient error would.
    pub fn reset_connections(&mut self, index: MachineIndex) {
        self.network.reset_connections(index, &mut self.scheduler);
    }

    /// Checks, for a sample of the calls, that two disks have synced `bytes`, or the only one has.
    ///
    /// Returns the number of copies if there are too few.
    pub fn sample_missing_copies(&mut self, bytes: &[u8]) -> Option<usize> {
        if self.has_damaged_disk || !self.scheduler.random.random_bool(0.03) {
            return None;
        }
        let required_count = self.scenario.node_count.min(2);
        let copies = self
            .machines
            .iter()
            .filter(|machine| machine.has_synced(bytes));
        Some(copies.take(required_count).count()).filter(|&count| count < required_count)
    }

    /// Checks a summary that a node has just served as complete.
    pub fn check_summary(&mut self, summary: &EncodedSummary) -> Result<(), Violation> {
        self.checker.check_summary(self.scheduler.now(), summary)
    }

    /// Processes events until one of them wakes a client.
    pub fn run_until_client_wakes(&mut self) -> Result<(), Violation> {
        loop {
            while let Some((index, arrival)) = self.network.arrivals.pop_front() {
                self.handle_arrival(index, arrival)?;
            }
            if std::mem::take(&mut self.has_woken_client) {
                return Ok(());
            }
            match self
                .scheduler
                .pop_event()
                .expect("a client is always sleeping")
            {
                Event::Service(index, id) => self.advance_thread(index, id)?,
                Event::Network(event) => self.network.handle_event(event, &mut self.scheduler),
                Event::Timer(sender) => self.has_woken_client = sender.send(()).is_ok(),
            }
        }
    }

    /// Starts or finishes an iteration of service `id` on machine `index`.
    fn advance_thread(&mut self, index: MachineIndex, id: ServiceId) -> Result<(), Violation> {
        let now = self.scheduler.now();
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else {
            return Ok(());
        };
        let local_now = process.read_monotonic_clock(now);
        let is_paused =
            process.is_paused || (machine.are_workers_paused && matches!(id, ServiceId::Worker(_)));
        let Some(thread) = process.threads.get_mut(&id) else {
            return Ok(());
        };
        if thread.due_time.take_if(|time| *time == now).is_none() || is_paused {
            return Ok(());
        }
        if !thread.is_busy {
            return self.start_iteration(index, id);
        }
        thread.is_busy = false;
        let delay = match thread.deadline {
            _ if thread.mailbox.is_ready() => Some(Duration::ZERO),
            deadline => deadline.map(|deadline| deadline - local_now),
        };
        thread.due_time =
            delay.map(|delay| self.scheduler.schedule(delay, Event::Service(index, id)));
        let outbox = std::mem::take(&mut thread.outbox);
        self.flush_outbox(index, id, outbox)
    }

    fn start_iteration(&mut self, index: MachineIndex, id: ServiceId) -> Result<(), Violation> {
        let now = self.scheduler.now();
        let machine = &mut self.machines[index];
        let process = machine.process.as_mut().expect("the process is running");
        memory::select_process(self.scenario.has_resource_limits.then_some(process));
        let start = process.read_monotonic_clock(now);
        let thread = process.threads.get_mut(&id).expect("the thread exists");
        let address = gyre_protocol::Address::new(machine.node_id, id);
        let _span = tracing::error_span!("service", time = ?now, %address).entered();

        let time_per_reading = self.scheduler.draw_delay(TIME_PER_READING) * machine.slowdown;
        let wrong_clock = self.wrong_clock.filter(|&(other, _)| other == index);
        let wall_micros = ((START_TIME + now + machine.clock_skew).as_micros() as u64)
            .saturating_add_signed(self.shared_clock_error_micros)
            .saturating_add_signed(wrong_clock.map_or(0, |(_, error_micros)| error_micros));
        process.clock.set_time(start, wall_micros, time_per_reading);
        let time_per_sync =
            self.scheduler.draw_delay(self.scenario.sync_delay) * machine.disk_slowdown;
        process.clock.start_sync_timer(&machine.disk, time_per_sync);
        let random_seed = self.scheduler.random.random();
        let run = || Ok(thread.run_iteration(id, &process.context, &self.job, random_seed));
        match Fatal::catch_panic(run) {
            Err(panic) => return Err(Violation::NodeFailure(format!("{address}: {panic}"))),
            Ok(Err(error)) => return self.handle_fatal_error(index, id, &error),
            Ok(Ok(())) => {}
        }
        let duration = process.clock.now() - start;
        thread.is_busy = true;
        thread.due_time = Some(self.scheduler.schedule(duration, Event::Service(index, id)));
        Ok(())
    }

    fn handle_fatal_error(
        &mut self,
        index: MachineIndex,
        id: ServiceId,
        error: &Fatal,
    ) -> Result<(), Violation> {
        let node_id = self.machines[index].node_id;
        let description = format!("node-{node_id}/{id}: {error}");
        if self.removed_nodes.contains(&node_id) && description.contains(REMOVAL_ERROR) {
            self.stop_process(index, Shutdown::Crash);
            return Ok(());
        }
        if !self.machines[index].may_fail {
            return Err(Violation::NodeFailure(description));
        }
        tracing::warn!("the process stopped: {description}");
        self.stop_process(index, Shutdown::Crash);
        self.failed_machines.insert(index);
        Ok(())
    }
}

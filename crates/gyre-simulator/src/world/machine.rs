//! A simulated machine, its process and the threads of its services.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::channel::oneshot;
use gyre_control::pruner::Pruner;
use gyre_dataflow::{Epoch, Job};
use gyre_fs::{DiskImage, FileSystem, SimulatedFileSystem};
use gyre_node::create_service;
use gyre_protocol::control::ClusterView;
use gyre_protocol::{
    Address, Clock, DeliveryQueue, Fatal, Instant, NodeId, Outbox, Reply, RequestId, Service,
    ServiceContext, ServiceId,
};

/// A machine, which outlives its processes and even its node id.
pub struct Machine {
    pub node_id: NodeId,
    pub disk: SimulatedFileSystem,
    /// The disk before the node first started.
    pub initial_image: DiskImage,
    pub process: Option<Process>,
    /// The build of the installed executable. Every build has the same code, so it decides only
    /// which workers the next process may run.
    pub job_build: Option<String>,
    /// How far the wall clock is ahead of the true time while it has no fault.
    pub clock_skew: Duration,
    /// The factor by which computation takes longer than normal.
    pub slowdown: u32,
    /// Whether the threads of workers are suspended, while the other services run.
    pub are_workers_paused: bool,
    /// The factor by which an fsync takes longer than normal.
    pub disk_slowdown: u32,
    /// Whether an injected disk fault entitles the process to stop with an error.
    pub may_fail: bool,
}

impl Machine {
    /// Returns whether some file would contain `bytes` after a power loss, as they are or in a compressed block.
    pub fn has_synced(&self, bytes: &[u8]) -> bool {
        let disk = SimulatedFileSystem::new(0);
        disk.restore_image(&self.disk.capture_image());
        disk.list_files().into_iter().any(|(path, _)| {
            let contents = disk.read_file(&path).expect("a listed file is readable");
            let has_bytes = |contents: &[u8]| memchr::memmem::find(contents, bytes).is_some();
            has_bytes(&contents) || decompress_frames(&contents).any(|block| has_bytes(&block))
        })
    }
}

/// Iterates over the contents of the compressed frames at the start of `file`.
fn decompress_frames(mut file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let frames = std::iter::from_fn(move || {
        let frame;
        (frame, file) = gyre_fs::frame::split_frame(file).ok()?;
        Some(frame)
    });
    frames.filter_map(|frame| {
        let (length, block) = lz4_flex::block::uncompressed_size(frame).ok()?;
        // Any other frame starts with an arbitrary length. LZ4 expands by less than 256.
        (length < 256 * block.len()).then(|| lz4_flex::block::decompress(block, length).ok())?
    })
}

/// A running node.
pub struct Process {
    pub context: ServiceContext,
    pub clock: Arc<VirtualClock>,
    pub start_time: Duration,
    /// The sum of the forward jumps of the monotonic clock.
    pub monotonic_clock_error: Duration,
    pub is_paused: bool,
    pub threads: BTreeMap<ServiceId, ServiceThread>,
    /// The nodes whose addresses the transport knows.
    pub known_nodes: BTreeSet<NodeId>,
    pub view: Option<Arc<ClusterView>>,
    pub complete_epoch: Option<Epoch>,
    pub pruner: Pruner,
    /// The share of its memory that a fault makes the process use.
    pub min_memory_percent: u64,
    /// Whether each step of a worker is followed by a measurement, which may pause it.
    pub is_near_limit: bool,
    pub pending_requests: BTreeMap<RequestId, (Address, oneshot::Sender<Reply>)>,
}

impl Process {
    /// Returns the reading of the monotonic clock at the true time `now`.
    pub fn read_monotonic_clock(&self, now: Duration) -> Instant {
        Instant::from_origin(now - self.start_time + self.monotonic_clock_error)
    }
}

/// A service with its mailbox.
///
/// An iteration of the service's loop executes at one instant, and its outputs leave when its
/// simulated duration has passed. A crash in between keeps its disk writes and loses its outputs.
#[derive(Default)]
pub struct ServiceThread {
    /// `None` until the first iteration, which constructs the service.
    service: Option<Box<dyn Service>>,
    pub mailbox: DeliveryQueue,
    pub outbox: Outbox,
    /// Whether an iteration has executed and its outputs have not left yet.
    pub is_busy: bool,
    /// The time of the only scheduled event that still applies to this thread.
    pub due_time: Option<Duration>,
    pub deadline: Option<Instant>,
}

impl ServiceThread {
    /// Executes one iteration of the loop of service `id`.
    pub fn run_iteration(
        &mut self,
        id: ServiceId,
        context: &ServiceContext,
        job: &Arc<dyn Job>,
        random_seed: u64,
    ) -> Result<(), Fatal> {
        let service = match &mut self.service {
            Some(service) => service,
            None => {
                let context = ServiceContext {
                    random_seed,
                    ..context.clone()
                };
                self.service.insert(create_service(id, context, job)?)
            }
        };
        self.deadline = service.run_iteration(
            &*context.clock,
            self.mailbox.take_deliveries(),
            &mut self.outbox,
        )?;
        self.mailbox.awaited_message_count = service.count_awaited_messages();
        Ok(())
    }

    /// Stops a worker that the view has removed.
    pub fn stop_service(&mut self, now: Instant) -> Result<(), Fatal> {
        self.service
            .take()
            .map_or(Ok(()), |mut service| service.stop(now, &mut self.outbox))
    }
}

/// The clock of the thread that is executing.
///
/// Each reading advances it, so that a service that measures its own work sees a slow machine.
/// Each sync advances it too.
#[derive(Default)]
pub struct VirtualClock {
    monotonic_nanos: AtomicU64,
    nanos_per_reading: AtomicU64,
    wall_micros: AtomicU64,
    sync_timer: Mutex<Option<SyncTimer>>,
}

/// Computes the time that an iteration has spent in syncs.
struct SyncTimer {
    disk: SimulatedFileSystem,
    initial_sync_count: u64,
    time_per_sync: Duration,
}

impl VirtualClock {
    /// Sets the clock for the iteration that is about to execute.
    pub fn set_time(&self, now: Instant, wall_micros: u64, time_per_reading: Duration) {
        self.monotonic_nanos
            .store(now.since_origin().as_nanos() as u64, Ordering::Relaxed);
        self.nanos_per_reading
            .store(time_per_reading.as_nanos() as u64, Ordering::Relaxed);
        self.wall_micros.store(wall_micros, Ordering::Relaxed);
    }

    /// Makes each further sync of `disk` advance the clock by `time_per_sync`.
    pub fn start_sync_timer(&self, disk: &SimulatedFileSystem, time_per_sync: Duration) {
        *self.sync_timer.lock().expect("no holder panics") = Some(SyncTimer {
            disk: disk.clone(),
            initial_sync_count: disk.statistics().sync_count,
            time_per_sync,
        });
    }
}

impl Clock for VirtualClock {
    fn now(&self) -> Instant {
        let step = self.nanos_per_reading.load(Ordering::Relaxed);
        let nanos = self.monotonic_nanos.fetch_add(step, Ordering::Relaxed);
        let sync_timer = self.sync_timer.lock().expect("no holder panics");
        let sync_time = sync_timer.as_ref().map_or(Duration::ZERO, |timer| {
            let sync_count = timer.disk.statistics().sync_count - timer.initial_sync_count;
            timer.time_per_sync * sync_count as u32
        });
        Instant::from_origin(Duration::from_nanos(nanos) + sync_time)
    }

    fn unix_time_micros(&self) -> u64 {
        self.wall_micros.load(Ordering::Relaxed)
    }

    fn time_reference_computation(&self) -> Duration {
        Duration::from_nanos(200 * self.nanos_per_reading.load(Ordering::Relaxed))
    }
}

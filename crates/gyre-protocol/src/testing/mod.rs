//! Runs services in virtual time for their tests, which add a model of the other services.

mod network;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gyre_fs::SimulatedFileSystem;

pub use self::network::{BlockingMode, Network, QueueId};
use crate::{
    Clock, ClusterConfig, ClusterId, Delivery, Fatal, Instant, NodeDescriptor, NodeId, Outbox,
    Service, ServiceContext, Settings,
};

/// Clocks that start at 0 and change only when a test sets them.
#[derive(Debug, Default)]
pub struct ManualClock {
    elapsed_micros: AtomicU64,
    wall_offset_micros: AtomicU64,
    tick_micros: AtomicU64,
}

impl ManualClock {
    /// Advances both clocks by `duration`.
    pub fn advance_time(&self, duration: Duration) {
        self.elapsed_micros
            .fetch_add(duration.as_micros() as u64, Ordering::Relaxed);
    }

    /// Makes each reading of the monotonic clock advance both by `tick`, so that work takes time.
    pub fn set_tick(&self, tick: Duration) {
        (self.tick_micros).store(tick.as_micros() as u64, Ordering::Relaxed);
    }

    /// Sets the wall clock `offset` ahead of the monotonic clock.
    pub fn set_wall_offset(&self, offset: Duration) {
        self.wall_offset_micros
            .store(offset.as_micros() as u64, Ordering::Relaxed);
    }
}

impl Clock for ManualClock {
    fn now(&self) -> Instant {
        let tick_micros = self.tick_micros.load(Ordering::Relaxed);
        Instant::from_origin(Duration::from_micros(
            self.elapsed_micros
                .fetch_add(tick_micros, Ordering::Relaxed),
        ))
    }

    fn unix_time_micros(&self) -> u64 {
        self.elapsed_micros.load(Ordering::Relaxed)
            + self.wall_offset_micros.load(Ordering::Relaxed)
    }
}

/// A running service with its mailbox and timer.
pub struct ServiceHost<S: ?Sized> {
    /// The service.
    pub service: Box<S>,
    /// What the next [`Self::run_service`] delivers.
    pub mailbox: Vec<Delivery>,
    /// When the service has asked to be polled.
    pub deadline: Option<Instant>,
}

impl<S: Service + ?Sized> ServiceHost<S> {
    /// Hosts `service`, whose first poll is due at once.
    pub fn new(service: Box<S>) -> Self {
        Self {
            service,
            mailbox: Vec::new(),
            deadline: Some(Instant::ZERO),
        }
    }

    /// Returns whether the service has deliveries, or has reached its deadline at `now`.
    pub fn is_due(&self, now: Instant) -> bool {
        !self.mailbox.is_empty() || self.deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Delivers the mailbox and polls the service once.
    pub fn run_service(&mut self, now: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        self.service
            .handle_deliveries(now, &mut self.mailbox, outbox)?;
        self.deadline = self.service.poll(now, outbox)?;
        Ok(())
    }
}

/// Returns the context of a service on `node_id`, with a stopped clock and 0 for the random numbers.
pub fn create_context(
    node_id: NodeId,
    cluster: &Arc<ClusterConfig>,
    settings: &Arc<Settings>,
    disk: &SimulatedFileSystem,
) -> ServiceContext {
    ServiceContext {
        node_id,
        incarnation: 0,
        random_seed: 0,
        cluster: Arc::clone(cluster),
        history: Arc::default(),
        settings: Arc::clone(settings),
        file_system: Arc::new(disk.clone()),
        clock: Arc::new(ManualClock::default()),
        archive: None,
        directory_marker: None,
        measure_memory: || None,
        process_id: 1,
        copy_budget: Arc::default(),
        disk_budget: Arc::new(crate::DiskBudget::new(settings)),
        metrics: Arc::default(),
    }
}

/// Returns a cluster whose last `spare_count` initial members are spares.
pub fn build_cluster(active_count: u32, spare_count: u32, worker_count: usize) -> ClusterConfig {
    let initial_members = (0..active_count + spare_count).map(|id| NodeDescriptor {
        id: NodeId(id),
        peer_address: format!("host-{id}:7500"),
        http_address: format!("host-{id}:7400"),
        is_spare: id >= active_count,
        zone: None,
    });
    ClusterConfig {
        cluster_id: ClusterId(1),
        seed: 1,
        grid: gyre_dataflow::Grid::for_worker_count(worker_count),
        ..ClusterConfig::generate(initial_members.collect(), worker_count, Vec::new())
    }
}

//! The Store service.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use gyre_protocol::checkpoint::StoreEvent;
use gyre_protocol::control::{ClusterView, ControlMessage, StoreReport};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::{
    Address, Epoch, Fatal, Instant, Message, Notice, Outbox, Service, ServiceContext, ServiceId,
    WorkerId,
};

use super::disk_pressure::DiskPressure;
use super::generations::{FormerGenerations, open_generation};
use super::metrics::StoreMetrics;
use super::pacing::select_merge_pause;
use super::worker_store::WorkerStore;

/// Stores the checkpoints of all workers for which this node is a holder.
pub struct StoreService {
    context: ServiceContext,
    /// The projection for each running generation, the active one first. Messages about any other
    /// are dropped.
    views: Vec<Arc<ClusterView>>,
    stores: BTreeMap<WorkerId, WorkerStore>,
    former_generations: FormerGenerations,
    disk_pressure: DiskPressure,
    last_report: Option<StoreReport>,
    /// When the next slice of a merge is due.
    merge_time: Instant,
    metrics: StoreMetrics,
}

fn find_view(views: &[Arc<ClusterView>], generation: u64) -> Option<&Arc<ClusterView>> {
    views.iter().find(|view| view.generation == generation)
}

impl StoreService {
    /// Creates the service. It reads the disk when the first view arrives.
    pub fn new(context: ServiceContext) -> Result<Self, Fatal> {
        let metrics = StoreMetrics::new(&context.metrics);
        Ok(Self {
            context,
            views: Vec::new(),
            stores: BTreeMap::new(),
            former_generations: FormerGenerations::default(),
            disk_pressure: DiskPressure::default(),
            last_report: None,
            merge_time: Instant::ZERO,
            metrics,
        })
    }

    fn open_store(&mut self, view: &ClusterView, index: usize) -> io::Result<&mut WorkerStore> {
        let generation = view.generation;
        Ok(match self.stores.entry(WorkerId { generation, index }) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let metrics = self.metrics.clone();
                entry.insert(WorkerStore::open(&self.context, view, index, metrics)?)
            }
        })
    }

    /// Iterates over the stores, each with the view of its generation.
    fn iterate_stores(&mut self) -> impl Iterator<Item = (&mut WorkerStore, &ClusterView)> {
        (self.stores.iter_mut())
            .filter_map(|(id, store)| Some((store, &**find_view(&self.views, id.generation)?)))
    }

    fn adopt_view(&mut self, view: Arc<ClusterView>) -> io::Result<()> {
        let generations = Vec::from_iter(view.iterate_generations().map(|(it, _)| it));
        let has_changed = !(self.views.iter().map(|it| &it.generation)).eq(&generations);
        self.views = generations
            .iter()
            .filter_map(|&it| view.project(it))
            .collect();
        if has_changed {
            self.stores
                .retain(|id, _| generations.contains(&id.generation));
            self.last_report = None;
        }
        for view in self.views.clone() {
            let stored_workers = match has_changed {
                true => open_generation(&self.context, view.generation)?,
                false => Vec::new(),
            };
            for (worker, placement) in view.workers.iter().enumerate() {
                if stored_workers.contains(&worker) || placement.is_stored_on(self.context.node_id)
                {
                    self.open_store(&view, worker)?;
                }
            }
        }
        if has_changed {
            self.former_generations = FormerGenerations::open(&self.context, &generations)?;
        }
        for &node in view.nodes.keys().filter(|&&node| !view.is_live(node)) {
            self.stores
                .values_mut()
                .for_each(|store| store.handle_unreachable_node(node));
        }

        Ok(())
    }

    /// Lets every store write a slice, and syncs all finished runs together. On a slow disk, a
    /// checkpoint then takes two syncs however many workers the node has.
    fn write_runs(&mut self, now: Instant, outbox: &mut Outbox) -> io::Result<()> {
        for (store, view) in self.iterate_stores() {
            store.write_slices(now, view, outbox)?;
        }
        let runs = self
            .stores
            .values_mut()
            .flat_map(WorkerStore::iterate_sealed_runs);
        let mut commits = Vec::from_iter(runs.map(|run| || run.prepare_commit()));
        if commits.len() > 1 {
            let mut tasks = Vec::from_iter(
                commits
                    .iter_mut()
                    .map(|commit| commit as &mut (dyn FnMut() + Send)),
            );
            self.context.file_system.run_concurrently(&mut tasks);
        }
        Ok(())
    }

    /// Merges a slice unless the pause after the previous one lasts, and returns when to continue.
    fn advance_compaction(&mut self, now: Instant) -> io::Result<Option<Instant>> {
        if now >= self.merge_time {
            let start_time = self.context.clock.now();
            if !self.compact_slice(now)? {
                return Ok(None);
            }
            let end_time = self.context.clock.now();
            let has_backlog =
                (self.iterate_stores()).any(|(store, view)| store.has_merge_backlog(view));
            self.merge_time = if has_backlog {
                now
            } else {
                end_time + select_merge_pause(end_time - start_time, self.stores.len())
            };
        }
        Ok(Some(self.merge_time))
    }

    /// Merges one slice, and returns whether it did.
    ///
    /// One compaction runs at a time, which bounds the extra disk space, and none runs while a
    /// worker waits for its checkpoint.
    fn compact_slice(&mut self, now: Instant) -> io::Result<bool> {
        if self.stores.values().any(WorkerStore::is_restoring) {
            return Ok(false);
        }
        let is_compacting = self.stores.values().any(WorkerStore::is_compacting);
        for (store, view) in self.iterate_stores() {
            if view.committed_checkpoint.is_some()
                && store.is_compacting() == is_compacting
                && (is_compacting
                    || store.has_merge_backlog(view)
                    || !store.has_lagging_holder(view))
                && store.compact_slice(now, view)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sends a report if the checkpoints from the committed one on have changed.
    fn send_report(&mut self, outbox: &mut Outbox) {
        let mut checkpoints = Vec::from_iter(
            self.iterate_stores()
                .filter_map(|(store, view)| store.build_report(view)),
        );
        checkpoints.extend(self.former_generations.iterate_checkpoints());
        let report = StoreReport {
            checkpoints,
            is_disk_full: self.disk_pressure.is_full(),
        };
        let list_current_epochs = |report: &StoreReport| -> Vec<_> {
            let epochs = report.checkpoints.iter().flat_map(|entry| {
                let view = find_view(&self.views, entry.generation).unwrap_or(&self.views[0]);
                (entry.epochs.iter().chain(&entry.incomplete_epoch))
                    .filter(|&&epoch| Some(epoch) >= view.checkpoint_epoch())
                    .map(|&epoch| (entry.generation, entry.worker, epoch))
            });
            epochs.collect()
        };
        if self.last_report.as_ref().map(list_current_epochs) != Some(list_current_epochs(&report))
            || (self.last_report.as_ref())
                .is_some_and(|last| last.is_disk_full != report.is_disk_full)
        {
            let message = ControlMessage::StoreReport(report.clone());
            outbox.send(Address::control(self.context.node_id), message);
            self.last_report = Some(report);
        }
    }
}

impl Service for StoreService {
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        if let Message::Store(message) = message
            && let Some(view) = find_view(&self.views, message.generation).cloned()
            && message.worker < view.workers.len()
        {
            let store = self.open_store(&view, message.worker)?;
            store.handle_message(now, from.node, message.body, outbox)?;
        }
        Ok(())
    }

    fn handle_notice(&mut self, _: Instant, notice: Notice, _: &mut Outbox) -> Result<(), Fatal> {
        match notice {
            Notice::View(view) => self.adopt_view(view)?,
            Notice::PeerDisconnected(node) => {
                self.stores
                    .values_mut()
                    .for_each(|store| store.handle_unreachable_node(node));
            }
            _ => {}
        }
        Ok(())
    }

    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        let Some(view) = self.views.first().cloned() else {
            return Ok(None);
        };
        let start_time = self.context.clock.now();
        self.write_runs(now, outbox)?;
        let mut deadlines = Vec::new();
        for (store, view) in self.iterate_stores() {
            deadlines.push(store.poll(now, view, outbox)?);
        }
        let is_disk_full = (self.stores.values()).any(|store| store.is_waiting_for_space(now));
        // Former checkpoints can only save time, whereas no epoch completes without space for new ones.
        if let Some(epoch) = (is_disk_full.then_some(Epoch::MAX)).or(view.checkpoint_epoch()) {
            (self.former_generations).remove_through(&self.context, epoch)?;
        }
        deadlines.extend((self.disk_pressure).update_state(now, is_disk_full, &self.context)?);
        if is_disk_full {
            let node = self.context.node_id;
            for worker in view.list_worker_services(node) {
                outbox.send(
                    Address::new(node, ServiceId::Worker(worker)),
                    WorkerMessage::Store(StoreEvent::DiskFull),
                );
            }
        }
        deadlines.extend(self.advance_compaction(now)?);
        self.send_report(outbox);
        self.metrics.stored_bytes.set(
            self.stores
                .values()
                .map(WorkerStore::count_stored_bytes)
                .sum(),
        );
        let busy_time = self.context.clock.now() - start_time;
        self.metrics
            .busy_microseconds
            .add(busy_time.as_micros() as u64);
        Ok(deadlines.into_iter().min())
    }
}

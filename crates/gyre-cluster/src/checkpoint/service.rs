//! The Store service.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use super::StoreEvent;
use super::disk_pressure::DiskPressure;
use super::generations::{FormerGenerations, open_generation};
use super::metrics::StoreMetrics;
use super::pacing::select_merge_pause;
use super::worker_store::WorkerStore;
use crate::control::{ClusterView, ControlMessage, StoreReport};
use crate::execution::WorkerMessage;
use crate::{Address, Epoch, Fatal, Instant, Message, Notice, Outbox, Service, ServiceContext};

/// Stores the checkpoints of all workers for which this node is a holder.
pub struct StoreService {
    context: ServiceContext,
    /// Until the first view arrives the generation is unknown, so messages are dropped.
    view: Option<Arc<ClusterView>>,
    stores: BTreeMap<usize, WorkerStore>,
    former_generations: FormerGenerations,
    disk_pressure: DiskPressure,
    last_report: Option<StoreReport>,
    /// When the next slice of a merge is due.
    merge_time: Instant,
    metrics: StoreMetrics,
}

impl StoreService {
    /// Creates the service. It reads the disk when the first view arrives.
    pub fn new(context: ServiceContext) -> Result<Self, Fatal> {
        let metrics = StoreMetrics::new(&context.metrics);
        Ok(Self {
            context,
            view: None,
            stores: BTreeMap::new(),
            former_generations: FormerGenerations::default(),
            disk_pressure: DiskPressure::default(),
            last_report: None,
            merge_time: Instant::ZERO,
            metrics,
        })
    }

    fn open_store(&mut self, generation: u64, worker: usize) -> io::Result<&mut WorkerStore> {
        Ok(match self.stores.entry(worker) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let metrics = self.metrics.clone();
                entry.insert(WorkerStore::open(
                    &self.context,
                    generation,
                    worker,
                    metrics,
                )?)
            }
        })
    }

    fn adopt_view(&mut self, view: Arc<ClusterView>) -> io::Result<()> {
        let mut workers = Vec::new();
        if self
            .view
            .as_ref()
            .is_none_or(|previous| previous.generation != view.generation)
        {
            self.stores.clear();
            self.last_report = None;
            workers = open_generation(&self.context, view.generation)?;
            self.former_generations = FormerGenerations::open(&self.context, view.generation)?;
        }
        let is_holder = |&worker: &usize| {
            view.workers[worker]
                .checkpoint_holders
                .contains(&self.context.node_id)
        };
        workers.extend((0..view.workers.len()).filter(is_holder));
        for worker in workers {
            self.open_store(view.generation, worker)?;
        }
        for &node in view.nodes.keys().filter(|&&node| !view.is_live(node)) {
            self.stores
                .values_mut()
                .for_each(|store| store.handle_unreachable_node(node));
        }
        self.view = Some(view);
        Ok(())
    }

    /// Merges a slice unless the pause after the previous one lasts, and returns when to continue.
    fn advance_compaction(
        &mut self,
        now: Instant,
        view: &ClusterView,
    ) -> io::Result<Option<Instant>> {
        if now >= self.merge_time {
            let start_time = self.context.clock.now();
            if !self.compact_slice(now, view)? {
                return Ok(None);
            }
            let end_time = self.context.clock.now();
            self.merge_time = if self.stores.values().any(WorkerStore::has_merge_backlog) {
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
    fn compact_slice(&mut self, now: Instant, view: &ClusterView) -> io::Result<bool> {
        let Some(committed_epoch) = view.checkpoint_epoch() else {
            return Ok(false);
        };
        if self.stores.values().any(WorkerStore::is_restoring) {
            return Ok(false);
        }
        let is_compacting = self.stores.values().any(WorkerStore::is_compacting);
        for store in self.stores.values_mut() {
            if store.is_compacting() == is_compacting
                && (is_compacting || store.has_merge_backlog() || !store.has_lagging_holder(view))
                && store.compact_slice(now, committed_epoch)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sends a report if the checkpoints from the committed one on have changed.
    fn send_report(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        let checkpoints = self
            .stores
            .values()
            .filter_map(|store| store.build_report(view))
            .chain(self.former_generations.iterate_checkpoints());
        let report = StoreReport {
            checkpoints: checkpoints.collect(),
            is_disk_full: self.disk_pressure.is_full(),
        };
        let list_current_epochs = |report: &StoreReport| -> Vec<_> {
            let entries = report.checkpoints.iter();
            let epochs = entries.flat_map(|entry| entry.epochs.iter().map(|&e| (entry.worker, e)));
            epochs
                .filter(|&(_, epoch)| Some(epoch) >= view.checkpoint_epoch())
                .collect()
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
            && let Some(view) = &self.view
            && message.generation == view.generation
            && message.worker < view.workers.len()
        {
            let store = self.open_store(message.generation, message.worker)?;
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
        let Some(view) = self.view.clone() else {
            return Ok(None);
        };
        let start_time = self.context.clock.now();
        let mut deadlines = Vec::new();
        for store in self.stores.values_mut() {
            deadlines.push(store.poll(now, &view, outbox)?);
        }
        let is_disk_full = (self.stores.values()).any(|store| store.is_waiting_for_space(now));
        if let Some(committed_epoch) = view.checkpoint_epoch() {
            // Once a replacement is committed, newer former checkpoints only save time.
            let epoch = if is_disk_full {
                Epoch::MAX
            } else {
                committed_epoch
            };
            (self.former_generations).remove_through(&self.context, epoch)?;
        }
        deadlines.extend((self.disk_pressure).update_state(now, is_disk_full, &self.context)?);
        if is_disk_full {
            let node = self.context.node_id;
            for worker in view.hosted_workers(node) {
                outbox.send(
                    Address::worker(node, worker),
                    WorkerMessage::Store(StoreEvent::DiskFull),
                );
            }
        }
        deadlines.extend(self.advance_compaction(now, &view)?);
        self.send_report(&view, outbox);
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

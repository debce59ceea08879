//! The Store service.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use gyre_fs::FileSystem;
use gyre_protocol::checkpoint::StoreEvent;
use gyre_protocol::control::{ClusterView, ControlMessage, StoreReport};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::{
    Address, Epoch, Fatal, Instant, Message, Notice, Outbox, Service, ServiceContext, ServiceId,
    WorkerId,
};

use super::SLICE_LENGTH;
use super::disk_pressure::DiskPressure;
use super::generations::{FormerGenerations, open_generation};
use super::metrics::StoreMetrics;
use super::pacing::select_merge_pause;
use super::run::SYNC_LENGTH;
use super::worker_store::WorkerStore;

/// The slices that each worker saves per poll while several save at once. They fill one sync, and
/// outweigh the start of a thread.
const CONCURRENT_SLICE_COUNT: usize = SYNC_LENGTH as usize / SLICE_LENGTH;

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

/// Runs `tasks` on a thread each, if there are several.
fn run_concurrently(
    file_system: &dyn FileSystem,
    tasks: impl Iterator<Item = impl FnMut() + Send>,
) {
    let mut tasks = Vec::from_iter(tasks.map(|mut task| {
        move || {
            let _scope = gyre_protocol::memory::AccessScope::enter();
            task();
        }
    }));
    let tasks = (tasks.iter_mut()).map(|task| task as &mut (dyn FnMut() + Send));
    file_system.run_concurrently(&mut Vec::from_iter(tasks));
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

    /// Continues the saves of all workers, each on a thread of its own, so that both their encoding
    /// and their syncs overlap. See `journal/concurrent-saves.md`.
    fn save_deltas(&mut self, now: Instant) -> io::Result<()> {
        let file_system = Arc::clone(&self.context.file_system);
        let stores = (self.iterate_stores()).filter(|(store, view)| store.is_save_due(now, view));
        let mut saves = Vec::from_iter(stores.map(|(store, view)| (store, view, Ok(()))));
        let slice_count = match saves.len() {
            1 => 1,
            _ => CONCURRENT_SLICE_COUNT,
        };
        let tasks = (saves.iter_mut()).map(|(store, view, result)| {
            move || *result = store.save_slices(now, view, slice_count)
        });
        run_concurrently(&*file_system, tasks);
        saves.into_iter().try_for_each(|(_, _, result)| result)
    }

    /// Lets every store write some slices, and syncs all finished runs together. On a slow disk, a
    /// checkpoint then takes two syncs however many workers the node has.
    fn write_runs(&mut self, now: Instant, outbox: &mut Outbox) -> io::Result<()> {
        self.save_deltas(now)?;
        for (store, view) in self.iterate_stores() {
            store.download_slice(now, view, outbox)?;
        }
        let runs = self
            .stores
            .values_mut()
            .flat_map(WorkerStore::iterate_sealed_runs);
        let commits = runs.map(|run| || run.prepare_commit());
        run_concurrently(&*self.context.file_system, commits);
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
        // Full checkpoints are written one at a time, which bounds their memory and disk space.
        let mut may_rewrite = true;
        for (store, view) in self.iterate_stores() {
            deadlines.push(store.poll(now, view, may_rewrite, outbox)?);
            may_rewrite &= !store.awaits_full_checkpoint(view);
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
        let (budget, stores) = (&self.context.disk_budget, self.stores.values());
        let count_rewritten_bytes = |store: &WorkerStore| {
            store.count_rewritten_bytes(view.deployments.full_checkpoint_epoch)
        };
        budget.record_rewritten_checkpoints(stores.clone().map(count_rewritten_bytes).sum());
        budget.record_checkpoints(
            stores.map(|store| store.count_stored_bytes() - count_rewritten_bytes(store)),
        );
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

#[cfg(test)]
mod tests {
    use std::sync::{Condvar, Mutex};
    use std::time::Duration;

    use gyre_dataflow::StateDelta;
    use gyre_fs::{OsFileSystem, SimulatedFileSystem};
    use gyre_protocol::checkpoint::{LocalRequest, StoreBody, StoreMessage};
    use gyre_protocol::control::{CommittedCheckpoint, build_initial_view};
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{Envelope, NodeId, Output};

    use super::*;
    use crate::testing::build_delta;

    /// Passes `request` of a local worker to the `service` of node 0.
    fn send_request(
        service: &mut StoreService,
        now: Instant,
        (generation, worker): (u64, usize),
        request: LocalRequest,
        outbox: &mut Outbox,
    ) {
        let message = StoreMessage {
            worker,
            generation,
            body: StoreBody::Local(request),
        };
        (service.handle_message(now, Address::store(NodeId(0)), message.into(), outbox)).unwrap();
    }

    /// Saves `delta` for each of the `worker_count` workers of a sole node.
    fn save_deltas(file_system: Arc<dyn FileSystem>, worker_count: usize, delta: &StateDelta) {
        let (cluster, node) = (Arc::new(build_cluster(1, 0, worker_count)), NodeId(0));
        let disk = SimulatedFileSystem::new(0);
        let context = ServiceContext {
            file_system,
            ..create_context(node, &cluster, &Arc::default(), &disk)
        };
        let (view, metrics) = (build_initial_view(&cluster), context.metrics.clone());
        let generation = view.generation;
        let mut service = StoreService::new(context).unwrap();
        let (now, session, outbox) = (Instant::ZERO, 1, &mut Outbox::default());
        (service.handle_notice(now, Notice::View(Arc::new(view)), outbox)).unwrap();
        for is_open in [false, true] {
            for worker in 0..worker_count {
                let delta = delta.clone();
                let request = match is_open {
                    false => LocalRequest::Open { session },
                    true => LocalRequest::Save { session, delta },
                };
                send_request(&mut service, now, (generation, worker), request, outbox);
            }
            while service.poll(now, outbox).unwrap() == Some(now) {}
        }
        assert_eq!(metrics.sum_series("checkpoint_saves"), worker_count as u64);
    }

    #[test]
    fn deferred_changes_of_all_workers_are_encoded_concurrently() {
        const WORKER_COUNT: usize = 4;
        const TIMEOUT: Duration = Duration::from_secs(60);
        let barrier = (Mutex::new(0), Condvar::new());
        let mut delta = build_delta(0, [(0, vec![0], Some(vec![0]))]);
        delta.tables[0].defer(move |_| {
            let (encoder_count, condition) = &barrier;
            let mut count = encoder_count.lock().unwrap();
            *count += 1;
            condition.notify_all();
            let wait = condition.wait_timeout_while(count, TIMEOUT, |count| *count < WORKER_COUNT);
            assert!(
                !wait.unwrap().1.timed_out(),
                "the other encoders have not started"
            );
        });
        let directory = tempfile::tempdir().unwrap();
        let file_system = Arc::new(OsFileSystem::new(directory.path()).unwrap());
        save_deltas(file_system, WORKER_COUNT, &delta);
    }

    #[test]
    fn workers_of_a_node_write_their_full_checkpoints_in_turn() {
        const STATE_BYTES: usize = 100_000;
        let (cluster, node) = (Arc::new(build_cluster(1, 0, 3)), NodeId(0));
        let context = create_context(
            node,
            &cluster,
            &Arc::default(),
            &SimulatedFileSystem::new(0),
        );
        let mut service = StoreService::new(context).unwrap();
        let mut view = build_initial_view(&cluster);
        Arc::make_mut(&mut view.deployments).full_checkpoint_epoch = 3;
        let (generation, session, outbox) = (view.generation, 1, &mut Outbox::default());
        let mut due_workers = vec![Vec::new()];
        // The first step opens the sessions, and each other one saves and commits an epoch.
        for epoch in [None].into_iter().chain((0..12).map(Some)) {
            let now = Instant::ZERO + Duration::from_secs(60) * epoch.unwrap_or(0) as u32;
            (service.handle_notice(now, Notice::View(Arc::new(view.clone())), outbox)).unwrap();
            for worker in 0..3 {
                let request = epoch.map_or(LocalRequest::Open { session }, |epoch| {
                    let is_full = epoch == 0 || due_workers.last().unwrap().contains(&worker);
                    let value = vec![0; if is_full { STATE_BYTES } else { 1 }];
                    let mut delta = build_delta(epoch, [(0, vec![is_full.into()], Some(value))]);
                    delta.previous_epoch.take_if(|_| is_full);
                    LocalRequest::Save { session, delta }
                });
                send_request(&mut service, now, (generation, worker), request, outbox);
            }
            while service.poll(now, outbox).unwrap() == Some(now) {}
            let list_due_worker = |output| match output {
                Output::Send(Envelope {
                    to:
                        Address {
                            service: ServiceId::Worker(worker),
                            ..
                        },
                    message:
                        Message::Worker(WorkerMessage::Store(StoreEvent::FullCheckpointDue { .. })),
                    ..
                }) => Some(worker.index),
                _ => None,
            };
            due_workers.push(Vec::from_iter(outbox.drain().filter_map(list_due_worker)));
            view.committed_checkpoint = epoch.map(|epoch| CommittedCheckpoint {
                epoch,
                holders: vec![vec![node]; 3],
            });
        }
        due_workers.retain(|workers| !workers.is_empty());
        assert_eq!(due_workers, [[0], [1], [2]]);

        // Input leaves space for the merge of one state, and none for the erasure's second set.
        let (budget, class) = (
            &service.context.disk_budget,
            gyre_protocol::WriteClass::Input,
        );
        let reserve_bytes = (budget.get_reserve(class) - budget.get_min_reserve(class)) as usize;
        assert!(
            (STATE_BYTES..STATE_BYTES * 3 / 2).contains(&reserve_bytes),
            "{reserve_bytes}"
        );
    }

    #[test]
    fn syncs_of_large_deltas_overlap() {
        let changes = (0..64).map(|key| (0, vec![key], Some(vec![key; SLICE_LENGTH])));
        let delta = build_delta(0, changes);
        let count_serial_syncs = |worker_count| {
            let disk = SimulatedFileSystem::new(0);
            save_deltas(Arc::new(disk.clone()), worker_count, &delta);
            disk.statistics().sync_count
        };
        assert_eq!(count_serial_syncs(4), count_serial_syncs(1));
    }
}

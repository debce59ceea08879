//! The threads of a node's services.

mod abandoned_workers;
mod worker_starts;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use gyre_dataflow::trace::{self, Span};
use gyre_dataflow::{Epoch, Job};
use gyre_protocol::control::{ClusterView, ControlMessage, DiskFault, NodeState, WatchdogReport};
use gyre_protocol::input::LogMessage;
use gyre_protocol::job_threads::run_worker_thread;
use gyre_protocol::memory::is_any_thread_blocked;
use gyre_protocol::{
    Address, Delivery, Fatal, Message, Notice, Outbox, Output, ServiceContext, ServiceId,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::worker_starts::FailedStarts;
use super::disk_probe::DiskProbe;
#[cfg(target_os = "linux")]
use super::idle_polling::IdlePolling;
use super::mailbox::{Closure, Mailbox};
use super::router::{Dispatcher, ServiceRouter};
use super::watchdog::Watchdog;
use crate::create_service;
use crate::priority::lower_thread_priority;

/// The time for which a real-time worker leaves the only core to the network stack, per socket write,
/// before it continues with work that no receiver waits for. See `journal/worker-groups.md`.
const PACKET_SEND_TIME: Duration = Duration::from_micros(200);

/// Fewer writes than this are usually replies and subscriptions, not the batches of a hop.
const MIN_HOP_WRITE_COUNT: usize = 5;

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Starts and stops services, and keeps the latest notices for those that start later.
pub struct Supervisor {
    pub router: Arc<ServiceRouter>,
    pub context: ServiceContext,
    pub view: watch::Sender<Option<Arc<ClusterView>>>,
    pub complete_epoch: watch::Sender<Option<Epoch>>,
    /// The view by which workers were last stopped. It precedes the update of `view`.
    stopping_view: Mutex<Option<Arc<ClusterView>>>,
    watchdog: Watchdog,
    /// The last result of the [`DiskProbe`].
    is_disk_defective: AtomicBool,
    job: Arc<dyn Job>,
    /// The most recent thread of each service.
    threads: Mutex<HashMap<ServiceId, JoinHandle<()>>>,
    failed_starts: Mutex<Option<FailedStarts>>,
    #[cfg(target_os = "linux")]
    idle_polling: Option<IdlePolling>,
}

impl Supervisor {
    pub fn new(router: Arc<ServiceRouter>, context: ServiceContext, job: Arc<dyn Job>) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            idle_polling: IdlePolling::start_if_useful(&context).unwrap_or_else(|error| {
                tracing::info!(%error, "cannot start idle polling");
                None
            }),
            router,
            context,
            view: watch::Sender::new(None),
            complete_epoch: watch::Sender::new(None),
            stopping_view: Mutex::default(),
            watchdog: Watchdog::default(),
            is_disk_defective: AtomicBool::new(false),
            job,
            threads: Mutex::default(),
            failed_starts: Mutex::default(),
        }
    }

    /// Starts a thread that constructs `service` and drives it until `mailbox` is closed.
    pub fn spawn_service(
        self: &Arc<Self>,
        service: ServiceId,
        mailbox: Arc<Mailbox>,
    ) -> io::Result<()> {
        let mut threads = self.threads.lock();
        threads.retain(|_, thread| !thread.is_finished());
        // It stays in `threads` if the new thread cannot be created.
        let previous_thread = Arc::new(Mutex::new(threads.remove(&service)));
        let awaited_thread = Arc::clone(&previous_thread);
        let supervisor = Arc::clone(self);
        let run = move || {
            // Two instances of one worker would share their files.
            if let Some(thread) = awaited_thread.lock().take() {
                _ = thread.join();
            }
            supervisor.restart_if_blocked_after_removal(service, Arc::clone(&mailbox));
            let run = || Fatal::catch_panic(|| supervisor.run_at_priority(service, &mailbox));
            let result = match service {
                // Its node stays healthy whatever happens to a rebuild.
                ServiceId::Worker(id) if id.is_rebuild() => run(),
                _ => supervisor.watchdog.monitor_service(service, &mailbox, run),
            };
            if let Err(error) = result {
                tracing::error!(%service, %error, "stopping the node");
                let message = format!("{service}: {error}");
                supervisor.router.stop_node(match error.needs_restart() {
                    true => Fatal::with_restart(message),
                    false => Fatal::new(message),
                });
            }
        };
        let builder = std::thread::Builder::new().name(service.to_string());
        let thread = builder.spawn(run).inspect_err(|_| {
            threads.extend(previous_thread.lock().take().map(|it| (service, it)));
        })?;
        threads.insert(service, thread);
        Ok(())
    }

    /// Starts a thread that sends a [`WatchdogReport`] to the Control service once per
    /// `failure_timeout`, for as long as the supervisor exists.
    ///
    /// It restarts the process if the monotonic clock goes back, because every deadline of the
    /// services and of the network's timers would be late by that much.
    pub fn spawn_watchdog(self: &Arc<Self>) -> io::Result<()> {
        let (supervisor, interval) = (Arc::downgrade(self), self.context.settings.failure_timeout);
        let router = Arc::downgrade(&self.router);
        let run = move || {
            let mut previous_time = std::time::Instant::now();
            while (supervisor.upgrade()).is_some_and(|it| it.send_watchdog_report().is_ok()) {
                std::thread::sleep(interval);
                let now = std::time::Instant::now();
                let jump = std::mem::replace(&mut previous_time, now).duration_since(now);
                if let Some(router) = router.upgrade().filter(|_| !jump.is_zero()) {
                    router.stop_node(Fatal::with_restart(format_args!(
                        "the monotonic clock has gone back by at least {jump:?}"
                    )));
                }
            }
        };
        let builder = std::thread::Builder::new().name("watchdog".to_owned());
        builder.spawn(run).map(drop)
    }

    /// Starts a thread that tests the disk for as long as the supervisor exists. It is not the
    /// watchdog's thread, because a hung disk blocks it.
    pub fn spawn_disk_probe(self: &Arc<Self>) -> io::Result<()> {
        let (supervisor, file_system) = (Arc::downgrade(self), self.context.file_system.clone());
        let mut probe = DiskProbe::default();
        // Returns `None` once the supervisor has been dropped.
        let mut run_probe = move || {
            std::thread::sleep(DISK_PROBE_INTERVAL);
            supervisor.upgrade()?;
            let is_defective = probe.test_disk(&*file_system);
            let supervisor = supervisor.upgrade()?;
            (supervisor.is_disk_defective).store(is_defective, Ordering::Relaxed);
            let message = LogMessage::ProbeSyncTime(probe.sync_time);
            // It fails only while the node stops.
            _ = supervisor.send_message(Address::log(supervisor.context.node_id), message.into());
            Some(())
        };
        let builder = std::thread::Builder::new().name("disk-probe".to_owned());
        (builder.spawn(move || while run_probe().is_some() {})).map(drop)
    }

    fn send_watchdog_report(self: &Arc<Self>) -> Result<(), Fatal> {
        self.watchdog.sample_threads();
        let mut services = self.list_stuck_services();
        // A worker could not return beside its former thread, so that extends the node's quarantine.
        let is_quarantined = (self.view.borrow().as_ref())
            .and_then(|view| view.nodes.get(&self.context.node_id))
            .is_some_and(|node| node.state == NodeState::Slow);
        if is_quarantined {
            services.extend(self.watchdog.list_overdue_workers());
            services.sort_unstable();
            services.dedup();
        }
        // The code of a candidate or a rebuild can hang on every node, which says nothing about those.
        let generation = self.view.borrow().as_ref().map(|view| view.generation);
        let workers = services.iter().filter_map(|service| match service {
            ServiceId::Worker(id) if Some(id.generation) == generation => Some(id.index),
            _ => None,
        });
        let disk_fault = if services.contains(&ServiceId::Log) {
            Some(DiskFault::LogStuck)
        } else if services.contains(&ServiceId::Store) {
            Some(DiskFault::StoreStuck)
        } else {
            (self.is_disk_defective.load(Ordering::Relaxed))
                .then_some(DiskFault::VerificationFailed)
        };
        let message = ControlMessage::WatchdogReport(WatchdogReport {
            stuck_workers: workers.collect(),
            disk_fault,
        });
        self.send_message(Address::control(self.context.node_id), message.into())
    }

    /// Sends `message` to `target` from a thread that runs no service.
    fn send_message(self: &Arc<Self>, target: Address, message: Message) -> Result<(), Fatal> {
        let mut outbox = Outbox::default();
        outbox.send(target, message);
        let mut dispatcher = Dispatcher::new(Arc::clone(&self.router));
        self.dispatch_outbox(ServiceId::Control, &mut outbox, &mut dispatcher)?;
        dispatcher.flush();
        Ok(())
    }

    /// Waits until all service threads have ended, unless one is waiting for memory.
    ///
    /// The node must have been stopped.
    pub fn join_threads(&self) {
        loop {
            let threads = std::mem::take(&mut *self.threads.lock());
            if threads.is_empty() {
                return;
            }
            for thread in threads.into_values() {
                while !thread.is_finished() && !is_any_thread_blocked() {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        }
    }

    /// Runs the service `id` at the scheduling priority of its kind.
    fn run_at_priority(self: &Arc<Self>, id: ServiceId, mailbox: &Mailbox) -> Result<(), Fatal> {
        let ServiceContext {
            settings,
            cluster,
            node_id,
            ..
        } = &self.context;
        match id {
            ServiceId::Store => lower_thread_priority(),
            ServiceId::Worker(worker) if worker.is_rebuild() => lower_thread_priority(),
            #[cfg(target_os = "linux")]
            ServiceId::Worker(worker)
                if settings.realtime_workers && !cluster.is_on_one_machine() =>
            {
                use super::realtime::{
                    WORKER_PRIORITY, is_worker_eligible, run_with_realtime_priority,
                };

                let core_count = std::thread::available_parallelism().map_or(1, usize::from);
                let is_eligible = || {
                    (self.view.borrow().as_ref()).is_some_and(|view| {
                        view.generation == worker.generation
                            && is_worker_eligible(view, *node_id, worker.index, core_count)
                    })
                };
                let run =
                    || run_worker_thread(worker, || self.run_service(id, mailbox, core_count == 1));
                return run_with_realtime_priority(WORKER_PRIORITY, is_eligible, run)?;
            }
            _ => {}
        }
        let run = || self.run_service(id, mailbox, false);
        match id {
            ServiceId::Worker(worker) => run_worker_thread(worker, run),
            _ => run(),
        }
    }

    /// `blocks_network_stack` says that no packet leaves the machine while this thread computes.
    fn run_service(
        self: &Arc<Self>,
        id: ServiceId,
        mailbox: &Mailbox,
        blocks_network_stack: bool,
    ) -> Result<(), Fatal> {
        let context = ServiceContext {
            random_seed: rand::random(),
            ..self.context.clone()
        };
        let clock = &*self.context.clock;
        let mut service = create_service(id, context, &self.job)?;
        let mut dispatcher = Dispatcher::new(Arc::clone(&self.router));
        let mut outbox = Outbox::default();
        // A rebuild has a low priority, so it must not take over the writes of the live workers.
        let worker = match id {
            ServiceId::Worker(worker) if !worker.is_rebuild() => Some(worker),
            _ => None,
        };
        let (mut deliveries, mut sent_hops) = (Vec::new(), Vec::new());
        let mut timeout = Some(Duration::ZERO);
        loop {
            match mailbox.receive_all(&mut deliveries, timeout) {
                Ok(()) => {}
                Err(Closure::NodeStopped) => return Ok(()),
                Err(Closure::Removed) => break,
            }
            let _scope = matches!(id, ServiceId::Worker(_) | ServiceId::Store)
                .then(gyre_protocol::memory::AccessScope::enter);
            let span = Span::start();
            service.handle_deliveries(clock.now(), &mut deliveries, &mut outbox)?;
            if worker.is_some() && outbox.has_reply() {
                self.dispatch_outbox(id, &mut outbox, &mut dispatcher)?;
                dispatcher.flush();
            }
            let poll_start = clock.now();
            let mut deadline = service.poll(poll_start, &mut outbox)?;
            mailbox.set_restoring(service.is_restoring());
            self.dispatch_outbox(id, &mut outbox, &mut dispatcher)?;
            if id == ServiceId::Control {
                self.retry_failed_starts(&mut dispatcher)?;
            }
            mailbox.mark_idle(service.count_awaited_messages());
            if let Some(worker) = worker {
                let now = clock.now();
                let has_work = deadline.is_some_and(|deadline| deadline <= now);
                sent_hops.clear();
                service.take_sent_hops(&mut sent_hops);
                let write_count = dispatcher.flush_worker(worker, &sent_hops, now);
                span.finish(format_args!("poll {}", worker.index));
                deadline = deadline
                    .into_iter()
                    .chain(dispatcher.write_deadline())
                    .min();
                #[cfg(target_os = "linux")]
                if let Some(polling) = &self.idle_polling {
                    polling.record_work(now - poll_start, || self.router.list_workers().len());
                }
                if blocks_network_stack && has_work && write_count >= MIN_HOP_WRITE_COUNT {
                    std::thread::sleep(PACKET_SEND_TIME * write_count as u32);
                }
            } else {
                dispatcher.flush();
            }
            gyre_protocol::memory::serve_release_request();
            timeout = deadline.map(|deadline| deadline - clock.now());
        }
        for delivery in deliveries {
            if let Delivery::Message(from, _) = delivery {
                dispatcher.report_undeliverable(from, id)?;
            }
        }
        service.stop(clock.now(), &mut outbox)?;
        self.dispatch_outbox(id, &mut outbox, &mut dispatcher)?;
        dispatcher.flush();
        if let Some(worker) = worker {
            dispatcher.remove_worker(worker);
        }
        Ok(())
    }

    fn dispatch_outbox(
        self: &Arc<Self>,
        id: ServiceId,
        outbox: &mut Outbox,
        dispatcher: &mut Dispatcher,
    ) -> Result<(), Fatal> {
        for output in outbox.drain() {
            match output {
                Output::Send(envelope) => dispatcher.send(id, envelope)?,
                Output::Publish(Notice::Members(view)) => self.add_peers(&view),
                Output::Publish(Notice::NeededPeers(peers)) => {
                    self.router.transport.set_needed_peers(peers)
                }
                Output::Publish(Notice::View(view)) => {
                    self.add_peers(&view);
                    self.stop_removed_workers(&view);
                    dispatcher.publish(Some(id), &Notice::View(Arc::clone(&view)));
                    self.start_added_workers(&view, dispatcher)?;
                    self.view.send_replace(Some(view));
                }
                Output::Publish(notice) => {
                    dispatcher.publish(Some(id), &notice);
                    if let Notice::Complete(epoch) = notice {
                        trace::record_event(format_args!("complete {epoch}"));
                        self.complete_epoch.send_replace(Some(epoch));
                    }
                }
            }
        }
        Ok(())
    }

    fn add_peers(&self, view: &ClusterView) {
        for (&node_id, node) in &view.nodes {
            // An initial member has its configured address until it reports another.
            if node.join_token.is_some() || node.has_changed_address {
                self.router.transport.add_peer(node_id, &node.peer_address);
            }
        }
    }

    fn stop_removed_workers(&self, view: &Arc<ClusterView>) {
        *self.stopping_view.lock() = Some(Arc::clone(view));
        let workers = view.list_worker_services(self.router.node_id);
        for id in self.router.list_workers() {
            if !workers.contains(&id) {
                self.router.close_mailbox(ServiceId::Worker(id));
            }
        }
    }
}

//! The production runtime: a thread per service, a network thread, and a handle for clients.

mod activation;
mod calls;
mod clock;
mod cluster_settings;
mod deferred_writes;
mod disk_probe;
mod gateway;
mod handle;
mod hedging;
#[cfg(target_os = "linux")]
mod idle_polling;
mod mailbox;
mod query_deadlines;
#[cfg(target_os = "linux")]
mod realtime;
mod receiver;
mod router;
mod supervisor;
mod watchdog;
mod worker_queries;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::JoinHandle;

use gyre_dataflow::Job;
use gyre_fs::OsFileSystem;

pub use self::activation::JoinPermission;
pub use self::calls::IncomingCall;
use self::clock::SystemClock;
pub use self::handle::{JoinRequest, NodeHandle};
use self::receiver::PacketReceiver;
use self::router::ServiceRouter;
use self::supervisor::Supervisor;
pub use self::worker_queries::Workers;
use gyre_protocol::control::FirstJob;
use gyre_protocol::{CopyBudget, Fatal, JobMismatch, ServiceContext, Settings};
use gyre_transport::{CredentialsError, PeerTls, Transport, TransportConfig, resolve_address};

use crate::{DataDirectory, PERMANENT_SERVICES};

/// The default `rebuild_bytes_per_second` per core: about 50 full messages. See `journal/readers-at-scale.md`.
const REBUILD_RATE_PER_CORE: u64 = 12 << 20;

/// The default `copy_bytes_per_second` per core, for at least two cores. See `journal/copy-budget.md`.
const COPY_RATE_PER_CORE: u64 = 16 << 20;

/// Why a node could not be started.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A setting that determines results differs from the stored one.
    #[error(transparent)]
    JobMismatch(#[from] JobMismatch),
    /// The node would be reachable from other machines without authentication.
    #[error("peer address {0} is not a loopback address, so it needs credentials from `gyre init`")]
    MissingCredentials(String),
    /// The credentials are invalid.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The peer address cannot be bound.
    #[error("cannot listen on peer address {address}: {error}")]
    Listen {
        /// The configured address.
        address: String,
        /// The operating system's error.
        error: io::Error,
    },
    /// The operating system refused a resource, such as a thread.
    #[error("cannot start the node: {0}")]
    Io(#[from] io::Error),
}

/// A running node. Dropping it stops its threads without notifying the cluster, like a crash.
pub struct Node {
    handle: NodeHandle,
    supervisor: Arc<Supervisor>,
    network_thread: Option<JoinHandle<()>>,
    _directory: DataDirectory,
}

impl Node {
    /// Starts the node that `directory` holds, listening on its peer address.
    ///
    /// The services recover their files on their own threads. If that fails,
    /// [`Node::wait_for_failure`] returns the error.
    pub fn start(
        directory: DataDirectory,
        job: Arc<dyn Job>,
        settings: Settings,
    ) -> Result<Self, StartError> {
        let address = directory.config().node.peer_address.clone();
        let listener = (resolve_address(&address).and_then(TcpListener::bind))
            .map_err(|error| StartError::Listen { address, error })?;
        Self::start_with_listener(directory, job, settings, listener)
    }

    /// Like [`Node::start`], but accepts the other nodes' connections on `listener`.
    pub fn start_with_listener(
        directory: DataDirectory,
        job: Arc<dyn Job>,
        mut settings: Settings,
        listener: TcpListener,
    ) -> Result<Self, StartError> {
        let config = directory.config();
        let job_identity = match settings.proposal.as_ref().map(|it| it.first_job) {
            Some(FirstJob::Missing) => config.cluster.replace_job_formats(&job.identity()),
            _ => (config.cluster.check_job_identity(&job.identity())).map(|()| job.identity())?,
        };
        let tls = directory.credentials().map(PeerTls::new).transpose()?;
        let is_loopback = listener.local_addr()?.ip().is_loopback();
        if tls.is_none() && !is_loopback && !settings.allow_plaintext_peers {
            return Err(StartError::MissingCredentials(
                config.node.peer_address.clone(),
            ));
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from) as u64;
        if settings.rebuild_bytes_per_second == 0 && !config.cluster.is_on_one_machine() {
            settings.rebuild_bytes_per_second = REBUILD_RATE_PER_CORE * core_count;
        }
        if settings.copy_bytes_per_second == 0 {
            settings.copy_bytes_per_second = COPY_RATE_PER_CORE * core_count.max(2);
        }
        settings.descriptor = Some(config.node.clone());
        let file_system = Arc::new(OsFileSystem::new(directory.path())?);
        let history = gyre_control::load_history(&*file_system, config.node.id, &config.cluster)?;
        history.lock_activation().is_standalone = settings.is_standalone;
        let context = ServiceContext {
            node_id: config.node.id,
            incarnation: rand::random(),
            random_seed: rand::random(),
            // Handshakes and checkpoints depend on the format versions of the running build.
            cluster: Arc::new(gyre_protocol::ClusterConfig {
                job_identity,
                ..config.cluster.clone()
            }),
            disk_budget: Arc::new(gyre_protocol::DiskBudget::new(&settings)),
            copy_budget: Arc::new(CopyBudget::new(settings.copy_bytes_per_second)),
            settings: Arc::new(settings),
            history: Arc::new(history),
            file_system,
            archive: None,
            directory_marker: (directory.load_marker())
                .inspect_err(|error| tracing::warn!(%error, "cannot identify the data directory"))
                .ok(),
            clock: Arc::new(SystemClock::start()),
            measure_memory: gyre_protocol::memory::measure_memory,
            process_id: std::process::id(),
            metrics: Arc::default(),
        };
        let (transport, network_thread) = Transport::new(TransportConfig {
            peer_address: config.node.peer_address.clone(),
            node_id: context.node_id,
            incarnation: context.incarnation,
            cluster: Arc::clone(&context.cluster),
            listener,
            tls,
            metrics: Arc::clone(&context.metrics),
        })?;
        let router = Arc::new(ServiceRouter::new(
            context.node_id,
            Arc::clone(&context.history),
            transport,
            Arc::clone(&context.clock),
        ));
        // On one core, the network thread would starve its own watchdog.
        let is_network_realtime = context.settings.realtime_workers
            && !context.cluster.is_on_one_machine()
            && core_count > 1;
        let supervisor = Arc::new(Supervisor::new(Arc::clone(&router), context, job));
        let mailboxes = PERMANENT_SERVICES.map(|service| router.open_mailbox(service, Vec::new()));
        let node = Self {
            handle: NodeHandle::new(Arc::clone(&supervisor)),
            supervisor,
            network_thread: Some(spawn_network_thread(
                network_thread,
                router,
                is_network_realtime,
            )?),
            _directory: directory,
        };
        for (service, mailbox) in PERMANENT_SERVICES.into_iter().zip(mailboxes) {
            node.supervisor.spawn_service(service, mailbox)?;
        }
        node.supervisor.spawn_watchdog()?;
        node.supervisor.spawn_disk_probe()?;
        query_deadlines::spawn_query_timer(&node.supervisor.router)?;
        Ok(node)
    }

    /// Returns a handle for client requests.
    pub fn handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Waits until an error has stopped the node, after which the process should exit.
    pub async fn wait_for_failure(&self) -> Fatal {
        let mut receiver = self.supervisor.router.failure.subscribe();
        let failure = receiver
            .wait_for(Option::is_some)
            .await
            .expect("the router is alive");
        failure.clone().expect("the failure is set")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.supervisor
            .router
            .stop_node(Fatal::new("the node has stopped"));
        self.supervisor.join_threads();
        if let Some(thread) = self.network_thread.take() {
            _ = thread.join();
        }
    }
}

/// Starts `network_thread`, which delivers to `router`.
fn spawn_network_thread(
    network_thread: gyre_transport::NetworkThread,
    router: Arc<ServiceRouter>,
    is_realtime: bool,
) -> std::io::Result<std::thread::JoinHandle<()>> {
    let receiver = PacketReceiver::new(Arc::clone(&router));
    match is_realtime {
        #[cfg(target_os = "linux")]
        true => network_thread.spawn_with(receiver, move |run| {
            let priority = realtime::NETWORK_PRIORITY;
            if let Err(error) = realtime::run_with_realtime_priority(priority, || true, run) {
                router.stop_node(error.into());
            }
        }),
        _ => network_thread.spawn(receiver),
    }
}

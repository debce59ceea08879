//! `gyre node`.

mod address_change;
mod crash_handler;
mod directory;
mod join;
mod proposal;
mod rejoin;
#[cfg(test)]
mod tests;

use std::mem::ManuallyDrop;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gyre_http::{NodeCertificates, ServerConfig, create_router, create_tls_acceptor, serve};
use gyre_job::Application;
use gyre_node::{DataDirectory, Node, NodeHandle};
use gyre_protocol::Settings;
use gyre_protocol::control::{FirstJob, find_binary};

pub use self::directory::{
    ServerFile, complete_import, create_data_directory, format_directory_name, is_in_use,
    open_data_directory, parse_directory_index,
};
use self::proposal::NodeJob;
use crate::address::bind_listener;
use crate::bundle::Bundle;
use crate::job_build::{JobBuild, configure_node_job};
use crate::logging::{LogFormat, start_logging};
use crate::options::RuntimeOptions;
use crate::process;
use crate::tuning::{apply_overrides, log_ignored_overrides};
use crate::up::{find_cluster_directory, has_outdated_node};

/// The most threads that serve HTTP. The workers need the remaining cores.
pub const MAX_SERVER_THREADS: usize = 4;

/// The number of initial members that try to seal an empty epoch 0, so that any one of them may be down.
const SEALING_INITIAL_MEMBER_COUNT: u32 = 3;
const SEAL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Run one node of a cluster
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre node --data-dir /var/lib/gyre --bundle bundle     First start of a host listed in gyre init
  gyre node --data-dir /var/lib/gyre                     Restart
  gyre node --data-dir /var/lib/gyre --bundle bundle --join alpha --address epsilon
                                                         Add a new or wiped machine
  gyre node --data-dir gyre-data/node-3 --join 127.0.0.1:7400
                                                         Add a node to the cluster of gyre up")]
pub struct NodeCommand {
    /// The node's data directory. If it holds a node, --id, --join and the configuration in
    /// --bundle are ignored
    #[arg(long, value_name = "DIR", env = "GYRE_DATA_DIR")]
    data_dir: PathBuf,
    /// The directory that `gyre init` created
    #[arg(long, value_name = "DIR")]
    bundle: Option<PathBuf>,
    /// The index of this host in the hosts file, from 0 [default: the only host that is an address
    /// of this machine]
    #[arg(long, value_name = "N", requires = "bundle", conflicts_with = "join")]
    id: Option<usize>,
    /// Where this host finds the backup of a bundle from `gyre restore` [default: the location
    /// that was given to that command]
    #[arg(long, value_name = "LOCATION")]
    backup: Option<String>,
    /// Create the data directory, import the backup if there is one, and exit
    #[arg(long, conflicts_with = "join")]
    prepare: bool,
    /// For tests: act as if `gyre activate --allow-joins` followed every start. A node with an empty
    /// or old disk can then start a second history, and lose acknowledged input
    #[arg(long, env = "GYRE_BOOTSTRAP")]
    bootstrap: bool,
    #[command(flatten)]
    join: join::JoinOptions,
    /// Listen on this IP address, such as 0.0.0.0 [default: the address of the node's host]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    #[command(flatten)]
    runtime: RuntimeOptions,
    /// Add the token in this file as an admin token, once every node runs with this option. It
    /// replaces a lost one
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// Overrides --bootstrap. Without that option it has no effect
    #[arg(long, hide = true, env = "GYRE_EXISTING_CLUSTER")]
    existing_cluster: bool,
    /// The format of the log on standard error. GYRE_LOG sets its level
    #[arg(
        long,
        value_name = "FORMAT",
        env = "GYRE_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
    /// Stop at the end of standard input. This ties a node's lifetime to that of `gyre up`
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    /// A named pipe whose reader gets a trace of the rounds, for benchmarks/analyze_trace.py
    #[arg(long, hide = true, value_name = "PATH")]
    trace_pipe: Option<PathBuf>,
}

impl NodeCommand {
    pub async fn run(self, application: &Application) -> Result<()> {
        start_logging(self.log_format, tracing::Level::INFO)?;
        let stop_signal = process::listen_for_stop_signal()?;
        process::ignore_reload_signals()?;
        if let Some(path) = &self.trace_pipe {
            gyre_dataflow::trace::serve_pipe(path.clone())
                .with_context(|| format!("cannot use --trace-pipe {}", path.display()))?;
        }
        let end_of_stdin =
            async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
        tokio::select! {
            result = self.run_node(application) => return result,
            () = stop_signal => {}
            _ = end_of_stdin, if self.stop_with_stdin => {}
        }
        tracing::info!("node stopped");
        Ok(())
    }

    async fn run_node(&self, application: &Application) -> Result<()> {
        // The HTTP library panics when it formats such a date, even without a `Date` header.
        ensure!(
            std::time::UNIX_EPOCH.elapsed().is_ok(),
            "the system clock is before 1970; set it, and start the node again"
        );
        if !DataDirectory::is_initialized(&self.data_dir) {
            let bundle = self.bundle.as_deref().map(Bundle);
            if !self.join.members.is_empty() {
                self.join
                    .join_cluster(
                        application,
                        &self.data_dir,
                        bundle.as_ref(),
                        self.listen,
                        self.runtime.upgrade,
                    )
                    .await?;
            } else if let Some(bundle) = bundle {
                let id = match self.id {
                    Some(id) => id,
                    None => directory::find_local_initial_member(&bundle).await?,
                };
                directory::create_from_bundle(&self.data_dir, &bundle, id)?;
            }
        } else if let Some(bundle) = self.bundle.as_deref().map(Bundle) {
            directory::check_restore_destination(&self.data_dir, &bundle)?;
        }
        if let Some(address) = &self.join.address
            && DataDirectory::is_initialized(&self.data_dir)
        {
            address_change::stage_certificate(
                &self.data_dir,
                address,
                self.bundle.as_deref().map(Bundle),
            )?;
        }
        let (mut directory, mut server) = open_data_directory(&self.data_dir).await?;
        self.join.check_zone(&directory.config().node)?;
        rejoin::cancel_obsolete_import(&directory, &mut server).await?;
        complete_import(&directory, &mut server, self.backup.as_deref()).await?;
        if self.prepare {
            return Ok(());
        }
        let cluster = &directory.config().cluster;
        let stored_view = Arc::new(DataDirectory::read_view(directory.path())?);
        let build = JobBuild::identify(application)?;
        let may_differ = self.runtime.upgrade
            || self.runtime.accept_build.as_deref() == Some(build.name())
            || server.job_build.as_deref() == Some(build.name())
            || find_binary(&stored_view.deployments.binaries, build.0.as_deref()).is_some();
        let (job, mut first_job) =
            configure_node_job(application, cluster, directory.job_file(), may_differ)?;
        // Release 0.1.0 stored neither checksums nor builds, so an equal identity does not show that an
        // upgrade is its job. The files stay as they are until the cluster has recorded that.
        let is_unrecorded_upgrade =
            self.runtime.upgrade && !directory.has_checksums() && stored_view.settings.is_none();
        if is_unrecorded_upgrade && first_job == FirstJob::Own && build.0.is_some() {
            first_job = FirstJob::Missing;
        }
        let node_job = NodeJob {
            job: &job,
            first_job,
            build,
            stored_view: &stored_view,
            imported_job_versions: &server.imported_job_versions,
        };
        let token_path = self.admin_token_file.as_deref();
        let proposal = proposal::build_proposal(
            &directory,
            node_job,
            &server.access,
            &self.runtime,
            token_path,
        )?;
        let has_one_initial_member = cluster.initial_members.len() == 1;
        directory::add_file_owners(&mut directory, &server).await?;
        // A full disk only postpones this.
        if !is_unrecorded_upgrade
            && !directory.has_checksums()
            && let Err(error) = directory.write_checksums()
        {
            tracing::warn!("cannot add checksums to the configuration: {error}");
        }
        let is_from_bundle = server.is_insecure || directory.credentials().is_some();
        let mut is_standalone =
            is_from_bundle && has_one_initial_member && !directory.allows_joins()?;
        if is_standalone && self.bootstrap {
            directory.allow_joins()?;
            is_standalone = false;
        }
        // Every node that has joined such a cluster has its directory beside this one.
        let is_current_local_node = !is_from_bundle
            && has_one_initial_member
            && stored_view.settings.is_some()
            && find_cluster_directory(&self.data_dir).is_some_and(|path| !has_outdated_node(&path));
        log_ignored_overrides(&self.runtime.overrides);
        let mut settings = Settings {
            proposal: Some(Arc::new(proposal)),
            // No timer seals an epoch before the node has the cluster's settings.
            epoch_interval: Duration::ZERO,
            is_activated: is_current_local_node || (self.bootstrap && !self.existing_cluster),
            is_standalone,
            allow_plaintext_peers: server.is_insecure,
            ..apply_overrides(&self.runtime.overrides)?
        };
        let config = ServerConfig {
            access: server.access,
            job_file: directory.job_file().to_owned(),
            stored_view,
            certificates: directory.credentials().map(|it| NodeCertificates {
                certificate: it.certificate.clone(),
                authorities: it.authority_certificate.clone(),
            }),
        };

        if let Some(address) = &self.join.address {
            address_change::store_address(&mut directory, address, is_from_bundle)?;
        }
        let descriptor = directory.config().node.clone();
        let tls = directory
            .credentials()
            .map(create_tls_acceptor)
            .transpose()?;
        let http_listener = bind_listener(&descriptor.http_address, self.listen).await?;
        let peer_listener = bind_listener(&descriptor.peer_address, self.listen)
            .await?
            .into_std()?;
        let ip = http_listener.local_addr()?.ip();
        ensure!(
            ip.is_loopback() || config.access.requires_token(),
            "{ip} is not a loopback address, so it needs credentials from `gyre init`"
        );

        if !settings.stop_on_job_failure {
            settings.job_crashes = crash_handler::install_crash_handler()?;
            settings.last_job_crash = std::env::var(crash_handler::LAST_CRASH_VARIABLE).ok();
        }
        crate::allocator::prepare_pages(settings.memory_limit_bytes, directory.path());
        // Every acknowledged write is already synced, so the process exits without joining the
        // node's threads, one of which may be inside a long computation.
        let node = ManuallyDrop::new(Node::start_with_listener(
            directory,
            job.clone(),
            settings,
            peer_listener,
        )?);
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", descriptor.http_address);
        tracing::info!(
            node = descriptor.id.0,
            url,
            version = env!("CARGO_PKG_VERSION"),
            "node started"
        );
        if server.is_insecure {
            tracing::warn!(
                "the cluster was created with --insecure: its traffic is not encrypted or authenticated"
            );
        }
        if !server.awaits_load && descriptor.id.0 < SEALING_INITIAL_MEMBER_COUNT {
            tokio::spawn(seal_initial_epoch(node.handle()));
        }
        let handle = node.handle();
        let spare_memory = gyre_http::SpareMemory::new(move || handle.measure_memory());
        let router = create_router(node.handle(), config, job, &spare_memory);
        tokio::spawn(serve(http_listener, tls, router, spare_memory));
        tokio::spawn(crate::allocator::manage_pages(node.handle()));
        let failure = node.wait_for_failure().await;
        if failure.needs_restart() {
            tracing::warn!("restarting the process: {failure}");
            tracing::error!("cannot restart: {}", process::restart_process(&[]));
        }
        Err(failure.into())
    }
}

async fn seal_initial_epoch(node: NodeHandle) {
    while node.watch_complete().borrow().is_none() && node.seal(Some(0)).await.is_err() {
        tokio::time::sleep(SEAL_RETRY_DELAY).await;
    }
}
